// What an invite link allows, and what it does not.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { keepWords, openHouse, seeWords, send, signUp } from "./harness/newcomer.js";
import { dev, open, signIn } from "./harness/scene.js";

test("the invite that `hearth dev` prints leads into its sample group", async () => {
  const { tab } = await signUp(dev.said.match(/http:\S+\/join\S+/)?.[0] ?? "", "田中");
  await tab.sees("Welcome!");
});

test("without a proxy, an invite's link outlasts a restart of its server", async () => {
  const { group } = await dev.b.run("group", "create", "Band");
  await dev.b.run("sign-up", "open", group);
  const { link } = await dev.b.run("invite", "create", group);
  await dev.kill("home-b");
  await dev.restart("home-b");
  const { tab } = await signUp(link, "Wren");
  await send(tab, "found you");
  await tab.until("found you", "saved");
});

test("changing the newcomers' room leaves their number as it is", async () => {
  const { group } = await dev.a.run("group", "create", "Trio");
  await dev.a.run("sign-up", "open", group, "--people=3");
  /** @type {{ groups: { group: string, people: number }[] }} */
  const { groups } = await dev.a.run("sign-up", "open", group, "--disk=5");
  assert.equal(groups.find((it) => it.group === group)?.people, 3);
});

test("only an invite in force, to a group that the operator has named, makes a member", async () => {
  const { home, group, invite, origin } = await openHouse("hall", ["--people=1"]);
  const [link, revoked] = [await invite("--uses=5"), await invite()];
  await home.run("invite", "revoke", group, revoked);
  const other = await home.run(
    "invite",
    "create",
    (await home.run("group", "create", "Staff")).group,
  );
  assert.match(other.link, /^web\+hearth:/);
  const tab = await open(link);
  /** @type {(link: string, why: string) => Promise<void>} */
  const refuses = async (link, why) => {
    await tab.page.goto("about:blank");
    await tab.page.goto(link);
    await tab.sees(why);
    assert.doesNotMatch(await tab.page.content(), /Choir|Staff/);
  };
  // The last place goes while this newcomer is still writing down their phrase.
  const words = await seeWords(tab, "Late");
  await signUp(`${link}.`, "Wren");
  await keepWords(tab, words);
  await tab.press("Join");
  await tab.sees("no room for more people");

  await home.run("sign-up", "open", group);
  await refuses(revoked, "revoked");
  await refuses(link.replace(/[^-]+$/, other.code.split("-")[2]), "revoked");
  await refuses(link.slice(0, -9), "cut short");
  await refuses(`${origin}/join#${other.code}`, "takes no sign-ups");
  await home.run("sign-up", "close", group);
  await refuses(link, "takes no sign-ups");
  assert.equal((await home.run("account", "list")).members.length, 2);
});

test("a newcomer's room is limited, and a retraction gives it back", async () => {
  const { invite } = await openHouse("shed", ["--disk=1"]);
  const { tab } = await signUp(await invite(), "Wren");
  for (const name of ["first", "second"]) {
    const file = { name, mimeType: "application/zip", buffer: randomBytes(600_000).fill(0, 0, 64) };
    await tab.page.locator("#main [type=file]").setInputFiles([file]);
    await send(tab, `the ${name} file`);
  }
  await tab.sees("you have used all your room");
  await tab.page.locator(".post:not(.unsent) .text").tap();
  await tab.page.getByLabel("More").tap();
  await tab.confirm("Retract");
  await tab.press("Send");
  await tab.until("the second file", "saved");
});

test("a server with no host joins from a link alone, but not into a private network", async (t) => {
  const { group } = await dev.a.run("group", "create", "Choir");
  const { link } = await dev.a.run("invite", "create", group);
  let dialled = 0;
  const neighbour = createServer((socket) => socket.destroy() && dialled++).listen(0, "127.0.0.1");
  t.after(() => neighbour.close());
  await once(neighbour, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (neighbour.address());
  const home = await dev.addHostlessHome("new");
  for (const host of ["127.0.0.1", "localhost"]) {
    const lure = new URL(link);
    lure.searchParams.set("host", `ws://${host}:${port}`);
    await assert.rejects(home.run("join", lure.href), /not on the open internet/);
  }
  assert.deepEqual([dialled, (await home.run("status")).servers], [0, []]);

  await dev.kill("new");
  await dev.restart("new", [...dev.process("new").command, "--peer-network=127.0.0.0/8"]);
  await home.run("join", link);
  await home.run("post", group, "general", "found you");
  const foreign = new URL(link);
  foreign.searchParams.set("key", (await home.run("whoami")).device);
  await assert.rejects(home.run("join", foreign.href), /on another host/);

  // The address is checked at every dial, and not only when it is taken.
  await dev.goOnline("new");
  await eventually("it is fenced off", async () =>
    /open internet/.test((await home.run("status")).trouble),
  );
  await assert.rejects(home.run("audit", group), /open internet/);
});

test("the address that the browser is given for web+hearth links leads into their group", async () => {
  const { group } = await dev.b.run("group", "create", "Weavers");
  const { link } = await dev.b.run("invite", "create", group);
  const ash = await signIn(dev.a);
  await ash.press("Add a group");
  // A headless browser cannot be asked for its consent, so the test fills in the address as it would.
  await ash.page.evaluate(() => {
    const register = navigator.registerProtocolHandler.bind(navigator);
    navigator.registerProtocolHandler = (scheme, address) => {
      register(scheme, address);
      document.body.dataset.handler = `${scheme} ${new URL(address, location.href)}`;
    };
  });
  await ash.press("Let this browser open invite links here");
  const [scheme, address] =
    `${await ash.page.locator("[data-handler]").getAttribute("data-handler")}`.split(" ");
  assert.ok(link.startsWith(`${scheme}://`));
  await ash.page.goto("about:blank");
  await ash.page.goto(address.replace("%s", encodeURIComponent(link)));
  await ash.press("Join");
  await ash.say("hello, weavers");
  await ash.until("hello, weavers", "saved");
  assert.equal((await dev.b.run("read", group)).posts[0].text, "hello, weavers");
});
