// Bots with a member's token, and other sites' pages that read public groups.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { filesHolding } from "./harness/dev.js";
import { behindProxy } from "./harness/proxy.js";
import { browser, dev, open, signIn } from "./harness/scene.js";

/**
 * @param {import("./harness/dev.js").Cli} home
 * @param {string} token
 * @param {string} method
 */
function call(home, token, method, input = {}) {
  const [headers, body] = [
    { authorization: `Bearer ${token}`, "hearth-member": "me" },
    JSON.stringify(input),
  ];
  return fetch(`http://${home.contact().address}/api/${method}`, { method: "POST", headers, body });
}

test("a token acts for its member alone, in groups alone, until it is revoked", async () => {
  const [bot, { group }] = [
    await dev.a.housemate("bot"),
    await dev.a.run("group", "show", "Fireside"),
  ];
  await bot.run("join", group);
  const { token } = await bot.run("token", "create", "greeter");
  assert.deepEqual(filesHolding(bot.home, token), []);
  const change = { post: { channel: "general", text: "beep" } };
  const { edits } = await (await call(bot, token, "write", { group, change })).json();
  assert.ok(edits[0].uri.includes((await bot.run("whoami")).did));
  for (const method of ["show-phrase", "web-link", "create-token", "add-member", "add-peer"]) {
    assert.equal((await call(bot, token, method)).status, 403, method);
  }
  const stream = await call(bot, token, "follow", { group });
  await bot.run("token", "revoke", "greeter");
  await dev.a.run("post", group, "general", "now that it has gone");
  assert.doesNotMatch(await stream.text(), /has gone/);
  assert.deepEqual([stream.status, (await call(bot, token, "whoami")).status], [200, 401]);
});

test("a token outlasts a restart only behind a proxy, and then works only there", async () => {
  const [desk, { home: porch, origin }] = [await dev.addHome("desk"), await behindProxy("porch")];
  const [brief, lasting] = await Promise.all(
    [desk, porch].map((it) => it.run("token", "create", "bot")),
  );
  await Promise.all([dev.goOnline("desk"), dev.goOnline("porch")]);
  assert.equal((await call(desk, brief.token, "whoami")).status, 401);
  assert.equal((await call(porch, lasting.token, "whoami")).status, 403);
  const request = {
    method: "POST",
    headers: { authorization: `Bearer ${lasting.token}` },
    body: "{}",
  };
  const { page } = await open(origin);
  assert.equal(
    await page.evaluate(async (it) => (await fetch("/api/whoami", it)).status, request),
    200,
  );
});

test("another site's page reads a public group from its host, and not a private one", async () => {
  const site = createServer((_, reply) => reply.end("another site"));
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const page = await browser.newPage();
  await page.goto(
    `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}/`,
  );
  const host = `http://${dev.process("node-1").address}/xrpc/example.hearth`;
  for (const [kind, status] of Object.entries({ "--public": 200, "--open": 401 })) {
    const { group } = await dev.a.run("group", "create", "Makers", kind);
    assert.equal(
      await page.evaluate(
        async (it) => (await fetch(it)).status,
        `${host}.getGroup?group=${group}`,
      ),
      status,
    );
  }
});

test("a token's revision of a person's post has the badge", async () => {
  const { group } = await dev.a.run("group", "create", "Potters", "--public");
  const { uri } = await dev.a.run("post", group, "general", "by hand");
  const { token } = await dev.a.run("token", "create", "editor");
  const change = { revise: { post: uri, text: "a program's words" } };
  assert.ok((await call(dev.a, token, "write", { group, change })).ok);
  const tab = await signIn(dev.b);
  await tab.go(`group=${group}`);
  await tab.post("a program's words").locator(".office.bot").waitFor();
});
