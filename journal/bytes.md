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

**The cipher.** AWS-LC has vector AES only for AVX-512. The slower machine has it for AVX2, and *ring* has code for that. rustls lets one provider use another's cipher suites, so on such processors we take those three or more from *ring*, and keep AWS-LC's key exchange.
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

Holding those retractions to the crowd's pace would take off more. I did not build it: a retraction must not wait for a shortage.

## The pace

A probe was late or it was not, and the pace fell once one in fifty was. In the storm 7 to 15% of probes were just late, from waits for a core that less backlog does not cure, and 1 or 2% were later than 60 ms. So the pace stayed near its least, and frames at up to 40 ms.
A late probe now counts by how late it is. The pace also counted edits and not bytes, so that with texts of 4 KB even its least was 96 Gbit/s, by arithmetic. It now counts those by their size.
