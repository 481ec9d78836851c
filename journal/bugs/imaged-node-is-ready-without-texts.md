# A node that was put back from an image was ready without its texts

- **Found by:** a model testing the core.
- **How it showed:** The operator rolled back one node at a time, and waited for `/ready` each time. About 1,300 of 1,500 saved texts were then on no node.
- **Cause:** The image's marks called its cache filled. Consensus doubted the disk, but the cache did not.
- **Fix:** After any start that may be an image's, each cache must be filled anew. That is noted on disk before the node takes part.
- **Test:** `so_is_a_node_on_an_old_image`.
- **Cost:** A reboot looks the same, so the node makes a round of mending before it is ready. If it lacks any text while another replica is dead, that takes 10 seconds, and removing the dead one needs `--without-texts`.
