// Watching and disturbing the calls that a page makes of its server.

/**
 * @typedef {object} Call
 * @property {string} method
 * @property {any} input
 * @property {any} output
 */

/**
 * Reloads a tab, and from then on shows `handle` each call before the page has its reply.
 * @param {import("./tab.js").Tab} tab
 * @param {(call: Call) => unknown} handle If it gives "lose", the connection ends in the reply's place.
 * @param {(piece: Buffer) => Buffer} amend It may change each piece of a call's input.
 */
export async function intercept({ page }, handle, amend = (piece) => piece) {
  await page.routeWebSocket("**/calls", (near) => {
    const far = near.connectToServer();
    /** @type {Map<number, { method: string, pieces: [Buffer[], Buffer[]] }>} */
    const made = new Map();
    /** @type {(way: 0 | 1, piece: Buffer) => unknown} */
    const note = (way, piece) =>
      made.get(piece.readUInt32BE())?.pieces[way].push(piece.subarray(4));
    near.onMessage((message) => {
      const heading = typeof message === "string" ? JSON.parse(message) : void note(0, message);
      if (heading?.method) made.set(heading.id, { method: heading.method, pieces: [[], []] });
      far.send(typeof message === "string" ? message : amend(message));
    });
    far.onMessage(async (message) => {
      const ending = typeof message === "string" ? JSON.parse(message) : void note(1, message);
      const call = made.get(ending?.id);
      if (call) {
        const [input, output] = call.pieces.map((it) => JSON.parse(`${Buffer.concat(it)}`));
        if ((await handle({ method: call.method, input, output })) === "lose") return near.close();
      }
      near.send(message);
    });
  });
  await page.reload();
  await page.locator("#main").waitFor();
}

/**
 * Reloads a tab, whose presses from then on wait for a verdict even on a loaded machine. Any test that
 * reads a verdict from a toast needs this.
 * @param {import("./tab.js").Tab} tab
 * @param {(call: Call) => unknown} handle As for `intercept`.
 */
export function awaitVerdicts(tab, handle = () => {}) {
  return intercept(tab, handle, (piece) => {
    const longer = piece.toString("latin1").replace(/"wait_ms":\d+/, '"wait_ms":30000');
    return Buffer.from(longer, "latin1");
  });
}
