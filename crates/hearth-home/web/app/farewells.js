// Telling the server that a session is over. It may be down, so the browser stores the session's farewell until
// the server has taken it. A farewell can only end its session, so it is safe with whoever finds it.

const PREFIX = "farewell ";
const RETRY_MS = 1000;

/** @type {ReturnType<typeof setTimeout> | undefined} */
let retry;

/** @param {string} key One of the browser's storage. */
export function isFarewell(key) {
  return key.startsWith(PREFIX);
}

/** @param {string} farewell It is stored at once, and offered once before this is over. */
export function bidFarewell(farewell) {
  localStorage.setItem(PREFIX + farewell, "");
  return sendFarewells();
}

/** Offers all that are stored, and goes on with any that are left while the page is open. */
export async function sendFarewells() {
  const stored = () => Object.keys(localStorage).filter(isFarewell);
  for (const key of stored()) {
    const request = { method: "POST", body: key.slice(PREFIX.length), keepalive: true };
    const reply = await fetch("/farewell", request).catch(() => undefined);
    if (reply?.ok) localStorage.removeItem(key);
  }
  clearTimeout(retry);
  if (stored().length > 0) retry = setTimeout(sendFarewells, RETRY_MS);
}
