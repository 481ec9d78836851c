// The script of a hidden frame at this run's origin, which serves a page of an earlier run: see
// `transport.js`. It only ever uses the token that it is given, and tells nothing that is stored.

import { storeToken } from "./session.js";

addEventListener("message", async ({ source, data, ports: [port] }) => {
  if (source !== parent) return;
  // A reload takes the tab to this origin, where it then finds the token.
  if (!port) return storeToken(data);
  try {
    const reply = await fetch(data.path, data.request);
    const { status, statusText, headers } = reply;
    port.postMessage([await reply.blob(), { status, statusText, headers: [...headers] }]);
  } catch {
    port.postMessage(null);
  }
});
