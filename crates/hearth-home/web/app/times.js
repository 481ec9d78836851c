// Times, in the reader's language and zone.

import { all } from "./dom.js";

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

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
