// Holds the example's feed to the rules of freshness and epochs, against a server that misbehaves.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { decodeAll, encode } from "@atproto/lex-cbor";
import type { LexMap } from "@atproto/lex-data";
import { Lexicons, parseLexiconDoc } from "@atproto/lexicon";
import { WebSocketServer } from "ws";
import { follow } from "../feed.ts";

const folder = new URL("../../../lexicons/example/hearth/", import.meta.url);
const read = (name: string) => JSON.parse(readFileSync(new URL(name, folder), "utf8"));
const lexicons = new Lexicons(readdirSync(folder).map((name) => parseLexiconDoc(read(name))));
const [host, group] = [new Uint8Array(32), new Uint8Array(20)];
const timeout = 60_000;

/** A feed at entry 5 of epoch 1, from a server that answers probes with what `head` gives. */
async function feedFrom(head: () => { epoch: number; seq: number } | undefined) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.once("connection", (socket) => {
    const say = (t: string, payload: LexMap) =>
      socket.send(Buffer.concat([encode({ op: 1, t }), encode(payload)]));
    say("#hello", { v: 1, host, challenge: new Uint8Array(8), credit: 1 });
    socket.on("message", (message: Buffer) => {
      const [{ t }, { token }] = decodeAll<LexMap>(message);
      const answer = t === "#probe" && head();
      if (answer) say("#head", { group, token, ...answer });
    });
    server.close();
  });
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  return follow(lexicons, `http://127.0.0.1:${port}`, host, group, { epoch: 1, after: 5 });
}

test("a feed is fresh once its head is confirmed, and stale without one", { timeout }, async () => {
  let head: { epoch: number; seq: number } | undefined = { epoch: 1, seq: 5 };
  const feed = await feedFrom(() => head);
  assert.equal((await feed.next()).value, "fresh");
  head = undefined;
  assert.equal((await feed.next()).value, "stale");
  await feed.return(undefined);
});

test("a feed that is ahead of a new epoch's log fails", { timeout }, async () => {
  const feed = await feedFrom(() => ({ epoch: 2, seq: 3 }));
  await assert.rejects(feed.next(), /epoch/);
});
