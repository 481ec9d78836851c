// A page whose connections fall silent.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness/dev.js";
import { behindTunnel } from "./harness/tunnel.js";

test("a page whose connections fall silent makes new ones, and posts once", async (t) => {
  const { tunnel, tab, texts } = await behindTunnel(t, "barn");
  for (const socket of tunnel.sockets) tunnel.silent.add(socket);
  await tab.say("anyone there?");
  await tab.until("anyone there?", "saved");
  assert.deepEqual(await texts(), ["anyone there?"]);
});

for (const path of ["/live", "/calls"]) {
  test(`a page gives up ${path} if it alone falls silent`, async (t) => {
    const { tunnel, tab } = await behindTunnel(t, path.slice(1));
    const silent = tunnel.paths.get(path) ?? assert.fail();
    tunnel.silent.add(silent);
    await eventually("it dials again", async () => {
      // These keep the other socket busy.
      await tab.page.evaluate(
        'import("/app/api.js").then((it) => void it.call("whoami", {}).catch(() => {}))',
      );
      return tunnel.paths.get(path) !== silent;
    });
  });
}
