// Where the member is. The server's `Place` says what each key means.

import { returnTo, spotNow } from "./returning.js";

/** The keys that stay out of the address, and so out of the browser's history. */
let passing = new URLSearchParams();
/** The place whose page is shown. It lags while the server has yet to answer. */
let shown = { address: "", passing };
let [moved, left] = [() => {}, () => {}];
/**
 * The passing keys of the newest entries of the history, by each one's state. They are in memory only,
 * since a browser writes its history to disk.
 * Each also has where it was scrolled to.
 * @type {Map<string, { keys: URLSearchParams, spot?: import("./returning.js").Spot }>}
 */
const remembered = new Map();
/** The state of the entry that the member is at. The browser has changed its own before it tells of a move. */
let entry = "";
/** Whether that entry has been doubled for a picture, so that Back closes the picture and stays on the page. */
let isDoubled = false;
const REMEMBERED = 100;
/** The keys that say what a list shows. */
const LISTING = ["q", "from", "further"];

export function place() {
  return new URLSearchParams([...new URLSearchParams(location.hash.slice(1)), ...passing]);
}

/**
 * Changes passing keys. An empty value removes one.
 * @param {string | Record<string, string>} changes
 */
export function adjust(changes) {
  const before = passing.toString();
  for (const [key, value] of new URLSearchParams(changes)) {
    if (value) passing.set(key, value);
    else passing.delete(key);
  }
  if (passing.toString() === before) return;
  remember();
  if (passing.get("dialog") === "image" && !isDoubled) {
    history.pushState(entry, "");
    isDoubled = true;
  }
  moved();
}

function remember() {
  if (!history.state) history.replaceState(crypto.randomUUID(), "");
  entry = history.state;
  remembered.set(entry, { ...remembered.get(entry), keys: passing });
  for (const old of [...remembered.keys()].slice(0, -REMEMBERED)) remembered.delete(old);
}

/** @param {string} address That of the entry which the member is leaving. */
function rememberSpot(address) {
  const left = remembered.get(entry);
  if (left && shown.address === address) left.spot = spotNow();
}

/**
 * The passing keys after a move. A timeline that stays, as when a thread opens or closes, keeps its window.
 * @param {string[]} addresses The one that is left, and the next.
 */
function carried(...addresses) {
  const [from, to] = addresses.map((it) => new URLSearchParams(it.slice(1)));
  const sameTimeline = !to.has("at") && to.get("channel") === from.get("channel");
  const scrolled = sameTimeline && to.has("channel") && passing.get("from");
  return new URLSearchParams(scrolled ? { from: scrolled } : {});
}

/** The same after Back or Forward, which show a list as it was left. */
function recalled() {
  const { keys = [], spot } = remembered.get(history.state) ?? {};
  const channelAt = (/** @type {string} */ address) =>
    new URLSearchParams(address.slice(1)).get("channel");
  const stays = !place().has("page") && channelAt(shown.address) === channelAt(location.hash);
  returnTo(stays ? undefined : spot);
  if (stays) return carried(shown.address, location.hash);
  return new URLSearchParams([...keys].filter(([key]) => LISTING.includes(key)));
}

/** @param {string} address A link's `#…`. */
export function go(address) {
  remember();
  rememberSpot(location.hash);
  returnTo(undefined);
  passing = carried(location.hash, address);
  if (address !== location.hash) {
    history[isDoubled ? "replaceState" : "pushState"](null, "", address);
    isDoubled = false;
    remember();
    left();
  }
  moved();
}

/** @returns {(address: string) => void} What to call when the place as it is now has been drawn. */
export function expectPage() {
  const asked = new URLSearchParams(passing);
  return (address) => {
    shown = { address, passing: asked };
  };
}

/** Whether the page that is shown is that of the address. */
export function isShown() {
  return shown.address === location.hash;
}

/**
 * Calls off any move to another page or dialog than is shown.
 * @param {boolean} isInDialog Whether the member is in the dialog, which else stays closed.
 * @returns {boolean} Whether there was such a move.
 */
export function stay(isInDialog) {
  const kept = new URLSearchParams(shown.passing);
  if (!isInDialog) kept.delete("dialog");
  if (isShown() && dialogOf(kept) === dialogOf(passing)) return false;
  history.replaceState(null, "", shown.address);
  returnTo(undefined);
  passing = kept;
  return true;
}

/** @param {URLSearchParams} keys */
function dialogOf(keys) {
  const about = ["dialog", "object", "post", "member"].map((key) => keys.get(key));
  return keys.has("dialog") ? about.join() : "";
}

/**
 * Takes the address that the server says this place has, and tells it so.
 * @param {string} address
 */
export function settleAt(address) {
  if (address === location.hash) return;
  history.replaceState(history.state, "", address);
  moved();
}

/**
 * @param {() => void} onMove Any change of the place.
 * @param {() => void} onLeave The member's asking for another address.
 */
export function watchPlace(onMove, onLeave) {
  [moved, left] = [onMove, onLeave];
  addEventListener("popstate", () => {
    if (new URLSearchParams(location.hash.slice(1)).has("key")) return location.reload();
    const leavesDouble = isDoubled && history.state === entry;
    isDoubled = false;
    if (leavesDouble) return passing.has("dialog") ? adjust({ dialog: "" }) : history.back();
    rememberSpot(shown.address);
    passing = recalled();
    remember();
    left();
    moved();
  });
}
