# The load tool's own delays

## The problem

On the worst day the tool used 11 of its 13 cores in calm, and 12 in the storm. Its timed readers were 30 ms behind at p90 and 152 at p99, though each of their workers needed only a third of a core.
That is part of every visible time. Readers' lateness also holds the backlog back, so it is part of the drain too.

## One task for all delays

Each link had two tasks, a pipe and two of the runtime's timers, which round up to a millisecond. Timed readers also had a second thread in each worker, so that their delays began on arrival. Those threads took 0.6 cores,
and a send to a timed reader woke three threads in turn.

Now one task tends all of a worker's links. It looks at their sockets at least every 2 ms, and takes the time of arrival from the kernel (`SO_TIMESTAMPNS`). Its timer is a `timerfd`.
Nothing is handed on before its delay has passed. Bytes that came between the same two looks all get the later time, which counts against the servers.

| Left | Why |
|---|---|
| The `nix` crate, for a safe `recvmsg` | It turns on a feature of `libc`, so every library would be built again. Three short unsafe calls stand in its place. |
| The whole round trip on the way down, and none on the way up | It is the same as setting the servers' clocks ahead, and would save a timer for each edit. But a reader can have a round trip of its own, and the figures would be harder to believe. |
