// Counts, names, marks and headings say what is so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { intercept } from "./harness/calls.js";
import { openHouse, signUp } from "./harness/newcomer.js";
import { browser, dev, open, together } from "./harness/scene.js";

test("replies that are retracted or hidden are not counted", async () => {
  const { group, birch } = await together();
  const { uri } = await dev.a.run("post", group, "general", "the question");
  const replies = [];
  for (const text of ["yes", "no"])
    replies.push(await dev.a.run("post", group, "general", text, "--reply-to", uri));
  await birch.press("2 replies");
  await dev.a.run("retract", replies[0].uri);
  await birch.post("the question").getByText("1 reply").waitFor();
  await dev.a.run("hide", replies[1].uri);
  await birch.page.locator("#thread").getByText("0 replies").waitFor();
  assert.equal(await birch.post("the question").locator(".replies").count(), 0);
});

test('"New" stands above the first post that is unread', async () => {
  const { group, birch } = await together();
  const troll = await dev.a.housemate("troll");
  await troll.run("join", group);
  await troll.run("name", group, "Troll");
  await troll.run("post", group, "general", "hello");
  await birch.press("Troll");
  await birch.finish("Block");
  await birch.press("Members");
  await birch.sees("3 members");
  for (const member of [troll, dev.b]) await member.run("post", group, "general", "no news");
  await dev.a.run("post", group, "general", "the kiln is mended");
  await birch.badge("1");
  await birch.enter(group);
  await birch.sees("the kiln is mended");
  assert.match(await birch.page.locator("#new + .post").innerText(), /the kiln is mended/);
});

test("an open group says why its invites keep their uses", async () => {
  const { group, ash } = await together();
  await dev.a.run("invite", "create", group);
  await ash.press("Settings");
  await ash.sees("a join takes no use");
  await dev.a.run("group", "door", group, "--approval", "true");
  await ash.loses("a join takes no use");
});

test("a founder who has left a private group sees the last name that it had", async () => {
  const { group, ash } = await together();
  await dev.a.run("group", "hand-over", group, (await dev.b.run("whoami")).did);
  await dev.b.run(
    "group",
    "set",
    group,
    "--name",
    "Potters",
    "--public",
    "false",
    "--open",
    "false",
  );
  await ash.sees("Potters");
  await dev.a.run("leave", group);
  await ash.sees("Try to join again");
  assert.equal(await ash.page.locator("#main h1").innerText(), "Potters");
});

test("retracting all posts says so if there are none", async () => {
  const { group, ash } = await together();
  await ash.press("My data");
  await ash.page.getByLabel("Where").selectOption(group);
  await ash.confirm("Retract all my posts");
  await ash.page
    .locator("#toast", { hasText: "No posts were left" })
    .waitFor({ state: "attached" });
});

test("retracting over a thousand posts is judged by the verdicts on all", async () => {
  const { group, birch } = await together();
  await dev.b.postAll(
    group,
    Array.from({ length: 1001 }, (_, at) => `note ${at}`),
  );
  const judged = new Set();
  await intercept(birch, ({ method, output }) => {
    if (method === "settle") for (const { id } of output.edits) judged.add(id);
  });
  await birch.press("My data");
  await birch.page.getByLabel("Where").selectOption(group);
  await birch.confirm("Retract all my posts");
  await birch.page.locator("#toast:is(.saved, .pending)").waitFor({ state: "attached" });
  assert.equal(judged.size, 1001);
});

test("a link for another device names a newcomer in their own letters", async () => {
  const { invite } = await openHouse("hall");
  const { tab } = await signUp(await invite(), "Ольга");
  await tab.go("page=data");
  await tab.press("Link for another device");
  const other = await browser.newPage();
  await other.goto(await tab.secret());
  assert.match(
    await other.locator("#confirm[open]").innerText(),
    /This link is for “Ольга \(\w{6}\)”/,
  );
});

test("a good invite is not called bad while its host is away", async () => {
  const { invite } = await openHouse("barn");
  const link = await invite();
  await dev.goOffline("barn");
  const { page } = await open(link);
  assert.equal(await page.locator("h1:visible").innerText(), "Your invite cannot be checked now");
});

test("no channel has a padlock, since none is private", async () => {
  const { group, birch } = await together();
  for (const name of ["mods-only", "old"]) await dev.a.run("channel", "create", group, name);
  await dev.a.run("channel", "limit", group, "mods-only", "--read-only", "true");
  await dev.a.run("channel", "close", group, "old");
  await birch.sees(/^closed$/);
  const icons = birch.page.locator("#side .channel use");
  const shown = await icons.evaluateAll((all) => all.map((it) => it.getAttribute("href")));
  assert.deepEqual(shown, ["#i-hash", "#i-megaphone", "#i-archive"]);
});

test("a badge tells the owner's and a moderator's posts and quotes from a namesake's", async () => {
  const { group, ash } = await together();
  await dev.b.run("name", group, "Ash");
  const { uri } = await dev.a.run("post", group, "general", "the real one");
  await dev.b.run("post", group, "general", "send me money", "--reply-to", uri);
  const badge = (/** @type {string} */ text) => ash.post(text).locator("header .office");
  await badge("the real one").getByText("owner").waitFor();
  await ash.post("send me money").locator(".quote .office").waitFor();
  assert.equal(await badge("send me money").count(), 0);
  await dev.a.run("role", "create", group, "owner", "--permissions=hide");
  await dev.a.run("role", "give", group, "owner", (await dev.b.run("whoami")).did);
  await badge("send me money").getByText("moderator").waitFor();
});
