//! Two ways to replay a log of N entries (first argument) that is already in memory: one thread
//! that holds every page, against `hearth_client::replay`. The mix is that of big-history.toml.
//!
//! To run it, copy it to crates/hearth-client/examples/.

use std::collections::HashMap;
use std::time::Instant;

use hearth_client::replay::{self, Depth, Failure, Heading, Part, Source};
use hearth_core::log::entry::{Posted, Reacted, Revised};
use hearth_core::log::frame::Outgoing;
use hearth_core::proof::LogTree;
use hearth_core::proof::state::{Leaf, state_root};
use hearth_core::*;
use rand::prelude::*;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FOUNDING: EditId = EditId([1; 28]);
const FRAME: u64 = 8000;

struct Memory(Heading, std::vec::IntoIter<Frame>);

impl Source for Memory {
    fn heading(&self) -> &Heading {
        &self.0
    }

    fn next_part(&mut self) -> Result<Option<Part>, Failure> {
        let evidence = Vec::new();
        Ok(self.1.next().map(|frame| Part { frame, evidence }))
    }
}

/// Of every 1,000 entries, the first 560 are posts, spread over 8 channels.
fn entry(seq: Seq, host: PublicKey, author: Did, rng: &mut SmallRng) -> Entry {
    let posts = (seq - 1) / 1000 * 560 + ((seq - 1) % 1000).min(560);
    let place = |post: u64| PostAt {
        channel: (post % 8) as u16,
        index: (post / 8) as u32,
    };
    // The k-th newest post has weight 1/k.
    let at = place(posts.saturating_sub((posts as f64).powf(rng.random()) as u64));
    let (post, cid, size) = (EditId(rng.random()), Cid(Hash(rng.random())), 100);
    let effect = match (seq - 1) % 1000 {
        _ if seq == 1 => Effect::Found {
            host,
            profile: Profile::default(),
        },
        0..560 => Effect::Post(Posted {
            at: place(posts),
            cid,
            size,
            parent: None,
        }),
        560..900 => {
            let (member, emoji) = (rng.random_range(0..60_000), "👍".into());
            Effect::React(Reacted {
                at,
                member,
                emoji,
                on: true,
                overflow: false,
            })
        }
        900..962 => Effect::Revise(Revised {
            at,
            post,
            cid,
            size,
        }),
        _ => Effect::Retract { post, at: Some(at) },
    };
    let id = if seq == 1 {
        FOUNDING
    } else {
        EditId(rng.random())
    };
    Entry {
        seq,
        time_ms: 1_800_000_000_000 + seq,
        id,
        author,
        effect,
    }
}

fn timed<T>(what: &str, entries: u64, work: impl FnOnce() -> T) -> T {
    let cpu = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (began, used) = (Instant::now(), cpu());
    let result = work();
    let (wall, used) = (began.elapsed().as_secs_f64(), cpu() - used);
    let millions = entries as f64 / 1e6;
    println!(
        "{what}: {wall:.2} s, {:.2} M entries/s, {:.2} µs of CPU each",
        millions / wall,
        used / millions
    );
    result
}

fn main() {
    let entries: u64 = std::env::args().nth(1).unwrap().parse().unwrap();
    let (host, group) = (SecretKey::from_seed(&[1; 32]), FOUNDING.founded_group());
    let author = Did::of(&host.public());
    let frames = (0..entries / FRAME).into_par_iter().map(|number| {
        let mut rng = SmallRng::seed_from_u64(number);
        let range = number * FRAME + 1..=(number + 1) * FRAME;
        let made = range.map(|seq| entry(seq, host.public(), author, &mut rng));
        let made: Vec<_> = made.map(|entry| (cbor::encode(&entry), entry)).collect();
        let outgoing = made.iter().map(|(bytes, entry)| Outgoing {
            seq: entry.seq,
            section: entry.section(),
            bytes,
            body: None,
        });
        Frame::seal(group, 1, outgoing, &host).unwrap()
    });
    let frames: Vec<_> = frames.collect();

    let (log, state_root) = timed("one thread", entries, || {
        let (mut log, mut pages) = (
            LogTree::default(),
            HashMap::<_, _, foldhash::fast::RandomState>::default(),
        );
        for frame in &frames {
            let header = frame.header.verify(host.public()).unwrap();
            for incoming in frame.entries(&header, None).unwrap() {
                log.push(incoming.bytes);
                for key in incoming.entry.touches() {
                    pages
                        .entry(key)
                        .or_insert_with(|| Page::empty(key))
                        .apply(key, &incoming.entry);
                }
            }
        }
        (
            log,
            state_root(
                pages
                    .iter()
                    .map(|(key, page)| Leaf::new(*key, &page.encode())),
            ),
        )
    });
    let (seq, log_root) = (log.seq(), log.root());
    let checkpoint = Checkpoint {
        v: 1,
        group,
        epoch: 1,
        seq,
        log_root,
        state_root,
        rules: 1,
    };
    let heading = Heading::new(group, host.public(), Signed::new(&checkpoint, &host));
    for _ in 0..3 {
        let mut source = Memory(heading.clone(), frames.clone().into_iter());
        timed("replay", entries, || {
            replay::check(&mut source, Depth::Replay, &mut |_, _| {}).unwrap()
        });
    }
}
