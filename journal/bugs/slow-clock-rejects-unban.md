# A slow clock got an unban rejected after a disaster

**Found by** a model reading the protocol's pages.

**How it showed.** Someone was banned under a seal. A moderator whose clock was behind later unbanned them, and got `conflict`.

**Cause.** An edit with no proof may be the copy of a lost one, so it may not lift what was set after it was written. Only its `created` says when that was, and a personal server took that from its own clock.

**Fix.** Once the host has had a loss, a personal server dates no edit earlier than the host's clock. It knows that to a second from the greeting.

**Test.** `a_slow_clock_does_not_get_a_later_unban_rejected`, on real processes. It replaces an expected failure of the rules alone, which no rule could have met: there the host got the same bytes as for an old unban that the ban had answered.

**Cost.** None that we know of.

**Left.** The rules still compare times where an edit has no proof. A lost unban that nobody can prove lifts a later ban, if its author's clock was ahead by more than the time between them.
A server whose own clock is behind the leader's passes that error on. Signing the epoch into each edit would end both, but no released peer or relay can decode an edit with a new field.
