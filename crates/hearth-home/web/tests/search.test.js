// Searching a group.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

const SCREENS = {
  desktop: {},
  phone: { viewport: { width: 380, height: 760 }, isMobile: true, hasTouch: true },
};

for (const [screen, options] of Object.entries(SCREENS)) {
  test(`on a ${screen}, a search finds old posts unasked, narrows and pages`, async () => {
    const { group } = await dev.a.run("group", "create", "Potters", "--public");
    await dev.a.run("name", group, "Ash Lee");
    await dev.a.run("channel", "create", group, "kiln");
    const { uri } = await dev.a.run("post", group, "general", "an old glazed bowl");
    await dev.a.run("post", group, "kiln", "a glaze firing");
    // A page fetches the newest 2,000 unread posts anyway, to look for mentions.
    const length = screen === "desktop" ? 2500 : 100;
    const chatter = Array.from({ length }, (_, number) => `post ${number}.`);
    await dev.a.postAll(group, chatter);
    await dev.b.run("join", group);
    await dev.b.run("post", group, "general", "my new glazes");
    const birch = await signIn(dev.b, options);
    await birch.go(`group=${group}&page=search`);
    await birch.fill("Search for words", "glazing");
    await birch.sees("Every post was searched");
    await birch.sees("an old glazed bowl");
    await birch.sees("3 posts");
    const fits = () => document.documentElement.scrollWidth <= innerWidth;
    assert.ok(await birch.page.evaluate(fits));

    await birch.fill("Search for words", "glaz in:kiln");
    await birch.loses("an old glazed bowl");
    await birch.sees("a glaze firing");
    await birch.fill("Search for words", "glaz from:nobody");
    await birch.sees("Nobody in this group is called");
    await birch.fill("Search for words", 'glaz from:"Ash Lee"');
    await birch.sees("2 posts");
    await birch.loses("my new glazes");
    await dev.a.run("retract", uri);
    await birch.loses("an old glazed bowl");

    await birch.fill("Search for words", "post");
    await birch.sees(`post ${length - 50}.`);
    await birch.press("Next page");
    await birch.sees(`post ${length - 51}.`);
  });
}

test("a search finds the newest post of a channel that the server has never opened", async () => {
  const { group } = await dev.a.run("group", "create", "Rooms", "--public");
  for (let room = 0; room < 17; room++) await dev.a.run("channel", "create", group, `room${room}`);
  await dev.a.run("post", group, "room16", "a new shino cup");
  await dev.b.run("join", group);
  const birch = await signIn(dev.b);
  await birch.go(`group=${group}&page=search`);
  await birch.fill("Search for words", "shino");
  await birch.sees("a new shino cup");
});

test("a version that was replaced is marked so", async () => {
  const { group, birch } = await together();
  const { uri } = await dev.b.run("post", group, "general", "meet on Tuesday");
  await dev.b.run("revise", uri, "meet on Friday");
  await birch.press("Search");
  await birch.fill("Search for words", "tuesday");
  const old = birch.page.locator(".line", { hasText: "Tuesday" });
  await old.getByText("replaced").waitFor();
  assert.equal(await old.locator(".saved").count(), 0);
  await birch.go("page=records");
  await birch.page.locator(".line", { hasText: "Friday" }).locator(".saved").waitFor();
});

test("a search shows how far the index has come, and which dates fit in it", async () => {
  const { group } = await dev.a.run("group", "create", "Crowd", "--public");
  const chatter = Array.from({ length: 200 }, (_, at) => `post ${at} ${"of clay ".repeat(700)}`);
  await dev.a.postAll(group, [...chatter, "a new celadon jug"]);
  const server = `--server=${dev.process("node-1").address}`;
  const small = await dev.addHostlessHome("small", server, "--search-quota=1");
  await small.run("join", group);
  await small.run("read", group);

  await dev.goOffline("small");
  const offline = await signIn(small, SCREENS.phone);
  await offline.go(`group=${group}&page=search`);
  await offline.fill("Search for words", "celadon");
  await offline.page.getByRole("progressbar", { name: "Indexing" }).waitFor();
  await offline.sees("a new celadon jug");

  await dev.goOnline("small");
  const online = await signIn(small);
  await online.go(`group=${group}&page=search`);
  await online.fill("Search for words", "celadon");
  await online.sees(/too large for the index. Posts since .*\d.* were searched/);
  await online.sees("a new celadon jug");
});

test("a search finds short words' other forms, and takes from: as it is typed", async () => {
  const { group, birch } = await together();
  await dev.a.postAll(group, ["I tried it", "we used ash", "it dried", "she added iron", "an ad"]);
  await birch.press("Search");
  for (const [words, text] of [
    ["try", "I tried it"],
    ["using", "we used ash"],
    ["drying", "it dried"],
    ["adding", "she added iron"],
    ["from: ash tried", "I tried it"],
    ["from：ash in：general iron", "she added iron"],
  ]) {
    await birch.fill("Search for words", words);
    await birch.page.getByLabel("1 post").getByText(text).waitFor();
  }
});

test("a search says that it leaves out private channels, and takes its words there", async () => {
  const { group, ash } = await together();
  await dev.a.run("role", "create", group, "Staff");
  await dev.a.run("channel", "create", group, "back", "--role", "Staff");
  await dev.b.run("post", group, "general", "hello");
  await dev.a.run("role", "give", group, "Staff", (await dev.b.run("whoami")).did);
  await dev.b.run("post", group, "back", "the secret glaze");
  await ash.page.locator("#side .channel", { hasText: "back" }).waitFor();
  await ash.press("Search");
  await ash.fill("Search for words", "glaze");
  await ash.sees("Private channels were not searched");
  assert.equal(await ash.page.getByText("Every post was searched").count(), 0);
  await ash.page.locator(".tabs .item", { hasText: "back" }).click();
  await ash.sees("the secret glaze");
});
