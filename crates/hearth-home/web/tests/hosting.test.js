// The app works through the port of `hearth host`, from the two links that it prints.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, HEARTH } from "./harness/dev.js";
import { send, signUp } from "./harness/newcomer.js";
import { PEM } from "./harness/proxy.js";
import { dev, open } from "./harness/scene.js";

test("the owner sees a newcomer's first post", async () => {
  // No other test has this loopback address, so its ports are free. Browsers come by way of a port that is ours.
  const ip = `127.${randomInt(1, 255)}.${randomInt(1, 255)}.${randomInt(1, 255)}`;
  const router = createServer((near) => {
    const far = connect(7443, ip);
    near.on("error", () => far.destroy()).pipe(far);
    far.on("error", () => near.destroy()).pipe(near);
  });
  await once(router.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (router.address());
  const pem = join(dev.dir, "host.pem");
  writeFileSync(pem, PEM);
  const options = [
    `--dir=${join(dev.dir, "community")}`,
    `--listen=${ip}:7443`,
    `--node=${ip}:7700,${ip}:7701,${ip}:7702`,
    `--tls-certificate=${pem}`,
    `--tls-key=${pem}`,
  ];
  const host = spawn(HEARTH, ["host", `localhost:${port}`, ...options], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  const ended = once(host, "exit");
  try {
    let said = "";
    host.stdout.on("data", (text) => {
      said += text;
    });
    await eventually("it is ready", () => said.includes("prints a new link"));
    const [, link, invite] = said.match(/https:\S+/g) ?? assert.fail(said);
    const owner = await open(link);
    await owner.box.waitFor();
    const { tab } = await signUp(invite, "Wren");
    await send(tab, "hello, all");
    await owner.sees("hello, all");
  } finally {
    host.kill();
    await ended;
  }
});
