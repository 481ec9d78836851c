# A pairing stored the member without their other device

- **Found by:** a model that tested personal servers.
- **How it showed:** On a slow disk `hearth pair` timed out, and yet the server signed as the member. It had no peer and no records, and `flush` exited with 0.
- **Cause:** The disk's work ran under the 10 seconds of a greeting, and the peer was stored after the member.
- **Fix:** Only the network is under that limit. The peer is stored first, and one whose member never came is dropped at the next start.
- **Tests:** `a_pairing_whose_sync_fails_never_leaves_the_member_without_their_other_device`. None slows the disk.
- **Cost:** None.
