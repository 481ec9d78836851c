# Readers who stop reading

**The problem.** Two faults had one cause: replies and catch-up frames were made first, and then waited for the socket. They took memory
without bound, and they kept bodies that were retracted while they waited.

## Memory

Each connection already had a limit of 32 MiB, but nothing limited the connections together, and HTTP had no limit at all.

We opened up to 400 connections that read nothing, 30 ms apart, against one node, while one honest client asked for a page after every tenth.
The figures are single runs on a shared 32-core machine. The new build was a debug build, and the runs of 0.1.0 were stopped past 2,000 MiB.

| Each connection | 0.1.0: peak memory | Now, with 400 | The honest client's longest wait now |
|---|---|---|---|
| Asks a node for 32 stretches of the log | 2,871 MiB with 72 | 688 MiB | 0.12 s |
| Asks a relay for the same | 2,350 MiB with 62 | 332 MiB | 1.98 s |
| Asks a node for a page of 6 MB over HTTP | 2,008 MiB with 246 | 443 MiB | 0.01 s |
| Follows a group from far behind | 104 MiB with 400 | 114 MiB | 0.01 s |

No honest call failed. The limit is 256 MiB of counted bytes; we take the rest to be the allocator's, and did not profile it.

| Option | Why it was not chosen, or was |
|---|---|
| Make replies wait for room in a shared budget | Those who never read hold the budget, so everyone else waits for them. |
| Close the connection whose reply is oldest | An honest reader on a thin link always has the oldest reply. |
| Count everything that is queued on a socket | Live frames are shared. A crowd of 5,000 that is a little late would count as gigabytes, and be thrown out just when it is slow. |
| **Close the connection with the most bytes times time stalled** | A socket that takes any byte starts again from zero. A frame from the log is counted once, for the reader who caused it. |

Only the last was built; the others lost by reasoning.

## Bodies

| Where a body waited | What happens now |
|---|---|
| In a frame read from the log | Withdrawals were noted only for frames that other readers could still join, which is two seconds, and none at all with fewer than four readers. They are now noted for as long as anyone holds the frame. |
| In a page of posts, while a missing body was searched for | The page is built again after the search. |
| In a reply behind a full socket | After 100 ms the call is made again, while nothing else is sent. |

For replies we first meant to note withdrawals, as for frames. But a relay that does not follow a group never hears of them. Sending the late
reply without its bodies would have been simplest, and would have told a slow client that posts are unavailable. Making the call again gives
the right answer on any server, and costs a slow client about twice the work. A relay's connection is shared by many clients, so there a late
reply is refused, and the relay asks elsewhere.

## What went wrong

- The page that is built again first kept its old range of posts under the new number. The outside checker caught that.
- The first test of late replies passed with the fix taken out. Its calls went in separate packets, and only the first was begun before the
  socket filled.
