# Restoring a community that had grown left two live logs

- **Found by** a model that followed the hosting page. 0.3.0 has it.
- **How it showed.** A community of three nodes lost its first machine. The page's only remedy was a restore, which founded a second cluster beside a majority of the first. Members wrote to different logs, or a saved post was dropped.
- **Cause.** `restore` did not look for the old nodes, and the page had no steps for this loss.
- **Fix.** A real restore asks each peer address in the backup which host is there, and refuses if it is this one. The page now joins a new node in the lost one's place. `hearth host` took its node's number to be 1, and would have given that node's address and URL to the dead one, so it now reads the number.
- **Not chosen.** An open port alone proves nothing, since another program may have the address by now. A check of the node's certificate needs the old authority's, and an operator may have only `host.key`.
- **Test.** `hosting::page::a_grown_community_is_not_restored_beside_its_nodes_and_loses_nothing_with_its_first_machine`.
- **Cost.** A restore waits up to 5 s for machines that are gone. The peer port tells any caller the host's public key, as the clients' port does.
- **Left.** A node is not found if it joined after the backup, is frozen or cut off, or runs 0.3.0 or earlier. [A later fix](restore-beside-silent-nodes.md) covers most of that.
