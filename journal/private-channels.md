# Private channels

**The problem.** A group had no room for its moderators. Entries cannot be filtered out of a log, so a private channel needs a log of its own. Once a ban, a removal or the loss of the role is
saved, that member must be given nothing that is posted later, whoever is offline.

## The design

One edit in the group, `createPrivateChannel {name, role}`, makes the channel. The host founds its log in the same command, and from then on copies into it whatever the group says of its
readers: standings, roles, timeouts, names, the owner, the channel's name and limits, and the seal. To every other part of the host, the log is a private group that nobody can join.

The log's id is the first 12 bytes of the group's, a fixed mark, and 4 bytes of a hash of the channel's id. So the catalog needs no entry for it. Its shard, suspension and stop follow from its id.

## Why it is safe

- **Nothing posted later.** Both logs are on one shard. The entry that puts a member out of the channel is made in the command that saves its cause, before any later run. The door, a feed's
  exclusions and a relay's roster already stop a member of a private group at such an entry, so none of them changed.
- **Every cause is covered.** The host compares each member whom a run's entries name with the channel's row. So it does not matter whether a new edit, a returning one, a sequel or a reset made the change.
- **An id grants nothing.** Access goes by `within` in the log's core. Two channels whose ids collide leave the second without a log, and a post to a private channel is rejected in the group's own log.
- **A loss.** The shard loses the ends of both logs together. The channel's seal waits for one thing, the host's word that the group's seal has gone. At first it also [ended with that one](bugs/plain-unseal-opens-private-channel.md), which leaked. A reader must also pass the check of access in the group,
  where devices are vouched for. A relay's roster cannot know that, so it lets nobody into a channel while its group is wary of devices, and asks a node.
- **A stop.** A run in the group can change a channel, so they stop together and their runs are held in one queue. They are then decided in the order that a sound replica had.
- **Each log replays alone.** An audit of a channel checks every post's signature and permission against the channel's own entries. It takes the host's word for the copied ones.

The path of a post gained one pass over its run's new entries, which finds nothing.

## The options

All were weighed by reading, and only the last was built.

| Option | Why it lost or won |
|---|---|
| Moderators' servers copy bans across | It leaks while they are away. |
| The door asks the group at each read, and the log has no members | Feeds and rosters would have to watch two logs, and an audit could not judge a post. |
| The host brings the log level only before a run that reaches it | No writes across logs, but whoever lost the role reads on until the next post, and held runs would see a later group than they first did. |
| Members join the log by an edit, and the host only puts them out | It bounds the founding's cost. But a join makes all of a member's devices trusted after a loss, and nobody gets in while they are offline. |
| A member founds the log, and a second edit lists it | The two can be decided differently. Either the gate must read the group's state, or any member can fill the catalog. And a listing could name somebody else's group. |
| The host founds it under an ordinary id, and the catalog lists it afterwards | A saved channel would be unreadable while the catalog has no majority, and a crash would need a repair. |
| **The host founds it, under an id that follows from the group's** | Chosen. |

## What it does not do

This was so under version 7 of the rules. [Guards and closings](private-closings.md) and [bounded commands](bounded-commands.md) have since changed the last three.

- A channel's name and role are in the group's log, so everyone who reads the group can learn them.
- The two logs keep no common order for one author. A post that is queued offline behind a ban may be saved before that ban.
- The loss of a role is no closing. A seal waits for everyone who could have taken one, but if the operator waives them, nobody else can prove it.
- Founding reads every page of members, and writes about three entries for each holder, in one command.
