//! A backlog over many groups, all offered at once.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use rand::{Rng, rngs::SmallRng};
use rand_distr::Zipf;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::samples::payload;
use crate::traffic::Traffic;
use crate::writers::{Backlog, save};
use crate::{Entry, HOT_GROUP, Peer};

/// One writer's part of the storm.
#[derive(Default)]
pub struct Share {
    /// Whole groups. A group has one writer, so that its order holds.
    own: Vec<Entry>,
    /// For the same reason these go through the hot group's own writer, a few with each batch.
    hot: Vec<Bytes>,
}

/// Each group gets entries in proportion to its size, the hot group too, as in Hearth's storm.
pub fn plan(traffic: &Traffic, rng: &mut SmallRng) -> Result<Vec<Share>> {
    let mut shares: Vec<Share> = Vec::new();
    shares.resize_with(traffic.storm_writers.get(), Share::default);
    let groups = Zipf::new(f64::from(traffic.groups), 1.0)?;
    let mut counts = vec![0; traffic.groups as usize];
    for _ in 0..traffic.storm {
        counts[rng.sample(groups) as usize - 1] += 1;
    }
    let mut bytes = || payload(None, traffic.entry_bytes.into(), rng);
    for turn in (0..shares.len()).cycle().take(counts[0]) {
        shares[turn].hot.push(bytes());
    }
    for (group, &count) in (HOT_GROUP..).zip(&counts).skip(1) {
        let lightest = shares.iter_mut().min_by_key(|share| share.own.len());
        let entries = (1..=count as u64).map(|seq| Entry {
            group,
            seq,
            bytes: bytes(),
        });
        lightest.expect("there is a writer").own.extend(entries);
    }
    Ok(shares)
}

/// How long it takes until every entry is acknowledged.
pub async fn drain<P: Peer>(
    shares: Vec<(P::Writer, Share)>,
    batch: usize,
    backlog: mpsc::UnboundedSender<Backlog>,
) -> Duration {
    let (mut writers, start) = (JoinSet::new(), Instant::now());
    let (unsaved, mut all_saved) = mpsc::channel(1);
    for (mut writer, Share { own, hot }) in shares {
        let (backlog, unsaved) = (backlog.clone(), unsaved.clone());
        writers.spawn(async move {
            let queue = |bytes| {
                backlog.send((bytes, unsaved.clone())).ok();
            };
            let with_each = (hot.len() * batch).div_ceil(own.len().max(1));
            let mut hot = hot.into_iter();
            for batch in own.chunks(batch) {
                hot.by_ref().take(with_each).for_each(queue);
                save::<P>(&mut writer, batch).await;
            }
            hot.for_each(queue);
            own
        });
    }
    drop(unsaved);
    // The entries are freed after the clock is read.
    let _entries = writers.join_all().await;
    all_saved.recv().await;
    start.elapsed()
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_hot_group_gets_its_share() {
        let options = crate::Options::parse_from(["peers", "--storm", "100000", "etcd"]);
        let shares = plan(&options.traffic, &mut SmallRng::seed_from_u64(1)).unwrap();
        let hot: usize = shares.iter().map(|share| share.hot.len()).sum();
        let own: Vec<_> = shares.iter().flat_map(|share| &share.own).collect();
        assert_eq!(hot + own.len(), 100_000);
        // The largest of 3,000 groups has 11.6% of all memberships.
        assert!((11_000..12_300).contains(&hot), "{hot}");
        assert!(own.iter().all(|entry| entry.group != HOT_GROUP));
    }
}
