// A page whose connections break, behind a tunnel of the test's own.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { launch } from "./harness/chromium.js";
import { eventually, PATIENCE_MS } from "./harness/dev.js";
import { dev } from "./harness/scene.js";
import { Tab } from "./harness/tab.js";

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
    const far = connect(port, "127.0.0.1").on("error", () => {});
    near.on("data", (bytes) => this.silent.has(near) || far.write(bytes));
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
  return { home, tunnel, tab, texts };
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
