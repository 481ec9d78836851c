// What counts as read, and the counts and dates that stand beside posts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

const PHONE = { viewport: { width: 390, height: 760 } };

/** A group of Ash's that Birch has joined, with nobody looking. Its first post is Birch's. */
async function unwatched() {
  const { group, ash, birch } = await together();
  await Promise.all([ash.page.close(), birch.page.close()]);
  const root = (await dev.b.run("post", group, "general", "which glaze?")).uri;
  /** @type {(text: string, ...more: string[]) => Promise<string>} */
  const say = async (...words) => (await dev.a.run("post", group, "general", ...words)).uri;
  return { group, root, say };
}

test("posts that arrive behind a thread or the menu on a phone stay unread", async () => {
  const { group, say } = await unwatched();
  const phone = await signIn(dev.b, PHONE);
  await phone.go(`group=${group}&thread=0`);
  await phone.page.locator("#thread .post").waitFor();
  await say("the kiln is hot");
  await phone.badge("1");
  await say("@Birch come and see");
  await phone.badge("@1");
  await phone.press("Close the thread");
  await phone.page.locator("#new").waitFor();
  await phone.badge("");

  await phone.page.locator(".open-menu").click();
  await phone.page.locator("#menu.open").waitFor();
  await say("too late");
  await phone.badge("1");
});

test("a channel is read beside a thread once the screen is wide enough", async () => {
  const { group, say } = await unwatched();
  const tab = await signIn(dev.b, PHONE);
  await tab.go(`group=${group}&thread=0`);
  await tab.page.locator("#thread .post").waitFor();
  await say("the kiln is hot");
  await tab.badge("1");
  await tab.page.setViewportSize({ width: 1081, height: 760 });
  await tab.sees("the kiln is hot");
  await tab.badge("");
});

test("replies that are read in an old thread are read, and nothing else is", async () => {
  const { group, root, say } = await unwatched();
  await dev.b.postAll(group, chatter(160, "post"));
  await say("tenmoku", "--reply-to", root);
  await say("the kiln is hot");
  await say("or celadon", "--reply-to", root);
  const tab = await signIn(dev.b);
  await tab.go(`group=${group}&page=members`);
  await tab.badge("@2");
  await tab.go(`group=${group}&at=0&thread=0`);
  await tab.sees("or celadon");
  await tab.badge("1");

  await tab.page.close();
  const other = await signIn(dev.b);
  await other.go(`group=${group}&page=members`);
  await other.badge("1");
});

test("a mention counts as soon as a revision adds it, and a reply once it is shown again", async () => {
  const { group, root, say } = await unwatched();
  const tab = await signIn(dev.b);
  await tab.go(`group=${group}&page=members`);
  const post = await say("who has the key?");
  await tab.badge("1");
  await dev.a.run("revise", post, "@Birch has the key");
  await tab.badge("@1");
  await dev.a.run("revise", post, "I have the key");
  await tab.badge("1");
  const reply = await say("tenmoku", "--reply-to", root);
  await tab.badge("@1");
  await dev.a.run("hide", reply);
  await tab.badge("1");
  await dev.a.run("unhide", reply);
  await tab.badge("@1");
});

test("a post and its thread give one count of replies, however far off those are", async () => {
  const { group, root, say } = await unwatched();
  const reply = await say("tenmoku", "--reply-to", root);
  await dev.b.postAll(group, chatter(160, "post"));
  await say("it runs", "--reply-to", await say("on what clay?", "--reply-to", reply));
  const tab = await signIn(dev.b);
  await tab.go(`group=${group}&at=0`);
  for (const [text, count] of Object.entries({ "which glaze?": 3, tenmoku: 2 })) {
    await tab.post(text).getByText(`${count} replies`).click();
    await tab.page.locator("#thread .divider", { hasText: `${count} replies` }).waitFor();
    assert.equal(await tab.page.locator("#thread .post").count(), count + 1);
  }
});

test("a post and its thread agree on every page while replies pour in", async () => {
  const { group, root, say } = await unwatched();
  await say("tenmoku", "--reply-to", root);
  await dev.a.postAll(group, chatter(160, "post"));
  const tab = await signIn(dev.b);
  await tab.go(`group=${group}&at=0`);
  await tab.post("which glaze?").getByText("1 reply").click();
  await tab.page.locator("#thread .divider").waitFor();
  const pairs = await tab.page.evaluateHandle(() => {
    const seen = /** @type {number[][]} */ ([]);
    const count = (/** @type {string} */ place) =>
      Number.parseInt(document.querySelector(place)?.textContent ?? "", 10);
    const note = () => seen.push(["#main .post a.replies", "#thread .divider"].map(count));
    new MutationObserver(note).observe(document, { subtree: true, childList: true });
    return seen;
  });
  await Promise.all(chatter(8, "glaze").map((it) => dev.a.queueAll(group, chatter(50, it), root)));
  await tab.page.locator("#thread .divider", { hasText: "401 replies" }).waitFor();
  const both = (await pairs.jsonValue()).filter(([post]) => post);
  assert.ok(both.length);
  assert.deepEqual(
    both.filter(([post, thread]) => post !== thread),
    [],
  );
});

test("posts get their date when the day ends", async () => {
  const { ash } = await together();
  await ash.say("good night");
  await ash.until("good night", "saved");
  const time = ash.post("good night").locator("time");
  const posted = new Date((await time.getAttribute("datetime")) ?? "");
  const isDated = async () => (await time.innerText()).includes(`${posted.getFullYear()}`);
  await ash.page.clock.setSystemTime(posted);
  await eventually("it has no date", async () => !(await isDated()));
  await ash.page.clock.setSystemTime(posted.getTime() + 25 * 3600_000);
  await eventually("it is dated", isDated);
});

/**
 * @param {number} count
 * @param {string} word
 */
function chatter(count, word) {
  return Array.from({ length: count }, (_, number) => `${word} ${number}.`);
}

test("going to an old post reads none of the new ones", async () => {
  const { group, root, say } = await unwatched();
  await dev.a.run("pin", root);
  await dev.b.postAll(group, chatter(18, "a\n\ntall\n\npost"));
  await say("@Birch come and see");
  const tab = await signIn(dev.b);
  await tab.go(`group=${group}&page=pins`);
  await tab.badge("@1");
  await tab.press("Show in #general");
  await tab.page.locator(".spotlight").waitFor();
  await say("@Birch are you there?");
  await tab.post("are you there?").waitFor();
  await tab.badge("@2");
});

test("a long backlog stays unread, with ways to its start and its mentions", async () => {
  const { group, ash, birch } = await together();
  await ash.page.close();
  await dev.a.run("post", group, "general", "good night");
  await birch.sees("good night");
  await birch.press("Members");
  await birch.sees("2 members");
  await dev.a.postAll(group, [...chatter(200, "early"), "@Birch the key?", ...chatter(70, "late")]);
  await birch.badge("@1");
  await birch.enter(group);
  await birch.sees("late 69.");
  await birch.badge("@1");
  await birch.press("Next mention");
  await birch.page.locator(".spotlight", { hasText: "the key?" }).waitFor();
  await birch.badge("99+");
  await birch.press("First unread");
  await birch.page.locator("#new + .spotlight", { hasText: "early 0." }).waitFor();
  await birch.press("Mark all read");
  await birch.badge("");
  await birch.loses("First unread");
});

/** @param {string[]} texts Birch has yet to read them, and is under Members. */
async function behind(texts, viewport = { width: 1280, height: 720 }) {
  const { group } = await unwatched();
  await dev.a.postAll(group, texts);
  const tab = await signIn(dev.b, { viewport });
  await tab.go(`group=${group}&page=members`);
  await tab.badge(`${texts.length}`);
  return { group, tab };
}

test("the posts that were scrolled through stay read, and the rest stay unread", async () => {
  const { group, tab } = await behind(chatter(90, "post"));
  await tab.enter(group);
  await tab.press("First unread");
  await tab.page.locator(".spotlight").waitFor();
  await tab.post("post 59.").waitFor();
  await tab.loses("Loading…");
  await tab.post("post 59.").evaluate(async (post) => {
    const timeline = /** @type {Element} */ (post.closest(".timeline"));
    const below = () =>
      post.getBoundingClientRect().bottom - timeline.getBoundingClientRect().bottom;
    while (below() > 0) {
      timeline.scrollTop += Math.min(200, Math.ceil(below()));
      await new Promise(requestAnimationFrame);
    }
  });
  await tab.badge("30");
  await tab.press("Members");
  await tab.sees("2 members");
  await tab.badge("30");
  await tab.enter(group);
  await tab.press("First unread");
  await tab.page.locator(".spotlight", { hasText: "post 60." }).waitFor();
});

test("unread posts that all fit on the screen are read, and so is what follows", async () => {
  const { group, tab } = await behind(chatter(24, "post"), { width: 1280, height: 1400 });
  await tab.enter(group);
  await tab.badge("");
  await dev.a.run("post", group, "general", "one more");
  await tab.sees("one more");
  await tab.press("Members");
  await tab.sees("2 members");
  await tab.badge("");
});

test("a few unread posts that do not fit on a phone stay unread", async () => {
  const texts = chatter(13, "a\n\ntall\n\npost");
  const { group, tab } = await behind(texts, PHONE.viewport);
  await tab.enter(group);
  await tab.sees("post 12.");
  await tab.go(`group=${group}&page=members`);
  await tab.sees("2 members");
  await tab.badge("13");
  await tab.enter(group);
  await tab.press("First unread");
  await tab.page.locator(".spotlight", { hasText: "post 0." }).waitFor();
});

test("a reply that is out of sight in a long thread stays unread, until it is scrolled to", async () => {
  const { group, root, say } = await unwatched();
  await say("@Birch the first answer", "--reply-to", root);
  await dev.a.queueAll(group, chatter(39, "answer"), root);
  await dev.a.run("flush");
  await dev.b.run("channel", "notify", group, "general", "all");
  const tab = await signIn(dev.b, PHONE);
  await tab.go(`group=${group}&page=members`);
  await tab.badge("@40");
  await tab.go(`group=${group}&thread=0`);
  const thread = tab.page.locator("#thread");
  await thread.getByText("answer 38.").waitFor();
  const unread = async () => (await dev.b.run("unread", group)).channels[0].posts;
  const inSight = () =>
    thread.locator(".timeline").evaluate((timeline) => {
      const edges = timeline.getBoundingClientRect();
      const boxes = [...timeline.querySelectorAll(".post")].map((it) => it.getBoundingClientRect());
      return boxes.filter((it) => it.bottom > edges.top && it.top < edges.bottom).length;
    });
  await eventually("those at the end are read", async () => (await unread()) < 40);
  const left = await unread();
  assert.ok(left > 0 && left >= 40 - (await inSight()), `${left} are unread`);
  await thread.getByText("the first answer").scrollIntoViewIfNeeded();
  await eventually("those at the start are read", async () => (await unread()) < left);
});

test("what an open channel catches up on stays unread, unless it fits", async () => {
  const { group, birch } = await together();
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  await dev.a.postAll(group, chatter(13, "a\n\ntall\n\npost"));
  await dev.goOnline("home-b");
  await birch.sees("post 12.");
  await birch.press("Members");
  await birch.sees("2 members");
  await birch.badge("13");
});

test("what comes while a tab is hidden stays unread, though an earlier backlog was read", async () => {
  const { group, tab } = await behind(["just one"]);
  await tab.enter(group);
  await tab.badge("");
  /** @param {boolean} hidden */
  const setHidden = (hidden) =>
    tab.page.evaluate((hidden) => {
      const states = { hidden, visibilityState: hidden ? "hidden" : "visible" };
      for (const [key, value] of Object.entries(states))
        Object.defineProperty(document, key, { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, hidden);
  await setHidden(true);
  // Only a page that is made after that has this.
  await dev.a.run("name", group, "Ash Lee");
  await tab.sees("Ash Lee");
  await dev.a.postAll(group, chatter(8, "a\n\ntall\n\npost"));
  await tab.badge("8");
  await setHidden(false);
  await tab.page.locator(".timeline[data-unread]").waitFor();
  await tab.press("Members");
  await tab.sees("2 members");
  await tab.badge("8");
});
