// Handing the member a file.

/**
 * An address for bytes, whatever type they claim. A browser never opens it as a page, and an image
 * element takes it only if it is a raster image.
 * @param {Blob} blob
 */
export function inertUrl(blob) {
  return URL.createObjectURL(new Blob([blob], { type: "application/octet-stream" }));
}

/**
 * @param {string} name
 * @param {Blob} blob
 */
export function saveAs(name, blob) {
  const href = inertUrl(blob);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 10_000);
}
