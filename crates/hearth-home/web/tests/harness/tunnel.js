// A tunnel of the tests' own, whose connections can be cut, silenced or made thin.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { launch } from "./chromium.js";
import { PATIENCE_MS } from "./dev.js";
import { dev } from "./scene.js";
import { Tab } from "./tab.js";

/** A file of 5 MB takes over three minutes. */
export const THIN_BYTES_PER_MS = 32;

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
export async function behindTunnel(t, name) {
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
