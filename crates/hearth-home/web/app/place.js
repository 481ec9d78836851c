// Where the member is. The server's `Place` says what each key means.

/** The keys that stay out of the address, and so out of the browser's history. */
let passing = new URLSearchParams();
/** The place whose page is shown. It lags while the server has yet to answer. */
let shown = { address: "", passing };
let [moved, left] = [() => {}, () => {}];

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
  if (passing.toString() !== before) moved();
}

/** @param {string} address A link's `#…`. */
export function go(address) {
  const [from, to] = [place(), new URLSearchParams(address.slice(1))];
  const sameTimeline = !to.has("at") && to.get("channel") === from.get("channel");
  const scrolled = sameTimeline && to.has("channel") && from.get("from");
  passing = new URLSearchParams(scrolled ? { from: scrolled } : {});
  if (address !== location.hash) {
    history.pushState(null, "", address);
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
  history.replaceState(null, "", address);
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
    passing = new URLSearchParams();
    left();
    moved();
  });
}
