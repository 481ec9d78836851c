# Where the time goes

## The questions

Our own machine is busy with builds, and the main job needs 32 quiet cores, so each run here borrowed one machine of that size and gave it back. Each question was written before its run.

1. At `3cb252dc`, where do nodes, relays and the tool spend their time on the worst day, and on half of the network? Who finishes last, and why?
2. The same with the programs' symbols, which the linker had dropped. And with a timer at each stage: where do live edits wait for seconds early in the storm, and what sets the rate of draining?
3. What does each first draft gain by itself: the beat, waking a relay's polls at a pace, a gate each for live edits and backlog, and the placing of the tool's workers? Where does backlog's time go?
4. What do these gain, each by itself: the relay's shortcut for sends, beats of 8 ms, backlog that buys idle cores sooner, and one poll in each pass of a relay?
5. With the beat landed: what do the worst day, half of the network, `hot-group` and `cost-storm` now wait for?
6. Does a little backlog ride with the next beat for nothing? Do the pace's new rule, and a higher cap, drain the worst day in 60 s?
7. With all of that landed, where does the time go now? And how much of the gain is the load tool's? For that, `3cb252dc` runs under today's tool, on the same machine.
