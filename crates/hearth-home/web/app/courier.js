// The script of a hidden frame at this run's origin, which stores the token for a page of an earlier
// run: see `session.js`. A reload takes the tab to this origin, where it then finds the token.
// Each side tells the other when the browser signs out.

import { leave, onSigningOut, shareToken, signIn } from "./session.js";

const tellPage = () => parent.postMessage("signed out", "*");
onSigningOut(tellPage);
addEventListener("message", ({ source, data }) => {
  if (source !== parent) return;
  const done = data ? shareToken(data).then((is) => is || tellPage()) : signOutHere();
  // The server has stopped again, and this origin's tokens have ended with it.
  done.catch(() => {});
});

async function signOutHere() {
  leave();
  // The page may have signed out before this frame had found the session.
  if (await signIn()) leave();
}
