// Announcements reach those whom they name, and each channel calls for as much attention as its member wants.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openHouse, signUp } from "./harness/newcomer.js";
import { PushService } from "./harness/pushes.js";
import { dev, signIn, together } from "./harness/scene.js";

const { did } = await dev.b.run("whoami");

/**
 * What the command line counts in a group's first channel.
 * @param {string} group
 */
async function counts(group, member = dev.b) {
  const [{ level, posts, mentions, alerts }] = (await member.run("unread", group)).channels;
  return { level, posts, mentions, alerts };
}

test("@everyone and @role reach their members, while the author may announce", async () => {
  const { group, birch } = await together();
  const [cedar, reader] = [await dev.a.housemate("cedar"), await dev.a.housemate("reader")];
  const author = (await cedar.run("whoami")).did;
  await cedar.run("join", group);
  for (const role of ["Alto", "Tenor"]) await dev.a.run("role", "create", group, role);
  await dev.a.run("role", "create", group, "Crier", "--permissions=announce");
  await dev.a.run("role", "give", group, "Alto", did);
  await birch.press("Members");
  await birch.sees("3 members");

  await cedar.run("post", group, "general", "@everyone buy my watches");
  await dev.a.run("post", group, "general", "@Tenor at six");
  await birch.badge("2");
  assert.deepEqual(await counts(group), { level: "mentions", posts: 2, mentions: 0, alerts: 0 });
  await dev.a.run("post", group, "general", "@everyone we sing on Friday");
  await birch.badge("@1");
  await dev.a.run("post", group, "general", "@alto at five");
  await birch.badge("@2");
  await dev.a.run("role", "give", group, "Crier", author);
  await birch.badge("@3");
  await dev.a.run("role", "take", group, "Crier", author);
  await dev.a.run("role", "take", group, "Alto", did);
  await birch.badge("@1");
  assert.deepEqual(await counts(group), { level: "mentions", posts: 4, mentions: 1, alerts: 1 });
  assert.equal((await counts(group, reader)).mentions, 0, "a reader from outside is no member");

  await birch.enter(group);
  await birch.page.locator(".post.mentions").waitFor();
  const marked = await birch.page.locator(".post.mentions .text").allInnerTexts();
  assert.deepEqual(marked, ["@everyone we sing on Friday"]);
});

test("a channel's badge, the title and the command line follow its level", async () => {
  const { group, birch } = await together();
  await birch.press("Notifications");
  await birch.dialog.getByText("All posts").click();
  await birch.page.locator("[aria-label=Notifications]").waitFor();
  await birch.dialog.waitFor({ state: "detached" });
  await birch.press("Members");
  await birch.sees("2 members");
  await dev.a.postAll(group, ["one", "two", "@Birch three"]);
  const urgent = birch.page.locator(`#side .channel .urgent, #rail [href*="${group}"] .urgent`);
  await birch.badge("3");
  assert.deepEqual(await urgent.allTextContents(), ["3", "3"]);
  assert.deepEqual(await counts(group), { level: "all", posts: 3, mentions: 1, alerts: 3 });
  const total = Number((await birch.page.title()).match(/^\((\d+)\)/)?.[1]);

  await dev.b.run("channel", "notify", group, "general", "muted");
  await birch.badge("");
  assert.equal(await birch.page.locator(`.unread[href*="${group}"]`).count(), 0);
  assert.equal(Number((await birch.page.title()).match(/^\((\d+)\)/)?.[1] ?? 0), total - 3);
  await dev.goOnline("home-b");
  assert.deepEqual(await counts(group), { level: "muted", posts: 3, mentions: 1, alerts: 0 });
  await dev.b.run("channel", "notify", group, "general", "mentions");
  await birch.badge("@1");
  await assert.rejects(dev.b.run("channel", "notify", group, "nowhere", "all"), /no channel/);
});

test("a closed app is told of what has a badge, and of nothing else", async () => {
  const { home, group, invite } = await openHouse("hall", [], ["--peer-network=127.0.0.0/8"]);
  const [{ tab }, service] = [await signUp(await invite(), "Wren"), await PushService.start()];
  const wren = ["--as", (await home.run("account", "list")).members[1].did];
  await service.subscribe(tab);
  await tab.sees("Stop notifying me here");
  await tab.page.close();
  for (const [channel, level] of Object.entries({ quiet: "muted", loud: "all" })) {
    await home.run("channel", "create", group, channel);
    await home.run(...wren, "read", group, channel);
    await home.run(...wren, "channel", "notify", group, channel, level);
  }
  const next = async () => JSON.parse(await service.next()).body;
  await home.run("post", group, "quiet", "@Wren and @everyone");
  await home.run("post", group, "general", "nothing much");
  await home.run("post", group, "loud", "nothing much");
  assert.equal(await next(), "There are new posts in #loud");
  await home.run("post", group, "general", "@everyone we sing on Friday");
  assert.equal(await next(), "You were mentioned or answered in #general");
  assert.deepEqual(service.requests, []);
});

test("a search and a mention find a late member of a large group by any word of their name", async () => {
  const { group } = await dev.a.run("group", "create", "Crowd", "--public");
  // Each ban gives someone a row, which is quicker than having them join.
  const bans = Array.from({ length: 1100 }, (_, at) => {
    return { ban: { member: `did:web:stranger${at}.example`, on: true } };
  });
  await dev.a.writeAll(group, bans);
  await dev.a.run("flush");
  const gone = await dev.a.housemate("gone");
  for (const [member, name] of /** @type {const} */ ([
    [dev.b, "Zoë van Quill"],
    [gone, "Quinn"],
  ])) {
    await member.run("join", group);
    await member.run("name", group, name);
  }
  await gone.run("leave", group);
  await dev.a.run("role", "create", group, "Quartet");
  const { members } = await dev.a.run("members", group, "--find", "quill ZOE");
  assert.deepEqual(
    members.map((/** @type {{ did: string }} */ it) => it.did),
    [did],
  );

  const ash = await signIn(dev.a);
  await ash.go(`group=${group}&page=members`);
  await ash.fill("Search by name or DID", "quill");
  await ash.sees(/^1 match$/);
  await ash.sees("Zoë van Quill");
  await ash.enter(group);
  const offers = ash.page.locator(".offers button");
  await ash.box.pressSequentially("hello @qu");
  await offers.getByText("Zoë van Quill").waitFor();
  await offers.getByText("Quinn").waitFor({ state: "detached" });
  await offers.getByText("everyone").waitFor({ state: "detached" });
  assert.deepEqual(await offers.allTextContents(), ["Zoë van Quill", "Quartet"]);
  await ash.box.press("Tab");
  assert.equal(await ash.box.inputValue(), "hello @Zoë van Quill ");
  await ash.box.pressSequentially("and @everyone");
  await offers.getByText("everyone").waitFor();
  await ash.box.press("Enter");
  await ash.until("and @everyone", "saved");

  const birch = await signIn(dev.b);
  await birch.enter(group);
  await birch.box.fill("@");
  await birch.page.locator("#completions option[value*=Quill]").waitFor({ state: "attached" });
  assert.equal(await birch.page.locator(".offers .crowd").count(), 0, "Birch may not announce");
});
