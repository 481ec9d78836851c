// Nothing that a member writes is lost, cut or doubled on its way to the group.

import assert from "node:assert/strict";
import { test } from "node:test";
import { intercept } from "./harness/calls.js";
import { eventually, filesHolding } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

/** @typedef {import("./harness/tab.js").Tab} Tab */

/**
 * @param {Tab} tab
 * @param {string} selector
 * @param {string[]} texts
 */
function shows(tab, selector, texts) {
  const found = () => tab.page.locator(selector).allInnerTexts();
  return eventually(`${selector} is ${texts}`, async () => `${await found()}` === `${texts}`);
}

/**
 * @param {string} group
 * @param {string} length
 */
async function timeOutBirch(group, length) {
  await dev.a.run("timeout", group, (await dev.b.run("whoami")).did, length);
}

test("posts for a frozen server stay in sight and in order, and are sent after it dies", async () => {
  const { ash, birch } = await together();
  const texts = ["one", "two", "three"];
  process.kill(dev.process("home-b").pid, "SIGSTOP");
  try {
    for (const text of texts) await birch.say(text);
    await birch.press("Members");
    await shows(birch, "#tray .plain", texts);
    await birch.sees(/^Unsent/);
    await birch.staysWhenAsked();
  } finally {
    await dev.kill("home-b");
    await dev.restart("home-b");
  }
  await shows(ash, "#main .text", texts);
  await birch.page.locator("#tray").waitFor({ state: "hidden" });
});

test("a post whose reply is lost is posted once", async () => {
  const { ash, birch } = await together();
  let writes = 0;
  await intercept(birch, ({ method }) => method === "write" && ++writes <= 2 && "lose");
  for (const text of ["only once", "and then"]) await birch.say(text);
  await ash.sees("and then");
  await shows(ash, "#main .text", ["only once", "and then"]);
});

test("a post that its server refuses goes back into its box", async () => {
  const { birch } = await together();
  const text = "long ".repeat(30_000);
  await birch.say(text);
  await birch.sees("shorten it");
  assert.equal(await birch.box.inputValue(), text);
});

test("a draft keeps its files, and can be copied when its box is taken away", async () => {
  const { group, ash, birch } = await together("--open");
  const file = { name: "plan.txt", mimeType: "text/plain", buffer: Buffer.from("a plan") };
  await birch.page.locator("#main [type=file]").setInputFiles(file);
  await birch.press("Members");
  await birch.sees("2 members");
  await birch.press("general");
  await birch.sees("plan.txt");
  await birch.say("with the plan");
  await ash.post("with the plan").getByText("plan.txt").waitFor();

  await dev.a.run("channel", "create", group, "side");
  await birch.box.fill("half a thought");
  await birch.staysWhenAsked();
  await dev.a.run("channel", "close", group, "general");
  await shows(birch, "#tray .plain", ["half a thought"]);
  await birch.press("side");
  await birch.say("to be revised");
  await birch.until("to be revised", "saved");
  await birch.box.fill("another half");
  await birch.use("to be revised", "Revise");
  await birch.fill("Text", "nearly revised");
  await dev.a.run("ban", group, (await dev.b.run("whoami")).did);
  await shows(birch, "#tray .plain", ["half a thought", "another half", "nearly revised"]);

  await birch.page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  const row = birch.page.locator("#tray .line", { hasText: "another half" });
  await row.getByText("Copy").click();
  await birch.sees("Copied");
  assert.equal(await birch.page.evaluate(() => navigator.clipboard.readText()), "another half");
  await row.getByText("Discard").click();
  await birch.loses("another half");
});

test("a dialog stays through a drag past its edge, and a click beside an edit", async () => {
  const { ash } = await together();
  const [{ mouse }, text] = [ash.page, ash.dialog.getByLabel("Text")];
  await ash.say("first try");
  await ash.until("first try", "saved");
  await ash.use("first try", "Revise");
  await text.hover();
  await mouse.down();
  await mouse.move(5, 5, { steps: 3 });
  await mouse.up();
  await text.fill("second try");
  await mouse.click(5, 5);
  await ash.finish("Save");
  await ash.post("second try").getByText("revised").waitFor();

  await ash.use("second try", "Revise");
  await text.waitFor();
  await mouse.click(5, 5);
  await ash.dialog.waitFor({ state: "detached" });
  await ash.use("second try", "Revise");
  await text.fill("thought better of");
  await ash.finish("Close");
  assert.ok(await ash.page.locator("#tray").isHidden());
});

test("offline, a revision starts from the last, and a long text can be read whole", async () => {
  const { group, ash, birch } = await together();
  const long = `${"word ".repeat(1080)}omega`;
  const readsAll = async () => {
    await birch.press("Read all");
    await birch.dialog.getByText(long).waitFor();
    await birch.finish("Close");
  };
  await birch.say("a list:");
  await birch.until("a list:", "saved");
  await dev.b.run("read", group);
  await dev.goOffline("home-b");
  await birch.stale.waitFor();
  for (const more of [" clay", " glaze"]) {
    await birch.use("a list:", "Revise");
    await birch.dialog.getByLabel("Text").pressSequentially(more);
    await birch.finish("Save");
    await birch.post("a list:").getByText(more).waitFor();
  }
  await birch.say(long);
  await birch.until("word word", "pending");
  await readsAll();
  await dev.a.run("channel", "limit", group, "general", "--read-only", "true");
  await dev.goOnline("home-b");
  await birch.until("word word", "rejected");
  await readsAll();
  await birch.go("page=records");
  // The channel shows the same words and button, so the page must have changed first.
  await birch.page.locator(".line", { hasText: "a list: clay glaze" }).first().waitFor();
  await readsAll();
  await ash.sees("a list: clay glaze");
});

test("a post that was sent again shows as resent, and its copy is erased with it", async () => {
  const { group, birch } = await together();
  const text = "persistent-regret";
  await timeOutBirch(group, "1h");
  await birch.say(text);
  await birch.until(text, "rejected");
  await timeOutBirch(group, "0");
  await birch.press("Send again");
  await birch.until(text, "saved");
  await birch.go("page=records");
  const copy = birch.page.locator(".line:has(.state.rejected)", { hasText: text });
  await copy.getByText("resent").waitFor();
  assert.equal(await copy.getByRole("button").count(), 0);
  await birch.confirm("Retract");
  await birch.loses(text);
  await eventually("it is in no file", () => filesHolding(dev.b.home, text).length === 0);
});

test("what looks like Markdown and is not shows as it was written", async () => {
  const { group, birch } = await together();
  const address = "https://example.org/pkg/__init__.py";
  const texts = ["[todo]: tomorrow", "[docs](www.example.org)", address];
  await dev.a.postAll(group, [...texts, "see [1]\n\n[1]: https://example.org/one"]);
  await shows(birch, "#main .text p", [...texts, "see [1]", "[1]: https://example.org/one"]);
  assert.equal(await birch.post("__init__").locator(".text a").getAttribute("href"), address);
});

test("the outbox counts and pages all that is not saved, the rejected first", async () => {
  const home = await dev.addHome("cabin");
  const { group } = await dev.a.run("group", "create", "Notes", "--public");
  await home.run("read", group);
  await assert.rejects(home.run("post", group, "general", "before joining"));
  await dev.goOffline("cabin");
  const texts = Array.from({ length: 120 }, (_, at) => `note ${at}.`);
  await home.queueAll(group, texts);
  const tab = await signIn(home);
  await tab.go(`group=${group}`);
  await tab.press("The outbox has all your edits that are not saved");
  await tab.sees("1 rejected, 120 pending");
  await shows(tab, "#rail .count.urgent", ["121"]);
  const listed = ["before joining", ...texts];
  await shows(tab, ".line .plain", listed.slice(0, 100));
  await tab.press("Next page");
  await shows(tab, ".line .plain", listed.slice(100));
});
