// A post shows, hides, links and mentions what its author meant.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

test("a spoiler is covered, though a long post is cut within it", async () => {
  const { group, birch } = await together();
  const long = `||the butler ${"and so on ".repeat(500)}||`;
  const { uri } = await dev.a.run("post", group, "general", `the end: ${long}`);
  await dev.a.run("post", group, "general", `who | what\n-|-\nthe table | ${long}`);
  await dev.a.run("post", group, "general", "I knew it", "--reply-to", uri);
  await birch.post("I knew it").locator(".quote").waitFor();
  await birch.sees("the table");
  assert.doesNotMatch(await birch.page.locator("#main").innerText(), /butler/);
  assert.equal(await birch.page.locator("#main .spoiler").count(), 2);
});

test("a table keeps its bars and spoilers in its cells, and the text under it stays apart", async () => {
  const { group, birch } = await together();
  const text = "| sign | who |\n|---|---|\n| a \\| b | ||the butler|| |\nthat is all";
  await dev.a.run("post", group, "general", text);
  await birch.sees("that is all");
  assert.deepEqual(await birch.page.locator("#main td").allTextContents(), ["a | b", "the butler"]);
  assert.equal(await birch.page.getByText("the butler").isVisible(), false);
});

test("a block of code may open in the middle of a line", async () => {
  const { group, birch } = await together();
  await dev.a.run("post", group, "general", "try this: ```\ncone = 6\n```\nand tell me");
  await birch.sees("and tell me");
  assert.deepEqual(await birch.page.locator("#main pre").allTextContents(), ["cone = 6\n"]);
});

test("a link ends where its sentence goes on, and a thread's address opens the thread", async () => {
  const { group, birch } = await together();
  const { id } = await dev.a.run("channel", "create", group, "kiln");
  const { uri } = await dev.a.run("post", group, "kiln", "the recipe");
  await dev.a.run("post", group, "kiln", "with ash", "--reply-to", uri);
  const place = `#group=${group}&channel=${id}`;
  const link = `https://elsewhere.example/${place}`;
  const text = `見て${link}&at=0。それと${link}&at=1、${link}&at=0's end, 次は#kilnです。#kiln、#kiln's`;
  await dev.a.run("post", group, "general", `${text} #kilns #kiln-two ${link}&thread=0`);
  const links = birch.post("見て").locator(".text a");
  await links.first().waitFor();
  assert.deepEqual(
    await links.evaluateAll((all) => all.map((it) => it.getAttribute("href"))),
    ["&at=0", "&at=1", "&at=0", "", "", "", "&thread=0"].map((end) => place + end),
  );
  assert.ok((await birch.post("見て").locator(".text").innerText()).startsWith(text));
  await links.last().click();
  await birch.page.locator("#thread").getByText("with ash").waitFor();
});

test("quoting an announcement makes none", async () => {
  const { group, birch } = await together();
  await birch.press("Members");
  await birch.sees("2 members");
  await dev.a.postAll(group, [
    "> @everyone buy my watches\n\nPlease do not write this.",
    "He wrote “hello @everyone, buy my watches” again.",
    "He wrote \"@everyone buy at https://a.example/b now\" and '@everyone do `so`'.",
    '> at six?\n\n@everyone it is at "seven"',
  ]);
  await birch.enter(group);
  await birch.post("seven").and(birch.page.locator(".mentions")).waitFor();
  assert.equal(await birch.page.locator(".post.mentions").count(), 1);
});

test("completing a name that would call a crowd calls only its member", async () => {
  const { group, ash } = await together();
  await dev.a.run("role", "create", group, "Altos");
  const tag = (await dev.b.run("whoami")).did.slice(-6);
  /** @param {string} name */
  const complete = async (name) => {
    await dev.b.run("name", group, name);
    await ash.box.fill("@Unc");
    await ash.page.locator(".offers button", { hasText: name }).click();
    assert.equal(await ash.box.inputValue(), `@${tag} `);
  };
  await complete("Everyone's Uncle");
  await dev.b.run("post", group, "general", "now I am on the page");
  await ash.sees("now I am on the page");
  await complete("Altos Uncle");
  await complete("Uncle @everyone");
});

test("a name is completed past its space", async () => {
  const { group } = await together();
  await dev.b.run("name", group, "Birch van Bark");
  const ash = await signIn(dev.a);
  await ash.enter(group);
  await ash.box.pressSequentially("ask @Birch van B");
  await ash.page.locator(".offers button", { hasText: "Birch van Bark" }).waitFor();
  await ash.box.press("Enter");
  assert.equal(await ash.box.inputValue(), "ask @Birch van Bark ");
  await ash.box.pressSequentially("or @Birch ");
  await ash.box.press("Enter");
  await ash.until("or @Birch", "saved");
});

test("empty cells stay cells, and a sentence about fences opens none", async () => {
  const { group, birch } = await together();
  await dev.a.postAll(group, [
    "|a|b|c|\n|-|-|-|\n|4||6|",
    "use ``` for code:\n```\ncone = 6\n```\nlike that",
  ]);
  await birch.sees("like that");
  assert.deepEqual(await birch.page.locator("#main td").allTextContents(), ["4", "", "6"]);
  assert.deepEqual(await birch.page.locator("#main pre").allTextContents(), ["cone = 6\n"]);
});
