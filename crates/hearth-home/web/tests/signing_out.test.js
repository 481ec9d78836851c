// Nothing that a stolen token does outlasts its end.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Caller } from "./harness/caller.js";
import { eventually } from "./harness/dev.js";
import { openHouse } from "./harness/newcomer.js";

/**
 * @param {Caller} caller
 * @param {{ link: string }} made
 */
async function follow(caller, { link }) {
  caller.token = (await caller.post("/sign-in", link.split("#key=")[1])).token;
  return caller;
}

test("a request whose input is held back past its token's end does nothing", async () => {
  const house = await openHouse("hall");
  const { home, group } = house;
  const thief = await follow(new Caller(house), await home.run("web"));
  const bot = Object.assign(new Caller(house), await home.run("token", "create", "bot"));
  const post = { group, change: { post: { channel: "general", text: "still me" } } };
  const held = /** @type {const} */ ([
    [await thief.begin("/api/web-link"), {}],
    [await thief.begin("/api/add-passkey"), { id: "theirs", key: [1] }],
    [await thief.begin("/api/write"), post],
    [await bot.begin("/api/write"), post],
  ]);
  await home.run("web", "--sign-out");
  await home.run("token", "revoke", "bot");
  for (const [finish, input] of held) await assert.rejects(finish(input), /401/);
});

test("trading each session for a link and back does not outrun signing out", async () => {
  const house = await openHouse("barn");
  for (let round = 0; round < 5; round++) {
    let [trades, isOut] = [0, false];
    const survives = async () => {
      const thief = await follow(new Caller(house), await first.post("/api/web-link"));
      for (; !isOut; trades++) await follow(thief, await thief.post("/api/web-link"));
      return thief.post("/api/web-link");
    };
    const first = await follow(new Caller(house), await house.home.run("web"));
    const thieves = Promise.allSettled(Array.from({ length: 16 }, survives));
    await eventually("they are under way", () => trades > 32);
    await house.home.run("web", "--sign-out");
    isOut = true;
    for (const it of await thieves) assert.match(`${it.status === "rejected" && it.reason}`, /401/);
  }
});
