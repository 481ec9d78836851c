//! Reading while a shard moves.

use hearth_core::wire::call::GetBodies;

use crate::bodies::post_and_hold;
use crate::feeds::founded;

#[tokio::test]
async fn a_call_is_passed_on_if_its_replica_leaves_the_node_meanwhile() {
    let (cluster, _, owner, group) = founded(4).await;
    let (holders, _) = cluster.holders(group).await;
    let leaving = *holders.iter().find(|node| **node != 1).unwrap();
    // The owner never answers, so each call spends nearly all its time waiting at the replica.
    let mut silent = cluster.connect(1).await;
    let (reference, _) = post_and_hold(&mut silent, &owner, group).await;
    let get = GetBodies {
        group: group.id,
        refs: vec![reference],
    };
    let (mut reader, is_drained) = (cluster.connect(leaving).await, std::cell::Cell::new(false));
    reader.call(get.clone(), None).await.unwrap();
    let keep_calling = async {
        while !is_drained.get() {
            reader.call(get.clone(), None).await.unwrap();
        }
    };
    tokio::join!(keep_calling, async {
        tokio::time::sleep(crate::reader::QUIET / 3).await;
        cluster.drain(leaving);
        cluster.until_drained(leaving).await;
        is_drained.set(true);
    });
}
