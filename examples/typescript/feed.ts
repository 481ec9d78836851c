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
type Header = { group: Uint8Array; first: number; sections: [number | null, Uint8Array][] };
type Warrant = { serial: number; key: Uint8Array; sig: Uint8Array };
type Frame = {
  header: { bytes: Uint8Array; sig: Uint8Array; by: Warrant };
  sections: { entries: Uint8Array }[];
};

/** Yields the entries after number `after`, in order and with no gap. */
export async function* follow(
  lexicons: Lexicons,
  server: string,
  host: Uint8Array,
  group: Uint8Array,
  after: number,
): AsyncGenerator<Entry> {
  const socket = new WebSocket(`${server.replace(/^http/, "ws")}/xrpc/example.hearth.connect`);
  try {
    for await (const [message] of on(socket, "message", { close: ["close"] })) {
      const [{ t }, payload] = decodeAll<LexMap>(message);
      assert(t !== undefined && t !== "#ended", JSON.stringify(payload));
      lexicons.assertValidXrpcMessage("example.hearth.connect", {
        ...payload,
        $type: `example.hearth.connect${t}`,
      });
      if (t === "#hello") {
        const request = encode({ group, after, bodies: false });
        socket.send(Buffer.concat([encode({ op: 1, t: "#follow" }), request]));
      } else if (t === "#frame") {
        for (const entry of open(payload as Frame, host, group)) {
          if (entry[0] <= after) continue;
          assert.equal(entry[0], ++after, "the log has no gap");
          yield entry;
        }
      }
    }
  } finally {
    socket.close();
  }
}

function open({ header, sections }: Frame, host: Uint8Array, group: Uint8Array): Entry[] {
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
  return entries.sort((a, b) => a[0] - b[0]);
}
