// The personal server renders every view. This script shows them, and carries out what they offer.

import { handleActions } from "./actions.js";
import { handleComposers } from "./composer.js";
import { handleDialogs, showDialog } from "./dialogs.js";
import { fixture, one } from "./dom.js";
import { handleDrafts, showDrafts } from "./drafts.js";
import { handleFiles, showImages } from "./files.js";
import { handleKeys } from "./keys.js";
import { ask, stayLive } from "./live.js";
import { handleMentions } from "./mentions.js";
import { morph, parse } from "./morph.js";
import { settleAt, watchPlace } from "./place.js";
import { handleRevisions, showRevisions } from "./revisions.js";
import { handleScrolling, keepingPlace } from "./scrolling.js";
import { handleSending } from "./sending.js";
import { forgetToken, signIn } from "./session.js";
import { closeGaps, handlePresses } from "./steady.js";
import { writeTimes } from "./times.js";

/** The field that the cursor was last put in. @type {Element | null} */
let focused = null;

/**
 * @param {import("./live.js").Answer} answer
 * @param {boolean} isLatest Whether it is of the place where the member is now.
 */
function show({ title, address, html }, isLatest) {
  if (document.title !== title) document.title = title;
  if (isLatest) settleAt(address);
  if (html !== null) {
    const next = parse(html);
    writeTimes(next);
    keepingPlace(() => morph(fixture("app"), next));
    closeGaps();
    showDrafts();
    showRevisions();
    showImages();
    focusNewField();
  }
  if (isLatest) showDialog();
}

/** On a phone, that would cover half the page with a keyboard. */
function focusNewField() {
  const field = one("#thread [data-focus]") ?? one("#main [data-focus]");
  if (field !== focused && matchMedia("(pointer: fine)").matches) field?.focus();
  focused = field;
}

function signedOut() {
  forgetToken();
  fixture("app").replaceChildren();
  showImages();
  fixture("signed-out").hidden = false;
  showDrafts();
  showRevisions();
  document.title = "Hearth";
}

// Whichever handles a key first keeps it from the rest.
handleMentions();
handleComposers();
handleKeys();
handleActions();
handleDialogs();
handleDrafts();
handleFiles();
handlePresses();
handleRevisions();
handleSending();
handleScrolling();
watchPlace(ask);
const ticket = await signIn();
if (ticket) stayLive(ticket, show, signedOut);
else signedOut();
