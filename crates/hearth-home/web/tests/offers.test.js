// A page offers what can succeed, and keeps what was typed for something that fails.

import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitVerdicts } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, together } from "./harness/scene.js";

const [{ did }, cedar] = [await dev.b.run("whoami"), await dev.a.housemate("cedar")];

/** A group in which Birch is a moderator, and has Cedar's dialog open. */
async function moderating() {
  const { group, birch } = await together();
  await cedar.run("join", group);
  await cedar.run("name", group, "Cedar");
  await dev.a.run("role", "create", group, "Warden", "--rank=5", "--permissions=roles,ban,pin");
  await dev.a.run("role", "create", group, "Pinner", "--permissions=pin");
  await dev.a.run("role", "create", group, "Hider", "--permissions=hide");
  await dev.a.run("role", "give", group, "Warden", did);
  await cedar.run("post", group, "general", "hello");
  await birch.press("Cedar");
  await birch.sees("Pinner");
  return birch;
}

/** @param {import("playwright-core").Locator} field */
function isTooHigh(field) {
  return field.evaluate((it) => it instanceof HTMLInputElement && it.validity.rangeOverflow);
}

test("a ban that hides is offered only to someone who may hide", async () => {
  const birch = await moderating();
  assert.deepEqual(await birch.dialog.locator(".danger").allTextContents(), ["Ban"]);
});

test("no role is offered with a permission or a rank that one lacks", async () => {
  const birch = await moderating();
  assert.deepEqual(await birch.dialog.locator("[aria-pressed]").allTextContents(), ["Pinner"]);
  await birch.finish("Close");
  await birch.press("Settings");
  await birch.press("New role");
  await birch.fill("Rank", "5");
  assert.ok(await isTooHigh(birch.dialog.getByRole("spinbutton")));
  const offered = birch.dialog.locator(".check:has(:enabled) b");
  assert.deepEqual(await offered.allTextContents(), ["Roles", "Pin", "Ban"]);
});

test("an invite is for no more people than a request can name", async () => {
  const { ash } = await together();
  await ash.press("Invite people");
  await ash.fill("For how many people", "99999999999");
  assert.ok(await isTooHigh(ash.dialog.getByRole("spinbutton")));
});

test("an invite, or a reaction to a retracted post, is not offered for sending again", async () => {
  const { group, birch } = await together();
  const { uri } = await dev.a.run("post", group, "general", "oops");
  await birch.sees("oops");
  await dev.a.run("retract", uri);
  await assert.rejects(dev.b.run("react", uri, "👍"));
  await assert.rejects(dev.b.run("invite", "create", group));
  await birch.go("page=outbox");
  await birch.sees(/^2 rejected/);
  assert.deepEqual(await birch.page.locator(".fate button").allTextContents(), [
    "Dismiss",
    "Dismiss",
  ]);
});

test("the dialog for reacting closes when its post is retracted", async () => {
  const { group, birch } = await together();
  const { uri } = await dev.a.run("post", group, "general", "oops");
  await birch.use("oops", "React");
  await birch.dialog.waitFor();
  await dev.a.run("retract", uri);
  await birch.dialog.waitFor({ state: "detached" });
});

for (const [kind, opens, saves] of [
  ["role", "New role", "Save the role"],
  ["channel", "New channel", "Open the channel"],
  ["channel", "Channel settings", "Rename"],
]) {
  test(`the dialog "${opens}" keeps a name that is rejected`, async () => {
    const { group, ash } = await together();
    await awaitVerdicts(ash);
    await dev.a.run(kind, "create", group, "taken");
    if (kind === "role") await ash.press("Settings");
    await ash.sees("taken");
    await ash.press(opens);
    const name = ash.dialog.getByLabel("Name", { exact: true });
    await name.fill("taken");
    await ash.press(saves);
    await ash.page.locator("#toast.rejected").waitFor({ state: "attached" });
    // Any closing that was asked for has come by the time of a later page.
    await dev.a.run("channel", "create", group, "later");
    await ash.sees(/^later$/);
    assert.equal(await name.inputValue(), "taken");
    await name.fill("free");
    await ash.finish(saves);
    await ash.sees(/^free$/);
  });
}

test("a file's caption can be removed", async () => {
  const { ash, birch } = await together();
  const file = { name: "plan.txt", mimeType: "text/plain", buffer: Buffer.from("a plan") };
  await ash.page.locator("#main [type=file]").setInputFiles([file]);
  await ash.say("a caption");
  await birch.sees("a caption");
  await ash.use("a caption", "Revise");
  await ash.fill("Text", "");
  await ash.finish("Save");
  await birch.loses("a caption");
  await birch.sees("plan.txt");
});

test("a post that is sent again in vain keeps its place before later ones", async () => {
  const { group, birch } = await together();
  await dev.a.run("ban", group, did);
  for (const text of ["written first", "written second"])
    await assert.rejects(dev.b.run("post", group, "general", text));
  await birch.until("written second", "rejected");
  const first = await birch.post("written first").getAttribute("id");
  await birch.press("Send again");
  await birch.page.locator(`#${first}`).waitFor({ state: "detached" });
  await birch.until("written first", "rejected");
  const order = async () => `${await birch.page.getByText(/^written /).allInnerTexts()}`;
  assert.equal(await order(), "written first,written second");
  await birch.go("page=outbox");
  await birch.sees("Pending and rejected");
  await eventually(
    "they are in order",
    async () => (await order()) === "written first,written second",
  );
});

test("a role is offered for changing only if one has all its permissions", async () => {
  const birch = await moderating();
  await birch.finish("Close");
  await birch.press("Settings");
  const changeable = birch.page.locator("[id^=role-]:has(button) b");
  await changeable.first().waitFor();
  assert.deepEqual(await changeable.allTextContents(), ["Pinner"]);
});
