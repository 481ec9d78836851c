# A saved reaction came back void, since its post was full again

**Found by** a model testing disasters on real processes. A post had all 32 of its reactions in the backup. The owner had cleared them since, and a member had given a new one.
If that member was back first, her reaction was saved void, and never showed again. Pins, pinned lists, invites and display names had the same fault.

**The cause:** a returning edit was checked for room by the usual rule, and any rejection of such an edit becomes a void entry.

**The fix:** from version 6 of the rules, a returning edit may go past a limit. Pages must stay bounded, so at twice the limit, or 1,000 past it, the edit waits until there is room.

**Tests:** the rules' `room.rs`, which also shows that version 5 replays as it did.

**What we did not choose.** Always waiting would hold an edit for as long as a moderator is away. It can also hang: a pin waits for room, and the unpinning that had freed that room waits behind it.

**Cost:** after a loss, a list or a post can hold more than its limit, and takes nothing new until it is below that.

**What is left.** A returning channel, role, member or post is still void if its group has used up all the numbers for those. Nothing frees a number, so that takes new edits after a seal was ended early.
