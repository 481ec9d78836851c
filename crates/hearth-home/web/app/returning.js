// Back and Forward bring the member to where they had scrolled. That is kept in memory, with the rest of what
// `place.js` remembers of each entry of the history.

import { all, one } from "./dom.js";
import { isShown } from "./place.js";
import { scrollToPost } from "./scrolling.js";

/** @typedef {{ id: string, offsetPx: number } | { topPx: number }} Spot */

const PANE = "#main :is(.timeline, .sheet)";

/** Where the page that is on its way was left. @type {Spot | undefined} */
let wanted;

/** @returns {Spot | undefined} Nothing at a timeline's end, which the member comes back to as it is by then. */
export function spotNow() {
  const pane = one(PANE);
  if (!pane || wanted) return wanted;
  if (pane.matches(".sheet")) return { topPx: pane.scrollTop };
  if (!one("#main .to-newest")) return undefined;
  const edge = pane.getBoundingClientRect().top;
  const post = all(".post", pane).find((it) => it.getBoundingClientRect().bottom > edge);
  return post && { id: post.id, offsetPx: post.getBoundingClientRect().top - edge };
}

/** @param {Spot | undefined} spot */
export function returnTo(spot) {
  wanted = spot;
}

/** Call it when a page has been drawn. It tries again with the next if this one is still loading. */
export function showSpot() {
  const pane = one(PANE);
  if (!wanted || !isShown()) return;
  const post = "id" in wanted && document.getElementById(wanted.id);
  if ("topPx" in wanted) pane?.scrollTo(0, wanted.topPx);
  else if (post) scrollToPost(post, wanted.offsetPx);
  if (post || !one("#partial")) wanted = undefined;
}
