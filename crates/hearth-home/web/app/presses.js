// A form or button that is pressed again while its last press is under way. If nothing in it has
// changed, that is a double-click, and acts once. Otherwise the later press decides: it takes the
// place of one that has sent nothing yet, and follows one that has.

import { valuesOf } from "./fields.js";

/**
 * @typedef {object} Press
 * @property {HTMLElement} element
 * @property {string} subject What its requests are about.
 * @property {string} values
 * @property {boolean} isLast
 * @property {Promise<unknown>} [sending] It is over once the server has answered its calls.
 * @property {() => Promise<unknown>} takeTurn Waits for the calls of earlier presses.
 * @property {() => void} endTurn
 * @property {Map<string, string>} successors The version that these presses have put in place of each other one.
 * @property {() => void} end
 */

/** @type {Set<Press>} */
const underWay = new Set();

/**
 * @param {HTMLElement[]} parts A button, or the forms that are saved together.
 * @returns {Press | undefined} Nothing for a double-click.
 */
export function beginPress(parts) {
  const [element, subject] = [parts[0], parts.map(subjectOf).join()];
  const values = JSON.stringify(parts.map((part) => [...valuesOf(part).values()]));
  // A switch that has turned since its last press has another request.
  const isSame = (/** @type {Press} */ it) =>
    element instanceof HTMLFormElement ? it.subject === subject : it.element === element;
  const earlier = [...underWay].filter(isSame);
  const last = earlier.at(-1);
  if (
    last?.isLast &&
    last.element === element &&
    last.subject === subject &&
    last.values === values
  )
    return undefined;
  for (const it of earlier) it.isLast &&= it.subject !== subject;
  /** @type {Press} */
  const press = {
    ...{ element, subject, values, isLast: true },
    successors: last?.successors ?? new Map(),
    takeTurn() {
      press.sending = new Promise((resolve) => (press.endTurn = () => resolve(undefined)));
      return Promise.all(earlier.map((it) => it.sending));
    },
    endTurn() {},
    end() {
      press.endTurn();
      underWay.delete(press);
    },
  };
  underWay.add(press);
  return press;
}

/** @param {HTMLElement} part Its request, whichever version that would replace. */
function subjectOf(part) {
  const input = JSON.parse(part.dataset.input ?? "{}");
  return JSON.stringify(input, (key, value) => (key === "replaces" ? undefined : value));
}

/**
 * Makes a press's call. The page may not show yet that an earlier press has replaced the version that it names.
 * @template {{ edits?: { id: string }[] }} T
 * @param {Press} press
 * @param {unknown} input
 * @param {() => Promise<T>} call
 */
export async function onOwnVersion({ successors }, input, call) {
  const { change = {} } = /** @type {{ change?: Record<string, { replaces?: string }> }} */ (input);
  const [fields] = Object.values(change);
  if (!fields?.replaces) return call();
  let version = fields.replaces;
  while (successors.has(version)) version = `${successors.get(version)}`;
  fields.replaces = version;
  const output = await call();
  if (output.edits?.[0]) successors.set(version, output.edits[0].id);
  return output;
}
