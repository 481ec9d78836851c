# A node was ready before it had its texts

- **Found by:** a model testing the core.
- **How it showed:** The operator gave each node a new disk in turn, and waited for `/ready` each time. 7,952 of 10,000 saved texts were then on no node.
- **Cause:** Readiness asked only consensus. Only the census, which moves shards, asked the caches.
- **Fix:** `/ready`, `/status`, the metric and the status page take readiness from one function, which asks the caches too.
- **Test:** `a_node_on_a_new_disk_is_ready_only_once_it_has_every_text`.
- **Cost:** A node that takes over a shard is unready until it has copied that shard's texts and files.
