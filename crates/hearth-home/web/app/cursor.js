// Text goes only where it was begun.
//
// A page arrives some time after it is asked for, and until then the last one is still shown. So
// asking takes the cursor out of its field, and going back into a field calls the move off. A new
// page takes the cursor only if the member has typed nothing since, and has not lost the server.
//
// A page may also take away the field that the member is typing in. What they type on is then
// neither text for another field nor a shortcut, until they point, or press Tab or Escape.

import { on, one } from "./dom.js";
import { askAfresh } from "./live.js";
import { isShown, place, stay } from "./place.js";

const FIELD = "#app :is(input, select, textarea)";

/** The field that was last offered the cursor. @type {Element | null} */
let offered = null;
let mayTake = true;
/** Counts what shows that the member is busy with something. */
let strokes = 0;
/** Whether the field that had the cursor was taken away. */
let isAdrift = false;

export function handleCursor() {
  for (const type of /** @type {const} */ (["focusin", "input"])) {
    on(type, FIELD, (field) => {
      isAdrift = false;
      holdCursor();
      if (stay(field.closest("dialog") !== null)) askAfresh();
    });
  }
  /** @param {KeyboardEvent} event */
  const typed = ({ key, altKey, ctrlKey, metaKey }) => {
    if (key.length !== 1 || altKey || ctrlKey || metaKey) return;
    strokes += 1;
    holdCursor();
  };
  /** @param {KeyboardEvent} event */
  const strayed = (event) => {
    if (event.key === "Tab" || event.key === "Escape") isAdrift = false;
    const isText = event.key.length === 1 || event.key === "Enter";
    if (!isAdrift || !isText || event.altKey || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  document.addEventListener("keydown", typed, { capture: true });
  document.addEventListener("keydown", strayed, { capture: true });
  document.addEventListener("input", () => strokes++);
  document.addEventListener("pointerdown", () => {
    [mayTake, isAdrift] = [true, false];
  });
}

/**
 * Changes the page, and notes whether that takes the cursor's field from a member who has not asked.
 * @param {() => void} change
 */
export function watchingCursor(change) {
  const field = one(`${FIELD}:focus`);
  const wasAsked = field?.closest("dialog") && !place().has("dialog");
  change();
  if (!field || field.isConnected || wasAsked) return;
  isAdrift = true;
  holdCursor();
}

/** The member has asked for another page. */
export function releaseCursor() {
  const field = one(`${FIELD}:focus`);
  field?.blur();
  if (field) offered = null;
  [mayTake, isAdrift] = [true, false];
}

/** Nothing takes the cursor, until the member asks for something again. */
export function holdCursor() {
  mayTake = false;
}

/** Puts the cursor in a new page's field. On a phone, that would cover half of it with a keyboard. */
export function offerCursor() {
  const field = one("#thread [data-focus]") ?? one("#main [data-focus]");
  if (field !== offered && mayTake && matchMedia("(pointer: fine)").matches) field?.focus();
  offered = field;
}

/**
 * The member is done with a post, so what they type next is a new one, and no shortcut.
 * @param {Element | null | undefined} pane The one that shows the post.
 * @returns {boolean} Whether its box took the cursor.
 */
export function backToBox(pane) {
  const box = pane?.isConnected && one(".composer textarea", pane);
  if (!box || isAdrift || !matchMedia("(pointer: fine)").matches) return false;
  if (!one(`${FIELD}:focus:not(dialog *)`) && isShown()) box.focus();
  return true;
}

/** @returns {() => boolean} Whether the member has neither typed nor left the page since this call. */
export function whileIdle() {
  const [address, before] = [location.hash, strokes];
  return () => address === location.hash && before === strokes;
}
