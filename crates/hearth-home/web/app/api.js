// Requests to the personal server, as the member who is signed in.

import { token } from "./session.js";
import { connection } from "./socket.js";
import { send } from "./transport.js";

/** The server may or may not have done what was asked. */
export class Unanswered extends Error {
  message = "Your personal server did not answer. Check the outbox before you try again.";
}

/**
 * Throws the server's own sentence if it refuses.
 * @param {string} path
 * @param {BodyInit} body
 * @returns {Promise<Response>}
 */
export async function request(path, body) {
  if (!connection()) throw new Unanswered();
  const headers = { authorization: `Bearer ${token()}` };
  const reply = await send(path, { method: "POST", headers, body }).catch(() => {
    throw new Unanswered();
  });
  // That is a proxy's answer for a server that is gone.
  const isJson = reply.headers.get("content-type")?.includes("json");
  if (!isJson && reply.status >= 500) throw new Unanswered();
  if (!reply.ok) throw new Error(isJson ? (await reply.json()).message : reply.statusText);
  return reply;
}

/**
 * Calls a method of the local API.
 * @param {string} method
 * @param {unknown} input
 * @returns {Promise<unknown>}
 */
export async function call(method, input) {
  const reply = await request(`/api/${method}`, JSON.stringify(input));
  return reply.json().catch(() => {
    throw new Unanswered();
  });
}
