# What a load run reports when it goes badly

## The problem

The runs that matter most are those that collapse, and those were the ones that left nothing. A signal or a lost worker ended the tool with one
line of error. A run that finished said how late things were, and not why. Reading the code had found nine loops that add work when the host is
slow, and nothing could say which of them ran. Only the first 200 readers of a block asked for missing bodies, so the load of that loop was
understated by the share of readers that were not timed.

None of the choices below was measured against its alternative. They were made by reading and arithmetic.

## Counting

| Option | Why not, or why |
|---|---|
| A struct of counts in each client, gathered by its owner | Thousands of clients would be walked each second, on the thread that is overloaded just when the counts matter. |
| Inferring causes from events in the tool | The client does not say why it dialled, or that a view came stale. |
| **Counts for the whole process** | One line at each place, one relaxed addition each time, and another thread can read them. Nodes and relays use the same, and show them as one Prometheus family. |

The cost is that two clients in one process cannot be told apart. Personal servers and readers have workers of their own, so the tool loses little.

Bytes are counted where they are written. `/proc/PID/io` counts files too and misses `send`, and asking the kernel about 96,000 sockets each
second would be a load of its own. Time spent waiting for a core comes from each thread's `schedstat`.

## Stopping

A stopped run tells its workers to finish at once, and waits 30 s for them. It then ends them, so that the logs stop growing, and writes its
figures before it starts the check, which takes minutes on a large run.

The checker's model needs every edit's record, and a lost worker takes its last records with it. Going on past such an entry would report rules as
broken that were not. Skipping the group would hide a lost acknowledgment. So the model stops at the first unknown entry, while numbers, order
and agreement between nodes are checked to the end, and the report says how many entries that left out.

That was not enough. The first stop in the middle of a storm reported two false reasons among 47,882 rejections. Both were `dependency_rejected`, which the
model believes only if it knows that the other edit was rejected, and a stop can come before that verdict arrives. Such cases are now left out of the count.

`timeout` signals both the process and its group, so one stop can arrive as two signals. A second signal counts only after a second.

## Bodies for readers without views

A full view for every reader would cost too much: 5,000 readers of 4,000 entries a second are 20 million entries to decode and hash each second.
But readers in one worker are sent the same sections, and a frame's header names each by its hash. A light follower now reads a section once
for its thread, keeps the list of bodies that did not come along, and hands that to the same code that asks for a view's bodies.

A body that never came used to pass unless its owner's server was told to stay connected. Treating every cacheable body as owed would blame the host
for bodies that a crash had rightly cost it. So the checker asks the host after the personal servers have gone: a body that it gives out then was in a cache.
