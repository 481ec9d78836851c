// Posts that the personal server has not taken yet. They go to it one after another, so they keep
// their order, and each has a key, so it is posted once however often it must be offered.

import { inputOf, messageOf, report } from "./actions.js";
import { call, Unanswered } from "./api.js";
import { one } from "./dom.js";
import { changeDraft, draftOf } from "./drafts.js";
import { encode } from "./files.js";
import { ask } from "./live.js";
import { toast } from "./notices.js";
import { handleClosings, NOT_SHUT_OUT, RETRY_MS, takePlace } from "./order.js";
import { connection } from "./socket.js";
import { confirmLeavingIf, fillTray, onDiscarding } from "./tray.js";

/**
 * @typedef {object} Unsent
 * @property {import("./drafts.js").Draft} draft
 * @property {HTMLElement} form
 * @property {string} once
 * @property {ReturnType<typeof takePlace>} place
 * @property {boolean} isLate Whether it has waited long enough to be shown.
 * @property {boolean} isOffered Whether the server may have it.
 * @property {string} refusal Why the server does not take it, if it has said so.
 */

const LATE_MS = 400;

/** @type {Unsent[]} */
let queue = [];
let isSending = false;

export function handleSending() {
  handleClosings();
  confirmLeavingIf(() => queue.length > 0);
  onDiscarding(() => queue.splice(0));
}

/**
 * @param {HTMLElement} form
 * @param {import("./drafts.js").Draft} draft
 */
export function enqueue(form, draft) {
  const once = crypto.randomUUID();
  const place = takePlace();
  const post = { draft, form, once, place, isLate: false, isOffered: false, refusal: "" };
  queue.push(post);
  setTimeout(() => change(post, { isLate: true }), LATE_MS);
  sendAll();
}

async function sendAll() {
  if (isSending) return;
  isSending = true;
  const next = () => queue.find((post) => !post.refusal);
  for (let post = next(), hasWaited = false; post; post = next()) {
    try {
      await offer(post);
      drop(post);
      ask();
    } catch (error) {
      if (error instanceof Unanswered) {
        if (!hasWaited)
          toast("Your personal server did not answer. Keep this page open.", "pending");
        hasWaited = true;
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      } else refused(post, error);
    }
  }
  isSending = false;
}

/** @param {Unsent} post */
async function offer(post) {
  const mayGo = await post.place.mayGo;
  if (!queue.includes(post)) return;
  if (!mayGo) {
    post.place.mayGo = Promise.resolve(true);
    throw new Error(NOT_SHUT_OUT);
  }
  if (!connection()) throw new Unanswered();
  const { draft, form, once, isOffered } = post;
  change(post, { isOffered: true });
  const files = await encode(draft.files);
  await call(
    "write",
    inputOf(form, {
      "change/post/text": draft.text,
      "change/post/files": files,
      once,
      first: !isOffered,
    }),
  );
}

/**
 * A post that is refused goes back into its box, if that is at hand and is empty.
 * @param {Unsent} post
 * @param {unknown} error
 */
function refused(post, error) {
  report(error);
  post.place.leave();
  const box = one(`[id="${post.form.closest(".draft")?.id}"]`);
  if (box && !draftOf(box).text && draftOf(box).files.length === 0) {
    changeDraft(box, post.draft);
    drop(post);
  } else change(post, { refusal: messageOf(error) });
}

/**
 * @param {Unsent} post
 * @param {Partial<Unsent>} news
 */
function change(post, news) {
  Object.assign(post, news);
  show();
}

/** @param {Unsent} post */
function drop(post) {
  post.place.leave();
  queue = queue.filter((other) => other !== post);
  show();
}

function show() {
  const rows = queue
    .filter((post) => post.isLate)
    .map((post) => {
      /** @type {Record<string, () => void>} */
      const actions = {};
      if (post.refusal) {
        actions["Try again"] = () => {
          change(post, { refusal: "" });
          sendAll();
        };
      }
      if (post.refusal || !post.isOffered) actions.Discard = () => drop(post);
      const why = post.refusal || "it waits for your personal server";
      return {
        ...post.draft,
        key: post.once,
        about: `Unsent. ${post.draft.label}: ${why}`,
        actions,
      };
    });
  fillTray("unsent", rows);
}
