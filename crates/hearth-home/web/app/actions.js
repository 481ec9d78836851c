// Forms and buttons. The server writes the whole request into each (see its `Call`), and a field's
// name is the path in that request where its value goes.

import { call } from "./api.js";
import { all, on } from "./dom.js";
import { fieldsOf, handOver, isCheckbox, isOvertaken, isUnsaved } from "./fields.js";
import { ask } from "./live.js";
import { agrees, copy, reveal, toast } from "./notices.js";
import { adjust, go } from "./place.js";
import { saveAs } from "./saving.js";
import { confirmLeavingIf } from "./tray.js";

/**
 * @typedef {{ id: string, group: string, status: "saved" | "pending" | "rejected", message: string | null }} Edit
 * @typedef {{ edits?: Edit[], items?: unknown[], next?: number | null, unsearched?: string[], refused?: string[], code?: string, link?: string }} Output
 */

/** How long to wait for a verdict, before saying that there is none yet. */
const VERDICT_MS = 2500;
/** @type {WeakSet<HTMLElement>} */
const busy = new WeakSet();

export function handleActions() {
  confirmLeavingIf(() => all("form[data-changes]").flatMap(fieldsOf).some(isUnsaved));
  on("submit", "form[data-call]", (form, event) => {
    event.preventDefault();
    act(form);
  });
  on("submit", "form[role=search]", (_, event) => event.preventDefault());
  on("input", "[data-key]", (field) => {
    adjust({ [field.dataset.key ?? ""]: /** @type {HTMLInputElement} */ (field).value, from: "" });
  });
  on("click", "button[data-call]", act);
  on("click", "[data-adjust]", (button) => adjust(button.dataset.adjust ?? ""));
  on("click", "[data-adjust^='from=']", (button) => button.closest(".sheet")?.scrollTo(0, 0));
  on("click", "[data-copy]", (button) => copy(button.dataset.copy ?? ""));
  on("click", "#take-links", () => {
    navigator.registerProtocolHandler("web+hearth", "/#page=groups&invite=%s");
  });
  on("click", "a[href^='#']", (link, event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    for (const search of all("form[role=search]")) /** @type {HTMLFormElement} */ (search).reset();
    go(link.getAttribute("href") ?? "");
  });
}

/**
 * The request of a form or button, with the fields' values in it. A form of changes has null for
 * what the member has not changed.
 * @param {HTMLElement} source
 * @param {Record<string, unknown>} more Further values, by path.
 * @returns {unknown}
 */
export function inputOf(source, more = {}) {
  const input = JSON.parse(source.dataset.input ?? "{}");
  /** @type {(path: string, value: (old: unknown) => unknown) => void} */
  const put = (path, value) => {
    const keys = path.split("/");
    const last = keys.pop() ?? "";
    const holder = keys.reduce((outer, key) => outer[key], input);
    holder[last] = value(holder[last]);
  };
  const fields = fieldsOf(source);
  const changed = new Set(fields.filter(isUnsaved).map((field) => field.name));
  for (const field of fields) {
    put(field.name, (old) => {
      if ("changes" in source.dataset && !changed.has(field.name)) return null;
      if (isCheckbox(field) && !Array.isArray(old)) return field.checked;
      if (isCheckbox(field) && Array.isArray(old))
        return field.checked ? [...old, field.value] : old;
      if (typeof old === "number") return Number(field.value);
      return old === null ? field.value.trim() || null : field.value;
    });
  }
  for (const [path, value] of Object.entries(more)) put(path, () => value);
  return input;
}

/** @param {unknown} error */
export function report(error) {
  toast(error instanceof Error ? error.message : String(error), "rejected");
}

/** @param {HTMLElement} source */
async function act(source) {
  const { call: method = "", then, reveal: about, save, quiet } = source.dataset;
  // The next rendering may take the button out of its dialog before the reply has come.
  const isInDialog = source.closest("dialog") !== null;
  const parts = partsOf(source);
  if (busy.has(source) || parts.some((it) => it instanceof HTMLFormElement && !it.reportValidity()))
    return;
  // What is sent is what was on the page when the member was asked.
  const requests = parts.map((part) => ({ part, input: inputOf(part) }));
  const yes = (source.querySelector("button") ?? source).textContent ?? "";
  for (const question of parts.flatMap(questionsOn)) if (!(await agrees(question, yes))) return;
  // A form of changes needs no such guard: it does not send a change twice.
  if (!("changes" in source.dataset)) busy.add(source);
  /** @type {{ output: Output, release: (isTaken: boolean) => void }[]} */
  const made = [];
  let isRejected = false;
  try {
    for (const { part, input } of requests) made.push(await send(part, input));
    if (source instanceof HTMLFormElement && "clear" in source.dataset) source.reset();
    if (isInDialog) adjust({ dialog: "" });
    ask();
    if (made.length === 0) return toast("Nothing was changed", "saved");
    const [{ output }] = made;
    const verdict = await verdictOn(made.flatMap((it) => it.output.edits ?? []));
    isRejected = verdict?.status === "rejected";
    if (isRejected) return toast(`Rejected. ${verdict?.message}`, "rejected");
    if (output.refused?.length)
      toast("The host does not know you or this device in some groups.", "rejected");
    else if (output.unsearched?.length)
      toast("Some groups were not searched. Run it again.", "pending");
    else if (verdict?.status === "pending") toast(`Pending. ${verdict.message}`, "pending");
    else if (verdict && quiet === undefined) toast("Saved", "saved");
    if (then) go(then + (verdict?.group ?? ""));
    if (about) reveal(about, output.link ?? output.code ?? "");
    if (save) saveAs(save, await allPages(method, output));
  } catch (error) {
    report(error);
  } finally {
    for (const { release } of made)
      release(isInDialog || ("changes" in source.dataset && !isRejected));
    busy.delete(source);
  }
}

/**
 * Saving one form of changes saves all that were changed beside it, in its dialog or its page.
 * @param {HTMLElement} source
 */
function partsOf(source) {
  if (!("changes" in source.dataset)) return [source];
  const forms = all("form[data-changes]", source.closest("dialog, .pane") ?? document);
  return forms.filter((form) => fieldsOf(form).some(isUnsaved));
}

/**
 * What the member must agree to before a call is made.
 * @param {HTMLElement} source
 */
function questionsOn(source) {
  const [{ confirm, confirmIf }, fields] = [source.dataset, fieldsOf(source)];
  const questions = fields.filter(isOvertaken).map((field) => {
    const label =
      field.ariaLabel ?? field.labels?.[0]?.querySelector("span")?.firstChild?.textContent;
    return `“${label}” was changed elsewhere while you were changing it. Replace that with yours?`;
  });
  const isTicked = (/** @type {import("./fields.js").Field} */ field) =>
    field.name === confirmIf && isCheckbox(field) && field.checked && isUnsaved(field);
  if (!confirm || (confirmIf && !fields.some(isTicked))) return questions;
  const choice = source.querySelector("select")?.selectedOptions[0]?.textContent;
  return [...questions, choice ? confirm.replace("{choice}", () => choice) : confirm];
}

/**
 * @param {HTMLElement} source
 * @param {unknown} input
 */
async function send(source, input) {
  const release = handOver(fieldsOf(source));
  try {
    return {
      output: /** @type {Output} */ (await call(source.dataset.call ?? "", input)),
      release,
    };
  } catch (error) {
    release(false);
    throw error;
  }
}

/**
 * An export, a line for each item. A browser can keep blobs on its disk.
 * @param {string} method
 * @param {Output} first
 */
async function allPages(method, first) {
  const blobs = [];
  for (let page = first; ; page = /** @type {Output} */ (await call(method, { from: page.next }))) {
    blobs.push(new Blob(page.items?.map((item) => `${JSON.stringify(item)}\n`)));
    if (!page.next) return new Blob(blobs);
  }
}

/**
 * The edit that has fared worst, of the last thousand.
 * @param {Edit[]} made
 */
async function verdictOn(made) {
  if (made.length === 0) return undefined;
  const input = { edits: made.slice(-1000).map((edit) => edit.id), wait_ms: VERDICT_MS };
  const { edits = [] } = /** @type {Output} */ (await call("settle", input));
  const having = (/** @type {Edit["status"]} */ status) => edits.find((it) => it.status === status);
  return having("rejected") ?? having("pending") ?? having("saved");
}
