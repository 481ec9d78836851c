// Signing out leaves nothing in the browser, and nothing that a stolen token does outlasts its end.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Caller } from "./harness/caller.js";
import { eventually } from "./harness/dev.js";
import { openHouse, send, signUp } from "./harness/newcomer.js";
import { PushService } from "./harness/pushes.js";
import { beside, dev, open, signIn } from "./harness/scene.js";

/**
 * @param {Caller} caller
 * @param {{ link: string }} made
 */
async function follow(caller, { link }) {
  caller.token = (await caller.post("/sign-in", link.split("#key=")[1])).token;
  return caller;
}

test("a request whose input is held back past its token's end does nothing", async () => {
  const house = await openHouse("hall");
  const { home, group } = house;
  const thief = await follow(new Caller(house), await home.run("web"));
  const bot = Object.assign(new Caller(house), await home.run("token", "create", "bot"));
  const post = { group, change: { post: { channel: "general", text: "still me" } } };
  const held = /** @type {const} */ ([
    [await thief.begin("/api/web-link"), {}],
    [await thief.begin("/api/add-passkey"), { id: "theirs", key: [1] }],
    [await thief.begin("/api/write"), post],
    [await bot.begin("/api/write"), post],
  ]);
  await home.run("web", "--sign-out");
  await home.run("token", "revoke", "bot");
  for (const [finish, input] of held) await assert.rejects(finish(input), /401/);
});

test("trading each session for a link and back does not outrun signing out", async () => {
  const house = await openHouse("barn");
  for (let round = 0; round < 5; round++) {
    let [trades, isOut] = [0, false];
    const survives = async () => {
      const thief = await follow(new Caller(house), await first.post("/api/web-link"));
      for (; !isOut; trades++) await follow(thief, await thief.post("/api/web-link"));
      return thief.post("/api/web-link");
    };
    const first = await follow(new Caller(house), await house.home.run("web"));
    const thieves = Promise.allSettled(Array.from({ length: 16 }, survives));
    await eventually("they are under way", () => trades > 32);
    await house.home.run("web", "--sign-out");
    isOut = true;
    for (const it of await thieves) assert.match(`${it.status === "rejected" && it.reason}`, /401/);
  }
});

/** @param {import("./harness/tab.js").Tab} tab */
async function isSignedIn({ page }) {
  await page.locator("#main, #signed-out:visible").waitFor();
  return page.locator("#main").isVisible();
}

test("signing out in one tab ends the sessions of closed ones", async () => {
  const { invite, origin } = await openHouse("lodge");
  const { phrase } = await signUp(await invite(), "Wren");
  const first = await open(origin);
  const second = await beside(first, origin);
  for (const tab of [first, second]) {
    await tab.fill("Recovery phrase", phrase);
    await tab.press("Use the phrase");
    await tab.box.waitFor();
  }
  const token = await second.page.evaluate(() => localStorage.session);
  await second.page.close();
  await first.press("My data");
  await first.confirm("Sign out");
  await first.sees("Sign in to Hearth");
  await first.page.reload();
  assert.equal(await isSignedIn(first), false);
  const request = { method: "POST", headers: { authorization: `Bearer ${token}` } };
  const status = () =>
    first.page.evaluate(async (it) => (await fetch("/ticket", it)).status, request);
  await eventually("the server has ended it", async () => (await status()) === 401);
});

test("switching member signs the first out of every tab, and ends their notices", async () => {
  const { home, invite, origin } = await openHouse("inn", [], ["--peer-network=127.0.0.0/8"]);
  const { tab: wren } = await signUp(await invite(), "Wren");
  const [left, kept] = [await PushService.start(), await PushService.start()];
  const [shared, own] = [await signIn(home), await signIn(home)];
  await Promise.all([left.subscribe(shared), kept.subscribe(own)]);
  await Promise.all([shared, own].map((tab) => tab.sees("Stop notifying me here")));

  const guest = await beside(shared, (await (await home.housemate("guest")).run("web")).link);
  await guest.press("Switch");
  await shared.sees("Sign in to Hearth");
  await guest.page.locator("#main").waitFor();
  await shared.page.goto(origin);
  assert.equal(await shared.page.locator("#side footer b").innerText(), "guest");
  await send(wren, "@Olive hello");
  await kept.next();
  assert.deepEqual(left.requests, []);
});

for (const button of ["Sign out", "Sign out everywhere"]) {
  test(`“${button}” warns of a draft, and leaves nothing of it`, async () => {
    const { group } = await dev.a.run("group", "create", "Diary");
    const tab = await signIn(dev.a);
    await tab.enter(group);
    await tab.box.fill("dear diary");
    await tab.press("My data");
    await tab.press(button);
    await tab.sees("not sent is discarded");
    await tab.page.locator("#confirm-yes").click();
    await tab.sees("Sign in to Hearth");
    assert.doesNotMatch(await tab.page.content(), /diary/i);
  });
}

test("a browser signs out while its server is down, in every tab", async () => {
  const { home, origin } = await openHouse("hut");
  const tab = await signIn(home);
  const other = await beside(tab, origin);
  await other.page.locator("#main").waitFor();
  await tab.box.waitFor();
  await dev.kill("hut");
  await tab.lost.getByRole("button", { name: "Sign out" }).click();
  await tab.page.locator("#confirm-yes").click();
  await Promise.all([tab, other].map((it) => it.sees("Sign in to Hearth")));
  await dev.restart("hut");
  await other.page.reload();
  assert.equal(await isSignedIn(other), false);
});

for (const where of ["before", "after"]) {
  test(`signing out in a tab from ${where} a restart reaches the other`, async () => {
    const home = await dev.addHome(`desk-${where}`);
    const before = await signIn(home);
    await dev.kill(`desk-${where}`);
    await before.lost.waitFor();
    await dev.restart(`desk-${where}`);
    await before.lost.waitFor({ state: "hidden" });
    const after = await beside(before, (await home.run("web")).link);
    await after.page.locator("#main").waitFor();
    await (where === "before" ? before : after).confirm("Sign out");
    await Promise.all([before, after].map((it) => it.sees("Sign in to Hearth")));
    await before.page.reload();
    assert.equal(await isSignedIn(before), false);
  });
}

test("a second link of the same member's leaves their open tab and its draft", async () => {
  const { group } = await dev.b.run("group", "create", "Notes");
  const tab = await signIn(dev.b);
  await tab.enter(group);
  await tab.box.fill("half a thought");
  assert.ok(await isSignedIn(await beside(tab, (await dev.b.run("web")).link)));
  await tab.box.press("Enter");
  await tab.until("half a thought", "saved");
});

test("a link that is used says so", async () => {
  const { link } = await dev.b.run("web");
  const first = await open(link);
  for (const tab of [await open(link), await beside(first, link)]) await tab.sees("link is used");
});
