// The session's token, which is all that the browser stores. It is no cookie: a cookie would go to
// every other program that listens on this machine, whatever its port.

import { agrees } from "./notices.js";

const KEY = "session";

/** A tab stays with its member, and a new tab takes the one who signed in last. */
export function token() {
  const found = sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY) ?? "";
  if (found) sessionStorage.setItem(KEY, found);
  return found;
}

export function forgetToken() {
  if (localStorage.getItem(KEY) === token()) localStorage.removeItem(KEY);
  sessionStorage.removeItem(KEY);
}

/** Trades the key of a sign-in link for a session, if the address has one. */
export async function signIn() {
  const address = new URLSearchParams(location.hash.slice(1));
  const key = address.get("key");
  if (!key) return;
  address.delete("key");
  history.replaceState(null, "", `#${address}`);
  const headers = { authorization: `Bearer ${token()}` };
  const reply = await fetch("/sign-in", { method: "POST", headers, body: key });
  if (!reply.ok) return;
  /** @type {{ token: string, stranger: string | null }} */
  const { token: granted, stranger } = await reply.json();
  const question = `This link is for another member, “${stranger}”. Act as them from now on?`;
  if (stranger && !(await agrees(question, "Switch"))) return;
  for (const storage of [localStorage, sessionStorage]) storage.setItem(KEY, granted);
}
