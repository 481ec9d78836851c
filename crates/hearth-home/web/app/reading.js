// Tells the server how far the member has read, while they go through a channel's unread posts. Only the
// browser knows which posts are in sight.

import { all, on, one } from "./dom.js";
import { adjust, isShown, place } from "./place.js";

const TIMELINE = "#main .timeline[data-unread]";
/** The timelines in which the member has begun on the unread posts. @type {WeakSet<Element>} */
const begun = new WeakSet();

export function handleReading() {
  on("scroll", TIMELINE, noteReading);
  addEventListener("resize", noteReading);
}

/** Reads on from the first unread post, if that is in sight, through the last that is wholly shown. */
export function noteReading() {
  if (!isShown()) return;
  const [timeline, said] = [one(TIMELINE), Number(place().get("read"))];
  const mark = Number(timeline?.dataset.unread ?? Infinity);
  // After a restore, the same number would cover other posts.
  if (said > 0 && mark >= said) adjust({ read: "" });
  if (!timeline || document.hidden) return;
  const [next, edges] = [Math.max(mark, said), timeline.getBoundingClientRect()];
  const posts = all(".post[data-index]", timeline).filter((it) => Number(it.dataset.index) >= next);
  if (Number(posts[0]?.dataset.index) !== next) return;
  // One step of scrolling can carry that post past the top edge.
  const slackPx = begun.has(timeline) ? edges.height : 0;
  if (posts[0].getBoundingClientRect().bottom <= edges.top - slackPx) return;
  const end = posts.findIndex(
    (it) => it.getBoundingClientRect().bottom > edges.bottom + 1 || one(".loading", it),
  );
  const count = end < 0 ? posts.length : end;
  if (count === 0) return;
  begun.add(timeline);
  adjust({ read: `${next + count}` });
}
