# After a fault, a crowd at a relay waited seconds for a text

- **Cause.** A shared text is given out only after the feed has been confirmed. After a fault that failed for three to five seconds, and then every reader asked by themselves.
- **Fix.** When the node's reply is stale, the feed has lost its supplier, or its confirmation fails, those who are looking join the next of a series of joint calls. It leaves after each of them asked, so it needs no other confirmation.
  The feed must reach the reply's number, and judges each reader there.
- **What we dropped.** A timer of 400 ms in place of those signs would have made work out of mere slowness. To give a kept text marked `stale` would have let it past a ban that the relay had missed.

| Twelve readers, one run each on an overloaded machine | Before | After |
|---|---|---|
| Two of three nodes stop. A lone reader takes 1.0 s. | 5.3 s | 1.3 s |
| The relay's probes are dropped from the moment that they ask. | 4.2 s | 2.5 s |
| The same, once the feed has lost its supplier | 4.2 s | 0.4 s |

- **Left.** A node that answers calls and pings but no probe is noticed only after the probe's two seconds, as the second row shows.
- **Test.** `a_crowd_at_an_unconfirmed_feed_gets_a_text_jointly_but_not_past_a_ban_that_the_feed_has_missed`. Without the fix, readers made calls of their own.
