// The keyboard. The server's "Keyboard" dialog lists these.

import { all, on, one } from "./dom.js";
import { adjust, place } from "./place.js";
import { postAtHand } from "./scrolling.js";

export function handleKeys() {
  on("keydown", "html", (_, event) => {
    if (!one("dialog[open]") && !event.isComposing && handle(event)) event.preventDefault();
  });
}

/**
 * @param {KeyboardEvent} event
 * @returns {boolean} Whether the key did something.
 */
function handle({ key, altKey, ctrlKey, metaKey, shiftKey, target }) {
  if (!(target instanceof HTMLElement)) return false;
  const step = { ArrowUp: -1, ArrowDown: 1 }[key];
  if (altKey && step) return press(beside(shiftKey ? "#rail .group" : "#side .channel", step));
  if ((ctrlKey || metaKey) && key === "k") return press(one("#search-link"));
  if (altKey || ctrlKey || metaKey) return false;
  const pane = target.closest(".pane") ?? document;
  if (key === "Escape") {
    if (place().has("menu")) return press(one(".scrim"));
    if (target.closest(".post")) return focus(one(".composer textarea", pane));
    return press(one("#close-thread"));
  }
  if (target instanceof HTMLTextAreaElement && !target.value && step === -1) {
    return focus(postAtHand(pane));
  }
  if (target.matches("input, textarea, select")) return false;
  if (key === "?") {
    adjust({ dialog: "keys" });
    return true;
  }
  if (!target.matches(".post")) return false;
  if (!step) return press(one(`[aria-keyshortcuts="${CSS.escape(key)}"]`, target));
  const stops = all(".post, .composer textarea", pane);
  return focus(stops[stops.indexOf(target) + step]);
}

/**
 * The link before or after the current one.
 * @param {string} selector
 * @param {number} step
 */
function beside(selector, step) {
  const links = all(selector);
  const current = links.findIndex((link) => link.hasAttribute("aria-current"));
  return links.at((current + step) % links.length);
}

/** @param {HTMLElement | null | undefined} element */
function press(element) {
  element?.click();
  return Boolean(element);
}

/** @param {HTMLElement | null | undefined} element */
function focus(element) {
  element?.focus();
  return Boolean(element);
}
