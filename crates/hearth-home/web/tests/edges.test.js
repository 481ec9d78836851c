// Small things that a newcomer would trip over.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { openHouse, signUp } from "./harness/newcomer.js";
import { dev, signIn, together } from "./harness/scene.js";

/** @param {import("playwright-core").Locator} element */
async function edges(element) {
  const { y, height } = (await element.boundingBox()) ?? assert.fail("it is not shown");
  return { top: Math.round(y), bottom: Math.round(y + height) };
}

test("Back returns to the same place in a channel and in a search's results", async () => {
  const { group, birch } = await together();
  await dev.a.postAll(
    group,
    Array.from({ length: 45 }, (_, at) => `glaze\n\nnumber ${at}.`),
  );
  await birch.sees("number 44.");
  /** @param {import("playwright-core").Locator} post @param {() => Promise<unknown>} leave */
  const staysPut = async (post, leave) => {
    const before = await edges(post);
    await leave();
    await birch.page.goBack();
    await eventually("it is where it was", async () => {
      return (await post.isVisible()) && Math.abs((await edges(post)).top - before.top) <= 1;
    });
  };
  const post = birch.post("number 20.");
  await post.evaluate((it) => it.scrollIntoView({ block: "center" }));
  await birch.sees("Newest posts");
  await staysPut(post, () => birch.press("Members").then(() => birch.sees("2 members")));

  await birch.press("Search");
  await birch.fill("Search for words", "glaze");
  await birch.sees("45 posts");
  const found = birch.page.locator("[id^=excerpt-]", { hasText: "number 20." });
  await found.evaluate((it) => it.scrollIntoView({ block: "center" }));
  await staysPut(found, () =>
    found
      .getByRole("link")
      .click()
      .then(() => birch.box.waitFor()),
  );
});

test("Back closes a picture, and once that is closed leaves the channel", async () => {
  const { group, birch } = await together();
  const photo = "../../hearth-media/tests/photos/porch.jpg";
  await dev.a.run("post", group, "general", "the porch", "--attach", photo);
  await birch.press("Members");
  await birch.sees("2 members");
  await birch.page.locator("#side .channel").click();
  await birch.press("porch.jpg");
  await birch.dialog.waitFor();
  await birch.page.goBack();
  await birch.dialog.waitFor({ state: "detached" });
  await birch.press("porch.jpg");
  await birch.dialog.waitFor();
  await birch.finish("Close");
  await birch.page.goBack();
  await birch.sees("2 members");
});

test("a retracted post leaves the pinned list, and a moderator can free its place", async () => {
  const { group, ash, birch } = await together();
  const [gone, kept] = [
    await dev.b.run("post", group, "general", "oops"),
    await dev.b.run("post", group, "general", "rules"),
  ];
  for (const { uri } of [gone, kept]) await dev.a.run("pin", uri);
  await dev.b.run("retract", gone.uri);
  await birch.press("Pinned");
  await birch.sees("Show in #general");
  await eventually(
    "one is left",
    async () => (await birch.page.locator("#main .post").count()) === 1,
  );
  await ash.press("Pinned");
  await ash.press("Free one");
  await ash.loses("Free one");
  await ash.sees("rules");
});

test("the bar counts pending posts, and a toast leaves the Stale banner in sight", async () => {
  const home = await dev.addHome("hut");
  const { group } = await home.run("group", "create", "Diary");
  await home.run("read", group);
  await dev.goOffline("hut");
  const tab = await signIn(home);
  await tab.say("dear diary");
  await tab.sees("1 pending");
  await tab.stale.waitFor();
  await tab.box.fill("é".repeat(40_000));
  await tab.press("Send");
  const toast = tab.page.locator("#toast.rejected");
  assert.match(`${await toast.textContent()}`, /^This post .* by 7\d\d\d of its characters/);
  const gapPx = await toast.evaluate((it) => {
    /** @type {HTMLElement} */ (it).togglePopover(true);
    const banner = /** @type {Element} */ (document.querySelector("#main .stale"));
    return it.getBoundingClientRect().top - banner.getBoundingClientRect().bottom;
  });
  assert.ok(gapPx >= 0);
});

test("a member with no name is asked for one, and an invite says how it is used", async () => {
  const { group } = await dev.a.run("group", "create", "Band");
  const ash = await signIn(dev.a);
  await ash.enter(group);
  await ash.press("Choose a name");
  await ash.fill("Display name", "Ash");
  await ash.finish("Save");
  await ash.loses("Choose a name");
  await ash.say("```rust\nlet a;\n```");
  await ash.page.locator(".language + pre").waitFor();
  await ash.press("Invite people");
  await ash.press("Make the link");
  await ash.sees("by pasting it");
});

test("someone with only a browser is told to run no command, and a report needs a reason and no ban", async () => {
  const { home, group, invite } = await openHouse("hall");
  await home.run("group", "set", group, "--public", "true");
  await home.run("post", group, "general", "Cheap watches");
  const { tab } = await signUp(await invite(), "Wren");
  await tab.post("Cheap watches").locator(".text").tap();
  await tab.page.getByLabel("More").tap();
  await tab.press("Report it");
  await tab.fill("What is wrong with it?", "   ");
  await tab.press("Send the report");
  const refusal = (/** @type {string} */ hasText) =>
    tab.page.locator("#toast.rejected", { hasText }).waitFor({ state: "attached" });
  await refusal("Say what is wrong");
  await home.run("ban", group, (await home.run("account", "list")).members[1].did);
  await tab.sees("You are banned from this group.");
  await tab.fill("What is wrong with it?", "revenge");
  await tab.press("Send the report");
  await refusal("cannot report");
  await tab.finish("Close");
  await tab.go("page=data");
  await tab.sees("Look for lost devices");
  assert.doesNotMatch(await tab.page.locator("#main").innerText(), /hearth [a-z]/);
});
