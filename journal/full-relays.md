# Full relays

## The problem

In [the third run of the whole network](whole-network.md#four-runs-and-none-carried-it) the relays were full, and then got more work. Its report and profiles showed this.

| Symptom | What we found |
|---|---|
| A retracted text stayed for 105 s. | The figure is the hot group's, which idle servers set aside, so they hold none of its texts. The tool times their summaries. But other groups' figure was 95 s, and [the client did take a starved relay for a dead line](bugs/starved-relay-keeps-text-alive.md#the-third-fix). |
| 355,000 dials beside slow ones | [Three waits never learned](bugs/slow-relays-are-dialled-again.md). The relays were asked for 183,000 endorsements and passed on 61,000, so we think that most callers had left by the time that they were read. |
| 62.5 million packets from the relays | 46.5 million were the walkers' writes to about 7,000 readers, while other connections waited seconds for a turn. |
| Packing frames took nearly three times the cores of calm. | [Old frames were packed for each reader](bugs/late-readers-pack-frames-again.md). |
| 62,000 to 87,000 views did not settle. | That is no bug. See below. |

## Walkers give way

Walkers chose their round from their own processor time, and could take nine tenths of the cores. In the profile they took 0.6 of four cores, and so saw no reason to rest. But their packets were most of the tunnel's 0.8, and each brings an acknowledgment.

A relay now measures how long a new task waits on its connections' threads, 20 times a second. No round is shorter than a wait that has stood for three measurements, up to 200 ms. An idle relay's wait is far below its round, so nothing changes there.

| Option | Why not |
|---|---|
| Lower the walkers' priority | It sends fewer packets only once readers are starved outright. Not built. |
| Go by the walkers' own wait for a core | It would not show a queue of tasks on threads that do get their cores. Not built. |
| A fixed longer round | It would cost every calm relay's readers that time. Not built. |

## Measured

[The workload](experiments/full-relays/full-relays.toml) has 20,000 servers, 2,700 readers and three relays of one core. These are single runs with seed 20. Compilers shared the cores and starved the load tool too, so trust only the large differences.

| | Before | With the first three changes |
|---|---|---|
| Processor time that the relays got, s | 173 | 188 |
| Dials beside slow ones; for silence; for an overdue group | 71,789; 70,795; 19,386 | 7,385; 24,014; 861 |
| Connections made | 4,956 | 10,283 |
| Walkers' writes | 2.9 million | 1.7 million |
| The typical live edit of the hot group, saved; visible, s | 10.4; 4.3 | 1.2; 0.7 |
| Returning servers, of 1,292, that never had their views | 1,178 | 0 |
| Edits with no verdict at the end | 236,003 | 38,431 |
| Erasures of over 30 s at views that were not set aside | 1,872 | 27 |

Of those 27, the ones that we looked at took 30 to 35 s, or were acknowledged in the run's last seconds. The tool kept its own servers waiting for up to 24 s in that run.
The changes were not run apart. Only the unit tests say what the one to dials gains by itself, and the sharing of old frames' messages has not been measured.

One more run of each had cores ahead of the compilers, and two relays in place of three. The tool's own servers waited up to 0.04 s for a turn in the first, and 4.3 s in the second.

| | Before | With the first three changes |
|---|---|---|
| Edits with no verdict; views that did not settle | 25,513; 14,285 | 0; 0 |
| Erasures of over 30 s at views that were not set aside | 630 | 0 |
| The same at those that were, which hold no text | 100,512 | 5,988, of up to 41 s |
| The slowest retraction hidden from a reader, s | 6.0 | 3.9 |
| Dials beside slow ones; for silence; knocks | 26,907; 35,238; 91,143 | 6,961; 12,668; 84,923 |
| Walkers' writes, millions; their processor time, s | 6.1; 80 | 2.7; 46 |
| Bodies asked for | 1,141,000 | 250,000 |
| A live edit of the hot group saved, typical; at p99, s | 5.1; 65 | 1.9; 19 |
| A returning server's first views, typical; slowest, s | 68; never | 26; 50 |
| The storm drained, s | Not in 85 | 64 |

Both runs came before live writers had threads of their own on a relay. Each met few of its 18 limits.

## What is left

- **Knocks.** A client that waits knocks about every 2.5 s, and accepting those took some 7% of a full relay's time. Rarer knocks would delay leaving a lost zone by as much, so we left them.
- **The profile is flat.** Sends are about a fifth of a full relay's time on one machine, packing frames 7%, and taking in frames 17%. No other part of Hearth's own has over 4%.
- **Greetings, polls and first views share one queue,** so all wait for seconds together.

## The views that did not settle

The tool takes each group's head when the last verdict comes, or at its deadline, and gives views until that same deadline. So if one edit lacks a verdict, views get no time at all.
An idle server polls every 6 to 7.5 s, and in all four runs the large groups were still taking backlog in the last seconds. Nearly every server that follows one was therefore behind. The fourth run lacked only 96 verdicts, but saved 5,000 edits a second until five seconds before its end.
Our own runs agree. The three that did not drain left 14,000 to 15,000 views unsettled. The one that drained 21 s before its deadline left none.

## Wrong guesses

- We expected the 105 s to be a text on a disk. In our first run here, 447,000 of the 449,000 erasures of over 30 s were of views that were set aside.
- We expected `unconfirmed` without `#late` to be the main exemption. But those relays said `#late` 3.4 million times, for 1.8 million polls.
