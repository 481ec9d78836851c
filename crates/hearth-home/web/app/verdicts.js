// What became of the edits that a press made, in words.

import { call } from "./api.js";

/**
 * @typedef {"saved" | "pending" | "rejected"} Tone
 * @typedef {{ id: string, group: string, action: string, status: Tone | "lost", why: string | null, reason: string | null, message: string | null }} Edit
 * @typedef {object} Outcome Of one request.
 * @property {string} [name] What it changes, if others may be made beside it.
 * @property {Edit[]} edits
 * @property {string} [refusal] Why the personal server did not take it.
 */

/** How long to wait for a verdict, before saying that there is none yet. */
const VERDICT_MS = 2500;
/** The most edits that one call may ask about. */
const ASKED = 1000;
/** The actions that have nothing left to do if the group finds no change in them. */
const CALM = ["join", "requestJoin", "pin"];
/** The server's own sentence goes on to quote the system's error. */
const OFFLINE = "It is sent when the group's server can be reached.";
/** The worst comes first. @type {Tone[]} */
const TONES = ["rejected", "pending", "saved"];

/**
 * These edits, as they stand after a short wait.
 * @param {Edit[]} edits
 * @returns {Promise<{ edits: Edit[] }>}
 */
export async function verdictsOn(edits) {
  const ids = edits.map((edit) => edit.id);
  const asked = [];
  while (ids.length > 0)
    asked.push(call("settle", { edits: ids.splice(0, ASKED), wait_ms: VERDICT_MS }));
  const parts = /** @type {{ edits: Edit[] }[]} */ (await Promise.all(asked));
  const settled = { edits: parts.flatMap((part) => part.edits) };
  // The member has what they asked for, so it is no failure, and need not wait in the outbox.
  for (const edit of settled.edits.filter(
    (it) => it.reason === "no_change" && CALM.includes(it.action),
  )) {
    await call("dismiss", { edit: edit.id });
    edit.why = "done";
  }
  for (const edit of settled.edits.filter(isTurnedAway)) await call("dismiss", { edit: edit.id });
  return settled;
}

/**
 * Whether an edit has only found out how a private group lets people in, which its page then says.
 * @param {Edit} edit
 */
export function isTurnedAway({ action, reason }) {
  if (action === "requestJoin") return reason === "not_permitted";
  return action === "join" && (reason === "approval_required" || reason === "invite_required");
}

/** @param {Outcome} outcome */
export function isRejected(outcome) {
  return describe(outcome).tone === "rejected";
}

/**
 * One sentence if all fared alike, or else one for each. There is none if no edit was made.
 * @param {Outcome[]} outcomes
 */
export function sumUp(outcomes) {
  const each = outcomes.map(describe);
  if (each.every(({ words }) => words === each[0].words)) return each[0];
  const words = each.map(({ words }, at) => `${outcomes[at].name}: ${words}`).join("\n");
  return { words, tone: worst(each.map(({ tone }) => tone)) };
}

/**
 * @param {Outcome} outcome
 * @returns {{ words: string, tone: Tone }}
 */
function describe({ edits, refusal }) {
  if (refusal) return { words: refusal, tone: "rejected" };
  const tones = edits.map(({ status, why }) => (why === "done" ? "saved" : toneOf(status)));
  const tone = worst(tones);
  const edit = edits[tones.indexOf(tone)];
  if (!edit) return { words: "", tone };
  if (edit.why === "done") return { words: `Done. ${edit.message}`, tone };
  if (tone === "saved") return { words: "Saved", tone };
  const count = tones.filter((it) => it === tone).length;
  const share = count < edits.length ? `: ${count} of ${edits.length}` : "";
  const why = edit.why === "offline" ? OFFLINE : edit.message;
  return { words: `${tone === "pending" ? "Pending" : "Rejected"}${share}. ${why}`, tone };
}

/**
 * A lost edit has no verdict yet.
 * @param {Edit["status"]} status
 */
function toneOf(status) {
  return status === "lost" ? "pending" : status;
}

/** @param {Tone[]} tones */
function worst(tones) {
  return TONES.find((tone) => tones.includes(tone)) ?? "saved";
}
