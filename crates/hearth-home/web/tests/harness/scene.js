// A cluster and a browser for one file of stories.

import assert from "node:assert/strict";
import { after, afterEach } from "node:test";
import { launch } from "./chromium.js";
import { Dev, PATIENCE_MS } from "./dev.js";
import { Tab } from "./tab.js";

export const [dev, browser] = await Promise.all([Dev.start(), launch()]);
/** Uncaught errors and breaches of the content security policy, which fail any story. */
const faults = /** @type {string[]} */ ([]);

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(faults.splice(0), []);
});
after(() => Promise.all([browser.close(), dev.stop()]));

/**
 * Opens a link in a browser that has no state.
 * @param {string} link
 * @param {import("playwright-core").BrowserContextOptions} options
 * @param {boolean} isShared Whether the server has several members, and so must ask whose link it is.
 */
export async function open(link, options = {}, isShared = false) {
  const page = await (await browser.newContext(options)).newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(`${error.stack}`));
  page.on("console", (said) => /Policy|Trusted/.test(said.text()) && faults.push(said.text()));
  await page.goto(link);
  if (isShared) {
    await page.locator("#confirm[open]", { hasText: "one of several members" }).waitFor();
    await page.locator("#confirm-yes").click();
  }
  await page.locator("#main, #signed-out:visible, #naming:visible, #refused:visible").waitFor();
  return new Tab(page);
}

/**
 * @param {Tab} tab
 * @param {string} address It is opened in another tab of the same browser.
 */
export async function beside(tab, address) {
  const other = new Tab(await tab.page.context().newPage());
  other.page.setDefaultTimeout(PATIENCE_MS);
  await other.page.goto(address);
  return other;
}

/**
 * @param {import("./dev.js").Cli} member
 * @param {import("playwright-core").BrowserContextOptions} options
 */
export async function signIn(member, options = {}) {
  const { link } = await member.run("web");
  return open(link, options, (await member.run("account", "list")).members.length > 1);
}

/**
 * A new group of Ash's, which Birch has joined and both have open.
 * @param {string} kind An option of `group create`.
 */
export async function together(kind = "--public") {
  /** @type {string} */
  const group = (await dev.a.run("group", "create", "Makers", kind)).group;
  await dev.b.run("join", group);
  await Promise.all([dev.a.run("name", group, "Ash"), dev.b.run("name", group, "Birch")]);
  const [ash, birch] = await Promise.all([signIn(dev.a), signIn(dev.b)]);
  await Promise.all([ash.enter(group), birch.enter(group)]);
  return { group, ash, birch };
}
