// The session's token, which is all that the browser stores. It is no cookie: a cookie would go to
// every other program that listens on this machine, whatever its port. Without a proxy it ends when the server stops,
// since whoever takes the port then can read it. See `socket.js` for how an open page goes on.
//
// A browser has one session, which all its tabs share. A tab is signed out as soon as the stored token
// is no longer the one that it began with, so signing out or switching member leaves none behind.

import { bidFarewell, isFarewell, sendFarewells } from "./farewells.js";
import { agrees } from "./notices.js";

/** @typedef {{ id: string, key: string, secret: string, address: string, member: string, farewell: string }} Ticket */

/** It holds the empty string once the browser has signed out, so that no sleeping tab brings a token back. */
const KEY = "session";
/** The key of a note that a sign-up was sent. It stays until the browser has a session. */
export const SIGNING_UP = "signing up";
const RETRY_MS = 1000;

/** A token is taken from storage only while the page loads, since a stranger may get to write there later. */
let [current, loaded, farewell] = ["", "", ""];
let ended = () => {};

export function token() {
  return current;
}

/** @param {{ token: string, origin: string | null }} resumed This run's token, and its origin. */
export function renewToken({ token, origin }) {
  if (!current) return;
  current = token;
  if (origin && origin !== location.origin) storeAt(origin);
}

/** @type {HTMLIFrameElement | undefined} */
let courier;

/**
 * While the server was stopped, a stranger may have left a tab or a service worker at this page's
 * origin, and those can read all that it stores. So a frame at the server's new origin does that.
 * @param {string} origin
 */
function storeAt(origin) {
  courier?.remove();
  const [frame, src] = [document.createElement("iframe"), `${origin}/courier.html`];
  courier = Object.assign(frame, { hidden: true, src, onload: tellCourier });
  document.body.append(courier);
}

function tellCourier() {
  courier?.contentWindow?.postMessage(current, new URL(courier.src).origin);
}

/** @param {() => void} then It is called when another tab signs in or out. */
export function onOtherSession(then) {
  addEventListener("storage", ({ key }) => key === KEY && then());
}

/** @param {() => void} then It is called when the browser signs out, in this tab or another. */
export function onSigningOut(then) {
  ended = then;
  const check = () => localStorage.getItem(KEY) !== loaded && leave();
  onOtherSession(check);
  addEventListener("pageshow", check);
  addEventListener("message", ({ source }) => source === courier?.contentWindow && leave());
}

/** Ends this tab's session. The server may be down, and then hears of it later. */
export function leave() {
  if (!current) return;
  bidFarewell(farewell);
  if (localStorage.getItem(KEY) === loaded) forget();
  ended();
  current = "";
}

/** Signs out every tab of this browser. */
export function signOut() {
  leave();
  tellCourier();
}

/** Removes all that the browser keeps of a member, and its subscription to their notices. */
async function forget() {
  for (const key of Object.keys(localStorage)) {
    if (![KEY, SIGNING_UP].includes(key) && !isFarewell(key)) localStorage.removeItem(key);
  }
  sessionStorage.clear();
  localStorage.setItem(KEY, "");
  const worker = await navigator.serviceWorker?.getRegistration();
  for (const notice of (await worker?.getNotifications()) ?? []) notice.close();
  await worker?.unregister();
}

/**
 * Finds this browser's session, or begins one if the address is a sign-in link.
 * @param {(why: string) => void} refused It is told why the link does not work.
 * @returns {Promise<Ticket | undefined>}
 */
export async function signIn(refused = () => {}) {
  sendFarewells();
  await tradeLink(refused);
  for (;;) {
    // A page may have been closed before it had forgotten everything.
    if (localStorage.getItem(KEY) === "") await forget().catch(() => {});
    const stored = storedToken();
    const ticket = await ticketFor(stored);
    if (stored !== storedToken()) continue;
    if (ticket) [current, loaded, farewell] = [stored, stored, ticket.farewell];
    return ticket;
  }
}

function storedToken() {
  return localStorage.getItem(KEY) ?? "";
}

/**
 * A browser that learns in this way that its session has ended elsewhere forgets it too.
 * @param {string} token
 * @returns {Promise<Ticket | undefined>}
 */
async function ticketFor(token) {
  while (token) {
    const reply = await post("/ticket", token);
    if (reply.status === 401 && token === storedToken()) await forget();
    if (reply.status < 500) return reply.ok ? reply.json() : undefined;
    // A proxy whose server is restarting must not cost a phone its token.
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

/** @param {(why: string) => void} refused */
async function tradeLink(refused) {
  const address = new URLSearchParams(location.hash.slice(1));
  const key = address.get("key");
  if (!key) return;
  address.delete("key");
  history.replaceState(null, "", `#${address}`);
  const reply = await post("/sign-in", storedToken(), key);
  if (!reply.ok) {
    const refusal = await reply.json().catch(() => ({ message: "the server did not answer" }));
    return refused(`The link did not sign you in: ${refusal.message}.`);
  }
  /** @type {{ token: string, stranger: string | null, is_signed_in: boolean }} */
  const { token: granted, stranger, is_signed_in } = await reply.json();
  const [question, yes] = is_signed_in
    ? [
        `This link is for another member, “${stranger}”. Act as them from now on? ${DISCARDS}`,
        "Switch",
      ]
    : [`This link is for “${stranger}”, one of several members here. Act as them?`, "Sign in"];
  await (stranger && !(await agrees(question, yes)) ? endSession(granted) : keepToken(granted));
}

export const DISCARDS = "Whatever you have typed and not sent is discarded, in every tab.";

/**
 * @param {string} token A new session's. It takes the place of another member's, and not of their own.
 * @param {() => Promise<boolean>} maySwitch It is asked if another member is signed in.
 */
export async function keepToken(token, maySwitch = async () => true) {
  localStorage.removeItem(SIGNING_UP);
  for (;;) {
    const stored = storedToken();
    const [old, next] = await Promise.all([stored, token].map(ticketFor));
    const staysOld = old && (old.member === next?.member || !(await maySwitch()));
    // Another tab may have stored a session meanwhile, and would be signed out unasked.
    if (stored !== storedToken()) continue;
    if (staysOld) return endSession(token);
    if (old) await Promise.all([bidFarewell(old.farewell), forget()]);
    return localStorage.setItem(KEY, token);
  }
}

/**
 * Has this origin share the session of a page from an earlier run, unless the browser has signed out or
 * switched member since.
 * @param {string} token
 */
export async function shareToken(token) {
  if (localStorage.getItem(KEY) === null) localStorage.setItem(KEY, token);
  return Boolean(await signIn()) && areOneMembers(current, token);
}

/** @param {string[]} tokens */
async function areOneMembers(...tokens) {
  const [one, other] = await Promise.all(tokens.map(ticketFor));
  return one !== undefined && one.member === other?.member;
}

/** @param {string} token */
async function endSession(token) {
  const ticket = await ticketFor(token);
  if (ticket) await bidFarewell(ticket.farewell);
}

/**
 * @param {string} path
 * @param {string} bearer
 */
function post(path, bearer, body = "") {
  return fetch(path, { method: "POST", headers: { authorization: `Bearer ${bearer}` }, body });
}
