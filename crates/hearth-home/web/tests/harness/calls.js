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
 */
export async function intercept({ page }, handle) {
  await page.routeWebSocket("**/calls", (near) => {
    const far = near.connectToServer();
    /** @type {Map<number, { method: string, pieces: Buffer[] }>} */
    const made = new Map();
    /** @type {Buffer[]} */
    let pieces = [];
    near.onMessage((message) => {
      const heading = typeof message === "string" && JSON.parse(message);
      if (heading?.method) {
        pieces = [];
        made.set(heading.id, { method: heading.method, pieces });
      } else if (typeof message !== "string") pieces.push(message);
      far.send(message);
    });
    far.onMessage(async (message) => {
      const reply = JSON.parse(`${message}`);
      const call = made.get(reply.id);
      if (call) {
        const [input, output] = [Buffer.concat(call.pieces), reply.json].map((it) =>
          JSON.parse(`${it}`),
        );
        if ((await handle({ method: call.method, input, output })) === "lose") return near.close();
      }
      near.send(message);
    });
  });
  await page.reload();
  await page.locator("#main").waitFor();
}
