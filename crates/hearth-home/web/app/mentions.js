// Completes "@…" with the names of those who are on the page.

import { all, on, one } from "./dom.js";

const OFFERED = 5;
/** An at sign that is not in an address. Some scripts put no space before it. */
const BEGUN = /(?<![\p{sc=Latin}\p{N}])[@＠]([^\s@＠]*)$/u;
const LETTERS = new Intl.Collator("und", { sensitivity: "base", usage: "search" });

export function handleMentions() {
  on("input", ".composer textarea", offer);
  on("click", ".offers button", take);
  on("keyup", ".composer textarea", review);
  on("click", ".composer textarea", review);
  on("keydown", ".composer textarea", (box, event) => {
    const first = review(box);
    if (!first || event.isComposing || !["Tab", "Enter", "Escape"].includes(event.key)) return;
    event.preventDefault();
    if (event.key === "Escape") first.parentElement?.replaceChildren();
    else take(first);
  });
}

/**
 * Fits any open offers to where the cursor is now, and gives the first.
 * @param {HTMLElement} box
 */
function review(box) {
  const first = () => one(".offers button", box.closest("form") ?? box);
  if (first()) offer(box);
  return first();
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
  const names = new Set(all(".post .author").map((author) => author.textContent ?? ""));
  const fits = [...names].filter((name) => start !== undefined && begins(name, start));
  const buttons = fits
    .slice(-OFFERED)
    .map((textContent) =>
      Object.assign(document.createElement("button"), { type: "button", textContent }),
    );
  one(".offers", box.form)?.replaceChildren(...buttons);
}

/** @param {HTMLElement} button */
function take(button) {
  const box = button.closest("form")?.querySelector("textarea");
  if (!box) return;
  const end = box.selectionStart;
  box.setRangeText(`${button.textContent} `, end - (typed(box)?.length ?? 0), end, "end");
  box.focus();
  box.dispatchEvent(new Event("input", { bubbles: true }));
}
