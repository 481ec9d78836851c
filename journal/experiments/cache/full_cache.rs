//! Writes 1 GiB of texts from groups and members of very uneven size into a cache of 256 MiB.
//! Copy it to `crates/hearth-store/examples`, and give it an empty folder.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::{Did, EditId, GroupId, PublicKey};
use hearth_store::ShardId;
use hearth_store::bodies::{BodyCache, Label};
use hearth_store::disk::RealDisk;
use rand::{Rng, SeedableRng, rngs::SmallRng};

const LIMIT: u64 = 256 << 20;
const TEXTS: u64 = 2 << 20;

fn main() {
    let cache = BodyCache::new(Arc::new(
        RealDisk::new(std::env::args().nth(1).unwrap()).unwrap(),
    ));
    let members = Vec::from_iter((0..=255).map(|it| Did::of(&PublicKey([it; _]))));
    let (mut rng, mut all) = (SmallRng::seed_from_u64(1), Vec::new());
    let (mut rounds, mut took) = (0, Duration::ZERO);
    for seq in 0..TEXTS {
        let [group, member] = [(); 2].map(|()| 256_f64.powf(rng.random()) as u8);
        let (post, shelf) = (
            EditId(rng.random()),
            cache.shelf(ShardId(u16::from(group % 4))).unwrap(),
        );
        let label = Label::new(&GroupId([group; _]), &members[usize::from(member)], seq);
        assert!(shelf.store_first(label, &post, &[7; 452]));
        all.push((group, post, shelf));
        if seq % 4096 == 0 {
            cache.tend().unwrap();
            rounds += u32::from(cache.usage().size_bytes > LIMIT);
            let began = Instant::now();
            cache.shrink(LIMIT, |_| Some(Vec::new())).unwrap();
            took += began.elapsed();
        }
    }
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    let written: f64 = io.split_whitespace().nth(3).unwrap().parse().unwrap();
    let losers = all.iter().filter(|it| !it.2.has(&it.1)).map(|it| it.0);
    println!(
        "{:.1} bytes written for each; {} of 255 groups lost a text; {:.0}% of the limit is live; {rounds} rounds of {:?}",
        written / (TEXTS * 512) as f64,
        std::collections::BTreeSet::from_iter(losers).len(),
        (cache.usage().bodies * 512 * 100) as f64 / LIMIT as f64,
        took / rounds,
    );
}
