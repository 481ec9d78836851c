// Connects to the personal server, and to nobody else who may have its port. The server's
// `resuming` module gives the argument.

import { callOver } from "./api.js";
import { renewToken } from "./session.js";

/** The code that the server closes with when the session is over. */
export const SIGNED_OUT = 4401;
/** An older proof may be of a server that has stopped again. */
const PROOF_MS = 5000;

/** @type {WebSocket | undefined} */
let proven;

/** The socket to the member's own server. While there is none, nothing may be sent to its port. */
export function connection() {
  return proven?.readyState === WebSocket.OPEN ? proven : undefined;
}

/** Ends the connection at once. A socket whose far end is gone may take minutes to say so. */
export let hangUp = () => {};

/**
 * Rejects with the event that closed a socket, or with an error.
 * @param {import("./session.js").Ticket} ticket
 * @param {(why?: CloseEvent) => void} ended It is called once, when the connection that is made ends.
 */
export async function connect({ id, key, secret, address }, ended) {
  const [nonce, began, text] = [crypto.randomUUID(), Date.now(), new TextEncoder()];
  const [challenged, proof] = await greet("/prove", { id, nonce });
  challenged.close();
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const checker = await crypto.subtle.importKey("raw", text.encode(key), hmac, false, ["verify"]);
  const [claim, bytes] = [text.encode(`${address} ${nonce}`), Uint8Array.from(JSON.parse(proof))];
  const isOurs = await crypto.subtle.verify(hmac, checker, bytes, claim);
  if (!isOurs || Date.now() - began > PROOF_MS) throw new Error("not the personal server");
  const greeted = [greet("/live", { secret }), greet("/calls", { secret })];
  const [[socket, resumed], [line]] = await Promise.all(greeted).catch((why) => {
    for (const other of greeted) other.then(([it]) => it.close()).catch(() => {});
    throw why;
  });
  /** @param {CloseEvent} [why] */
  const end = (why) => {
    for (const it of [socket, line]) Object.assign(it, { onclose: null, onmessage: null }).close();
    [proven, hangUp] = [undefined, () => {}];
    callOver();
    ended(why);
  };
  renewToken(JSON.parse(resumed));
  callOver(line);
  [proven, hangUp, socket.onclose, line.onclose] = [socket, end, end, end];
  if ([socket, line].some((it) => it.readyState !== WebSocket.OPEN)) end();
  return socket;
}

/**
 * Opens a socket, sends one message, and waits for one.
 * @param {string} path
 * @param {unknown} greeting
 * @returns {Promise<[WebSocket, string]>}
 */
function greet(path, greeting) {
  return new Promise((resolve, reject) => {
    const socket = new WebSocket(location.origin.replace("http", "ws") + path);
    const patience = setTimeout(() => {
      socket.close();
      reject(new Error("no answer"));
    }, PROOF_MS);
    socket.onopen = () => socket.send(JSON.stringify(greeting));
    socket.onclose = reject;
    socket.onmessage = ({ data }) => {
      clearTimeout(patience);
      resolve([socket, data]);
    };
  });
}
