// Where the member is. The server's `Place` says what each key means.

/** The keys that stay out of the address, and so out of the browser's history. */
let passing = new URLSearchParams();
let moved = () => {};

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
  if (address !== location.hash) history.pushState(null, "", address);
  moved();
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

/** @param {() => void} listener */
export function watchPlace(listener) {
  moved = listener;
  addEventListener("popstate", () => {
    if (new URLSearchParams(location.hash.slice(1)).has("key")) return location.reload();
    passing = new URLSearchParams();
    moved();
  });
}
