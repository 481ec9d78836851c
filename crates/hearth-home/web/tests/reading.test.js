// What others get to read: files, search, mentions and unread marks.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, HEARTH } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

test("search finds a word however it is composed, cased or accented", async () => {
  const { group, ash, birch } = await together();
  const file = join(dev.dir, "Glasurübersicht.txt");
  writeFileSync(file, "cone 6");
  await dev.a.run("post", group, "general", "the list", "--attach", file);
  const cases = [
    ["the cafe\u0301", "CAF\u00c9"],
    ["İzmir tiles", "izmir"],
    ["crème glaze", "creme"],
    ["Ada’s wheel", "ada's"],
    ["ΟΔΌΣ 7", "οδος"],
    ["ｶﾞｽ kiln", "ガス"],
  ];
  const texts = cases.map(([text]) => text);
  await dev.a.postAll(group, texts);
  await birch.press("Search");
  await ash.go("page=records");
  for (const [text, q] of [...cases, ["the list", "glasurubersicht"]]) {
    await birch.fill("Search for words", q);
    await ash.fill("Search my records", q);
    for (const tab of [birch, ash]) {
      await eventually(`${q} finds ${text} alone`, async () => {
        const shown = (await tab.page.locator("#main").textContent()) ?? "";
        return [...texts, "the list"].every((it) => shown.includes(it) === (it === text));
      });
    }
  }
});

test("a search with too many matches keeps the newest, whatever their channel", async () => {
  const { group, birch } = await together();
  await dev.a.run("channel", "create", group, "kiln");
  await dev.a.postAll(
    group,
    Array.from({ length: 60 }, (_, at) => `old glaze ${at}`),
  );
  await dev.a.run("post", group, "kiln", "newest glaze");
  await dev.a.run("post", group, "general", "something else");
  await birch.sees("something else");
  await birch.press("Search");
  await birch.fill("Search for words", "glaze");
  await birch.sees("The newest 50 posts");
  await birch.sees("newest glaze");
});

test("what is cleaned off a photo does not count towards the limit", async () => {
  const { ash, birch } = await together();
  const buffer = Buffer.concat([
    readFileSync("../../hearth-media/tests/photos/porch.jpg"),
    Buffer.alloc(5_500_000),
  ]);
  const photo = { name: "motion.jpg", mimeType: "image/jpeg", buffer };
  await ash.page.locator("#main [type=file]").setInputFiles(photo);
  await ash.say("it moves");
  await birch.post("it moves").locator(".preview img").waitFor();
});

test("an image that cannot be cleaned goes only once its metadata is to be kept", async () => {
  const { ash, birch } = await together();
  await ash.page
    .locator("#main [type=file]")
    .setInputFiles("../../hearth-media/tests/photos/porch.tiff");
  await ash.say("my porch");
  await ash.sees(/porch.tiff may hold the position/);
  await ash.page.getByLabel("Keep metadata").check();
  await ash.box.press("Enter");
  await birch.post("my porch").getByText("porch.tiff").waitFor();
});

test("a name in any spelling is offered and is a mention", async () => {
  const { group, ash, birch } = await together();
  await dev.b.run("name", group, "Zoe\u0308 田中");
  await birch.say("hello");
  await ash.sees("Zoe\u0308 田中");
  await birch.press("Members");
  await ash.box.fill("おはよう＠ZO\u00cb");
  await ash.page.locator(".offers button").click();
  assert.equal(await ash.box.inputValue(), "おはよう＠Zoe\u0308 田中 ");
  await ash.say("おはよう＠zo\u00eb 田中さん");
  await birch.badge("@1");
});

test("the longer name of a member who has never posted is no mention", async () => {
  const { group, birch } = await together();
  await dev.b.run("name", group, "Wren");
  await dev.a.run("account", "add", "potter");
  await dev.a.run("--as", "potter", "join", group);
  await dev.a.run("--as", "potter", "name", group, "Wren Potter");
  await birch.press("Members");
  for (const text of ["hello @Wren Potter", "`@Wren`", "hello @Wren"]) {
    await dev.a.run("post", group, "general", text);
  }
  await birch.badge("@1");
  await birch.page.locator("a", { hasText: "general" }).first().click();
  await birch.page.locator(".post.mentions").first().waitFor();
  assert.equal(await birch.page.locator(".post.mentions").count(), 1);
});

test("only what others wrote, and can be read, is unread", async () => {
  const { group, birch } = await together();
  await birch.press("Members");
  const uris = [];
  for (const text of ["retracted", "hidden", "kept"]) {
    uris.push((await dev.a.run("post", group, "general", text)).uri);
  }
  await dev.b.postAll(group, Array(150).fill("my own"));
  await birch.badge("3");
  await dev.a.run("retract", uris[0]);
  await birch.badge("2");
  await dev.a.run("hide", uris[1]);
  await birch.badge("1");
});

test("after a restore the operator ends the seal, and read marks follow the new numbers", async () => {
  const { group, ash, birch } = await together();
  const carol = await dev.a.housemate("carol");
  await carol.run("join", group);
  await carol.run("post", group, "general", "read before the backup");
  await dev.a.run("role", "create", group, "keeper", "--rank", "5", "--permissions", "ban");
  await dev.a.run("role", "give", group, "keeper", (await dev.b.run("whoami")).did);
  const nodes = dev.processes.filter((it) => it.name.startsWith("node"));
  const configOf = (/** @type {string} */ dir) => join(dir, "config.toml");
  const [backup, restored] = [join(dev.dir, "backup"), join(dev.dir, "restored")];
  execFileSync(HEARTH, ["cluster", "backup", backup, "--config", configOf(nodes[0].dir)]);
  await dev.b.postAll(group, ["lost 1", "lost 2"]);
  await ash.sees("lost 2");
  await birch.use("lost 1", "More");
  await birch.dialog.waitFor();
  await birch.page.context().setOffline(true);
  await ash.press("Members");
  await ash.badge("");
  await ash.page.close();

  for (const name of ["home-b", ...nodes.map((node) => node.name)]) await dev.kill(name);
  const places = nodes.map((node) => {
    const config = readFileSync(configOf(node.dir), "utf8");
    const at = (/** @type {string} */ key) => new RegExp(`^${key} = "(.*)"`, "m").exec(config)?.[1];
    return `--node=${["listen", "peer_listen", "admin_listen"].map(at)}`;
  });
  const key = `--host-key=${join(dev.dir, "authority/host.key")}`;
  execFileSync(HEARTH, ["cluster", "restore", backup, key, `--dir=${restored}`, ...places]);
  for (const { name } of nodes) {
    await dev.restart(name, [HEARTH, "server", "--config", configOf(join(restored, name))]);
  }
  await eventually("the view is of the new epoch", async () => {
    const read = await dev.a.run("read", group, "general");
    return !read.stale && read.posts.length === 1;
  });
  const owner = await signIn(dev.a);
  await owner.go(`group=${group}&page=members`);
  await owner.page.locator(".banner.sealed summary").click();
  await owner.sees("a report from the device");
  await eventually("only the keeper is awaited", async () => {
    return (await owner.page.locator(".banner.sealed .line bdi").count()) === 1;
  });
  const [keeper] = (await dev.a.run("group", "show", group)).seal.waits_for;
  const config = `--config=${configOf(join(restored, nodes[0].name))}`;
  execFileSync(HEARTH, ["cluster", "unseal", group, `--waive=${keeper.name}`, config]);
  await owner.loses("Sealed.");
  await owner.page.close();
  const { uri } = await carol.run("post", group, "general", "@Ash the workshop is flooded");
  for (const text of ["bring a mop", "and a bucket"])
    await carol.run("post", group, "general", text);
  const later = await signIn(dev.a);
  await later.go(`group=${group}&page=members`);
  await later.badge("@1");
  await carol.run("retract", uri);
  await later.badge("2");

  // Another post now has the index of the one that Birch's menu is about.
  await dev.restart("home-b");
  await eventually("Birch's server has the new log", async () => {
    return JSON.stringify(await dev.b.run("read", group, "general")).includes("and a bucket");
  });
  await birch.page.context().setOffline(false);
  await birch.sees("and a bucket");
  await birch.dialog.waitFor({ state: "detached" });
});
