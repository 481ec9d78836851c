// One member's browser tab, used as they would use it.

import { eventually } from "./dev.js";

export class Tab {
  /** @param {import("playwright-core").Page} page */
  constructor(page) {
    this.page = page;
    this.box = page.locator("#main .composer textarea");
    this.dialog = page.locator("#app dialog[open]");
    this.stale = page.locator("#main .banner.stale");
    this.lost = page.locator("#lost");
  }

  /** @param {string} address What follows the `#`. */
  async go(address) {
    await this.page.goto(new URL(`/#${address}`, this.page.url()).href);
  }

  /** @param {string} group Its first channel is opened, once this member can post there. */
  async enter(group) {
    await this.go(`group=${group}`);
    await this.page
      .locator(`#rail [aria-current][href*="${group}"]`)
      .waitFor({ state: "attached" });
    await this.box.waitFor();
  }

  /** @param {string} text */
  async say(text) {
    await this.box.fill(text);
    await this.box.press("Enter");
  }

  /**
   * The post in the main pane that has this text, not counting any that quotes it.
   * @param {string} text
   */
  post(text) {
    const has = this.page.locator(".content", { hasText: text });
    return this.page.locator("#main .post").filter({ has });
  }

  /**
   * Waits until one of the member's posts is marked so.
   * @param {string} text
   * @param {"saved" | "pending" | "rejected"} state
   */
  async until(text, state) {
    await this.post(text).locator(`.state.${state}`).waitFor();
  }

  /**
   * Uses one of the buttons over a post.
   * @param {string} text
   * @param {"React" | "Reply" | "Revise" | "More"} tool
   */
  async use(text, tool) {
    // The buttons show only under the pointer, and a new post or banner can move this one away.
    const button = this.post(text).locator(".tools").getByLabel(tool);
    await eventually(`"${tool}" is pressed`, async () => {
      await this.post(text).hover();
      try {
        await button.click({ timeout: 10_000 });
        return true;
      } catch (error) {
        if (await button.isVisible()) throw error;
        return false;
      }
    });
  }

  /**
   * Presses a button or follows a link, in the dialog if one is open.
   * @param {string} name
   */
  async press(name) {
    const within = this.page
      .locator("dialog[open], #app:not(:has(dialog[open])), .porch:visible")
      .last();
    const [button, link] = /** @type {const} */ (["button", "link"]).map((role) =>
      within.getByRole(role, { name, exact: true }),
    );
    await button.or(link).first().click();
  }

  /** @param {string} name A button that asks before it acts. */
  async confirm(name) {
    await this.press(name);
    await this.page.locator("#confirm-yes").click();
    await this.dialog.waitFor({ state: "detached" });
  }

  /** @param {string} name A button that ends its dialog. */
  async finish(name) {
    await this.press(name);
    await this.dialog.waitFor({ state: "detached" });
  }

  /**
   * @param {string} label
   * @param {string} value
   */
  async fill(label, value) {
    await this.page.getByLabel(label, { exact: true }).last().fill(value);
  }

  /** @param {string | RegExp} text */
  async sees(text) {
    await this.page.getByText(text).filter({ visible: true }).first().waitFor();
  }

  /** @param {string} text It must leave the page's HTML, and not only its sight. */
  async loses(text) {
    await eventually(`"${text}" is gone`, async () => !(await this.page.content()).includes(text));
  }

  /** @param {string} count Waits until the number beside "general" is this. */
  async badge(count) {
    const shown = this.page.locator(".item.channel", { hasText: "general" }).locator(".count");
    await eventually(`the badge is "${count}"`, async () => {
      return (await shown.allTextContents()).join("") === count;
    });
  }

  /** Starts to reload the page, and stays when the browser asks. */
  async staysWhenAsked() {
    const asked = this.page.waitForEvent("dialog", (it) => it.type() === "beforeunload");
    await this.page.evaluate(() => void setTimeout(() => location.reload()));
    await (await asked).dismiss();
  }

  /** Takes the code or link that is shown once. */
  async secret() {
    const value = await this.page.locator("#secret[open] code").innerText();
    await this.press("Done");
    return value;
  }
}
