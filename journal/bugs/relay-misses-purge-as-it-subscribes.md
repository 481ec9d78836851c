# A relay kept giving out a text that was purged just as it subscribed

- **Found by:** a model reading the relay's cache of texts, and then on real processes.
- **Cause:** A purge is no entry. It only ends the subscriptions that are open at a node. A relay counted its subscription from when it sent `#follow`, and fetches texts on another connection.
  So it could fetch a text, and the operator could purge that, before the node had taken the `#follow`. The relay then kept the text as one whose end it would hear of.
- **Shown by:** a proxy that held the `#follow` back for under a second. Newcomers were given the text for all of the 45 seconds that were watched, and the code would have kept it for ten minutes.
- **Fix:** A fetched text outlasts 30 seconds only if the subscription was 30 seconds old when it was asked for. That also covers a fetch from a node that obeys a purge a moment later than the one that is followed.
- **What is left:** In the same run the text was now given at 25 seconds, and no longer at 30.
- **Test:** `a_text_that_was_fetched_as_its_subscription_began_is_gone_in_thirty_seconds` checks the rule. The run with the proxy is not among the tests.
