// How requests leave the page. While the server was stopped, a stranger may have left a tab or a
// service worker at this page's origin, and those can read all that it stores or fetches. So once
// the server has a new origin, the page does neither itself: a frame at the new origin does both.

/**
 * @typedef {object} Courier
 * @property {HTMLIFrameElement} frame
 * @property {(message: unknown, ports?: MessagePort[]) => Promise<void>} tell
 * @property {Set<(answer: null) => void>} waiting
 */

/** @type {Courier | undefined} */
let courier;

/**
 * Sends all further requests through a frame at `origin`, which also stores the token.
 * @param {string} origin
 * @param {string} token
 */
export function sendThrough(origin, token) {
  courier?.frame.remove();
  for (const answer of courier?.waiting ?? []) answer(null);
  const frame = document.createElement("iframe");
  const loaded = new Promise((resolve) => frame.addEventListener("load", resolve));
  document.body.append(Object.assign(frame, { hidden: true, src: `${origin}/courier.html` }));
  courier = {
    frame,
    tell: (message, ports) =>
      loaded.then(() => frame.contentWindow?.postMessage(message, origin, ports)),
    waiting: new Set(),
  };
  courier.tell(token);
}

/**
 * Like `fetch`.
 * @param {string} path
 * @param {RequestInit} request
 */
export async function send(path, request) {
  if (!courier) return fetch(path, request);
  const [{ tell, waiting }, { port1, port2 }] = [courier, new MessageChannel()];
  /** @type {[Blob, ResponseInit] | null} */
  const answer = await new Promise((resolve) => {
    waiting.add(resolve);
    port1.onmessage = ({ data }) => {
      waiting.delete(resolve);
      resolve(data);
    };
    tell({ path, request }, [port2]);
  });
  port1.close();
  if (!answer) throw new Error("no answer");
  return new Response(...answer);
}
