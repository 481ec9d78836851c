# Bounded commands

**The problem.** Admission weighs a command by its edits and bytes, which holds it to about 2,500 edits. But `createPrivateChannel` made three entries for each holder of its role, in the same command.
48 channels for a role of 20,000 were 2.9 million entries. The node passed 4 GiB, and did so again at each start, since the run was in its log. See [the bug](bugs/private-channels-exhaust-memory.md).

## The design

An edit that names a member is followed at once, as before. That is at most four entries in each of 65 logs, so a ban or the taking of a role holds as soon as it is saved, and no check of access has to know more.
Only what concerns all the holders of a role is put off. The group keeps a range of member numbers for each log that is behind, its *arrears*, and one step works through about 512 entries of them.

- The run that causes arrears takes the first step, so a role of up to about 170 holders is let in at once.
- The leader proposes the other steps, eight to a command, and rests for as long as each command took. A step is an ordinary run of which no edit is picked, so commands, held runs and backups needed no new format.
- The list of groups in arrears is only a hint in memory. A copy that was just opened makes it again from the groups that have private logs.

One edit takes access from many: a role's loss of `hide`, in the log of reports. There the log takes no text until the removals are made, a node asks the group about each reader, feeds judge their readers again at the role's entry, and relays never judge a reader of reports themselves.

## The options

Only the last was built. The rest were weighed by reading.

| Option | Why it lost |
|---|---|
| Split runs, or allow one new channel in a command | One channel for 60,000 holders with many roles each is still millions of entries. |
| Limit the holders of a private channel's role | It takes away what the manual allows, and the giving of roles gets round it. |
| Put all levelling off, and have every check of access ask the group | A relay does not follow the group, so it would give old texts to a banned reader until the step came. A ban that hides posts would be late too. |
| A budget for the whole command, with a retry for edits past it | A replica that has stopped a group cannot know what that group's run spent, so it could number other groups' edits differently. A ban would also wait behind a storm of joins. |
| A budget for each run, with a retry | It adds nothing once each edit's cost is constant, since edits are bounded already. |
| Make a holder's row when they first read | A read would need a write, and so a majority. |
| **Follow named members at once, and owe the rest** | Chosen. |

## Every edit whose work can grow with its group

| Edit | Work under version 7 | Now |
|---|---|---|
| `createPrivateChannel` | 2 entries for each holder and 1 for each of their roles; a look-up of each holder in every private log | The group's roles, 250 at most, and one step |
| The first report | The same for each moderator | The same |
| `changeRole`, with reports | A look-up of each holder in every private log, at any change; entries for each if `hide` changed | One entry in each log, and one step if `hide` changed |
| `assignRole`, `handOver`, an approval or a return that lets someone in | Up to 253 entries in each of 65 logs | 4 in each log, 512 roles for the whole run, and one step |
| A ban, removal or leaving | 1 entry in each log | The same, and 2 memos for each role that the member held |
| `setName`, `timeout`, a channel's or role's settings, a step of a seal | 1 entry in each log | The same |
| `clearReaction` | Reads one page for each 1,024 members, and changes those that have the reaction | The same. It makes one entry, and takes no more rows than reactions have made. |
| The first run after a loss, and each run that empties a seal's list of 1,000 | Reads every page of members, and the row of each who can close | The same. It makes one entry. |
| A `changeRole` by an awaited member, or one that returns | The same reads for each such edit, all kept until the run ends | Once for each role in a run |
| The first run after a wrong clock | One entry for each timeout that was set meanwhile | The same |
| A seal's beginning | One entry for each invite, 1,000 at most | The same |

**What is left.** The three rows on seals and clocks still grow with the group. They need a loss or a wrong clock first, which no member can bring about, and they were not measured.
The bound of a command is its edits times a constant, and that constant is 260 entries in a group with 64 channels. So a full command of such edits can still make several hundred thousand.

## Folders that have logged such a run

Version 7 must fill each log in one command, or the roots would differ. What can go is the second and third copy of each entry: the command handed all of them on, decoded and encoded, though a log that has just been founded has no follower and no post.
They are now let go after each log, and only their running hash is kept for the replicas' comparison.

Logs that one run founds for the same holders also have the same entries but the first. So they share one copy of each page, block and device that they have alike.

Three nodes of 0.3.0 were sent the run of 48 channels, and one was killed while it applied that. The other two finished. After the upgrade the third replayed the run, and had their roots in all 49 logs, with each of the three changes.
The larger run was logged by one node of 0.3.0, and its roots were not compared. Each figure is one run's peak.

| | 48 channels for 20,000 | 64 channels for 60,000 |
|---|---|---|
| 0.3.0 | 4,275 to 4,582 MiB, in three runs | Not run |
| Entries are not handed on | 2,587 MiB | Not run |
| Pages and blocks are shared too | 1,115 MiB | 4,219 MiB |
| Devices are shared too | 984 MiB | 3,578 MiB, and 114 s until it served |

This still grows with the run, by about 1 KB for each holder in each channel, or 2.5 KB if the channels' holders differ or they were made in several runs of one command. Only storing a log in the middle of a command would end that, and a checkpoint cannot be taken there.

## Measured

One node, in the tests' build, on four cores of a crowded machine. It had 20,000 holders and was sent 48 channels. Each figure is of one run.

| | 0.3.0 | Now |
|---|---|---|
| Peak memory | Over 4,096 MiB | 745 MiB |
| Another group's posts meanwhile | None saved | 6 ms typical, 80 ms at worst |
| The first channel is full | | 1.8 s |
| All are full | | 86 s |

A holder who was banned meanwhile was refused at once by the node and by a relay, in a channel that was full and in one that was not.

## Wrong guesses

- The first version looked at a private log's core before every run, under all rules. But a command's results count each look at a log that it founds later, so an old command could have got another hash. That was found by reading, and earlier rules now take just the looks that they did.
- The step's run was first dated 0. An author's date is the second witness that lets a slow clock set a shard's time back, so it is now the latest there is.
- Steps first went on in a suspended group, so an operator could not stop one from filling a disk. Only removals do now. No test covers that.
