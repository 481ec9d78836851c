// A page on a line that carries little.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, PATIENCE_MS } from "./harness/dev.js";
import { dev } from "./harness/scene.js";
import { behindTunnel, THIN_BYTES_PER_MS } from "./harness/tunnel.js";

test("on a thin line a retraction passes a file, whichever way that goes", async (t) => {
  const { home, group, tunnel, tab } = await behindTunnel(t, "shed");
  const file = { name: "big.bin", mimeType: "application/zip", buffer: randomBytes(5_000_000) };
  const statuses = async () => {
    const { posts } = await home.run("read", group, "general");
    return posts.map((/** @type {{ status: string }} */ post) => post.status).join();
  };
  /**
   * @param {string} text
   * @param {() => Promise<unknown>} transfer
   * @param {string} wanted The statuses of all posts, with the file still on its way.
   */
  const retractDuring = async (text, transfer, wanted) => {
    Object.assign(tunnel, { isThin: true, carried: 0 });
    await transfer();
    await eventually("the file is on its way", () => tunnel.carried > 100_000);
    await tab.use(text, "More");
    await tab.press("Retract");
    await tab.page.locator("#confirm-yes").click();
    await eventually("the post is retracted", async () => (await statuses()) === wanted);
    assert.ok(tunnel.carried < file.buffer.length);
    tunnel.isThin = false;
    await tab.dialog.waitFor({ state: "detached" });
  };
  for (const text of ["first slip", "second slip"]) await tab.say(text);
  await tab.until("second slip", "saved");

  await tab.page.locator("#main [type=file]").setInputFiles([file]);
  await retractDuring("first slip", () => tab.say("a big file"), "retracted,available");
  await tab.until("a big file", "saved");

  const saving = tab.page.waitForEvent("download", { timeout: 3 * PATIENCE_MS });
  saving.catch(() => {});
  const save = () => tab.page.locator(".file", { hasText: file.name }).click();
  await retractDuring("second slip", save, "retracted,retracted,available");
  assert.ok(readFileSync(await (await saving).path()).equals(file.buffer));
});

test("on a thin line a retraction passes more previews than a page has calls", async (t) => {
  const { home, group, tunnel, tab } = await behindTunnel(t, "gallery");
  await tab.go("page=data");
  await tab.sees("Retract everything");
  const path = join(dev.dir, "photo.png");
  for (let count = 0; count < 18; count++) {
    writeFileSync(path, randomBytes(300_000));
    await home.run("post", group, "general", "a photo", "--attach", path, "--keep-metadata");
  }
  await home.run("post", group, "general", "a slip");
  await tab.page.setViewportSize({ width: 1400, height: 8000 });
  Object.assign(tunnel, { isThin: true, carried: 0 });
  await tab.go(`group=${group}`);
  const awaited = tab.page.locator("#main .preview:empty");
  await eventually("all are on the page", async () => (await awaited.count()) === 18);
  tunnel.carried = 0;
  await eventually("they are on their way", () => tunnel.carried > 100_000);
  await tab.use("a slip", "More");
  await tab.press("Retract");
  await tab.page.locator("#confirm-yes").click();
  tunnel.carried = 0;
  await eventually("the post is retracted", async () => {
    const { posts } = await home.run("read", group, "general");
    return posts.at(-1).status === "retracted";
  });
  assert.ok(tunnel.carried < 30_000 * THIN_BYTES_PER_MS, `it waited for ${tunnel.carried} bytes`);
  tunnel.isThin = false;
  await eventually("all were in sight", async () => (await awaited.count()) === 0);
});

test("a page that is long in coming is not given up", async (t) => {
  const { home, group, tunnel, tab } = await behindTunnel(t, "attic");
  const texts = Array.from({ length: 40 }, (_, at) => `post ${at}. ${"tide ".repeat(760)}`);
  await tab.go("page=data");
  await tab.sees("Retract everything");
  await home.postAll(group, texts);
  const first = tunnel.paths.get("/live");
  Object.assign(tunnel, { isThin: true, bytesPerMs: 10 });
  await tab.go(`group=${group}`);
  await tab.post("post 39.").waitFor();
  assert.equal(tunnel.paths.get("/live"), first);
});
