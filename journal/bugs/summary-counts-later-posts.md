# A summary that ended early counted later posts

**Found by** a wider outside checker, in [seeds 181004, 181005 and 183706](../checking.md).

**Cause.** A digest kept one count for each channel, the newest. A summary ends before the digest's head when it is full, when another caller has filled the same stretch further,
or when its reader's access is known only up to some entry. In that last case the count told of posts that the reader had not been cleared for.

| Option | Cost |
|---|---|
| Leave the counts out of a summary that ends early | None, but a reader that is always behind gets no counts. |
| Read the log again up to `last` | Up to 16,384 entries for each such summary, and a relay has no log. |
| **Keep each channel's posts as a bitmap of their numbers** | At most two bytes for each post. A summary that reaches the head still reads one number for each channel. |

A feed used to forget only by its number of items, so a group of nothing but posts was remembered for ever, at no cost. It now also forgets entries whose posts would take more memory than its items:
393,216 while anyone takes summaries, and 12,288 otherwise. A signed summary covers such a gap as it does any other.

**Unread counts** were not wrong before, since a client keeps the highest count that it has had and each was true of some entry. They cannot fall short now, since the next summary begins at `last`.

**Test.** `read::digest::tests::a_summary_that_ends_early_counts_no_later_post`.
