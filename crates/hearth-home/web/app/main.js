// The personal server renders every view. This script shows them, and carries out what they offer.

import { handleActions } from "./actions.js";
import { handleComposers } from "./composer.js";
import { handleCursor, holdCursor, offerCursor, releaseCursor, watchingCursor } from "./cursor.js";
import { handleDialogs, showDialog } from "./dialogs.js";
import { fixture } from "./dom.js";
import { handleDrafts, showDrafts, watchingBoxes } from "./drafts.js";
import { handleFiles, showImages } from "./files.js";
import { handleKeys } from "./keys.js";
import { ask, stayLive } from "./live.js";
import { handleMentions } from "./mentions.js";
import { morph, parse } from "./morph.js";
import { settleAt, watchPlace } from "./place.js";
import { handlePush, showPush } from "./push.js";
import { handleScrolling, keepingPlace } from "./scrolling.js";
import { handleSending } from "./sending.js";
import { forgetToken, signIn } from "./session.js";
import { handleSigning } from "./signing.js";
import { closeGaps, handlePresses } from "./steady.js";
import { handleStrays, showStrays } from "./strays.js";
import { handleMidnight, writeTimes } from "./times.js";

/** The address of the page that is shown. */
let drawnAt = "";

/**
 * @param {import("./live.js").Answer} answer
 * @param {boolean} isLatest Whether it is of the place where the member is now.
 */
function show({ title, address, html }, isLatest) {
  if (document.title !== title) document.title = title;
  const isSamePlace = location.hash === drawnAt;
  if (isLatest) settleAt(address);
  drawnAt = address;
  if (html !== null) {
    const next = parse(html);
    writeTimes(next);
    const draw = () => watchingCursor(() => keepingPlace(() => morph(fixture("app"), next)));
    if (isSamePlace) watchingBoxes(draw);
    else draw();
    closeGaps();
    showDrafts();
    showStrays();
    showImages();
  }
  if (!isLatest) return;
  offerCursor();
  showDialog();
  showStrays();
}

function signedOut() {
  forgetToken();
  fixture("app").replaceChildren();
  showImages();
  fixture("signed-out").hidden = false;
  showDrafts();
  showStrays();
  document.title = "Hearth";
}

// Whichever handles a key first keeps it from the rest.
handleMentions();
handleComposers();
handleKeys();
handleActions();
handleCursor();
handleDialogs();
handleDrafts();
handleFiles();
handleMidnight();
handlePresses();
handlePush();
handleSending();
handleScrolling();
handleSigning();
handleStrays();
watchPlace(ask, releaseCursor);
const ticket = await signIn();
showPush();
if (ticket) stayLive(ticket, show, holdCursor, signedOut);
else signedOut();
