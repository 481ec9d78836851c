# From saved to visible in a storm

## The problem

On the worst day, visible p99 was 200 to 343 ms in the storm while saved p99 was 115 to 154, and the hot group's backlog drained in 95 to 111 s. The limits are 125 ms and 60 s. **Both came closer, and both are still missed.**

**How the figures were taken.** [The day](experiments/saved-to-visible/day.toml) has its full size, and is cut to between 24 and 76 s. [A patch](experiments/saved-to-visible/switches.patch) has the switches and most of the counters.
Every row is one run, on 32 cores of a Zen 5 or of an EPYC without AVX-512. Times are p99 in ms.

## Four causes

**Nine posts made 45,000 asks for bodies.** We logged each post that reached a gate without its text, and each that left in a frame so. Of 1,111 textless posts, only nine reached a frame.
Those nine had come in live runs: a live edit hurries the backlog that it needs, and that passed its own queued retraction. Each also held a frame for 30 ms, and made all 5,000 readers probe at once.
The outbox now hurries such a retraction too. The busiest second then had 534 asks, where it had 16,083, and no frame of the hot group left for want of a text. [We had also suspected](bytes.md#what-is-left) texts that come late, and found none.

**Queued retractions were not paced.** The nodes let in 12,000 a second. Once the small groups had none left, the hot group got its thousands in two seconds, in frames of over 250 entries, though its pace was at its least. We know that by elimination, since nothing else could pass the pace in such numbers.
In one run those seconds had a p99 of 580 and 785 ms. They now use the group's pace, of which they may take seven eighths, and have 1,500 a second however late the readers are. The cost is that they wait longer.

**The hot group missed its turns.** Its pile took turns with 63 others, could send 20 ms of its pace in each, and lost the time between. That is read from the code; low room also held it back. A paced pile now goes first, and may make up 40 ms.
The pace starts at a quarter, where it started at a twentieth. A fixed cap also held it to about 4,500 entries a second when readers had room, so that is now high enough for their lateness to decide.

**Walkers ran 10 ms late while an eighth of the relays' cores was idle.** One packed each frame while the others slept on its lock, and we infer that they then shared cores. Frames are now packed before walkers see them, and a relay's walkers are pinned.

| One relay, 2,500 readers, 3,000 edits a second | Sends a second | Waits of 30 ms for a walker, each second | Visible |
|---|---|---|---|
| Before | 141,000 | 12.8 | 84 |
| Frames are packed first | 147,000 | 8.3 | 83 |
| **And walkers are pinned** | 150,000 | 0.2 | 84 |
| And they hardly rest | 152,000 | 0.5 | 98 |

So in calm these two gain nothing that a reader sees. In the storm the relays use 5.6 of their six cores, where they used 5.1. The first row also lacks two small savings in the client, an allocation for each body and for each retraction,
which took the 200 timed views from 3.4 cores to 3.2.

## The tool's own gain

The timed readers connected first, so we took it that a relay sent to them all within a few milliseconds, and that they queued for the tool's cores. Readers now connect in a random order.
With the same servers, at half the size, a frame's mean wait in the tool fell from 3.7 and 5.2 ms to 2.5 and 3.5. Visible p99 fell from 95 and 105 to 86 and 101. Those readers cost 6% more, since their caches are colder.

| What did not help | |
|---|---|
| Separate cores for the crowd's workers, or nice 8 for them | No better, or worse. |
| The system's idle class for them | Perhaps 10 ms better, but they lagged in every second. |
| Reading their sockets every 120 ms | No cheaper, in a run that overloaded the tool. |

## All of it together

| Zen 5 | Visible: calm, storm, after the kill | Saved: storm, after | Drain |
|---|---|---|---|
| Before, with the old tool and the long history | 94, 175, 162 | 124, 116 | 150,000 edits left after 65 s |
| These changes, with the old cap | 89, 149, 126 | 112, 94 | 48,000 left after 71 s |
| And the high cap | 87, 160, 134 | 115, 88 | 69 s |

The last run ended with 95 submissions undecided. They were not counted in any server's drain, so we take them for carried copies that were pausing.

The next runs share one build of the tool, so their gain is the product's. All but the first also have that day's changes to views and to turns for backlog.

| Without AVX-512 | Visible | Saved | Edits left after 53 s |
|---|---|---|---|
| Before (727d882f), the first on a fresh machine | 143, 320, 233 | 135, 105 | 216,000 |
| These changes, with the old cap of 15 million copies a second | 93, 165, 129 | 114, 81 | 167,000 |
| 20 million, and frames grow only below a room of 40%, not 60 | 93, 166, 129 | 121, 87 | 177,000 |
| 25 million | 93, 176, 138 | 120, 78 | 135,000 |
| 25 million, and frames grow below 20% | 95, 165, 211 | 113, 83 | 158,000 |
| **25 million, frames grow below 35%, and a reader is late after 15 ms, not 25** | 95, 152, 121 | 114, 79 | 165,000 |

No row would drain in 60 s, so we kept the one that shows posts soonest. Its lead is within what two runs of one build can differ by. It was not run on Zen 5.

## Small audiences

`hot-group` had seemed to get [worse with longer frames](bytes.md#workloads-that-it-was-not-tuned-on), at 32 ms. That did not repeat on a quiet machine with the new tool. These runs lasted 8 s.

| | Saved | Visible | The nodes' CPU time, s |
|---|---|---|---|
| 727d882f | 14.4, 12.9 | 21.2, 18.9 | 44, 42 |
| With the changes above | 15.2, 14.7 | 22.0, 19.7 | 44, 43 |
| Frames of 7 ms, not 3 | 13.0, 14.1 | 20.4, 21.3 | 34, 29 |
| Ticks of 2 ms, not 4 | 14.5 | 20.5 | 45 |
| Those ticks, and frames of 6 ms | 12.7, 12.0 | 20.0, 18.9 | 41, 41 |
| One walker for two cores; the same at nice 19 | 12.1; 11.9 | 19.2; 21.1 | 34; 34 |
| Walkers rest less | 13.6 | 18.0 | 42 |
| **Walkers rest more** | 13.2 | 18.5 | 37 |

Only the processor time differs beyond doubt. We kept the longer rest for nodes, since fewer walkers would halve what a node can send. The limit of 10 ms for saving is missed, and sending is not the main cause:
on a busy machine, saved p99 was 13 ms even with frames of nearly 100 ms.

## What is left

- **Saving.** Late in the storm, visible p99 is 30 to 50 ms above saved p99, which is itself about 100.
- **A round takes 20 to 30 ms,** since a send costs 16 to 22 µs, two thirds of it in the kernel. In the storm a relay's other threads take a quarter of its cores.
- **The tool uses 12 of its 13 cores** while the hot group drains at 40 to 46 Gbit/s, and it is its readers' lateness that holds the pace. A timed view's time goes to hashes (19%), pages (14%) and signatures (11%).
- **Anyone who posts without a text** still holds that frame for 30 ms, and has every reader ask.
