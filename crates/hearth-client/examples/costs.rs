//! What the client itself costs, in CPU time on one thread, with no socket and no server:
//! `cargo run --release -p hearth-client --example costs`.

use hearth_client::{Client, Config, Following, Output, Socket, Start, Writing};
use hearth_core::log::entry::{Posted, Reacted, Revised};
use hearth_core::log::frame::Outgoing;
use hearth_core::wire::{Answered, Answers, ClientMessage, Hello, Outcome, ServerMessage};
use hearth_core::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EDITS: u64 = 200_000;
const CHANNELS: ChannelNo = 8;
const CREDIT: u32 = 8192;
const BODY: [u8; 163] = [7; 163];
const FOUNDING: EditId = EditId([1; 28]);

fn main() {
    println!("an idle client: {} bytes", size_of::<Client>());
    for (what, run_edits, queued) in [
        ("a live edit", 256, 1),
        ("a queued edit, in runs of 1", 1, 1000),
        ("a queued edit, in runs of 16", 16, 1000),
        ("a queued edit, in runs of 256", 256, 1000),
    ] {
        println!("{what}: {:.2} µs", write(run_edits, queued));
    }
    for (what, light, readers, frames, frame_entries) in [
        ("an entry in a light follower", true, 1, 600, 200),
        ("an entry in one view", false, 1, 600, 200),
        ("an entry in each of 20 views", false, 20, 600, 200),
        ("a frame of one entry in a view", false, 1, 10_000, 1),
    ] {
        let frames = messages(frames, frame_entries);
        let frame_us = follow(&frames, light, readers, frame_entries);
        println!("{what}: {:.3} µs", frame_us / frame_entries as f64);
    }
}

fn cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn key() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

fn connected(config: Config) -> (Client, Socket) {
    let mut client = Client::new(1, config);
    client.connect();
    let Some(Output::Dial { socket, .. }) = client.poll_output(true) else {
        unreachable!("a new client dials");
    };
    let hello = Hello {
        v: FORMAT_VERSION,
        host: key().public(),
        challenge: Blob::default(),
        credit: CREDIT,
        epoch: None,
        warrant: None,
        revoked: Vec::new(),
        node: None,
        pieces: true,
        polls: true,
        lookups: false,
        signs_heads: true,
        lag_ms: None,
        swamped: false,
        rules: Some(hearth_core::rules::RULES_VERSION),
        identity: None,
        revocations: None,
    };
    client.receive(socket, &ServerMessage::Hello(hello).encode());
    (client, socket)
}

/// From writing a post to its verdict's event, when `queued` are written at a time.
fn write(run_edits: usize, queued: u64) -> f64 {
    let (mut client, socket) = connected(Config {
        run_edits,
        ..Config::default()
    });
    let (device, group) = (Device::root(key()), Some(FOUNDING.founded_group()));
    let began_us = cpu_us();
    for created_us in 0..EDITS / queued {
        for _ in 0..queued {
            let action = Action::Post {
                channel: FOUNDING,
                content: Content::of(&BODY),
                parent: None,
            };
            let writing = Writing {
                body: Some(BODY.to_vec().into()),
                ..Writing::new(action, created_us)
            };
            client.write(&device, group, writing).expect("a sound edit");
        }
        while let Some(Output::Send { message, .. }) = client.poll_output(true) {
            std::hint::black_box(message.encode());
            if let ClientMessage::Ping(beat) = &message {
                client.receive(socket, &ServerMessage::Pong(beat.clone()).encode());
            }
            let ClientMessage::Submit(submit) = message else {
                continue;
            };
            let runs = submit.runs.iter().map(|run| Answered {
                token: run.token,
                outcome: Outcome::Answers(vec![Answer::Saved(1); run.bodies.len()]),
                proof: None,
            });
            let (runs, credit) = (runs.collect(), CREDIT);
            let answers = ServerMessage::Answers(Answers { runs, credit });
            client.receive(socket, &answers.encode());
        }
        while client.poll_event().is_some() {}
    }
    assert_eq!(client.pending(), 0);
    (cpu_us() - began_us) / EDITS as f64
}

/// What a busy group's next edit does, given each channel's posts.
fn draw(rng: &mut SmallRng, id: EditId, posts: &mut [Vec<EditId>]) -> Effect {
    let Content { cid, size } = Content::of(&BODY);
    let channel = rng.random_range(0..CHANNELS);
    let posts = &mut posts[usize::from(channel)];
    let (count, kind) = (posts.len() as u32, rng.random_range(0..1000));
    let at = |index| PostAt { channel, index };
    if kind < 565 || count == 0 {
        posts.push(id);
        let (at, parent) = (at(count), None);
        return Effect::Post(Posted {
            at,
            cid,
            size,
            parent,
        });
    }
    let oldest = if rng.random_bool(0.8) {
        count.saturating_sub(100)
    } else {
        0
    };
    let at = at(rng.random_range(oldest..count));
    let post = posts[at.index as usize];
    match kind {
        ..905 => Effect::React(Reacted {
            at,
            member: rng.random_range(0..5000),
            emoji: "👍".into(),
            on: true,
            overflow: false,
        }),
        905..965 => Effect::Revise(Revised {
            at,
            post,
            cid,
            size,
        }),
        _ => Effect::Retract { post, at: Some(at) },
    }
}

/// The messages that carry a founding, its channels, and then a busy group's edits with their bodies.
fn messages(frames: u64, frame_entries: u64) -> Vec<Vec<u8>> {
    let (host, mut rng) = (key(), SmallRng::seed_from_u64(1));
    let signer = SigningKey::issue(&host, 1, SecretKey::from_seed(&[2; 32]));
    let (author, mut posts) = (Did::of(&host.public()), vec![Vec::new(); CHANNELS.into()]);
    let mut entry = |seq: Seq| {
        let mut id = FOUNDING;
        // Edits reach the log a little out of the order in which they were made.
        let created_us = seq * 250 + rng.random_range(0..20_000);
        id.0[..8].copy_from_slice(&created_us.to_be_bytes());
        let effect = match seq.checked_sub(2) {
            None => Effect::Found {
                within: None,
                host: host.public(),
                profile: Profile::default(),
            },
            Some(channel) if channel < CHANNELS.into() => Effect::Channel {
                role: None,
                channel: channel as ChannelNo,
                name: format!("channel-{channel}"),
            },
            Some(_) => {
                rng.fill(&mut id.0[8..]);
                draw(&mut rng, id, &mut posts)
            }
        };
        let entry = Entry {
            seq,
            time_ms: 1_800_000_000_000 + seq,
            id,
            author,
            effect,
        };
        (cbor::encode(&entry), entry)
    };
    let frames = (0..frames).map(|frame| {
        let numbers = frame * frame_entries + 1..=(frame + 1) * frame_entries;
        let entries: Vec<_> = numbers.map(&mut entry).collect();
        let outgoing = entries.iter().map(|(bytes, entry)| Outgoing {
            seq: entry.seq,
            section: entry.section(),
            bytes,
            body: entry.content().map(|_| &BODY[..]),
        });
        let frame = Frame::seal(FOUNDING.founded_group(), 1, outgoing, &signer);
        ServerMessage::Frame(frame.expect("entries")).encode()
    });
    frames.collect()
}

/// What a frame costs each of `readers` who take turns. The first half only fills their views.
fn follow(frames: &[Vec<u8>], light: bool, readers: usize, frame_entries: u64) -> f64 {
    let group = FOUNDING.founded_group();
    let mut clients = Vec::from_iter((0..readers).map(|_| connected(Config::default())));
    for (client, _) in &mut clients {
        let following = Following {
            start: Start::Beginning,
            light,
            ..Following::default()
        };
        client.follow(group, following);
    }
    let (filling, timed) = frames.split_at(frames.len() / 2);
    let [_, took_us] = [filling, timed].map(|frames| {
        let began_us = cpu_us();
        for frame in frames {
            for (client, socket) in &mut clients {
                client.receive(*socket, frame);
                while client.poll_event().is_some() {}
            }
        }
        cpu_us() - began_us
    });
    let last = frames.len() as u64 * frame_entries;
    for (client, _) in &clients {
        assert_eq!(client.status(group).map(|status| status.seq), Some(last));
    }
    took_us / (timed.len() * readers) as f64
}
