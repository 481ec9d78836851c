// The socket that keeps the page current. The page asks, and the server answers once the place
// looks different, or after two seconds. Nothing is sent unasked, so nothing can queue up.

import { keepLineOpen, lineWatch } from "./api.js";
import { fixture } from "./dom.js";
import { expectPage, place } from "./place.js";
import { leave, onSigningOut, token } from "./session.js";
import { Watch } from "./silence.js";
import { connect, connection, hangUp, SIGNED_OUT } from "./socket.js";
import { keptRevisions } from "./strays.js";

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
const LOOK_MS = 250;
/** From this width on, the styles put a thread beside its channel, and not over it. */
const wide = matchMedia("(min-width: 1081px)");

let asks = 0;
const pageWatch = new Watch();
/** The questions whose answers are still wanted. @type {Map<number, (address: string) => void>} */
const open = new Map();
/** When the last question was sent, and the last that was answered. `Date` counts time asleep. */
let [askedMs, trustedMs] = [0, Date.now()];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let pause;

/** Asks what the place looks like now, in place of any question that is open. */
export function ask() {
  question(false);
}

/** The same, and drops the answers that are on their way. The next is then of the whole page. */
export function askAfresh() {
  open.clear();
  question(true);
}

/** @param {boolean} afresh */
function question(afresh) {
  const socket = connection();
  if (!socket || !token()) return;
  clearTimeout(pause);
  [asks, askedMs] = [asks + 1, Date.now()];
  const where = `${place()}&wide=${wide.matches}&kept=${keptRevisions()}`;
  const watching = document.visibilityState === "visible";
  open.set(asks, expectPage());
  const asked = { ask: asks, token: token(), place: where, watching, afresh, pieces: true };
  socket.send(JSON.stringify(asked));
  pageWatch.asked();
  keepLineOpen();
}

/**
 * @param {import("./session.js").Ticket} ticket
 * @param {(answer: Answer, isLatest: boolean) => void} show
 * @param {() => void} lost It is called again and again while the page is stale.
 * @param {() => void} signedOut
 */
export function stayLive(ticket, show, lost, signedOut) {
  /** @param {WebSocket} socket */
  const opened = (socket) => {
    if (!token()) return hangUp();
    const decoder = new TextDecoder();
    let begun = "";
    pageWatch.heard(false);
    socket.binaryType = "arraybuffer";
    socket.onmessage = ({ data }) => {
      const isPiece = data instanceof ArrayBuffer;
      pageWatch.heard(isPiece);
      if (open.size > 0) pageWatch.asked();
      if (isPiece) {
        begun += decoder.decode(data, { stream: true });
        socket.send(new Uint8Array());
        return keepLineOpen();
      }
      /** @type {Answer} */
      const answer = JSON.parse(begun + data);
      begun = "";
      const drawn = open.get(answer.ask);
      if (!drawn) return;
      for (const asked of open.keys()) if (asked <= answer.ask) open.delete(asked);
      if (open.size === 0) pageWatch.heard(false);
      drawn(answer.address);
      const [isLatest, began] = [answer.ask === asks, performance.now()];
      if (isLatest) trustedMs = askedMs;
      show(answer, isLatest);
      judge();
      if (answer.ask !== asks) return;
      // Drawing gets a fifth of the time at most. Timers of hidden tabs may not run for a minute.
      if (document.hidden) ask();
      else pause = setTimeout(ask, 4 * (performance.now() - began));
    };
    ask();
  };
  /** @param {unknown} why */
  const closed = (why) => {
    if (why instanceof CloseEvent && why.code === SIGNED_OUT) leave();
    if (!token()) return;
    trustedMs = 0;
    judge();
    setTimeout(dial, RETRY_MS);
  };
  const dial = () => token() && connect(ticket, closed).then(opened, closed);
  const judge = () => {
    fixture("lost").hidden = Math.abs(Date.now() - trustedMs) < TRUST_MS;
    if (!fixture("lost").hidden) lost();
  };
  const watch = setInterval(() => {
    if (Watch.findsSilence([pageWatch, lineWatch])) hangUp();
    judge();
  }, LOOK_MS);
  onSigningOut(() => {
    clearInterval(watch);
    open.clear();
    fixture("lost").hidden = true;
    signedOut();
    // By then the tab has no token, and so does not dial again.
    queueMicrotask(() => hangUp());
  });
  document.addEventListener("visibilitychange", ask);
  wide.addEventListener("change", ask);
  dial();
}
