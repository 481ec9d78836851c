// The app works through the port of `hearth host`, from the two links that it prints.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { renameSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Cli, eventually, HEARTH } from "./harness/dev.js";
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
const state = join(dev.dir, "state");
const env = { ...process.env, HEARTH_ORDERS: join(dev.dir, "orders"), XDG_STATE_HOME: state };
writeFileSync(pem, PEM);

/** @param {(links: string[]) => Promise<void>} story It is given the links that were printed. */
async function whileHosting(story) {
  const tls = [`--tls-certificate=${pem}`, `--tls-key=${pem}`];
  const words = ["host", `localhost:${port}`, `--dir=${folder}`, `--listen=${ip}:7443`, node];
  const host = spawn(HEARTH, [...words, ...tls], { env, stdio: ["ignore", "pipe", "ignore"] });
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

test("after a restore of the groups, a member who is still signed in is told what they wait for", async () => {
  const [backup, old] = [join(dev.dir, "later-groups"), join(dev.dir, "later-old")];
  const config = `--config=${join(folder, "node-1/config.toml")}`;
  const owner = new Cli(join(folder, "home"));
  /** @type {Awaited<ReturnType<typeof signUp>> | undefined} */
  let wren;
  let [group, did] = ["", ""];
  for (const it of [folder, state]) rmSync(it, { recursive: true, force: true });
  await whileHosting(async ([, , invite]) => {
    wren = await signUp(invite, "Wren");
    await send(wren.tab, "hello, all");
    await wren.tab.until("hello, all", "saved");
    group = (await owner.run("group", "list")).groups[0].group;
    did = (await owner.run("account", "list")).members[1].did;
    // The seal waits for a moderator who has only a browser.
    await owner.run("role", "create", group, "moderator", "--rank=10", "--permissions=ban");
    await owner.run("role", "give", group, "moderator", did);
    await operate("backup", backup, config);
  });
  renameSync(folder, old);
  const key = `--host-key=${join(old, "authority/host.key")}`;
  await operate("restore", backup, "--real", key, `--dir=${folder}`, node);
  for (const name of ["home", "community.json"]) renameSync(join(old, name), join(folder, name));
  await whileHosting(async () => {
    const { tab, phrase } = wren ?? assert.fail();
    await tab.page.reload();
    await tab.sees("sign in again with your recovery phrase");
    await tab.loses("Try to join");
    await tab.go("page=data");
    await tab.page.locator("#sign-out").dispatchEvent("click");
    await tab.page.locator("#confirm-yes").click();
    await tab.fill("Recovery phrase", phrase);
    await tab.press("Use the phrase");
    await tab.page.locator("#main").waitFor();
    await tab.go(`group=${group}`);
    // That sign-in was their report, so the operator waives nobody.
    await tab.sees("hello, all");
  });
});
