//! What the client itself costs, in CPU time on one thread, with no socket and no server:
//! `cargo run --release -p hearth-client --example costs`.

use hearth_client::{Client, Config, Following, Output, Socket, Start, Writing};
use hearth_core::log::{entry::Posted, frame::Outgoing};
use hearth_core::wire::{Answered, Answers, ClientMessage, Hello, Outcome, ServerMessage};
use hearth_core::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EDITS: u64 = 200_000;
const FRAME_ENTRIES: u64 = 100;
const CREDIT: u32 = 8192;
const BODY: [u8; 150] = [7; 150];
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
    let frames = frames();
    for (what, light) in [("a light follower", true), ("a view", false)] {
        println!("a post in {what}: {:.3} µs", follow(&frames, light));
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
        pieces: false,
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

/// The messages that carry a founding, a channel, and then posts with their bodies.
fn frames() -> Vec<Vec<u8>> {
    let (host, Content { cid, size }) = (key(), Content::of(&BODY));
    let author = Did::of(&host.public());
    let entry = |seq: Seq| {
        let mut id = FOUNDING;
        id.0[..8].copy_from_slice(&seq.to_be_bytes());
        let (channel, name, profile) = (0, "general".into(), Profile::default());
        let effect = match seq {
            1 => Effect::Found {
                host: host.public(),
                profile,
            },
            2 => Effect::Channel { channel, name },
            _ => {
                let (index, parent) = (seq as u32 - 3, None);
                Effect::Post(Posted {
                    at: PostAt { channel, index },
                    cid,
                    size,
                    parent,
                })
            }
        };
        let entry = Entry {
            seq,
            time_ms: seq,
            id,
            author,
            effect,
        };
        (cbor::encode(&entry), entry)
    };
    let frames = (1..EDITS).step_by(FRAME_ENTRIES as usize).map(|first| {
        let entries: Vec<_> = (first..first + FRAME_ENTRIES).map(entry).collect();
        let outgoing = entries.iter().map(|(bytes, entry)| Outgoing {
            seq: entry.seq,
            section: entry.section(),
            bytes,
            body: entry.content().map(|_| &BODY[..]),
        });
        let frame = Frame::seal(FOUNDING.founded_group(), 1, outgoing, &host);
        ServerMessage::Frame(frame.expect("entries")).encode()
    });
    frames.collect()
}

fn follow(frames: &[Vec<u8>], light: bool) -> f64 {
    let ((mut client, socket), group) = (connected(Config::default()), FOUNDING.founded_group());
    let following = Following {
        start: Start::Beginning,
        light,
        ..Following::default()
    };
    client.follow(group, following);
    let began_us = cpu_us();
    for frame in frames {
        client.receive(socket, frame);
        while client.poll_event().is_some() {}
    }
    assert_eq!(client.status(group).map(|status| status.seq), Some(EDITS));
    (cpu_us() - began_us) / EDITS as f64
}
