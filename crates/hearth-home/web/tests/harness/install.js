// Installs Playwright's Chromium, on a machine that has none.

import { execFileSync } from "node:child_process";
import { findChromium } from "./chromium.js";

if (!findChromium()) {
  execFileSync("npx", ["playwright-core", "install", "--no-shell", "chromium"], {
    stdio: "inherit",
  });
}
