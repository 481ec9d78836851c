# A node that reached only a slow leader reported nothing as saved

- **Found by** a model testing slow lines, once. It was repeated with a follower that is cut off from the third node, and 3 s from its leader each way.
- **How it showed:** posts were answered in 6 s for about 20 s. After that, each was told to retry after 5 s. It was the same at 1 s each way if the leader was as far from both followers.
- **Cause:** a node waited 5 s for a batch's answers, and 20 s only while its links were strained. A line that stays slow stops counting as strained, so every answer then came just after its batch was given up.
- **Fix:** a batch that has been proposed gets four of the node's measured round trips on top, up to 20 s in all.
- **Test:** `a_node_that_reaches_only_a_slow_leader_still_gives_verdicts`. On real processes, both cases then saved 7 posts of 7, where they had saved 4.
- **Cost:** a node with a slow line to any peer is later to tell its clients to try elsewhere, if a leader stays and does not answer.
