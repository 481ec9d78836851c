# Review of the tests that changed since 0.3.0

A reviewer who wrote none of these changes read the diff from 177a3317 to 2392530b. The verdicts come from reading, and the changed tests were not run.
No test was deleted without a replacement or newly ignored, and no seed, deadline or numeric limit of an existing test was changed. Three tests are somewhat weaker.

| Test | What changed | Verdict |
|---|---|---|
| `following.rs`, the two tests of a backup that mends itself | They restore with `--trial`, since a real restore now refuses beside running nodes. | **Weaker.** A trial skips the checks of the record of directives and of keys, and neither test makes a real restore any more. The check that a failed restore writes nothing is gone too. Each should end by stopping the nodes and making a real restore. |
| `offline/order.rs`, `behind_a_lost_conflict` | It abandons the edit that shuts the group, in place of running the plain `group set --public false --about`. | **Weaker.** The assertions stay, but they no longer cover what that command sends from a view that is behind. A leak passed through this gap, and its fix (69402467) has only a test of the edit's fields. A case with the plain command should be added. |
| `vigil.rs`, `a_silent_upstream_is_left_only_…` | Five tests replace it, since shunning is gone. | **Slightly weaker** in two points, and wider otherwise. None asserts that a read stays with a sound upstream, or that a read which already waits moves once the other upstream recovers. |
| `hosting/page.rs`, for the story `nightly-copy-overwrites-host-key` | It runs the page's own lines, and adds `group confirm`. | As strict for that bug. It founds the second community, copies again, restores, and demands the text. It also demands the refusal to found, and a second restore. Unlike the story, it has the author sign in first, and waits 90 s rather than 30 s. Neither could hide an overwritten key. |
| `hosting/losses.rs`, `restore_whole_machine` | The owner confirms the group after both restores. | As strict. The new rule requires that step, and the assertions stay. |
| `custody.rs`, the replica that cannot read an item | It holds the machine back by memory, and no longer by a hung checkpoint. | As strict. The old wait no longer exists. It still damages an unapplied item, and demands one life and one snapshot. |
| The simulator | A slow disk now slows the machine's syncs too, and a parked shard's tasks wait. | As strict. The faults are harsher and the oracle is the same, though an old seed may now give another schedule. |
| `offline.rs`, the queued rename | An ambiguous name must be refused, and the edits go by id. | As strict. The final assertions stay. |
| `ownership.rs`, the new device | `retract-all --everywhere` must now succeed, where it had to fail. | Stricter. The refusal that remains, for a host that cannot list groups, has lost its test. |
| `home_backups.rs` | The mover has a standing post too, and two tests gain checks. | As strict, or stricter. |
| `proofs.rs` | The old nodes stop before a real restore. | As strict. Every question is still asked and checked. |
| `rehearsing.rs` | A trial's authority now needs `--without-orders`. | Stricter. The suspension must still hold. |
| `unvouched.rs` | Two expected failures became plain tests. | Stricter. |
| `rules/losses.rs` | The model host follows the real one's new calls, and attests only what that does. | As strict. |
| `mending.rs` | One test makes its folder first, and another also runs with crashes. | As strict, and stricter. |
| `upstream/mod.rs`, two tests | They use "given up" for "shunned". | As strict. The times and the order stay. |
| `transit.rs` | It no longer asserts the result of `erase`, which now has none. | As strict for its subject, which is the accounting of room. |
| The server tests' `reader.rs` | It passes over the new `#barred` message. | As strict for all earlier messages. |
| `sessions.test.js` | The spy ignores the removal of a stored value. | As strict. A removal carries no token, and any stored value still fails. |
| `hosting.test.js`, `hosting/community.rs` | The host has its own state folder, which is cleared before a second founding. | As strict. |
| `differential` | It adds the rules of version 7. | Stricter. No earlier fingerprint changed. |
| `disasters`, `running`, `upgrading`, `upgrade_command`, `formats/orders`, `sifting` | The format numbers rose by one. | As strict. |
| The store's, journal's, index's and results' unit tests, `hung_texts.rs`, `hosting/mod.rs`, `lodging.py`, `.ci/layers.toml` | They follow renamed calls, share their set-up, or list a new module. | As strict. |

The three weaker ones were then made stricter, which no second reviewer has checked. `following.rs` makes a real restore again, which must write nothing and be stopped only by the running nodes.
The kept story `blind-shutting-lets-post-reach-walk-ins` runs the plain command, and `vigil.rs` has a test of both points.

`private_channels::it_stays_sealed_when_the_operator_ends_its_groups_seal_and_waives_nobody` failed in CI, since its holder can now prove the lost taking, which keeps the whole group sealed. Its holder is now away during the taking, and its assertions stay. A second test has the holder who saw it.
