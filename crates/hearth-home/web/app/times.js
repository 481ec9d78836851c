// Times, in the reader's language and zone.

import { all } from "./dom.js";

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** How often the date is looked at. One long timer would miss a sleep, or a change of zone. */
const WATCH_MS = 1000;

/** Today's times have no date, so they are written again when the day ends. */
export function handleMidnight() {
  let day = new Date().toDateString();
  setInterval(() => {
    if (day === new Date().toDateString()) return;
    day = new Date().toDateString();
    writeTimes(document);
  }, WATCH_MS);
}

/** @param {ParentNode} within */
export function writeTimes(within) {
  const today = new Date().toDateString();
  for (const time of all("time[data-ms]", within)) {
    const date = new Date(Number(time.dataset.ms));
    if (Number.isNaN(date.getTime())) continue;
    time.textContent = (date.toDateString() === today ? clock : calendar).format(date);
    time.setAttribute("datetime", date.toISOString());
  }
}
