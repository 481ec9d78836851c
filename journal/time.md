# Time

## The problem

A shard's time was the running maximum of its leaders' clocks. We ran one node a year fast for one post, and put it right. New posts were
then dated a year ahead, a new invite was invalid, a timeout of an hour did nothing, and a slow mode of two seconds never ended. A backup
kept all of that.

The options below were weighed by argument. Only the chosen ones were built, so there are no figures to compare.

## Keeping one clock from moving the time

| Option | Against it |
|---|---|
| A node whose clock disagrees stops, or does not lead | With one node away, the other two cannot tell which is wrong, so writes stop. |
| Limit each step forward | An idle shard takes a long step honestly. |
| Followers refuse a stamp that is far from their clocks | It puts clocks into Raft's acceptance, and refuses writes. |
| Ask for the clocks with each batch | A round trip on the write path. |
| **Every packet carries its sender's clock** | About 6 bytes a packet. |

Votes are packets, so a new leader knows a majority's clocks before its first proposal.

The first idea was one number, the median. With one node of three away there are two clocks and no median. Taking the lower lets a slow clock
stop the shard's time, and taking the higher is the old fault. The shard's own time tells them apart, but the consensus thread would need the
machine's lock to read it. So a command carries two bounds, and the machine chooses.

## Going back

An audit must still refuse a time that falls unannounced, and readers of 0.1.0 cannot decode an effect that they do not know.

| Option | Against it |
|---|---|
| An operator's command | Nobody knows to run it: the symptoms look like other faults. |
| Keep the time ahead for good, and subtract an offset | Every reader must learn the offset, and old ones show wrong dates for ever. |
| A new effect | An old reader sticks at that frame. |
| A flag on the next entry | A post is in its channel's section, and may not touch the pages that every reader holds. |
| Reset all of a shard's groups at once | It would give numbers in a group that is halted or suspended. |
| **Entries with old effects and a reserved id, before the group's next edit** | An old reader lists a moved invite twice until its next check. |

A timeout lives in one of up to thousands of member pages, and has no record of when it was set. The audit log has both, in order of time, so
a reset reads it backwards and stops at the first act from before the leap. Its cost follows what was done while the time was ahead.

Moving every end back by the size of the fall was the first plan, and is wrong. It ends a week's invite that was made the day before the leap.
It also ends what was made during the leap by a personal server with a right clock. We first left alone every end that was earlier than its own entry's
time. But an end that a fast clock reckoned can be that too, if its edit arrived late, and it would then have come back for a year. Now an
end stays if it is nearer to the right time than to its entry's.

An unaided reset opens a new fault: a lone replica that starts with its clock in 1970 would go back there, and leap forward when it is put
right, which ends every timeout and invite. So the author of the edit at hand is a second witness. They can only hold a reset back, never cause
one, and any other member's edit lets it through.

## The other uses of a wall clock

| Use | The harm | Now |
|---|---|---|
| The greeting | A personal server of 0.1.0 reckons an invite's end from it, so one fast node made invites that lasted a year. | A majority's time. A node greets nobody until its peers have had their chance to speak. |
| Passes | A wrong node or relay refused the others' challenges, and its own were good again a year later. | The same, and a relay takes its upstreams' time. |
| An epoch's number | A later restore of an older backup gets a lower one, which readers refuse. | A majority's time, also at the founding after a restore. |
| A signing key's serial | The same, from the operator's machine | Unchanged. There is no second clock, and a restore also counts on from the key in the authority's folder. |

The first test of a restore failed here. Before a cluster is founded it has no catalog, so a fast node greeted with its own time, and a personal
server kept that. Such a node now goes by every peer that it has heard.

## Tried with the real release

Three nodes of 0.1.0 ran a year ahead, took a post, an invite and a timeout of an hour, and were then upgraded with right clocks. Both personal
servers stayed at 0.1.0. The next post brought a reset of three entries, which `hearth follow` printed. The timeout had 3,597 seconds left, slow
mode and a new invite worked, and the audit passed.
