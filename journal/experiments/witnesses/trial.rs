//! What 16 witnesses of each of 400 retractions cost, by the two ways of asking. The process holds three nodes, a relay and the clients.

use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::Action;
use hearth_core::wire::call::{GetAttestations, GetLog, GetWitnessed};

use crate::feeds::founded;
use crate::reader::{Reader, after, connect};

fn cpu_ms() -> u64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let fields = stat.rsplit(") ").next().unwrap().split(' ').skip(11);
    10 * fields.take(2).map(|it| it.parse::<u64>().unwrap()).sum::<u64>()
}

#[tokio::test]
async fn witnesses() {
    let (cluster, mut writer, owner, group) = founded(3).await;
    writer.close(&owner, group).await;
    let relay = cluster.relay(&[1, 2, 3].map(|it| cluster.address(it)));
    let mut witnesses = Vec::new();
    for _ in 0..160 {
        witnesses.push((writer.join(group).await, connect(relay.address()).await));
    }
    let mut all = Vec::new();
    for _ in 0..400 {
        let (post, _) = writer.post(&owner, group, b"regretted").await;
        all.push((post, writer.act(&owner, group, Action::Retract { post }).await));
    }
    let mut reader = Reader::as_member(relay.address(), after(group, 0), &owner).await;
    reader.head().await;
    for way in ["idle", "old", "new"] {
        let (before, counts, all, group) = (cpu_ms(), hearth_client::counts::all(), &all, group.id);
        let began = tokio::time::Instant::now();
        let each = witnesses.iter_mut().enumerate().map(|(n, (member, client))| async move {
            for (step, &(post, (id, seq))) in all.iter().skip(n % 10).step_by(10).enumerate() {
                let due = Duration::from_millis(400 * step as u64 + 5 * n as u64 / 2);
                tokio::time::sleep_until(began + due).await;
                if way == "old" {
                    let log = GetLog { group, after: seq - 1, limit: Some(1), evidence: true };
                    client.call(log, Some(&*member)).await.unwrap();
                    let ask = GetAttestations { group, ids: vec![post, id], closings_after: seq };
                    client.call(ask, Some(&*member)).await.unwrap();
                } else if way == "new" {
                    let found = client.call(GetWitnessed { group, seqs: vec![seq] }, Some(&*member)).await;
                    assert_eq!(found.unwrap().runs.len(), 1);
                }
            }
        });
        join_all(each).await;
        let now = hearth_client::counts::all();
        let grown = |name| now.get(name).unwrap_or(&0) - counts.get(name).unwrap_or(&0);
        let grown = ["upstream_calls.first", "confirmations", "testimonies_made"].map(grown);
        println!("{way}: {} ms of CPU in {:?}, {grown:?}", cpu_ms() - before, began.elapsed());
    }
}
