# Making the load tool tell the truth

Before any change for speed, we listed the ways in which the tool's figures could mislead. No change here touches the product.

| What was wrong | How we knew | What we did |
|---|---|---|
| Only connected personal servers asked for attestations. | Reading: the others never named an epoch. | Every writer names epoch 1 from its start, as a real one reads it from disk. Naming it only at the hello would miss the first run of each new connection. A small run counted 1,508 attestations for 1,813 verdicts. |
| On separate machines, readers went to the workers that arrived last. Those were on half of the machines, which fell seconds behind. | Runs of the worst day with 5,000 readers | Workers are ordered by their place within their machine, as a fraction, so machines of unequal size also give half each. |
| Five finished runs in six were called incomplete. | The same runs | A worker went on writing after its last report, when the coordinator had hung up. It now ignores a failed write, since the coordinator complains itself if a report is missing. We have no test that forces this race. |
| A fleet's report had no figures for each second from its servers. | | Each steward runs the gauge that a local run has, and sends its readings with its bulletins. Packets are the machine's, since the kernel counts none for a process. |
| A busy worker on the core that takes the disk's interrupts delayed syncs. | Visible p99 fell from 379 ms to 151–179 when readers were kept off it. | The core is left idle. We go by where the interrupts went, and not by their affinity mask, which may allow every core. A disk with a queue for each core has no such core. |
| "A PROMISE WAS BROKEN" also stood for a reader who jumped, a late body or a crash. | Collapsed runs said it, and had no wrong answer. | Three lists in the report, and three remarks in the last line. Each still fails the run. |

`--busy-cores` is one switch for two things, the busy loops and the doubled limits, so that nobody can ease the limits alone. The loops are processes, because as threads they would have been charged to
the coordinator. The five seconds that a body may take are not doubled. That is stricter, and kept the switch out of the workers.

The steps for starting each machine by hand were tried on seven network namespaces with names in `/etc/hosts`, with `vanish` faults. The test in CI has loopback addresses, where the admin port is plain and so takes another path.

## The unit costs

`bench/roofline` calls Hearth's own functions for signatures and hashes, so it follows them when they change. It is a member of the workspace, and needs no lock file or lint step of its own.

Its first version gave a plain send a cost that *fell* with size: 15.5 µs less 0.03 a KiB. We took it that young connections acknowledge every segment at once, on the sender's time, and the small size was timed first.
With a round of both sizes beforehand it gives 10.6 and 0.13 a KiB.

It has run only on a machine with a load of 60 to 115 on 32 cores. Most rows were two to three times those of an idle machine, and a full handshake four times. Whether the last is crowding or a difference
between the two programs is not known.
