// The script of a hidden frame at this run's origin, which stores the token for a page of an earlier
// run: see `session.js`. A reload takes the tab to this origin, where it then finds the token.

import { storeToken } from "./session.js";

addEventListener("message", ({ source, data }) => {
  if (source === parent) storeToken(data);
});
