// A private channel is in the sidebar of those who are in it, and its posts are on nobody else's page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

const { did } = await dev.b.run("whoami");
const PHONE = { viewport: { width: 390, height: 780 }, isMobile: true, hasTouch: true };

/** @param {import("./harness/tab.js").Tab} tab */
const link = (tab) => tab.page.locator("#side .channel", { hasText: "back-room" });

test("it comes and goes with the role, and is used like any other channel", async () => {
  const { group, ash, birch } = await together();
  await dev.a.run("role", "create", group, "Staff");
  await ash.press("New channel");
  await ash.fill("Name", "back-room");
  await ash.dialog.getByLabel("Who can read it").selectOption("Private: the holders of Staff");
  await ash.finish("Open the channel");
  await link(ash).click();
  await ash.sees("Only the owner and the holders of Staff can read this channel.");
  await ash.page.getByPlaceholder("Post to #back-room").waitFor();
  await ash.say("the plans, for @Birch");
  await ash.until("the plans", "saved");
  const address = new URL(ash.page.url()).hash.slice(1);

  await birch.go(address);
  await birch.page.locator("#main .empty", { hasText: "holders of Staff" }).waitFor();
  assert.equal(await link(birch).count(), 0);
  await birch.loses("the plans");
  await birch.enter(group);
  await dev.a.run("role", "give", group, "Staff", did);
  await link(birch).locator(".count", { hasText: "@1" }).waitFor();
  await link(birch).click();
  await birch.post("the plans").getByText("Ash").waitFor();
  await birch.say("count me in");
  await ash.post("count me in").getByText("Birch").waitFor();
  assert.equal(await birch.page.locator(`#rail .group[aria-current][href*="${group}"]`).count(), 1);

  await ash.press("Channel settings");
  await ash.fill("Name", "back-room-two");
  await ash.press("Rename");
  await birch.page.getByPlaceholder("Post to #back-room-two").waitFor();
  await birch.press("Search");
  await birch.page.locator(".tabs .item", { hasText: "back-room" }).click();
  await birch.page.locator(".tabs [aria-current]", { hasText: "back-room" }).waitFor();
  await birch.fill("Search for words", "plans");
  await birch.sees("the plans");

  await link(birch).click();
  await birch.box.waitFor();
  await dev.a.run("role", "take", group, "Staff", did);
  await birch.loses("the plans");
  await link(birch).waitFor({ state: "detached" });
  await birch.press("My data");
  await birch.press("My records");
  await birch.sees("count me in");
  await birch.confirm("Retract");
  await ash.loses("count me in");
});

test("on a phone it is in the drawer, and a ban from within it is the group's", async () => {
  const { group, birch } = await together();
  await dev.a.run("role", "create", group, "Staff");
  await dev.a.run("role", "give", group, "Staff", did);
  await dev.a.run("channel", "create", group, "back-room", "--role", "Staff");
  await link(birch).click();
  await birch.page.getByPlaceholder("Post to #back-room").waitFor();
  await birch.say("something rude");

  const ash = await signIn(dev.a, PHONE);
  await ash.enter(group);
  await ash.press("Menu");
  await link(ash).click();
  await ash.post("something rude").locator(".author").click();
  const overflow = () => document.documentElement.scrollWidth - window.innerWidth;
  assert.equal(await ash.page.evaluate(overflow), 0);
  await ash.confirm("Ban");
  await birch.loses("something rude");
  const { members } = await dev.a.run("members", group);
  assert.equal(members[1].standing, "banned");
});
