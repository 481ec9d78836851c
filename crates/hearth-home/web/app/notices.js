// What the page says to the member, or asks, outside the server's view.

import { fixture } from "./dom.js";

const TOAST_MS = 6000;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let fading;

/**
 * @param {string} text
 * @param {"saved" | "pending" | "rejected"} tone
 */
export function toast(text, tone) {
  const box = fixture("toast");
  Object.assign(box, { textContent: text, className: tone });
  // Showing it anew lifts it above a dialog that was opened since.
  box.togglePopover(false);
  box.togglePopover(true);
  clearTimeout(fading);
  fading = setTimeout(() => box.togglePopover(false), tone === "saved" ? TOAST_MS / 3 : TOAST_MS);
}

/**
 * @param {string} question
 * @param {string} yes The label of the button that agrees.
 */
export async function agrees(question, yes) {
  fixture("confirm-text").textContent = question;
  fixture("confirm-yes").textContent = yes;
  const answer = await untilClosed("confirm");
  for (const id of ["confirm-text", "confirm-yes"]) fixture(id).textContent = "";
  return answer === "yes";
}

/**
 * Shows a code that the server does not keep.
 * @param {string} about
 * @param {string} value
 */
export async function reveal(about, value) {
  fixture("secret-text").textContent = about;
  fixture("secret-value").textContent = value;
  fixture("secret-copy").onclick = () => copy(value);
  await untilClosed("secret");
  fixture("secret-value").textContent = "";
}

/** @param {string} text */
export async function copy(text) {
  await navigator.clipboard.writeText(text);
  toast("Copied", "saved");
}

/**
 * @param {string} id
 * @returns {Promise<string>}
 */
function untilClosed(id) {
  const dialog = /** @type {HTMLDialogElement} */ (fixture(id));
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue);
  });
}
