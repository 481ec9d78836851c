// Completes "@…" with the names of those who are on the page.

import { all, on, one } from "./dom.js";

const OFFERED = 5;

export function handleMentions() {
  on("input", ".composer textarea", offer);
  on("click", ".offers button", take);
  on("keydown", ".composer textarea", (box, event) => {
    const first = one(".offers button", box.closest("form") ?? box);
    if (!first || !["Tab", "Enter", "Escape"].includes(event.key)) return;
    event.preventDefault();
    if (event.key === "Escape") first.parentElement?.replaceChildren();
    else take(first);
  });
}

/** @param {HTMLTextAreaElement} box */
function typed(box) {
  return /(?:^|\s)@([^\s@]*)$/.exec(box.value.slice(0, box.selectionStart))?.[1];
}

/** @param {HTMLElement} box */
function offer(box) {
  if (!(box instanceof HTMLTextAreaElement && box.form)) return;
  const start = typed(box)?.toLowerCase();
  const names = new Set(all(".post .author").map((author) => author.textContent ?? ""));
  const fits = [...names].filter(
    (name) => start !== undefined && name.toLowerCase().startsWith(start),
  );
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
