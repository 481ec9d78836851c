// Calls of the personal server's API, as the member who is signed in. They go over a socket to a
// server that has proved itself, and never by `fetch`. The server's `calls` module says why.

/** The server may or may not have done what was asked. */
export class Unanswered extends Error {
  message = "Your personal server did not answer. Check the outbox before you try again.";
}

/** The server's limit on a message. */
const PIECE_BYTES = 16 << 10;

/** @type {WebSocket | undefined} */
let line;
let calls = 0;
/** @type {Map<number, (reply?: { ok: boolean, json: string }) => void>} */
const waiting = new Map();

/**
 * Makes all further calls over this socket, or over none. Those under way get no answer.
 * @param {WebSocket} [socket]
 */
export function callOver(socket) {
  for (const answer of waiting.values()) answer();
  if (line) line.onmessage = null;
  line = socket;
  if (!socket) return;
  socket.onmessage = ({ data }) => {
    const reply = JSON.parse(data);
    waiting.get(reply.id)?.(reply);
  };
}

/** The server closes a socket that stays silent. */
export function keepLineOpen() {
  if (line?.readyState === WebSocket.OPEN) line.send("null");
}

/** Whether some call has yet to leave the browser. */
export function isUploading() {
  return (line?.bufferedAmount ?? 0) > PIECE_BYTES;
}

/**
 * Calls a method of the local API. Throws the server's own sentence if it refuses.
 * @param {string} method
 * @param {unknown} input
 * @returns {Promise<unknown>}
 */
export async function call(method, input) {
  if (line?.readyState !== WebSocket.OPEN) throw new Unanswered();
  const [id, bytes] = [++calls, new TextEncoder().encode(JSON.stringify(input))];
  line.send(JSON.stringify({ id, method }));
  for (let at = 0; at < bytes.length; at += PIECE_BYTES) {
    line.send(bytes.subarray(at, at + PIECE_BYTES));
  }
  line.send(new Uint8Array());
  /** @type {{ ok: boolean, json: string } | undefined} */
  const reply = await new Promise((resolve) => waiting.set(id, resolve));
  waiting.delete(id);
  if (!reply) throw new Unanswered();
  const output = JSON.parse(reply.json);
  if (!reply.ok) throw new Error(output.message);
  return output;
}
