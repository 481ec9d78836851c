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
