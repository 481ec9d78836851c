// Holds a server to the Lexicons. It founds a group, does everything that shows in a reply, makes
// every call, and checks each request, reply, error and WebSocket message.
//
//     npm run contract -- http://127.0.0.1:PORT

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { on } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { cidForLex, decodeAll, encode } from "@atproto/lex-cbor";
import type { LexMap, LexValue } from "@atproto/lex-data";
import { Lexicons, parseLexiconDoc } from "@atproto/lexicon";
import { XRPCError, XrpcClient } from "@atproto/xrpc";
import WebSocket from "ws";
import { idFromText, idToText, Member } from "../member.ts";
import { assertDeclared, type Schema } from "./strict.ts";

const server = process.argv[2];
const folder = new URL("../../../lexicons/example/hearth/", import.meta.url);
const read = (name: string) => JSON.parse(readFileSync(new URL(name, folder), "utf8"));
const documents = readdirSync(folder).map((name) => parseLexiconDoc(read(name)));
const lexicons = new Lexicons(documents);
const xrpc = new XrpcClient(server, lexicons);
const isCall = (type?: string) => type === "query" || type === "procedure";
const uncalled = new Set<string>(
  documents.filter((it) => isCall(it.defs.main?.type)).map((it) => it.id),
);

function definition(method: string) {
  const def = lexicons.getDefOrThrow(`example.hearth.${method}`);
  assert(def.type === "query" || def.type === "procedure");
  return def;
}

/** Makes a call without checking its input. The client checks the reply's declared fields. */
async function send(method: string, input: object, headers: Record<string, string> = {}) {
  const [id, def] = [`example.hearth.${method}`, definition(method)];
  const { data } = await (def.type === "query"
    ? xrpc.call(id, input, undefined, { headers })
    : xrpc.call(id, {}, input, { headers }));
  assertDeclared(lexicons, def.output?.schema as Schema, data, method);
  uncalled.delete(id);
  return data;
}

function check(method: string, input: object) {
  const [id, def] = [`example.hearth.${method}`, definition(method)];
  if (def.type === "query") lexicons.assertValidXrpcParams(id, input);
  else lexicons.assertValidXrpcInput(id, input);
  const schema = def.type === "query" ? def.parameters : def.input?.schema;
  if (schema) assertDeclared(lexicons, schema as Schema, input, method);
}

async function call(method: string, input: object = {}) {
  check(method, input);
  return send(method, input);
}

async function assertFails(method: string, input: object, error: string) {
  assert(
    definition(method).errors?.some(({ name }) => name === error),
    `${method}: ${error}`,
  );
  await assert.rejects(send(method, input), (it) => it instanceof XRPCError && it.error === error);
}

/** Sends an edit until it has an answer that is not about the server's own state. */
async function submit(
  member: Member,
  to: Uint8Array | undefined,
  action: LexValue,
  bytes?: Uint8Array,
) {
  const { id, run } = member.sign(to, action);
  const bodies = bytes ? [{ edit: 0, bytes, uncached: false }] : [];
  for (;;) {
    const { runs } = await call("submit", { runs: [{ token: 1, run, bodies, backlog: false }] });
    const answer = runs[0].outcome.answers?.[0] ?? runs[0].outcome;
    if (!answer.retry || answer.retry.why === "slow_mode") return { id, run, ...answer };
    await sleep(answer.retry.delayMs);
  }
}

const [owner, guest, asker] = [new Member(), new Member(), new Member()];
const host = idFromText((await call("describeServer")).host);
const profile = { name: "Contract", about: "Lexicons", public: true, open: true };
const found = async (profile: LexValue) =>
  (await submit(owner, undefined, { found: { host, profile } })).id.subarray(8);
const groupId = await found(profile);
const group = idToText(groupId);

async function save(member: Member, action: LexValue, body?: Uint8Array): Promise<Uint8Array> {
  const answer = await submit(member, groupId, action, body);
  assert(answer.saved, JSON.stringify(answer.rejected ?? answer.refused));
  return answer.id;
}

// A group with something in every list of its core.
const part = randomBytes(100);
const attachment = { name: "a", type: "text/plain", size: 100, parts: [await cidForLex(part)] };
const record = {
  $type: "example.hearth.post",
  salt: randomBytes(16),
  text: "hi",
  attachments: [attachment],
};
lexicons.assertValidRecord("example.hearth.post", record);
const body = encode(record);
const content = { cid: await cidForLex(record), size: body.length };
const channel = await save(owner, { createChannel: { name: "general" } });
const post = await save(owner, { post: { channel, content } }, body);
const spec = { name: "helper", rank: 1, permissions: ["pin"] };
const role = await save(owner, { createRole: { spec } });
await save(guest, { join: {} });
await save(guest, { react: { post, emoji: "+", on: true } });
await save(owner, { limitChannel: { channel, slow: 3600 } });
await save(guest, { post: { channel, content, parent: post } });
assert((await submit(guest, groupId, { post: { channel, content } })).retry);
await save(owner, { limitChannel: { channel, readOnly: true } });
const rejected = await submit(guest, groupId, { post: { channel, content } });
assert(rejected.rejected.cause);
await save(owner, { assignRole: { role, member: guest.did, on: true } });
await save(owner, { timeout: { member: guest.did, until: Date.now() + 60_000 } });
await save(owner, { pin: { list: "best", post } });
await save(owner, { createInvite: { key: host, uses: 1, expires: Date.now() + 60_000 } });
await save(owner, { banAndHide: { member: new Member().did } });
await save(owner, { setDoor: { approval: true, joinsPerMinute: 5 } });
await save(asker, { requestJoin: {} });
assert((await call("submit", { runs: [{ run: body }] })).runs[0].outcome.refused);

// The WebSocket, as the owner's personal server.
const socket = new WebSocket(`${server.replace(/^http/, "ws")}/xrpc/example.hearth.connect`);
const incoming = on(socket, "message");

function checkMessage(t: string, payload: LexMap) {
  const ref = `lex:example.hearth.connect${t}`;
  const result = lexicons.validate(ref, payload);
  assert(result.success, `${t}: ${result.success || result.error}`);
  assertDeclared(lexicons, { type: "ref", ref }, payload, t);
}

function say(t: string, payload: LexMap) {
  checkMessage(t, payload);
  socket.send(Buffer.concat([encode({ op: 1, t }), encode(payload)]));
}

/** Checks messages until one of each of these kinds has come, and gives the last. */
async function hear(...kinds: string[]): Promise<LexMap> {
  for (const awaited = new Set(kinds); ; ) {
    const [header, payload] = decodeAll<LexMap>((await incoming.next()).value[0]);
    checkMessage(header.t as string, payload);
    if (awaited.delete(header.t as string) && awaited.size === 0) return payload;
  }
}

const pass = owner.pass(host, (await hear("#hello")).challenge as Uint8Array);
say("#hold", { passes: [pass], dropped: [guest.did], kept: [randomBytes(32)] });
say("#follow", { group: groupId, after: 0, channels: [0], bodies: true, pass });
say("#probe", { group: groupId, token: 1 });
say("#submit", { runs: [{ token: 2, run: owner.sign(groupId, { setName: { name: "O" } }).run }] });
say("#call", { token: 3, call: { getGroup: { group: groupId } }, pass });
say("#ping", { token: 4 });
await hear("#frame", "#head", "#answers", "#reply", "#pong", "#checkpoint");
say("#unfollow", { group: groupId });
const secret = await found({ ...profile, public: false });
say("#follow", { group: secret, after: 0, bodies: false });
await hear("#ended");

// Every call, with every parameter.
const { posts } = await call("getPosts", { group, channel: 0, before: 9, limit: 9 });
const version = { uri: posts[0].uri, cid: posts[0].cid };
const wanted = { group, post: version, parts: [attachment.parts[0].toString()], warm: false };
const parts = call("getParts", wanted);
const { token } = await hear("#want");
say("#supply", { token, bodies: [{ uri: version.uri, bytes: encode(part), uncached: false }] });
assert(Buffer.from(encode(part)).equals((await parts).parts[0].bytes));
socket.close();

const keys = ["0000000000000000", "8000000000000000"];
const calls: [method: string, input: object, list: string][] = [
  ["getMembers", { group, from: 0, limit: 9 }, "members"],
  ["getMembers", { group, did: owner.did, key: idToText(pass.key) }, "members"],
  ["getLog", { group, after: 1, limit: 99, evidence: true }, "evidence"],
  ["getView", { group, keys, newest: [0], bodies: 9 }, "bodies"],
  ["getPages", { group, keys, newest: [0] }, "proof"],
  ["getBodies", { group, refs: [version] }, "bodies"],
  ["getParts", { ...wanted, warm: true }, "parts"],
  ["getVerdicts", { group, ids: [idToText(post)], runs: [rejected.run], signed: true }, "receipts"],
  ["listGroups", { query: "lexicons", cursor: 0, limit: 9, own: false }, "groups"],
];
for (const [method, input, list] of calls) {
  assert((await call(method, input))[list].length > 0, `${method} gave no ${list}`);
}
const { core } = await call("getGroup", { group });
for (const list of [core.roles, core.invites, core.lists, core.hidden, core.door.requests]) {
  assert.equal(list.length, 1);
}
const authorization = `Bearer ${Buffer.from(encode(pass)).toString("base64url")}`;
const own = await send("getOwnPosts", { group, cursor: 0, versions: true }, { authorization });
assert(own.posts.length > 0, "getOwnPosts gave no posts");
await assertFails("getOwnPosts", { group }, "AuthRequired");
const summary = await call("getSummary", {
  group,
  after: 0,
  members: [owner.did],
  share: 1,
  lot: 0,
});
assert(summary.seq > 0, "getSummary gave no number");
const summaries = await call("getSummaries", { group, asks: [] });
assert.equal(summaries.signed.length, 0);
const witnessed = await call("getWitnessed", { group, seqs: [1] });
assert.deepEqual([witnessed.answered, witnessed.runs], [1, []]);
const placed = await call("findPosts", { group, ids: [idToText(post)] });
assert.equal(placed.posts.length, 1);
const asked = { group, ids: [idToText(post)], closingsAfter: 0 };
const attested = await send("getAttestations", asked, { authorization });
assert.equal(attested.attestations.length, 1);
const texts = [{ edit: idToText(post), seq: 0, revises: idToText(post) }];
const kept = await send("keepTexts", { group, texts }, { authorization });
assert.equal(kept.texts.length, 1);
assert.deepEqual([...uncalled], []);

// What a Lexicon forbids, the server refuses; and it fails only with the errors that are declared.
for (const [method, input] of [
  ...calls,
  ["getGroup", { group }],
  ["getPosts", { group, channel: 0 }],
] as const) {
  if (!("group" in input)) continue;
  await assertFails(method, { ...input, group: "short" }, "InvalidRequest");
  await assertFails(method, { ...input, group: "a".repeat(32) }, "NotFound");
  await assertFails(method, { ...input, group: idToText(secret) }, "AuthRequired");
}
const tooMuch: [method: string, input: object][] = [
  ["getMembers", { group, limit: 1001 }],
  ["getPosts", { group, channel: 0, limit: 1001 }],
  ["getBodies", { group, refs: Array(1001).fill(version) }],
  ["getParts", { ...wanted, parts: Array(17).fill(wanted.parts[0]) }],
  ["getPages", { group, keys: Array(1001).fill(keys[0]) }],
  ["getView", { group, keys: Array(1001).fill(keys[0]) }],
  ["getVerdicts", { group, ids: Array(1001).fill(idToText(post)) }],
  ["listGroups", { limit: 1001 }],
  ["submit", {}],
];
for (const [method, input] of tooMuch) {
  assert.throws(() => check(method, input));
  await assertFails(method, input, "InvalidRequest");
}
console.log("the server keeps to its Lexicons");
