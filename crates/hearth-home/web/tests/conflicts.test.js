// Changes that were made apart never add up, and sending one again asks first.

import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitVerdicts } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, together } from "./harness/scene.js";

const { did } = await dev.b.run("whoami");
const stranger = await dev.addHome("stranger");

/** A public, open group in which Birch moderates. */
async function withDeputy() {
  const scene = await together();
  const { group } = scene;
  await dev.a.run("role", "create", group, "Deputy", "--permissions", "profile,channels,remove");
  await dev.a.run("role", "give", group, "Deputy", did);
  return scene;
}

/**
 * Has Birch's server catch up, and then be cut off for a while.
 * @param {Awaited<ReturnType<typeof together>>} scene
 * @param {() => Promise<unknown>} meanwhile
 */
async function apart({ group, birch }, meanwhile) {
  await eventually("Birch is current", async () => !(await dev.b.run("read", group)).stale);
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  await birch.lost.waitFor({ state: "hidden" });
  await meanwhile();
  await dev.goOnline("home-b");
  await eventually("Birch's edits have verdicts", async () => {
    return (await dev.b.run("outbox", "--status", "pending")).edits.length === 0;
  });
}

/**
 * Birch's rejected edits in a group, oldest first.
 * @param {string} group
 * @returns {Promise<{ id: string, reason: string }[]>}
 */
async function rejectedIn(group) {
  const { edits } = await dev.b.run("outbox", "--status", "rejected");
  return edits.filter((/** @type {{ group: string }} */ it) => it.group === group);
}

/**
 * @param {import("./harness/tab.js").Tab} tab
 * @param {string} hasText What the edit's line in the outbox says.
 */
async function sendAgain(tab, hasText) {
  await tab.go("page=outbox");
  await tab.page.locator(".line", { hasText }).getByText("Send again").click();
}

test("turning approval off offline does not open a group that was made private meanwhile", async () => {
  const scene = await withDeputy();
  const { group, birch } = scene;
  await dev.b.run("group", "door", group, "--approval", "true");
  await birch.press("Settings");
  await apart(scene, async () => {
    await birch.page.getByRole("checkbox", { name: "Needs approval", checked: true }).click();
    await birch.press("Save");
    await birch.sees(/^Pending/);
    await dev.a.run("group", "set", group, "--public", "false");
  });
  await stranger.run("join", group);
  await assert.rejects(stranger.run("read", group));
  const [door] = await rejectedIn(group);
  assert.equal(door.reason, "conflict");
  await assert.rejects(dev.b.run("resend", door.id), /With no invite or approval/);
  await sendAgain(birch, "Set joining to need no approval");
  await birch.sees("Open “Makers”? With no invite or approval");
  await birch.page.locator("#confirm-yes").click();
  await eventually("it is open", async () => {
    return JSON.stringify(await dev.a.run("audit-log", group)).includes("no approval");
  });
});

test("a post that was meant for a private group is published only after a question", async () => {
  const scene = await withDeputy();
  const { group, ash, birch } = scene;
  await apart(scene, async () => {
    await birch.press("Settings");
    await birch.page.getByLabel("Anyone can find it").uncheck();
    await birch.page.getByLabel("Joining takes no invite").uncheck();
    await birch.fill("About", "Clay");
    await birch.press("Save the profile");
    await birch.sees(/^Pending/);
    await birch.enter(group);
    await birch.say("between us");
    await birch.until("between us", "pending");
    await dev.a.run("group", "set", group, "--about", "Glass");
    await dev.a.run("role", "take", group, "Deputy", did);
  });
  await dev.a.run("role", "give", group, "Deputy", did);
  await sendAgain(birch, "between us");
  await birch.sees("You wrote this for a private group, but the group is public");
  await birch.press("Cancel");
  const post = (await rejectedIn(group)).find((it) => it.reason === "dependency_rejected");
  await assert.rejects(dev.b.run("resend", post?.id ?? ""), /the group is public/);
  assert.deepEqual((await dev.a.run("read", group)).posts, []);

  await sendAgain(birch, "Make the group private");
  const show = () => dev.a.run("group", "show", group);
  await eventually("it is private", async () => !(await show()).public);
  await sendAgain(birch, "Change the profile");
  await birch.sees("“About” was changed elsewhere");
  await birch.page.locator("#confirm-yes").click();
  await eventually("it is saved", async () => (await show()).about === "Clay");
  await sendAgain(birch, "between us");
  await ash.sees("between us");
});

test("making a group private offline applies beside another's change to its About", async () => {
  const scene = await withDeputy();
  const { group, birch } = scene;
  await apart(scene, async () => {
    await birch.press("Settings");
    await birch.page.getByLabel("Anyone can find it").uncheck();
    await birch.page.getByLabel("Joining takes no invite").uncheck();
    await birch.press("Save the profile");
    await birch.sees(/^Pending/);
    await dev.a.run("group", "set", group, "--about", "Glass");
  });
  const show = () => dev.a.run("group", "show", group);
  await eventually("it is private", async () => !(await show()).public);
  const { about, open } = await show();
  assert.deepEqual([about, open], ["Glass", false]);
  await birch.page.locator("#rejected").waitFor({ state: "detached" });
});

test("a name, limits and a timeout replace another moderator's only after a question", async () => {
  const scene = await withDeputy();
  const { group, birch } = scene;
  const noisy = (await stranger.run("whoami")).did;
  await stranger.run("join", group);
  await apart(scene, async () => {
    await birch.press("Channel settings");
    await birch.fill("Name", "birches");
    await birch.dialog.getByLabel("Slow mode").selectOption({ index: 1 });
    await birch.finish("Rename");
    await assert.rejects(dev.b.run("timeout", group, noisy, "1m", "--wait", "0"), { code: 4 });
    await dev.a.run("channel", "limit", group, "general", "--slow", "1h", "--read-only", "true");
    await dev.a.run("channel", "rename", group, "general", "ashes");
    await dev.a.run("timeout", group, noisy, "7d");
  });
  const reasons = (await rejectedIn(group)).map((it) => it.reason);
  assert.deepEqual(reasons, ["conflict", "conflict", "conflict"]);
  for (const [line, part] of [
    ["Rename #ashes", "Name"],
    ["between a member's posts", "Slow mode"],
    ["Time out", "Timeout"],
  ]) {
    const { seq } = await dev.a.run("group", "show", group);
    await sendAgain(birch, line);
    await birch.sees(`“${part}” was changed elsewhere`);
    await birch.page.locator("#confirm-yes").click();
    await eventually(
      "it is saved",
      async () => (await dev.a.run("group", "show", group)).seq > seq,
    );
  }
});

for (const way of ["saved", "sent again"]) {
  test(`a change that comes between the questions and an edit that is ${way} is not seen`, async () => {
    const { group, birch } = await withDeputy();
    await dev.a.run("group", "door", group, "--approval", "true");
    await dev.b.run("read", group);
    if (way === "sent again") {
      await dev.a.run("timeout", group, did, "1h");
      await dev.b.writeAll(group, [{ set_door: { approval: false } }]);
      await eventually("it is rejected", async () => (await rejectedIn(group)).length);
      await dev.a.run("timeout", group, did, "0");
    }
    await awaitVerdicts(birch, async ({ method }) => {
      if (method !== "weigh") return;
      await dev.a.run("group", "set", group, "--public", "false");
      await eventually("Birch's server has it", async () => {
        return !(await dev.b.run("group", "show", group)).public;
      });
    });
    await birch.go(`group=${group}&page=settings`);
    if (way === "saved") await birch.page.getByLabel("Needs approval").uncheck();
    await birch.press(way === "saved" ? "Save" : "Send again");
    const isShut = async () => (await dev.a.run("group", "show", group)).approval;
    const refusal = birch.page.locator("#toast.rejected");
    await eventually("it is decided", async () => (await refusal.count()) || !(await isShut()));
    assert.ok(await isShut());
  });
}
