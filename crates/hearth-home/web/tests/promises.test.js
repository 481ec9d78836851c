// The five promises, as a member sees them.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { intercept } from "./harness/calls.js";
import { findChromium } from "./harness/chromium.js";
import { eventually, filesHolding } from "./harness/dev.js";
import { dev, open, signIn, together } from "./harness/scene.js";
import { Tab } from "./harness/tab.js";

test("the links of hearth dev sign in two members, who see each other's posts live", async () => {
  const [ash, birch] = await Promise.all(
    (dev.said.match(/http:\S+#key=\S+/g) ?? []).map((it) => open(it)),
  );
  await birch.sees("Welcome! This post has its number");
  await ash.say("Good **morning**");
  await ash.until("Good morning", "saved");
  assert.equal(await birch.post("Good morning").locator("strong").innerText(), "morning");
  assert.equal(await birch.post("Good morning").locator(".state").count(), 0);
  assert.equal(await ash.post("Good morning").count(), 1);
});

test("posts written offline are pending, and are saved in order on reconnecting", async () => {
  const { ash, birch } = await together();
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  for (const text of ["first from the hills", "second from the hills"]) await birch.say(text);
  await birch.until("second from", "pending");
  await birch.page.reload();
  await birch.until("first from", "pending");
  await ash.say("meanwhile");
  await ash.until("meanwhile", "saved");
  assert.equal(await ash.post("the hills").count(), 0);

  await dev.goOnline("home-b");
  await birch.until("second from", "saved");
  await birch.stale.waitFor({ state: "detached" });
  for (const tab of [ash, birch]) {
    await Promise.all([tab.sees("meanwhile"), tab.sees("second from")]);
    const order = ["meanwhile", "first from the hills", "second from the hills"];
    await eventually(
      "one order",
      async () => `${await tab.page.locator(".text").allInnerTexts()}` === `${order}`,
    );
  }
});

test("a late post is rejected with its reason, keeps its text, and can be sent again", async () => {
  const { group, ash, birch } = await together();
  const { did } = await dev.b.run("whoami");
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  for (const text of ["too late", "never mind"]) await birch.say(text);
  await birch.until("never mind", "pending");
  await dev.a.run("timeout", group, did, "1h");
  await dev.goOnline("home-b");
  await birch.until("too late", "rejected");
  await birch.post("too late").getByText("You are timed out in this group").waitFor();
  await birch.post("never mind").getByRole("button", { name: "Dismiss" }).click();
  await birch.loses("never mind");

  await dev.a.run("timeout", group, did, "0");
  await birch.press("Send again");
  await birch.until("too late", "saved");
  await ash.sees("too late");
  await birch.page.locator("#main .rejected").first().waitFor({ state: "detached" });
  await birch.go("page=records");
  await birch.sees("never mind");
});

test("a retraction clears open pages, quotes, dialogs and search, and every file", async () => {
  const { group, ash, birch } = await together();
  const [secret, profile] = ["xylophonic-regret", join(dev.dir, "browser")];
  const context = await chromium.launchPersistentContext(profile, {
    executablePath: findChromium(),
  });
  const searcher = new Tab(await context.newPage());
  try {
    await searcher.page.goto((await dev.b.run("web")).link);
    await searcher.box.waitFor();
    await searcher.enter(group);
    await ash.say(`a ${secret} indeed`);
    await searcher.sees(secret);
    await birch.use(secret, "Reply");
    await birch.fill("Write a reply", "really?");
    await birch.page.keyboard.press("Enter");
    await birch.page.locator("#main .quote", { hasText: secret }).waitFor();
    await birch.use(secret, "More");
    await birch.dialog.getByText(secret).waitFor();
    await searcher.press("Search");
    await searcher.fill("Search for words", "INDEED");
    await searcher.sees("1 post");
    await eventually("it is on disk", () => filesHolding(dev.b.home, secret).length > 0);

    await ash.use(secret, "More");
    await ash.confirm("Retract");
    await Promise.all([ash, birch, searcher].map((tab) => tab.loses(secret)));
    await birch.page.locator("#main .placeholder.retracted").waitFor();
    await searcher.sees("Nothing found");
    const stored = await searcher.page.evaluate(async () => [
      ...Object.keys(localStorage),
      ...Object.keys(sessionStorage),
      ...(await indexedDB.databases()),
      ...(await caches.keys()),
    ]);
    assert.deepEqual(stored, ["session"]);
  } finally {
    await context.close();
  }
  await eventually("it is in no file", () => filesHolding(dev.dir, secret).length === 0);
});

test("a retraction made offline takes the text off its author's pages at once", async () => {
  const { group, ash, birch } = await together();
  await birch.say("spoke too soon");
  await birch.until("spoke too soon", "saved");
  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  await birch.use("spoke too soon", "More");
  await birch.confirm("Retract");
  await birch.loses("spoke too soon");
  await birch.sees("Retraction pending");
  await ash.sees("spoke too soon");
  await dev.goOnline("home-b");
  await ash.loses("spoke too soon");
  await birch.sees("Retracted by its author");
});

test("a post's dialog closes even if the page shows the retraction before its reply comes", async () => {
  const { birch } = await together();
  await birch.say("gone in a moment");
  await birch.until("gone in a moment", "saved");
  await intercept(birch, ({ method }) => method === "write" && birch.loses("gone in a moment"));
  await birch.use("gone in a moment", "More");
  await birch.confirm("Retract");
});

test("a post whose text nobody has is unavailable, until its owner is back", async () => {
  const { group } = await dev.a.run("group", "create", "Quiet", "--public");
  await dev.a.run("post", group, "general", "only on my server", "--no-cache");
  // Nodes hold such a text in memory for a moment.
  const nodes = ["node-1", "node-2", "node-3"];
  for (const name of ["home-a", ...nodes]) await dev.kill(name);
  for (const name of nodes) await dev.restart(name);
  await dev.b.run("join", group);
  const birch = await signIn(dev.b);
  await birch.enter(group);
  await birch.page.locator(".placeholder.unavailable").waitFor();
  await dev.restart("home-a");
  await birch.sees("only on my server");
});

test("a page says stale when its server is frozen or gone, and keeps the draft", async () => {
  const { birch } = await together();
  await birch.box.fill("half a thought");
  await birch.lost.waitFor({ state: "hidden" });
  process.kill(dev.process("home-b").pid, "SIGSTOP");
  try {
    await birch.lost.waitFor();
  } finally {
    process.kill(dev.process("home-b").pid, "SIGCONT");
  }
  await birch.lost.waitFor({ state: "hidden" });
  await dev.kill("home-b");
  await birch.lost.waitFor();
  await birch.box.press("Enter");
  await birch.sees("did not answer");
  await dev.restart("home-b");
  await birch.lost.waitFor({ state: "hidden" });
  await birch.box.press("Enter");
  await birch.until("half a thought", "saved");
});

test("without a majority the group is stale, and a post waits", async () => {
  const { ash, birch } = await together();
  await ash.stale.waitFor({ state: "detached" });
  await Promise.all([dev.kill("node-2"), dev.kill("node-3")]);
  await ash.say("is anyone there");
  await Promise.all([ash.stale.waitFor(), birch.stale.waitFor()]);
  await ash.until("is anyone there", "pending");
  await dev.restart("node-2");
  await ash.until("is anyone there", "saved");
  await birch.sees("is anyone there");
  await birch.stale.waitFor({ state: "detached" });
});
