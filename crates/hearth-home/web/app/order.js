// Keeps a press in its place among the posts that this tab has yet to hand to its server. Once the
// server has an edit, the outbox keeps the order.

import { call } from "./api.js";
import { toast } from "./notices.js";
import { connection } from "./socket.js";

/** The changes that need not wait for a post, as in the outbox. */
const WITHDRAWALS = ["retract", "abandon"];
const PASSING = [
  ...[...WITHDRAWALS, "revise", "react", "set_name"],
  ...["ban", "ban_and_hide", "remove", "timeout", "hide", "revoke_invite"],
];

/** Each is over when its post is taken, refused or discarded. @type {Set<Promise<unknown>>} */
const unsent = new Set();
/** The last press that later posts wait for. @type {Promise<unknown>} */
let pressed = Promise.resolve();
/** How many writes wait. Only a withdrawal passes one, since it may be what a later one undoes. */
let waitingWrites = 0;

/** Gives a post its place: what it waits for, and what to call when it no longer waits. */
export function takePlace() {
  let leave = () => {};
  const place = new Promise((resolve) => {
    leave = () => resolve(unsent.delete(place));
  });
  unsent.add(place);
  return { after: pressed, leave };
}

/**
 * Makes a call after the posts that were written before it, unless it may pass them.
 * @param {string} method
 * @param {unknown} input
 */
export function callInOrder(method, input) {
  const [isAll, ask] = [method === "retract-all", () => call(method, input)];
  const isBehind = unsent.size > 0 || waitingWrites > 0;
  if (!isBehind || !connection() || !(isAll || waits(method, input))) return ask();
  // The posts that are up come down at once, and those on their way as they arrive.
  const first = isAll && ask().catch(() => {});
  toast("This waits for your posts that are on their way. Keep this page open.", "pending");
  const done = Promise.all([first, pressed, ...unsent]).then(ask);
  const count = isAll ? 0 : 1;
  waitingWrites += count;
  pressed = done.catch(() => {}).then(() => (waitingWrites -= count));
  return done;
}

/**
 * @param {string} method
 * @param {unknown} input
 */
function waits(method, input) {
  if (method !== "write") return false;
  const { change } = /** @type {{ change: Record<string, Record<string, unknown>> }} */ (input);
  const [[kind, fields]] = Object.entries(change);
  if (waitingWrites > 0) return !WITHDRAWALS.includes(kind);
  const loosens = kind !== "react" && fields.on === false;
  return fields.public !== false && (loosens || !PASSING.includes(kind));
}
