# Two swapped volumes stayed down after they were put back

- **Found by** a model testing the operator's tools, 3 times in 3.
- **How it showed.** Two nodes were started on each other's data folders, and then on their own again. Their shards stayed down until `recover`, which drops every cached text.
- **Cause.** A node that found another's folder took it over: it wrote its own id there, and every replica gave up its identity. The owner then did the same in turn.
- **Fix.** A node whose `last-run` shows that it has been in the cluster refuses another node's folder, before consensus writes anything. A folder that is known to be a copy is still taken over, and so is any folder by a node with no `last-run`.
- **Test.** `volumes_that_were_swapped_by_mistake_work_again_when_they_are_put_back`. In the tester's script, all 30 texts are now served after the swap is undone. `a_node_started_on_another_nodes_folder_catches_up_as_itself` gave an image to a node with a trace, which is now refused. It runs both cases that remain.
- **Cost.** A node that is given a block-level clone of a peer's volume starts only once its `last-run` is removed. Copies that are mixed up in a move are still taken over, and their originals have to be used again.
