# Someone who came back with their phrase after a restore could not find their group by name

- **Found by** CI, once, in `hosting::losses::a_whole_machine_comes_back_from_the_copies_that_the_manual_names`. It was a real stall.
- **How it showed.** `read GROUP` said for 90 s that the member had no group of that name.
- **Cause.** The host refuses a new key until its member has vouched for it, and that refusal gives no standing. After the vouching, the server asked again by renewing the group's subscription, which on a shared server has another member's pass. Usually the fetch of the member's posts came up to half a second later, and asked in passing. When that came before the vouching, nothing asked until the group was opened by its id. A group with no known standing also did not count among those that a name might mean.
- **Fix.** Each round for a member whom a group refuses after a loss ends with an inquiry under their own pass. A name is looked for in such groups too.
- **Test.** `hosting::page::someone_whose_word_for_the_servers_key_comes_after_their_posts_reads_their_group` forces that order. The old program failed it as it had failed in CI.
- **Cost.** One more call in each such round.
