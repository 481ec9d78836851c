// Someone outside a group is told the true reason, and is offered only what can work.

import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitVerdicts } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, signIn } from "./harness/scene.js";

const { did } = await dev.b.run("whoami");

/** @param {string} group Birch pastes its id. */
async function paste(group) {
  const birch = await signIn(dev.b);
  await awaitVerdicts(birch);
  await birch.press("Add a group");
  await birch.fill("Invite link, or a group's id", group);
  await birch.press("Join");
  const offers = () => birch.page.locator(".empty .button").allTextContents();
  return { birch, offers };
}

test("asking by id leaves nothing rejected", async () => {
  const { group } = await dev.a.run("group", "create", "Choir", "--open");
  await dev.a.run("group", "door", group, "--approval", "true");
  const { birch, offers } = await paste(group);
  await birch.sees("a moderator's approval");
  assert.deepEqual(await offers(), ["Ask to join", "Forget this group"]);
  await birch.press("Ask to join");
  await birch.sees("A moderator has yet to answer");
  await dev.a.run("approve", group, did);
  await birch.box.waitFor();
  await birch.press("Outbox");
  await birch.sees("Nothing is waiting");
});

test("nor does asking after a join whose verdict no page has waited for", async () => {
  const { group } = await dev.a.run("group", "create", "Quartet", "--open");
  await dev.a.run("group", "door", group, "--approval", "true");
  await dev.b.writeAll(group, [{ join: {} }]);
  const birch = await signIn(dev.b);
  await birch.go(`group=${group}`);
  await birch.press("Ask to join");
  await birch.sees("A moderator has yet to answer");
  await birch.press("Outbox");
  await birch.sees("Nothing is waiting");
});

test("a group that takes no requests offers none", async () => {
  const { birch, offers } = await paste((await dev.a.run("group", "create", "Staff")).group);
  await birch.sees("Joining takes an invite");
  assert.deepEqual(await offers(), ["Use an invite", "Try again", "Forget this group"]);
});

test("someone who is banned is offered no way in", async () => {
  const { group } = await dev.a.run("group", "create", "Band", "--open");
  await dev.b.run("join", group);
  const birch = await signIn(dev.b);
  await birch.enter(group);
  await dev.a.run("ban", group, did);
  await birch.sees("You are banned");
  assert.deepEqual(await birch.page.locator(".empty .button").allTextContents(), [
    "Forget this group",
  ]);
});

for (const kind of ["--open", "--public"]) {
  test(`a join that waits for the limit says so, and is not offered twice, with ${kind}`, async () => {
    const { group } = await dev.a.run("group", "create", "Trio", kind);
    await dev.a.run("group", "door", group, "--joins-per-minute", "1");
    await (await dev.a.housemate(`first${kind}`)).run("join", group);
    const birch = await signIn(dev.b);
    await birch.go(`group=${group}`);
    await birch.press(kind === "--open" ? "Try to join" : "Join this group");
    await birch.sees("Your attempt to join is waiting");
    assert.equal(await birch.page.locator("#main .button", { hasText: /join/i }).count(), 0);
  });
}

test("a group that has begun to take requests can be asked", async () => {
  const { group } = await dev.a.run("group", "create", "Consort");
  const { birch } = await paste(group);
  await birch.sees("takes an invite");
  await dev.a.run("group", "door", group, "--approval", "true");
  await birch.press("Try again");
  await birch.press("Ask to join");
  await birch.sees("A moderator has yet to answer");
});

test("no page waits for a private group that the member is out of", async () => {
  const cedar = await dev.addHome("cedar");
  const { group } = await dev.a.run("group", "create", "Past", "--open");
  await cedar.run("join", group);
  const tab = await signIn(cedar);
  await tab.enter(group);
  await cedar.run("leave", group);
  await tab.sees("You are no longer in this group");
  await dev.goOnline("cedar");
  await eventually("it is connected", async () => (await cedar.run("status")).connected);
  await tab.press("Outbox");
  await tab.sees("Saved lately");
  await tab.loses("Loading…");
});
