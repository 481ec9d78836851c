# A node whose disk hung could not be removed

- **Found by:** a model testing the nodes.
- **How it showed:** Its shards moved within seconds, and then `remove` waited for ever with no word of why. The node was never shut out, and the key never replaced.
- **Cause:** A node was removed only once it had erased its texts or had no link. This one did neither.
- **Fix:** The node answers within five seconds, and reports when its erasing has got no further for twenty. It is then removed, and the command says to destroy its disk. While it waits, the command says for what.
  A plain limit on the wait lost, since a large cache takes long to overwrite on a sound disk.
- **Test:** `a_node_whose_disk_hangs_is_removed_and_its_secrets_are_replaced`.
- **Cost:** The texts stay on that disk.
