//! The hot group's log on the worst day, as `workloads/worst-day.toml` describes it.

use hearth_core::log::entry::{Posted, Reacted, Revised};
use hearth_core::log::frame::Outgoing;
use hearth_core::*;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng, rngs::StdRng};

pub(crate) const GROUP: GroupId = GroupId([7; 20]);
/// The entries of history, before the traffic begins.
pub(crate) const HISTORY: Seq = 1_000_000;
const LIVE_AUTHORS: u32 = 6250;
const LIVE_GAP_US: f64 = 250.0;
/// The storm's authors come one after another, each with one run.
const STORM_RUN: u32 = 24;
const STORM_GAP_US: f64 = 1e6 / 4320.0 * STORM_RUN as f64;
const STORM_AGE_US: u64 = 21_600_000_000;

pub(crate) fn host() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

struct Log {
    rng: StdRng,
    entries: Vec<(Entry, Vec<u8>)>,
    posts: Vec<PostAt>,
    counts: [u32; 8],
}

impl Log {
    fn place(&mut self) -> PostAt {
        let channel = self.rng.random_range(0..8);
        let index = self.counts[usize::from(channel)];
        self.counts[usize::from(channel)] += 1;
        self.posts.push(PostAt { channel, index });
        PostAt { channel, index }
    }

    fn id(&mut self, created_us: u64) -> EditId {
        let mut id = EditId(self.rng.random());
        id.0[..8].copy_from_slice(&created_us.to_be_bytes());
        id
    }

    /// Lognormal, with a median of 100 bytes and a 99th percentile of 1,000.
    fn body(&mut self) -> Vec<u8> {
        let radius = (-2.0 * (1.0 - self.rng.random::<f64>()).ln()).sqrt();
        let normal = radius * (std::f64::consts::TAU * self.rng.random::<f64>()).cos();
        let mut body = vec![0; (100.0 * (0.99 * normal).exp()).min(4000.0) as usize];
        self.rng.fill(&mut body[..]);
        body
    }

    fn push(&mut self, now_us: u64, created_us: u64, member: MemberNo) {
        // The k-th newest post is the target with a weight of 1/k.
        let back = (self.posts.len() as f64).powf(self.rng.random()) as usize;
        let at = self.posts[self.posts.len() - back];
        let age_us = self.rng.random_range(0..60_000_000);
        let (post, mut body) = (self.id(created_us - age_us), self.body());
        let (Content { cid, size }, on) = (Content::of(&body), true);
        let effect = match self.rng.random_range(0..1000) {
            0..560 => Effect::Post(Posted {
                at: self.place(),
                cid,
                size,
                parent: None,
            }),
            560..620 => Effect::Revise(Revised {
                at,
                post,
                cid,
                size,
            }),
            620..960 => {
                let (emoji, overflow) = ("👍".into(), false);
                Effect::React(Reacted {
                    at,
                    member,
                    emoji,
                    on,
                    overflow,
                })
            }
            960..995 => Effect::Retract { post, at: Some(at) },
            _ => Effect::Hide {
                post,
                at,
                on,
                clears: None,
            },
        };
        let entry = Entry {
            seq: HISTORY + 1 + self.entries.len() as Seq,
            // A commit is made every two milliseconds.
            time_ms: now_us / 2000 * 2,
            id: self.id(created_us),
            author: Did::of(&PublicKey(Hash::of(&[&member.to_be_bytes()]).0)),
            effect,
        };
        if entry.content().is_none() {
            body.clear();
        }
        self.entries.push((entry, body));
    }
}

/// The entries of so many seconds with their bodies, and with the storm from 20 to 80 s if `storms`.
pub(crate) fn entries(seconds: u64, storms: bool) -> Vec<(Entry, Vec<u8>)> {
    const START_US: u64 = 1_800_000_000_000_000;
    let mut log = Log {
        rng: StdRng::seed_from_u64(15),
        entries: Vec::new(),
        posts: Vec::new(),
        counts: [0; 8],
    };
    (0..HISTORY * 56 / 100).for_each(|_| _ = log.place());
    let weights = (1..=LIVE_AUTHORS).map(|rank| f64::from(rank).powf(-0.5));
    let authors = WeightedIndex::new(weights).expect("sound weights");
    let mut rng = StdRng::seed_from_u64(16);
    let (mut live_us, mut storm_us, mut returner) = (0, 20_000_000, LIVE_AUTHORS);
    let gap = |rng: &mut StdRng, mean_us: f64| (-(1.0 - rng.random::<f64>()).ln() * mean_us) as u64;
    while live_us < seconds * 1_000_000 {
        if storms && storm_us < live_us.min(80_000_000) {
            let mut created_us = START_US - STORM_AGE_US + rng.random_range(0..14_000_000);
            for _ in 0..STORM_RUN {
                created_us += rng.random_range(1..1000);
                log.push(START_US + storm_us, created_us, returner);
            }
            (storm_us, returner) = (storm_us + gap(&mut rng, STORM_GAP_US), returner + 1);
        } else {
            let created_us = START_US + live_us - rng.random_range(20_000..24_000);
            log.push(
                START_US + live_us,
                created_us,
                rng.sample(&authors) as MemberNo,
            );
            live_us += gap(&mut rng, LIVE_GAP_US);
        }
    }
    log.entries
}

/// The entries in frames of `frame_ms` each.
pub(crate) fn frames(entries: &[(Entry, Vec<u8>)], frame_ms: u64) -> Vec<Frame> {
    let signing = SigningKey::issue(&host(), 1_800_000_000, SecretKey::from_seed(&[2; 32]));
    let seal = |entries: &[(Entry, Vec<u8>)]| {
        let encoded = Vec::from_iter(entries.iter().map(|(entry, _)| cbor::encode(entry)));
        let outgoing = (entries.iter().zip(&encoded)).map(|((entry, body), bytes)| Outgoing {
            seq: entry.seq,
            section: entry.section(),
            bytes,
            body: entry.content().map(|_| &body[..]),
        });
        Frame::seal(GROUP, 1, outgoing, &signing).expect("entries")
    };
    let spans = entries.chunk_by(|a, b| a.0.time_ms / frame_ms == b.0.time_ms / frame_ms);
    spans.map(seal).collect()
}
