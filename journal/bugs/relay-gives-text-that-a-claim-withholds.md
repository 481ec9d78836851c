# A relay gave a text that a claim had withheld

- **Found by** a model that tested relays on real processes. After a seal had ended, a moderator claimed a lost ban. Forty seconds later a relay gave the banned member a text that the nodes withheld.
- **Cause.** `Withdrawal::by` listed the seal's steps that take texts back, and lacked `claimed`. A node's own feed had the same hole for as long as it kept the frame.
- **Fix.** Every step that can change a seal takes all texts out of a feed. Only a door then says which may be given.
- **Test.** `a_claim_takes_the_texts_that_it_withholds_out_of_every_feed`.
- **Cost.** Readers who are behind such a step fetch the earlier texts by calls.
