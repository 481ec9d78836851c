// The personal server renders every view. This script shows them, and carries out what they offer.

import { handleActions, showSearch } from "./actions.js";
import { handleComposers } from "./composer.js";
import { handleCursor, holdCursor, offerCursor, releaseCursor, watchingCursor } from "./cursor.js";
import { handleDialogs, showDialog } from "./dialogs.js";
import { fixture } from "./dom.js";
import { handleDrafts, showDrafts, watchingBoxes } from "./drafts.js";
import { handleFiles, showImages } from "./files.js";
import { handleKeys } from "./keys.js";
import { ask, stayLive } from "./live.js";
import { handleMentions, showOffers } from "./mentions.js";
import { morph, parse } from "./morph.js";
import { silenceNotices } from "./notices.js";
import { settleAt, watchPlace } from "./place.js";
import { handlePush, showPush } from "./push.js";
import { handleReading, noteReading } from "./reading.js";
import { showSpot } from "./returning.js";
import { handleScrolling, keepingPlace } from "./scrolling.js";
import { handleSending } from "./sending.js";
import { signIn } from "./session.js";
import { handleSigning } from "./signing.js";
import { closeGaps, handlePresses } from "./steady.js";
import { handleStrays, showStrays } from "./strays.js";
import { handleMidnight, writeTimes } from "./times.js";
import { discardWriting } from "./tray.js";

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
  if (!isLatest) return noteReading();
  showSearch();
  offerCursor();
  showSpot();
  showDialog();
  showStrays();
  showOffers();
  noteReading();
}

function showSignIn() {
  fixture("signed-out").hidden = false;
}

/** Takes all that was the member's off the page. */
function signedOut() {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  fixture("app").replaceChildren();
  showImages();
  discardWriting();
  silenceNotices();
  history.replaceState(null, "", "/");
  document.title = "Hearth";
  showSignIn();
}

/** @param {string} why */
function showRefusal(why) {
  const banner = Object.assign(fixture("link-refused"), { textContent: why, hidden: false });
  addEventListener("click", () => Object.assign(banner, { hidden: true }), { once: true });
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
handleReading();
handleSending();
handleScrolling();
handleSigning();
handleStrays();
watchPlace(ask, releaseCursor);
const ticket = await signIn(showRefusal);
showPush();
if (ticket) stayLive(ticket, show, holdCursor, signedOut);
else showSignIn();
