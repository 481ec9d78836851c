// The member keeps their place: in a timeline, in a list, and in a text.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { PHONE } from "./harness/newcomer.js";
import { dev, signIn, together } from "./harness/scene.js";

const { group: archive } = await dev.a.run("group", "create", "Archive", "--public");
await dev.a.postAll(
  archive,
  Array.from({ length: 220 }, (_, at) => `note ${at}.`),
);

/** @param {import("playwright-core").Locator} post */
function isInSight(post) {
  return post.evaluate((it) => {
    const [own, frame] = [it, it.closest(".timeline") ?? it].map((it) =>
      it.getBoundingClientRect(),
    );
    return own.top >= frame.top && own.bottom <= frame.bottom;
  });
}

for (const way of ["its button", "Back"]) {
  test(`a phone keeps its place behind a thread that is closed by ${way}`, async () => {
    const ash = await signIn(dev.a, PHONE);
    await ash.enter(archive);
    const post = ash.post("note 100.");
    await eventually("an old post is loaded", async () => {
      if (await post.count()) return true;
      await ash.page.locator(".timeline").evaluate((it) => it.scrollBy(0, -300));
    });
    await post.evaluate((it) => it.scrollIntoView({ block: "center" }));
    await post.locator(".text").tap();
    await post.getByLabel("Reply").tap();
    await ash.page.locator("#thread .composer").waitFor();
    assert.equal((await ash.page.locator("#thread").boundingBox())?.width, PHONE.viewport.width);
    await (way === "Back" ? ash.page.goBack() : ash.press("Close the thread"));
    await ash.box.waitFor();
    assert.ok((await post.count()) && (await isInSight(post)));
  });
}

test("the arrow leads to a search's hit", async () => {
  const ash = await signIn(dev.a);
  await ash.go(`group=${archive}&page=search`);
  await ash.fill("Search for words", "note 100.");
  await ash.press("Show in #general");
  await ash.page.locator(".spotlight").waitFor();
  await ash.box.press("ArrowUp");
  assert.equal(await ash.page.locator(".post:focus .text").innerText(), "note 100.");
});

test("Back finds a search again, whose words are not in the browser's history", async () => {
  const ash = await signIn(dev.a);
  await ash.go(`group=${archive}&page=search`);
  await ash.fill("Search for words", "note 100.");
  await ash.press("Show in #general");
  await ash.box.waitFor();
  await ash.page.goBack();
  await ash.page.getByLabel("1 post").getByText("note 100.").waitFor();
  const box = ash.page.getByRole("searchbox");
  await eventually("the words are back", async () => (await box.inputValue()) === "note 100.");
  assert.doesNotMatch(
    await ash.page.evaluate(() => JSON.stringify([location.hash, history.state])),
    /note.100/,
  );
});

test("Back finds the pinned list that was chosen", async () => {
  const { posts } = await dev.a.run("read", archive);
  for (const [at, list] of ["first", "second"].entries())
    await dev.a.run("pin", posts[at].uri, "--list", list);
  const ash = await signIn(dev.a);
  await ash.go(`group=${archive}&page=pins`);
  await ash.press("second");
  await ash.sees(posts[1].text);
  await ash.press("Show in #general");
  await ash.box.waitFor();
  await ash.page.goBack();
  assert.equal(await ash.page.locator(".tabs [aria-current]").innerText(), "second");
});

test("one's own reply comes into sight in a long thread", async () => {
  const { group, ash } = await together();
  const { uri } = await dev.a.run("post", group, "general", "the question");
  await dev.a.queueAll(
    group,
    Array.from({ length: 45 }, (_, at) => `answer ${at}.`),
    uri,
  );
  await ash.press("45 replies");
  const thread = ash.page.locator("#thread");
  await thread.getByText("answer 44.").waitFor();
  await thread.locator(".timeline").evaluate((it) => {
    it.scrollTo(0, 0);
    return new Promise((resolve) => it.addEventListener("scroll", resolve));
  });
  await thread.locator("textarea").fill("my answer");
  await thread.locator("textarea").press("Enter");
  await eventually("it is in sight", () =>
    isInSight(thread.locator(".post", { hasText: "my answer" })),
  );
});

test("P shows the author of a post that has no header", async () => {
  const ash = await signIn(dev.a);
  await ash.enter(archive);
  await ash.page.locator(".post.follows").last().press("p");
  await ash.dialog.getByText((await dev.a.run("whoami")).did).waitFor();
});

test("a mention is not completed once the cursor has left it", async () => {
  const { ash, birch } = await together();
  await ash.say("hello");
  await birch.page.locator(".post .author", { hasText: "Ash" }).waitFor();
  await birch.box.fill("thanks @A");
  await birch.page.locator(".offers button").waitFor();
  await birch.box.press("Home");
  await birch.box.press("Enter");
  assert.equal(await birch.box.inputValue(), "");
  await ash.sees(/^thanks @A$/);
});

test("a link leads to its post, though the page scrolls just as it is pressed", async () => {
  const { id } = await dev.a.run("channel", "create", archive, "links");
  const general = (await dev.a.run("group", "show", archive)).channels[0].id;
  const link = `https://elsewhere.example/#group=${archive}&channel=${general}&at=210`;
  const texts = [...Array(40).fill("a\n\ntall\n\npost"), link];
  await dev.a.writeAll(
    archive,
    texts.map((text) => ({ post: { channel: "links", text } })),
  );
  await dev.a.run("flush");
  const ash = await signIn(dev.a);
  await ash.go(`group=${archive}&channel=${id}`);
  await ash.page.locator("#main .text a").evaluate((link) => {
    link.closest(".timeline")?.scrollBy(0, -100);
    /** @type {HTMLElement} */ (link).click();
  });
  await ash.page.locator(".spotlight", { hasText: "note 210." }).waitFor();
});
