// Changes the page into the server's next one, and leaves alone what is the same, so that focus,
// selections and half-written text survive.
//
// `data-same` stands for the element that has its id already. The inside of a `data-own` element
// belongs to the browser. A row with buttons needs an id, or they could turn into another row's
// while they have the focus or are being pressed.

import { isField, keepingChange } from "./fields.js";
import { isGap, takeOut } from "./steady.js";

/** @type {{ createHTML(html: string): string }} */
const fromServer =
  // @ts-expect-error: TypeScript does not describe Trusted Types.
  window.trustedTypes?.createPolicy("server", { createHTML: String }) ?? { createHTML: String };

/** @param {string} html */
export function parse(html) {
  const template = document.createElement("template");
  template.innerHTML = fromServer.createHTML(html);
  return template.content;
}

/**
 * @param {Element} root
 * @param {DocumentFragment} next
 */
export function morph(root, next) {
  /** @type {Map<string, Element | null>} */
  const kept = new Map();
  for (const { id } of next.querySelectorAll("[data-same]")) {
    kept.set(id, document.getElementById(id));
  }
  morphChildren(root, next, kept);
}

/**
 * @param {Element} parent
 * @param {ParentNode} next
 * @param {Map<string, Element | null>} kept
 */
function morphChildren(parent, next, kept) {
  /** @type {Map<string, ChildNode[]>} */
  const spare = new Map();
  for (const old of parent.childNodes) {
    spare.set(kind(old), [...(spare.get(kind(old)) ?? []), old]);
  }
  const wanted = [...next.childNodes].map((node) => {
    const same = node instanceof Element && kept.get(node.id);
    if (same) return same;
    const old = spare.get(kind(node))?.shift();
    if (old instanceof Element && node instanceof Element) {
      if (isField(old)) keepingChange(old, () => morphElement(old, node, kept));
      else morphElement(old, node, kept);
    } else if (old && old.nodeValue !== node.nodeValue) old.nodeValue = node.nodeValue;
    else if (!old && node instanceof Element) {
      for (const stub of node.querySelectorAll("[data-same]")) {
        stub.replaceWith(kept.get(stub.id) ?? "");
      }
    }
    return old ?? node;
  });
  // An element that is moved loses its focus, so those that leave go first.
  const staying = new Set(wanted);
  takeOut(
    parent,
    [...parent.childNodes].filter((old) => !staying.has(old) && !isGap(old)),
  );
  let cursor = parent.firstChild;
  for (const node of wanted) {
    while (cursor && isGap(cursor)) cursor = cursor.nextSibling;
    if (node === cursor) cursor = node.nextSibling;
    else parent.insertBefore(node, cursor);
  }
}

/**
 * @param {Element} old
 * @param {Element} next
 * @param {Map<string, Element | null>} kept
 */
function morphElement(old, next, kept) {
  for (const name of old.getAttributeNames()) {
    if (name !== "open" && !next.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  if (!next.hasAttribute("data-own")) morphChildren(old, next, kept);
}

/**
 * Only nodes of one kind are changed into each other.
 * @param {Node} node
 */
function kind(node) {
  if (!(node instanceof Element)) return node.nodeName;
  if (node instanceof HTMLOptionElement) return `OPTION=${node.value}`;
  if (isField(node)) return `${node.nodeName}=${node.name}`;
  // A button that is being pressed must not come to ask for another kind of thing.
  if (node instanceof HTMLButtonElement && node.dataset.call) {
    return `${node.dataset.call} ${node.dataset.input?.match(/"change":\{"\w+/) ?? ""}`;
  }
  return `${node.nodeName}#${node.id || `.${node.classList[0]}`}`;
}
