# Behind a starved relay, an unwatched personal server kept a retracted text for 40 to 55 s

- **Found by:** [`starved-relays.toml`](../late-host.md#what-is-left-a-relay-that-is-itself-starved).
- **Cause:** A view gave up its bodies only after it was told `#late`. A starved relay seldom got to say that. Each move to another relay also began the count anew.
- **First fix:** A view that nobody watches gives up its bodies after 26 s without a confirmed head, across all connections, unless its server is silent or reports an outage.
- **Tests:** `servers_that_talk_and_hold_a_retraction_back_without_a_word_keep_no_text_alive`, and `texts_outlast_an_outage_a_dead_line_and_time_offline` for the other side.
- **The load tool** now counts such a view as having erased the text, from the moment that it gives up its bodies until it is fresh again.

## The first count

Three runs with that fix had a slowest erasure of 49.6, 30.0 and 39.5 s. The first was an optimised build, and the others the tests' build. Each relay's sending threads ran for 14 s and waited for 170.
For the last two we listed every sample of over 30 s, of 4,307 in all:

| Late samples | What they were |
|---|---|
| 42 | Groups that were set aside. Those hold no text, but the tool times their summaries too. A member's own retraction on another device would be as late. |
| 8 | Views that were not set aside, and took 30 to 39 s. Two of them gave up their bodies, but too late. |

## Which exemption spares them

[A patch](../experiments/late-host/count-exemptions.patch), for the code before the second fix, has each timed view note why its time was not counted, and prints those notes for every sample of over 30 s.
These four runs were in the tests' build, on four cores of a crowded machine, and before the second fix. The first three hardly showed the fault, so the fourth starved the relays by force.

| Relays | Slowest erasure, everyday and of all, s | Late samples | Set aside by 30 s | Others |
|---|---|---|---|---|
| As the workload has them | 29.8, 30.8 | 35 | 35 | 0 |
| At `nice` 8 | 24.4, 30.8 | 3 | 3 | 0 |
| At `nice` 16 | 21.6, 26.4 | 0 | 0 | 0 |
| Both on one core, with six busy loops | 32.7, 38.4 | 334 | 328 | 6 |

**The 366 that were set aside are the tool's way of measuring.** Such a view has dropped its texts, but the tool times it until a summary covers the retraction. That is a true measure of late news, and the check was left as it is.

**The other six were of three views, and were spared by a fourth exemption: time without a connection.** All three servers had just come back online, and each waited about 5 s or more for a greeting. The tool counts from the return, and the client from the greeting.
None had counted over 14 s at its last note. Of the three ways that we had suspected:

| Suspect | In those three views |
|---|---|
| A silence of over 10 s passes for a dead line. | Not seen. It spared 5.5 s of a view that was then set aside. |
| `unconfirmed` without `#late` passes for an outage. | It spared 5.7 s of one, just after the leader was killed. So that outage may have been real. |
| A view for which a caller waits counts as watched. | Not seen. The tool's servers never ask in that way, but a real one does whenever it lists its groups. |

The eight earlier samples had no notes, so their cause is not proved. The tool's views let go of their bodies to save memory, so the notes cannot say whether a real one would have held the text.

## The second fix

An exemption must not hold where the client knows better. Two did, and each could keep a text for ever:

- A question to the host stayed open until the view was fresh, and counted as a look all that time. Now only a look does. The test is `a_question_that_is_never_answered_keeps_no_text_alive`.
- A report of an outage was believed even after the host had confirmed entries that the view lacked. The test is `a_server_that_has_confirmed_news_cannot_plead_an_outage_for_keeping_it_back`.

Both tests failed without the fix. It would probably have changed none of the samples above, and the workload was not run with it.

## What the second fix left

**The workload can still miss its check, and no client can keep that limit and also read offline.** Take two pasts. In one, a relay is starved for a minute while the host saves a retraction. In the other, the line is dead or the host has no majority for that minute, and nothing is retracted.
The client gets the same bytes in both: no greeting, or silence, or `unconfirmed`. It must erase in the first and keep in the second. The host's signature on an outage would not help, since a dead host signs nothing.
Hearth keeps the texts and marks the view stale, and [the guarantees](../../docs/guarantees.md#what-no-system-can-fix) now say so. A [reviewer](../changed-tests.md#a-review-of-the-other-changes-from-84bb8037-to-b95553be) found that it holds only for a client that hears from no server.

| Option | Why it was not taken |
|---|---|
| Count time without a connection. | Every server that is offline for 26 s would lose its texts. |
| Count it once a greeting comes. | Every return would drop all texts before the first poll could confirm them, and the greeting can itself take over 30 s. |
| Believe only `#cutOff` and `#unserved`, and never `unconfirmed`. | A polled group hears those only after a ping or a probe, and probes grow up to 64 s apart. A real outage could then cost the texts. Servers could say it with each poll, which would narrow the gap and not close it. |

**A search index does not give up its words with the view's texts.** It erases a post only when the retraction arrives. This was read from the code, and the load tool's servers have no index. It has [since been fixed](index-kept-doubted-words.md).

A relay that falsely reports an outage is left for another, as before. The text stays until that move has worked, and the view is marked stale.

## The third fix

That argument was wrong in one place: the client need not go by the server's bytes alone. A starved relay's kernel still accepts a connection, and a dead line does not. And the burden of proof was the wrong way round, since silence and a failed poll each passed for an outage.

**Time now counts unless there is evidence of being offline, or of an outage.**

| Before | Now |
|---|---|
| A silence counted for its first 10 s. | The client knocks after 8 s, and the silence counts for as long as knocks are accepted. |
| A wait for a greeting did not count. | It counts from a second after the connection was accepted. A hotel's portal fails sooner. |
| `unconfirmed`, `Unavailable`, or the client's own timeout while it was dialling, set the count back. | Only `#cutOff`, `#unserved` and a definite refusal do. A server now sends the first two with its answer to a poll. |
| `#late` had a rule of its own, of 20.5 to 25.5 s. | It is gone. |

The three tests named `servers_too_starved_to_...` failed without it, and so did `an_outage_is_reported_to_a_client_that_only_polls`. [Full relays](../full-relays.md) has the runs.

**It costs the texts of unwatched groups in some real outages:** when every server is frozen, when a proxy or relay holds connections for a host that is gone, or when one shard has halted while its nodes hear each other. They come back with the first look after the outage.

## What is left

A client that reaches no machine keeps its texts, and so does one whose server says that it is cut off. A relay whose network drops every new connection looks like the first. A view that somebody is looking at keeps its texts too, and is marked stale.
