// Searching a group.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

test("a search says how far it looked, and goes on into older posts", async () => {
  const { group } = await dev.a.run("group", "create", "Potters", "--public");
  const { uri } = await dev.a.run("post", group, "general", "an old celadon bowl");
  // A page fetches the newest 2,000 unread posts anyway, to look for mentions.
  const chatter = Array.from({ length: 2500 }, (_, number) => `post ${number}.`);
  await dev.a.postAll(group, [...chatter, "a new celadon jug"]);
  await dev.b.run("join", group);
  const birch = await signIn(dev.b);
  await birch.enter(group);
  await birch.sees("a new celadon jug");
  await birch.press("Search");
  await birch.fill("Search for words", "celadon");
  await birch.sees(/Only \d+ of the group's 2,?502 posts were searched/);
  await birch.press("Search older posts");
  await birch.sees("Every post was searched");
  await birch.sees("an old celadon bowl");
  await dev.a.run("retract", uri);
  await birch.loses("an old celadon bowl");

  await birch.fill("Search for words", "post");
  await birch.sees("post 2450.");
  await birch.press("Next page");
  await birch.sees("post 2449.");
});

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
