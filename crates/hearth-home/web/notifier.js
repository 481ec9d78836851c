// The service worker. It shows the notices that are pushed, and neither sees nor caches any request.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

worker.addEventListener("push", (event) => {
  /** @type {{ title: string, body: string, tag: string, address: string }} */
  const { title, body, tag, address } = event.data?.json() ?? {};
  const options = { body, tag, data: address, icon: "/icon.svg", renotify: true };
  event.waitUntil(worker.registration.showNotification(title, options));
});

worker.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(worker.clients.openWindow(`/${event.notification.data}`));
});
