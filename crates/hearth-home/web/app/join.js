// The script of the page that an invite link opens: a name, the recovery phrase, and then the group.

import { all, fixture } from "./dom.js";
import { newChallenge, onSubmit, Refusal, request } from "./entry.js";
import { copy } from "./notices.js";
import { newSeed, phraseOf, rootOf } from "./phrase.js";
import { saveAs } from "./saving.js";
import { keepToken, signIn } from "./session.js";

const invite = location.hash.slice(1);
/**
 * How far this tab had come before a reload: "shown" words, or "sent" a sign-up. The words themselves
 * are never stored, since someone else may be at this browser next.
 */
const KEY = "joining";
const begun = sessionStorage.getItem(KEY);
const seed = newSeed();
const firstWord = /** @type {HTMLInputElement} */ (fixture("first-word"));
const name = /** @type {HTMLInputElement} */ (fixture("name"));
/** Where a member of this server takes up an invite. */
const asMember = `/#${new URLSearchParams({ page: "groups", invite })}`;

/** @param {"naming" | "keeping" | "interrupted" | "refused"} id */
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
  sessionStorage.setItem(KEY, "sent");
  const [root, { challenge, device }] = await Promise.all([rootOf(seed), newChallenge()]);
  const [proof, grant] = await Promise.all([root.prove(challenge), root.grant(device)]);
  const { token } = await request("/sign-up", { invite, name, proof, grant }).catch((error) => {
    if (error instanceof Refusal) sessionStorage.setItem(KEY, "shown");
    throw error;
  });
  await keepToken(token);
  enter("/");
}

async function welcome() {
  if (await signIn()) return enter(begun === "sent" ? "/" : asMember);
  if (begun === "sent") {
    show("interrupted");
    await new Promise((resolve) => fixture("anew").addEventListener("click", resolve));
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
    sessionStorage.setItem(KEY, "shown");
    show("keeping");
  });
  fixture("changed").hidden = !begun;
  onSubmit(fixture("keeping"), async () => {
    if (begun && firstWord.value.trim().toLowerCase() !== words[0])
      throw new Error("Keep the new words, and type the first of them.");
    await signUp(name.value.trim());
  });
  show("naming");
}

for (const link of all("a.as-member")) link.setAttribute("href", asMember);
addEventListener("hashchange", () => location.reload());
await welcome().catch((error) => {
  if (!(error instanceof Refusal) || error.isPassing)
    fixture("verdict").textContent = "Your invite cannot be checked now";
  fixture("why").textContent = error.message;
  show("refused");
});
