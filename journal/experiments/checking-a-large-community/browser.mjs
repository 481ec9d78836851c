// A holder at a desk and an outsider on a phone. Run from the repository's root.
const harness = `${process.cwd()}/crates/hearth-home/web/tests/harness`;
const { launch } = await import(`${harness}/chromium.js`);
const { Tab } = await import(`${harness}/tab.js`);
const plan = JSON.parse(process.argv[2]);
const browser = await launch();
for (const [n, options] of [{}, { viewport: { width: 390, height: 780 }, isMobile: true, hasTouch: true }].entries()) {
  const page = await (await browser.newContext(options)).newPage();
  page.setDefaultTimeout(10000);
  let heard = "";
  page.on("websocket", (socket) => socket.on("framereceived", (frame) => { heard += frame.payload; }));
  const tab = new Tab(page);
  const step = async (what, work) => {
    const began = Date.now();
    const result = await work().catch((error) => `FAULT ${error.message.slice(0, 200)}`);
    console.log(n ? "outsider" : "holder", what, result ?? "ok", Date.now() - began, "ms");
  };
  const kiln = async () => {
    await tab.go(`group=${plan.group}&channel=${plan.kiln}`);
    await tab.post("beep").waitFor();
  };
  await step("signs in", async () => { await page.goto(plan.links[n]); await tab.box.waitFor(); });
  await step("opens kiln", kiln);
  await step("badges", async () => JSON.stringify(await Promise.all(["beep", "rooms", "old link"].map((it) => tab.post(it).locator(".office").allTextContents()))));
  await step("cells", async () => JSON.stringify(await page.locator("#main td").allTextContents()));
  await step("channel links", async () => JSON.stringify(await tab.post("rooms").locator(".text a").allTextContents()));
  await step("spoilers in sight", async () => JSON.stringify((await page.locator("#main").innerText()).match(/.*(butler|rosebud).*/g)));
  await page.screenshot({ path: `${process.env.SCRATCH}/kiln-${n}.png` });
  await step("a spoiler opens", async () => { await tab.post("it was").locator(".spoiler").click(); await tab.sees("butler"); });
  await step("private link leads to", () => tab.post("staff link").locator(".text a").getAttribute("href"));
  await step("an old post's link", async () => { await tab.post("old link").locator(".text a").click(); await page.locator(".spotlight", { hasText: plan.publicText }).waitFor(); });
  await step("back", kiln);
  if (!n) await step("a private post's link", async () => { await tab.post("staff link").locator(".text a").click(); await page.locator(".spotlight", { hasText: plan.privateText }).waitFor(); });
  else await step("a private post's address", async () => { await tab.go((await tab.post("staff link").locator(".text a").getAttribute("href")).split("#")[1]); await page.waitForTimeout(2000); return (await page.locator("#main").innerText()).slice(0, 150); });
  await step("back", kiln);
  await step("completes a mention", async () => { await tab.box.pressSequentially("@fam150"); await tab.sees(/Chloé Fam150x/); await tab.box.fill(""); });
  await step("searches", async () => { await tab.go(`group=${plan.group}&page=search`); await page.locator("#main input").first().fill("ending"); await page.keyboard.press("Enter"); await page.locator("#main").getByText("ending").first().waitFor(); return `spoiler in sight: ${(await page.locator("#main").innerText()).includes("rosebud")}`; });
  console.log("was sent a private text:", heard.includes("zzsecret"), "of", heard.length, "bytes");
}
await browser.close();
