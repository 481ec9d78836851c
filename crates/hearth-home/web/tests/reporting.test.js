// Blocking people, reporting posts, and finding members.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openHouse, signUp } from "./harness/newcomer.js";
import { dev, signIn, together } from "./harness/scene.js";

test("a blocked member's posts are not shown, found or counted, until the block ends", async () => {
  const { group, ash, birch } = await together();
  await ash.say("you again");
  await birch.sees("you again");
  await birch.press("Ash");
  await birch.finish("Block");
  await birch.loses("you again");
  await birch.press("Search");
  await birch.fill("Search for words", "again");
  await birch.sees("Nothing found");
  await dev.a.run("post", group, "general", "@Birch answer me");
  const cedar = await dev.a.housemate("cedar");
  await cedar.run("join", group);
  await cedar.run("post", group, "general", "good morning");
  await birch.badge("1");
  await birch.press("My data");
  await birch.press("Unblock");
  await birch.go(`group=${group}&page=members`);
  await birch.badge("@1");
});

test("a reaction that only blocked people give is not shown", async () => {
  const { group, ash, birch } = await together();
  const [troll, { uri }] = [
    await dev.a.housemate("gnat"),
    await dev.b.run("post", group, "general", "my pot"),
  ];
  await troll.run("join", group);
  await troll.run("name", group, "Gnat");
  await troll.run("post", group, "general", "hello");
  await birch.press("Gnat");
  await birch.finish("Block");
  await birch.sees("You have blocked its author");
  for (const emoji of ["ugly", "👍"]) await troll.run("react", uri, emoji);
  await dev.a.run("react", uri, "👍");
  await ash.sees("ugly 1");
  await birch.sees("👍 2");
  assert.deepEqual(await birch.page.locator(".reaction").allTextContents(), ["👍 2"]);
});

test("blocks go along to a server of one's own", async () => {
  const { home, group, invite } = await openHouse("inn");
  await home.run("post", group, "general", "you again");
  const { tab, phrase } = await signUp(await invite(), "Wren");
  await tab.press("Olive");
  await tab.finish("Block");
  await tab.go("page=data");
  const [file] = await Promise.all([tab.page.waitForEvent("download"), tab.press("Export")]);
  const own = await dev.addHome("own");
  await own.given(phrase).run("account", "recover");
  await own.run("import-records", await file.path());
  const moved = await signIn(own);
  await moved.enter(group);
  await moved.sees("You have blocked its author");
});

test("a report reaches the moderators' queue, and neither the group's log nor other members", async () => {
  const { home, group, invite } = await openHouse("hall");
  const troll = await home.housemate("troll");
  await troll.run("join", await invite());
  const { uri } = await troll.run("post", group, "general", "cheap watches");
  const { tab: wren } = await signUp(await invite(), "Wren");
  const { seq } = await home.run("group", "show", group);
  await wren.post("cheap watches").locator(".text").tap();
  await wren.page.getByLabel("More").tap();
  await wren.press("Report it");
  await wren.sees("only to the group's owner and to those who may hide posts");
  await wren.fill("What is wrong with it?", "<b>an advert</b>");
  await wren.finish("Send the report");
  await wren.sees("Reported");
  await wren.go(`group=${group}&page=reports`);
  await wren.sees("No reports");
  await assert.rejects(troll.run("reports", group), /may hide posts/);

  const olive = await signIn(home);
  await olive.press("Reports 1");
  await olive.sees("<b>an advert</b>");
  const request = await olive.page.getByText("Close the report").getAttribute("data-input");
  const { group: log, change } = JSON.parse(request ?? "");
  // The group's own log gains only the host's note that it has a log of reports.
  assert.notEqual(log, group);
  assert.equal((await home.run("group", "show", group)).seq, seq + 1);
  const closing = await troll.run("hide", change.hide.post, "--group", log).catch(() => null);
  assert.notEqual(closing?.status, "saved");
  const close = { group, post: uri.split("/").pop(), reporter: change.hide.post.split("/")[2] };
  const status = await wren.page.evaluate(async (body) => {
    const headers = { authorization: `Bearer ${localStorage.session}` };
    return (await fetch("/api/close-report", { method: "POST", headers, body })).status;
  }, JSON.stringify(close));
  assert.equal(status, 403);
  await troll.run("revise", uri, "good morning");
  await olive.sees("Its author has revised it");
  await olive.press("Hide the post");
  await olive.sees("Hidden by a moderator");
  await olive.press("Close the report");
  await olive.sees("No reports");
});

test("a report reaches a moderator on another server, whose reason then reaches the author", async () => {
  const { group, ash, birch } = await together();
  const cedar = await dev.addHome("cedar");
  await cedar.run("join", group);
  await cedar.run("name", group, "Cedar");
  await cedar.run("post", group, "general", "cheap watches");
  await birch.use("cheap watches", "More");
  await birch.press("Report it");
  await birch.fill("What is wrong with it?", "an advert");
  await birch.finish("Send the report");
  await ash.press("Reports 1");
  await ash.sees("an advert");

  const phone = { viewport: { width: 390, height: 780 }, isMobile: true, hasTouch: true };
  const author = await signIn(cedar, phone);
  await author.enter(group);
  await ash.press("Cedar");
  await ash.fill("Reason", "no <i>adverts</i>");
  await ash.finish("Time out");
  await author.sees("no <i>adverts</i>");
  await ash.press("Cedar");
  await ash.fill("Reason", "and you went on");
  await ash.confirm("Ban");
  await author.sees("You are banned");
  await author.sees("and you went on");
});

test("members are found by name or by DID", async () => {
  const { ash } = await together();
  await ash.press("Members");
  for (const [words, name] of [
    ["“bír”", "Birch"],
    [(await dev.a.run("whoami")).did, "Ash"],
  ]) {
    await ash.fill("Search by name or DID", words);
    await ash.page.getByLabel("1 match").getByText(name, { exact: true }).waitFor();
  }
});

test("a blocked member's report is counted, and its closing is marked while it is pending", async () => {
  const { group, ash } = await together();
  const { uri } = await dev.a.run("post", group, "general", "cheap watches");
  await dev.b.run("post", group, "general", "you again");
  await ash.press("Birch");
  await ash.finish("Block");
  await ash.sees("You have blocked its author");
  await dev.b.run("report", uri, "an advert");
  await ash.press("Reports 1");
  await ash.sees("an advert");
  await dev.a.run("reports", group);
  await dev.goOffline("home-a");
  await ash.stale.first().waitFor();
  await ash.lost.waitFor({ state: "hidden" });
  await ash.press("Close the report");
  await ash.page.locator("[id^=report-] .state.pending").waitFor();
  await dev.goOnline("home-a");
  await ash.sees("No reports");
});
