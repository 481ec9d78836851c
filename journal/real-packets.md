# The worst day where packets are real

## The questions

On one machine of 32 cores the load tool is short of cores in every second of `worst-day`, and a send on loopback also pays for its receiver. So two questions need separate machines.

1. When the tool has cores to spare, how much of the storm's delay is left? That part is the product's.
2. Does the design hold where each packet and each byte has a price? The limit there is 200 ms at p99. The last try gave 509 ms in calm with 500 readers, and 9 s with 5,000.

The smallest cluster that answers the first has three nodes, four relays and 500 readers. [Plain sockets](experiments/cluster/plain-sockets.rs) on the same machines show what the network itself adds.
