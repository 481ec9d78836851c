// A form or a button does what the member saw and meant, while others change the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitVerdicts, intercept } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

/** @param {string} group */
const shown = (group) => dev.a.run("group", "show", group);

test("going public is confirmed and audited, and an open form does not repeat it", async () => {
  const { group, ash } = await together("--open");
  /** @type {import("./harness/calls.js").Call[]} */
  const writes = [];
  await awaitVerdicts(ash, (call) => call.method === "write" && writes.push(call));
  await ash.press("Settings");
  const isPublic = ash.page.getByLabel("Anyone can find it");
  await isPublic.check();
  await ash.press("Save the profile");
  await ash.sees("Make “Makers” public?");
  await ash.press("Cancel");
  assert.equal((await shown(group)).public, false);
  await ash.confirm("Save the profile");
  await ash.sees("Saved");

  await ash.fill("About", "Wood and clay");
  await dev.a.run("group", "set", group, "--public", "false", "--name", "Potters");
  await eventually("the form follows", async () => !(await isPublic.isChecked()));
  await ash.press("Save the profile");
  await eventually("it is sent", () => writes.length === 2);
  const { replaces, ...sent } = writes[1].input.change.set_profile;
  assert.deepEqual(sent, { name: null, about: "Wood and clay", public: null, open: null });
  assert.ok(replaces);
  await eventually("it is saved", async () => (await shown(group)).about === "Wood and clay");
  assert.equal((await shown(group)).public, false);
  await ash.press("Audit log");
  await ash.sees("Makers: made it public, so anyone can read it");
  await ash.sees("Makers: made it private");
  await ash.sees("Makers: renamed it to Potters");
});

test("a role keeps what was taken from it meanwhile, and a clash is asked about", async () => {
  const { group, ash } = await together();
  await dev.a.run("role", "create", group, "Warden", "--permissions", "hide,ban");
  await ash.press("Settings");
  await ash.press("Change");
  const ban = ash.dialog.getByLabel("Ban, and lift bans");
  await ban.uncheck();
  await ban.check();
  await ash.dialog.getByLabel("Name", { exact: true }).fill("Keeper");
  await dev.a.run("role", "change", group, "Warden", "--name", "Guard", "--permissions", "hide");
  await eventually("the form follows", async () => !(await ban.isChecked()));
  await ash.press("Save the role");
  await ash.sees("“Name” was changed elsewhere");
  await ash.page.locator("#confirm-yes").click();
  await ash.page.locator(".line", { hasText: /Keeper.*Rank \d+ · Hide\s*Change/ }).waitFor();
});

test("any Save saves all that was changed beside it", async () => {
  const { group, ash, birch } = await together();
  await ash.press("Channel settings");
  await ash.fill("Name", "news");
  await ash.dialog.getByLabel("Read-only").check();
  await ash.finish("Rename");
  await Promise.all([birch.sees("#news"), birch.sees("This channel is read-only")]);

  await ash.press("Settings");
  await ash.fill("About", "By approval");
  await ash.page.getByLabel("Needs approval").check();
  await ash.staysWhenAsked();
  await ash.press("Save");
  await ash.press("Audit log");
  await Promise.all([ash.sees("changed the profile"), ash.sees("set joining to need approval")]);
  assert.equal((await shown(group)).about, "By approval");
});

test("a second press lets in nobody else", async () => {
  const { group, ash } = await together();
  await dev.a.run("group", "door", group, "--approval", "true");
  for (const name of ["cedar", "dock", "elm"])
    await (await dev.b.housemate(name)).run("join", group);
  let presses = 0;
  await intercept(ash, ({ method }) => method === "write" && presses++);
  await ash.page.locator("#side").getByText("Members").click();
  await ash.sees("3 requests to join");
  const { mouse } = ash.page;
  // The second click may be too late to count as a double one. The last brings up a member's row.
  for (const [clickCount, left] of /** @type {const} */ ([
    [2, "2 requests to join"],
    [1, "1 request to join"],
    [2, "5 members"],
  ])) {
    await mouse.move(0, 0);
    await ash.page.getByRole("button", { name: "Let in" }).first().hover();
    await mouse.down();
    await mouse.up();
    await ash.sees(left);
    await mouse.down({ clickCount });
    await mouse.up({ clickCount });
  }
  await ash.press("Audit log");
  await ash.sees("let in");
  assert.equal(presses, 3);
});

test("the group that is chosen for retract-all stays chosen, and is named", async () => {
  const home = await dev.addHome("desk");
  const groups = [];
  for (const name of ["Moss", "Reed"]) {
    const { group } = await home.run("group", "create", name);
    await home.run("post", group, "general", `in ${name}`);
    groups.push(group);
  }
  const tab = await signIn(home);
  await awaitVerdicts(tab);
  await tab.press("My data");
  const where = tab.page.getByLabel("Where");
  await where.waitFor();
  const untouched = await where.inputValue();
  await home.run("group", "create", "Alder");
  await where.getByText("Alder").waitFor({ state: "attached" });
  assert.equal(await where.inputValue(), untouched);
  await where.selectOption(groups[1]);
  await home.run("group", "set", groups[1], "--name", "Birch");
  await where.getByText("Birch").waitFor({ state: "attached" });
  await tab.press("Retract all my posts");
  await tab.sees(`Retract all your posts in “Birch (${groups[1].slice(0, 6)})”?`);
  await tab.page.locator("#confirm-yes").click();
  await tab.sees("Saved");
  const { records } = await home.run("records");
  assert.deepEqual([records.length, records[0].text], [1, "in Moss"]);
});

test("a member who was banned while their server was off is told so, and can join once that is lifted", async () => {
  const { group, birch } = await together("--open");
  const { did } = await dev.b.run("whoami");
  await dev.kill("home-b");
  await dev.a.run("ban", group, did);
  await dev.restart("home-b");
  await birch.page.locator(".empty", { hasText: "You are banned" }).waitFor();
  assert.doesNotMatch(await birch.page.content(), /This device is revoked/);
  assert.equal(await birch.page.getByRole("button", { name: "join" }).count(), 0);
  await dev.a.run("unban", group, did);
  await birch.page.locator(".empty", { hasText: "You are banned" }).waitFor({ state: "detached" });
  await birch.press("Try to join again");
  await birch.box.waitFor();
});

test("founding a private group that is open is confirmed", async () => {
  const { birch } = await together();
  await birch.press("Add a group");
  await birch.fill("Name", "Back room");
  await birch.page.getByRole("checkbox", { name: "Open" }).check();
  await birch.press("Found the group");
  await birch.sees("anyone who has its id will be able to join");
  await birch.page.locator("#confirm-yes").click();
  await birch.page.locator("#side h2", { hasText: "Back room" }).waitFor();
});
