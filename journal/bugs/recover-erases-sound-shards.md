# A recovery erased the texts of shards that had lost nothing

- **Found by:** a model reading the project's own records.
- **How it showed:** After any `recover`, every post on the host was blank until its owner returned, and for good otherwise. A test demanded that.
- **Cause:** The caches had one epoch, and were all emptied at the next, since a retraction might have been lost somewhere.
- **Fix:** The catalog records since when recoveries have spared the shards that they left alone, and a node empties only the other shards. That holds for a node that has missed several recoveries, and an epoch of an earlier release spares nothing.
  Lenders of the spared shards stay lenders.
- **What was guessed wrong:** That a shard with a majority has lost nothing. Images of all the nodes have majorities too, and sparing them would show retracted texts.
  So nothing is spared after a proof of a loss, or when a backup has more of such a shard.
  The first version also erased everything when restarted nodes were recovered for no visible reason, as a worried operator might do after a power cut. The command now asks for `--images` after reboots. After a mere restart, the node's note in memory rules images out.
  A model testing the fix then found that a shard whose nodes had only rebooted counted as damaged. Its texts were erased, and it passed for the reason of a recovery of images, which then showed retracted texts.
  Such a shard is now told apart by its replicas' former identities. It explains nothing, and keeps its texts on `--images no`.
- **Tests:** `a_recovery_after_a_power_cut_asks_about_images_and_then_erases_no_more`, `a_recovery_erases_the_texts_of_just_the_shards_that_lost_their_majority`, and the three before it in `dropping.rs`.
- **Cost:** A field and a change in the catalog's format. Images that keep the nodes' memory, or that come with a second loss, are taken for sound shards unless a client proves the loss or the operator says `--images yes`.
- **Left:** A shard that goes on from a minority still loses all its texts. Only their owners could say that they are not retracted, and an owner who can say so can also send them.
