# A `go-on` that failed let an image go on later

- **Found by** a model testing the core (`failed-go-on-stays-in-force`) and one testing the operator's tools (`failed-go-on-excuses-later-image`), in [the new rule for reboots](whole-machine-goes-back.md).
- **How it showed.** With one node of three running, `cluster go-on --accept-loss` failed. A second node was then started from an image. The two went on unasked, and gave a saved number again.
- **Cause.** The word was kept until the shard had a leader, and so vouched for machines that were not running when it was given.
- **Fix.** A replica takes the word only if the nodes that it does not name are present and a majority. It lapses when one of those goes, and three seconds after the command last repeated it. A named node that turns up meanwhile is not vouched for.
- **Test.** `a_word_to_go_on_that_fails_vouches_for_no_machine_that_starts_later`.
- **Cost.** None.
