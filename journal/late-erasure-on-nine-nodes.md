# Which servers erase late on nine small nodes

`nine-small-nodes` had unwatched servers [take up to 48 s to erase](time-on-three-and-nine-nodes.md#nine-small-nodes), though a view gives up its texts after 26. We wanted to know whether that rule has a hole.

[A patch](experiments/late-erasure.patch) to the load tool lists each sample of over 30 s, and each group's polls. The four runs were of 96b02e85, with seeds 960301 to 960304.
The nodes had three cores to themselves. The relays and the tool shared theirs with compilers, and the tool's idle servers lagged by seconds throughout, so **the times are not the servers' alone.**

| Seed | Hot edits saved at p99 in calm, for each copy, s (limit 1.5) | Bodies over 5 s late | Slowest erasure, s |
|---|---|---|---|
| 960301 | 1.49; **3.4;** 0.13 | 0 | 50 |
| 960302 | **3.2; 4.7; 2.6** | 0 | 64 |
| 960303 | 0.78; 1.17; 1.25 | 0 | 59 |
| 960304 | 1.10; 0.27; **5.3** | 0 | 41 |

## What it showed

- **The late samples were of groups that were set aside,** which hold no text. The first run had 239 late pairs of a server and a group in some block, and 236 were set aside. We infer that the other three were too, since a reload of the core had cleared their mark, and that also happens while a group is set aside.
  So we found no hole in the rule. The lateness is still real, since a member's own retraction on another device comes by the same summaries.
- **For three groups of middling rate, polls were answered without a summary for up to a minute,** until the load ended. That was so for 231 servers in the last run, and for none in the hot groups.
  We infer that one relay could not confirm those feeds, as for [the reader who moves](bugs/moved-reader-is-not-let-in.md). That was not traced.

## Wrong guesses

- *A gap makes each server wait for a signed summary.* The sampled summaries had no gaps.
- *A summary sets the view's clock back.* It does so only while the group is set aside.

No body was late in these runs, so the one that never came is still unexplained. The patch lists each late body's calls too.
