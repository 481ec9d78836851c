// A member's keys, and the edits that they sign.

import { createHash, randomBytes } from "node:crypto";
import { bytesToMultibase, multibaseToBytes } from "@atproto/crypto";
import { encode } from "@atproto/lex-cbor";
import type { LexValue } from "@atproto/lex-data";
import { ed25519 } from "@noble/curves/ed25519.js";

export function hash(...parts: (string | Uint8Array)[]): Uint8Array {
  const hasher = createHash("sha256");
  for (const part of parts) hasher.update(part);
  return hasher.digest();
}

export const idToText = (id: Uint8Array): string => bytesToMultibase(id, "base32").slice(1);
export const idFromText = (text: string): Uint8Array => multibaseToBytes(`b${text}`);

/** A new member with one device. */
export class Member {
  private readonly root = ed25519.keygen();
  private readonly device = ed25519.keygen();
  readonly did = `did:key:${bytesToMultibase(
    Uint8Array.of(0xed, 0x01, ...this.root.publicKey),
    "base58btc",
  )}`;

  /** Signs one edit as a run of its own. A founding edit has no group. */
  sign(group: Uint8Array | undefined, action: LexValue): { id: Uint8Array; run: Uint8Array } {
    const key = this.device.publicKey;
    const created = Date.now() * 1000;
    const edit = encode({ created, nonce: randomBytes(8), action });

    const id = Buffer.alloc(28);
    id.writeBigUInt64BE(BigInt(created));
    const scope = group ?? new Uint8Array(20);
    id.set(hash("hearth.edit.1\0", scope, key, this.did, "\0", edit).subarray(0, 20), 8);

    const sig = ed25519.sign(hash("hearth.run.1\0", id), this.device.secretKey);
    return {
      id,
      run: encode({ v: 1, ...(group && { group }), ...this.signer(), edits: [edit], sig }),
    };
  }

  /** Answers a host's challenge, to read a private group or to offer bodies. */
  pass(host: Uint8Array, challenge: Uint8Array) {
    const message = hash("hearth.pass.1\0", host, this.did, "\0", challenge);
    return { ...this.signer(), challenge, sig: ed25519.sign(message, this.device.secretKey) };
  }

  private signer() {
    const key = this.device.publicKey;
    const grant = ed25519.sign(hash("hearth.grant.1\0", key), this.root.secretKey);
    return { author: this.did, key, grant };
  }
}
