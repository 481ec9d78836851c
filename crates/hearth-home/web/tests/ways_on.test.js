// No page leaves a member stuck, or alarmed for nothing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitVerdicts } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

test("a pasted id leads to asking, and a request can be withdrawn or overtaken", async () => {
  const { group } = await dev.a.run("group", "create", "Choir", "--open");
  await dev.a.run("group", "door", group, "--approval", "true");
  const birch = await signIn(dev.b);
  await birch.press("Add a group");
  await birch.fill("Invite link, or a group's id", ` ${group}. `);
  await birch.press("Join");
  await birch.press("Ask to join");
  await birch.press("Withdraw my request");
  await eventually("it is gone", async () => !(await dev.a.run("requests", group)).requests.length);
  await birch.press("Ask to join");
  await birch.sees("A moderator has yet to answer");
  await dev.a.run("group", "door", group, "--approval", "false");
  await birch.press("Try to join");
  await birch.box.waitFor();
});

test("joining or pinning twice raises no alarm, and a pinned post says so", async () => {
  const { group, ash } = await together();
  await dev.a.run("pin", (await dev.a.run("post", group, "general", "the rules")).uri);
  await awaitVerdicts(ash);
  await ash.press("Add a group");
  await ash.fill("Invite link, or a group's id", (await dev.a.run("invite", "create", group)).link);
  await ash.press("Join");
  await ash.post("the rules").getByText("pinned").waitFor();
  await ash.page.locator("#toast").waitFor({ state: "hidden" });
  await ash.use("the rules", "More");
  await ash.finish("Pin");
  await ash.page.locator("#toast.saved", { hasText: "already so" }).waitFor({ state: "attached" });
  await ash.press("Outbox");
  await ash.sees("Nothing is waiting");
});

test("a moderator is offered only lower roles, and a channel's name loses its sign", async () => {
  const { group, birch } = await together();
  await dev.a.run("role", "create", group, "Warden", "--rank=5", "--permissions=roles,channels");
  await dev.a.run("role", "create", group, "Helper", "--rank=1");
  await dev.a.run("role", "give", group, "Warden", (await dev.b.run("whoami")).did);
  await birch.press("New channel");
  await birch.fill("Name", "#random ");
  await birch.finish("Open the channel");
  await birch.press("random");
  await birch.press("Settings");
  const changeable = birch.page.locator("[id^=role-]:has(button) b");
  await changeable.first().waitFor();
  assert.deepEqual(await changeable.allTextContents(), ["Helper"]);
});

test("a reply to a file quotes its name, and a suggestion goes with its post", async () => {
  const { group, birch } = await together();
  const file = { name: "plan.txt", mimeType: "text/plain", buffer: Buffer.from("a plan") };
  await birch.page.locator("#main [type=file]").setInputFiles([file]);
  await birch.press("Send");
  await birch.until("plan.txt", "saved");
  const [{ uri }] = (await dev.a.run("read", group)).posts;
  await dev.a.run("post", group, "general", "good", "--reply-to", uri);
  await birch.page.locator(".quote", { hasText: "plan.txt" }).waitFor();
  await birch.page.locator(".post .author", { hasText: "Ash" }).waitFor();
  await birch.box.fill("thanks @A");
  await birch.page.locator(".offers button").waitFor();
  await birch.press("Send");
  await birch.page.locator(".offers button").waitFor({ state: "detached" });
});

test("removing one's own paired device is confirmed", async () => {
  const laptop = await dev.addHome("laptop");
  await laptop.run("pair", (await dev.a.run("pair")).code);
  const tab = await signIn(laptop);
  await tab.press("My data");
  await tab.press("Remove");
  await tab.sees("Stop syncing with this device of yours?");
});

test("someone who keeps asking to join is banned from their request", async () => {
  const { group } = await dev.a.run("group", "create", "Quartet", "--open");
  await dev.a.run("group", "door", group, "--approval", "true");
  const [ash, birch] = [await signIn(dev.a), await signIn(dev.b)];
  await birch.press("Add a group");
  await birch.fill("Invite link, or a group's id", group);
  await birch.press("Join");
  await birch.press("Ask to join");
  await ash.go(`group=${group}&page=members`);
  await ash.confirm("Ban");
  await eventually("it is saved", async () =>
    JSON.stringify(await dev.a.run("members", group)).includes('"banned"'),
  );
});
