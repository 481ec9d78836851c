# A pairing stored the member without their other device

- **Found by:** a model that tested personal servers.
- **How it showed:** On a slow disk `hearth pair` timed out, and yet the server signed as the member. It had no peer and no records, and `flush` exited with 0.
- **Cause:** The disk's work ran under the 10 seconds of a greeting, and the peer was stored after the member.
- **Fix:** Only the network is under that limit. The peer is stored first, and one whose member never came is dropped at the next start.
- **Tests:** `a_pairing_outlasts_a_disk_that_is_slower_than_a_greeting`. None covers a crash between the two writes. One that failed each sync in turn passed without the fix too, since other writes used up its failures.
- **Cost:** None.
