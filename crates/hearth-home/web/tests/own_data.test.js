// "My data".

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { dev, signIn, together } from "./harness/scene.js";

test("records are listed, searched, exported and all retracted", async () => {
  const { group, ash, birch } = await together();
  await dev.b.postAll(group, [
    "Ärger im Café",
    ...Array.from({ length: 60 }, (_, at) => `mine ${at}.`),
  ]);
  await birch.go("page=records");
  await birch.sees("mine 59.");
  await birch.press("Next page");
  await birch.sees("mine 0.");
  await birch.fill("Search my records", "ärger CAFÉ");
  await birch.loses("mine 0.");
  await birch.sees("Ärger im Café");

  await birch.press("My data");
  const [download] = await Promise.all([
    birch.page.waitForEvent("download"),
    birch.press("Export"),
  ]);
  const file = await download.path();
  assert.match(readFileSync(file, "utf8"), /Ärger im Café/);
  assert.equal((await dev.b.run("import-records", file)).edits, 0);

  await ash.sees("mine 59.");
  await birch.page.getByLabel("Where").selectOption(group);
  await birch.confirm("Retract all my posts");
  await ash.loses("mine ");
  await birch.press("Browse my records");
  await birch.sees("And this text is mine");
  assert.equal(await birch.page.locator(".line").count(), 1);
});

test("a device is revoked, and a peer is added and removed", async () => {
  await dev.kill("home-a");
  await dev.restart("home-a", [...dev.process("home-a").command, "--peer-network=127.0.0.0/8"]);
  const [ash, laptop] = await Promise.all([signIn(dev.a), dev.addHome("laptop")]);
  await ash.press("My data");
  await laptop.run("pair", (await dev.a.run("pair")).code);
  await ash.confirm("Revoke");
  await ash.sees("revoked");
  await assert.rejects(laptop.run("post", "Fireside", "general", "me?"), { stdout: /key_revoked/ });

  const { address } = await dev.b.run("peer", "address");
  await ash.fill("A fellow member's address", address);
  await ash.press("Add");
  const peer = ash.page.locator(".line", { hasText: address.split("@")[1] });
  await peer.getByText("synced").waitFor();
  await peer.getByText("Remove").click();
  await peer.waitFor({ state: "detached" });
});

test("a page finds its server again on the port that it had", async () => {
  const ash = await signIn(await dev.addHome("desk"));
  await dev.kill("desk");
  await ash.lost.waitFor();
  await dev.restart("desk");
  await ash.lost.waitFor({ state: "hidden" });
  await ash.press("Outbox");
  await ash.sees("Nothing is waiting");
});

test("groups that were left keep their names, and none is chosen for the member", async () => {
  const home = await dev.addHome("den");
  const names = [];
  // The last has a Cyrillic letter.
  for (const name of ["Allotment", "Choir", "Chоir"]) {
    const { group } = await dev.b.run("group", "create", name, "--open");
    for (const verb of ["join", "read", "leave"]) await home.run(verb, group);
    names.push(`${name} (${group.slice(0, 6)})`);
  }
  const tab = await signIn(home);
  await tab.press("My data");
  const where = tab.page.getByLabel("Where");
  await tab.press("Retract all my posts");
  assert.ok(await where.evaluate((list) => list.matches(":user-invalid")));
  const choices = await where.locator("option").allTextContents();
  assert.deepEqual(choices.slice(1, -1).sort(), names);
  await where.selectOption({ label: "Every group" });
  await tab.press("Retract all my posts");
  await tab.sees("in “Every group”?");
});

test("adding a local peer that already syncs changes nothing", async () => {
  const [home, { address }] = [await dev.addHome("barn"), await dev.b.run("peer", "address")];
  await home.run("peer", "add", address);
  const tab = await signIn(home);
  await tab.press("My data");
  await tab.fill(
    "A fellow member's address",
    `${address.split("@")[0]}@${dev.b.contact().address}`,
  );
  await tab.press("Add");
  await tab.sees("you have this peer already");
  await tab.fill("A fellow member's address", address);
  await tab.press("Add");
  await tab.page.locator("[name=address]:placeholder-shown").waitFor();
  const [peer] = (await home.run("peer", "sync")).peers;
  assert.deepEqual([peer.address, peer.last.error ?? null], [address, null]);
});
