// A page whose connections break, behind a tunnel of the test's own.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { behindTunnel } from "./harness/tunnel.js";

test("a post whose connection breaks is not sent to whoever answers next", async (t) => {
  const { tunnel, tab, texts } = await behindTunnel(t, "loft");
  tunnel.atReply = () => {
    tunnel.isTaken = true;
    tunnel.cut();
  };
  await tab.say("dear diary");
  await eventually("the page has tried twice", () => tunnel.heard.split("/prove").length > 2);
  assert.doesNotMatch(tunnel.heard, /dear diary|Bearer/);
  tunnel.isTaken = false;
  await tab.say("and then");
  await tab.until("and then", "saved");
  assert.deepEqual(await texts(), ["dear diary", "and then"]);
});

test("a press whose connection breaks acts once", async (t) => {
  const { home, tunnel, tab } = await behindTunnel(t, "porch");
  await tab.go("page=groups");
  await tab.page.locator("input[name='change/found/profile/name']").fill("Choir");
  tunnel.atReply = () => tunnel.cut();
  await tab.press("Found the group");
  await tab.page.locator("#toast:popover-open, .draft[data-label*=Choir]").first().waitFor();
  const { groups } = await home.run("group", "list");
  assert.equal(groups.length, 2, "the diary, and one choir");
});

test("a press keeps its place behind a post that is on its way, and ahead of the next", async (t) => {
  const { home, group, tunnel, tab } = await behindTunnel(t, "cellar");
  const statuses = async () => {
    const { posts } = await home.run("read", group, "general");
    return posts.map((/** @type {{ status: string }} */ post) => post.status).join();
  };
  await tab.say("old");
  await tab.until("old", "saved");
  const file = { name: "big.bin", mimeType: "application/zip", buffer: randomBytes(5_000_000) };
  await tab.page.locator("#main [type=file]").setInputFiles([file]);
  tunnel.isThin = true;
  await tab.say("on its way");
  await tab.press("My data");
  await tab.page.getByLabel("Where").selectOption(group);
  await tab.press("Retract all my posts");
  await tab.page.locator("#confirm-yes").click();
  await eventually("what is up comes down", async () => (await statuses()) === "retracted");
  await tab.enter(group);
  await tab.say("afterwards");
  tunnel.isThin = false;
  await tab.until("afterwards", "saved");
  assert.equal(await statuses(), "retracted,retracted,available");
});
