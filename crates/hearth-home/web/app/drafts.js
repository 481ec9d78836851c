// What is written in each box, with its files. Drafts are kept in memory only.

import { all, on, one } from "./dom.js";
import { confirmLeavingIf, fillTray, onDiscarding } from "./tray.js";

/**
 * @typedef {object} Draft
 * @property {string} text
 * @property {File[]} files
 * @property {string} label What its box is called.
 * @property {string[]} within The ids of its group and its channel.
 */

/** By the id of the element around each box. None is empty. @type {Map<string, Draft>} */
const drafts = new Map();
/** The groups and channels that had no box when they were last shown. @type {Set<string>} */
const shut = new Set();
/** The boxes that went while the member stayed where they were. @type {Set<string>} */
const vanished = new Set();
/** The files that each box shows. @type {WeakMap<Element, File[]>} */
const listed = new WeakMap();
/** The files that were chosen when their draft was told to keep metadata. @type {WeakSet<File>} */
const untouched = new WeakSet();

/** @param {File[]} files A draft's. */
export function keepsMetadata(files) {
  return files.some((file) => untouched.has(file));
}

export function handleDrafts() {
  on("input", ".composer textarea", (box) => {
    if (box instanceof HTMLTextAreaElement) changeDraft(box, { text: box.value });
  });
  confirmLeavingIf(() => drafts.size > 0);
  onDiscarding(() => drafts.clear());
}

/**
 * @param {Element} inside Any part of a box.
 * @returns {Draft}
 */
export function draftOf(inside) {
  const { id, dataset } = around(inside);
  const [label, within] = [dataset.label ?? "", dataset.within?.split(" ") ?? []];
  return drafts.get(id) ?? { text: "", files: [], label, within };
}

/**
 * @param {Element} inside
 * @param {Partial<Draft>} change
 */
export function changeDraft(inside, change) {
  const [{ id }, draft] = [around(inside), { ...draftOf(inside), ...change }];
  if (draft.text || draft.files.length) drafts.set(id, draft);
  else drafts.delete(id);
  showDrafts();
}

/**
 * Changes a page that the member has not left, and notes which boxes that takes away.
 * @param {() => void} change
 */
export function watchingBoxes(change) {
  for (const { id } of all(".draft")) vanished.add(id);
  change();
}

/** Puts each draft in its box, or in the tray if the page says that it can have none. */
export function showDrafts() {
  for (const holder of all(".draft")) {
    const [{ text, files }, box] = [draftOf(holder), holder.querySelector("textarea")];
    for (const id of draftOf(holder).within) shut.delete(id);
    vanished.delete(holder.id);
    if (box && box.value !== text) box.value = text;
    if (listed.get(holder) !== files) showFiles(holder, files);
  }
  for (const notice of all("[data-shut]")) shut.add(notice.dataset.shut ?? "");
  /** @param {string[]} within */
  const isUnlisted = ([group, channel]) =>
    one(`#side .channel[href*="${group}"]`) && !one(`#side .channel[href*="${channel}"]`);
  const stranded = [...drafts].filter(
    ([id, { within }]) =>
      vanished.has(id) ||
      within.some((it) => shut.has(it)) ||
      (isUnlisted(within) && !document.getElementById(id)),
  );
  const rows = stranded.map(([id, draft]) => {
    const Discard = () => {
      drafts.delete(id);
      showDrafts();
    };
    const emptyBox = () =>
      all(`#main .draft[data-within^="${draft.within[0]} "]`).find((it) => !drafts.has(it.id));
    const move = () => {
      const box = emptyBox();
      if (box && drafts.delete(id)) changeDraft(box, { text: draft.text, files: draft.files });
    };
    return {
      ...draft,
      key: id,
      about: `A draft that cannot be sent now: ${draft.label}`,
      actions: { ...(emptyBox() && { "Move here": move }), Discard },
    };
  });
  fillTray("stranded", rows);
}

/**
 * @param {HTMLElement} holder
 * @param {File[]} files
 */
function showFiles(holder, files) {
  listed.set(holder, files);
  const chips = files.map((file, at) =>
    Object.assign(document.createElement("button"), {
      type: "button",
      textContent: `${file.name} ✕`,
      title: "Take it off",
      onclick: () => changeDraft(holder, { files: files.toSpliced(at, 1) }),
    }),
  );
  const keep = Object.assign(document.createElement("input"), {
    type: "checkbox",
    checked: keepsMetadata(files),
    onchange: () => {
      for (const file of files) untouched[keep.checked ? "add" : "delete"](file);
    },
  });
  const label = Object.assign(document.createElement("label"), { className: "muted" });
  label.append(keep, " Keep metadata, such as where a photo was taken");
  one(".chosen", holder)?.replaceChildren(...chips, ...(files.length ? [label] : []));
}

/** @param {Element} inside */
function around(inside) {
  return /** @type {HTMLElement} */ (inside.closest(".draft"));
}
