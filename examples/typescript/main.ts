// Joins a public group, posts, sees the post in the feed, and retracts it. The XRPC client checks
// every reply against the Lexicons.
//
//     npm start -- http://127.0.0.1:PORT GROUP

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { cidForLex, encode } from "@atproto/lex-cbor";
import type { LexValue } from "@atproto/lex-data";
import { Lexicons, parseLexiconDoc } from "@atproto/lexicon";
import { XrpcClient } from "@atproto/xrpc";
import { follow } from "./feed.ts";
import { idFromText, Member } from "./member.ts";

const [server, group] = process.argv.slice(2);
assert(server && group, "usage: npm start -- http://HOST:PORT GROUP");

const folder = new URL("../../lexicons/example/hearth/", import.meta.url);
const read = (name: string) => JSON.parse(readFileSync(new URL(name, folder), "utf8"));
const lexicons = new Lexicons(readdirSync(folder).map((name) => parseLexiconDoc(read(name))));
const xrpc = new XrpcClient(server, lexicons);
const query = async (method: string, parameters: object = {}) =>
  (await xrpc.call(`example.hearth.${method}`, parameters)).data;
const procedure = async (method: string, input: object) =>
  (await xrpc.call(`example.hearth.${method}`, {}, input)).data;

const member = new Member();

/** Sends an edit until it has a verdict. Sending it twice is always safe. */
async function save(action: LexValue, body?: Uint8Array): Promise<{ id: Uint8Array; seq: number }> {
  const { id, run } = member.sign(idFromText(group), action);
  const bodies = body ? [{ edit: 0, bytes: body }] : [];
  for (;;) {
    const { outcome } = (await procedure("submit", { runs: [{ run, bodies }] })).runs[0];
    const answer = outcome.answers?.[0] ?? outcome;
    if (answer.saved) return { id, seq: answer.saved };
    assert(answer.retry, (answer.rejected ?? answer.refused)?.message);
    await sleep(answer.retry.delayMs);
  }
}

const { host, epoch } = await query("describeServer");
const joined = await save({ join: {} });
const { core } = await query("getGroup", { group });
const feed = follow(lexicons, server, idFromText(host), idFromText(group), {
  epoch,
  after: joined.seq,
});

/** Waits for entry `seq` in the feed, and then reads the post that was entry `post`. */
async function shownAt(seq: number, post: number) {
  for (let seen = 0; seen < seq; ) {
    const { value } = await feed.next();
    assert(value, "the feed ended");
    if (typeof value === "string") {
      console.log(`the feed is ${value}`);
      continue;
    }
    seen = value[0];
    console.log(`entry ${seen}: ${Object.keys(value[4])[0]} by ${value[3]}`);
  }
  const { posts } = await query("getPosts", { group, channel: 0 });
  return posts.find((view: { seq: number }) => view.seq === post);
}

const record = {
  $type: "example.hearth.post",
  salt: randomBytes(16),
  text: "Hello from TypeScript",
};
lexicons.assertValidRecord("example.hearth.post", record);
const body = encode(record);
const content = { cid: await cidForLex(record), size: body.length };
const post = await save({ post: { channel: idFromText(core.channels[0].id), content } }, body);

const { uri, cid, status } = await shownAt(post.seq, post.seq);
assert.equal(status, "available");
const fetchBodies = async () =>
  (await procedure("getBodies", { group, refs: [{ uri, cid }] })).bodies;
assert(Buffer.from(body).equals((await fetchBodies())[0].bytes));

const retraction = await save({ retract: { post: post.id } });
assert.equal((await shownAt(retraction.seq, post.seq)).status, "retracted");
assert.deepEqual(await fetchBodies(), []);
await feed.return(undefined);
console.log(`posted and retracted ${uri}`);
