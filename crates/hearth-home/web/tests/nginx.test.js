// A personal server behind a real nginx, with the manual's own block.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { request } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { eventually } from "./harness/dev.js";
import { behindProxy } from "./harness/proxy.js";
import { dev, signIn } from "./harness/scene.js";

// The tests' own proxy ends TLS, and nginx stands between that and the server.
const [socketPath, inner, config, pid] = ["hall/web.sock", "inner.sock", "nginx.conf", "pid"].map(
  (name) => join(dev.dir, name),
);
const { home, origin } = await behindProxy("hall", `--proxy-socket=${inner}`);
const manual = readFileSync("../../../docs/web-app.md", "utf8");
const [block] = /location \/ \{.*?\}/s.exec(manual) ?? assert.fail("the manual has no block");
const folders = ["client_body", "proxy", "fastcgi", "scgi", "uwsgi"];
writeFileSync(
  config,
  `daemon off; master_process off; pid ${pid}; events {}
  http {
    access_log off;
    ${folders.map((it) => `${it}_temp_path ${join(dev.dir, it)};`).join(" ")}
    server { listen unix:${socketPath}; ${block.replace("/srv/hearth/web.sock", inner)} }
  }`,
);
const env = { PATH: `${process.env.PATH}:/usr/sbin` };
const nginx = spawn("nginx", ["-e", "stderr", "-c", config], { env, stdio: "ignore" });
nginx.unref();
after(() => void nginx.kill("SIGKILL"));
await eventually("nginx listens", () => existsSync(pid));
const { group } = await home.run("group", "create", "Choir");
const { token } = await home.run("token", "create", "bot");

/**
 * @param {string} method
 * @param {unknown} input
 */
function callAsBot(method, input) {
  const headers = { host: new URL(origin).host, authorization: `Bearer ${token}` };
  const options = { socketPath, path: `/api/${method}`, method: "POST", headers, agent: false };
  return request(options).end(JSON.stringify(input));
}

test("a bot hears of what a browser posts", async () => {
  let heard = "";
  const stream = callAsBot("follow", { group }).on("response", (reply) =>
    reply.on("data", (bytes) => {
      heard += bytes;
    }),
  );
  await eventually("the stream begins", () => heard);
  const tab = await signIn(home);
  await tab.enter(group);
  await tab.say("hello, bot");
  await eventually("the bot hears it", () => heard.includes("hello, bot"));
  stream.destroy();
});

test("a bot attaches as large a file as a post holds", async () => {
  const $bytes = Buffer.concat([Buffer.from("%PDF"), randomBytes(5_000_000)]).toString("base64");
  const files = [{ name: "minutes.pdf", type: "application/pdf", bytes: { $bytes } }];
  const change = { post: { channel: "general", text: "the minutes", files } };
  const [reply] = await once(callAsBot("write", { group, change }), "response");
  assert.equal(reply.statusCode, 200);
  await json(reply);
  await home.run("flush");
  assert.equal((await home.run("read", group)).posts.at(-1).text, "the minutes");
});
