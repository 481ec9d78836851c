# Checking the shortcut for sends, and the syncs of texts

A model that wrote none of it reviewed ten commits at a733125f, in about twenty minutes on four crowded cores. Most of this was reading, and each section says what was run.
It found no reused nonce, leak, lost text or wrong answer. It found [one stall](bugs/walker-fills-socket-during-turn.md), which is fixed, and [two narrow gaps](#what-is-left), which are not.

## Walkers that borrow a TLS key

This is [the shortcut](shortcut.md), in ef1ef32d and c40940b5.

| Question | Answer | How we know |
|---|---|---|
| Can a nonce be used twice? | No. The count of records lives inside the key, which has one holder at a time. | Read |
| Can records be torn or out of order? | No. What a full socket leaves goes before any other write. | A new test has three threads send 900 messages of up to 70 kB to one reader, who changes keys 18 times. It passed 30 runs of 30. |
| Does it survive the cipher's limit? | Yes. | A new test lowers the limit to each of 16 to 31 records. |
| TLS 1.2? | It gets no shortcut. | The existing test |
| A closed and reused descriptor? | No. The shortcut and the socket's owner lie in one structure, and the shortcut is dropped first. | Read |
| A frame after access has ended? | No. A walker uses the same door as the connection's task, and a follow's end takes the party's lock. | Read, and the existing tests of crowds and feeds |

A walker borrows the key that rustls used last. If a write *ended* with a change of key, it would borrow the retired one, and the client would end the session.
We expected that bug. But rustls 0.23.49 changes keys before a write's next record, so it does not happen. The test of the limit is there to notice if a later rustls differs.

## Signatures in a batch

We read adfdbbbe and the library's batch equation, and ran nothing new. Both checks follow ZIP 215 and refuse weak keys first.
The batch's weights follow from a hash of every key, message and signature, so forgeries cannot be chosen to cancel. Only a batch that holds is remembered.
If one fails, each frame is checked alone, so the frames before the forged one are taken. Those after it are dropped with the follow, as they would be if they came singly.

## Syncs that cover texts unseen

For aa7a8c3d and 465e7007, we ran one node under `strace` while a client posted to random groups. For each text, we compared the first write over its copy in the journal with two syncs: that of its cache file, begun after the text was written, and that of the file's folder.
We also retracted some posts, and searched `bodies/` until their texts were gone.

| Shards | Added to each sync | Texts | Overwritten too early | Longest life of a copy | Retractions | Slowest erasure |
|---|---|---|---|---|---|---|
| 8 | Nothing | 789 | 0 | 0.7 s | 19 | 0.4 s |
| 8 | 150 ms | 103 | 0 | 2.0 s | 5 | 0.4 s |
| 64 | Nothing | 702 | 0 | 0.9 s | 18 | 0.5 s |
| 64 | 40 ms | 344 | 0 | 1.3 s | 8 | 0.3 s |
| 64, with no pause between posts | Nothing | 1,330 | 0 | 5.0 s | 6 | 0.5 s |

No copy stayed. The manual promises about a second for an erasure. We did not plant a bug to see the script fail.
465e7007 now has a unit test of which texts a sync covers. It does not drive the loop that lets go in the middle of a round.

## The rest, which was only read

- **c0a730d1.** Only posts are purged, and groups are suspended. Both orders go by id, whatever a catalog lists, and no change takes a group off the list within an epoch. A group that is found gains only its shard, which then judges access as usual.
- **03041bee.** A carrier's flag no longer counts as a text. See below for runs with several revisions.
- **0b462548.** A shard whose texts are refused is named in the answer, so that node does not count toward `saved`.
- **1b1ea3a3.** A wrapper comes from the same function as a timeline's row. Revising, hiding and retracting change only the mark, which is read as before.
- **a23fb56b.** We read how readers are kept from hidden marks and verdicts, and not the new sum of results.

## What is left

Both were found by reading. Both have since been fixed: [the first](bugs/waiver-covered-whole-run.md) and [the second](bugs/sync-failed-unnoticed.md).

- **`textless` covers a whole run.** The client signs it if any revision in the run is bare or `uncached`, and does not split runs by that. A dishonest carrier could then leave out the text of another revision in that run, whose post is blank until its author is back. The fix is to end a run where its revisions begin to differ in this.
- **A failed sync can go unnoticed for one round.** A file whose tail could not be overwritten is trimmed again later, with a sync of its own. If that sync is told of a failure while `Shelf::persist` syncs the same file, the file is marked as in doubt, but no loss is counted and `persist` succeeds.
  Since aa7a8c3d, the journal then lets go without seeing that mark. The next round writes the file again. To cost one replica a text, this takes three faults of its disk, and then a power cut or the loss of the cached page. The fix is for `persist` to count a file that is in doubt after its sync as failed.

## What was not checked

- No power was cut, and no disk failed or filled. The traces show only the order of calls, on one node.
- The only TLS client was rustls. No browser or OpenSSL read a walker's records.
- No new test bans a reader in the middle of a walk.
- The operator's word was read but not tried. Nor was what becomes of a found group whose listing `go-on` has lost for good.
