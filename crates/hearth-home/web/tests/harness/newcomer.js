// A server that takes sign-ups, and someone who comes to it with only a phone.

import { behindProxy } from "./proxy.js";
import { open } from "./scene.js";

export const PHONE = { viewport: { width: 380, height: 760 }, isMobile: true, hasTouch: true };

/**
 * A personal server behind a proxy, whose first member, Olive, has a private group that is open to sign-ups.
 * @param {string} name
 * @param {string[]} terms Options of `sign-up open`.
 * @param {string[]} options Those of the server.
 */
export async function openHouse(name, terms = [], options = []) {
  const { home, ...proxy } = await behindProxy(name, ...options);
  /** @type {{ group: string }} */
  const { group } = await home.run("group", "create", "Choir");
  await home.run("name", group, "Olive");
  await home.run("sign-up", "open", group, ...terms);
  /** @type {(...options: string[]) => Promise<string>} */
  const invite = async (...options) => (await home.run("invite", "create", group, ...options)).link;
  return { home, group, invite, ...proxy };
}

/**
 * Goes from an invite link to its group, in a new browser.
 * @param {string} link
 * @param {string} name
 */
export async function signUp(link, name) {
  const tab = await open(link, PHONE);
  const phrase = (await keepWords(tab, await seeWords(tab, name))).join(" ");
  await tab.press("Join");
  await tab.box.waitFor();
  return { tab, phrase };
}

/**
 * Gives a name on an invite's page, and reads the recovery phrase.
 * @param {import("./tab.js").Tab} tab
 * @param {string} name
 */
export async function seeWords(tab, name) {
  await tab.fill("Your name", name);
  await tab.press("Continue");
  await tab.page.locator("#words").waitFor();
  return tab.page.locator("#words li").allInnerTexts();
}

/**
 * Says that the phrase is kept, and answers the check from a copy.
 * @param {import("./tab.js").Tab} tab
 * @param {string[]} words
 */
export async function keepWords(tab, words) {
  await tab.page.getByLabel("I have kept").check();
  await tab.fill("The first word", words[0]);
  await tab.fill("The last word", words[23]);
  return words;
}

/**
 * @param {import("./tab.js").Tab} phone
 * @param {string} text
 */
export async function send(phone, text) {
  await phone.box.fill(text);
  await phone.press("Send");
}
