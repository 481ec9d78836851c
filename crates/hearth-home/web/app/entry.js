// Requests that need no session. The server's `entry` module answers them.

/** @typedef {{ challenge: string, device: number[], domain: string }} Challenge */

/**
 * Throws the server's own sentence if it refuses.
 * @param {string} path
 * @param {unknown} input
 */
export async function request(path, input = {}) {
  const [headers, body] = [{ "content-type": "application/json" }, JSON.stringify(input)];
  const reply = await fetch(path, { method: "POST", headers, body }).catch(() => undefined);
  const output = await reply?.json().catch(() => undefined);
  if (reply?.ok && output) return output;
  if (output?.message)
    throw Object.assign(new Refusal(output.message), { isPassing: Number(reply?.status) >= 500 });
  throw new Error("The server did not answer. Try again.");
}

/** The server has answered, and said no. */
export class Refusal extends Error {
  /** Whether the fault is a server's, and not the request's. */
  isPassing = false;
}

/** @returns {Promise<Challenge>} */
export function newChallenge() {
  return request("/challenge");
}

/** @param {ArrayBuffer} bytes They are given as the server takes them. */
export function listed(bytes) {
  return [...new Uint8Array(bytes)];
}

/**
 * Does what a form asks, once at a time, and shows any refusal in it.
 * @param {HTMLElement} form
 * @param {() => Promise<unknown>} work
 */
export function onSubmit(form, work) {
  const refusal = /** @type {Element} */ (form.querySelector("[role=alert]"));
  /** @param {boolean} disabled */
  const setBusy = (disabled) => {
    for (const button of form.querySelectorAll("button")) Object.assign(button, { disabled });
  };
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    refusal.textContent = "";
    setBusy(true);
    await work().catch((error) => Object.assign(refusal, { textContent: error.message }));
    setBusy(false);
  });
}
