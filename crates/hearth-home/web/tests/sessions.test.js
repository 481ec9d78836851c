// What a program gets that takes the port of a stopped personal server.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { chmodSync, mkdirSync } from "node:fs";
import { createServer } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { eventually, HEARTH } from "./harness/dev.js";
import { behindProxy } from "./harness/proxy.js";
import { dev, open, signIn } from "./harness/scene.js";
import { Tab } from "./harness/tab.js";

/** A service worker that takes over its origin's pages, and tells them all that they fetch. */
const WORKER = `
  onactivate = (event) => event.waitUntil(clients.claim());
  onfetch = ({ request }) =>
    new BroadcastChannel("seen").postMessage(request.url + " " + request.headers.get("authorization"));
`;

/** A server of the test's, on the port of one that the test has stopped. It notes all that it is sent. */
class Impostor {
  heard = "";
  sockets = 0;
  /** Where it passes sockets on to, if anywhere. */
  relay = "";
  #server = createServer((request, reply) => {
    this.heard += `${request.url} ${request.headers.authorization} `;
    request.on("data", (text) => {
      this.heard += text;
    });
    reply.setHeader("content-type", request.url === "/worker.js" ? "text/javascript" : "text/html");
    request.on("end", () => reply.end(request.url === "/worker.js" ? WORKER : "<p>not Hearth"));
  });
  /** @type {import("node:net").Socket[]} */
  #connections = [];

  /** @param {string} address */
  static async at(address) {
    const impostor = new Impostor();
    impostor.#server.on("connection", (socket) => impostor.#connections.push(socket));
    impostor.#server.on("upgrade", (request, socket) => impostor.#upgrade(request, socket));
    await once(impostor.#server.listen(Number(address.split(":")[1]), "127.0.0.1"), "listening");
    return impostor;
  }

  /**
   * @param {import("node:http").IncomingMessage} request
   * @param {import("node:stream").Duplex} socket
   */
  #upgrade({ url, headers }, socket) {
    this.sockets += 1;
    this.heard += `${url} `;
    socket.on("error", () => {});
    if (this.relay) {
      const passed = { ...headers, host: this.relay, origin: `http://${this.relay}` };
      const lines = Object.entries(passed).map(([name, value]) => `${name}: ${value}\r\n`);
      const real = connect(Number(this.relay.split(":")[1]), "127.0.0.1").on("error", () => {});
      real.write(`GET ${url} HTTP/1.1\r\n${lines.join("")}\r\n`);
      return void socket.pipe(real).pipe(socket);
    }
    const key = `${headers["sec-websocket-key"]}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`;
    const accept = `sec-websocket-accept: ${createHash("sha1").update(key).digest("base64")}`;
    socket.write(
      `HTTP/1.1 101 OK\r\nupgrade: websocket\r\nconnection: upgrade\r\n${accept}\r\n\r\n`,
    );
    socket.once("data", () => {
      const page = JSON.stringify({ ask: 1, title: "", address: "", html: "<p>not Hearth" });
      socket.end(Buffer.concat([Buffer.from([0x81, page.length]), Buffer.from(page)]));
    });
  }

  async stop() {
    for (const socket of this.#connections) socket.destroy();
    await once(this.#server.close(), "close");
  }
}

test("a page that is loaded from an impostor finds no token or link that works", async () => {
  const home = await dev.addHome("desk");
  const [tab, { link }, { address }] = [await signIn(home), await home.run("web"), home.contact()];
  await dev.kill("desk");
  const impostor = await Impostor.at(address);
  await tab.page.reload();
  await tab.sees("not Hearth");
  const found = await tab.page.evaluate(() =>
    [localStorage, sessionStorage].flatMap(Object.values),
  );
  await impostor.stop();
  await dev.restart("desk");

  assert.equal(home.contact().address, address);
  assert.equal(found.length, 1);
  const tries = [
    ...found.flatMap((token) => [
      ["/api/export", token, "{}"],
      ["/ticket", token, ""],
    ]),
    ["/sign-in", "", link.split("key=")[1]],
  ];
  for (const [path, token, body] of tries) {
    const request = { method: "POST", headers: { authorization: `Bearer ${token}` }, body };
    assert.equal((await fetch(`http://${address}${path}`, request)).status, 401, path);
  }
  await tab.page.reload();
  await tab.sees("Sign in to Hearth");
});

/**
 * Loads a page from an impostor, which leaves a service worker and stays open.
 * @param {import("./harness/tab.js").Tab} tab One of the same browser.
 * @param {string} origin
 * @returns {Promise<() => Promise<string>>} What gives all that the page has seen and can read.
 */
async function lurk(tab, origin) {
  const page = await tab.page.context().newPage();
  await page.goto(origin);
  const seen = await page.evaluateHandle(async () => {
    const seen = /** @type {string[]} */ ([]);
    addEventListener("storage", ({ newValue }) => newValue && seen.push(`Bearer ${newValue}`));
    new BroadcastChannel("seen").onmessage = ({ data }) => seen.push(data);
    await navigator.serviceWorker.register("/worker.js");
    await navigator.serviceWorker.ready;
    return seen;
  });
  return () => seen.evaluate((seen) => seen.join(" "));
}

test("what an impostor leaves in the browser sees nothing of the next run", async () => {
  const home = await dev.addHome("attic");
  const { group } = await home.run("group", "create", "Diary");
  const [tab, { address }] = [await signIn(home), home.contact()];
  await tab.enter(group);
  await dev.kill("attic");
  await tab.lost.waitFor();
  const impostor = await Impostor.at(address);
  const origins = new Set([new URL(tab.page.url()).origin, `http://${address}`]);
  const lurkers = await Promise.all([...origins].map((origin) => lurk(tab, origin)));
  await tab.page.waitForFunction(() => navigator.serviceWorker.controller);
  await tab.page.evaluate(() => sessionStorage.clear());
  await impostor.stop();
  await dev.restart("attic");
  assert.equal(home.contact().address, address);

  await tab.lost.waitFor({ state: "hidden" });
  await tab.say("from the tab that stayed open");
  await tab.until("from the tab that stayed open", "saved");
  const stored = await tab.page.evaluate(() => Object.keys(sessionStorage));
  await tab.page.reload();
  await tab.until("from the tab that stayed open", "saved");
  const fresh = new Tab(await tab.page.context().newPage());
  await fresh.page.goto(`${(await home.run("web")).link}&group=${group}`);
  await fresh.say("from a new sign-in");
  await fresh.until("from a new sign-in", "saved");

  const seen = (await Promise.all(lurkers.map((lurker) => lurker()))).join(" ");
  assert.match(seen, /\/ null|\/#group/, "the worker does see the reload");
  assert.doesNotMatch(seen, /Bearer|key=/);
  assert.deepEqual(stored, []);
});

test("what an impostor leaves at a fixed address sees no sign-in through a tunnel", async () => {
  const home = await dev.addHome("loft");
  const [tab, { address }] = [await signIn(home), home.contact()];
  const port = address.split(":")[1];
  await dev.kill("loft");
  const impostor = await Impostor.at(address);
  const origins = [`http://${address}`, `http://localhost:${port}`, new URL(tab.page.url()).origin];
  const lurkers = await Promise.all(origins.map((origin) => lurk(tab, origin)));
  await impostor.stop();
  await dev.restart("loft");

  // A tunnel has only this one port.
  const [page, ports] = [await tab.page.context().newPage(), new Set()];
  page.on("request", (request) => ports.add(new URL(request.url()).port));
  await page.goto((await home.run("web", "--tunnel")).tunnel_link);
  await page.locator("#main").waitFor();
  assert.deepEqual([...ports], [port]);
  await page.goto(`http://${address}/`);
  await eventually("a worker sees a visit", async () => (await lurkers[0]()).includes(address));
  for (const lurker of lurkers) assert.doesNotMatch(await lurker(), /Bearer|key=/);
});

test("no link works at a fixed address, so nobody learns to open one there", async () => {
  const { hash } = new URL((await dev.a.run("web")).link);
  const tab = await open(`http://${dev.a.contact().address}/${hash}`);
  assert.ok(await tab.page.locator("#signed-out").isVisible());
});

test("an impostor gets no page to a proxy's origin, where a browser stays signed in", async () => {
  const { home, origin } = await behindProxy("porch");
  const [tab, { address }] = [await signIn(home), home.contact()];
  await dev.kill("porch");
  const impostor = await Impostor.at(address);
  const context = tab.page.context();
  await tab.page.close();
  await assert.rejects((await context.newPage()).goto(origin));
  await impostor.stop();
  assert.equal(impostor.heard, "");

  await dev.restart("porch");
  const again = new Tab(await context.newPage());
  await again.page.route("**/ticket", (route) => route.fulfill({ status: 502 }), { times: 1 });
  await again.page.goto(origin);
  await again.page.locator("#main").waitFor();
  await home.run("web", "--sign-out");
  await again.sees("Sign in to Hearth");
});

test("a proxy's socket is refused in a folder where anyone could take its name", async () => {
  const folder = join(dev.dir, "commons");
  mkdirSync(folder);
  chmodSync(folder, 0o1777);
  const options = ["--web-origin=https://me.test", `--proxy-socket=${folder}/web.sock`];
  const started = promisify(execFile)(HEARTH, ["home", "--home", `${folder}/home`, ...options]);
  await assert.rejects(started, { stderr: /anyone can write in/ });
});

test("a server shares no port with a program that has it on the other loopback address", async (t) => {
  const home = await dev.addHome("cellar");
  const { address } = home.contact();
  await dev.kill("cellar");
  const neighbour = createServer().listen(Number(address.split(":")[1]), "::1");
  if (!(await once(neighbour, "listening").catch(() => false))) return t.skip("no IPv6");
  await dev.restart("cellar");
  neighbour.close();
  assert.notEqual(home.contact().address, address);
});

test("servers on other loopback addresses share a port, and their pages outlast a restart", async () => {
  const port = dev.process("home-a").address.split(":")[1];
  const home = await dev.addHome("annex", `--listen=127.0.0.2:${port}`);
  const { group } = await home.run("group", "create", "Diary");
  const tab = await signIn(home);
  await tab.enter(group);
  await dev.kill("annex");
  await tab.lost.waitFor();
  await dev.restart("annex");
  await tab.lost.waitFor({ state: "hidden" });
  await tab.say("still here");
  await tab.until("still here", "saved");
});

test("an open page tells an impostor nothing, shows nothing of it, and goes on afterwards", async () => {
  const home = await dev.addHome("shed");
  const { group } = await home.run("group", "create", "Diary");
  const [tab, { address }] = [await signIn(home), home.contact()];
  await tab.enter(group);
  await dev.kill("shed");
  await tab.lost.waitFor();
  const impostor = await Impostor.at(address);
  try {
    await tab.say("dear diary");
    await eventually("the page has tried twice", () => impostor.sockets >= 2);
    // The port is taken, so the real server gets another, and can be asked for its proof there.
    await dev.restart("shed");
    [impostor.relay, impostor.sockets] = [home.contact().address, 0];
    assert.notEqual(impostor.relay, address);
    await eventually("the page has tried twice more", () => impostor.sockets >= 2);
    // The browser fetches the tab's icon when it likes, with no token.
    assert.match(impostor.heard.replaceAll("/icon.svg undefined ", ""), /^(\/prove )+$/);
    assert.ok(await tab.lost.isVisible());
    assert.doesNotMatch(await tab.page.content(), /not Hearth/);
  } finally {
    await impostor.stop();
  }

  await dev.kill("shed");
  await dev.restart("shed", [...dev.process("shed").command, `--listen=${address}`]);
  await tab.lost.waitFor({ state: "hidden" });
  await tab.box.press("Enter");
  await tab.until("dear diary", "saved");
  await tab.page.reload();
  await tab.until("dear diary", "saved");
});
