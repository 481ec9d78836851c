# When bytes bound a relay

## The problem

The roofline said that bytes are cheap and sends are dear: 50 Gbit/s should take under three of the relays' six cores. So the slow drain looked like the fault of the pace, or of the load tool.
That is so on Zen 5. But the worst day is also timed on an EPYC without AVX-512, and there, even after [the tool's share](tool-share.md) was cut, readers fell 2 to 3 s behind as the storm began, and stayed behind for ten seconds or more.

**How the figures were taken.** `experiments/bytes/storm-begins.toml` is the worst day at full size, cut to 26 s, with the storm at 8 s. `experiments/bytes/switches.patch` has the switches and the counters. Each figure is from one run on 32 quiet cores.

| A relay's send | Fixed | For each KB | The most that six cores sent |
|---|---|---|---|
| Zen 5 | about 11 µs | 0.36 µs | 50 Gbit/s, with time left |
| Without AVX-512 | about 9 µs | 1.0 µs | 29 to 34 Gbit/s |

Calm takes 21.5 Gbit/s. The storm's first four seconds add about 9,400 retractions to the hot group, which its pace does not hold.

## What did not help

On the slower machine. The third row and those below it include the second, and the last three include the third.

| Switch | A calm send, µs | Visible p99 in the storm, ms |
|---|---|---|
| None | 21.0 | 3,109 |
| Lateness counts by degree; frames grow to twice their length, not five times; a quarter less backlog | 22.6 | 2,028 |
| Walkers rest a tenth, not a quarter; connections' threads go before them | 20.9 | 2,458 |
| Each party stays with one walker, which is pinned | 19.8 | 1,841 |
| The relay's heap in huge pages, touched beforehand | 22.4 | 1,987 |
| That, frames of 20 ms, and a pace that starts more slowly | 22.4 | 1,740 |

I had expected pinned parties and huge pages each to take a fifth off a send. Neither is beyond the noise, and neither was kept. Nor was the priority of connections' threads, which would let a storm of handshakes starve the frames.
Long frames took the timed readers from 4.6 cores to 3.6, for 4 ms at the median: a signature is a third of their cost there.

## Where a byte's cost was

**The cipher.** AWS-LC has vector AES only for AVX-512. The slower machine has it for AVX2, and *ring* has code for that. rustls lets one provider use another's cipher suites, so on such processors we take the suites from *ring*, and keep AWS-LC's key exchange.
Our clients now also offer AES-128 first, as browsers do. [An earlier trial](sends.md#what-failed) had found no gain in that, on the faster machine. The two were timed only together, with 5,000 readers and the hot group's live traffic alone.

| | AWS-LC, AES-256, two runs | *ring*, AES-128 |
|---|---|---|
| The cipher's share of the walkers | 21%, 20% | 9.5% |
| Its share of the tool's crowd | 27%, 23% | 12.5% |
| A send, µs | 21.0, 20.2 | 17.7 |
| Visible p99 in two calm seconds, ms | 88 and 88; 86 and 92 | 81 and 76 |

**One copy.** With frames of 30 KB, `memmove` took 27% of the walkers, against 6% with short ones, for the same bytes. rustls copies each message to a few bytes past the start of a fresh buffer, and a long message itself begins on a page. AMD's string copy is known to be very slow
when the target is just past the source, within a page. A message now begins 128 bytes into its memory. **That cause is inferred, and the change was not timed by itself.**

**Fresh pages.** In calm the cipher and the copies come to 0.4 µs a KB, but a relay whose readers were behind still spent 1.0 to 1.3. On the faster machine that difference was the first touch of the pages that queued bytes need. So a crowd that falls behind makes each byte dearer, and then loses the bodies of
retracted posts, whose frames must be packed again. That is why a shortage of a few seconds lasted for ten.

## Fewer bytes at the worst moment

About seven in ten of a storm's retractions are of posts that were still queued, and so have no place in the log. Compact frames had taken that kind for rare, and sent it as it is signed, in about 147 bytes. It now has a row of about 52, and 35 more for an author who is new to the reader.
Released readers would refuse an unknown row, so a reader asks for it. The others are still told such an author's slot, because one table serves both kinds of reader. By arithmetic this takes a third off the extra bytes of the storm's first seconds.

The seven in ten is worked out from a run's rejections, and the row was not timed by itself.

## The pace

A probe was late or it was not, and the pace fell once one in fifty was. In the storm 3 to 15% of probes were late in most seconds, probably from waits for a core that less backlog does not cure, and only 0 to 4% by more than 60 ms. So the pace stayed near its least, and frames at up to 40 ms.
A late probe now counts by how late it is. The pace also counted edits and not bytes, so that with texts of 4 KB even its least was 96 Gbit/s, by arithmetic. It now counts those by their size.

## All of it together

Each row is one run at full size, with the storm at 8 s. Figures are p99 in ms. The last rows of each machine also have that day's changes to the nodes' handling of a storm, so their gain is not this page's alone.

| Machine, and length | Code | Visible: calm, storm, after the kill | Saved in the storm | Drain, s |
|---|---|---|---|---|
| Zen 5, 52 s, storm at 20 s | Before, with the new tool | 84, 269, 137 | 145 | Unfinished, at up to 39 Gbit/s |
| Zen 5, 80 s | This page's changes | 81, 319, 166 | 169 | 73, at up to 52 Gbit/s |
| Zen 5, 80 s, another seed | With the nodes' changes, and 16 workers for timed readers | 87, 285, 129 | 118 | Unfinished after 80, with 66,000 edits left |
| Without AVX-512, 26 s, no kill | Before, with the new tool | 670, 3,109 | 503 | |
| The same | The cipher, the pace and pinned parties | 121, 1,507 | 234 | |
| The same, two seeds | Everything (d2eff987) | 164, 304; 99, 184 | 135; 104 | |

The 670 and the 164 were each the first run on a fresh machine. So the slower machine no longer collapses. On Zen 5 the product's gain is the drain, which had been about 133 s on the slower one, and visibility is no better: the faster drain spends what was gained.
While the hot group alone drains at 50 Gbit/s, visible p50 is 69 ms and a second's p99 about 105.

| ms above the round trip, p50, on Zen 5 | Calm | Late in the storm |
|---|---|---|
| Saving, with the tool's timers on both ways | 6 | 25 |
| The node's feed to the relay's | 1 | 2 |
| The frame, the round of sends, and the reader | 13 | 19 |

## Workloads that it was not tuned on

One short run each on Zen 5, with one build of the tool. The newer servers (8b453111) also have the nodes' changes. Figures are p99 in ms.

| | 57cfebad | 8b453111 |
|---|---|---|
| `hot-group` for 12 s: visible; saved | 27.8; 17.6 | **32.2; 22.4** |
| `full-house` for 12 s: visible; saved | 318; 14.9 | 288; **24.5** |
| `experiments/bytes/long-posts.toml`: visible in calm; in its storm | 80; 146 | **91**; 108 |
| Its edits that were still queued at the end | 34,772 | 58,356 |

The worse figures are in bold, and were not traced. In the first two rows the loss is in saving.

## What is left

- **A few posts without their texts in the storm's first seconds.** Each has 5,000 readers ask, which takes over a core of the relays, and the worst seconds follow. With queued retractions held to a rate by the nodes there were 87,000 asks, where there had been 1,500 to 12,000.
  I took the cause to be a post that was retracted in its queue and then passed its own retraction, and a backlog now takes its sender's waiting retractions along. **That is at most part of it:** 44,000 and 49,000 asks remained, on the other machine.
  A backlog that is sent again as live can still pass, and a text can reach the feed's node more than 30 ms late. Neither was traced.
- **The tool's 13 cores are full in those seconds,** 12.2 to 12.7 of them, so its delay is still in the storm's figure.
- **The hot group hardly drains while the rest of the storm does:** 3 to 15 Gbit/s above calm for 30 to 40 s, and 25 to 30 afterwards. Whether its readers' lateness or the nodes' price for backlog holds it was not separated.
- **A send's fixed cost is unchanged,** so calm p99 stays at 75 to 85 ms. By the profile, taking the shared locks once for a party would save about 6% of a send, and our own TLS records about 15%. Neither was built.
