// While the host is out of reach, a press says what became of it, in plain words.

import assert from "node:assert/strict";
import { test } from "node:test";
import { intercept } from "./harness/calls.js";
import { eventually } from "./harness/dev.js";
import { dev, signIn } from "./harness/scene.js";

/** @param {string} name A new server, whose member has a public group and a post in it. */
async function cutOff(name) {
  const home = await dev.addHome(name);
  const { group } = await home.run("group", "create", "Makers", "--public");
  await home.run("post", group, "general", "first try");
  await home.run("read", group);
  await dev.goOffline(name);
  const tab = await signIn(home);
  await tab.enter(group);
  return { home, group, tab };
}

test("retracting everything says that the retractions are pending", async () => {
  const { group, tab } = await cutOff("hut");
  await tab.press("My data");
  await tab.page.getByLabel("Where").selectOption(group);
  await tab.confirm("Retract all my posts");
  const toast = tab.page.locator("#toast", { hasText: "not searched" });
  assert.match(`${await toast.textContent()}`, /^Pending\./);
});

test("a change to the settings shows at once, holds the page until it is stored, and quotes no error", async () => {
  const { home, tab } = await cutOff("shed");
  await tab.press("Settings");
  await tab.page.getByLabel("Anyone can find it").uncheck();
  await tab.page.getByLabel("Joining takes no invite").uncheck();
  process.kill(dev.process("shed").pid, "SIGSTOP");
  try {
    await tab.press("Save the profile");
    await tab.sees("Sending this to your server");
    await tab.staysWhenAsked();
  } finally {
    process.kill(dev.process("shed").pid, "SIGCONT");
  }
  const toast = tab.page.locator("#toast.pending", { hasText: "Pending" });
  assert.equal(
    await toast.textContent(),
    "Pending. It is sent when the group's server can be reached.",
  );
  assert.equal((await home.run("outbox", "--status", "pending")).edits.length, 1);
});

test("a revision that is opened again before the server has the last one starts from that", async () => {
  const { tab } = await cutOff("loft");
  let isSettled = false;
  await intercept(tab, ({ method }) => (isSettled ||= method === "settle"));
  // The page's write is held on its way, so the server can only show the old text.
  const release = await tab.page.evaluateHandle(() => {
    const [send, held] = [WebSocket.prototype.send, /** @type {(() => void)[]} */ ([])];
    WebSocket.prototype.send = function (data) {
      const isKeepAlive = data === "false" || !this.url.endsWith("/calls");
      if (isKeepAlive) send.call(this, data);
      else held.push(() => send.call(this, data));
    };
    return () => {
      WebSocket.prototype.send = send;
      for (const go of held) go();
    };
  });
  await tab.use("first try", "Revise");
  await tab.fill("Text", "second try");
  await tab.press("Save");
  await tab.page.locator("#app dialog").waitFor({ state: "detached" });
  await tab.use("first try", "Revise");
  const text = tab.dialog.locator("textarea");
  assert.equal(await text.inputValue(), "second try");
  await tab.page.keyboard.type("!");
  await release.evaluate((go) => go());
  await tab.post("first try").getByText("second try").waitFor();
  await eventually("the press is over", () => isSettled);
  assert.equal(await text.inputValue(), "second try!");
  await tab.finish("Save");
  await tab.post("first try").getByText("second try!").waitFor();
});
