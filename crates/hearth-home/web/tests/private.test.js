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

/** A group in which Birch holds Staff, and has posted in that role's channel. */
async function withBackRoom() {
  const scene = await together();
  await dev.a.run("role", "create", scene.group, "Staff");
  await dev.a.run("role", "give", scene.group, "Staff", did);
  await dev.a.run("channel", "create", scene.group, "back-room", "--role", "Staff");
  return { ...scene, uri: (await dev.b.run("post", scene.group, "back-room", "the plans")).uri };
}

test("a hiding in it is in the audit log", async () => {
  const { ash, uri } = await withBackRoom();
  await link(ash).click();
  await ash.use("the plans", "More");
  await ash.finish("Hide it");
  await ash.press("Audit log");
  await ash.page.locator(".tabs .item", { hasText: "back-room" }).click();
  await ash.press("a post in #back-room");
  await ash.page.locator(`.spotlight[id$="${uri.split("/").pop()}"]`).waitFor();
});

test("a moderator outside it is given a reported post's address", async () => {
  const { group, uri } = await withBackRoom();
  const cedar = await dev.addHome("cedar");
  await cedar.run("join", group);
  await cedar.run("name", group, "Cedar");
  await dev.a.run("role", "create", group, "Warden", "--rank=5", "--permissions=hide,roles");
  await dev.a.run("role", "give", group, "Warden", (await cedar.run("whoami")).did);
  await dev.b.run("report", uri, "I was hacked");
  const tab = await signIn(cedar);
  await tab.press("Reports 1");
  await tab.sees(uri);
  await tab.sees("#back-room");
  await tab.loses("the plans");
});

test("a moderator takes its role for themselves", async () => {
  const { group, birch } = await together();
  await dev.a.run("role", "create", group, "Warden", "--rank=5", "--permissions=roles,channels");
  await dev.a.run("role", "give", group, "Warden", did);
  await dev.b.run("role", "create", group, "Helper");
  await dev.b.run("channel", "create", group, "back-room", "--role", "Helper");
  await link(birch).waitFor();
  await birch.press("Members");
  await birch.page.locator("button.line", { hasText: "Birch" }).click();
  await birch.press("Helper");
  await birch.press("Close");
  await link(birch).click();
  await birch.page.getByPlaceholder("Post to #back-room").waitFor();
});

test("a post that comes after its author has lost the role is told so", async () => {
  const { group, birch } = await withBackRoom();
  await link(birch).click();
  await birch.sees("the plans");
  await dev.goOffline("home-b");
  await dev.b.writeAll(group, [{ post: { channel: "back-room", text: "too late" } }]);
  await dev.a.run("role", "take", group, "Staff", did);
  await dev.goOnline("home-b");
  await birch.press("Outbox");
  await birch.page.locator(".line", { hasText: "too late" }).getByText("its role").waitFor();
});
