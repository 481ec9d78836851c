// A push service of the tests' own, on loopback. It also holds the browser's keys, and so reads each notice.

import assert from "node:assert/strict";
import { createDecipheriv, createECDH, hkdfSync, randomBytes, verify } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { eventually } from "./dev.js";
import { PEM } from "./proxy.js";
import { dev } from "./scene.js";

// The personal servers that start from now on trust the service's certificate.
process.env.SSL_CERT_FILE = join(dev.dir, "roots.pem");
writeFileSync(process.env.SSL_CERT_FILE, PEM);

export class PushService {
  #keys = createECDH("prime256v1");
  #public = this.#keys.generateKeys();
  #auth = randomBytes(16);
  /** The key that the browser was told to expect. */
  #sender = "";
  /** What has come, and has not been taken. @type {{ authorization?: string, body: Buffer }[]} */
  requests = [];
  origin = "";
  /** What it answers a well-formed request with. */
  status = 201;
  /** The headers of its answers. @type {Record<string, string>} */
  headers = {};
  /** When each request came. @type {number[]} */
  times = [];

  static async start() {
    const service = new PushService();
    const server = createServer({ key: PEM, cert: PEM }, async (request, reply) => {
      const { authorization, ttl, "content-encoding": encoding } = request.headers;
      const [body, isGood] = [await buffer(request), ttl && encoding === "aes128gcm"];
      if (isGood) service.requests.push({ authorization, body });
      service.times.push(Date.now());
      reply.writeHead(isGood ? service.status : 400, service.headers).end();
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    return Object.assign(service, { origin: `https://127.0.0.1:${port}` });
  }

  /**
   * Presses the button for notifications. The browser subscribes here, and not at its maker's service.
   * @param {import("./tab.js").Tab} tab
   */
  async subscribe(tab) {
    const keys = {
      p256dh: this.#public.toString("base64url"),
      auth: this.#auth.toString("base64url"),
    };
    await tab.page.context().grantPermissions(["notifications"]);
    await tab.go("page=data");
    this.#sender = (await tab.page.locator("#push-on").getAttribute("data-sender")) ?? "";
    await tab.page.evaluate(
      (made) =>
        void Object.assign(PushManager.prototype, {
          subscribe: () => ({ toJSON: () => made }),
          getSubscription: () => null,
        }),
      { endpoint: `${this.origin}/a-phone`, keys },
    );
    await tab.press("Notify me here");
  }

  /** The text of the next notice, which the expected sender must have signed. */
  async next() {
    await eventually("a notice comes", () => this.requests.length);
    const [{ authorization = "", body }] = this.requests.splice(0, 1);
    const [, head, claims, signature, key] =
      /^vapid t=(.+)\.(.+)\.(.+), k=(.+)$/.exec(authorization) ?? [];
    const bytes = (/** @type {string} */ text) => Buffer.from(text, "base64url");
    const [x, y] = [1, 33].map((at) => bytes(key).toString("base64url", at, at + 32));
    const signer = /** @type {const} */ ({
      key: { kty: "EC", crv: "P-256", x, y },
      format: "jwk",
      dsaEncoding: "ieee-p1363",
    });
    assert.ok(verify("sha256", Buffer.from(`${head}.${claims}`), signer, bytes(signature)));
    assert.deepEqual([key, JSON.parse(`${bytes(claims)}`).aud], [this.#sender, this.origin]);

    const [salt, theirs] = [body.subarray(0, 16), body.subarray(21, 86)];
    const info = Buffer.concat([Buffer.from("WebPush: info\0"), this.#public, theirs]);
    const mixed = Buffer.from(
      hkdfSync("sha256", this.#keys.computeSecret(theirs), this.#auth, info, 32),
    );
    /** @type {(name: string, size: number) => Buffer} */
    const derive = (name, size) =>
      Buffer.from(hkdfSync("sha256", mixed, salt, `Content-Encoding: ${name}\0`, size));
    const cipher = createDecipheriv("aes-128-gcm", derive("aes128gcm", 16), derive("nonce", 12));
    cipher.setAuthTag(body.subarray(-16));
    return `${Buffer.concat([cipher.update(body.subarray(86, -16)), cipher.final()]).subarray(0, -1)}`;
  }
}
