// What the page says to the member, or asks, outside the server's view.

import { fixture } from "./dom.js";
import { inTurns } from "./turns.js";

const TOAST_MS = 6000;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let fading;
/**
 * Questions and codes are shown one at a time, and each keeps its turn until the browser has said that its
 * dialog is closed. That word comes up to a frame late, and would otherwise pass for the next one's answer.
 */
const inTurn = inTurns(1);
let isSilenced = false;

/** The member has signed out, so nothing more of theirs is shown. The page is loaded anew once anyone has signed in. */
export function silenceNotices() {
  isSilenced = true;
  fixture("toast").togglePopover(false);
  fixture("toast").replaceChildren();
}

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
 * @param {boolean} isSigningIn Whether it is for whoever is signing in, who is asked in a signed-out tab too.
 */
export async function agrees(question, yes, isSigningIn = false) {
  const texts = { "confirm-text": question, "confirm-yes": yes };
  return (await show("confirm", texts, isSigningIn)) === "yes";
}

/**
 * Shows a code that the server does not keep.
 * @param {string} about
 * @param {string} value
 */
export async function reveal(about, value) {
  fixture("secret-copy").onclick = () => copy(fixture("secret-value").textContent);
  await show("secret", { "secret-text": about, "secret-value": value });
}

/** @param {string} text */
export async function copy(text) {
  await navigator.clipboard.writeText(text);
  toast("Copied", "saved");
}

/**
 * Shows a dialog in its turn, and gives the value of the button that closed it.
 * @param {string} id
 * @param {Record<string, string>} texts What its parts say, by their ids.
 */
function show(id, texts, isSigningIn = false) {
  return inTurn(async () => {
    if (isSilenced && !isSigningIn) return "";
    const dialog = /** @type {HTMLDialogElement} */ (fixture(id));
    for (const [part, text] of Object.entries(texts)) fixture(part).textContent = text;
    dialog.returnValue = "";
    dialog.showModal();
    await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
    for (const part of Object.keys(texts)) fixture(part).textContent = "";
    return dialog.returnValue;
  });
}
