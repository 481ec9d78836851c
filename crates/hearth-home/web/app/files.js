// Attachments: choosing them, and showing those of posts.

import { inputOf, report } from "./actions.js";
import { call } from "./api.js";
import { all, on, one } from "./dom.js";
import { changeDraft, draftOf, keepsMetadata } from "./drafts.js";
import { inertUrl, saveAs } from "./saving.js";
import { inTurns } from "./turns.js";

const RETRY_MS = 3000;
/** Files leave room for the page's other calls. */
const inTurn = inTurns(8);
/** The previews on the page, and the address of each one's bytes. @type {Map<Element, string>} */
const previews = new Map();
/** Only what is in sight is fetched. */
const sight = new IntersectionObserver((entries) => {
  for (const { target, isIntersecting } of entries) {
    if (isIntersecting && target instanceof HTMLElement) preview(target);
  }
});

export function handleFiles() {
  on("click", ".attach", (button) => one("[type=file]", button.parentElement ?? button)?.click());
  on("change", ".composer [type=file]", (input) => {
    if (!(input instanceof HTMLInputElement && input.form)) return;
    choose(input.form, input.files);
    input.value = "";
  });
  on("paste", ".composer", (form, event) => choose(form, event.clipboardData?.files));
  on("dragover", ".pane:has(.composer)", (_, event) => event.preventDefault());
  on("drop", ".pane:has(.composer)", (pane, event) => {
    if (event.dataTransfer?.files.length) event.preventDefault();
    choose(one(".composer", pane) ?? pane, event.dataTransfer?.files);
  });
  on("click", "[data-file]", (button) => {
    fetchFile(button).then((blob) => saveAs(button.dataset.file ?? "", blob), report);
  });
}

/**
 * @param {HTMLElement} form
 * @param {FileList | null | undefined} files
 */
function choose(form, files) {
  const wanted = [...draftOf(form).files, ...(files ?? [])];
  const { most, bytes, uncleaned, limit } = one(".attach", form)?.dataset ?? {};
  const size = (/** @type {File[]} */ some) => some.reduce((sum, file) => sum + file.size, 0);
  // Only the server can tell how much of a photo or video is left once it is cleaned.
  const fixed = wanted.filter((file) => !/^(image|video)\//.test(file.type));
  const isTooLarge = size(fixed) > Number(bytes) || size(wanted) > Number(uncleaned);
  if (wanted.length > Number(most) || isTooLarge) report(limit);
  else changeDraft(form, { files: wanted });
}

/**
 * Files as the local API takes them.
 * @param {File[]} files
 */
export function encode(files) {
  const encoded = files.map(async (file) => {
    const bytes = Array.from(new Uint8Array(await file.arrayBuffer()), (byte) =>
      String.fromCharCode(byte),
    );
    const $bytes = btoa(bytes.join("")).replace(/=+$/, "");
    const type = file.type || "application/octet-stream";
    return { name: file.name, type, bytes: { $bytes }, keep_metadata: keepsMetadata(files) };
  });
  return Promise.all(encoded);
}

/** Starts watching new previews, and lets go of the bytes of those that have left the page. */
export function showImages() {
  for (const [element, url] of previews) {
    if (element.isConnected) continue;
    sight.unobserve(element);
    URL.revokeObjectURL(url);
    previews.delete(element);
  }
  for (const element of all(".preview").filter((element) => !previews.has(element))) {
    previews.set(element, "");
    sight.observe(element);
  }
}

/** @param {HTMLElement} element */
async function preview(element) {
  sight.unobserve(element);
  try {
    const blob = await fetchFile(element);
    if (!previews.has(element)) return;
    const [src, alt] = [inertUrl(blob), ""];
    previews.set(element, src);
    const onerror = () => element.replaceChildren("Not an image");
    element.replaceChildren(Object.assign(new Image(), { src, alt, onerror }));
  } catch {
    element.textContent = "Unavailable";
    setTimeout(() => previews.has(element) && sight.observe(element), RETRY_MS);
  }
}

/** @param {HTMLElement} element */
async function fetchFile(element) {
  const input = inputOf(element);
  const reply = await inTurn(() => call("get-attachment", input));
  const text = atob(/** @type {{ bytes: { $bytes: string } }} */ (reply).bytes.$bytes);
  return new Blob([new Uint8Array(text.length).map((_, at) => text.charCodeAt(at))]);
}
