// What is typed stays in sight, and goes nowhere else, when its field is taken away.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dev, together } from "./harness/scene.js";

test("the rest of a revision is no shortcut when its post is hidden", async () => {
  const { group, birch } = await together();
  const { uri } = await dev.b.run("post", group, "general", "Call me.");
  // Until the view has the post, the page shows the outbox's copy, which has no shortcuts.
  await birch.post("Call me.").getByLabel("Revise").waitFor({ state: "attached" });
  await birch.post("Call me.").locator(".text").click();
  await birch.page.keyboard.press("e");
  await birch.dialog.locator("textarea").waitFor();
  await birch.page.keyboard.type(" Or ");
  await dev.a.run("hide", uri);
  await birch.dialog.waitFor({ state: "detached" });
  await birch.page.keyboard.type("write");
  assert.doesNotMatch(birch.page.url(), /thread=/);
  await birch.page.locator("#tray").getByText("Call me. Or").waitFor();
});

test("an unsaved revision leaves the tray when its post is retracted out of sight", async () => {
  const { group, birch } = await together();
  const { uri } = await dev.b.run("post", group, "general", "my old address");
  await birch.use("my old address", "Revise");
  await birch.dialog.locator("textarea").pressSequentially("!");
  await birch.go("page=outbox");
  await birch.page.locator("#tray").getByText("my old address").waitFor();
  await dev.b.run("retract", uri);
  await birch.loses("my old address");
});

test("a draft moves to the tray when its channel is rejected", async () => {
  const { group, birch } = await together();
  await dev.a.run("role", "create", group, "mod", "--permissions", "channels");
  await dev.a.run("role", "give", group, "mod", (await dev.b.run("whoami")).did);
  await birch.page.getByLabel("New channel").waitFor();
  await dev.goOffline("home-b");
  await dev.b.run("channel", "create", group, "plans", "--wait", "0").catch(() => {});
  await dev.a.run("channel", "create", group, "plans");
  await birch.page.locator("#side .channel", { hasText: "plans" }).click();
  await birch.page.locator(".draft[data-label*=plans] textarea").fill("a long post");
  await dev.goOnline("home-b");
  await birch.page.locator("#tray").getByText("a long post").waitFor();
});

test("what is typed straight after a revision or a reaction is a new post", async () => {
  const { group, birch } = await together();
  const { keyboard } = birch.page;
  await birch.say("first");
  await birch.use("first", "Revise");
  await birch.dialog.locator("textarea").waitFor();
  await keyboard.type(" try\nare we there\n");
  await birch.until("are we there", "saved");
  await birch.use("first try", "React");
  await birch.press("👍");
  await keyboard.type("a reaction came\n");
  await birch.until("a reaction came", "saved");
  await birch.press("👍 1");
  await keyboard.type("and went again\n");
  await birch.until("and went again", "saved");
  const { posts } = await dev.b.run("read", group, "general");
  assert.deepEqual(
    posts.map((/** @type {{ text: string, reactions: [] }} */ it) => [it.text, ...it.reactions]),
    [["first try"], ["are we there"], ["a reaction came"], ["and went again"]],
  );
  assert.ok(await birch.page.locator("#tray").isHidden());
});

test("Escape asks before it discards a revision", async () => {
  const { birch } = await together();
  await birch.say("first try");
  await birch.use("first try", "Revise");
  await birch.fill("Text", "second try");
  await birch.page.keyboard.press("Escape");
  await birch.press("Cancel");
  assert.equal(await birch.dialog.locator("textarea").inputValue(), "second try");
  await birch.page.keyboard.press("Escape");
  await birch.finish("Discard");
  await birch.loses("second try");
});

test("a question that is asked in the frame that ends the last one is shown and answered", async () => {
  const { birch } = await together();
  await birch.say("first try");
  await birch.use("first try", "Revise");
  await birch.fill("Text", "second try");
  await birch.page.keyboard.press("Escape");
  await birch.page.locator("#confirm[open] button:first-child").evaluate((cancel) => {
    /** @type {HTMLElement} */ (cancel).click();
    document.querySelector("#app dialog")?.dispatchEvent(new Event("cancel", { cancelable: true }));
  });
  await birch.finish("Discard");
  await birch.loses("second try");
});

test("a dialog that is asked for in the frame that ends the last one opens", async () => {
  const { birch } = await together();
  await birch.press("Keyboard");
  await birch.dialog.locator(".dismiss").evaluate(async (dismiss) => {
    const dialog = /** @type {Element} */ (dismiss.closest("dialog"));
    /** @type {HTMLElement} */ (dismiss).click();
    /** @type {HTMLElement} */ (document.querySelector("[data-adjust='dialog=name']")).click();
    // The browser's own event would come too late to matter if the server answered within the frame.
    dialog.dispatchEvent(new Event("close"));
  });
  await birch.sees("Your name here");
});

test("a revision that the server refuses waits in the tray", async () => {
  const { birch } = await together();
  const text = "too long ".repeat(8000);
  await birch.say("first try");
  await birch.use("first try", "Revise");
  await birch.fill("Text", text);
  await birch.finish("Save");
  await birch.sees("A revision that was not saved");
  await birch.use("first try", "Revise");
  await birch.page.locator("#tray").waitFor({ state: "hidden" });
  assert.equal(await birch.dialog.locator("textarea").inputValue(), text);
});
