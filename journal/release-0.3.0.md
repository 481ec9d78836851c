# Checking 0.3.0 before its release

## Default arms on `Action`

The product had 62 matches on `Action` with a `_` arm. A new kind of edit went through all of them unnoticed, and this release has new kinds.

| Option | Outcome |
|---|---|
| List all 41 kinds in each | About 2,000 more lines, most of them where only one kind matters. Used only where the match decides something for every kind. |
| A few methods that list the kinds once | Chosen where several places ask the same. `Action::own` is new, and `Exclusion::of` and `Restriction::of` each replace a second list. |
| `let ... else` or `matches!` | Chosen where the code looks for one or two kinds. |
| Macros for families of kinds | Not built. A kind that joins a family would pass through every match again. |
| Clippy's `wildcard_enum_match_arm` | It cannot be limited to one type. `.ci/default_arms.py` does that from the source's layout. |

The check lets an arm hand the action on to code that knows every kind. It does not look at a match on a pair, such as an action and its effect, or at tests, the simulator and the load tool.

Each arm was read for a kind that it took wrongly, and the product had none. The load tool's model did not know that a private channel depends on its role, or a reason on its ban.

## Code that served only older programs

A search for each removed name found one use left: the client answered `getWitnessed` itself for a host that it would have refused anyway. That is gone.
`Hello::knows` and `Hello::keeps_order` stay, since a relay asks them of its upstream.

## What the five releases stored

`crates/hearth/tests/stored` already had a folder for each release, and the `formats` tests pass. Those are of one node, with no old program beside them.
[`upgrade.py`](../packaging/try/upgrade.py) covers the rest, with a debug build of each release. It is not in CI, since each takes minutes to build.

The release runs three nodes until their logs are compacted, a relay, a following backup if it has one, and three personal servers, of which two are one member's devices.
A public and a private group each have hundreds of posts, a file, revisions, a retraction, a hidden post, a reply, a reaction and a pin. The two devices have 81 queued edits. The script then takes the changelog's steps.

All of this held from c46a7bf, 56c5a26, 981eb36, 1f6e2472 and 9996345b. The new program was a debug build of 3badab6b, which has the released code. It had also held with c40430e2, for the first four before that commit's last rebase.

- With no author online, each node and the relay give the same numbers, roots, posts and file.
- The release's exports of both groups pass an audit with the same roots, and its export of a member's records is imported whole.
- The release's personal server still posts, reads and retracts, through the upgraded relay.
- The upgraded personal servers show all old posts, and their queues are saved once and in order.
- The old groups take a private channel and a report, and can be searched. No upgraded process has logged an error.
- The release's backup file restores to the public group's roots, and so does its following backup. Once the members are online, both groups have all their texts, and the edits that came after the backup.

It found no fault in the product. Its first version wrongly expected `account recover` to exit with 0 while offline. One run for 981eb36 was stopped from outside while the old program was still filling the host.
It does not try TLS, a proxy, or an upgrade during a seal. The stored folders `after-a-loss` cover the last.

`tests/stored` has no folder for 0.3.0. It must be written by the released commit, as [Formats](../docs/formats.md#changing-one) says, before the next change of format.

## Installing

| Way | Commit | Outcome |
|---|---|---|
| The README's `cargo run --release -- dev`, in a fresh clone | c40430e2 | The main job ran, and the clone stayed clean. |
| `cargo install --locked --git`, with the clone and cargo's checkout then deleted | 3f70ed89 | `packaging/try/dev.sh` passed. |
| The Debian package of a debug program, in a new Debian under systemd | c40430e2 before its last rebase | `packaging/try/deb.sh` passed, with all five units. |
