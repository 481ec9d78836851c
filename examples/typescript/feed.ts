// Follows a group's log over the WebSocket, checking every frame against the host's key.

import assert from "node:assert/strict";
import { on } from "node:events";
import { decode, decodeAll, encode } from "@atproto/lex-cbor";
import type { LexMap } from "@atproto/lex-data";
import type { Lexicons } from "@atproto/lexicon";
import { ed25519 } from "@noble/curves/ed25519.js";
import WebSocket from "ws";
import { hash } from "./member.ts";

export type Entry = [seq: number, time: number, id: Uint8Array, author: string, effect: LexMap];
type Head = { token: number; seq: number };
type Header = { group: Uint8Array; epoch: number; sections: [number | null, Uint8Array][] };
type Warrant = { serial: number; key: Uint8Array; sig: Uint8Array };
type Frame = {
  header: { bytes: Uint8Array; sig: Uint8Array; by: Warrant };
  sections: { entries: Uint8Array }[];
};

/** Where a feed starts. A number means something only in its epoch. */
export type Cursor = { epoch: number; after: number };

const FRESH_MS = 10_000;
const PROBE_MS = 2_000;

/**
 * Yields the entries after the cursor, in order and with no gap. It also yields "fresh" when it is
 * known to be current, and "stale" when it no longer is. It starts stale, and fails in a new epoch.
 */
export async function* follow(
  lexicons: Lexicons,
  server: string,
  host: Uint8Array,
  group: Uint8Array,
  { epoch, after }: Cursor,
): AsyncGenerator<Entry | "fresh" | "stale"> {
  const socket = new WebSocket(`${server.replace(/^http/, "ws")}/xrpc/example.hearth.connect`);
  const send = (t: string, payload: LexMap) =>
    socket.send(Buffer.concat([encode({ op: 1, t }), encode(payload)]));
  // A probe's token is the time at which it was sent.
  const probe = () => send("#probe", { group, token: Date.now() });
  const inEpoch = (its: unknown) =>
    assert.equal(its, epoch, "the host is in another epoch; drop what you hold, and start again");
  let [heads, freshUntil, isFresh] = [[] as Head[], 0, false];
  let probes: NodeJS.Timeout | undefined;
  let expiry: NodeJS.Timeout | undefined;
  try {
    for await (const [message] of on(socket, "message", { close: ["close"] })) {
      const [{ t }, payload]: Iterable<LexMap> = message
        ? decodeAll<LexMap>(message)
        : [{ t: "expiry" }, {}];
      assert(t !== undefined && t !== "#ended", JSON.stringify(payload));
      if (message) {
        const $type = `example.hearth.connect${t}`;
        lexicons.assertValidXrpcMessage("example.hearth.connect", { ...payload, $type });
      }
      if (t === "#hello") {
        inEpoch(payload.epoch ?? epoch);
        send("#follow", { group, after, bodies: false });
        probe();
        probes = setInterval(probe, PROBE_MS);
      } else if (t === "#head") {
        inEpoch(payload.epoch);
        heads.push(payload as Head);
      } else if (t === "#frame") {
        const [header, entries] = open(payload as Frame, host, group);
        inEpoch(header.epoch);
        for (const entry of entries) {
          if (entry[0] <= after) continue;
          assert.equal(entry[0], ++after, "the log has no gap");
          yield entry;
        }
      }
      const reached = heads.filter((head) => head.seq <= after);
      heads = heads.filter((head) => head.seq > after);
      freshUntil = Math.max(freshUntil, ...reached.map((head) => head.token + FRESH_MS));
      const left = freshUntil - Date.now();
      clearTimeout(expiry);
      if (left > 0) expiry = setTimeout(() => socket.emit("message"), left);
      if (isFresh !== left > 0) {
        isFresh = !isFresh;
        yield isFresh ? "fresh" : "stale";
      }
    }
  } finally {
    clearInterval(probes);
    clearTimeout(expiry);
    socket.close();
  }
}

function open({ header, sections }: Frame, host: Uint8Array, group: Uint8Array): [Header, Entry[]] {
  const { by } = header;
  const serial = Buffer.alloc(4);
  serial.writeUInt32BE(by.serial);
  assert(ed25519.verify(by.sig, hash("hearth.warrant.1\0", serial, by.key), host));
  assert(ed25519.verify(header.sig, hash("hearth.frame.1\0", header.bytes), by.key));
  const signed = decode<Header>(header.bytes);
  assert(Buffer.from(signed.group).equals(group));
  const entries = signed.sections.flatMap(([, expected], place) => {
    assert(Buffer.from(expected).equals(hash(sections[place].entries)));
    return decode<Uint8Array[]>(sections[place].entries).map((entry) => decode<Entry>(entry));
  });
  return [signed, entries.sort((a, b) => a[0] - b[0])];
}
