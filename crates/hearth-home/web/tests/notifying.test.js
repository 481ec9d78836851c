// Notifications while the page is closed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { openHouse, send, signUp } from "./harness/newcomer.js";
import { PushService } from "./harness/pushes.js";
import { dev, signIn } from "./harness/scene.js";

const LOOPBACK = ["--peer-network=127.0.0.0/8"];

test("a closed app is told of a mention and a reply, with nothing of their texts", async () => {
  const { home, group, invite, origin } = await openHouse("hall", [], LOOPBACK);
  const [{ tab }, service] = [await signUp(await invite(), "Wren"), await PushService.start()];
  await send(tab, "hello, all");
  await tab.until("hello, all", "saved");
  const tools = await tab.page.context().newCDPSession(tab.page);
  let registrationId = "";
  tools.on("ServiceWorker.workerRegistrationUpdated", ({ registrations }) => {
    registrationId = registrations[0]?.registrationId ?? registrationId;
  });
  await tools.send("ServiceWorker.enable");
  await service.subscribe(tab);
  await tab.sees("Stop notifying me here");
  assert.deepEqual((await tools.send("Page.getAppManifest")).errors, []);
  await tab.page.goto(`${origin}/words.txt`);

  await home.run("post", group, "general", "@Wren the key is under the mat");
  const data = await service.next();
  assert.doesNotMatch(data, /under the mat|Olive/);
  // Chromium forgets a notification if the list is read while that is being shown.
  const [worker] = tab.page.context().serviceWorkers();
  await worker.evaluate(`{
    const show = registration.showNotification.bind(registration);
    registration.showNotification = (...all) => show(...all).then(() => (self.hasShown = true));
    self.hasShown = false;
  }`);
  await tools.send("ServiceWorker.deliverPushMessage", { origin, registrationId, data });
  await eventually("the worker has shown it", () => worker.evaluate("self.hasShown"));
  const shown = () =>
    tab.page.evaluate(async () => {
      const all = await (await navigator.serviceWorker.ready).getNotifications();
      return all.map((it) => [it.title, it.body, it.data]);
    });
  await eventually("it is shown", async () => (await shown()).length);
  const [[title, body, address]] = await shown();
  assert.deepEqual([title, body], ["Choir", "You were mentioned or answered in #general"]);

  await dev.goOnline("hall");
  const [first] = (await home.run("read", group)).posts;
  await home.run("post", group, "general", "welcome", "--reply-to", first.uri);
  assert.match(JSON.parse(await service.next()).address, /&at=2$/);
  await tab.page.goto(`${origin}/${address}`);
  await tab.page.locator(".spotlight", { hasText: "under the mat" }).waitFor();
});

test("a browser that has signed out is told no more", async () => {
  const { home, invite } = await openHouse("barn", [], LOOPBACK);
  const [{ tab: wren }, services] = [
    await signUp(await invite(), "Wren"),
    [await PushService.start(), await PushService.start()],
  ];
  for (const service of services) {
    const olive = await signIn(home);
    await service.subscribe(olive);
    await olive.sees("Stop notifying me here");
    if (service !== services[0]) continue;
    await olive.confirm("Sign out");
    await olive.sees("Sign in to Hearth");
  }
  await send(wren, "@Olive hello");
  await services[1].next();
  assert.deepEqual(services[0].requests, []);
});

test("a notice that a service fails to take is sent again, until that says the browser has gone", async () => {
  const { home, invite } = await openHouse("mill", [], LOOPBACK);
  const [{ tab: wren }, olive] = [await signUp(await invite(), "Wren"), await signIn(home)];
  const [failing, sound] = [await PushService.start(), await PushService.start()];
  await failing.subscribe(olive);
  await olive.sees("Stop notifying me here");
  failing.status = 503;
  await send(wren, "@Olive hello");
  const notice = await failing.next();

  await dev.kill("mill");
  Object.assign(failing, { status: 410, requests: [] });
  await dev.restart("mill");
  assert.equal(await failing.next(), notice);
  const laptop = await signIn(home);
  await sound.subscribe(laptop);
  await laptop.sees("Stop notifying me here");
  await send(wren, "@Olive again");
  assert.match(await sound.next(), /at=1/);
  assert.deepEqual(failing.requests, []);
});

test("each browser's service is retried, left alone or given up by its own answers", async () => {
  const { home, invite } = await openHouse("forge", [], LOOPBACK);
  const { tab: wren } = await signUp(await invite(), "Wren");
  const subscribed = async (/** @type {number} */ status) => {
    const [service, tab] = [await PushService.start(), await signIn(home)];
    await service.subscribe(tab);
    await tab.sees("Stop notifying me here");
    return Object.assign(service, { tab, status, headers: { "retry-after": "5" } });
  };
  const [sound, busy, shut] = [await subscribed(201), await subscribed(429), await subscribed(400)];
  await send(wren, "@Olive hello");
  const notice = await busy.next();
  busy.status = 201;
  assert.deepEqual([await sound.next(), await busy.next()], [notice, notice]);
  assert.ok(busy.times[1] - busy.times[0] >= 5000);
  await shut.tab.sees("Notifications are off");
  await shut.tab.sees("Notify me here");
  assert.deepEqual([sound.times.length, shut.times.length], [1, 1]);
});

test("a push address in a private network is refused", async () => {
  const [{ home }, service] = [await openHouse("shed"), await PushService.start()];
  const olive = await signIn(home);
  await service.subscribe(olive);
  await olive.sees("is not on the open internet");
});

test("a group that was forgotten sends no notice, though a housemate still follows it", async () => {
  const { home, invite } = await openHouse("loft", [], LOOPBACK);
  const [{ tab: wren }, olive] = [await signUp(await invite(), "Wren"), await signIn(home)];
  await home.run("account", "add", "kim");
  const { group } = await home.run("--as", "kim", "group", "create", "Band", "--public");
  await home.run("join", group);
  const { uri } = await home.run("post", group, "general", "goodbye");
  await home.run("leave", group);
  await home.run("group", "forget", group);
  const service = await PushService.start();
  await service.subscribe(olive);
  await olive.sees("Stop notifying me here");
  await home.run("--as", "kim", "post", group, "general", "come back", "--reply-to", uri);
  for (const text of ["@Olive hello", "@Olive again"]) {
    await send(wren, text);
    assert.equal(JSON.parse(await service.next()).title, "Choir");
  }
  assert.deepEqual(service.requests, []);
});

test("a mention that a revision adds is told once, though a later post has been", async () => {
  const { home, group, invite } = await openHouse("byre", [], LOOPBACK);
  const [{ tab }, service] = [await signUp(await invite(), "Wren"), await PushService.start()];
  await service.subscribe(tab);
  await tab.sees("Stop notifying me here");
  await tab.page.close();
  const told = async () =>
    JSON.parse(await service.next())
      .address.split("&")
      .pop();
  const { uri } = await home.run("post", group, "general", "can somebody take this?");
  await home.run("post", group, "general", "@Wren hello");
  assert.equal(await told(), "at=1");
  await home.run("revise", uri, "can you take this, @Wren?");
  assert.equal(await told(), "at=0");
  await home.run("revise", uri, "will you take this, @Wren?");
  await home.run("post", group, "general", "@Wren again");
  assert.equal(await told(), "at=2");
  assert.deepEqual(service.requests, []);
});
