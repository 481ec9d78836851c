// The box that posts are written in. Drafts are kept in memory only.

import { inputOf, report } from "./actions.js";
import { call } from "./api.js";
import { all, on } from "./dom.js";
import { chosenFiles, encode, setChosen } from "./files.js";
import { ask } from "./live.js";
import { toNewest } from "./scrolling.js";

/** By the id of the element around each box. @type {Map<string, string>} */
const drafts = new Map();
/** Posts go to the server one after another, so that they keep their order. */
let sending = Promise.resolve();

export function handleComposers() {
  on("input", ".composer textarea", keep);
  on("keydown", ".composer textarea, textarea[data-enter]", (box, event) => {
    // A phone's keyboard has no other way to a new line.
    const sends = event.key === "Enter" && !event.shiftKey && !event.isComposing;
    if (!sends || matchMedia("(pointer: coarse)").matches) return;
    event.preventDefault();
    box.closest("form")?.requestSubmit();
  });
  on("submit", ".composer", (form, event) => {
    event.preventDefault();
    send(form);
  });
}

export function restoreDrafts() {
  for (const box of all(".composer textarea")) {
    const draft = drafts.get(keyOf(box));
    if (draft && box instanceof HTMLTextAreaElement && !box.value) box.value = draft;
  }
}

/** @param {HTMLElement} box */
function keyOf(box) {
  return box.closest(".draft")?.id ?? "";
}

/** @param {HTMLElement} box */
function keep(box) {
  if (box instanceof HTMLTextAreaElement) drafts.set(keyOf(box), box.value);
}

/** @param {HTMLElement} form */
function send(form) {
  const [box, files] = [form.querySelector("textarea"), chosenFiles(form)];
  if (!box || (!box.value.trim() && files.length === 0)) return;
  const [key, text] = [keyOf(box), box.value];
  box.value = "";
  drafts.delete(key);
  setChosen(form, []);
  box.focus();
  if (form.closest("#main")) toNewest();
  sending = sending.then(async () => {
    try {
      const attached = files.length ? { "change/post/files": await encode(files) } : {};
      await call("write", inputOf(form, { "change/post/text": text, ...attached }));
      ask();
    } catch (error) {
      // What the server did not take goes back into the box.
      drafts.set(key, [text, drafts.get(key)].filter(Boolean).join("\n"));
      box.value = "";
      restoreDrafts();
      setChosen(form, [...files, ...chosenFiles(form)]);
      report(error);
    }
  });
}
