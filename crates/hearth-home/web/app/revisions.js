// A revision whose dialog goes away unasked, as when its author is banned, stays in the tray.

import { on, one } from "./dom.js";
import { isField, isUnsaved } from "./fields.js";
import { confirmLeavingIf, fillTray } from "./tray.js";

/** The boxes of revisions that were typed in. @type {Set<import("./fields.js").Field>} */
const boxes = new Set();

export function handleRevisions() {
  on("input", "textarea[data-post]", (box) => isField(box) && boxes.add(box));
  confirmLeavingIf(() => [...boxes].some(isUnsaved));
}

export function showRevisions() {
  const rows = [];
  for (const box of [...boxes].filter((box) => !box.isConnected)) {
    const isRetracted = one(`[id$="-${box.dataset.post}"] .placeholder:is(.retracted, .pending)`);
    const Discard = () => {
      boxes.delete(box);
      showRevisions();
    };
    if (isRetracted || !isUnsaved(box)) boxes.delete(box);
    else {
      const [key, about] = [`${box.dataset.post}`, "A revision that was not saved"];
      rows.push({ key, about, text: box.value, files: [], actions: { Discard } });
    }
  }
  fillTray("unrevised", rows);
}
