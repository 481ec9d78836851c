//! What reading the largest group costs, after a restart.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use hearth_core::wire::call::GetPages;
use hearth_core::{GroupId, PageKey};
use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::Machine;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Reports;

const SHARD: ShardId = ShardId(0);

/// Opens random old pages with their proofs.
pub(crate) fn browse(machine: &Machine, group: GroupId) -> Result<()> {
    let reader = machine.group(SHARD, group)?;
    let posts = reader.pages(&[PageKey::Count(0)])?.1[0]
        .count()
        .context("no count")?;
    let (mut rng, mut times) = (SmallRng::seed_from_u64(1), Vec::new());
    for _ in 0..1000 {
        let page = rng.random_range(0..=posts / 64);
        let keys = vec![PageKey::Timeline(0, page), PageKey::Marks(0, page)];
        let (start, newest) = (Instant::now(), Vec::new());
        reader.proven(
            &GetPages {
                group,
                keys,
                newest,
            },
            1,
        )?;
        times.push(start.elapsed());
    }
    times.sort();
    println!(
        "an old page with its proof: p50 {:.2?}, p99 {:.2?}",
        times[500], times[990]
    );
    Ok(())
}

/// Reads the whole log on one thread.
pub(crate) fn replay(machine: &Machine, group: GroupId) -> Result<()> {
    let (reader, start) = (machine.group(SHARD, group)?, Instant::now());
    let mut after = 0;
    while let Some(last) = reader.log(after, 4096)?.1.entries().last() {
        after = last.seq;
    }
    println!("replay: {after} entries in {:.2?}", start.elapsed());
    Ok(())
}

/// Copies the group's shard to `other`, on one thread.
pub(crate) fn rebuild(
    machine: &Machine,
    reports: &Reports,
    (other, other_reports): (Machine, Arc<Reports>),
) -> Result<()> {
    let (start, mut size_bytes, mut number) = (Instant::now(), 0, 0);
    loop {
        machine.run(SHARD, Task::Export { export: 1, number })?;
        machine.work()?;
        let Some(Report::Exported {
            index, chunk, last, ..
        }) = reports.0.lock().take()
        else {
            anyhow::bail!("no chunk");
        };
        size_bytes += chunk.len();
        other.run(
            SHARD,
            Task::Import {
                index,
                chunk,
                number,
                last,
                is_doubted: false,
            },
        )?;
        other.work()?;
        let Some(Report::Imported { next: Some(next) }) = other_reports.0.lock().take() else {
            anyhow::bail!("the snapshot was refused");
        };
        number = next;
        if last {
            println!(
                "rebuild: {} MB in {:.2?}",
                size_bytes / 1_000_000,
                start.elapsed()
            );
            return Ok(());
        }
    }
}
