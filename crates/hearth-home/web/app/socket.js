// Connects to the personal server, and to nobody else who may have its port. The server's
// `resuming` module gives the argument.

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

/**
 * Rejects with the event that closed a socket, or with an error.
 * @param {import("./session.js").Ticket} ticket
 */
export async function connect({ id, key, secret, address }) {
  const [nonce, began, text] = [crypto.randomUUID(), Date.now(), new TextEncoder()];
  const [challenged, proof] = await greet("/prove", { id, nonce });
  challenged.close();
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const checker = await crypto.subtle.importKey("raw", text.encode(key), hmac, false, ["verify"]);
  const [claim, bytes] = [text.encode(`${address} ${nonce}`), Uint8Array.from(JSON.parse(proof))];
  const isOurs = await crypto.subtle.verify(hmac, checker, bytes, claim);
  if (!isOurs || Date.now() - began > PROOF_MS) throw new Error("not the personal server");
  const [socket, resumed] = await greet("/live", { secret });
  renewToken(JSON.parse(resumed));
  proven = socket;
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
