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
