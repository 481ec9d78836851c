# Open: a node that crashes just after an unhiding can erase the text that was offered again

- **Found by** a model fixing [replay-erases-cached-text](replay-erases-cached-text.md). It was a known issue with no test.
- **How it shows.** All three nodes were killed as soon as the offer was confirmed, and each was started alone. Two of them erased the text.
- **Cause.** A replica saves how far its log is committed at the next heartbeat. With no majority, it replays the hiding but not the unhiding, and erases what is hidden.
- **Not fixed, and not tried.** To wait for a majority would keep hidden texts on the disk, which was a bug before. The offer's confirmation would have to wait until the replica has saved that number. That changes the consensus code, and there was no time to test it.
- **Test.** The story of the same name, as an expected failure.
