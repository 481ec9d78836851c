// A newcomer gets one account, which the words that they kept open. A session that ends leaves nothing behind.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Caller } from "./harness/caller.js";
import { eventually } from "./harness/dev.js";
import { keepWords, openHouse, seeWords, send, signUp } from "./harness/newcomer.js";
import { behindProxy } from "./harness/proxy.js";
import { PushService } from "./harness/pushes.js";
import { beside, dev, open, signIn } from "./harness/scene.js";

/** @typedef {import("./harness/tab.js").Tab} Tab */

const house = await openHouse("hall", [], ["--peer-network=127.0.0.0/8"]);
const { home, invite, origin } = house;
const accounts = async () => (await home.run("account", "list")).members.length;

/** @param {Tab} tab It presses Join, and never hears the reply. */
async function joinUnheard(tab) {
  const before = await accounts();
  await tab.page.evaluate(() => {
    const send = fetch;
    window.fetch = (path, request) =>
      send(path, request).then((reply) => {
        if (path !== "/sign-up") return reply;
        document.body.classList.add("answered");
        return new Promise(() => {});
      });
  });
  await tab.press("Join");
  await tab.page.locator("body.answered").waitFor();
  assert.equal(await accounts(), before + 1);
  return before + 1;
}

test("nobody joins with the words of an earlier visit, in whichever browser that was", async () => {
  const [link, before] = [await invite(), await accounts()];
  const earlier = await seeWords(await open(link), "Wren");
  const tab = await open(link);
  const words = await seeWords(tab, "Wren");
  await keepWords(tab, earlier);
  assert.ok(await tab.page.locator("#words").isHidden());
  await tab.press("Join");
  await tab.sees("Your copy does not match");
  assert.equal(await accounts(), before);
  await tab.page.getByLabel("I have kept").uncheck();
  await tab.page.locator("#words").waitFor();
  await keepWords(tab, words);
  await tab.press("Join");
  await tab.box.waitFor();
});

test("a sign-up whose reply is lost leads to its account after the tab is closed", async () => {
  const link = await invite("--uses=1");
  const first = await open(link);
  const words = await keepWords(first, await seeWords(first, "Wren"));
  const count = await joinUnheard(first);
  const tab = await beside(first, "about:blank");
  await first.page.close();
  await tab.page.goto(link);
  await tab.press("Sign in with my words");
  await tab.page.locator("#phrase").fill(words.join(" "));
  await tab.press("Use the phrase");
  await tab.box.waitFor();
  assert.equal(await accounts(), count);
});

test("in another browser, a namesake with the same invite is asked before a new account", async () => {
  const link = await invite("--uses=5");
  await signUp(link, "Wren");
  const tab = await open(link);
  await tab.fill("Your name", "wren");
  await tab.press("Continue");
  await tab.sees("Have you signed up already?");
  await tab.press("Make a new account");
  await tab.page.locator("#words").waitFor();
});

for (const isHeard of [true, false]) {
  test(`an invite that is finished in two tabs makes one account, ${isHeard ? "with" : "without"} the first reply`, async () => {
    const [link, before] = [await invite("--uses=5"), await accounts()];
    const first = await open(link);
    const second = await beside(first, link);
    await keepWords(first, await seeWords(first, "Wren"));
    await keepWords(second, await seeWords(second, "Robin"));
    if (isHeard) await first.press("Join").then(() => first.box.waitFor());
    else await joinUnheard(first).then(() => first.page.close());
    await second.press("Join");
    await second.sees(isHeard ? "No second account was made" : "Have you signed up already?");
    assert.equal(await accounts(), before + 1);
    if (isHeard) assert.ok(await first.box.isVisible());
  });
}

test("a phrase puts out another tab's member only after a question", async () => {
  const { phrase } = await signUp(await invite(), "Wren");
  const tab = await open(origin);
  const olive = await beside(tab, (await home.run("web")).link);
  await olive.press("Sign in");
  await olive.box.waitFor();
  await tab.fill("Recovery phrase", phrase);
  await tab.press("Use the phrase");
  await tab.press("Cancel");
  await tab.page.locator("#side footer", { hasText: "Olive" }).waitFor();
  assert.ok(await olive.box.isVisible());
});

/** @param {string} token */
function isGood(token) {
  const asked = Object.assign(new Caller(house), { token }).post("/ticket");
  return asked.then(Boolean, (error) => !error.message.startsWith("401"));
}

for (const when of ["at once", "at its next visit"]) {
  test(`a browser that signed out while its server was down ends the session ${when}`, async () => {
    const tab = await signIn(home);
    await tab.box.waitFor();
    const token = await tab.page.evaluate(() => localStorage.session);
    await dev.kill("hall");
    await tab.lost.getByRole("button", { name: "Sign out" }).click();
    await tab.page.locator("#confirm-yes").click();
    await tab.sees("Sign in to Hearth");
    assert.ok(!(await tab.page.evaluate(() => JSON.stringify(localStorage))).includes(token));
    if (when !== "at once") await tab.page.goto("about:blank");
    await dev.restart("hall");
    if (when !== "at once") await tab.page.goto(origin);
    await eventually("the server has ended it", async () => !(await isGood(token)));
  });
}

test("a session's id alone does not end it", async () => {
  const tab = await signIn(home);
  const token = await tab.page.evaluate(async () => {
    const headers = { authorization: `Bearer ${localStorage.session}` };
    const { id } = await (await fetch("/ticket", { method: "POST", headers })).json();
    for (const body of [id, `${id}.`, `${id}.${id}`])
      await fetch("/farewell", { method: "POST", body });
    return localStorage.session;
  });
  assert.ok(await isGood(token));
});

test("a browser whose session ended elsewhere keeps neither its token nor its worker", async () => {
  const tab = await signIn(home);
  await (await PushService.start()).subscribe(tab);
  await tab.sees("Stop notifying me here");
  await tab.page.goto("about:blank");
  await home.run("web", "--sign-out");
  await tab.page.goto(origin);
  await tab.sees("Sign in to Hearth");
  const left = await tab.page.evaluate(async () => [
    { ...localStorage },
    (await navigator.serviceWorker.getRegistrations()).length,
  ]);
  assert.deepEqual(left, [{ session: "" }, 0]);
});

test("sign-ups go on while any member here can read the group, and the list says when none can", async () => {
  const { group } = await home.run("group", "create", "Altos");
  const code = async (/** @type {typeof home} */ maker) =>
    (await maker.run("invite", "create", group, "--uses=5")).code;
  const [kim, first] = [await home.housemate("kim"), await code(home)];
  await home.run("sign-up", "open", group);
  await Promise.all([kim, dev.a].map((it) => it.run("join", first)));
  await home.run("group", "hand-over", group, (await kim.run("whoami")).did);
  await home.run("leave", group);
  await signUp(`${origin}/join#${await code(kim)}`, "Wren");
  const isSuspended = async () => {
    /** @type {{ groups: { group: string, suspended: boolean }[] }} */
    const { groups } = await home.run("sign-up", "list");
    return groups.find((it) => it.group === group)?.suspended;
  };
  assert.equal(await isSuspended(), false);
  await kim.run("remove", group, (await home.run("account", "list")).members.at(-1).did);
  await kim.run("group", "hand-over", group, (await dev.a.run("whoami")).did);
  await kim.run("leave", group);
  await eventually("the list says so", isSuspended);
});

test("a phrase brings its account to another server of its group, once its member agrees", async () => {
  const { tab: before, phrase } = await signUp(await invite(), "Moss");
  await send(before, "from my first server");
  await before.sees("saved");
  const other = await behindProxy("annex");
  await other.home.run("join", await invite());
  await other.home.run("sign-up", "open", house.group);
  const residents = async () => (await other.home.run("account", "list")).members.length;
  const tab = await open(other.origin);
  await tab.fill("Recovery phrase", phrase);
  await tab.press("Use the phrase");
  await tab.sees("Your account is not on this server");
  await tab.press("Cancel");
  assert.equal(await residents(), 1);
  await tab.press("Use the phrase");
  await tab.press("Bring it here");
  await tab.box.waitFor();
  await tab.sees("from my first server");
  assert.equal(await residents(), 2);
});

test("a tab that was signed out asks before it brings an account, and then brings it", async () => {
  const { phrase } = await signUp(await invite(), "Fern");
  const other = await behindProxy("shed");
  await other.home.run("join", await invite());
  await other.home.run("sign-up", "open", house.group);
  const tab = await signIn(other.home);
  await other.home.run("web", "--sign-out");
  await tab.sees("Sign in to Hearth");
  await tab.fill("Recovery phrase", phrase);
  await tab.press("Use the phrase");
  await tab.press("Bring it here");
  await tab.page.locator("#side footer", { hasText: "Fern" }).waitFor();
});

test("a tab that was signed out asks before a phrase puts out another member", async () => {
  const { tab, phrase } = await signUp(await invite(), "Ana");
  await tab.page.locator("#sign-out, #leave").first().dispatchEvent("click");
  await tab.page.locator("#confirm-yes").click();
  await tab.fill("Recovery phrase", "some words of a phrase");
  const olive = await beside(tab, (await home.run("web")).link);
  await olive.press("Sign in");
  await olive.box.waitFor();
  const field = tab.page.locator("#phrase");
  await eventually("the words are gone", async () => (await field.inputValue()) === "");

  await tab.fill("Recovery phrase", phrase);
  await tab.press("Use the phrase");
  await tab.press("Switch");
  await tab.page.locator("#side footer", { hasText: "Ana" }).waitFor({ state: "attached" });
  await olive.sees("Sign in to Hearth");
});

test("two tabs that sign one member in at once are both signed in", async () => {
  const home = await dev.addHome("nook");
  const link = async () => (await home.run("web")).link;
  const slow = await open(new URL(await link()).origin);
  /** @type {import("playwright-core").Route} */
  const held = await new Promise((hold) => {
    const routed = slow.page.route("**/ticket", hold, { times: 1 });
    routed.then(link).then((it) => slow.page.goto("about:blank").then(() => slow.page.goto(it)));
  });
  const quick = await beside(slow, await link());
  await quick.page.locator("#main").waitFor();
  const token = await quick.page.evaluate(() => localStorage.session);
  await slow.page.waitForFunction((token) => localStorage.session === token, token);
  await held.continue();
  await slow.page.locator("#main").waitFor();
  assert.equal(await slow.page.evaluate(() => localStorage.session), token);
  assert.ok(await quick.page.locator("#main").isVisible());
});

/**
 * Types a phrase on another server that takes the group's sign-ups, and agrees to bring the account there.
 * @param {string} name
 * @param {string} phrase
 */
async function bringTo(name, phrase) {
  const other = await behindProxy(name);
  await other.home.run("join", await invite());
  await other.home.run("sign-up", "open", house.group);
  const tab = await open(other.origin);
  await tab.fill("Recovery phrase", phrase);
  await tab.press("Use the phrase");
  await tab.press("Bring it here");
  return { tab, other: other.home };
}

test("someone who is out of the group, and has lost their server, gets in to retract", async () => {
  await home.run("role", "create", house.group, "Altos");
  await home.run("channel", "create", house.group, "altos", "--role", "Altos");
  for (const channel of ["general", "altos"]) {
    const lost = await dev.addHome(`lost-${channel}`);
    await lost.run("join", await invite());
    const [{ did }, { phrase }] = [await lost.run("whoami"), await lost.run("key", "phrase")];
    await home.run("role", "give", house.group, "Altos", did);
    const { uri } = await lost.run("post", house.group, channel, "words that I regret");
    await (channel === "altos"
      ? home.run("ban", house.group, did)
      : lost.run("leave", house.group));
    await dev.kill(`lost-${channel}`);

    const { tab } = await bringTo(`haven-${channel}`, phrase);
    await tab.press("My data");
    await tab.press("My records");
    await tab.sees("words that I regret");
    await tab.confirm("Retract");
    await eventually("it is down", async () => {
      const { posts } = await home.run("read", house.group, channel);
      return (
        posts.find((/** @type {{ uri: string }} */ it) => it.uri === uri).status === "retracted"
      );
    });
  }
});

test("someone who has only asked to join gets no account by their phrase", async () => {
  const stranger = await dev.addHome("stranger");
  await home.run("group", "door", house.group, "--approval", "true");
  await stranger.writeAll(house.group, [{ request_join: {} }]);
  await stranger.run("flush");
  await stranger.run("leave", house.group);
  const { tab, other } = await bringTo("porch", (await stranger.run("key", "phrase")).phrase);
  await tab.sees("have no posts there");
  assert.equal((await other.run("account", "list")).members.length, 1);
});
