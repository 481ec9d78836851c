// Follows an old post's link on a phone, or for the second member at a desk. Run from the repository's root.
const harness = `${process.cwd()}/crates/hearth-home/web/tests/harness`;
const { launch } = await import(`${harness}/chromium.js`);
const { Tab } = await import(`${harness}/tab.js`);
const plan = JSON.parse(process.argv[2]);
const browser = await launch();
await Promise.all(plan.links.map(async (link, n) => {
  const page = await (await browser.newContext(n === 1 ? {} : { viewport: { width: 390, height: 780 }, isMobile: true, hasTouch: true })).newPage();
  page.setDefaultTimeout(5000);
  const tab = new Tab(page);
  const asked = [];
  page.on("websocket", (socket) => socket.on("framesent", ({ payload }) => asked.push(String(payload).match(/at=12345[^"]*/)?.[0])));
  await page.goto(link);
  await tab.box.waitFor({ timeout: 4000 }).catch(async () => console.log(n, "no composer:", JSON.stringify((await page.locator("body").innerText()).slice(0, 300))));
  for (let round = 0; round < 3; round++) {
    await tab.go(`group=${plan.group}&channel=${plan.kiln}`);
    await tab.post("old link").locator(".text a").click();
    const lit = await page.locator(".spotlight", { hasText: plan.text }).waitFor({ timeout: 2500 }).then(() => true, () => false);
    await page.waitForTimeout(500);
    const top = await tab.post(plan.text).first().evaluate((it) => it.getBoundingClientRect().top, null, { timeout: 500 }).catch(() => "absent");
    console.log(n, round, { lit, top }, [...new Set(asked.splice(0))].join(" "));
    if (!lit) await page.screenshot({ path: `${process.env.SCRATCH}/link.png` });
  }
}).map((it) => it.catch((error) => console.log(error.message.slice(0, 200)))));
await browser.close();
