// A rejected edit shows what it was, and sending it again does what the member meant.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { awaitVerdicts } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, together } from "./harness/scene.js";

const { did } = await dev.b.run("whoami");

test("sending again from the top keeps the order of writing, and a retracted post has no row", async () => {
  const { group, ash, birch } = await together();
  const { uri } = await dev.b.run("post", group, "general", "first try");
  await dev.a.run("timeout", group, did, "1h");
  for (const text of ["older", "newer"]) await assert.rejects(dev.b.run("revise", uri, text));
  await dev.b.postAll(group, ["one", "two", "regret"]).catch(() => {});
  await dev.a.run("timeout", group, did, "0");
  await awaitVerdicts(birch);
  await birch.go("page=records");
  await birch.page.locator(".line", { hasText: "regret" }).getByText("Retract").click();
  await birch.page.locator("#confirm-yes").click();
  await birch.sees(/^Done\./);
  await birch.press("It waits in the outbox");
  for (const left of [4, 3, 2, 1]) {
    await birch.sees(new RegExp(`^${left} rejected`));
    await birch.press("Send again");
  }
  await ash.sees("two");
  assert.deepEqual(await ash.page.locator("#main .text").allInnerTexts(), ["newer", "one", "two"]);
});

test("a post and a draft of a closed channel go to another, with their files", async () => {
  const { group, ash, birch } = await together();
  await dev.a.run("channel", "create", group, "side");
  await birch.sees("side");
  /** @param {string} name */
  const attach = (name) =>
    birch.page
      .locator("#main [type=file]")
      .setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.from(`in ${name}`) });
  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await attach("plan.txt");
  await birch.say("too late");
  await birch.until("too late", "pending");
  await attach("sketch.txt");
  await dev.a.run("channel", "close", group, "general");
  await dev.goOnline("home-b");
  await birch.until("too late", "rejected");
  await birch.sees("A draft that cannot be sent now");
  for (const name of ["plan.txt", "sketch.txt"]) {
    const saving = birch.page.waitForEvent("download");
    await birch.page.getByRole("button", { name }).click();
    assert.equal(readFileSync(await (await saving).path(), "utf8"), `in ${name}`);
  }
  await birch.press("Send there");
  // The link's name may have gained a count of unread posts by now.
  for (const { page } of [ash, birch])
    await page.locator("#side .channel", { hasText: "side" }).click();
  await ash.post("too late").getByText("plan.txt").waitFor();
  await birch.page.getByText("Move here").click();
  await birch.say("the draft");
  await ash.post("the draft").getByText("sketch.txt").waitFor();
});

test("an About outlasts another page, a timeout and a conflict", async () => {
  const { group, birch } = await together();
  await dev.a.run("role", "create", group, "Deputy", "--permissions", "profile");
  await dev.a.run("role", "give", group, "Deputy", did);
  const about = birch.page.getByLabel("About");
  const shown = () => dev.a.run("group", "show", group);
  await awaitVerdicts(birch);
  await birch.press("Settings");
  await about.fill("Wood");
  await birch.press("Audit log");
  await birch.page.locator("#tray").getByText("Wood").waitFor();
  await birch.press("Settings");
  await dev.a.run("timeout", group, did, "1h");
  await birch.press("Save the profile");
  await birch.page.locator("#rejected").getByText("Wood").waitFor();
  await birch.sees(/^Rejected\. You are timed out/);
  assert.equal(await about.inputValue(), "Wood");
  await birch.press("Dismiss");
  await dev.a.run("timeout", group, did, "0");

  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  await birch.lost.waitFor({ state: "hidden" });
  await about.fill("Wood and clay");
  await birch.press("Save the profile");
  await birch.sees(/^Pending/);
  await dev.a.run("group", "set", group, "--about", "Glass", "--public", "false");
  await dev.goOnline("home-b");
  await birch.page.locator("#rejected").getByText("Wood and clay").waitFor();
  await birch.press("Send again");
  await birch.sees("“About” was changed elsewhere");
  await birch.page.locator("#confirm-yes").click();
  await eventually("it is saved", async () => (await shown()).about === "Wood and clay");
  assert.equal((await shown()).public, false);
});

test("a hand-over that is sent again names its member, and asks", async () => {
  const { group, ash } = await together();
  await dev.b.run("leave", group);
  await assert.rejects(dev.a.run("group", "hand-over", group, did));
  await dev.b.run("join", group);
  await ash.go("page=outbox");
  await ash.page
    .locator(".line", { hasText: "Hand the group over to Birch" })
    .getByText("Send again")
    .click();
  await ash.sees(/^Birch \(\w+\) will own the group/);
  await ash.press("Cancel");
  const isHandedOver = async () =>
    JSON.stringify(await dev.a.run("audit-log", group)).includes("handed");
  assert.equal(await isHandedOver(), false);
  await ash.confirm("Send again");
  await eventually("it is theirs", isHandedOver);
});

test("opening a private group asks, also when that takes two forms", async () => {
  const { group } = await dev.a.run("group", "create", "Cellar");
  const { ash } = await together();
  await dev.a.run("group", "door", group, "--approval", "true");
  await ash.go(`group=${group}&page=settings`);
  await ash.page.getByLabel("Joining takes no invite").check();
  await ash.page.getByLabel("Needs approval").uncheck();
  await ash.press("Save");
  await ash.sees("Open “Cellar”? With no invite or approval");
  await ash.press("Cancel");
  assert.equal((await dev.a.run("group", "show", group)).open, false);
});

test("two changes that fare differently are each reported", async () => {
  const { group, ash } = await together();
  await dev.a.run("channel", "create", group, "taken");
  await ash.press("Channel settings");
  await ash.fill("Name", "taken");
  await ash.dialog.getByLabel("Read-only").check();
  await ash.press("Rename");
  await ash.sees(/The name: Rejected\. That name is in use.*\sThe limits: Saved/);
});

test("a post that a ban hides says so, in place of a button", async () => {
  const { group, ash } = await together();
  await dev.b.run("post", group, "general", "spam");
  await dev.a.run("ban", group, did, "--hide-posts");
  await ash.page.locator(".placeholder.hidden").hover();
  await ash.press("More");
  await ash.sees("until that ban is lifted");
  assert.equal(await ash.page.getByText("Show it again").count(), 0);
});

test("a second press takes a pending reaction back", async () => {
  const { group, birch } = await together();
  await dev.a.run("post", group, "general", "like me");
  await birch.sees("like me");
  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  await birch.use("like me", "React");
  await birch.finish("👍");
  await birch.page.locator(".reaction[aria-pressed=true]").click();
  await birch.sees("Take back 👍");
  await dev.goOnline("home-b");
  await dev.b.run("flush");
  assert.deepEqual((await dev.a.run("read", group, "general")).posts[0].reactions, []);
});
