// Joining with only a browser, through a proxy with TLS.

import assert from "node:assert/strict";
import { readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { keepWords, openHouse, PHONE, seeWords, send, signUp } from "./harness/newcomer.js";
import { dev, open } from "./harness/scene.js";
import { Tab } from "./harness/tab.js";

test("a link leads to a first post on the third screen, and the phone stays signed in", async () => {
  const { home, group, invite, origin, heard } = await openHouse("hall");
  const link = await invite();
  assert.ok(link.startsWith(`${origin}/join?`));
  const { tab, phrase } = await signUp(link, "Wren");
  await send(tab, "hello, all");
  await tab.until("hello, all", "saved");
  const [, wren] = (await home.run("account", "list")).members;
  const [, row] = (await home.run("members", group)).members;
  assert.deepEqual([row.did, row.name, wren.root_key_here], [wren.did, "Wren", false]);
  assert.equal(readdirSync(join(home.home, "keys")).length, 3, "Olive's two keys, and a device's");
  const { proof, ...rest } = JSON.parse(
    heard().match(/\{"invite":[^{}]*"proof".*?"grant":.*?\}/)?.[0] ?? "",
  );
  assert.deepEqual(Object.keys({ ...rest, ...proof }), [
    "invite",
    "name",
    "grant",
    "challenge",
    "root",
    "signature",
  ]);
  assert.doesNotMatch(heard(), new RegExp(`^(GET|Referer).*${link.split("-").at(-1)}`, "mi"));
  assert.doesNotMatch(
    await tab.page.evaluate(() => JSON.stringify([localStorage, sessionStorage])),
    new RegExp(phrase),
  );

  const again = new Tab(await tab.page.context().newPage());
  await tab.page.close();
  await dev.goOnline("hall");
  await again.page.goto(origin);
  await again.post("hello, all").locator(".text").tap();
  await again.page.getByLabel("More").tap();
  await again.confirm("Retract");
  await again.sees("Retracted by its author");
});

/** @param {Tab} tab Its browser gets a place to keep passkeys. */
async function withAuthenticator({ page }) {
  const tools = await page.context().newCDPSession(page);
  await tools.send("WebAuthn.enable");
  const unlocked = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true };
  const options = /** @type {const} */ ({ protocol: "ctap2", transport: "internal", ...unlocked });
  return { tools, id: await tools.send("WebAuthn.addVirtualAuthenticator", { options }) };
}

test("a newcomer signs in elsewhere by a passkey, a link or their phrase", async () => {
  const { invite, origin } = await openHouse("barn");
  const { tab: phone, phrase } = await signUp(await invite(), "Wren");
  const keys = await withAuthenticator(phone);
  await phone.go("page=data");
  await phone.press("Add a passkey");
  await phone.page.locator("[id^=passkey-]").waitFor();
  const laptop = await open(origin);
  const { tools, id } = await withAuthenticator(laptop);
  const [credential] = (await keys.tools.send("WebAuthn.getCredentials", keys.id)).credentials;
  await tools.send("WebAuthn.addCredential", { ...id, credential });
  await laptop.press("Use a passkey");
  await laptop.sees("Wren");

  await phone.press("Link for another device");
  const tablet = await open(await phone.secret(), {}, true);
  await tablet.sees("Wren");
  await tablet.press("My data");
  await tablet.confirm("Sign out");
  await tablet.sees("Sign in to Hearth");
  await laptop.say("still here");
  await laptop.until("still here", "saved");

  await phone.confirm("Sign out everywhere");
  await laptop.press("Use a passkey");
  await laptop.sees("This passkey was removed");
  await laptop.fill("Recovery phrase", `${"abandon ".repeat(23)}art`);
  await laptop.press("Use the phrase");
  await laptop.sees("Nobody on this server has that phrase");
  await laptop.fill("Recovery phrase", phrase.toUpperCase());
  const asked = laptop.page.waitForRequest("**/sign-in/phrase");
  await laptop.press("Use the phrase");
  const proof = (await asked).postDataJSON();
  await laptop.sees("still here");
  const statuses = await laptop.page.evaluate(async (proof) => {
    const request = { method: "POST", headers: { "content-type": "application/json" } };
    const { challenge } = await (await fetch("/challenge", request)).json();
    const bodies = [proof, { ...proof, challenge }].map((it) => JSON.stringify(it));
    return Promise.all(
      bodies.map(async (body) => (await fetch("/sign-in/phrase", { ...request, body })).status),
    );
  }, proof);
  assert.deepEqual(statuses, [401, 401], "a proof is good once, and for its own challenge");
});

test("a newcomer moves to a server of their own by the steps on the page", async () => {
  const { home, group, invite } = await openHouse("inn");
  const { tab, phrase } = await signUp(await invite(), "Wren");
  await send(tab, "from the inn");
  await tab.until("from the inn", "saved");
  await tab.go("page=data");
  const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.press("Export")]);
  const steps = (await tab.page.locator("details code").allTextContents()).map((it) =>
    it.split(" "),
  );
  const own = await dev.addHostlessHome("own", ...steps[0].slice(2));
  await own.given(phrase).run(...steps[1].slice(1));
  await own.run(steps[2][1], await download.path());
  await own.given(phrase).run(...steps[3].slice(1));

  const [record] = (await own.run("records")).records;
  await own.run("revise", record.uri, `${record.text}, and now from home`);
  assert.equal((await home.run("read", group)).posts[0].text, "from the inn, and now from home");
  await tab.go(`group=${group}`);
  await tab.sees("This device is revoked");
});

test("a member who is signed in takes up a second invite with the account that they have", async () => {
  const { home, invite } = await openHouse("mill");
  const { tab } = await signUp(await invite(), "Wren");
  const { group } = await home.run("group", "create", "Altos");
  await home.run("sign-up", "open", group);
  const { link } = await home.run("invite", "create", group);
  await tab.page.goto(link);
  await tab.press("Join");
  await tab.page.locator(".draft[data-label*=Altos]").waitFor();
  assert.equal((await home.run("account", "list")).members.length, 2);
  await (await open(link, PHONE)).sees("used up");
});

test("a sign-up that fails leaves its invite unused", async () => {
  const { home, invite } = await openHouse("well");
  const [link, keys] = [await invite("--uses=1"), `${home.home}/keys`];
  const tab = await open(link);
  await keepWords(tab, await seeWords(tab, "Wren"));
  renameSync(keys, `${keys}.away`);
  writeFileSync(keys, "");
  await tab.press("Join");
  await tab.page.locator("#keeping [role=alert]:not(:empty)").waitFor();
  rmSync(keys);
  renameSync(`${keys}.away`, keys);
  await signUp(link, "Wren");
});
