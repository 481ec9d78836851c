// A program that makes a page's requests itself, at the socket that a proxy forwards to.

import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { request } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";

/** @typedef {import("./dev.js").Json} Json */

export class Caller {
  #root = generateKeyPairSync("ed25519");
  token = "";

  /** @param {{ home: import("./dev.js").Cli, origin: string }} server */
  constructor(server) {
    this.server = server;
  }

  /**
   * Sends a request's head. What it returns sends the rest, and throws any refusal.
   * @param {string} path
   * @returns {Promise<(input: unknown) => Promise<Json>>}
   */
  async begin(path) {
    const { home, origin } = this.server;
    const headers = {
      host: new URL(origin).host,
      authorization: `Bearer ${this.token}`,
      "content-type": "application/json",
      expect: "100-continue",
    };
    const socketPath = join(home.home, "web.sock");
    const sent = request({ socketPath, path, method: "POST", headers, agent: false });
    const answered = once(sent, "response");
    const [early] = await Promise.race([once(sent, "continue"), answered]);
    return async (input) => {
      if (!early) sent.end(typeof input === "string" ? input : JSON.stringify(input));
      const [reply] = await answered;
      const output = /** @type {Json} */ (await json(reply));
      sent.destroy();
      if (reply.statusCode !== 200) throw new Error(`${reply.statusCode} ${output.message}`);
      return output;
    };
  }

  /**
   * @param {string} path
   * @param {unknown} input
   */
  async post(path, input = {}) {
    return (await this.begin(path))(input);
  }

  /** @param {string} link An invite. Trying again uses the same root key, as the page does. */
  async signUp(link) {
    const { proof, grant } = await this.#answer();
    const invite = new URL(link).hash.slice(1);
    this.token = (await this.post("/sign-up", { invite, name: "Wren", proof, grant })).token;
    return this;
  }

  /** Signs in as the recovery phrase would. */
  async signIn() {
    this.token = (await this.post("/sign-in/phrase", (await this.#answer()).proof)).token;
  }

  async #answer() {
    const { challenge, device } = await this.post("/challenge");
    /** @type {(text: string, more?: number[]) => number[]} */
    const signed = (text, more = []) => {
      const digest = createHash("sha256").update(text).update(Buffer.from(more)).digest();
      return [...sign(null, digest, this.#root.privateKey)];
    };
    const root = [...this.#root.publicKey.export({ type: "spki", format: "der" }).subarray(-32)];
    const signature = signed(`hearth.sign-in.1\0${this.server.origin}\0${challenge}`);
    return { proof: { challenge, root, signature }, grant: signed("hearth.grant.1\0", device) };
  }
}
