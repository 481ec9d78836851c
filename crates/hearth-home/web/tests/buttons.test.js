// What a member needs only now and then.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { intercept } from "./harness/calls.js";
import { dev, signIn, together } from "./harness/scene.js";

/** @param {string} name A new personal server, which becomes a device of Ash's. */
async function addDevice(name) {
  const device = await dev.addHome(name);
  const { key } = await device.run("device", "request");
  await device.run("device", "accept", (await dev.a.run("device", "grant", key)).grant);
  return device;
}

/**
 * Makes a write that must stay pending.
 * @param {import("./harness/dev.js").Cli} member
 * @param {string[]} args
 */
async function queue(member, ...args) {
  const left = await member.run(...args, "--wait", "0").catch((error) => JSON.parse(error.stdout));
  assert.equal(left.status, "pending");
  return left;
}

test("files are pasted and dropped, and an export of several pages has them", async () => {
  const { ash, birch } = await together();
  for (const how of ["paste", "drop"]) {
    await ash.box.evaluate((box, how) => {
      const data = new DataTransfer();
      data.items.add(new File([how.repeat(300_000)], `${how}.txt`));
      const init = { bubbles: true, cancelable: true, clipboardData: data, dataTransfer: data };
      box.dispatchEvent(how === "paste" ? new ClipboardEvent(how, init) : new DragEvent(how, init));
    }, how);
    await ash.sees(`${how}.txt`);
  }
  await ash.say("two files");
  const saving = birch.page.waitForEvent("download");
  await birch.page.locator(".file", { hasText: "paste.txt" }).click();
  assert.equal(readFileSync(await (await saving).path(), "utf8"), "paste".repeat(300_000));
  await birch.sees("drop.txt");

  await ash.say("on the second page");
  await ash.until("on the second page", "saved");
  await ash.press("My data");
  const [download] = await Promise.all([ash.page.waitForEvent("download"), ash.press("Export")]);
  assert.match(readFileSync(await download.path(), "utf8"), /two files.*on the second page/s);
  assert.equal((await dev.a.run("import-records", await download.path())).edits, 0);
});

test("a picture and a text come from the real clipboard, and a file from a real drag", async () => {
  const { ash, birch } = await together();
  await ash.page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  const png = [...(await ash.page.screenshot({ clip: { x: 0, y: 0, width: 40, height: 40 } }))];
  await ash.page.evaluate((png) => {
    const picture = new Blob([Uint8Array.from(png)], { type: "image/png" });
    return navigator.clipboard.write([new ClipboardItem({ "image/png": picture })]);
  }, png);
  await ash.box.press("Control+v");
  await ash.sees("image.png");
  await ash.page.evaluate(() => navigator.clipboard.writeText("look at this"));
  await ash.box.press("Control+v");
  const [tools, path] = [await ash.page.context().newCDPSession(ash.page), `${dev.dir}/plan.txt`];
  writeFileSync(path, "a plan");
  const data = { items: [], files: [path], dragOperationsMask: 1 };
  for (const type of /** @type {const} */ (["dragEnter", "dragOver", "drop"]))
    await tools.send("Input.dispatchDragEvent", { type, x: 800, y: 300, data });
  await ash.sees("plan.txt");
  await ash.press("Send");
  await birch.post("look at this").locator(".preview img").waitFor();
  await birch.sees("plan.txt");
});

test("a reply to a lost post is abandoned, and its text stays", async () => {
  const { group, ash } = await together();
  const laptop = await addDevice("laptop");
  await laptop.run("read", group);
  await dev.goOffline("laptop");
  const lost = await queue(laptop, "post", group, "general", "lost with the laptop");
  await dev.kill("laptop");
  await queue(dev.a, "post", group, "general", "a reply", "--reply-to", lost.uri);
  await ash.press("Abandon");
  await ash.until("a reply", "rejected");
});

test("a lost device is found, and a revoked one's retraction is signed again", async () => {
  const { group, ash, birch } = await together();
  const { uri } = await dev.a.run("post", group, "general", "regretted");
  const [phone, tablet] = [await addDevice("phone"), await dev.addHome("tablet")];
  await tablet.run("pair", (await dev.a.run("pair")).code);
  await tablet.run("read", group);
  await Promise.all([phone.run("read", group), birch.sees("regretted")]);
  const onPhone = await signIn(phone);
  await onPhone.press("My data");
  await onPhone.press("Look for lost devices");
  await onPhone.sees((await dev.a.run("whoami")).device);

  await dev.goOffline("tablet");
  await dev.a.run("device", "revoke", (await tablet.run("whoami")).device);
  await queue(tablet, "retract", uri);
  const onTablet = await signIn(tablet);
  await onTablet.press("My data");
  await onTablet.press("Sync now");
  await ash.press("My data");
  await ash.page.locator("#disowned").getByText("regretted").waitFor();
  await ash.press("Sign again");
  await ash.sees("Retract the 1 post listed here?");
  await ash.page.locator("#confirm-yes").click();
  await birch.loses("regretted");
  await ash.loses("Sign again");
});

test("a retraction that is rejected is not called pending, and is in the outbox", async () => {
  const { group } = await together();
  const pager = await addDevice("pager");
  const { uri } = await pager.run("post", group, "general", "too hasty");
  const { device } = await pager.run("whoami");
  await dev.goOffline("pager");
  await queue(pager, "retract", uri);
  await dev.a.run("device", "revoke", device);

  await dev.goOnline("pager");
  const tab = await signIn(pager);
  await tab.go("page=outbox");
  await tab.sees("1 rejected, 0 pending");
  await tab.sees("It took nothing down.");
  await tab.go(`group=${group}`);
  await tab.sees(/too hasty|Retraction rejected/);
  await tab.loses("Retraction pending");
});

test("Sync now meets a peer at once", async () => {
  await dev.b.run("peer", "add", (await dev.a.run("peer", "address")).address);
  const birch = await signIn(dev.b);
  await birch.press("My data");
  const asked = Date.now();
  /** @type {import("./harness/calls.js").Call} */
  const { output } = await new Promise((resolve, reject) => {
    const handled = intercept(birch, (call) => call.method === "sync-peers" && resolve(call));
    handled.then(() => birch.press("Sync now")).catch(reject);
  });
  const [{ last }] = output.peers;
  assert.ok(last.time >= asked && last.error === null);
});

test("a group that was only read is forgotten, though another tab has it open", async () => {
  const { group } = await dev.a.run("group", "create", "Passing by", "--public");
  await dev.b.run("read", group);
  const tabs = await Promise.all([signIn(dev.b), signIn(dev.b)]);
  for (const tab of tabs) {
    await tab.go(`group=${group}&page=settings`);
    await tab.sees("Forget this group");
  }
  await tabs[0].press("Forget this group");
  await Promise.all(tabs.map((tab) => tab.sees("Found a group")));
  assert.ok(!JSON.stringify(await dev.b.run("group", "list")).includes(group));
  await tabs[1].go(`group=${group}&page=settings`);
  await tabs[1].sees("Forget this group");
});

test("a press that may pass a post does not pass an earlier press", async () => {
  const { group, ash } = await together();
  const { did } = await dev.b.run("whoami");
  await dev.a.run("ban", group, did);
  await ash.page.evaluate(`import("/app/order.js").then(({ takePlace, callInOrder }) => {
    const post = takePlace();
    const presses = [false, true].map((on) =>
      callInOrder("write", { group: "${group}", change: { ban: { member: "${did}", on } } }));
    post.leave();
    return Promise.all(presses);
  })`);
  await dev.a.run("flush");
  const { edits } = await dev.a.run("outbox", "--limit", "2");
  assert.deepEqual(
    edits.map((/** @type {{ status: string }} */ edit) => edit.status),
    ["saved", "saved"],
  );
});

test("a button stays what it is when another appears before it", async () => {
  const { birch } = await together();
  const label = await birch.page.evaluate(async (path) => {
    const { morph, parse } = await import(path);
    /** @param {string} kind */
    const button = (kind) =>
      `<button data-call="write" data-input='{"change":{"${kind}":{}}}'>${kind}</button>`;
    const row = document.createElement("div");
    morph(row, parse(button("leave")));
    const aimedAt = row.firstChild;
    morph(row, parse(button("join") + button("leave")));
    return aimedAt?.textContent;
  }, "/app/morph.js");
  assert.equal(label, "leave");
});
