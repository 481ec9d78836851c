// Whatever is pending is marked so, where its subject is shown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

test("with no majority, every edit is marked pending until it is saved", async () => {
  const { group, ash, birch } = await together();
  await dev.a.run("invite", "create", group);
  await dev.a.run("group", "door", group, "--approval", "true");
  const cedar = await dev.b.housemate("cedar");
  await cedar.run("read", group);
  await cedar.run("join", group);
  await dev.a.run("pin", (await dev.b.run("post", group, "general", "meet at six")).uri);
  await birch.post("meet at six").getByLabel("Revise").waitFor({ state: "attached" });
  await ash.go(`group=${group}&page=members`);
  await ash.sees("1 request to join");
  await ash.go(`group=${group}&page=pins`);
  await ash.sees("meet at six");
  // Frozen nodes keep their connections, so the edits are sent, and only lack an answer.
  const nodes = ["node-1", "node-2", "node-3"].map((name) => dev.process(name).pid);
  for (const pid of nodes) process.kill(pid, "SIGSTOP");
  /** @type {(tab: typeof ash, selector: string, text: string) => Promise<void>} */
  const marked = (tab, selector, hasText) =>
    tab.page.locator(selector, { hasText }).locator(".state.pending").first().waitFor();
  try {
    await birch.say("anyone?");
    await birch.until("anyone?", "pending");
    await birch.use("meet at six", "Revise");
    await birch.fill("Text", "meet at seven");
    await birch.finish("Save");
    await marked(birch, ".post", "meet at seven");
    await birch.use("meet at six", "React");
    await birch.finish("👍");
    await marked(birch, ".post .row", "Reaction 👍");
    await birch.press("Settings");
    await birch.confirm("Leave the group");
    await marked(birch, ".card", "Your membership");

    await ash.press("Unpin");
    await marked(ash, ".post", "Unpin a post");
    await ash.go(`group=${group}&page=members`);
    await ash.press("Let in");
    await marked(ash, "[id^=request-]", "Let in");
    assert.ok(await ash.page.getByRole("button", { name: "Turn away" }).isDisabled());
    await ash.page.locator("button.line", { hasText: "Birch" }).click();
    // Until the dialog is open, "Ban" is the button of the request to join.
    await ash.dialog.waitFor();
    await ash.confirm("Ban");
    await marked(ash, "button.line", "Ban Birch");
    await ash.press("Settings");
    await ash.press("Revoke");
    await marked(ash, "[id^=invite-]", "Revoke invite");
    await ash.page.getByLabel("Public").uncheck();
    await ash.press("Save the profile");
    await marked(ash, ".card", "Make the group private");
    await ash.sees("5 pending");
  } finally {
    for (const pid of nodes) process.kill(pid, "SIGCONT");
  }
  // A toast that has faded keeps its words, and whether the last said "Pending" depends on the nodes' speed.
  const page = ash.page.locator("#app");
  await eventually("nothing is pending", async () => !(await page.innerHTML()).includes("pending"));
});

/** @param {() => Promise<void>} story It is told while the host is silent. */
async function inSilence(story) {
  const nodes = ["node-1", "node-2", "node-3"].map((name) => dev.process(name).pid);
  for (const pid of nodes) process.kill(pid, "SIGSTOP");
  try {
    await story();
  } finally {
    for (const pid of nodes) process.kill(pid, "SIGCONT");
  }
}

/** @param {string} group The actions of Ash's pending edits there, in their order. */
async function queued(group) {
  /** @type {{ edits: { group: string, action: string }[] }} */
  const { edits } = await dev.a.run("outbox", "--status=pending");
  return edits.filter((it) => it.group === group).map((it) => it.action);
}

for (const unticked of [["public", "open"], ["open"]]) {
  test(`a post stays behind the unticking of ${unticked.join(" and ")}, while that is weighed`, async () => {
    const { group, ash } = await together();
    await ash.box.fill("for members only");
    await ash.press("Settings");
    for (const name of unticked) await ash.page.locator(`[name$="/${name}"]`).uncheck();
    await inSilence(async () => {
      await ash.press("Save the profile");
      await ash.page.locator("#side .channel").first().click();
      await ash.box.press("Enter");
      await eventually("both are queued", async () => (await queued(group)).length === 2);
      assert.deepEqual(await queued(group), ["setProfile", "post"]);
    });
  });
}

/**
 * Keeps the server's answers to one method from a tab, until the returned function is called.
 * @param {import("./harness/tab.js").Tab} tab
 * @param {string} method
 */
async function holding({ page }, method) {
  const release = await page.evaluateHandle((method) => {
    const { send } = WebSocket.prototype;
    const held = /** @type {(() => void)[]} */ ([]);
    let isOver = false;
    WebSocket.prototype.send = function (data) {
      const call = typeof data === "string" && JSON.parse(data);
      const hear = this.onmessage?.bind(this);
      if (call.method === method)
        this.onmessage = (event) => {
          const isIt = typeof event.data === "string" && JSON.parse(event.data).id === call.id;
          return isIt && !isOver ? held.push(() => hear?.(event)) : hear?.(event);
        };
      send.call(this, data);
    };
    return () => {
      isOver = true;
      for (const hear of held.splice(0)) hear();
    };
  }, method);
  return () => release.evaluate((it) => it());
}

test("a name that is put right at once is saved too", async () => {
  const { group, ash } = await together();
  await ash.page.locator('[data-adjust="dialog=name"]').first().click();
  await ash.fill("Display name", "Typo");
  await inSilence(async () => {
    const release = await holding(ash, "settle");
    await ash.press("Save");
    await ash.fill("Display name", "Right");
    await ash.press("Save");
    await release();
    await ash.dialog.waitFor({ state: "detached" });
    assert.deepEqual(await queued(group), ["setName", "setName"]);
  });
});

for (const method of ["weigh", "write", "settle"]) {
  test(`a second Save takes back a change to public whose "${method}" is under way`, async () => {
    const { group } = await dev.a.run("group", "create", "Secret");
    const ash = await signIn(dev.a);
    await ash.enter(group);
    await ash.press("Settings");
    const [box, yes] = ['[name$="/public"]', "#confirm-yes"].map((it) => ash.page.locator(it));
    await box.check();
    await inSilence(async () => {
      await ash.press("Save the profile");
      await yes.waitFor();
      const release = await holding(ash, method);
      await yes.click();
      const before = method === "weigh" ? 0 : 1;
      await eventually("it is under way", async () => (await queued(group)).length === before);
      await box.uncheck();
      await ash.fill("About", "Second thoughts");
      await ash.press("Save the profile");
      await release();
      await eventually("it is queued", async () => (await queued(group)).length > before);
    });
    await eventually("all is saved", async () => (await queued(group)).length === 0);
    await eventually("the group is as it was left", async () => {
      const shown = await dev.a.run("group", "show", group);
      return shown.about === "Second thoughts" && !shown.public;
    });
  });
}

test("a revision and a post that is sent again stay behind a change to private", async () => {
  const { group, ash } = await together();
  await dev.a.run("post", group, "general", "first draft");
  await dev.a.run("channel", "create", group, "old");
  await inSilence(async () => {
    await dev.a.run("channel", "close", group, "old", "--wait", "0").catch(() => {});
    await dev.a.run("post", group, "old", "too late", "--wait", "0").catch(() => {});
  });
  await eventually("it is rejected", async () => (await queued(group)).length === 0);
  await ash.press("Settings");
  for (const name of ["public", "open"]) await ash.page.locator(`[name$="/${name}"]`).uncheck();
  await inSilence(async () => {
    const release = await holding(ash, "weigh");
    await ash.press("Save the profile");
    await ash.page.locator("#side .channel").first().click();
    await ash.use("first draft", "Revise");
    await ash.fill("Text", "for members only");
    await ash.finish("Save");
    await ash.go("page=outbox");
    await ash.press("Send there");
    await release();
    await eventually("all are queued", async () => (await queued(group)).length === 3);
    assert.equal((await queued(group))[0], "setProfile");
  });
});
