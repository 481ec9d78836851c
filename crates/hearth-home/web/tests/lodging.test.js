// The limits on those who have signed up on another's server, and removing one of them.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Caller } from "./harness/caller.js";
import { Cli, eventually, filesHolding } from "./harness/dev.js";
import { openHouse, signUp } from "./harness/newcomer.js";
import { dev } from "./harness/scene.js";

/** @param {Cli} home Gives the command line of its newest member. */
async function newest(home) {
  const { members } = await home.run("account", "list");
  return new Cli(home.home, ["--as", members.at(-1).name]);
}

test("newcomers who race for an invite get only its uses", async () => {
  const house = await openHouse("hall");
  const link = await house.invite("--uses=3");
  const tries = Array.from({ length: 20 }, () => new Caller(house).signUp(link));
  const ends = await Promise.all(tries.map((it) => it.then(() => "in", String)));
  assert.deepEqual(
    ends.filter((it) => !/used up/.test(it)),
    ["in", "in", "in"],
  );
  assert.equal((await house.home.run("account", "list")).members.length, 4);
});

test("a sign-up that a crash cuts short gives back its invite and its place", async () => {
  const house = await openHouse("barn", ["--people=1"]);
  const link = await house.invite();
  await dev.kill("barn");
  // This is what a crash leaves after the place is taken, and before there is a member.
  const place =
    "INSERT INTO sign_ups SELECT 'nobody', grp, zeroblob(28), 0, 0, 0, 0 FROM sign_up_terms";
  const script = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])";
  execFileSync("python3", ["-c", script, join(house.home.home, "home.db"), place]);
  await dev.restart("barn");
  await eventually(
    "it has the group",
    async () => !(await house.home.run("read", house.group)).stale,
  );
  await new Caller(house).signUp(link);
});

test("each further group takes room, whether it is read, joined, founded or told of by a peer", async () => {
  const { home, invite } = await openHouse("shed", ["--disk=20"], ["--peer-listen=127.0.0.1:0"]);
  const { tab, phrase } = await signUp(await invite(), "Wren");
  const wren = await newest(home);
  const found = async (/** @type {string} */ name) =>
    (await dev.a.run("group", "create", name, "--public")).group;
  const [first, second] = [await found("Potters"), await found("Weavers")];
  await wren.run("join", first);
  for (const command of [
    ["read", second],
    ["join", second],
    ["group", "create", "Mine"],
  ])
    await assert.rejects(wren.run(...command), /used all your room/);

  const own = await dev.addHome("own");
  await own.given(phrase).run("account", "recover");
  await own.run("join", second);
  const met = await own
    .run("peer", "add", (await wren.run("peer", "address")).address)
    .catch((it) => it);
  assert.equal((await wren.run("device", "list")).devices.length, 2, JSON.stringify(met));
  assert.equal((await wren.run("group", "list")).groups.length, 2);
  await dev.kill("own");

  await wren.run("leave", first);
  await tab.go(`group=${first}&page=settings`);
  await tab.press("Forget this group");
  await tab.page.locator(`#rail [href*="${first}"]`).waitFor({ state: "detached" });
  await wren.run("read", second);
  await assert.rejects(wren.run("read", first), /used all your room/);
  await assert.rejects(wren.run("join", first), /used all your room/);
});

test("a file that comes after its edit needs room too", async () => {
  const { home, group, invite } = await openHouse("loft", ["--disk=1"]);
  const { phrase } = await signUp(await invite(), "Wren");
  const [wren, own, path] = [await newest(home), await dev.addHome("desk"), join(dev.dir, "file")];
  await own.given(phrase).run("account", "recover");
  writeFileSync(path, randomBytes(1_200_000).fill(0, 0, 64));
  await own.run("post", group, "general", "too big", "--attach", path);
  await own.run("export-records", `${path}.jsonl`);
  const bare = (/** @type {string} */ line) =>
    JSON.stringify(JSON.parse(line), (key, it) =>
      /^(body|parts|record|text)$/.test(key) ? undefined : it,
    );
  writeFileSync(path, readFileSync(`${path}.jsonl`, "utf8").replace(/.+/g, bare));
  await wren.run("import-records", path);
  await assert.rejects(wren.run("import-records", `${path}.jsonl`), /used all your room/);
});

test("whoever is far past their room can still retract a post, and revoke a device", async () => {
  const { home, group, invite } = await openHouse("attic", ["--disk=20"]);
  const { phrase } = await signUp(await invite(), "Wren");
  const [wren, own] = [await newest(home), await dev.addHome("lost")];
  const { device } = await own.given(phrase).run("account", "recover");
  const { uri } = await wren.run("post", group, "general", "regretted");
  for (const path of [join(dev.dir, "one"), join(dev.dir, "two")]) {
    writeFileSync(path, randomBytes(2_500_000).fill(0, 0, 64));
    await wren.run("post", group, "general", "large", "--attach", path);
  }
  await home.run("sign-up", "open", group, "--disk=1");
  await assert.rejects(wren.run("post", group, "general", "more"), /used all your room/);
  assert.equal((await wren.run("retract", uri)).status, "saved");
  const { edits } = await wren.given(phrase).run("device", "revoke", device);
  assert.equal(edits[0].status, "saved");
  await dev.kill("lost");
});

test("the operator shuts a newcomer out at once, and the next start erases their account", async () => {
  const house = await openHouse("inn", ["--people=1"]);
  const { home, group } = house;
  const link = await house.invite("--uses=5");
  const wren = await new Caller(house).signUp(link);
  const theirs = await newest(home);
  const { name } = await theirs.run("whoami");
  const diary = (await theirs.run("group", "create", "Diary")).group;
  await theirs.run("post", diary, "general", "a text of their own");
  await theirs.run("post", group, "general", "hello, all");
  await theirs.run("flush");
  await home.run("post", group, "general", "goodbye");
  await assert.rejects(wren.post("/api/remove-sign-up", { member: name }), /403/);
  await assert.rejects(home.run("sign-up", "remove", "me", "--erase-records"), /did not sign up/);

  await assert.rejects(home.run("sign-up", "remove", name), /only copy/);
  await home.run("sign-up", "remove", name, "--erase-records");
  await assert.rejects(wren.post("/api/export"), /401/);
  await assert.rejects(wren.signIn(), /has removed your account/);
  await new Caller(house).signUp(link);
  assert.notDeepEqual(filesHolding(home.home, "a text of their own"), []);
  await dev.goOnline("inn");
  await assert.rejects(wren.signUp(link), /has removed your account/);
  assert.deepEqual(filesHolding(home.home, "a text of their own"), []);
  assert.equal((await home.run("account", "list")).members.length, 2);
  assert.equal(readdirSync(join(home.home, "keys")).length, 3);
  const { posts } = await home.run("read", group);
  assert.deepEqual([posts[0].text, posts[1].text], ["hello, all", "goodbye"]);
  assert.equal((await home.run("records")).records.length, 1);
});

test("a removed newcomer's retraction still reaches the group", async () => {
  const house = await openHouse("mill");
  const { home, group } = house;
  const caller = await new Caller(house).signUp(await house.invite());
  const wren = await newest(home);
  const { uri } = await wren.run("post", group, "general", "a slip");
  await dev.goOffline("mill");
  await caller.post("/api/write", { group, change: { retract: { post: uri } } });
  await home.run("sign-up", "remove", (await wren.run("whoami")).did, "--erase-records");
  await dev.goOnline("mill");
  await eventually(
    "it is down",
    async () => (await home.run("read", group)).posts[0]?.status === "retracted",
  );
});
