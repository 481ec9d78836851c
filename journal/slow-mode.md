# Slow mode and the limit on joins

## The problem

Both limit a rate, and the only clock that the rules have is the time of admission. A member who wrote ten posts over an hour offline delivers
them in one second. Rejecting nine would punish them for a bad connection.

## Options

These were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Judge by the edits' own creation times | A spammer writes any time that they like. |
| Reject, and let the personal server send a new edit later | Each try stores a verdict for good, and replies that named the old id are lost. For joins, a raid would fill the table of verdicts. |
| Queue the edit on the replicas | State without a bound, and a body that is held for an edit with no verdict. |
| Pace at the gate, before the log | Each node would count for itself, and a replay could not check it. |
| Answer `retry` with the time left | Chosen. |

## What we chose

A retry stores nothing and was already how an edit waits for another, so the backlog stays in its author's outbox. The check comes last, so a
post that will be rejected hears that at once.

A member's last turn in each slow channel is in their author row, which a run has loaded anyway. It is not in a page, because a post is in its
channel's section of a frame and must not touch a page that every reader keeps. It is still a function of the log, so an audit decides the same.

The door keeps the times of the last minute's joins in the core. A counter that resets each minute is smaller, but lets in twice the limit
across the boundary.

## What had to change in the outbox

The outbox halted a whole queue on any retry but `waiting`, and chained each new edit behind the last. With a slow mode of an hour, a second post
would have frozen its author's reactions and their posts in other channels. A slow post now parks alone, and new edits do not chain behind it.

## What it costs an ordinary post

Two more fields of a channel that the rules had already found. We ran `cargo run --release -p hearth-replica --example apply -- --edits 1500000`
on the commits just before and after all the new moderation rules, five times each in turn, on a shared 32-core VM. Applying took 2.10 µs an
edit before (1.87 to 2.25) and 1.91 after (1.63 to 1.99). The ranges overlap, so this shows no slowdown, and no gain either.
