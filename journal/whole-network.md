# The whole network on separate machines

## The questions

One machine of 32 cores holds about a tenth of `whole-network`, and then the nodes and the load tool are both full. [A quarter collapsed](real-packets.md#a-quarter-of-the-network-at-8afa47d4) on separate machines, for one known cause.
These questions need more machines. Each is asked only if the one before it has a good answer.

1. With that cause removed, does the quarter hold? It takes three nodes, four relays and six load machines.
2. Do three nodes and eight relays hold all 120,000 personal servers, and if not, what is full first?
3. Do two copies hold on six nodes in three zones, and then ten on 30, while a leader is killed and a zone is cut off?
4. Does the number of machines itself break anything, at 100 and at 1,000?
