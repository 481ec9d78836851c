# A part that was long on its way never passed a relay

- **Found by:** CI, in which `a_relay_on_a_thin_line_passes_long_messages_both_ways` failed once. Of twelve copies side by side, three failed.
- **How it showed:** `hearth save` said that the attachment was unavailable, or that no server could be reached.
- **Cause:** A relay takes the bodies out of a reply that it asked for 25 s ago, since a retraction may have come between. The client asks again, and the part is too old again.
  That test's part needs 18 s, but pongs shared the line with it. The link that carried the part was also given up when the others starved it for 3 s.
- **Fix:** The relay asks afresh for the record that pins a late part, in the caller's name, and passes the part on only if the record comes.
  A link that is backed up is pinged a fifth as often. One that is amid a message may be silent for 21 s while another link to the same server is heard.
- **Tests:** `a_part_comes_through_a_relay_though_the_hosts_word_for_it_ran_out_on_the_way` and `but_not_if_its_post_was_retracted_meanwhile`. Twelve copies of the first test, unchanged, now pass.
- **Cost:** A late part takes one more call.
- **What failed:** We first asked for the record on the link for bodies. The part had starved that link to its end, and the new dial was too slow.

## What is left

The new tests first had all connections share 2,300 bytes a second, with no fairness between them. Four of ten copies failed even with the fix, because a dial or a link starved.
That has since been [fixed](part-begins-anew-at-a-relay.md). The tests now give each connection that rate, so that they show only the part's age.
