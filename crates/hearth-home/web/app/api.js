// Calls of the personal server's API, as the member who is signed in. They go over a socket to a
// server that has proved itself, and never by `fetch`. The server's `calls` module says why,
// and how the calls share the line.

import { Watch } from "./silence.js";
import { inTurns } from "./turns.js";

/** The server may or may not have done what was asked. */
export class Unanswered extends Error {
  message = "Your personal server did not answer. Check the outbox before you try again.";
}

/**
 * @typedef {object} Call
 * @property {number} id
 * @property {Uint8Array} unsent What is left of its input.
 * @property {TextDecoder} decoder
 * @property {string} output What has come of it.
 * @property {(ok?: boolean) => void} end
 */

const ID_BYTES = 4;
/** The server's limits: on a message, on the pieces that it has not answered, and on calls. */
const [PIECE_BYTES, WINDOW, inTurn] = [(16 << 10) - ID_BYTES, 4, inTurns(16)];

/** @type {WebSocket | undefined} */
let line;
let [calls, unanswered] = [0, 0];
/** It hears of what the line owes, and of what comes. */
export const lineWatch = new Watch();
/** @type {Map<number, Call>} */
const waiting = new Map();
/** The calls that have more to send, in the order of their turns. @type {Call[]} */
let sending = [];

/**
 * Makes all further calls over this socket, or over none. Those under way get no answer.
 * @param {WebSocket} [socket]
 */
export function callOver(socket) {
  for (const { end } of waiting.values()) end();
  if (line) line.onmessage = null;
  [line, sending, unanswered] = [socket, [], 0];
  lineWatch.heard(false);
  if (!socket) return;
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => {
    lineWatch.heard(sending.length > 0 || data.byteLength > PIECE_BYTES);
    if (data instanceof ArrayBuffer) {
      const call = waiting.get(new DataView(data).getUint32(0));
      if (call) call.output += call.decoder.decode(data.slice(ID_BYTES), { stream: true });
      return socket.send("true");
    }
    const word = JSON.parse(data);
    if (word === false) return;
    if (word !== true) return waiting.get(word.id)?.end(word.ok);
    unanswered--;
    sendPieces(socket);
  };
}

/** Each end gives up a socket that stays silent. */
export function keepLineOpen() {
  if (line?.readyState !== WebSocket.OPEN) return;
  line.send("false");
  lineWatch.asked();
}

/**
 * Calls a method of the local API. Throws the server's own sentence if it refuses.
 * @param {string} method
 * @param {unknown} input
 * @returns {Promise<unknown>}
 */
export function call(method, input) {
  const unsent = new TextEncoder().encode(JSON.stringify(input));
  return inTurn(async () => {
    if (line?.readyState !== WebSocket.OPEN) throw new Unanswered();
    /** @type {Call} */
    const call = { id: ++calls, unsent, decoder: new TextDecoder(), output: "", end: () => {} };
    /** @type {Promise<boolean | undefined>} */
    const ended = new Promise((end) => waiting.set(call.id, Object.assign(call, { end })));
    line.send(JSON.stringify({ id: call.id, method }));
    sending.push(call);
    sendPieces(line);
    const ok = await ended;
    waiting.delete(call.id);
    if (ok === undefined) throw new Unanswered();
    const output = JSON.parse(call.output);
    if (!ok) throw new Error(output.message);
    return output;
  });
}

/** @param {WebSocket} socket */
function sendPieces(socket) {
  while (unanswered < WINDOW) {
    const call = sending.shift();
    if (!call) return;
    socket.send(pieceOf(call.id, call.unsent.subarray(0, PIECE_BYTES)));
    unanswered++;
    call.unsent = call.unsent.subarray(PIECE_BYTES);
    if (call.unsent.length > 0) sending.push(call);
    else socket.send(pieceOf(call.id, call.unsent));
  }
}

/**
 * @param {number} id
 * @param {Uint8Array} bytes
 */
function pieceOf(id, bytes) {
  const piece = new Uint8Array(ID_BYTES + bytes.length);
  new DataView(piece.buffer).setUint32(0, id);
  piece.set(bytes, ID_BYTES);
  return piece;
}
