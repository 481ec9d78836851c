// Completes "@…". Those who are on the page are offered at once. The server adds the rest of the group after
// them, so that the first offer does not change under a member who is about to take it.

import { all, on, one } from "./dom.js";
import { adjust } from "./place.js";

/** @typedef {{ name: string, mention: string, className: string }} Offer `mention` is what taking it writes. */

const OFFERED = 8;
/** No name is longer. */
const TYPED_LETTERS = 64;
/** An at sign that is not in an address, and up to four words. Some scripts put no space before it. */
const BEGUN = /(?<![\p{sc=Latin}\p{N}])[@＠]((?:[^\s@＠]+ ){0,3}[^\s@＠]*)$/u;
const LETTERS = new Intl.Collator("und", { sensitivity: "base", usage: "search" });

/** The box in which a mention is being typed. @type {HTMLTextAreaElement | undefined} */
let completing;

export function handleMentions() {
  on("submit", ".composer", () => endOffers());
  on("input", ".composer textarea", offer);
  on("click", ".offers button", take);
  on("keyup", ".composer textarea", review);
  on("click", ".composer textarea", review);
  on("keydown", ".composer textarea", (box, event) => {
    const first = review(box);
    if (!first && event.key === "Escape") endOffers();
    if (!first || event.isComposing || !["Tab", "Enter", "Escape"].includes(event.key)) return;
    // A name that is typed in full needs no completing, whether or not the server's offers have come.
    if (event.key === "Enter" && isWhole(box)) return;
    event.preventDefault();
    if (event.key === "Escape") endOffers();
    else take(first);
  });
}

/**
 * Fits any open offers to where the cursor is now, and gives the first.
 * @param {HTMLElement} box
 */
function review(box) {
  if (box === completing) offer(box);
  return one(".offers button", box.closest("form") ?? box);
}

/** @param {HTMLElement} box */
function isWhole(box) {
  const start = box instanceof HTMLTextAreaElement ? typed(box) : undefined;
  const offers = all(".offers button", box.closest("form") ?? box);
  const isTyped = (/** @type {HTMLElement} */ it) =>
    LETTERS.compare(it.dataset.mention ?? "", start ?? "") === 0;
  return start?.endsWith(" ") || offers.some(isTyped);
}

/** Adds what a new page has to offer. */
export function showOffers() {
  if (completing?.isConnected) offer(completing);
  else endOffers();
}

function endOffers() {
  completing?.form?.querySelector(".offers")?.replaceChildren();
  completing = undefined;
  adjust({ mention: "" });
}

/** @param {HTMLTextAreaElement} box */
function typed(box) {
  return BEGUN.exec(box.value.slice(0, box.selectionStart))?.[1];
}

/**
 * Whether a name begins so, in any case and with any accents. Letters are taken apart, so that half
 * a Korean syllable fits too.
 * @param {string} name
 * @param {string} start
 */
function begins(name, start) {
  const [letters, wanted] = [name, start].map((text) => text.normalize("NFKD"));
  const starts = Array.from({ length: letters.length + 1 }, (_, end) => letters.slice(0, end));
  return starts.some((it) => LETTERS.compare(it, wanted) === 0);
}

/** @param {HTMLElement} box */
function offer(box) {
  if (!(box instanceof HTMLTextAreaElement && box.form)) return;
  const start = typed(box);
  if (start === undefined || start.length > TYPED_LETTERS) return endOffers();
  if (box !== completing) endOffers();
  completing = box;
  adjust({ mention: `@${start}` });
  const fits = (/** @type {Offer} */ { name }) =>
    name.split(/\s+/).some((_, at, words) => begins(words.slice(at).join(" "), start));
  const near = all(".post .author").map(({ textContent: name, dataset }) => {
    return { name, mention: dataset.mention ?? name, className: "" };
  });
  // The server's list may be for fewer letters than have been typed by now. It takes no account of a last space.
  const isCurrent = one("#completions")?.dataset.typed === start && !start.endsWith(" ");
  /** @param {string} selector */
  const listed = (selector) =>
    all(`#completions ${selector}`)
      .filter((it) => it instanceof HTMLOptionElement)
      .map(({ label, value, className }) => ({ name: label, mention: value, className }))
      .filter((it) => isCurrent || fits(it));
  const people = distinct([...near.filter(fits).reverse(), ...listed(":not(.crowd)")]);
  const offers = distinct([...people.slice(0, OFFERED), ...listed(".crowd").slice(0, OFFERED)]);
  const holder = one(".offers", box.form);
  // A button that is being pressed must stay.
  const old = all("button", holder ?? box);
  const buttons = offers.map(({ name, mention, className }) => {
    const same = old.find((it) => it.dataset.mention === mention && it.textContent === name);
    const made = document.createElement("button");
    made.dataset.mention = mention;
    return same ?? Object.assign(made, { type: "button", textContent: name, className });
  });
  if (old.length !== buttons.length || old.some((it, at) => it !== buttons[at]))
    holder?.replaceChildren(...buttons);
}

/** @param {Offer[]} offers */
function distinct(offers) {
  return [...new Map(offers.map((it) => [it.mention, it])).values()];
}

/** @param {HTMLElement} button */
function take(button) {
  const box = button.closest("form")?.querySelector("textarea");
  if (!box) return;
  const end = box.selectionStart;
  box.setRangeText(`${button.dataset.mention} `, end - (typed(box)?.length ?? 0), end, "end");
  box.focus();
  box.dispatchEvent(new Event("input", { bubbles: true }));
  endOffers();
}
