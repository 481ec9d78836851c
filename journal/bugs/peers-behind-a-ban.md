# Peers passed a private text to a banned member

- **Found by:** a model testing the order of edits and peers.
- **How it showed:** A carrier who had been offline since the group was public handed a later post to a member who was banned by then. And a member whose ban came back as
  `no_change` gave the banned peer her next post.
- **Cause:** A carrier goes by its own view, in which anyone who is listed in a public group may have everything. And only pending and saved bans counted as unseen.
- **Fix:** A taker says if it takes the group for public, and is then given no edit with a text by a server that knows better. A rejected ban or removal counts until the
  view has the entry that caused the rejection.
- **Test:** The tests of `behind_peers`.
- **Cost:** Such a post waits until the carrier has caught up, or its author connects. A carrier of an earlier release does not say what it believes.
- **What failed:** The first fix gave the edit without its text, which was then saved blank while its author was away. It also counted a rejected ban for ever, so one
  double ban kept a member's posts from that peer for good. A model that tested the fix found both.
  The second also held back a post from before a pending change to private, which waited for that post, so a carrier got neither saved. The next tester found that
  (`post-before-private-blocks-carrier`). The third counted only a saved change, and so let a text go when a full disk had kept the verdict
  from being written (`unwritten-verdict-frees-text`, which only that tester's script shows). Now a pending change counts for the texts that were written after it.
  Holding the whole edit back also kept it from a carrier whose view was public because the host had lost the change, which
  `returning::a_carrier_takes_no_text_from_an_author_who_has_yet_to_hear_of_the_loss` caught. A taker in a newer epoch gets the edit without its text.

## The check went by a cached mark and by clocks

- **Found by:** a model that reviewed the last fix, from the code.
- **Cause:** The giver judged an edit by the mark in an offer that lasts a whole turn, though a sync or an import can bring the text meanwhile. It compared the times in two ids, which may come from two clocks.
  And it asked whether the group was public before it read how far the view had got, so a change to private could slip between the two.
- **Fix:** Texts are judged after they are read. One goes ahead of a pending change to private only if the outbox's order has both, and the text first. The change is looked for before the view is.
  A sync between paired devices brings verdicts before new edits, so a text that was written after a change was saved does not arrive while that seems pending.
- **Tests:** `behind_peers::nor_one_that_reaches_the_giver_while_they_talk`, and the test before it, for the full disk. The two races and the order of a sync have no test.
- **Cost:** While the member's change to private is pending, other members' texts are not passed on to a peer who takes the group for public.
