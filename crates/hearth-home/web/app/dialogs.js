// Opens and closes the dialog and the menu that the server renders.

import { all, on, one } from "./dom.js";
import { adjust } from "./place.js";

/** @type {Element | null} */
let opener = null;

export function handleDialogs() {
  on("close", "#app dialog", () => adjust({ dialog: "" }));
  on("click", "dialog", (dialog, event) => {
    const box = dialog.getBoundingClientRect();
    const [x, y] = [event.clientX, event.clientY];
    const outside = x < box.left || x > box.right || y < box.top || y > box.bottom;
    if (outside && event.target === dialog && dialog instanceof HTMLDialogElement) dialog.close();
  });
}

/** Opens the dialog that the page has. If it has none, what that was about is gone. */
export function showDialog() {
  if (!one("#app dialog")) adjust({ dialog: "" });
  for (const dialog of all("#app dialog:not([open])")) {
    if (!(dialog instanceof HTMLDialogElement)) continue;
    if (document.activeElement !== document.body) opener = document.activeElement;
    dialog.showModal();
    const text = dialog.querySelector("textarea");
    text?.setSelectionRange(text.value.length, text.value.length);
  }
  if (opener instanceof HTMLElement && !one("#app dialog")) {
    (opener.closest("article") ?? opener).focus({ preventScroll: true });
    opener = null;
  }
}
