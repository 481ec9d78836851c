// A proxy with TLS in front of a personal server, as its operator would run one.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { connect } from "node:net";
import { join } from "node:path";
import { createServer } from "node:tls";
import { dev } from "./scene.js";

/** A key and a certificate, which the tests' browser is told to accept. */
export const PEM = execFileSync(
  "openssl",
  "req -x509 -days 365 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -keyout -".split(
    " ",
  ),
  { stdio: ["ignore", "pipe", "ignore"] },
);

/**
 * Starts a personal server behind a proxy. `heard` gives all that browsers have sent it.
 * @param {string} name
 * @param {string[]} options
 */
export async function behindProxy(name, ...options) {
  let heard = "";
  const proxy = createServer({ key: PEM, cert: PEM }, (near) => {
    const far = connect(join(dev.dir, name, "web.sock"));
    near.on("data", (bytes) => {
      heard += bytes;
    });
    for (const [from, to] of [
      [near, far],
      [far, near],
    ])
      from.on("error", () => to.destroy()).pipe(to);
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
  const origin = `https://${name}.localhost:${port}`;
  const home = await dev.addHome(name, `--web-origin=${origin}`, ...options);
  return { home, origin, heard: () => heard };
}
