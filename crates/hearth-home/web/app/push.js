// Turning notifications on and off in this browser.

import { report } from "./actions.js";
import { call } from "./api.js";
import { on } from "./dom.js";
import { token } from "./session.js";

/** @type {{ createScriptURL(address: string): string } | undefined} */
// @ts-expect-error: TypeScript does not describe Trusted Types.
const trusted = window.trustedTypes?.createPolicy("worker", { createScriptURL: String });
const WORKER = "/notifier.js";
/** Holds the token of the session that is notified here. A subscription ends with its session. */
const KEY = "notified";

export function handlePush() {
  on("click", "#push-on", (button) => turnOn(button.dataset.sender).then(showPush, report));
  on("click", "#push-off", () => turnOff().then(showPush, report));
}

/** Tells the styles which of the two buttons to show. */
export function showPush() {
  const isOn = localStorage.getItem(KEY) === token() && Notification.permission === "granted";
  document.body.classList.toggle("notified", isOn);
}

/** @param {string | undefined} applicationServerKey */
async function turnOn(applicationServerKey) {
  if (!("PushManager" in window)) {
    throw new Error(
      "This browser cannot notify you. On an iPhone, first add this page to the Home Screen.",
    );
  }
  if ((await Notification.requestPermission()) !== "granted") {
    throw new Error(
      "Notifications are not allowed for this site. Allow them in the browser's settings.",
    );
  }
  await navigator.serviceWorker.register(trusted?.createScriptURL(WORKER) ?? WORKER);
  const { pushManager } = await navigator.serviceWorker.ready;
  await (await pushManager.getSubscription())?.unsubscribe();
  const made = await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
  const { endpoint, keys: { p256dh, auth } = {} } = made.toJSON();
  await call("set-push", { token: token(), subscription: { endpoint, p256dh, auth } });
  localStorage.setItem(KEY, token());
}

async function turnOff() {
  await call("set-push", { token: token(), subscription: null });
  localStorage.removeItem(KEY);
  await (await navigator.serviceWorker.getRegistration())?.unregister();
}
