// Badges, links within the app, tables and spoilers, at a desk and on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

const PHONE = { viewport: { width: 390, height: 780 }, isMobile: true, hasTouch: true };

for (const [size, options] of Object.entries({ desktop: {}, phone: PHONE })) {
  test(`a bot's badge, a table, a spoiler and a channel's link, at ${size} size`, async () => {
    const { group } = await together();
    await dev.a.run("channel", "create", group, "kiln");
    await dev.a.run("role", "create", group, "Staff");
    await dev.a.run("channel", "create", group, "back", "--role", "Staff");
    await dev.a.run("post", group, "kiln", "firing at noon");
    await dev.a.run("post", group, "general", "by hand");
    await dev.a.run("post", group, "general", "beep", "--bot");
    const wide = `| cone | ${"degrees".repeat(30)} |\n|--:|---|\n| six | 1222 |`;
    await dev.a.run("post", group, "general", wide);
    await dev.a.run("post", group, "general", "it was ||the **butler**||, see #kiln or #back.");
    const tab = await signIn(dev.b, options);
    await tab.enter(group);

    await tab.post("beep").locator(".office.bot").waitFor();
    assert.equal(await tab.page.locator("#main .office.bot").count(), 1);
    await tab.page.getByRole("cell", { name: "1222" }).waitFor();
    assert.ok(await tab.page.evaluate(() => document.body.scrollWidth <= innerWidth));
    const secret = tab.page.getByText("butler");
    await tab.page.locator(".spoiler").waitFor();
    assert.equal(await secret.isVisible(), false);
    await tab.page.locator(".spoiler").click();
    await secret.waitFor();
    const links = tab.post("it was").locator(".text a");
    assert.deepEqual(await links.allTextContents(), ["#kiln"]);
    await links.click();
    await tab.sees("firing at noon");
  });
}

test("a post's link opens it on the reader's own server", async () => {
  const { group, ash, birch } = await together();
  await dev.a.run("channel", "create", group, "kiln");
  await ash.page.locator("#side .channel", { hasText: "kiln" }).click();
  await dev.a.run("post", group, "kiln", "the recipe");
  await ash.page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await ash.use("the recipe", "More");
  await ash.press("Copy a link to it");
  await ash.sees("Copied");
  const link = await ash.page.evaluate(() => navigator.clipboard.readText());
  await dev.a.run("post", group, "general", `look at ${link}`);

  const { origin } = new URL(birch.page.url());
  await birch.post("look at").locator(".text a").click();
  await birch.page.locator(".spotlight", { hasText: "the recipe" }).waitFor();
  assert.equal(new URL(birch.page.url()).origin, origin);
});
