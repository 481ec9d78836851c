// Measures the app in a busy group. `time_to_show_a_busy_group` runs it, with the group, and the
// folder and process id of several personal servers that have never seen that group.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { launch } from "./harness/chromium.js";
import { Cli } from "./harness/dev.js";
import { Tab } from "./harness/tab.js";

const WATCH_S = Number(process.env.WATCH_S ?? 120);
const [group, ...rest] = process.argv.slice(2);
const homes = rest.flatMap((it, at) =>
  at % 2 ? [] : [{ cli: new Cli(it), pid: Number(rest[at + 1]) }],
);
const browser = await launch();

/**
 * @param {string} what
 * @param {number[]} samples
 */
function report(what, samples) {
  const sorted = samples.toSorted((a, b) => a - b).map(Math.round);
  const at = (/** @type {number} */ share) => sorted[Math.ceil(share * sorted.length) - 1];
  console.log(`${what}: median ${at(0.5)}, p99 ${at(0.99)}, most ${at(1)} ms, of ${sorted.length}`);
}

/** @param {number} pid */
function residentMib(pid) {
  return Math.round(
    Number(/VmRSS:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))?.[1]) / 1024,
  );
}

/** @param {() => Promise<unknown>} work */
async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

/**
 * Opens the group with a sign-in link, in a browser with no cache, until its texts are drawn.
 * @param {Cli} member
 */
async function open(member) {
  const { link } = await member.run("web");
  const page = await (
    await browser.newContext({ viewport: { width: 1280, height: 760 } })
  ).newPage();
  await page.goto(`${link}&group=${group}`, { waitUntil: "commit" });
  const drawn = await page.waitForFunction(
    () => document.querySelectorAll(".post .text").length >= 40 && performance.now(),
  );
  return { tab: new Tab(page), ms: Number(await drawn.jsonValue()) };
}

const [first, again] = /** @type {number[][]} */ ([[], []]);
for (const { cli, pid } of homes) {
  for (const times of [first, again]) {
    const { tab, ms } = await open(cli);
    times.push(ms);
    await tab.page.context().close();
  }
  if (cli !== homes.at(-1)?.cli) process.kill(pid, "SIGSTOP");
}
report("opening the group, which the server has never seen", first);
report("opening it again", again);

const { cli, pid } = homes[homes.length - 1];
await cli.run("join", group);
const { tab } = await open(cli);
const { page } = tab;
const [tools, system] = [
  await page.context().newCDPSession(page),
  await browser.newBrowserCDPSession(),
];
await tools.send("Performance.enable");
const samples = await page.evaluateHandle(() => {
  const [ages, keys, stale] = /** @type {number[][]} */ ([[], [], []]);
  const afterPaint = (/** @type {() => void} */ note) =>
    requestAnimationFrame(() => setTimeout(note));
  addEventListener("keydown", (key) =>
    afterPaint(() => keys.push(performance.now() - key.timeStamp)),
  );
  setInterval(() => {
    const times = document.querySelector("#main .timeline")?.textContent?.match(/\d{13}/g) ?? [];
    ages.push(Date.now() - Math.max(...times.map(Number)));
    if (document.querySelector(".stale, #lost:not([hidden])")) stale.push(1);
  }, 97);
  return { ages, keys, stale };
});

const saves = /** @type {number[]} */ ([]);
for (let [began, next] = [Date.now(), 0]; next <= WATCH_S; ) {
  const text = `my post number ${saves.length}`;
  await tab.box.pressSequentially(text, { delay: 60 });
  const saved = (/** @type {string} */ text) =>
    [...document.querySelectorAll(".post:has(.saved)")].some((it) =>
      it.textContent?.includes(text),
    );
  saves.push(
    await timed(() =>
      Promise.all([page.waitForFunction(saved, text), page.keyboard.press("Enter")]),
    ),
  );
  if (Date.now() - began < next * 1000) continue;
  await tools.send("HeapProfiler.collectGarbage");
  const { metrics } = await tools.send("Performance.getMetrics");
  const metric = (/** @type {string} */ name) => metrics.find((it) => it.name === name)?.value ?? 0;
  const { processInfo } = await system.send("SystemInfo.getProcessInfo");
  const tabMib = Math.max(
    ...processInfo.filter((it) => it.type === "renderer").map((it) => residentMib(it.id)),
  );
  console.log(
    `${next} s: heap ${(metric("JSHeapUsedSize") / 2 ** 20).toFixed(1)} MiB, ${metric("Nodes")} nodes,`,
    `tab ${tabMib} MiB, busy for ${metric("TaskDuration").toFixed(1)} s, server ${residentMib(pid)} MiB`,
  );
  next += WATCH_S / 6;
}
const { ages, keys, stale } = await samples.jsonValue();
report("a key, until it is drawn", keys);
report("Enter, until the post shows as saved", saves);
report("the age of the newest text on the page", ages);
console.log(`stale in ${stale.length} of ${ages.length} looks`);

await page.locator(".timeline").hover();
await page.mouse.wheel(0, -1500);
await page.locator(".to-newest").waitFor();
const held = await page.locator("#main .post").first().getAttribute("id");
await sleep(3000);
console.log(`after scrolling back, the posts stay: ${await page.locator(`#${held}`).isVisible()}`);
await tab.press("Search");
const searches = [];
for (const number of [1, 2, 3, 4, 5]) {
  const words = `number ${saves.length - number} my`;
  searches.push(
    await timed(() =>
      tab
        .fill("Search for words", words)
        .then(() => tab.sees(`my post number ${saves.length - number}`)),
    ),
  );
}
report("a search", searches);
await browser.close();
