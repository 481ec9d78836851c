// A member's root key, which is 32 random bytes, and those as 24 words (BIP 39). It is in this
// page's memory only: it is never stored, and only its signatures are sent.

import { listed } from "./entry.js";

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** What PKCS #8 puts before an Ed25519 seed (RFC 8410). */
const PKCS8 = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];
const [WORDS, WORD_BITS] = [24, 11];

export function newSeed() {
  return crypto.getRandomValues(new Uint8Array(32));
}

/** @param {Bytes} seed */
export async function phraseOf(seed) {
  const [checksum] = listed(await crypto.subtle.digest("SHA-256", seed));
  const all = await allWords();
  return regroup([...seed, checksum], 8, WORD_BITS).map((number) => all[number]);
}

/** @param {string} phrase Its words may be numbered, and set apart in any way. */
export async function seedOf(phrase) {
  const [words, all] = [phrase.toLowerCase().match(/\p{L}+/gu) ?? [], await allWords()];
  if (words.length !== WORDS)
    throw new Error(`A phrase has ${WORDS} words, and this has ${words.length}.`);
  const numbers = words.map((word) => all.indexOf(word));
  if (numbers.includes(-1)) throw new Error(`Word ${numbers.indexOf(-1) + 1} is misspelt.`);
  const seed = Uint8Array.from(regroup(numbers, WORD_BITS, 8).slice(0, -1));
  if (`${await phraseOf(seed)}` !== `${words}`)
    throw new Error("A word is wrong, or out of order.");
  return seed;
}

/**
 * The three things that a browser signs with a root key.
 * @param {Bytes} seed
 */
export async function rootOf(seed) {
  const key = await crypto.subtle
    .importKey("pkcs8", Uint8Array.from([...PKCS8, ...seed]), "Ed25519", true, ["sign"])
    .catch(() => Promise.reject(new Error("This browser is too old to make your key. Update it.")));
  const { x = "" } = await crypto.subtle.exportKey("jwk", key);
  const root = Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (it) =>
    it.charCodeAt(0),
  );
  /** @type {(text: string, more?: number[]) => Promise<number[]>} */
  const sign = async (text, more = []) => {
    const bytes = Uint8Array.from([...new TextEncoder().encode(text), ...more]);
    return listed(
      await crypto.subtle.sign("Ed25519", key, await crypto.subtle.digest("SHA-256", bytes)),
    );
  };
  return {
    /** @param {string} challenge */
    async prove(challenge) {
      return {
        challenge,
        root,
        signature: await sign(`hearth.sign-in.1\0${location.origin}\0${challenge}`),
      };
    },
    /** @param {number[]} device */
    grant: (device) => sign("hearth.grant.1\0", device),
    /** @param {{ epoch: number, device: number[] }} wanted */
    async vouch({ epoch, device }) {
      const bytes = [24, 16, 8, 0].map((shift) => (epoch >>> shift) & 255);
      return { root, signature: await sign("hearth.devices.1\0", [...bytes, ...device]) };
    },
  };
}

async function allWords() {
  const reply = await fetch("/words.txt").catch(() => undefined);
  if (!reply?.ok) throw new Error("The server did not answer. Try again.");
  return (await reply.text()).split("\n");
}

/**
 * The same bits, in numbers of another width.
 * @param {number[]} numbers
 * @param {number} from
 * @param {number} to
 */
function regroup(numbers, from, to) {
  const bits = numbers.map((number) => number.toString(2).padStart(from, "0")).join("");
  return Array.from({ length: bits.length / to }, (_, at) =>
    Number.parseInt(bits.slice(at * to, (at + 1) * to), 2),
  );
}
