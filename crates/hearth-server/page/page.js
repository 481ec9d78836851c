// Keeps the page up to date. The node renders it, and this only fetches.

const PERIOD_MS = 2000;
const PATIENCE_MS = 5000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const alarm = /** @type {HTMLElement} */ (document.querySelector("output"));
let shownAt = "";

/** Takes the token out of the address, so that it is not copied or shown with the page. */
function takeToken() {
  if (location.hash) sessionStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

/** @returns {Promise<string>} What is wrong, if anything. */
async function refresh() {
  const response = await fetch("page", {
    headers: { authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (response.status === 401) {
    main.replaceChildren();
    return "To sign in, open the link that “hearth cluster page” prints.";
  }
  if (!response.ok) throw new Error(response.statusText);
  const content = await response.text();
  // Replacing the page would take away a selection that is about to be copied.
  if (getSelection()?.toString()) return `Paused since ${shownAt}, while text is selected.`;
  main.innerHTML = content;
  shownAt = new Date().toLocaleTimeString();
  return "";
}

function silence() {
  return `This node does not answer.${shownAt && ` What follows is from ${shownAt}.`}`;
}

takeToken();
addEventListener("hashchange", takeToken);
for (;;) {
  if (!document.hidden) {
    alarm.textContent = await refresh().catch(silence);
    alarm.hidden = !alarm.textContent;
  }
  await new Promise((resolve) => setTimeout(resolve, PERIOD_MS));
}
