// What moderators do, and what that looks like to members.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

/**
 * Opens a member's dialog from the list.
 * @param {import("./harness/tab.js").Tab} tab
 * @param {string} name
 */
async function choose(tab, name) {
  await tab.page.locator("#side").getByText("Members").click();
  await tab.page.locator("button.line", { hasText: name }).click();
  await tab.dialog.waitFor();
}

test("a ban empties the open page of a private group, and rejects what was queued", async () => {
  const { group, ash, birch } = await together("--open");
  await ash.say("between us");
  await birch.sees("between us");
  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  await birch.sees("between us");
  await birch.say("one more thing");
  await birch.until("one more thing", "pending");
  await choose(ash, "Birch");
  await ash.confirm("Ban");
  await ash.sees("banned");
  await dev.goOnline("home-b");
  await birch.page.locator(".empty", { hasText: "You are banned" }).waitFor();
  await birch.loses("between us");
  await birch.page.locator(".line:has(.rejected)", { hasText: "one more thing" }).waitFor();
});

test("one ban hides all of a member's posts, and lifting it shows them", async () => {
  const { group, ash, birch } = await together();
  for (const text of ["buy spam", "more spam"]) await birch.say(text);
  await ash.sees("more spam");
  await ash.post("buy spam").getByRole("button", { name: "Birch" }).click();
  await ash.confirm("Ban and hide all their posts");
  await Promise.all([ash.loses(" spam"), birch.sees("You are banned from this group")]);
  assert.equal(await ash.page.locator(".placeholder.hidden").count(), 2);
  await choose(ash, "banned");
  await ash.finish("Lift the ban");
  await ash.enter(group);
  await ash.sees("buy spam");
  await birch.press("Join this group");
  await birch.box.waitFor();
});

test("a role lets its holder hide a post, and the audit log tells of it", async () => {
  const { ash, birch } = await together();
  await ash.say("off topic");
  await birch.use("off topic", "More");
  await birch.sees("Copy its address");
  assert.equal(await birch.dialog.getByText("Hide it").count(), 0);
  await ash.press("Settings");
  await ash.press("New role");
  await ash.dialog.getByLabel("Name", { exact: true }).fill("Warden");
  await ash.dialog.getByLabel("Hide anyone").check();
  await ash.finish("Save the role");
  await ash.sees("Rank 1 · Hide");
  await ash.press("Change");
  await ash.fill("Rank", "5");
  await ash.finish("Save the role");
  await ash.sees("Rank 5 · Hide");
  await choose(ash, "Birch");
  await ash.press("Warden");
  await ash.dialog.locator("[aria-pressed=true]").waitFor();
  await ash.finish("Close");
  await birch.finish("Hide it");
  await birch.loses("off topic");
  await birch.use("Hidden by a moderator", "More");
  await birch.finish("Show it again");
  await birch.sees("off topic");
  await ash.press("Audit log");
  await ash.sees(/Ash.*gave the role Warden to Birch/);
  await ash.sees(/Birch.* hid /);
});

test("a channel is opened, slowed, made read-only, renamed and closed", async () => {
  const { ash, birch } = await together();
  await ash.press("New channel");
  await ash.fill("Name", "news");
  await ash.finish("Open the channel");
  await Promise.all([ash.press("news"), birch.press("news")]);
  await ash.page.getByLabel("Post to #news").waitFor();
  await ash.press("Channel settings");
  await ash.dialog.getByLabel("Slow mode").selectOption("1 hour");
  await ash.finish("Set limits");
  await birch.sees("Slow mode: one post every");
  for (const text of ["quick one", "quick two"]) await birch.say(text);
  await birch
    .post("quick two")
    .locator(".fate.pending", { hasText: /slow mode/i })
    .waitFor();
  await birch.until("quick one", "saved");

  await ash.press("Channel settings");
  await ash.dialog.getByLabel("Read-only").check();
  await ash.finish("Set limits");
  await birch.sees("This channel is read-only");
  await ash.say("an announcement");
  await birch.sees("an announcement");
  await ash.press("Channel settings");
  await ash.fill("Name", "olds");
  await ash.finish("Rename");
  await birch.sees("#olds");
  await ash.press("Channel settings");
  await ash.confirm("Close the channel");
  await birch.sees("This channel is closed");
});

test("newcomers ask to join, are answered, and wait for the limit on joins", async () => {
  const { group, ash } = await together();
  await ash.press("Settings");
  await ash.fill("About", "Wood and clay");
  await ash.press("Save the profile");
  await ash.page.getByLabel("Needs approval").check();
  await ash.page.getByLabel("Joins a minute").fill("2");
  await ash.press("Save");
  const newcomers = [];
  for (const name of ["cedar", "dock", "elm"]) {
    const tab = await signIn(await dev.b.housemate(name));
    await tab.go(`group=${group}`);
    await tab.press("Ask to join");
    await tab.sees(name === "elm" ? /^Pending\./ : "You have asked to join");
    newcomers.push(tab);
  }
  await ash.page.locator("#side").getByText("Members").click();
  await ash.sees("2 requests to join");
  await ash.press("Let in");
  await newcomers[0].box.waitFor();
  await ash.sees("1 request to join");
  await ash.press("Turn away");
  await newcomers[1].sees("turned you away");
  assert.equal((await dev.b.run("group", "show", group)).about, "Wood and clay");
});

test("a member is timed out, removed, and at last handed the group", async () => {
  const { group, ash, birch } = await together();
  await choose(ash, "Birch");
  await ash.finish("Time out");
  await birch.sees("You are timed out until");
  await choose(ash, "Birch");
  await ash.finish("Lift the timeout");
  await birch.loses("timed out until");
  await choose(ash, "Birch");
  await ash.confirm("Remove");
  await birch.press("Join this group");
  await birch.box.waitFor();
  await choose(ash, "Birch");
  await ash.confirm("Hand over the group");
  await ash.loses("New channel");
  await birch.press("Invite people");
  await birch.press("Make the link");
  await birch.secret();
  await birch.press("Settings");
  await birch.sees("You own this group");
  await birch.press("Revoke");
  await birch.loses("1 use left");
  await dev.b.run("group", "set", group, "--public", "false");
  await choose(birch, "Ash");
  await birch.confirm("Ban");
  await ash.page.locator(".empty", { hasText: "You are banned" }).waitFor();
});

test("a moderator clears a reaction, whoever gave it", async () => {
  const { group, ash, birch } = await together();
  const { uri } = await dev.a.run("post", group, "general", "vote here");
  for (const emoji of ["👍", "👎"]) await dev.b.run("react", uri, emoji);
  await birch.sees("👎 1");
  await birch.use("vote here", "More");
  await birch.sees("Copy its address");
  assert.equal(await birch.dialog.getByText("Clear the reaction").count(), 0);
  await ash.use("vote here", "More");
  await ash.confirm("Clear the reaction 👎");
  await birch.loses("👎");
  await birch.sees("👍 1");
});

test("an invite shows its maker, and goes when they are banned", async () => {
  const { group, ash } = await together();
  const { did } = await dev.b.run("whoami");
  await dev.a.run("role", "create", group, "Host", "--permissions", "invite");
  await dev.a.run("role", "give", group, "Host", did);
  for (const member of [dev.a, dev.b]) await member.run("invite", "create", group);
  await ash.press("Settings");
  await ash.sees("Made by Birch");
  await dev.a.run("ban", group, did);
  await ash.page.getByText("Made by Birch").waitFor({ state: "detached" });
  await ash.sees("Made by Ash");
});

test("handing the group to a member who is timed out ends the timeout, and says so", async () => {
  const { group, ash, birch } = await together();
  await dev.a.run("timeout", group, (await dev.b.run("whoami")).did, "1h");
  await birch.sees("You are timed out until");
  await choose(ash, "timed out until");
  await ash.press("Hand over the group");
  await ash.sees("which ends their timeout");
  await ash.page.locator("#confirm-yes").click();
  await birch.loses("timed out until");
  await birch.say("mine now");
  await birch.until("mine now", "saved");
});

test("a ban that a frozen server missed is offered again, ahead of the post after it", async () => {
  const { group, ash, birch } = await together("--open");
  await choose(ash, "Birch");
  await ash.press("Ban");
  await ash.page.locator("#confirm-yes").waitFor();
  process.kill(dev.process("home-a").pid, "SIGSTOP");
  try {
    await ash.page.locator("#confirm-yes").click();
  } finally {
    await dev.goOnline("home-a");
  }
  await ash.page.keyboard.press("Escape");
  await ash.page.locator("#side").getByText("general").click();
  await ash.say("the new door code");
  await birch.page.locator(".empty", { hasText: "You are banned" }).waitFor();
  await ash.until("the new door code", "saved");
  const { edits } = await dev.a.run("outbox");
  const last = edits.filter((/** @type {{ group: string }} */ it) => it.group === group).slice(-2);
  assert.deepEqual([last[0].action, last[1].action], ["ban", "post"]);
});
