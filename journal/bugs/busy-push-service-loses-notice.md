# A busy push service lost a notice if another had taken it

- **Found by:** a model reading the code against RFC 8030.
- **How it showed:** A phone whose service answered 429 was never notified, since the laptop's service had taken the notice. Errors such as 403 were retried for ever, and after 410 the page still said that notifications were on.
- **Cause:** All of a member's browsers shared one mark, nearly all failures were treated alike, and the page went by what the browser remembered.
- **Fix:** Each browser has its own marks and its own rest, which is stored and lasts at least as long as `Retry-After` asks, up to a day. Any answer that a later try would not change ends the subscription. The page says whether the server has one.
- **Test:** "each browser's service is retried, left alone or given up by its own answers" in `notifying.test.js`, and the test in `push/retry.rs`.
