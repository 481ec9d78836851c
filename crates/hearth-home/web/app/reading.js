// Tells the server which unread posts the member has had in sight, since only the browser knows that.

import { all, on, one } from "./dom.js";
import { adjust, isShown, place } from "./place.js";

/** The last post that each timeline had when the member was going through its unread ones. @type {WeakMap<Element, number>} */
const begun = new WeakMap();

export function handleReading() {
  on("scroll", ".timeline", noteReading);
  addEventListener("resize", noteReading);
}

export function noteReading() {
  if (!isShown()) return;
  const [read, ways] = [readInChannel(), one("#backlog")];
  // If all is read, the next page has none.
  if (ways && Number(read) >= Number(ways.dataset.end)) ways.style.visibility = "hidden";
  adjust({ read, seen: seenInThread() });
}

/**
 * Whether a timeline shows at least half of a post, or is half filled by it.
 * @param {HTMLElement} post
 * @param {DOMRect} edges
 */
function isInSight(post, edges) {
  const { top, bottom, height } = post.getBoundingClientRect();
  const shownPx = Math.min(bottom, edges.bottom) - Math.max(top, edges.top);
  return shownPx > 0 && shownPx >= Math.min(height, edges.height) / 2 && !document.hidden;
}

/** Reads on from the first unread post, if that is in sight, through the last that is wholly shown. */
function readInChannel() {
  const [timeline, said] = [one("#main .timeline[data-unread]"), Number(place().get("read"))];
  if (!timeline) return "";
  const mark = Number(timeline.dataset.unread);
  // What the server has taken in is not said again. After a restore, the same number would cover other posts.
  const untaken = said > mark ? `${said}` : "";
  const [next, edges] = [Math.max(mark, said), timeline.getBoundingClientRect()];
  const posts = all(".post[data-index]", timeline).filter((it) => Number(it.dataset.index) >= next);
  if (document.hidden || Number(posts[0]?.dataset.index) !== next) return untaken;
  // One step of scrolling can carry that post past the top edge.
  const isNear = posts[0].getBoundingClientRect().bottom > edges.top - edges.height;
  const goesOn = isNear && next <= (begun.get(timeline) ?? -1);
  if (!goesOn && !isInSight(posts[0], edges)) return untaken;
  begun.set(timeline, Number(posts.at(-1)?.dataset.index));
  const end = posts.findIndex(
    (it) => it.getBoundingClientRect().bottom > edges.bottom + 1 || one(".loading", it),
  );
  const count = end < 0 ? posts.length : end;
  return count === 0 ? untaken : `${next + count}`;
}

/** The posts of the open thread that have been in sight, and that the server still takes for unread. */
function seenInThread() {
  const timeline = one("#thread .timeline[data-unseen]");
  if (!timeline) return "";
  const [unseen, said] = [timeline.dataset.unseen, place().get("seen")].map(
    (list) => new Set(list?.split(",")),
  );
  const edges = timeline.getBoundingClientRect();
  return all(".post[data-index]", timeline)
    .filter((post) => unseen.has(`${post.dataset.index}`))
    .filter((post) => said.has(`${post.dataset.index}`) || isInSight(post, edges))
    .map((post) => post.dataset.index)
    .join();
}
