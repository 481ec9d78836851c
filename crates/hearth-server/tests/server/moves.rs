//! Reading and backing up while a shard moves.

use std::io::Read;

use hearth_core::wire::call::GetBodies;

use crate::bodies::post_and_hold;
use crate::feeds::founded;
use crate::support::{Cluster, Member};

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
        hidden: false,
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

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_follows_a_shard_that_moves_while_it_waits_for_a_checkpoint() {
    let cluster = Cluster::start_with(2, |layout| layout.replicas = 1).await;
    let (mut client, mut groups) = (cluster.connect(1).await, Vec::new());
    for _ in 0..4 {
        groups.push(client.found(&Member::new()).await);
    }

    let (mut backup, mut bytes) = (
        cluster.admin_client(1).download("/backup").unwrap(),
        vec![0],
    );
    backup.read_exact(&mut bytes).unwrap();
    cluster.drain(2);
    backup.read_to_end(&mut bytes).unwrap();
    // Only a whole backup ends with the catalog, which lists every group.
    let end = &bytes[bytes.len().saturating_sub(400)..];
    for group in groups {
        let is_listed = end.windows(group.id.0.len()).any(|it| it == group.id.0);
        assert!(is_listed, "{}", String::from_utf8_lossy(end));
    }
}
