// Every page and dialog fits a desktop and a phone. With SCREENSHOTS=FOLDER, it also saves pictures
// of each, in light and dark.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { furnish } from "./harness/furnish.js";
import { keepWords, openHouse } from "./harness/newcomer.js";
import { dev, open, signIn } from "./harness/scene.js";

const SCREENS = {
  desktop: { viewport: { width: 1280, height: 760 } },
  phone: { viewport: { width: 380, height: 760 }, isMobile: true, hasTouch: true },
};
const { group, root } = await furnish();

for (const [screen, options] of Object.entries(SCREENS)) {
  test(`every page fits a ${screen}`, async () => {
    let tab = await signIn(dev.a, options);
    /** @type {(name: string, text: string) => Promise<void>} */
    const look = async (name, text) => {
      await tab.sees(text);
      await eventually("it has loaded", async () => !(await tab.page.getByText("Loading").count()));
      const wide = await tab.page
        .locator("body, .sheet, .timeline, .bar, dialog[open]")
        .evaluateAll((all) =>
          all.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.className),
        );
      assert.deepEqual(wide, [], `${name} is too wide`);
      if (!process.env.SCREENSHOTS) return;
      for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
        await tab.page.emulateMedia({ colorScheme });
        const path = `${process.env.SCREENSHOTS}/${screen}-${colorScheme}-${name}.png`;
        await tab.page.screenshot({ path, animations: "disabled" });
      }
    };
    /** @type {(name: string, text: string) => Promise<void>} */
    const lookAndClose = (name, text) => look(name, text).then(() => tab.finish("Close"));

    const member = tab;
    const { home, group: choir, invite } = await openHouse(screen);
    const link = await invite();
    await home.run("post", choir, "general", "Cheap watches");
    tab = await open(link, options);
    await look("join", "Join Choir");
    await tab.fill("Your name", "Wren");
    await tab.press("Continue");
    await look("phrase", "Keep these words");
    await keepWords(tab, await tab.page.locator("#words li").allInnerTexts());
    await look("check", "To check your copy");
    await tab.press("Join");
    await look("joined", "This is the start");
    await tab.post("Cheap watches").locator(".text").click();
    await tab.use("Cheap watches", "More");
    await tab.press("Report it");
    await tab.fill("What is wrong with it?", "It is an advert.");
    await look("report", "Send the report");
    await tab.finish("Send the report");
    await tab.go("page=data");
    await look("notifications", "Notify me here");
    await tab.page.getByText("Move to a server of your own").click();
    await look("lodging", "Shut this server out");
    tab = await open(link, options);
    await look("refused", "used up");

    tab = await signIn(home, options);
    await tab.go(`group=${choir}&page=reports`);
    await look("reports", "It is an advert.");

    tab = member;
    await tab.enter(group);
    await tab.page.locator(".preview img").waitFor();
    await look("channel", "Retracted by its author");
    await tab.post("Saturday it is").locator(".text").click();
    await tab.use("Saturday it is", "More");
    await lookAndClose("post", "Copy its address");
    await tab.use("Saturday it is", "React");
    await lookAndClose("react", "Any other");
    await tab.press("last-firing.png");
    await tab.dialog.locator("img").waitFor();
    await lookAndClose("image", "KiB");
    await tab.press("Birch");
    await lookAndClose("member", "Hand over the group");
    await tab.press("Channel settings");
    await lookAndClose("channel-settings", "Slow mode");
    await tab.press("Notifications");
    await lookAndClose("notify", "All posts");
    await tab.box.fill("Firing on Saturday, @");
    await look("mention", "everyone");
    await tab.box.fill("");
    if (screen === "phone") await tab.press("Menu");
    await look("menu", "Audit log");
    await tab.press("Keyboard");
    await lookAndClose("keys", "Another channel");
    await tab.go(`group=${group}&thread=${root}`);
    await look("thread", "Thread");
    await tab.go(`group=${group}&page=search`);
    await tab.fill("Search for words", "kiln");
    await look("search", "Show in #general");
    for (const [page, text] of Object.entries({
      pins: "Unpin",
      members: "Let in",
      audit: "entry",
      settings: "Its id is",
    })) {
      await tab.go(`group=${group}&page=${page}`);
      await look(page, text);
    }
    await tab.press("New role");
    await lookAndClose("role", "Save the role");
    await tab.press("New invite link");
    await tab.press("Make the link");
    await look("invite", "shown only once");
    await tab.secret();
    for (const [page, text] of Object.entries({
      groups: "whatever the tide",
      outbox: "Saved lately",
      data: "Devices",
      records: "Every version",
    })) {
      await tab.go(`page=${page}`);
      await look(page, text);
    }
    tab = await open(new URL(tab.page.url()).origin, options);
    await look("signed-out", "Sign in to Hearth");

    tab = await signIn(dev.b, options);
    await tab.enter(group);
    await dev.goOffline("home-b");
    await tab.stale.waitFor();
    await tab.box.fill("On the ferry, with no signal. See you all there!");
    await tab.press("Send");
    await look("offline", "It is sent when");
    await dev.kill("home-b");
    await look("lost", "Reconnecting");
    await dev.restart("home-b");
    await tab.go(`group=${"a".repeat(32)}`);
    await look("unknown", "does not know it");
  });
}
