// The session's token, which is all that the browser stores. It is no cookie: a cookie would go to
// every other program that listens on this machine, whatever its port. It ends when the server stops,
// since whoever takes the port then can read it. See `socket.js` for how an open page goes on.

import { agrees } from "./notices.js";
import { sendThrough } from "./transport.js";

/** @typedef {{ id: string, key: string, secret: string, address: string }} Ticket */

const KEY = "session";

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
  if (origin && origin !== location.origin) sendThrough(origin, token);
  else storeToken(token);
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
    const reply = await post("/ticket", found);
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
  /** @type {{ token: string, stranger: string | null }} */
  const { token: granted, stranger } = await reply.json();
  const question = `This link is for another member, “${stranger}”. Act as them from now on?`;
  if (stranger && !(await agrees(question, "Switch"))) return;
  for (const storage of [localStorage, sessionStorage]) storage.setItem(KEY, granted);
}

/**
 * @param {string} path
 * @param {string} bearer
 */
function post(path, bearer, body = "") {
  return fetch(path, { method: "POST", headers: { authorization: `Bearer ${bearer}` }, body });
}
