# The worst day where packets are real

## The questions

On one machine of 32 cores the load tool is short of cores in every second of `worst-day`, and a send on loopback also pays for its receiver. So two questions need separate machines.

1. When the tool has cores to spare, how much of the storm's delay is left? That part is the product's.
2. Does the design hold where each packet and each byte has a price? The limit there is 200 ms at p99. The last try gave 509 ms in calm with 500 readers, and 9 s with 5,000.

The smallest cluster that answers the first has three nodes, four relays and 500 readers. [Plain sockets](experiments/cluster/plain-sockets.rs) on the same machines show what the network itself adds.

## With 500 readers, at `57cfebad`

This is one run, with seed 3101. Nodes and relays had four cores each, and five load machines had six. All were AMD EPYC virtual machines whose traffic goes through tunnels on their own cores.
The network added the 40 ms, and the tool none. The two machines that we looked at lost up to 30 and 43% of their time to their hosts. Every promise held, and 5 of 16 checks passed.

| | p99, ms |
|---|---|
| Plain sockets with a round of 8 ms, above their least delay | 14 to 19, by load machine |
| Visible in calm, in the storm's first 20 s, and after the kill | 265, 602 and 328 |
| Saved in the storm, and after the kill | 652 and 320 |
| The slowest edit | 5,630 |
| A newcomer's view, and a returning server's | 1,759 and 91,685 |
| The drain | 105,912 |

- **Here the nodes are the miss, and not the relays.** In calm the median post was visible 5 ms after it was saved. A node's threads ran for two of its four cores in the storm, and waited four times as long as they ran.
- **The worst second was not the kill.** It came three seconds after the node was back.
- **Half of all requests for a view were wasted.** Of 160,000, nodes refused 67,000 as outdated.
- **Small audiences get many packets.** A relay with 125 readers wrote to each 300 times a second, since the tunnel's time is not in the walker's clock. The nodes made 2,400 commands of 4,400 edits.

## With 5,000 readers, at `8afa47d4`

[Another page](performance-before-0.2.0.md#on-separate-machines-with-relays) has this run. **It misses the limit, and these machines could not have met it:** plain sockets that sent only the calm's bytes had a p99 of 1.3 to 2.1 s
at every load machine, and a median of 8 to 23 ms. In the run that followed, two of the 16 relays lost half of their time to their hosts. We did not replace them, since real relays are not equal either.

- Readers are dealt evenly and stay, so a weak relay's readers are 6% of all and can set the p99. A relay that sheds readers is the remedy, and is not built.
- The nodes were late too. The median edit was saved after 1.2 s in the storm's first eight seconds, against 0.23 s with 500 readers. The machines and the code both differed, so we cannot say which did that.
- Views were still wasted: 82,000 of 201,000 were refused as outdated.
- The long wait after the killed node's return was gone. That second's p99 was 0.2 s, for 2.7 before.

## A quarter of the network, at `8afa47d4`

A tenth of `whole-network` had filled both the nodes and the tool on 18 cores, so one machine could not say which was at fault. We wrote this question down only after the run.
[A quarter](experiments/resting/quarter.toml) has 30,000 personal servers, and lasts 45 s with 25 to settle. It ran once on the same machines, with eight relays and seed 3103.

**It collapsed before the storm.** Visible p99 passed a second after 7 s, and 40 s after 11. It met 1 of 18 limits, and 12,961 submissions had no verdict at the end. The checker found no broken promise.

The servers' output rose steadily, from 2 Gbit/s in the first second to 15 in the eighteenth, while clients took about 240 views a second. One personal server in ten received over 290 kB/s, where the limit is 3.
That looks like some 200 more servers each second taking a busy group's frames, which none should. Lateness then made more work: 491,000 probes were repeated, and 33,000 dials
left a server that seemed silent or stalled. The tool's personal servers lagged throughout, by 53 ms at the median.

**One cause is reproduced on one machine.** A write opens a busy group for 15 s if its channels have changed, or if it is open already (`Client::prepare_write`). So a member who writes oftener than that never sets it aside again.
The tool closes a channel for the storm's conflicts, which would open the hot group for each writer in turn. In [a run of 600 servers](experiments/resting/closed-channel.toml) the host sent 0.02 Gbit/s before a change of channels,
and still 0.09 to 0.13 when 25 s had passed. Our first three tries showed no such step, probably because their writers began while the group was still open from loading. That too may have spoilt the large run.

It has since been [fixed](unwatched.md).
