// What other sites, other members and hostile text cannot do.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { filesHolding } from "./harness/dev.js";
import { browser, dev, open, signIn, together } from "./harness/scene.js";

/**
 * The status with which a personal server answers.
 * @param {string} address Or the path of its socket.
 * @param {string} path
 * @param {Record<string, string>} headers
 * @param {unknown} [input]
 */
async function status(address, path, headers, input) {
  const [host, port] = address.split(":");
  const place = port ? { host, port } : { socketPath: address };
  const sent = request({ ...place, path, method: input ? "POST" : "GET", headers });
  const [reply] = await once(sent.end(JSON.stringify(input)), "response");
  return reply.resume().statusCode;
}

/** @param {import("./harness/tab.js").Tab} tab */
async function bearer(tab) {
  return { authorization: `Bearer ${await tab.page.evaluate(() => localStorage.session)}` };
}

test("members' text stays text, wherever it is shown", async () => {
  const { group, ash, birch } = await together();
  const evil = `"'><img src=x onerror=alert(1)><i data-same id="side"></i>`;
  const { uri } = await dev.a.run(
    "post",
    group,
    "general",
    `${evil} [go](javascript:alert(1)) ![](/x)`,
  );
  for (const command of [
    ["name", group, evil],
    ["group", "set", group, "--name", evil, "--about", `</textarea>${evil}`],
    ["channel", "rename", group, "general", evil],
    ["role", "create", group, evil],
    ["react", uri, "<img src=x>"],
    ["pin", uri, "--list", evil],
  ]) {
    await dev.a.run(...command);
  }
  await birch.sees("<img src=x> 1");
  for (const page of ["", "pins", "members", "audit", "settings"]) {
    for (const tab of [ash, birch]) {
      await tab.go(`group=${group}${page && `&page=${page}`}`);
      await tab.page.locator("#main h1", { hasText: page.slice(0, 3) || evil }).waitFor();
      await tab.page.locator("#main").getByText(evil).first().waitFor();
      assert.equal(await tab.page.locator("#app :is(img, [onerror], .text a)").count(), 0);
    }
  }
});

test("an attachment never runs, whatever type it claims", async () => {
  const { ash, birch } = await together();
  const svg = `<svg xmlns="http://www.w3.org/2000/svg"><script>localStorage.ran = 1</script></svg>`;
  const types = { "a.png": "image/png", "b.svg": "image/svg+xml", "c.html": "text/html" };
  const files = Object.entries(types).map(([name, mimeType]) => ({
    name,
    mimeType,
    buffer: Buffer.from(svg),
  }));
  await ash.page.locator("#main [type=file]").setInputFiles(files);
  await ash.say("open these");
  await birch.sees("Not an image");
  assert.equal(await birch.page.locator(".preview").count(), 1);
  for (const name of ["b.svg", "c.html"]) {
    const saving = birch.page.waitForEvent("download");
    await birch.page.locator(".file", { hasText: name }).click();
    // Even if its address is opened by hand, it is only saved again.
    const [address, savingAgain] = [(await saving).url(), birch.page.waitForEvent("download")];
    await birch.page.evaluate((address) => location.assign(address), address);
    await savingAgain;
  }
  assert.equal(await birch.page.evaluate(() => localStorage.ran), undefined);
});

test("a link signs in once, and signing out ends every session", async () => {
  const { link } = await dev.a.run("web");
  const [first, other] = [await open(link), await signIn(dev.a)];
  assert.doesNotMatch(first.page.url(), /key=/);
  await (await open(link)).sees("Sign in to Hearth");
  const headers = await bearer(first);
  assert.deepEqual(filesHolding(dev.a.home, headers.authorization.slice(7)), []);
  await first.press("My data");
  await first.confirm("Sign out everywhere");
  await Promise.all([first.sees("Sign in to Hearth"), other.loses("Fireside")]);
  assert.equal(await status(dev.process("home-a").address, "/api/export", headers, {}), 401);
});

test("a session is for one member, whoever else lives on the server", async () => {
  const { group } = await dev.a.run("group", "create", "Diary");
  await dev.a.run("post", group, "general", "dear diary");
  const [lodger, { did }] = [
    await signIn(await dev.a.housemate("lodger")),
    await dev.a.run("whoami"),
  ];
  for (const page of ["", "&page=search", "&page=members", "&page=audit"]) {
    await lodger.go(`group=${group}${page}`);
    await lodger.sees("You are not a member");
    assert.doesNotMatch(await lodger.page.content(), /diary/i);
  }
  const { address } = dev.process("home-a");
  const headers = { ...(await bearer(lodger)), "hearth-member": did };
  const exported = await fetch(`http://${address}/api/export`, {
    method: "POST",
    headers,
    body: "{}",
  });
  assert.notEqual((await exported.json()).items[0].did, did);
  for (const method of [
    "show-phrase",
    "list-residents",
    "add-member",
    "set-sign-ups",
    "list-sign-ups",
    "create-token",
    "import",
    "offer-pairing",
    "add-peer",
  ]) {
    assert.equal(await status(address, `/api/${method}`, headers, {}), 403);
  }
});

test("a session cannot make the server dial its own machine", async () => {
  let dialled = false;
  const neighbour = createServer().on("connection", (socket) => {
    dialled = true;
    socket.destroy();
  });
  await once(neighbour.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (neighbour.address());
  const [ash, { device }] = [await signIn(dev.a), await dev.b.run("whoami")];
  await ash.press("My data");
  await ash.fill("A fellow member's address", `${device}@127.0.0.1:${port}`);
  await ash.press("Add");
  await ash.sees("is never dialled");
  await dev.a.run("peer", "sync").catch(() => {});
  assert.equal(dialled, false);
  await dev.a.run("peer", "add", `${device}@127.0.0.1:${port}`).catch(() => {});
  assert.equal(dialled, true, "the operator's own command may");
});

test("another member's link takes over a browser only if its member agrees", async () => {
  const [ash, guest] = [await signIn(dev.a), await dev.a.housemate("guest")];
  for (const [choice, name] of Object.entries({ Cancel: "me", Switch: "guest" })) {
    await ash.page.goto(`${(await guest.run("web")).link}&page=data`);
    await ash.sees("This link is for another member");
    await ash.press(choice);
    assert.equal(await ash.page.locator("#side footer b").innerText(), name);
  }
});

test("a housemate's link is not taken unasked after a restart", async () => {
  const home = await dev.addHome("shared");
  const [tab, guest] = [await signIn(home), await home.housemate("guest")];
  await dev.kill("shared");
  await tab.lost.waitFor();
  await dev.restart("shared");
  await tab.lost.waitFor({ state: "hidden" });
  const page = await tab.page.context().newPage();
  await page.goto((await guest.run("web")).link);
  await page.locator("#confirm[open], #main").waitFor();
  assert.match(await page.locator("#confirm-text").innerText(), /guest/);
});

test("another site can neither frame the app, nor reach it under its own name", async () => {
  const { address } = dev.process("home-a");
  const headers = await bearer(await signIn(dev.a));
  assert.equal(await status(address, "/api/export", headers, {}), 200);
  assert.equal(
    await status(address, "/api/export", { ...headers, origin: "http://a.test" }, {}),
    403,
  );
  assert.equal(await status(address, "/", { host: `a.test:${address.split(":")[1]}` }), 403);

  const site = createServer((_, reply) =>
    reply.setHeader("content-type", "text/html").end(`<iframe src="http://${address}/"></iframe>`),
  );
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (site.address());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${port}/`);
  assert.doesNotMatch(page.frames()[1].url(), new RegExp(address));
  const socket = await page.evaluate(
    (address) =>
      new Promise((resolve) => {
        const socket = new WebSocket(`ws://${address}/live`);
        socket.onopen = socket.onerror = (event) => resolve(event.type);
      }),
    address,
  );
  assert.equal(socket, "error");
});

test("behind a proxy, links and the checks use its origin", async () => {
  const proxied = await dev.addHome("proxied", "--web-origin", "https://me.test");
  assert.match((await proxied.run("web")).link, /^https:\/\/me\.test\/#key=/);
  const [socket, headers] = [
    join(proxied.home, "web.sock"),
    { host: "me.test", origin: "https://me.test" },
  ];
  assert.equal(await status(socket, "/", headers), 200);
  assert.equal(await status(socket, "/", { ...headers, origin: "http://me.test" }), 403);
  assert.equal(await status(proxied.contact().address, "/", headers), 403);
});
