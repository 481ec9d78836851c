# Why an idle server gets 13,000 bytes a second in a storm

## The problem

`half-on-two-cores` limits `idle_bytes_per_s` to 3,000 at p90. Four runs gave 11,600 to 14,000, and even the median server got 3,100 in the first. **This is still missed.** No change was made, and this page says why.

## Where the bytes go

We counted them in the client, in one run of a fifteenth of that workload.

| Message | Share of the bytes |
|---|---|
| Frames | 90% |
| Answers to polls, of which three quarters are the proofs of heads | 3.9% |
| Missing bodies | 1.3% |
| Checkpoints | 1.2% |
| Verdicts | 1.0% |

We had suspected the proofs, and they hardly matter. With no storm, a like run had a p90 of 1,976.

The storm is six hours of writing by a fifth of all members. It puts about five entries for each member into every group, and a server at p90 is in six or seven groups.
Large groups are set aside after 1,000 entries, and small ones bring all of theirs. So the limit, which is about 700 entries in the whole run, is spent several times over.

## The options

[A rough model](experiments/relays/flood.py) gives 19,000 for today's rule, so read its figures as ratios.

| A group is set aside after so many entries past the budget | p90, bytes a second | Views set aside | Smallest such group |
|---|---|---|---|
| **1,000, or 500,000 divided by its members** | 19,000 | 73,000 | 412 |
| 250, or 100,000 divided by its members | 9,100 | 95,000 | 198 |
| 100 | 6,000 | 125,000 | 79 |
| None | 4,000 | 139,000 | 50 |

No threshold is sure to meet the limit, and the low ones wipe the offline copies of ordinary groups on a lively evening. Each view that is set aside is also fetched again later, at about 250 kB.
Two thirds of today's bytes go to views that are then set aside. That is the price of not knowing that a burst will last, and 1,000 entries cost about as much as fetching the view again.

The only way that we found to meet the limit is to **keep the view, and send the backlog at the budget's pace.** We designed it, and did not build it:

- A poll would say that its groups may be held back. The relay sends each connection 2,000 bytes a second, and never holds a frame for over five minutes.
- The answer names the posts that the held entries withdraw, and the client drops those bodies. A ban, a change of channels or a retraction of one of the server's own members releases the whole group.
- A write would go on as it does for a group that is set aside.

It would take about a quarter from the relays' time in a storm, and over half from the load tool's. But the same bytes would be sent, only after the run's window has ended.
A connected view would be minutes stale, and erasing would rest on the relay's unsigned word for that long. The tool would have to count such a view as settled and as having erased, which loosens two checks.
That is a change to the product's promises, and should be chosen as one. The other choice is to apply the limit outside storms only.
