# Rejected reactions stopped a host after a raid was banned

- **Found by** a model testing faults that last.
- **Showed as** a retraction in another group that took 38 s, after one member sent 311 KiB of reactions that were rejected.
- **Cause.** To see whether a post had room, each `react` copied every hidden giver's row and walked them all again for each reaction. Showing the post did the same.
- **Fix.** Under version 4 of the rules, room is judged from the post's own mark, and no hidden member's row is read.
  A reactors page takes 65,536 rows. Earlier versions keep their verdicts, and they and showing walk the rows once.
- **Tests.** `the_room_for_a_reaction_is_judged_without_the_rows_of_a_raid` and `a_reactors_page_has_a_bounded_number_of_rows`, in `hearth-core/tests/rules/reactions.rs`.
- **Cost.** A reaction whose 32 listed givers are all hidden may take no room though it shows. A further one is then saved, and the post shows the 32 with the most givers.
  While 32 others take room, nobody can add to it.
- **What lost.** An exact count that is cached beside the page needs no new rule, but an owner could void it with every ban and unban. A first fix still looked up each hidden
  member for the reaction that was being given. With 3,900 raiders, a flood of that reaction held up a retraction for 7 s in a debug build.
- **Still so.** `clearReaction`, and each showing of a raided post, walk that post's rows once.
