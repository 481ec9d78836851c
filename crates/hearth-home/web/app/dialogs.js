// Opens and closes the dialog and the menu that the server renders.

import { backToBox } from "./cursor.js";
import { all, on, one } from "./dom.js";
import { discard, fieldsOf, isUnsaved } from "./fields.js";
import { askAfresh } from "./live.js";
import { agrees } from "./notices.js";
import { adjust } from "./place.js";

/** @type {Element | null} */
let opener = null;
/** The pane of the post that the dialog was opened from. @type {Element | null | undefined} */
let pane;
/**
 * The dialogs that this module has closed. The browser tells of a closing up to a frame later, by when the member
 * may have asked for another. So that word counts only for a dialog which closed with no warning.
 * @type {WeakSet<Element>}
 */
const closed = new WeakSet();

export function handleDialogs() {
  let beganOutside = false;
  on("close", "#app dialog:not([open])", (dialog) => closed.has(dialog) || closeDialog(dialog));
  on("cancel", "#app dialog", async (dialog, event) => {
    if (!event.cancelable || !fieldsOf(dialog).some(isUnsaved)) return closeDialog(dialog);
    event.preventDefault();
    if (await agrees("Discard what you have entered?", "Discard")) dismiss(dialog);
  });
  on("click", "#app dialog .dismiss", dismiss);
  on("click", ".scrim", (scrim) => {
    one("#menu")?.classList.remove("open");
    scrim.remove();
    adjust({ menu: "" });
    // The page no longer is as the server drew it.
    askAfresh();
  });
  on("pointerdown", "dialog", (dialog, event) => {
    beganOutside = isOutside(dialog, event);
  });
  // A selection that is dragged past the edge ends in a click outside, too.
  on("click", "dialog", (dialog, event) => {
    const closes = beganOutside && isOutside(dialog, event) && !fieldsOf(dialog).some(isUnsaved);
    // A code that is shown once stays until the member is done with it.
    if (!closes || dialog.id === "secret") return;
    if (dialog.closest("#app")) closeDialog(dialog);
    else if (dialog instanceof HTMLDialogElement) dialog.close();
  });
}

/** @param {HTMLElement} inside A dialog whose changes the member gives up, or a part of it. */
function dismiss(inside) {
  const dialog = /** @type {HTMLElement} */ (inside.closest("dialog"));
  for (const field of fieldsOf(dialog)) discard(field);
  closeDialog(dialog);
}

/**
 * It closes at once, since the server may not be there to answer.
 * @param {HTMLElement} dialog
 */
export function closeDialog(dialog) {
  adjust({ dialog: "" });
  closed.add(dialog);
  /** @type {HTMLDialogElement} */ (dialog).close();
  if (backToBox(pane)) opener = null;
  pane = null;
}

/**
 * @param {HTMLElement} dialog
 * @param {MouseEvent} event
 */
function isOutside(dialog, { clientX: x, clientY: y, target }) {
  const box = dialog.getBoundingClientRect();
  return target === dialog && (x < box.left || x > box.right || y < box.top || y > box.bottom);
}

/** Opens the dialog that the page has. If it has none, what that was about is gone. */
export function showDialog() {
  if (!one("#app dialog")) adjust({ dialog: "" });
  for (const dialog of all("#app dialog:not([open])")) {
    if (!(dialog instanceof HTMLDialogElement)) continue;
    if (document.activeElement !== document.body) opener = document.activeElement;
    pane ??= opener?.closest(".post")?.closest(".pane");
    closed.delete(dialog);
    dialog.showModal();
    const text = dialog.querySelector("textarea");
    text?.setSelectionRange(text.value.length, text.value.length);
  }
  if (opener instanceof HTMLElement && !one("#app dialog")) {
    if (!backToBox(pane)) (opener.closest("article") ?? opener).focus({ preventScroll: true });
    [opener, pane] = [null, null];
  }
}
