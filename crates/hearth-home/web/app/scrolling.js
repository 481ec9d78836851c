// Keeps the reader's place in a timeline, and moves the server's window as they scroll. The window
// has a fixed size, so the page's memory does not grow with the group.

import { all, fixture, on, one } from "./dom.js";
import { adjust, isShown, place } from "./place.js";

/** How near an edge the next posts are asked for. */
const AHEAD_PX = 400;
/** The timelines that the reader has scrolled away from the end of. @type {WeakSet<Element>} */
const detached = new WeakSet();
/** Where this module last put each timeline. @type {WeakMap<Element, number>} */
const placed = new WeakMap();
let spotlit = "";
/** The post that a link has led to, until the reader asks for the newest. @type {HTMLElement | null} */
let sought = null;

export function handleScrolling() {
  on("scroll", ".timeline", (timeline) => {
    if (timeline.scrollTop !== placed.get(timeline)) moved(timeline);
  });
  on("click", ".to-newest, [data-newest]", toNewest);
  // A link leads to its post again, though the reader has been there before.
  document.addEventListener("click", ({ target }) => {
    if (target instanceof Element && target.closest("a[href*='&at=']")) spotlit = "";
  });
  // A keyboard that opens, a banner or a growing draft must not hide the newest post.
  new ResizeObserver(() => keepingPlace(() => {})).observe(fixture("app"));
  document.addEventListener("input", () => keepingPlace(() => {}));
}

/** @param {HTMLElement} inside Any part of the pane whose timeline goes to its end. */
export function toNewest(inside) {
  const pane = inside.closest(".pane") ?? inside;
  for (const timeline of all(".timeline", pane)) detached.delete(timeline);
  if (pane.id === "main") adjust({ from: place().has("at") ? "end" : "" });
  sought = null;
  keepingPlace(() => {});
}

/**
 * @param {HTMLElement} post
 * @param {number} offsetPx How far below its timeline's top edge it is put.
 */
export function scrollToPost(post, offsetPx) {
  const timeline = /** @type {HTMLElement} */ (post.closest(".timeline"));
  timeline.scrollTop +=
    post.getBoundingClientRect().top - timeline.getBoundingClientRect().top - offsetPx;
  detached.add(timeline);
  placed.set(timeline, timeline.scrollTop);
}

/**
 * The post that the reader is at: of those in sight, the one that they were led to, or else the last.
 * @param {ParentNode} pane
 */
export function postAtHand(pane) {
  const edges = one(".timeline", pane)?.getBoundingClientRect();
  const seen = all(".post", pane).filter((post) => {
    const { top, bottom } = post.getBoundingClientRect();
    return edges && top < edges.bottom && bottom > edges.top;
  });
  return seen.find((post) => post === sought) ?? seen.at(-1);
}

/** @param {() => void} change Something that may add posts or take them away. */
export function keepingPlace(change) {
  const anchors = new Map(all(".timeline").map((timeline) => [timeline, inSight(timeline)]));
  change();
  for (const timeline of all(".timeline")) {
    const anchor = anchors.get(timeline)?.find(({ post }) => post.isConnected);
    const target = one(".spotlight", timeline);
    if (target && target.id !== spotlit) {
      target.scrollIntoView({ block: "center" });
      sought = target;
      moved(timeline);
    } else if (!detached.has(timeline)) timeline.scrollTop = timeline.scrollHeight;
    else if (anchor) timeline.scrollTop += anchor.post.getBoundingClientRect().top - anchor.top;
    else toNewestOnce(timeline);
    placed.set(timeline, timeline.scrollTop);
  }
  spotlit = one(".spotlight")?.id ?? (place().has("at") ? spotlit : "");
}

/** @param {HTMLElement} timeline One whose posts are all new to the reader. */
function toNewestOnce(timeline) {
  if (place().has("from")) return;
  detached.delete(timeline);
  timeline.scrollTop = timeline.scrollHeight;
}

/** @param {HTMLElement} timeline */
function inSight(timeline) {
  if (!detached.has(timeline)) return [];
  const edge = timeline.getBoundingClientRect().top;
  const posts = all(".post", timeline).map((post) => ({
    post,
    top: post.getBoundingClientRect().top,
  }));
  return posts.filter(({ top }, index) => top >= edge || index === posts.length - 1);
}

/** @param {HTMLElement} timeline */
function moved(timeline) {
  const { first, older, newer } = timeline.dataset;
  const below = timeline.scrollHeight - timeline.scrollTop - timeline.clientHeight;
  const atEnd = below < 8 && !newer;
  if (atEnd) detached.delete(timeline);
  else detached.add(timeline);
  // A timeline that the member is leaving must not move the window of the next.
  if (!first || !isShown()) return;
  if (atEnd) adjust({ from: place().has("at") ? "end" : "" });
  // A short window is near both its ends at once, so only its buttons move it.
  else if ("short" in timeline.dataset) return;
  else if (older && timeline.scrollTop < AHEAD_PX) adjust({ from: older });
  else if (newer && below < AHEAD_PX) adjust({ from: newer });
  else if ((place().get("from") ?? "end") === "end") adjust({ from: first });
}
