# A relay in a storm's first seconds

## The problem

In `half-on-two-cores` each relay used all of its two cores for the storm's first 6 to 12 seconds. Every connection is a task in one queue, so everything waited alike.
Only in those seconds did newcomers take over a second, and nearly all of the 3,000 to 7,000 dials for a silent server were made then.

## The change

Polls, and readers whom nobody waits for, already waited for a round. They are now woken 16 at a time, once in each pass over the runtime's queue (`feed/release.rs`).
A pass's signatures are checked after that wait, and those of a `#hold` not at all, since the node checks each offer that it uses.
