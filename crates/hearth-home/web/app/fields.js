// What the member has changed in a form. A field follows the server's value until they change it,
// and again once that change is saved.

import { all } from "./dom.js";

/** @typedef {HTMLInputElement | HTMLSelectElement | HTMLTextAreaElement} Field */

/** Each change that is on its way to the server. @type {WeakMap<Field, { from: string, to: string }>} */
const sent = new WeakMap();
/** The changed fields whose value on the server someone else has changed too. @type {WeakSet<Field>} */
const overtaken = new WeakSet();
/** Each change that was rejected. The page may still show it as pending. @type {WeakMap<Field, string>} */
const rejected = new WeakMap();

/** The field that has taken each one's place while its change was on its way. @type {WeakMap<Field, Field>} */
const heirs = new WeakMap();
/** That change, which is no news when the server comes to show it. @type {WeakMap<Field, string>} */
const awaited = new WeakMap();

/** @param {ParentNode} within */
export function fieldsOf(within) {
  return all("[name]", within).filter(isField);
}

/**
 * @param {Element} element
 * @returns {element is Field}
 */
export function isField(element) {
  return element.matches("input[name], select[name], textarea[name]");
}

/** @param {Field} field Whether it holds a change that the server has not been given. */
export function isUnsaved(field) {
  return held(field) !== given(field);
}

/** @param {Field} field The value that the server has, or is being given. */
function given(field) {
  return sent.get(field)?.to ?? served(field);
}

/** @param {ParentNode} within What its fields hold now. */
export function valuesOf(within) {
  return new Map(fieldsOf(within).map((field) => [field, held(field)]));
}

/** @param {Field} field Whether its change is on its way, and may yet be refused. */
export function isUnderWay(field) {
  return sent.has(field);
}

/** @param {Field} field */
export function isOvertaken(field) {
  return overtaken.has(field) && isUnsaved(field);
}

/**
 * Notes that the server is being given these fields' values.
 * @param {Map<Field, string>} values
 * @returns {(isTaken: boolean, isRejected: boolean) => void} What to call once it has taken them, or has not.
 */
export function handOver(values) {
  for (const [field, to] of values)
    if (to !== given(field)) sent.set(field, { from: given(field), to });
  return (isTaken, isRejected) => {
    for (const [field, value] of values) {
      for (let heir = heirs.get(field); heir; heir = heirs.get(heir)) {
        if (sent.get(heir)?.to === value) sent.delete(heir);
        awaited.set(heir, value);
      }
      if (sent.get(field)?.to !== value) continue;
      sent.delete(field);
      if (isRejected) rejected.set(field, value);
      else rejected.delete(field);
      if (isTaken && held(field) === value) restore(field);
    }
  };
}

/**
 * Moves a change from a field that has left the page to the one that stands for it now.
 * @param {Field} old
 * @param {Field} field
 */
export function carryOver(old, field) {
  if (overtaken.has(old) || served(old) !== served(field)) overtaken.add(field);
  hold(field, held(old));
  return field;
}

/**
 * The same for a change that is on its way, which the server may not show yet.
 * @param {Field} old
 * @param {Field} field
 */
export function carryOn(old, field) {
  const change = sent.get(old);
  let last = old;
  for (let heir = heirs.get(last); heir; heir = heirs.get(last)) last = heir;
  if (!change || last === field || sent.has(field)) return;
  heirs.set(last, field);
  sent.set(field, change);
  hold(field, change.to);
}

/** @param {Field} field The member is done with what it holds. */
export function discard(field) {
  sent.delete(field);
  restore(field);
}

/** @param {Field} field It takes the server's value. */
function restore(field) {
  overtaken.delete(field);
  hold(field, served(field));
}

/**
 * @param {Field} field
 * @param {() => void} redraw Something that may give it another value from the server.
 */
export function keepingChange(field, redraw) {
  const [before, value] = [served(field), held(field)];
  const chosen = field instanceof HTMLSelectElement ? field.selectedOptions[0] : undefined;
  // A list with no value from the server is a question, and its answer is the member's alone.
  const isOwn =
    value !== before ||
    sent.has(field) ||
    value === rejected.get(field) ||
    (chosen && !field.querySelector("[selected]"));
  redraw();
  // The server shows a pending change as its own value, but may yet reject it.
  const { from, to } = sent.get(field) ?? {};
  if (value !== to && (!isOwn || value === served(field))) return restore(field);
  if (chosen && chosen.parentNode !== field) field.append(chosen);
  hold(field, value);
  const isTakenBack = before === rejected.get(field);
  const isNews = !isTakenBack && ![before, from, to, awaited.get(field)].includes(served(field));
  if (isNews && (!chosen || field.querySelector("[selected]"))) overtaken.add(field);
}

/** @param {Field} field The value that the server rendered. */
function served(field) {
  if (field instanceof HTMLSelectElement) {
    const options = [...field.options];
    return (options.find((option) => option.defaultSelected) ?? options[0])?.value ?? "";
  }
  return isCheckbox(field) ? `${field.defaultChecked}` : field.defaultValue;
}

/** @param {Field} field */
function held(field) {
  return isCheckbox(field) ? `${field.checked}` : field.value;
}

/**
 * @param {Field} field
 * @param {string} value
 */
function hold(field, value) {
  if (held(field) === value) return;
  if (isCheckbox(field)) field.checked = value === "true";
  else field.value = value;
}

/**
 * @param {Field} field
 * @returns {field is HTMLInputElement & { type: "checkbox" }}
 */
export function isCheckbox(field) {
  return field.type === "checkbox";
}
