// The socket that keeps the page current. The page asks, and the server answers once the place
// looks different, or after two seconds. Nothing is sent unasked, so nothing can queue up.

import { fixture } from "./dom.js";
import { place } from "./place.js";
import { token } from "./session.js";
import { connect, connection, SIGNED_OUT } from "./socket.js";

/**
 * @typedef {object} Answer
 * @property {number} ask The number of the question.
 * @property {string} title
 * @property {string} address
 * @property {string | null} html Null if nothing has changed.
 */

/** The page is stale this long after it sent the last question that was answered. */
const TRUST_MS = 6000;
const RETRY_MS = 1000;

let asks = 0;
/** When the last question was sent, and the last that was answered. `Date` counts time asleep. */
let [askedMs, trustedMs] = [0, Date.now()];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let pause;

/** Asks what the place looks like now, in place of any question that is open. */
export function ask() {
  const socket = connection();
  if (!socket) return;
  clearTimeout(pause);
  [asks, askedMs] = [asks + 1, Date.now()];
  const watching = document.visibilityState === "visible";
  socket.send(JSON.stringify({ ask: asks, token: token(), place: `${place()}`, watching }));
}

/**
 * @param {import("./session.js").Ticket} ticket
 * @param {(answer: Answer, isLatest: boolean) => void} show
 * @param {() => void} signedOut
 */
export function stayLive(ticket, show, signedOut) {
  /** @param {WebSocket} socket */
  const opened = (socket) => {
    socket.onmessage = (message) => {
      /** @type {Answer} */
      const answer = JSON.parse(message.data);
      const [isLatest, began] = [answer.ask === asks, performance.now()];
      if (isLatest) trustedMs = askedMs;
      show(answer, isLatest);
      judge();
      if (answer.ask !== asks) return;
      // Drawing gets a fifth of the time at most. Timers of hidden tabs may not run for a minute.
      if (document.hidden) ask();
      else pause = setTimeout(ask, 4 * (performance.now() - began));
    };
    socket.onclose = closed;
    ask();
  };
  /** @param {unknown} why */
  const closed = (why) => {
    if (why instanceof CloseEvent && why.code === SIGNED_OUT) {
      clearInterval(watch);
      fixture("lost").hidden = true;
      return signedOut();
    }
    trustedMs = 0;
    judge();
    setTimeout(dial, RETRY_MS);
  };
  const dial = () => connect(ticket).then(opened, closed);
  const judge = () => {
    fixture("lost").hidden = Math.abs(Date.now() - trustedMs) < TRUST_MS;
  };
  const watch = setInterval(judge, 250);
  document.addEventListener("visibilitychange", ask);
  dial();
}
