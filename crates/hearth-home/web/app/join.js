// The script of the page that an invite link opens: a name, the recovery phrase, and then the group.

import { all, fixture } from "./dom.js";
import { newChallenge, onSubmit, request } from "./entry.js";
import { copy } from "./notices.js";
import { newSeed, phraseOf, rootOf } from "./phrase.js";
import { saveAs } from "./saving.js";
import { keepToken, signIn } from "./session.js";

const [invite, seed] = [location.hash.slice(1), newSeed()];
const name = /** @type {HTMLInputElement} */ (fixture("name"));
/** Where a member of this server takes up an invite. */
const asMember = `/#${new URLSearchParams({ page: "groups", invite })}`;

/** @param {"naming" | "keeping" | "refused"} id */
function show(id) {
  for (const step of all("main > :not(img)")) step.hidden = step.id !== id;
  fixture(id).querySelector("h1")?.focus();
}

async function welcome() {
  if (await signIn()) return location.replace(asMember);
  /** @type {{ name: string, about: string }} */
  const group = await request("/sign-up/group", { invite });
  const [root, words] = await Promise.all([rootOf(seed), phraseOf(seed)]);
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
    show("keeping");
  });
  onSubmit(fixture("keeping"), async () => {
    const { challenge, device } = await newChallenge();
    const [proof, grant] = await Promise.all([root.prove(challenge), root.grant(device)]);
    const begun = await request("/sign-up", { invite, name: name.value.trim(), proof, grant });
    await keepToken(begun.token);
    location.replace("/");
  });
  show("naming");
}

for (const link of all("a.as-member")) link.setAttribute("href", asMember);
addEventListener("hashchange", () => location.reload());
await welcome().catch((error) => {
  fixture("why").textContent = error.message;
  show("refused");
});
