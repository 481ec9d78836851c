// Small things that a page says or offers, each of which once misled someone.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Caller } from "./harness/caller.js";
import { HEARTH } from "./harness/dev.js";
import { openHouse, signUp } from "./harness/newcomer.js";
import { behindProxy } from "./harness/proxy.js";
import { dev, open, signIn, together } from "./harness/scene.js";

const house = await openHouse("hall");

test("a restored server that cannot reach its host has its pages, and a way to sign out", async () => {
  const [home, backup] = [await dev.addHome("desk"), join(dev.dir, "desk.backup")];
  const { group } = await home.run("group", "create", "Diary");
  await home.run("post", group, "general", "an earlier text");
  await home.run("backup", backup);
  await dev.goOffline("desk");
  await dev.kill("desk");
  rmSync(home.home, { recursive: true });
  execFileSync(HEARTH, ["restore", backup, "--home", home.home]);
  await dev.restart("desk", dev.offline("desk"));
  const tab = await signIn(home);
  await tab.press("Outbox");
  await tab.sees("Its text is held back");
  await tab.sees("cannot reach its host");
  assert.doesNotMatch(await tab.page.locator("#main").innerText(), /os error/);
  await tab.press("My records");
  await tab.sees("was restored from a backup");
  await tab.loses("an earlier text");
  await tab.confirm("Sign out");
  await tab.sees("Sign in to Hearth");
});

test("a group's page has Sign out", async () => {
  const { ash } = await together();
  await ash.confirm("Sign out");
  await ash.sees("Sign in to Hearth");
});

test("a question names all that a ban or a handing over takes away", async () => {
  const { group, ash } = await together();
  await dev.a.run("role", "create", group, "Staff");
  await dev.a.run("channel", "create", group, "back", "--role", "Staff");
  await dev.b.run("report", (await dev.a.run("post", group, "general", "hello")).uri, "rude");
  await ash.sees(/^Reports\s*1$/);
  await ash.page.locator("#side .channel", { hasText: "back" }).waitFor();
  await ash.press("Members");
  await ash.page.locator("button.line", { hasText: "Birch" }).click();
  for (const [button, words] of [
    ["Ban and hide all their posts", "reports"],
    ["Hand over the group", "private channels"],
  ]) {
    await ash.press(button);
    assert.match(await ash.page.locator("#confirm[open]").innerText(), new RegExp(words));
    await ash.page.locator("#confirm").getByText("Cancel").click();
  }
});

test("a rejected change to a channel shows in that channel", async () => {
  const { group, birch } = await together();
  const { did } = await dev.b.run("whoami");
  await dev.a.run("role", "create", group, "Deputy", "--permissions=channels");
  await dev.a.run("role", "give", group, "Deputy", did);
  await birch.page.getByLabel("Channel settings").waitFor();
  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await dev.b.writeAll(group, [{ limit_channel: { channel: "general", slow_seconds: 5 } }]);
  await dev.a.run("channel", "limit", group, "general", "--slow", "30s");
  await dev.goOnline("home-b");
  await birch.page.locator("#main .state.rejected").waitFor();
  await birch.press("Dismiss");
  await birch.page.locator("#main .state.rejected").waitFor({ state: "detached" });
});

test("a reason and a rank that cannot be saved are refused in their boxes", async () => {
  const { ash } = await together();
  /** @param {string} label */
  const complaint = (label) =>
    ash.dialog
      .getByLabel(label, { exact: true })
      .evaluate((it) => /** @type {HTMLInputElement} */ (it).validationMessage);
  await ash.press("Members");
  await ash.page.locator("button.line", { hasText: "Birch" }).click();
  await ash.fill("Reason", "窯".repeat(200));
  await ash.press("Ban");
  assert.match(await complaint("Reason"), /too long/);
  await ash.fill("Reason", "窯".repeat(166));
  await ash.confirm("Ban");
  await ash.press("Settings");
  await ash.press("New role");
  await ash.fill("Rank", "0");
  assert.notEqual(await complaint("Rank"), "");
});

test("a revision that changes nothing, or is blank, is not made", async () => {
  const { group, ash } = await together();
  await ash.say("as it was");
  await ash.until("as it was", "saved");
  await ash.use("as it was", "Revise");
  await ash.finish("Save");
  await ash.sees("Nothing was changed");
  await ash.use("as it was", "Revise");
  await ash.fill("Text", "   ");
  await ash.press("Save");
  await ash.dialog.locator("textarea:invalid").waitFor();
  await ash.finish("Close");
  assert.equal(await ash.page.locator("#tray").isVisible(), false);
  assert.equal((await dev.a.run("read", group)).posts[0].revised, false);
});

test("a pinned post's menu unpins it", async () => {
  const { group, ash } = await together();
  await dev.a.run("pin", (await dev.a.run("post", group, "general", "the rules")).uri);
  const mark = ash.post("the rules").getByText("pinned", { exact: true });
  await mark.waitFor();
  await ash.use("the rules", "More");
  await ash.finish("Unpin it from pinned");
  await mark.waitFor({ state: "detached" });
});

test("a name that shows nothing is refused before the phrase is made", async () => {
  const tab = await open(await house.invite());
  await tab.fill("Your name", "\u200b");
  await tab.press("Continue");
  await tab.sees("That name is empty");
});

test("a member who opens their invite again is in the group", async () => {
  const link = await house.invite();
  const { tab } = await signUp(link, "Wren");
  await tab.page.goto(link);
  await tab.box.waitFor();
});

test("of newcomers who race for an invite on two servers, only the winner has an account", async () => {
  const other = await behindProxy("annex");
  await other.home.run("join", await house.invite());
  await other.home.run("sign-up", "open", house.group);
  for (let round = 0; round < 4; round++) {
    const link = await house.invite();
    const [callers, began] = [[house, other].map((it) => new Caller(it)), Date.now()];
    await Promise.allSettled(callers.map((it) => it.signUp(link)));
    // A server that has waited five seconds for the verdict lets its newcomer in to see it.
    const most = Date.now() - began < 5000 ? 1 : 2;
    const winners = callers.filter((it) => it.token).length;
    assert.ok(winners >= 1 && winners <= most, `${winners} have accounts`);
  }
});
