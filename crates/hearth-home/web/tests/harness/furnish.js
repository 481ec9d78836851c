// A sample group with a little of everything in it.

import assert from "node:assert/strict";
import { join } from "node:path";
import { browser, dev } from "./scene.js";

const PICTURE = `<body style="margin:0"><svg width="600" height="340" style="display:block">
  <rect width="600" height="340" fill="#f0dfc8"/><rect y="255" width="600" height="85" fill="#a9764c"/>
  <path d="M60 175h200c0 60-40 85-65 92h-70c-25-7-65-32-65-92z" fill="#6fa596"/>
  <path d="M345 75h60c-15 50 45 70 45 125 0 35-25 60-40 70h-70c-15-10-40-35-40-70 0-55 60-75 45-125z" fill="#c8572b"/>
  <path d="M470 205h85l-10 64h-65z" fill="#3f5d7d"/></svg>`;

/** @param {string} path */
async function paint(path) {
  const page = await browser.newPage({ viewport: { width: 600, height: 340 } });
  await page.setContent(PICTURE);
  await page.screenshot({ path });
  return path;
}

export async function furnish() {
  const { a: ash, b: birch } = dev;
  const [cedar, dock] = [await birch.housemate("cedar"), await birch.housemate("dock")];
  const about = "Wood, clay and whatever the tide brings in.";
  const { group } = await ash.run(
    "group",
    "create",
    "Saltmarsh Makers",
    "--public",
    "--about",
    about,
  );
  for (const [name, member] of Object.entries({ Ash: ash, Birch: birch, Cedar: cedar })) {
    if (member !== ash) await member.run("join", group);
    await member.run("name", group, name);
  }
  for (const name of ["pottery", "boats", "notices"])
    await ash.run("channel", "create", group, name);
  await ash.run("channel", "limit", group, "notices", "--read-only", "true");
  await ash.run("channel", "notify", group, "notices", "muted");
  await ash.run("channel", "notify", group, "pottery", "all");
  await ash.run("role", "create", group, "Warden", "--permissions", "hide,pin,remove");
  await ash.run("role", "give", group, "Warden", (await cedar.run("whoami")).did);
  await ash.run("group", "door", group, "--approval", "true");
  await dock.run("read", group);
  await dock.run("join", group);

  /** @type {(member: typeof ash, text: string, ...more: string[]) => Promise<string>} */
  const post = async (member, text, ...more) =>
    (await member.run("post", group, "general", text, ...more)).uri;
  const { did } = await birch.run("whoami");
  await ash.run("hide", await post(birch, "Cheap watches"));
  await ash.run("timeout", group, did, "1h");
  await assert.rejects(post(birch, "Sorry, wrong group."));
  await ash.run("timeout", group, did, "0");
  const plan = await post(
    cedar,
    "The kiln is mended! Next firing:\n- **glaze** by Thursday\n- load on Friday, up to `1220 °C`",
    "--attach",
    await paint(join(dev.dir, "last-firing.png")),
  );
  await birch.run("retract", await post(birch, "Oops"));
  await post(
    birch,
    "Could we open it on Saturday, @Ash? My bowls need one more day to dry.",
    "--reply-to",
    plan,
  );
  const answer = await post(
    ash,
    "Saturday it is. I will bring the *good* coffee for the kiln watch.",
    "--reply-to",
    plan,
  );
  for (const member of [ash, birch]) await member.run("react", plan, "🔥");
  await cedar.run("react", answer, "☕");
  await ash.run("pin", plan);
  await cedar.run("post", group, "pottery", "New celadon tests are out.");
  await post(cedar, "```toml\ncone = 6\n```");
  await birch.run("post", group, "boats", "@Ash the dinghy floats!");
  return { group, root: 1 };
}
