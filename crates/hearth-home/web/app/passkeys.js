// Making a passkey, and signing in with one.

import { call } from "./api.js";
import { listed, newChallenge, request } from "./entry.js";

const text = new TextEncoder();
/** ES256 and RS256, which the server can check. */
const ALGORITHMS = [-7, -257];

/**
 * @param {string} did
 * @param {string} name What the member is called on this server.
 */
export async function addPasskey(did, name) {
  const { challenge, domain } = await newChallenge();
  const { id, response } = await granted(
    navigator.credentials.create({
      publicKey: {
        challenge: text.encode(challenge),
        rp: { id: domain, name: "Hearth" },
        user: { id: text.encode(did), name, displayName: name },
        pubKeyCredParams: ALGORITHMS.map((alg) => ({ type: "public-key", alg })),
        authenticatorSelection: { residentKey: "required", userVerification: "required" },
      },
    }),
  );
  const key = /** @type {AuthenticatorAttestationResponse} */ (response).getPublicKey();
  if (!key) throw new Error("This kind of passkey cannot be used here.");
  await call("add-passkey", { id, key: listed(key) });
}

/** @returns {Promise<{ token: string }>} */
export async function usePasskey() {
  const { challenge, domain } = await newChallenge();
  const { id, response } = await granted(
    navigator.credentials.get({
      publicKey: { challenge: text.encode(challenge), rpId: domain, userVerification: "required" },
    }),
  );
  const { authenticatorData, clientDataJSON, signature } =
    /** @type {AuthenticatorAssertionResponse} */ (response);
  return request("/sign-in/passkey", {
    id,
    authenticator_data: listed(authenticatorData),
    client_data: listed(clientDataJSON),
    signature: listed(signature),
  });
}

/** @param {Promise<Credential | null>} asked A browser does not say why it gives none. */
async function granted(asked) {
  const credential = await asked.catch(() => null);
  if (!credential) throw new Error("The browser gave no passkey.");
  return /** @type {PublicKeyCredential} */ (credential);
}
