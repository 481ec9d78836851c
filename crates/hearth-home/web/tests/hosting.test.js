// The app works through the port of `hearth host`, from the two links that it prints.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { renameSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { eventually, HEARTH } from "./harness/dev.js";
import { send, signUp } from "./harness/newcomer.js";
import { PEM } from "./harness/proxy.js";
import { dev, open } from "./harness/scene.js";

// No other test has this loopback address, so its ports are free. Browsers come by way of a port that is ours.
const ip = `127.${randomInt(1, 255)}.${randomInt(1, 255)}.${randomInt(1, 255)}`;
const router = createServer((near) => {
  const far = connect(7443, ip);
  near.on("error", () => far.destroy()).pipe(far);
  far.on("error", () => near.destroy()).pipe(near);
});
await once(router.listen(0, "127.0.0.1").unref(), "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (router.address());
const [pem, folder] = [join(dev.dir, "host.pem"), join(dev.dir, "community")];
const node = `--node=${ip}:7700,${ip}:7701,${ip}:7702`;
writeFileSync(pem, PEM);

/** @param {(links: string[]) => Promise<void>} story It is given the links that were printed. */
async function whileHosting(story) {
  const tls = [`--tls-certificate=${pem}`, `--tls-key=${pem}`];
  const words = ["host", `localhost:${port}`, `--dir=${folder}`, `--listen=${ip}:7443`, node];
  const host = spawn(HEARTH, [...words, ...tls], { stdio: ["ignore", "pipe", "ignore"] });
  const ended = once(host, "exit");
  try {
    let said = "";
    host.stdout.on("data", (text) => {
      said += text;
    });
    await eventually("it is ready", () => said.includes("prints a new link"));
    await story(said.match(/https:\S+/g) ?? assert.fail(said));
  } finally {
    host.kill();
    await ended;
  }
}

/** @param {string[]} words Those of `hearth cluster`. */
function operate(...words) {
  const env = { ...process.env, HEARTH_ORDERS: join(dev.dir, "orders") };
  return promisify(execFile)(HEARTH, ["cluster", ...words], { env });
}

test("a newcomer posts, and after a restore of the groups their phrase lets them read again", async () => {
  const [backup, old] = [join(dev.dir, "groups"), join(dev.dir, "old")];
  let phrase = "";
  await whileHosting(async ([, link, invite]) => {
    const owner = await open(link);
    await owner.box.waitFor();
    const newcomer = await signUp(invite, "Wren");
    await send(newcomer.tab, "hello, all");
    await owner.sees("hello, all");
    phrase = newcomer.phrase;
    await operate("backup", backup, `--config=${join(folder, "node-1/config.toml")}`);
  });
  renameSync(folder, old);
  const key = `--host-key=${join(old, "authority/host.key")}`;
  await operate("restore", backup, "--real", key, `--dir=${folder}`, node);
  for (const name of ["home", "community.json"]) renameSync(join(old, name), join(folder, name));
  await whileHosting(async ([origin]) => {
    const tab = await open(origin);
    await tab.fill("Recovery phrase", phrase);
    await tab.press("Use the phrase");
    await tab.box.waitFor();
    await tab.sees("hello, all");
  });
});
