# Steering clients to the relays that follow their groups

## The problem

A relay follows every group that one of its clients has, and clients chose relays at random. In `whole-network` each of eight relays thus followed about 3,000 groups, which is all of them. With ten networks each relay would take ten hot groups.
A personal server has one connection to a host, so the choice must be made for all of its groups together.

## The options

Only the last was built. The others lost on paper, and their figures are arithmetic from the workload's sizes.

| Option | Why it lost |
|---|---|
| Hash each client's largest group to a set of relays | It parts the hot groups, and needs no state. But a small group's members have many different largest groups, so over half of all groups would still reach each of 24 relays. |
| A connection for each group's pool | A server has about four groups, so the relays' fixed costs would be several times as great. |
| Send a client to whichever relay follows most of its groups | After the first seconds every relay follows all the large ones, and nothing breaks the tie. |
| The operator names pools, and a group belongs where most of its readers are | From a random start, two of three networks choose the same one of three pools in 78% of cases. And the operator must know the communities. |
| Nodes compare their groups' members | It needs no clients, but it sends filters of members between shards, and members are not servers. |
| **One node learns communities from clients' lists of groups, and deals the relays** | Its work grows with the host, at up to 256 lists a second for each relay. It is soft state, so it needs nothing of the catalog. |

[Inside a relay](../docs/internals/relay.md#steering) has the rules. Three of them mend the first version, which was tried in a simulated host (`steering/tests.rs`):

- A node went on naming relays that had died, until it dropped them 8 s later. It now names only those that it has heard from in 3 s.
- A first deal from a census that was lopsided gave three equal networks 4, 5 and 3 relays. Putting that right moved 2,000 clients a second time. A relay whose clients nearly all belong together now stays with them, and a pool must be too busy for a minute before it takes one.
- By reading: a relay that changed pools would have kept its old clients for up to 11 minutes. It now asks about them all again.

## What was measured

In the simulated host, three networks of 12,000 clients and 1,000 groups each begin at random on 12 relays. The busiest relay follows over 1,800 groups at first, and at most 1,000 after 90 s. Under 25,000 clients move, where two thirds of 36,000 must.
A node that takes over with no state moves nobody. One client in 30 with a group of another network does not merge the two. That simulation has the node's real code, and stand-ins for relays and clients.
A test with four real relays and 32 real clients covers the rest, including the death of a whole pool.

The load tool ran one network of 3,000 servers on eight steered relays. While its first servers moved in, the node made four pools, then two, and after 15 s none. Communities must now stand for 20 s before they are dealt; that run was not repeated.
**Several networks have not been run with steering under the load tool.**

## What is not done

- **A newcomer makes its first relay follow its groups** until it has been moved, which takes a few seconds. So does a member of two communities, for good. With many of either, each relay takes every hot group again.
  The remedy is to feed a relay only digests of a group that all its clients have set aside. The relay's mirror, its checks of access and its answers to `getLog` all need whole frames today.
- Pools count clients, though a hot group's watcher costs about a hundred times what an idle server does. They take no note of zones.
- A relay whose upstreams are all relays is not steered.

## The map of shards

A relay asked one node about each shard every 10 s. That is 80 relays times all shards on one node, and a node that lacks a shard may not know its leader. Each node now tells each relay of the shards that it leads, when they change and every 10 s.
`#locate` is left for a group's shard, once, and for a shard whose leader the relay was not pointed at. We did not measure this at a size at which it matters: the whole network asked only 9,125 times in all.
