# A move or a clean stop lost texts that had come behind their entries

- **Found by** a model testing the operator's tools.
- **How it showed.** With one replica and no fault, a drain lost the long texts of the last second or two: about 45 of 4,500 with a lag of 0.2 s on the bulk links, and up to 9 with none. A clean stop of all replicas lost such texts too.
- **Cause.** A long text can arrive after its entry, and then waits in memory for up to 2 s. Nothing that ended a replica's duty took account of that.

| Gap | Fix |
|---|---|
| A lender may not answer reads, so it could not check a late text, and dropped it. | A text on its way into the cache is checked against any state that has been confirmed, and not replaced or given up since. |
| A lender lent only from its shelves. | It lends what waits too. A text leaves the waiting room only once it is on the shelf. |
| The text could still be on the link. | A lender makes a round trip on each bulk link before the borrowing begins. |
| A run that was decided after the move had sent its text only to the old replica. | A saved run's texts are sent again if its shard's placement has changed meanwhile. |
| A stop, or a pause of over 6 s, dropped what waited. | What has a verdict is cached first. |

- **Wrong guess.** The tester and the fixer both blamed the second gap. With all but the first closed, the story lost as many texts as before.
- **Tests** in `server/inheriting.rs`: `a_lender_caches_a_text_that_comes_behind_its_entry`, `texts_that_came_behind_their_entries_move_with_a_lone_replica` and `a_text_that_came_behind_its_entry_outlasts_a_stop`.
  The round trip, the second sending and the pause have no test of their own. The tester's story lost none of 56,000 texts in four runs.
- **Cost.** A move takes one more round trip for each shard and lender. Each run with a text looks up its shard's placement twice, on the path of every post.
- **Left.** A node that is killed still loses what waits, and [a stop](stop-drops-text-in-flight.md) what is on a link. A move loses it if the sender's bulk link is down, or [its catalog lags](low-node-ships-to-old.md).
