// The tray under every page, for writing that the server does not have and no box shows. It is in
// memory only, so leaving the app with any such writing is confirmed.

import { all, fixture } from "./dom.js";
import { copy } from "./notices.js";
import { saveAs } from "./saving.js";

/**
 * @typedef {object} Row
 * @property {string} key Tells it from a row that looks the same.
 * @property {string} about What it is, and why it is here.
 * @property {string} text
 * @property {File[]} files
 * @property {Record<string, () => void>} actions By their buttons' labels.
 */

/** What each list was last drawn from. @type {Map<string, string>} */
const drawn = new Map();
/** Whether the member has signed out. The page is loaded anew before anyone signs in. */
let isDiscarded = false;
/** @type {(() => void)[]} */
const discards = [];

/** @param {() => void} discard It forgets some writing, and is called when the member signs out. */
export function onDiscarding(discard) {
  discards.push(discard);
}

export function discardWriting() {
  isDiscarded = true;
  for (const discard of discards) discard();
  for (const list of drawn.keys()) fixture(list).replaceChildren();
  drawn.clear();
  fixture("tray").hidden = true;
}

/**
 * @param {"unsent" | "stranded" | "strays"} list
 * @param {Row[]} rows
 */
export function fillTray(list, rows) {
  if (isDiscarded) return;
  const looks = rows.map(({ key, about, text, files, actions }) => [
    [key, about, text, files.map((file) => file.name)],
    Object.keys(actions),
  ]);
  // Drawing it again would drop a selection.
  if (drawn.get(list) === JSON.stringify(looks)) return;
  drawn.set(list, JSON.stringify(looks));
  fixture(list).replaceChildren(...rows.map(row));
  fixture("tray").hidden = all("#tray .line").length === 0;
}

/** @param {() => boolean} hasWriting */
export function confirmLeavingIf(hasWriting) {
  addEventListener("beforeunload", (event) => hasWriting() && event.preventDefault());
}

/** @param {Row} row */
function row({ about, text, files, actions }) {
  const words = element("div", "grow", element("small", "pending", about));
  words.append(Object.assign(element("p", "plain", text), { dir: "auto" }));
  for (const file of files) {
    const onclick = () => saveAs(file.name, file);
    words.append(
      Object.assign(element("button", "replies", file.name), { onclick, title: "Save" }),
    );
  }
  const buttons = Object.entries({ Copy: () => copy(text), ...actions }).map(([label, onclick]) =>
    Object.assign(element("button", "button small", label), { onclick }),
  );
  return element("div", "line", words, ...buttons);
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(string | Node)[]} children
 */
function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}
