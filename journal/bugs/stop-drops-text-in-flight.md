# Open: a stop of every node loses a saved text that is still on a bulk link

- **Found by** a model testing the fix of [move-drops-late-text](move-drops-late-text.md). 8ead677 has it too.
- **How it shows.** Long messages between nodes lag by 0.2 s, and all nodes are stopped at once after `saved`. The post is then unavailable while its owner is away. With no lag, the tester lost none of 15,752 texts in 8 stops.
- **Cause.** A node that stops caches what has reached it, but does not wait for its links.
- **Not fixed, and not tried,** for lack of time to test a change to stopping. It could make the round trip on each bulk link that a lender makes.
- **Test.** The story of the same name, as an expected failure.
