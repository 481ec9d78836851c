// What ends by itself: a session, and a subscription to notices.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openHouse } from "./harness/newcomer.js";
import { PushService } from "./harness/pushes.js";
import { dev, signIn } from "./harness/scene.js";

const LOOPBACK = ["--peer-network=127.0.0.0/8"];

/**
 * Restarts a personal server on a clock of its own.
 * @param {string} name
 * @returns {Promise<(days: number) => void>} What sets that clock ahead of the true time.
 */
async function fitClock(name) {
  const [library, dial] = [join(dev.dir, `${name}.so`), join(dev.dir, `${name}.clock`)];
  execFileSync("cc", ["-shared", "-fPIC", "../../hearth/tests/e2e/clock.c", "-ldl", "-o", library]);
  writeFileSync(dial, BigInt64Array.of(0n));
  dev.process(name).command.unshift("env", `LD_PRELOAD=${library}`, `CLOCK_SHIFT=${dial}`);
  await dev.goOnline(name);
  return (days) => writeFileSync(dial, BigInt64Array.of(BigInt(days * 86_400)), { flag: "r+" });
}

test("a session ends 30 days after the app was last loaded, and leaves nothing on its page", async () => {
  const { home, group } = await openHouse("hall");
  const setDay = await fitClock("hall");
  const [idle, used] = [await signIn(home), await signIn(home)];
  await idle.enter(group);
  await idle.box.fill("a private draft");
  setDay(29);
  await used.page.reload();
  await used.box.waitFor();
  assert.equal(await idle.box.inputValue(), "a private draft");

  setDay(31);
  await idle.sees("Sign in to Hearth");
  assert.doesNotMatch(await idle.page.content(), /a private draft|Choir/);
  setDay(58);
  await used.press("My data");
  await used.sees("Signing in");
  const address = used.page.url();
  await used.page.goto("about:blank");
  setDay(60);
  await used.page.goto(address);
  await used.sees("Sign in to Hearth");
});

test("a browser whose session has run out is notified no more", async () => {
  const { home, group, invite } = await openHouse("barn", [], LOOPBACK);
  await dev.b.run("join", await invite());
  const setDay = await fitClock("barn");
  const services = [await PushService.start(), await PushService.start()];
  for (const [at, service] of services.entries()) {
    setDay(20 * at);
    const tab = await signIn(home);
    await service.subscribe(tab);
    await tab.sees("Stop notifying me here");
    await tab.page.close();
  }
  setDay(31);
  for (const text of ["@Olive hello", "@Olive again"]) {
    await dev.b.run("post", group, "general", text);
    await services[1].next();
  }
  assert.deepEqual(services[0].requests, []);
});

test("a subscription that has expired is shown as off, and can be made anew", async () => {
  const { home, group, invite } = await openHouse("mill", [], LOOPBACK);
  await dev.b.run("join", await invite());
  const olive = await signIn(home);
  for (const status of [404, 410, 201]) {
    const service = await PushService.start();
    await service.subscribe(olive);
    await olive.sees("Stop notifying me here");
    service.status = status;
    await dev.b.run("post", group, "general", "@Olive hello");
    await service.next();
    await olive.sees(status === 201 ? "Stop notifying me here" : "Notifications are off");
    await olive.enter(group);
    await olive.badge("");
  }
});
