# The web app called a rejected retraction pending

- **Found by:** a model testing the web app.
- **How it showed:** A device was revoked while its retraction waited. Its channel said "Retraction pending" for good, and its outbox said that nothing was
  waiting.
- **Cause:** The page took the tombstone for a pending retraction, and the outbox left out every rejected withdrawal.
- **Fix:** A post is shown as being retracted only while one of its retractions stands or has taken effect. The outbox lists and counts those that were rejected
  for their key, and leads to where they can be signed again.
- **Test:** `web/tests/buttons.test.js`, "a retraction that is rejected is not called pending".
- **Cost:** Nothing measured.
