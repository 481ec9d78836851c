# A network that nobody watches

[A quarter of the network collapsed](real-packets.md#a-quarter-of-the-network-at-8afa47d4) before its storm. This page has the causes, and the rule that removed each.

## A write is no look

A write counted as 15 s of looking, so a member who kept writing kept a busy group open. Now a write asks only for what it lacks. If a summary has said that the channels have changed,
that is the signed core, and the group stays aside. The write goes on only once the core is as new as that change and a poll is as recent as a fresh view, so a name cannot lead to an older channel than a view would allow.
A revision whose lookup is late no longer opens the group either.

Commands that must read the group still count as looking: changes to its settings, and a post to a channel that seems closed or unknown.

**A review found that this rule and patience together gave a wrong answer.** It froze a personal server's relay, gave a channel's name to a new one, and posted by that name ten seconds later.
The group was not yet overdue, so the post waited its three seconds in vain, and went to the old channel in two runs of three. A write that waits for a stale group is now owed progress, as an edit is.
The post then took 0.3 s, and was right in three of three. By reading, the review also found that a summary could inherit a follow's access along with a pass that was then dropped as malformed, so no ban would have ended it. That was fixed before it landed.
