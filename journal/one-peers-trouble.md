# One peer's trouble stays with that peer

These were found by reading, after the run on [a thousand machines](growth.md) collapsed. None is shown to have caused that, and none was timed.

| Trouble | It spread by | Now |
|---|---|---|
| A link reopens | Every unanswered batch was sent again, to any node. | A batch notes which opening of its own link it took. |
| A node is dead | Every higher node dialled it 20 times a second. | The pause doubles after every eight failures, up to 1.6 s. A knock or the other lane's opening ends it. |
| A node is away | Nothing was evened out anywhere. | Only its own shards are left alone. |
| A link is broken | A dead node could not be removed, since the node behind that link might reach it. | That node is asked by way of a third. |
| A node has not started | The cluster was not founded. | The operator can say `hearth cluster found`. |

## Why some dials never back off

Backing off everywhere looked harmless. But a node that returns on an image from when it was alone knows no peer, and so cannot knock. It waits half a second to be dialled, and then leads its old cluster.
So nodes that share a shard with it, and the catalog's voters, keep dialling the quick lane ten times a second.

## Why a short-handed founding needs the operator

| Design | Finding |
|---|---|
| Found once a majority is there | Nodes 1 and 2 found and save edits. Node 1 is set up again from the folder that `init` wrote, while 2 is down and 3 starts for the first time. One lost disk has then made two histories. |
| The operator's word, to the lowest node that runs | Built, and removed. A restore writes the backup only into node 1's folder, so node 2 would have founded an empty cluster under the restored host's key. |
| **The operator's word, to node 1** | Chosen. Shards gather a majority of their voters, as after a recovery, and take in the rest later. |

## What we left

One shard with no leader still makes every node fail `/ready`. Restores, backups and rolling restarts all ask that of the whole cluster, and `/serving` already answers for the node alone.
