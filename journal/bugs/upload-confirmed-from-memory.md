# Open: an upload is confirmed while it is only in the nodes' memory

- **Found by** a model testing the fix that confirms an upload only once it is stored. The build before it has the bug too.
- **How it showed.** All nodes were killed 0.1 s after an upload, or had full disks for 5 s. The file was then on no node, and its owner, though online, never uploaded it again.
- **Cause,** by reading. `Bodies::store` says `Stored` once the bytes are queued, and the cache writes them up to 0.5 s later. A failed write drops the whole segment.
- **What failed.** Writing the bytes before answering ([the patch](../experiments/uploads/write-before-confirming.patch)) made both stories pass. A tester then found three faults of its own, so it was left out:
  - An upload that did not fit was tried again and again, and each failed write dropped the newest segment, with other members' confirmed files. A failed append should cut off only what is unwritten.
  - A hung cache disk on the uploader's node kept the file from the two sound replicas. The local write needs the deadline that the others have.
  - A hung cache disk on another replica slowed every upload to 30 kB/s. One that missed its last deadline should not be waited for.
- **Tests.** The stories `killed-after-upload` and `full-disk-confirms-upload`.
