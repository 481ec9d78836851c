# A carried post stayed pending for good, since one receipt did not say `kept`

- **How it showed.** `a_peer_has_a_quota_which_its_retractions_may_pass` failed once in CI. With 14 copies at once on four cores it failed once more, and that one was looked at while it waited.
  All 40 posts had verdicts, and all three nodes had every text. One post was pending for its text alone.
- **Cause.** A receipt says `kept` only if a majority answers in time that it has synced the text. The author's server, which was cut off from the host, asked for each receipt only once, and a carrier kept its own for good.
- **Fix.** A server that is cut off asks again at each meeting about its unconfirmed texts, and a peer that holds such a receipt asks the host for a new one.
- **Wrong guess.** That the carrier had [filled its quota behind a gap](carrier-fills-quota-behind-a-gap.md). That can happen, but all of this test's last posts fit in one batch.
- **Test.** That test, unchanged. No test forces a receipt without `kept`, and we did not see why this one lacked it.
