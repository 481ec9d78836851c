// The script of the page that an invite link opens: a name, the recovery phrase, and then the group.
//
// Each load makes new words, and none are stored, since someone else may be at this browser next. So the
// newcomer always proves their copy while the words are hidden. Nobody gets a second account unasked: the
// browser notes a sign-up before it sends it, and the server knows who has used an invite.

import { all, fixture } from "./dom.js";
import { newChallenge, onSubmit, Refusal, request } from "./entry.js";
import { copy } from "./notices.js";
import { newSeed, phraseOf, rootOf } from "./phrase.js";
import { saveAs } from "./saving.js";
import { keepToken, SIGNING_UP, signIn } from "./session.js";

const invite = location.hash.slice(1);
const seed = newSeed();
/** Tells this page's note of a sign-up from another's. */
const ours = crypto.randomUUID();
const [name, kept, firstWord, lastWord] = ["name", "kept", "first-word", "last-word"].map(
  (id) => /** @type {HTMLInputElement} */ (fixture(id)),
);
/** Where a member of this server takes up an invite. */
const asMember = `/#${new URLSearchParams({ page: "groups", invite })}`;
/** The note of another sign-up that the newcomer has said is not theirs. @type {string | null} */
let disowned = null;
/** Whether they have asked for a new account, knowing that they may have one. */
let wantsAnother = false;

/** @param {"naming" | "keeping" | "interrupted" | "overtaken" | "refused"} id */
function show(id) {
  for (const step of all("main > :not(img)")) step.hidden = step.id !== id;
  fixture(id).querySelector("h1")?.focus();
}

/** @param {string} earlier What suggests that they have an account. It waits until they ask for a new one. */
async function askIfNew(earlier) {
  fixture("earlier").textContent = earlier;
  show("interrupted");
  await new Promise((resolve) => fixture("anew").addEventListener("click", resolve));
  wantsAnother = true;
}

/** Whether another page's sign-up may have made an account, and the newcomer has yet to be told. */
function isAnotherBegun() {
  return ![null, ours, disowned].includes(localStorage.getItem(SIGNING_UP));
}

async function askAboutAnother() {
  disowned = localStorage.getItem(SIGNING_UP);
  await askIfNew("A sign-up was under way in this browser.");
}

/**
 * Doing this again with the same words makes no second account. Tabs do it one at a time.
 * @returns {Promise<"joined" | "overtaken" | "doubtful">}
 */
async function signUp() {
  if (await signIn()) return "overtaken";
  if (isAnotherBegun()) return "doubtful";
  const [root, { challenge, device }] = await Promise.all([rootOf(seed), newChallenge()]);
  const [proof, grant] = await Promise.all([root.prove(challenge), root.grant(device)]);
  const wasSent = localStorage.getItem(SIGNING_UP) === ours;
  localStorage.setItem(SIGNING_UP, ours);
  const newcomer = { invite, name: name.value.trim(), proof, grant };
  const { token } = await request("/sign-up", newcomer).catch((error) => {
    if (error instanceof Refusal && !error.isPassing && !wasSent)
      localStorage.removeItem(SIGNING_UP);
    throw error;
  });
  await keepToken(token);
  return "joined";
}

async function takeName() {
  if (new Blob([name.value.trim()]).size > name.maxLength)
    throw new Error("Choose a shorter name.");
  const asked = { invite, name: name.value.trim() };
  const isTried = localStorage.getItem(SIGNING_UP) === ours;
  if (!isTried && (await request("/sign-up/group", asked)).has_namesake && !wantsAnother)
    await askIfNew("Someone of that name has signed up with this invite.");
  show("keeping");
}

/** @param {string[]} words */
async function join(words) {
  const typed = [firstWord, lastWord].map((field) => field.value.trim().toLowerCase());
  if (`${typed}` !== `${[words[0], words.at(-1)]}`) {
    throw new Error(
      "Your copy does not match. Words from an earlier visit open nothing, so untick the box and keep these.",
    );
  }
  const outcome = await navigator.locks.request(SIGNING_UP, signUp);
  if (outcome === "joined") return location.replace("/");
  if (outcome === "overtaken") return show("overtaken");
  await askAboutAnother();
  show("keeping");
}

async function welcome() {
  if (await signIn()) return location.replace(asMember);
  if (isAnotherBegun()) await askAboutAnother();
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
  kept.onchange = () => {
    [fixture("unkept").hidden, fixture("check").hidden] = [kept.checked, !kept.checked];
  };
  onSubmit(fixture("naming"), takeName);
  onSubmit(fixture("keeping"), () => join(words));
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
