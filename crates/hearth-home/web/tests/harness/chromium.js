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

/** @param {string[]} more Further flags. */
export function launch(...more) {
  const args = ["--disable-gpu", "--disable-quic", "--ignore-certificate-errors", ...more];
  return chromium.launch({ executablePath: findChromium(), args });
}
