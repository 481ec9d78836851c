// A text that leaves the page unsaved, with its dialog or its form, waits in the tray. It goes back
// into its field when that is shown again.

import { all, on, one } from "./dom.js";
import { carryOn, carryOver, isField, isUnderWay, isUnsaved } from "./fields.js";
import { confirmLeavingIf, fillTray, onDiscarding } from "./tray.js";

/** The fields that were typed in, by what they hold. @type {Map<string, import("./fields.js").Field>} */
const typed = new Map();

export function handleStrays() {
  on(
    "input",
    "[data-keep]",
    (field) => isField(field) && typed.set(`${field.dataset.keep}`, field),
  );
  confirmLeavingIf(() => [...typed.values()].some(isUnsaved));
  onDiscarding(() => typed.clear());
}

/** The most revisions that the server is asked about, which keeps a question within its limit. */
const KEPT = 100;

/** Names the posts whose revisions are kept here, so that the server can say which are retracted. */
export function keptRevisions() {
  const revisions = [...typed].filter(([, field]) => field.dataset.group).slice(-KEPT);
  return revisions.map(([post, field]) => `${field.dataset.group}.${post}`).join();
}

/** @param {Element} field */
function isInSight(field) {
  return field.isConnected && !field.closest("dialog:not([open])");
}

export function showStrays() {
  const rows = [];
  for (const [key, field] of [...typed].filter(([, field]) => !isInSight(field))) {
    const isRetracted = one(
      `[data-retracted="${key}"], [id$="-${key}"] .placeholder:is(.retracted, .pending)`,
    );
    const [again] = all(`[data-keep="${key}"]`).filter(isField).filter(isInSight);
    const Discard = () => {
      typed.delete(key);
      showStrays();
    };
    if (isUnderWay(field) && !isRetracted) {
      if (again) carryOn(field, again);
      continue;
    }
    if (isRetracted || !isUnsaved(field)) typed.delete(key);
    else if (again) typed.set(key, carryOver(field, again));
    else if (!field.value.trim()) typed.delete(key);
    else {
      const about = `${field.dataset.about} that was not saved`;
      rows.push({ key, about, text: field.value, files: [], actions: { Discard } });
    }
  }
  fillTray("strays", rows);
}
