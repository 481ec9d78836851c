// The session's token, which is all that the browser stores. It is no cookie: a cookie would go to
// every other program that listens on this machine, whatever its port. Without a proxy it ends when the server stops,
// since whoever takes the port then can read it. See `socket.js` for how an open page goes on.

import { agrees } from "./notices.js";

/** @typedef {{ id: string, key: string, secret: string, address: string }} Ticket */

const KEY = "session";
const RETRY_MS = 1000;

/** Storage is read only while the page loads, since a stranger may get to write there later. */
let current = "";

export function token() {
  return current;
}

/** A tab stays with its member, and a new tab takes the one who signed in last. */
function storedToken() {
  return sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY) ?? "";
}

/** @param {string} token It is stored for this tab alone. */
export function storeToken(token) {
  sessionStorage.setItem(KEY, token);
}

/** @param {{ token: string, origin: string | null }} resumed This run's token, and its origin. */
export function renewToken({ token, origin }) {
  current = token;
  if (origin && origin !== location.origin) storeAt(origin, token);
  else storeToken(token);
}

/** @type {HTMLIFrameElement | undefined} */
let courier;

/**
 * While the server was stopped, a stranger may have left a tab or a service worker at this page's
 * origin, and those can read all that it stores. So a frame at the server's new origin does that.
 * @param {string} origin
 * @param {string} token
 */
function storeAt(origin, token) {
  courier?.remove();
  const frame = document.createElement("iframe");
  frame.onload = () => frame.contentWindow?.postMessage(token, origin);
  courier = Object.assign(frame, { hidden: true, src: `${origin}/courier.html` });
  document.body.append(courier);
}

export function forgetToken() {
  if (localStorage.getItem(KEY) === token()) localStorage.removeItem(KEY);
  sessionStorage.removeItem(KEY);
}

/**
 * Finds this tab's session, or begins one if the address is a sign-in link.
 * @returns {Promise<Ticket | undefined>}
 */
export async function signIn() {
  await tradeLink();
  // A tab whose own token has ended takes the one that a link has brought since.
  for (const found of new Set([storedToken(), localStorage.getItem(KEY)])) {
    if (!found) continue;
    let reply = await post("/ticket", found);
    // A proxy whose server is restarting must not cost a phone its token.
    while (reply.status >= 500) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      reply = await post("/ticket", found);
    }
    if (!reply.ok) continue;
    renewToken({ token: found, origin: null });
    return reply.json();
  }
}

async function tradeLink() {
  const address = new URLSearchParams(location.hash.slice(1));
  const key = address.get("key");
  if (!key) return;
  address.delete("key");
  history.replaceState(null, "", `#${address}`);
  const reply = await post("/sign-in", storedToken(), key);
  if (!reply.ok) return;
  /** @type {{ token: string, stranger: string | null, is_signed_in: boolean }} */
  const { token: granted, stranger, is_signed_in } = await reply.json();
  const [question, yes] = is_signed_in
    ? [`This link is for another member, “${stranger}”. Act as them from now on?`, "Switch"]
    : [`This link is for “${stranger}”, one of several members here. Act as them?`, "Sign in"];
  if (stranger && !(await agrees(question, yes))) return;
  keepToken(granted);
}

/** @param {string} token A new session's, which this tab and all new ones take. */
export function keepToken(token) {
  for (const storage of [localStorage, sessionStorage]) storage.setItem(KEY, token);
}

/**
 * @param {string} path
 * @param {string} bearer
 */
function post(path, bearer, body = "") {
  return fetch(path, { method: "POST", headers: { authorization: `Bearer ${bearer}` }, body });
}
