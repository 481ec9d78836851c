// The script of the page that an invite link opens: a name, the recovery phrase, and then the group.

import { all, fixture } from "./dom.js";
import { newChallenge, onSubmit, request } from "./entry.js";
import { copy } from "./notices.js";
import { newSeed, phraseOf, rootOf } from "./phrase.js";
import { saveAs } from "./saving.js";
import { keepToken, signIn } from "./session.js";

const invite = location.hash.slice(1);
/**
 * Until the account is made, this tab keeps its words, so that a reload shows the same ones. Once Join
 * is pressed it keeps the name too, and a reload then finishes that sign-up.
 */
const KEY = "joining";
/** @type {{ seed?: number[], invite?: string, name?: string }} */
const begun = JSON.parse(sessionStorage.getItem(KEY) ?? "{}");
const seed = begun.seed ? Uint8Array.from(begun.seed) : newSeed();
const name = /** @type {HTMLInputElement} */ (fixture("name"));
/** Where a member of this server takes up an invite. */
const asMember = `/#${new URLSearchParams({ page: "groups", invite })}`;

/** @param {"naming" | "keeping" | "refused"} id */
function show(id) {
  for (const step of all("main > :not(img)")) step.hidden = step.id !== id;
  fixture(id).querySelector("h1")?.focus();
}

/** @param {string} address */
function enter(address) {
  sessionStorage.removeItem(KEY);
  location.replace(address);
}

/** @param {string} name Doing this again with the same words makes no second account. */
async function signUp(name) {
  sessionStorage.setItem(KEY, JSON.stringify({ seed: [...seed], invite, name }));
  const [root, { challenge, device }] = await Promise.all([rootOf(seed), newChallenge()]);
  const [proof, grant] = await Promise.all([root.prove(challenge), root.grant(device)]);
  await keepToken((await request("/sign-up", { invite, name, proof, grant })).token);
  enter("/");
}

async function welcome() {
  if (await signIn()) return enter(begun.name ? "/" : asMember);
  if (begun.name && begun.invite === invite) {
    // If it is refused again, the steps below say why.
    if (
      await signUp(begun.name).then(
        () => true,
        () => false,
      )
    )
      return;
  }
  /** @type {{ name: string, about: string }} */
  const group = await request("/sign-up/group", { invite });
  const words = await phraseOf(seed);
  document.title = `Join ${group.name}`;
  fixture("group").textContent = group.name;
  fixture("about").textContent = group.about;
  fixture("words").append(
    ...words.map((textContent) => Object.assign(document.createElement("li"), { textContent })),
  );
  fixture("copy").onclick = () => copy(words.join(" "));
  fixture("save").onclick = () =>
    saveAs("hearth-recovery-phrase.txt", new Blob([`${words.join(" ")}\n`]));
  fixture("back").onclick = () => show("naming");
  onSubmit(fixture("naming"), async () => {
    if (new Blob([name.value.trim()]).size > name.maxLength)
      throw new Error("Choose a shorter name.");
    sessionStorage.setItem(KEY, JSON.stringify({ ...begun, seed: [...seed] }));
    show("keeping");
  });
  onSubmit(fixture("keeping"), () => signUp(name.value.trim()));
  show("naming");
}

for (const link of all("a.as-member")) link.setAttribute("href", asMember);
addEventListener("hashchange", () => location.reload());
await welcome().catch((error) => {
  fixture("why").textContent = error.message;
  show("refused");
});
