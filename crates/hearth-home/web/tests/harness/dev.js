// A running `hearth dev`, whose processes can be killed, restarted and cut off.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** How long anything may take. No test asserts a speed. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 60_000);
export const HEARTH = process.env.HEARTH ?? "../../../target/debug/hearth";

/** @typedef {{ name: string, pid: number, address: string, dir: string, command: string[] }} Process */
/** @typedef {ReturnType<typeof JSON.parse>} Json */

/**
 * @param {string} what
 * @param {() => unknown} holds
 */
export async function eventually(what, holds) {
  for (const began = Date.now(); !(await holds()); await sleep(40)) {
    assert.ok(Date.now() - began < PATIENCE_MS, `never happened: ${what}`);
  }
}

/** One member's command line. */
export class Cli {
  input = "";

  /**
   * @param {string} home
   * @param {string[]} options
   */
  constructor(home, options = []) {
    this.home = home;
    this.options = options;
  }

  /**
   * Runs a command that must succeed, or a write that must be saved.
   * @param {string[]} args
   * @returns {Promise<Json>}
   */
  async run(...args) {
    const wait = args.includes("--wait") ? [] : ["--wait", "60"];
    const options = ["--home", this.home, "--json", ...wait, ...this.options];
    const running = promisify(execFile)(HEARTH, [...options, ...args]);
    if (this.input) running.child.stdin?.end(this.input);
    return JSON.parse((await running).stdout);
  }

  /** @param {string} input What the next command reads. */
  given(input) {
    return Object.assign(new Cli(this.home, this.options), { input });
  }

  /** @returns {{ address: string, token: string }} */
  contact() {
    return JSON.parse(readFileSync(join(this.home, "api.json"), "utf8"));
  }

  /** @param {string} name Another member of the same personal server. */
  async housemate(name) {
    await this.run("account", "add", name);
    return new Cli(this.home, ["--as", name]);
  }

  /**
   * Queues posts to "general" through the local API, which is quicker than a command for each.
   * @param {string} group
   * @param {string[]} texts
   * @param {string} [parent] The post that they answer.
   */
  queueAll(group, texts, parent) {
    const posts = texts.map((text) => ({ post: { channel: "general", text, parent } }));
    return this.writeAll(group, posts);
  }

  /**
   * The same for any changes.
   * @param {string} group
   * @param {unknown[]} changes
   */
  async writeAll(group, changes) {
    const { address, token } = this.contact();
    for (const change of changes) {
      const body = JSON.stringify({ group, change });
      const request = { method: "POST", headers: { authorization: `Bearer ${token}` }, body };
      assert.ok((await (await fetch(`http://${address}/api/write`, request)).json()).edits);
    }
  }

  /**
   * The same, and waits until they are saved.
   * @param {string} group
   * @param {string[]} texts
   */
  async postAll(group, texts) {
    await this.queueAll(group, texts);
    await this.run("flush");
  }
}

export class Dev {
  dir = mkdtempSync(join(tmpdir(), "hearth-web-"));
  a = new Cli(join(this.dir, "home-a"));
  b = new Cli(join(this.dir, "home-b"));
  /** What `hearth dev` printed. */
  said = "";
  /** @type {Process[]} */
  processes = [];
  #supervisor = spawn(HEARTH, ["dev", "--dir", this.dir], { stdio: ["ignore", "pipe", "ignore"] });
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];
  /** An address of ours that hangs up on everyone. */
  #deadEnd = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");

  static async start() {
    const dev = new Dev();
    dev.#supervisor.stdout.on("data", (text) => {
      dev.said += text;
    });
    await eventually("dev is ready", () => dev.said.includes("Ctrl-C"));
    dev.processes = JSON.parse(readFileSync(join(dev.dir, "dev.json"), "utf8")).processes;
    return dev;
  }

  /** @param {string} name */
  process(name) {
    return this.processes.find((it) => it.name === name) ?? assert.fail(`no process ${name}`);
  }

  /** @param {string} name */
  async kill(name) {
    const { pid } = this.process(name);
    process.kill(pid, "SIGKILL");
    await eventually(`${name} is gone`, () => {
      try {
        return !process.kill(pid, 0);
      } catch {
        return true;
      }
    });
  }

  /**
   * @param {string} name
   * @param {string[]} command
   */
  async restart(name, [program, ...args] = this.process(name).command) {
    const child = spawn(program, args, { stdio: "ignore" });
    this.#children.push(child);
    const listed = Object.assign(this.process(name), { pid: child.pid });
    if (name.startsWith("node")) return;
    await eventually(`${name} answers`, () =>
      new Cli(listed.dir).run("account", "list").catch(() => false),
    );
  }

  /**
   * Starts one more personal server, with no member yet.
   * @param {string} name
   * @param {string[]} options
   */
  addHome(name, ...options) {
    return this.addHostlessHome(name, `--server=${this.process("node-1").address}`, ...options);
  }

  /**
   * The same, but it is told of no host.
   * @param {string} name
   * @param {string[]} options
   */
  async addHostlessHome(name, ...options) {
    const dir = join(this.dir, name);
    const command = [HEARTH, "home", "--home", dir, ...options];
    this.processes.push({ name, pid: 0, address: "", dir, command });
    await this.restart(name);
    return new Cli(dir);
  }

  /** @param {string} name The command that starts this personal server where it can reach no node. */
  offline(name) {
    const { port } = /** @type {import("node:net").AddressInfo} */ (this.#deadEnd.address());
    const command = this.process(name).command.filter((word) => !word.startsWith("--server="));
    return [...command, `--server=127.0.0.1:${port}`];
  }

  /** @param {string} name A personal server, which is restarted so. */
  async goOffline(name) {
    await this.kill(name);
    await this.restart(name, this.offline(name));
  }

  /** @param {string} name */
  async goOnline(name) {
    await this.kill(name);
    await this.restart(name);
  }

  async stop() {
    const running = [...this.#children, this.#supervisor].filter(
      (child) => child.exitCode === null && child.signalCode === null,
    );
    for (const child of running) child.kill(child === this.#supervisor ? "SIGINT" : "SIGKILL");
    await Promise.all(running.map((child) => once(child, "exit")));
    this.#deadEnd.close();
    rmSync(this.dir, { recursive: true });
  }
}

/**
 * The files under a folder whose raw bytes hold a text, in UTF-8 or UTF-16.
 * @param {string} folder
 * @param {string} text
 */
export function filesHolding(folder, text) {
  return readdirSync(folder, { recursive: true, encoding: "utf8" }).filter((path) => {
    try {
      const bytes = readFileSync(join(folder, path));
      return bytes.includes(text) || bytes.includes(Buffer.from(text, "utf16le"));
    } catch {
      return false;
    }
  });
}
