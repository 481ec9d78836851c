// The box that posts are written in.

import { on } from "./dom.js";
import { changeDraft, draftOf } from "./drafts.js";
import { toNewest } from "./scrolling.js";
import { enqueue } from "./sending.js";

export function handleComposers() {
  on("keydown", ".composer textarea, textarea[data-enter]", (box, event) => {
    // A phone's keyboard has no other way to a new line.
    const sends = event.key === "Enter" && !event.shiftKey && !event.isComposing;
    if (!sends || matchMedia("(pointer: coarse)").matches) return;
    event.preventDefault();
    box.closest("form")?.requestSubmit();
  });
  on("submit", ".composer", (form, event) => {
    event.preventDefault();
    const draft = draftOf(form);
    if (!draft.text.trim() && draft.files.length === 0) return;
    enqueue(form, draft);
    changeDraft(form, { text: "", files: [] });
    form.querySelector("textarea")?.focus();
    toNewest(form);
  });
}
