// What others get to read: files, search, mentions and unread marks.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, HEARTH } from "./harness/dev.js";
import { dev, signIn, together } from "./harness/scene.js";

/**
 * Waits until the number beside "general" is this.
 * @param {import("./harness/tab.js").Tab} tab
 * @param {string} count
 */
async function badge(tab, count) {
  const shown = tab.page.locator(".item.channel", { hasText: "general" }).locator(".count");
  await eventually(`the badge is "${count}"`, async () => {
    return (await shown.allInnerTexts()).join("") === count;
  });
}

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

test("an image that cannot be cleaned goes only once its metadata is to be kept", async () => {
  const { ash, birch } = await together();
  await ash.page.locator("#main [type=file]").setInputFiles("../tests/photos/porch.tiff");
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
  await badge(birch, "@1");
});

test("only what others wrote, and can be read, is unread", async () => {
  const { group, birch } = await together();
  await birch.press("Members");
  const uris = [];
  for (const text of ["retracted", "hidden", "kept"]) {
    uris.push((await dev.a.run("post", group, "general", text)).uri);
  }
  await dev.b.postAll(group, Array(150).fill("my own"));
  await badge(birch, "3");
  await dev.a.run("retract", uris[0]);
  await badge(birch, "2");
  await dev.a.run("hide", uris[1]);
  await badge(birch, "1");
});

test("read marks follow a restore, however many posts have taken the places of lost ones", async () => {
  const { group, ash } = await together();
  const carol = await dev.a.housemate("carol");
  await carol.run("join", group);
  await carol.run("post", group, "general", "read before the backup");
  const nodes = dev.processes.filter((it) => it.name.startsWith("node"));
  const configOf = (/** @type {string} */ dir) => join(dir, "config.toml");
  const [backup, restored] = [join(dev.dir, "backup"), join(dev.dir, "restored")];
  execFileSync(HEARTH, ["cluster", "backup", backup, "--config", configOf(nodes[0].dir)]);
  await dev.b.postAll(group, ["lost 1", "lost 2"]);
  await ash.sees("lost 2");
  await ash.press("Members");
  await badge(ash, "");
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
  const { uri } = await carol.run("post", group, "general", "@Ash the workshop is flooded");
  for (const text of ["bring a mop", "and a bucket"])
    await carol.run("post", group, "general", text);
  const later = await signIn(dev.a);
  await later.go(`group=${group}&page=members`);
  await badge(later, "@1");
  await carol.run("retract", uri);
  await badge(later, "2");
});
