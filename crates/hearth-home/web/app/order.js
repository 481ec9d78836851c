// Keeps a press in its place among the posts that this tab has yet to hand to its server. Once the
// server has an edit, the outbox keeps the order.

import { call, Unanswered } from "./api.js";
import { toast } from "./notices.js";
import { connection } from "./socket.js";
import { confirmLeavingIf, onDiscarding } from "./tray.js";

/** @typedef {{ input: unknown, does: Record<string, string | undefined> }} Request */

export const RETRY_MS = 500;

export const NOT_SHUT_OUT =
  "This was not sent, since what you did before it to shut someone out has failed.";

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

/** The presses that shut someone out, until the server has them. @type {Set<Promise<unknown>>} */
let closings = new Set();

export function handleClosings() {
  confirmLeavingIf(() => closings.size > 0);
  onDiscarding(() => (closings = new Set()));
}

/** Gives a post its place: whether it may go, once that is known, and what to call when it has left. */
export function takePlace() {
  let leave = () => {};
  const place = new Promise((resolve) => {
    leave = () => resolve(unsent.delete(place));
  });
  unsent.add(place);
  return { mayGo: areTaken([pressed, ...closings]), leave };
}

/** @param {Iterable<Promise<unknown>>} presses */
async function areTaken(presses) {
  return (await Promise.allSettled(presses)).every((it) => it.status === "fulfilled");
}

/** What a press that is made now comes after, if anything. */
function allAhead() {
  return unsent.size > 0 || waitingWrites > 0 ? [pressed, ...unsent] : [];
}

/**
 * Gives a press its place at once, if it shuts someone out, though questions may come before its calls.
 * Later texts wait until it leaves that place, and go only if the server has taken it.
 * @param {Request[]} requests
 */
export function holdPlace(requests) {
  if (!requests.some(({ does, input }) => does.resends === "closing" || closes(does.call, input)))
    return undefined;
  /** @type {(isTaken: boolean) => void} */
  let leave = () => {};
  const ours = closings;
  const place = new Promise((resolve, reject) => {
    leave = (isTaken) => (isTaken ? resolve : reject)(ours.delete(place));
  });
  place.catch(() => {});
  ours.add(place);
  return { ahead: allAhead(), leave };
}

/**
 * Keeps a request that sends a text behind the presses that shut someone out, and fails if one of those does.
 * @param {Request} request
 */
export async function awaitClosings({ does, input }) {
  const revises = does.call === "write" && changeOf(input)[0] === "revise";
  if ((revises || does.resends === "text") && !(await areTaken(closings)))
    throw new Error(NOT_SHUT_OUT);
}

/**
 * Makes a call after the posts that were written before it, unless it may pass them.
 * @param {string} method
 * @param {unknown} input
 */
export function callInOrder(method, input, ahead = allAhead()) {
  const isAll = method === "retract-all";
  const ask = () => (closes(method, input) ? writeClosing(input) : call(method, input));
  if (ahead.length === 0 || !connection() || !(isAll || waits(method, input))) return ask();
  // The posts that are up come down at once, and those on their way as they arrive.
  const first = isAll && ask().catch(() => {});
  toast("This waits for your posts that are on their way. Keep this page open.", "pending");
  const done = Promise.all([first, ...ahead]).then(ask);
  const count = isAll ? 0 : 1;
  waitingWrites += count;
  pressed = Promise.allSettled([pressed, done]).then(() => (waitingWrites -= count));
  return done;
}

/**
 * @param {string} method
 * @param {unknown} input
 */
function waits(method, input) {
  if (method !== "write") return false;
  const [kind, fields] = changeOf(input);
  if (waitingWrites > 0) return !WITHDRAWALS.includes(kind);
  const loosens = kind !== "react" && fields.on === false;
  return fields.public !== false && (loosens || !PASSING.includes(kind));
}

/** @param {unknown} input */
function changeOf(input) {
  const { change } = /** @type {{ change: Record<string, Record<string, unknown>> }} */ (input);
  return Object.entries(change)[0];
}

/**
 * Whether a call shuts someone out.
 * @param {string | undefined} method
 * @param {unknown} input
 */
function closes(method, input) {
  if (method !== "write") return false;
  const [kind, fields] = changeOf(input);
  const putsOut = ["ban", "ban_and_hide", "remove"].includes(kind) && fields.on !== false;
  return putsOut || fields.public === false || fields.open === false || fields.approval === true;
}

/**
 * Offers such a write until the server answers. The posts that are written meanwhile wait for that.
 * @param {unknown} input
 */
async function writeClosing(input) {
  const [keyed, ours] = [Object.assign({ once: crypto.randomUUID() }, input), closings];
  const offer = async () => {
    for (let tries = 0; ; tries++) {
      try {
        return await call("write", { ...keyed, first: tries === 0 });
      } catch (error) {
        if (!(error instanceof Unanswered)) throw error;
        if (tries === 0)
          toast("Your personal server did not answer. Keep this page open.", "pending");
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
        if (ours !== closings) throw error;
      }
    }
  };
  const taken = offer();
  ours.add(taken);
  return taken.finally(() => ours.delete(taken));
}
