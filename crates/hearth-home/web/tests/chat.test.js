// Everyday use.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

test("a private group is founded, and joined with an invite link", async () => {
  const [ash, birch] = await Promise.all([signIn(dev.a), signIn(dev.b)]);
  await ash.press("Add a group");
  await ash.fill("Name", "Back room");
  await ash.press("Found the group");
  await ash.page.locator("#side h2", { hasText: "Back room" }).waitFor();
  await ash.say("members only");
  await ash.until("members only", "saved");
  await birch.go(new URL(ash.page.url()).hash.slice(1));
  await birch.sees("You are not a member");

  await ash.press("Invite people");
  await ash.press("Make the link");
  const link = await ash.secret();
  await dev.a.run("post", "Fireside", "general", `[come in](${link})`);
  await birch.press("Fireside");
  await birch.press("come in");
  await birch.press("Join");
  await birch.sees("members only");
  await birch.page.getByRole("button", { name: "Set your name" }).click();
  await birch.fill("Display name", "Birch B.");
  await birch.finish("Save");
  await birch.say("thanks");
  await ash.post("thanks").getByText("Birch B.").waitFor();
  await birch.press("Settings");
  await birch.confirm("Leave the group");
  await birch.sees("You are no longer in this group");
});

test("a public group is found, read and joined", async () => {
  const about = ["--public", "--about", "Skiffs and dinghies"];
  const { group } = await dev.a.run("group", "create", "Boatyard", ...about);
  await dev.a.run("post", group, "general", "launch at noon");
  const birch = await signIn(dev.b);
  await birch.press("Add a group");
  await birch.fill("Search by name or topic", "skiff");
  await birch.page.locator(".line", { hasText: "Boatyard" }).click();
  await birch.sees("launch at noon");
  await birch.press("Join this group");
  await birch.say("coming");
  await birch.until("coming", "saved");
});

test("attachments are previewed and downloaded, and go with their post", async () => {
  const { ash, birch } = await together();
  const chooser = ash.page.locator("#main [type=file]");
  const notes = { name: "notes.bin", mimeType: "application/zip", buffer: randomBytes(3_000_001) };
  await chooser.setInputFiles([notes, notes]);
  await ash.sees("up to 4 files, of 5 MiB together");
  const picture = { name: "page.png", mimeType: "image/png", buffer: await ash.page.screenshot() };
  await chooser.setInputFiles([picture, notes]);
  await ash.say("two files");
  const image = birch.page.locator("#main .preview img");
  const width = () => image.evaluate((it) => /** @type {HTMLImageElement} */ (it).naturalWidth);
  await eventually("the image is shown", async () => (await width()) === 1280);
  const saving = birch.page.waitForEvent("download");
  await birch.page.locator(".file", { hasText: "notes.bin" }).click();
  assert.ok(readFileSync(await (await saving).path()).equals(notes.buffer));
  await birch.press("page.png");
  const height = () => birch.dialog.locator("img").evaluate((it) => it.clientHeight);
  await eventually("the viewer is larger than the thumbnail", async () => (await height()) > 300);

  await ash.use("two files", "More");
  await ash.confirm("Retract");
  await birch.loses("page.png");
  assert.equal(await birch.page.locator("#app img").count(), 0);
});

test("posts get reactions, revisions and a thread", async () => {
  const { ash, birch } = await together();
  await ash.say("kiln day is Fryday");
  await birch.use("kiln day", "React");
  await birch.finish("🔥");
  await ash.press("🔥 1");
  await birch.page.getByRole("button", { name: "🔥 2", pressed: true }).click();
  await birch.page.getByRole("button", { name: "🔥 1", pressed: false }).waitFor();

  await ash.use("kiln day", "Revise");
  await ash.fill("Text", "kiln day is Friday");
  await ash.finish("Save");
  await birch.post("is Friday").getByText("revised").waitFor();
  await ash.use("kiln day", "More");
  await ash.dialog.getByText("is Fryday").waitFor();
  await ash.finish("Close");

  await ash.say("unrelated");
  await birch.use("kiln day", "Reply");
  await birch.fill("Write a reply", "count me in");
  await birch.page.keyboard.press("Enter");
  await ash.press("1 reply");
  await ash.page.locator("#thread").getByText("count me in").waitFor();
  const thread = await ash.page.locator("#thread .text").allInnerTexts();
  assert.deepEqual(thread, ["kiln day is Friday", "count me in"]);
});

test("pinned posts are listed, moved and unpinned", async () => {
  const { ash, birch } = await together();
  for (const text of ["rules", "rota"]) {
    await birch.say(`the ${text}`);
    await ash.use(`the ${text}`, "More");
    await ash.finish("Pin");
  }
  await Promise.all([ash.press("Pinned"), birch.press("Pinned")]);
  const lists = (/** @type {string} */ order) =>
    eventually(
      order,
      async () => `${await birch.page.locator(".card .text").allInnerTexts()}` === order,
    );
  await lists("the rota,the rules");
  await ash.press("Move up");
  await lists("the rules,the rota");
  await ash.post("the rules").getByText("Unpin").click();
  await lists("the rota");
  assert.equal(await birch.page.getByText("Unpin").count(), 0);
});

test("unread posts and mentions are marked until they are read", async () => {
  const { group, ash, birch } = await together();
  await ash.say("before");
  await birch.sees("before");
  await birch.press("Members");
  await birch.sees("2 members");
  const badge = birch.page.locator("#side .channel .count");
  await ash.say("for everyone");
  await badge.getByText("1", { exact: true }).waitFor();
  const { uri } = await dev.a.run("post", group, "general", "psst @birch");
  await badge.getByText("@1").waitFor();
  assert.match(await birch.page.title(), /^\(1\) /);
  await dev.a.run("retract", uri);
  await badge.getByText("1", { exact: true }).waitFor();

  await birch.page.locator("#side .channel").click();
  await birch.page.locator("#new + .post", { hasText: "for everyone" }).waitFor();
  await birch.box.pressSequentially("yes @a");
  await birch.box.press("Tab");
  await birch.box.press("Enter");
  await ash.page.locator(".post.mentions", { hasText: "yes @Ash" }).waitFor();
  await birch.until("yes @Ash", "saved");
  await birch.press("Members");
  const later = await signIn(dev.b);
  await later.go(`group=${group}&page=members`);
  await later.sees("2 members");
  await later.page.locator("#side .channel.unread").waitFor({ state: "detached" });
});

test("scrolling back reaches the first post in a window of bounded size", async () => {
  const { group } = await dev.a.run("group", "create", "Archive", "--public");
  await dev.a.postAll(
    group,
    Array.from({ length: 400 }, (_, at) => `note ${at}.`),
  );
  await dev.b.run("join", group);
  const birch = await signIn(dev.b);
  await birch.enter(group);
  await birch.sees("note 399.");
  const posts = birch.page.locator(".post");
  await birch.page.locator(".timeline").hover();
  await eventually("the first post is loaded", async () => {
    await birch.page.mouse.wheel(0, -900);
    assert.ok((await posts.count()) <= 150);
    return birch.post("note 0.").count();
  });
  const numbers = (await birch.page.locator(".text").allInnerTexts()).map((it) => it.slice(5, -1));
  assert.deepEqual(numbers, Object.keys(numbers));

  await birch.press("Search");
  await birch.fill("Search for words", "note 123.");
  await birch.press("Show in #general");
  const found = birch.page.locator(".spotlight", { hasText: "note 123." });
  const before = await found.boundingBox();
  assert.ok(before && before.y > 0 && before.y < 720, "it is in sight");
  await dev.a.run("post", group, "general", "brand new");
  await birch.page.locator("#side .channel .count").waitFor();
  assert.deepEqual(await found.boundingBox(), before);
  await birch.press("Newest posts");
  await birch.sees("brand new");
});

test("the keyboard alone changes channels, replies, reacts, revises and searches", async () => {
  const { group, ash } = await together();
  const { keyboard } = ash.page;
  const focusOn = (/** @type {string} */ selector) =>
    ash.page.locator(`${selector}:focus`).waitFor();
  await dev.a.run("channel", "create", group, "workshop");
  await ash.sees("workshop");
  await keyboard.type("a draft");
  await keyboard.press("Alt+ArrowDown");
  await focusOn("[aria-label='Post to #workshop']");
  await keyboard.type("typed\n");
  await ash.page.locator(".post:not(.unsent) .saved").waitFor();
  for (const key of ["ArrowUp", "e"]) await keyboard.press(key);
  await focusOn("dialog textarea");
  await keyboard.type(" twice\n");
  await ash.post("typed twice").getByText("revised").waitFor();
  await focusOn("#main textarea");
  for (const key of ["ArrowUp", "a"]) await keyboard.press(key);
  await focusOn(".emojis button");
  await keyboard.press("Enter");
  await ash.sees("👍 1");
  await focusOn("#main textarea");
  for (const key of ["ArrowUp", "r"]) await keyboard.press(key);
  await focusOn("#thread textarea");
  await keyboard.type("answered\n");
  await ash.sees("1 reply");
  await keyboard.press("Escape");
  await focusOn("#main textarea");
  await keyboard.press("Alt+ArrowUp");
  await focusOn("[aria-label='Post to #general']");
  assert.equal(await ash.box.inputValue(), "a draft");
  await keyboard.press("Control+k");
  await focusOn("[type=search]");
  await keyboard.type("twice");
  await ash.sees("Show in #workshop");
});

test("a phone reaches channels through its menu, and a post's tools by a tap", async () => {
  const { group, birch } = await together();
  await dev.a.run("channel", "create", group, "garden");
  const phone = await signIn(dev.a, {
    viewport: { width: 390, height: 800 },
    hasTouch: true,
    isMobile: true,
  });
  await phone.enter(group);
  await phone.press("Menu");
  await phone.press("garden");
  await phone.fill("Post to #garden", "from the train");
  await phone.press("Send");
  await birch.page.locator(".channel.unread", { hasText: "garden" }).waitFor();
  await phone.page.locator(".post:not(.unsent) .text").tap();
  await phone.page.getByLabel("Reply").tap();
  await phone.page.getByLabel("Write a reply").waitFor();
  assert.ok(await phone.box.isHidden());
});
