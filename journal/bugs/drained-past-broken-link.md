# Open: a running node is called drained across one broken link

- **Found by** a model checking its record of drains under faults.
- **How it showed.** Only the link between the asked node and the leaving one was silent. `drain` said that the node could be stopped, and 120 of its 200 texts stayed on its disk, also after their retraction.
- **Cause,** by reading. `Bodies::dismiss` takes its own quiet link to mean that the node is away, and an away node is not waited for.
- **Not tried,** since it was found too late. The order to erase could go by way of another node, as an owner's bodies do.
- **Test.** The story of the same name.
