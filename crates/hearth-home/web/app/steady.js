// A press must act on what the member aimed at, though the page changes under the pointer.

import { all } from "./dom.js";

/** When more rows than this leave at once, the list is another one. */
const GAPS = 3;

export function handlePresses() {
  /** @type {Element | null} */
  let first = null;
  /** @param {MouseEvent} event */
  const guard = (event) => {
    if (!(event.target instanceof Element)) return;
    const pressed = event.target.closest("a, button, label") ?? event.target;
    if (event.detail <= 1) first = pressed;
    // The rest of a double click neither repeats a call, nor lands on what the first has brought.
    else if (pressed !== first || pressed.matches("[data-call]:not(form), [data-call] .button")) {
      event.preventDefault();
    }
  };
  document.addEventListener("click", guard, { capture: true });
  document.addEventListener("pointermove", closeGaps);
}

/**
 * Takes nodes out of their parent. While the pointer is over a list, a row leaves a gap.
 * @param {Element} parent
 * @param {ChildNode[]} leaving
 */
export function takeOut(parent, leaving) {
  const holds = leaving.length <= GAPS && parent.matches(".card > :hover");
  const heights = leaving.map((node) => {
    const isRow = holds && node instanceof Element && node.matches("[id]:has([data-call])");
    return isRow ? node.getBoundingClientRect().height : 0;
  });
  for (const [at, node] of leaving.entries()) {
    if (heights[at]) {
      const gap = Object.assign(document.createElement("div"), { className: "gap" });
      gap.style.height = `${heights[at]}px`;
      node.before(gap);
    }
    node.remove();
  }
}

/** @param {Node} node */
export function isGap(node) {
  return node instanceof Element && node.className === "gap";
}

export function closeGaps() {
  for (const gap of all(":not(:hover) > .gap")) gap.remove();
}
