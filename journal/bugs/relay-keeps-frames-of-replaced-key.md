# A relay kept the frames of a replaced key for ten minutes

- **Found by** a model that tested relays on real processes. A member who was behind refused those frames a minute after he had heard of the new key, and so never reached a retraction.
- **Cause.** A relay keeps a quiet group's frames for ten minutes, and clients allow an old key for one. Only the checkpoint was dropped. By reading, a node that came back with the old key could also give a relay new ones.
- **Fix.** A feed drops the frames of an earlier key than the newest that its server knows, and takes none from an upstream, live or from the log.
- **Test.** `a_relay_lets_go_of_the_frames_of_a_replaced_key`. No test has a node that comes back with the old key.
- **Cost.** After a change of key, readers who are behind catch up from a node's log.
