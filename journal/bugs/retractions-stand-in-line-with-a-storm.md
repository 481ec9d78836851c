# On nodes of one core, retractions stood in line with a storm of clients

- **Found by** a run of `one-core-day` at `05348bcc`, seed 784006. It broke the fourth promise: 331 retractions were hidden up to 212 s after their acknowledgment. Verdicts fell to 3,000 a second, and 1.7 million edits had none at the end.
  The machine's host stole 2,599 s in that run, though little of it from the nodes.
- **Where they waited.** A copy of 110 s was profiled, in which hiding took up to 26 s.
  - The nodes were 87% busy before the storm. In it, their one thread for tasks got 0.3 of a core. It served 270,000 pings, 14,000 handshakes whose callers had gone, and 108,000 edits that were sent again on new connections.
  - A round of those tasks took seconds. The nodes' own counts, which were a task among them, came only every two or three seconds.
  - The relays were nearly idle. From second 22 to 45 one of them sent almost no frames, and then 1.5 GB in two seconds. They gave up 307 probes, shunned nodes 59 times and lost 21 links.
- **Cause.** Clients, feeds, relays' links, the lease on revocations and every new caller were tasks in one line. So a long line did three things.
  1. Relays took their nodes for silent, and moved their feeds to others that were no better.
  2. A relay that had lost a link needed about five rounds of the line for a new one, and gave up sooner.
  3. Clients' pings went unanswered, so they dialled other nodes, which lengthened the lines there. Meanwhile returning servers were still let in, since their credit knows how late the replicas are, and not how long this line is.
- **Fix.** Nothing but connected clients stands in the clients' line.
  - They have threads of their own. The node's own tasks, its feeds and its relays stay on the main ones.
  - The listener has its own too. A connection leaves them with its first message, which shows whether it is a relay's. Its socket is then watched by the threads that it has moved to.
  - A handshake for which nobody waits first passes through the clients' line, 16 at a time for each thread. So a storm comes in only as fast as that line is served.
- **Tests.** Those in `tests/server/crowded_out.rs` stop the clients' threads altogether. A relay that starts only then must connect over TLS, and carry a private group's retraction from its writer to a reader.
  `a_socket_is_watched_by_the_threads_that_read_it` covers the socket. With each of the four parts taken out in turn, one of these tests failed.

## Measured

Each column is one run of a shortened copy with seed 784011, from the storm's start at second 20 until second 60. The leader is killed at second 40. A median is that of the forty seconds' figures.
The first run had 24 cores and a million entries of history. The other two had 100,000, and ran at the same time on twelve cores each, beside builds.

| | Before | Only feeds and relays on their own threads | The whole fix |
|---|---|---|---|
| The hot group's feed at a relay, furthest behind in samples a second apart | Not traced | 51 ms | 146 ms |
| Its slowest retraction, from acknowledgment until hidden | 25.2 s | 2.3 s | 6.3 s |
| Its verdicts: median, p99 | 1.4, 9.2 s | 3.0, 24.1 s | 0.27, 0.72 s |
| Other groups' slowest verdict | 12.2 s | 13.9 s | At least one had none |
| Probes that relays gave up, and times that they shunned a node | 307, 59 | 20, 31 | 7, 3 |
| Clients' dials for silence | 10,933 | 9,316 | 3,358 |
| Handshakes whose callers had gone | 13,904 | 14,611 | 5,480 |
| Verdicts | 260,888 | 191,560 | 238,710 |

- The load tool's readers lagged in the last two runs. Before the storm, hiding already took up to 3.1 and 6.3 s in them, with feeds at most 130 ms behind. Hiding also counts from the acknowledgment, which came seconds later in the second.
- From second 66, builds took the cores of both, and neither gave verdicts after that. An edit that was still waiting then has none.
- The second column shows what threads for feeds gain by themselves. We did not measure the listener's threads apart from the limit on handshakes, nor what the move costs on a node with cores to spare.

## The whole day

One run of `one-core-day` with the failing run's seed, **but a tenth of its history**, on 24 cores beside builds. It had the fix on top of `3f70ed89`. Every promise held, every edit had its verdict, and 5 of 15 checks passed.

| | At `05348bcc` | With the fix |
|---|---|---|
| Slowest retraction: the hot group's, the storm's | 198 to 212 s | 0.6, 2.7 s |
| Edits with no verdict | 1,723,042 | None |
| Verdicts a second, from the kill until second 260 | 3,073 | 10,248 |
| The storm's drain (limit 240 s) | Never | 265 s |
| The hot group's verdicts: median, p99 | 1.3, 121 s | 0.07, 4.2 s |
| Slowest live verdict | None came | 15.3 s |
| Bodies asked for | 828,261 | 18,634 |

## What is left

**Clients still move from node to node in a loop, until the killed node is back.** From second 20 to 60 of that run they made 32,881 dials for silence, and moved 16,816 times. That is three times the dials of the profiled copy, and ten times those of the last column above.
Only 145,859 verdicts came in those seconds, and the hot group's median was 1.6 s. We believe that a quick greeting now wins the race against a late pong, so that clients move where they used to stay.
The next step is to say `swamped` in the greeting while the clients' line is long, and to have such a client stay.
