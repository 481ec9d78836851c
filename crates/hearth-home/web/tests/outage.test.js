// While the personal server is away, the page that is shown stays the one that is written in.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

/** Birch is in a private group's channel, and also in a public group. */
async function inPrivate() {
  const { group: open } = await dev.a.run("group", "create", "Square", "--public");
  await dev.b.run("join", open);
  const { ash, birch } = await together("--open");
  return { ash, birch, open, link: birch.page.locator(`#rail [href*="${open}"]`) };
}

test("writing in the box that is still shown calls off a move to another group", async () => {
  const { ash, birch, open, link } = await inPrivate();
  await dev.kill("home-b");
  await link.click();
  await birch.box.click();
  await birch.page.keyboard.type("the key is ");
  await dev.restart("home-b");
  await birch.lost.waitFor({ state: "hidden" });
  await birch.page.keyboard.type("under the mat\n");
  await ash.sees("the key is under the mat");

  // A frozen server answers the question that was called off.
  process.kill(dev.process("home-b").pid, "SIGSTOP");
  await link.click();
  await birch.box.click();
  await birch.page.keyboard.type("or in ");
  process.kill(dev.process("home-b").pid, "SIGCONT");
  await ash.say("where else?");
  await birch.sees("where else?");
  await birch.page.keyboard.type("the shed\n");
  await ash.sees("or in the shed");
  assert.deepEqual((await dev.a.run("read", open, "general")).posts, []);
});

test("a page that comes late does not take the cursor, and one on time does", async () => {
  const { birch, link } = await inPrivate();
  const hasCursor = () => birch.box.evaluate((box) => box === document.activeElement);
  await dev.kill("home-b");
  await link.click();
  await dev.restart("home-b");
  await birch.page.locator(".draft[data-label*=Square]").waitFor();
  assert.equal(await hasCursor(), false);
  await birch.lost.waitFor({ state: "hidden" });
  await birch.page.goBack();
  await birch.page.locator(".draft[data-label*=Makers] textarea:focus").waitFor();
});

test("a dialog and a phone's menu close while the server is down", async () => {
  const { group, birch } = await together();
  await birch.say("first try");
  await birch.until("first try", "saved");
  await birch.use("first try", "Revise");
  const phone = await signIn(dev.b, { viewport: { width: 390, height: 844 } });
  await phone.enter(group);
  await phone.press("Menu");
  await Promise.all([birch.fill("Text", "second try"), phone.page.locator(".scrim").waitFor()]);
  await dev.kill("home-b");
  try {
    await birch.finish("Close");
    await phone.page.mouse.click(385, 400);
    await phone.page.locator("#menu").waitFor({ state: "hidden" });
    await birch.use("first try", "More");
    await birch.say("and on we go");
  } finally {
    await dev.restart("home-b");
  }
  await birch.until("and on we go", "saved");
  assert.equal(await birch.dialog.count(), 0);
});
