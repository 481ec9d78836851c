// Forms and buttons. The server writes the whole request into each (see its `Call`), and a field's
// name is the path in that request where its value goes.

import { call } from "./api.js";
import { backToBox, whileIdle } from "./cursor.js";
import { closeDialog } from "./dialogs.js";
import { all, fixture, on, one } from "./dom.js";
import {
  discard,
  fieldsOf,
  handOver,
  isCheckbox,
  isOvertaken,
  isUnsaved,
  valuesOf,
} from "./fields.js";
import { ask } from "./live.js";
import { agrees, copy, reveal, toast } from "./notices.js";
import { awaitClosings, callInOrder, holdPlace } from "./order.js";
import { adjust, go, place } from "./place.js";
import { beginPress, onOwnVersion } from "./presses.js";
import { saveAs } from "./saving.js";
import { showStrays } from "./strays.js";
import { confirmLeavingIf } from "./tray.js";
import { isRejected, isTurnedAway, sumUp, verdictsOn } from "./verdicts.js";

/**
 * @typedef {import("./verdicts.js").Edit} Edit
 * @typedef {{ part: HTMLElement, input: unknown, values: ReturnType<typeof valuesOf>, does: Record<string, string | undefined> }} Request
 * @typedef {{ edits?: Edit[], items?: unknown[], next?: number | null, unsearched?: string[], refused?: string[], code?: string, link?: string }} Output
 */

const CHECKED = ":is([data-most-bytes], textarea[required][data-keep])";

/** How many presses wait for the server to take them. */
let sending = 0;

export function handleActions() {
  confirmLeavingIf(() => sending > 0);
  confirmLeavingIf(() => all("form[data-changes]").flatMap(fieldsOf).some(isUnsaved));
  on("submit", "form[data-call]", (form, event) => {
    event.preventDefault();
    act(form);
  });
  on("submit", "form[role=search]", (_, event) => event.preventDefault());
  on("input", "[data-key]", (field) => {
    const { value } = /** @type {HTMLInputElement} */ (field);
    adjust({ [field.dataset.key ?? ""]: value, from: "", further: "" });
  });
  on("input", `${CHECKED}:invalid`, check);
  on("click", "button[data-call]", act);
  on("click", "[data-adjust]", (button) => adjust(button.dataset.adjust ?? ""));
  on("click", "[data-adjust^='from=']", (button) => button.closest(".sheet")?.scrollTo(0, 0));
  on("click", "[data-copy]", (button) => copy(button.dataset.copy ?? ""));
  on("click", "[data-link]", (button) => copy(`${location.origin}/${button.dataset.link}`));
  on("click", "#take-links", () => {
    navigator.registerProtocolHandler("web+hearth", "/#page=groups&invite=%s");
  });
  on("click", "a[href^='#']", (link, event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    const q = "searches" in link.dataset ? place().get("q") : "";
    for (const search of all("form[role=search]")) /** @type {HTMLFormElement} */ (search).reset();
    go(link.getAttribute("href") ?? "");
    if (q) adjust({ q });
  });
}

/** Puts the words of a search that the member has come back to in its box. */
export function showSearch() {
  for (const box of all("[data-key]")) {
    if (box instanceof HTMLInputElement) box.value ||= place().get(box.dataset.key ?? "") ?? "";
  }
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
      return old === null ? tidied(field).trim() || null : tidied(field);
    });
  }
  const reason = reasonFor(source);
  if (reason?.value.trim())
    put(`change/${Object.keys(input.change)[0]}/reason`, () => reason.value);
  for (const [path, value] of Object.entries(more)) put(path, () => value);
  return input;
}

/** @param {HTMLElement} source One reason serves each of a dialog's measures. */
function reasonFor(source) {
  const reason = "explained" in source.dataset && one("#reason");
  return reason instanceof HTMLInputElement ? reason : undefined;
}

/** @param {HTMLElement} field It is held to the limits that a browser has no attribute for. */
function check(field) {
  if (!(field instanceof HTMLInputElement || field instanceof HTMLTextAreaElement)) return;
  const isLong = new Blob([field.value]).size > Number(field.dataset.mostBytes ?? Infinity);
  const isBlank = field.required && !field.value.trim();
  field.setCustomValidity(isLong ? "This is too long." : isBlank ? "Write something here." : "");
}

/**
 * A line loses the spaces around it, and what its `data-drop` matches. A longer text stays as it is.
 * @param {import("./fields.js").Field} field
 */
function tidied(field) {
  if (field instanceof HTMLTextAreaElement) return field.value;
  return field.value.trim().replace(new RegExp(field.dataset.drop ?? ""), "");
}

/** @param {unknown} error */
export function report(error) {
  toast(messageOf(error), "rejected");
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {HTMLElement} source */
async function act(source) {
  const forms = formsWith(source);
  all(CHECKED).forEach(check);
  const parts = forms.filter((it) => !("ifChanged" in it.dataset) || fieldsOf(it).some(isUnsaved));
  if (parts.some((it) => it instanceof HTMLFormElement && !it.reportValidity())) return;
  if (reasonFor(source)?.reportValidity() === false) return;
  const press = beginPress(forms);
  if (!press) return;
  if (parts.length === 0) {
    press.end();
    if (source.closest("dialog")) adjust({ dialog: "" });
    return toast("Nothing was changed", "saved");
  }
  // What is sent is what was on the page when the member was asked.
  const requests = parts.map((part) => {
    return { part, input: inputOf(part), values: valuesOf(part), does: { ...part.dataset } };
  });
  const [yes, dialog] = [
    (source.querySelector("button") ?? source).textContent,
    source.closest("dialog"),
  ];
  const held = holdPlace(requests);
  try {
    if (!(await agreesToAll(requests, yes ?? "", press))) return;
    await carryOut(requests, dialog, held, press);
  } catch (error) {
    report(error);
  } finally {
    held?.leave(false);
    press.end();
  }
}

/**
 * @param {Request[]} requests
 * @param {HTMLDialogElement | null} dialog The one that they were made in.
 * @param {ReturnType<typeof holdPlace>} held
 * @param {import("./presses.js").Press} press
 */
async function carryOut(requests, dialog, held, press) {
  const [{ part: source, does }, isIdle] = [requests[0], whileIdle()];
  /** @type {(import("./verdicts.js").Outcome & { output?: Output, release: ReturnType<typeof handOver> })[]} */
  const made = [];
  const isOpen = () => dialog?.open && dialog.isConnected && place().has("dialog");
  // The member types on without waiting for the server. A revision that it refuses goes to the tray.
  if (dialog?.matches(".dialog-Revise, .dialog-React")) closeDialog(dialog);
  else backToBox(source.closest(".post")?.closest(".pane"));
  const releases = requests.map(({ values }) => handOver(values));
  // Nothing is closed or cleared over what the member has entered since.
  const fields = requests.flatMap(({ values }) => [...values.keys()]);
  const isAsSent = () => press.isLast && !fields.some(isUnsaved);
  try {
    await press.takeTurn();
    for (const [at, { input, does }] of requests.entries()) {
      const [name, release] = [does.changes, releases[at]];
      try {
        await awaitClosings({ does, input });
        const send = () =>
          /** @type {Promise<Output>} */ (callInOrder(does.call ?? "", input, held?.ahead));
        const output = await whileSending(onOwnVersion(press, input, send));
        made.push({ name, release, output, edits: output.edits ?? [] });
      } catch (error) {
        made.push({ name, release, edits: [], refusal: messageOf(error) });
      }
    }
    const isTaken = made.every((it) => it.output);
    held?.leave(isTaken);
    press.endTurn();
    if (isTaken && "clear" in does && isAsSent()) fields.forEach(discard);
    // A dialog with a typed name waits for the verdict, so that a rejected one can be put right.
    const waits = source instanceof HTMLFormElement && dialog && one("input:not([type])", dialog);
    if (isTaken && !waits && !("stays" in does) && isOpen() && isAsSent()) adjust({ dialog: "" });
    ask();
    await Promise.all(made.map(async (it) => Object.assign(it, await verdictsOn(it.edits))));
    const [{ output = {}, edits }, { words, tone }] = [made[0], sumUp(made)];
    // The group's own page says how to get in.
    if (does.then && isIdle() && edits[0] && isTurnedAway(edits[0]))
      return go(does.then + edits[0].group);
    const gap = gapIn(output);
    const both = [words, gap?.words].filter(Boolean).join("\n");
    if (tone === "rejected") return toast(both, tone);
    if (waits && isOpen() && isAsSent()) adjust({ dialog: "" });
    if (gap) toast(both, gap.tone);
    else if (words && (tone === "pending" || does.quiet === undefined)) toast(words, tone);
    else if (does.says) toast(does.says, "saved");
    if (does.then && isIdle()) go(does.then + (edits[0]?.group ?? ""));
    if (does.reveal) reveal(does.reveal, output.link ?? output.code ?? "");
    if (does.save) saveAs(does.save, await allPages(does.call ?? "", output));
  } finally {
    const forgets = "changes" in does || "then" in does;
    for (const it of made) {
      const isOver = isRejected(it) ? dialog !== null && !isOpen() : dialog !== null || forgets;
      it.release(!it.refusal && isOver, isRejected(it));
    }
    showStrays();
  }
}

/**
 * What a search for the member's posts has left undone, which is said beside what became of those it found.
 * @param {Output} output
 * @returns {{ words: string, tone: import("./verdicts.js").Tone } | undefined}
 */
function gapIn({ refused, unsearched }) {
  if (refused?.length)
    return { words: "The host does not know you or this device in some groups.", tone: "rejected" };
  if (!unsearched?.length) return undefined;
  const words =
    "Some groups were not searched for posts from your other devices. Run it again later.";
  return { words, tone: "pending" };
}

/**
 * Waits for the server to take something, and meanwhile says so and asks before the page is left.
 * @template T
 * @param {Promise<T>} answer
 */
async function whileSending(answer) {
  fixture("sending").hidden = ++sending === 0;
  return answer.finally(() => (fixture("sending").hidden = --sending === 0));
}

/**
 * Asks each question in turn. The group may change while one is open, so the server is then asked anew.
 * @param {Request[]} requests
 * @param {string} yes
 * @param {import("./presses.js").Press} press Nothing more is asked once another has taken its place.
 */
async function agreesToAll(requests, yes, press) {
  const agreed = /** @type {Set<string>} */ (new Set());
  let open = [...requests.flatMap(({ part }) => questionsOn(part)), ...(await weigh(requests))];
  while (open.length > 0) {
    for (const question of open) {
      if (!press.isLast || !(await agrees(question, yes))) return false;
      agreed.add(question);
    }
    open = (await weigh(requests)).filter((question) => !agreed.has(question));
  }
  for (const { does, input } of requests) {
    if (does.call === "resend") Object.assign(Object(input), { agreed: [...agreed] });
  }
  return press.isLast;
}

/**
 * What the server has to ask about some requests. It takes them together, as two harmless changes
 * can open a group. Each is given what the server saw, so that it does not pass for having seen what comes next.
 * @param {Request[]} all
 */
async function weigh(all) {
  const requests = all.filter(({ does }) => "weigh" in does).map(({ input }) => input);
  if (requests.length === 0) return [];
  const answer = await whileSending(call("weigh", { requests }));
  const { questions, saw } = /** @type {{ questions: string[], saw: unknown[] }} */ (answer);
  for (const [at, request] of requests.entries()) {
    const [fields] = Object.values(Object(request).change ?? {});
    if (fields && saw[at]) fields.saw = saw[at];
  }
  return questions;
}

/**
 * Saving one form of changes saves all that were changed beside it, in its dialog or its page.
 * @param {HTMLElement} source
 */
function formsWith(source) {
  if (!("changes" in source.dataset)) return [source];
  return all("form[data-changes]", source.closest("dialog, .pane") ?? document);
}

/**
 * What the member must agree to before a call is made.
 * @param {HTMLElement} source
 */
function questionsOn(source) {
  const [{ confirm }, fields] = [source.dataset, fieldsOf(source)];
  const questions = fields.filter(isOvertaken).map((field) => {
    const label =
      field.ariaLabel ?? field.labels?.[0]?.querySelector("span")?.firstChild?.textContent;
    return `“${label}” was changed elsewhere while you were changing it. Replace that with yours?`;
  });
  if (!confirm) return questions;
  const choice = source.querySelector("select")?.selectedOptions[0]?.textContent;
  return [...questions, choice ? confirm.replace("{choice}", () => choice) : confirm];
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
