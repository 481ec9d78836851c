// A page whose connections break, behind a tunnel of the test's own.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { launch } from "./harness/chromium.js";
import { eventually, PATIENCE_MS } from "./harness/dev.js";
import { dev } from "./harness/scene.js";
import { Tab } from "./harness/tab.js";

/** A file of 5 MB takes over three minutes. */
const THIN_BYTES_PER_MS = 32;

class Tunnel {
  /** @type {Set<import("node:net").Socket>} */
  sockets = new Set();
  /** The connections that pass nothing on any more. */
  silent = new WeakSet();
  /** What is done in place of passing on the next reply to a write. @type {(() => void) | undefined} */
  atReply;
  /** Whether a stranger takes new connections. */
  isTaken = false;
  /** All that the stranger was sent. */
  heard = "";
  /** Whether each connection passes only a little each second, as on a poor mobile link. */
  isThin = false;
  bytesPerMs = THIN_BYTES_PER_MS;
  /** The newest connection for each path. @type {Map<string, import("node:net").Socket>} */
  paths = new Map();
  /** How many bytes have gone either way. */
  carried = 0;

  /**
   * @param {import("node:net").Socket} source
   * @param {Buffer} bytes What has just been read from it.
   */
  pace(source, bytes) {
    this.carried += bytes.length;
    if (!this.isThin) return;
    source.pause();
    setTimeout(() => source.resume(), bytes.length / this.bytesPerMs);
  }

  /**
   * @param {import("node:net").Socket} near
   * @param {number} port
   */
  carry(near, port) {
    this.sockets.add(near.on("error", () => {}));
    if (this.isTaken) {
      near.on("data", (bytes) => {
        this.heard += bytes;
        near.write("HTTP/1.1 200 OK\r\ncontent-length: 2\r\nconnection: close\r\n\r\n{}");
      });
      return;
    }
    near.once("data", (bytes) => this.paths.set(`${bytes}`.split(" ")[1], near));
    const far = connect(port, "127.0.0.1").on("error", () => {});
    near.on("data", (bytes) => this.silent.has(near) || far.write(bytes));
    for (const end of [near, far]) end.on("data", (bytes) => this.pace(end, bytes));
    near.on("close", () => far.destroy());
    far.on("close", () => this.silent.has(near) || near.end());
    far.on("data", (bytes) => {
      const instead = /"edits\\?"/.test(`${bytes}`) && this.atReply;
      if (instead) {
        this.atReply = undefined;
        instead();
      } else if (!this.silent.has(near)) near.write(bytes);
    });
  }

  cut() {
    for (const socket of this.sockets) socket.destroy();
  }
}

/**
 * A new member's tab, whose every connection goes through a tunnel.
 * @param {import("node:test").TestContext} t
 * @param {string} name
 */
async function behindTunnel(t, name) {
  const [home, tunnel] = [await dev.addHome(name), new Tunnel()];
  const { group } = await home.run("group", "create", "Diary");
  const port = Number(home.contact().address.split(":")[1]);
  const server = createServer((near) => tunnel.carry(near, port));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const entry = /** @type {import("node:net").AddressInfo} */ (server.address()).port;
  const browser = await launch(`--host-resolver-rules=MAP *.hearth.localhost 127.0.0.1:${entry}`);
  t.after(() => browser.close());
  const tab = new Tab(await browser.newPage());
  tab.page.setDefaultTimeout(PATIENCE_MS);
  await tab.page.goto(`${(await home.run("web")).link}&group=${group}`);
  await tab.box.waitFor();
  const texts = async () => {
    const { posts } = await home.run("read", group, "general");
    return posts.map((/** @type {{ text: string }} */ post) => post.text);
  };
  return { home, group, tunnel, tab, texts };
}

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

test("a page whose connections fall silent makes new ones, and posts once", async (t) => {
  const { tunnel, tab, texts } = await behindTunnel(t, "barn");
  for (const socket of tunnel.sockets) tunnel.silent.add(socket);
  await tab.say("anyone there?");
  await tab.until("anyone there?", "saved");
  assert.deepEqual(await texts(), ["anyone there?"]);
});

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

for (const path of ["/live", "/calls"]) {
  test(`a page gives up ${path} if it alone falls silent`, async (t) => {
    const { tunnel, tab } = await behindTunnel(t, path.slice(1));
    const silent = tunnel.paths.get(path) ?? assert.fail();
    tunnel.silent.add(silent);
    await eventually("it dials again", async () => {
      // These keep the other socket busy.
      await tab.page.evaluate(
        'import("/app/api.js").then((it) => void it.call("whoami", {}).catch(() => {}))',
      );
      return tunnel.paths.get(path) !== silent;
    });
  });
}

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
