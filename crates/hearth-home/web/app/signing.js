// The buttons and forms for signing in and out.

import { report } from "./actions.js";
import { fixture, on, one } from "./dom.js";
import { newChallenge, onSubmit, request } from "./entry.js";
import { ask } from "./live.js";
import { agrees, toast } from "./notices.js";
import { addPasskey, usePasskey } from "./passkeys.js";
import { rootOf, seedOf } from "./phrase.js";
import { DISCARDS, keepToken, onOtherSession, signOut } from "./session.js";

const MOVING_IN =
  "Your account is not on this server, but one of your groups is. Bring it here, with your posts? Whoever runs this server can then read what you can, and write as you.";

export function handleSigning() {
  const field = /** @type {HTMLTextAreaElement} */ (fixture("phrase"));
  onOtherSession(() => Object.assign(field, { value: "" }));
  onSubmit(fixture("by-passkey"), () => usePasskey().then(enter));
  onSubmit(fixture("by-phrase"), async () => {
    const root = await rootOf(await seedOf(field.value));
    const proof = await root.prove((await newChallenge()).challenge);
    let begun = await request("/sign-in/phrase", proof);
    if (begun.may_move_in && (await agrees(MOVING_IN, "Bring it here", true))) {
      const { challenge, device } = await newChallenge();
      const [proof, grant] = [await root.prove(challenge), await root.grant(device)];
      begun = await request("/move-in", { proof, grant });
    }
    if (!begun.token) return;
    if (begun.vouch) await request("/vouch", await root.vouch(begun.vouch));
    field.value = "";
    await enter(begun);
  });
  on("click", "#add-passkey", () => {
    const added = addPasskey(
      `${one("#did")?.textContent}`,
      `${one("#side footer b")?.textContent}`,
    );
    added.then(ask).then(() => toast("The passkey is added", "saved"), report);
  });
  on("click", "#sign-out, #leave", async () => {
    const question = `Sign out of this browser? ${DISCARDS} To come back you need a passkey, a link or your recovery phrase.`;
    if (await agrees(question, "Sign out")) signOut();
  });
}

/** @param {{ token: string }} session */
async function enter({ token }) {
  const question = `Another member has signed in from another tab. Switch to your account? ${DISCARDS}`;
  await keepToken(token, () => agrees(question, "Switch", true));
  location.reload();
}
