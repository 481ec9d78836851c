// Finding and starting the browser.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";

const NAMES = ["chromium", "chromium-browser", "google-chrome"];

/** `$CHROMIUM`, one on the path, or else the one that Playwright installed. */
export function findChromium() {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const onPath = NAMES.flatMap((name) => folders.map((folder) => join(folder, name)));
  return process.env.CHROMIUM ?? [...onPath, chromium.executablePath()].find(existsSync);
}

export function launch() {
  const args = ["--disable-gpu", "--disable-quic"];
  return chromium.launch({ executablePath: findChromium(), args });
}

/**
 * Makes a request that the test has caught. Only a browser knows the names under `localhost`.
 * @param {import("playwright-core").Route} route
 */
export function passOn(route) {
  const url = Object.assign(new URL(route.request().url()), { hostname: "127.0.0.1" });
  return route.fetch({ url: url.href });
}
