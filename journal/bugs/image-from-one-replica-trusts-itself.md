# An image from when a shard had one replica trusted itself

- **Found by** a model testing the core (`image-from-one-replica-trusts-itself`).
- **How it showed.** A machine was imaged under `policy --replicas 1`. The shard grew to three replicas and saved a post. After a power cut the image started first, and gave that number again.
- **Cause.** The rule for reboots spared a replica that votes alone, by the word of the very disk that was in doubt.
- **Fix.** After a reboot, a node with such a replica takes no part until every node that it knows of has spoken, or the operator has excused them. Any that has held the shard since then shows the disk to be old.
- **Tests.** `an_image_from_when_a_shard_had_one_replica_waits_for_the_other_nodes`, and the one after it.
- **Cost.** With one replica and several nodes, a reboot while another node is down waits for that node or for `cluster go-on`. A single node waits for nobody.
