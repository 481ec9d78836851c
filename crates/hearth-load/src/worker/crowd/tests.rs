//! Unsampled readers against a server that plants faults in its frames.

use futures_util::{SinkExt, StreamExt};
use hearth_client::{Config, Event, Following, Start};
use hearth_core::log::compact::{AuthorTable, Packed, ROWS, Told};
use hearth_core::log::entry::Posted;
use hearth_core::log::frame::Outgoing;
use hearth_core::wire::{Call, ClientMessage, Head, Hello, ServerMessage};
use hearth_core::{
    Content, EditId, Effect, Entry, FORMAT_VERSION, Frame, GroupId, PostAt, SecretKey, Seq, cbor,
};
use tokio::net::TcpListener;
use tokio::task::{LocalSet, spawn_local};
use tokio_websockets::{Message, ServerBuilder};

use super::copies::Learned;
use super::*;
use crate::worker::dial::{Servers, Way};

const GROUP: GroupId = GroupId([7; 20]);
const FRAMES: Seq = 4;
const HEAD: Seq = 3 * FRAMES;
/// The entry whose body does not come along.
const LACKING: Seq = 11;

fn host() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

fn subject() -> Subject {
    Subject {
        host: host().public(),
        group: GROUP,
        channels: None,
    }
}

/// Three posts. There are four authors, so later frames rest on earlier ones' definitions.
fn frame(number: Seq) -> Frame {
    let post = |seq: Seq| {
        let body = vec![seq as u8; 20];
        let (Content { cid, size }, index) = (Content::of(&body), seq as u32);
        let (at, parent) = (PostAt { channel: 0, index }, None);
        let entry = Entry {
            seq,
            time_ms: seq,
            id: EditId([seq as u8; 28]),
            author: crate::keys::did(0, index % 4),
            effect: Effect::Post(Posted {
                at,
                cid,
                size,
                parent,
            }),
        };
        (seq, cbor::encode(&entry), body)
    };
    let posts = [1, 2, 3].map(|place| post(3 * number + place));
    let outgoing = posts.iter().map(|(seq, bytes, body)| Outgoing {
        seq: *seq,
        section: Some(0),
        bytes,
        body: (*seq != LACKING).then_some(body),
    });
    Frame::seal(GROUP, 1, outgoing, &host()).unwrap()
}

fn plain() -> Vec<Vec<u8>> {
    Vec::from_iter((0..FRAMES).map(|number| ServerMessage::Frame(frame(number)).encode()))
}

/// The compact frames of a reader that has missed the first few.
fn compact(missed: usize) -> Vec<Vec<u8>> {
    let (mut table, mut told) = (AuthorTable::default(), Told::default());
    let packed = Vec::from_iter((0..FRAMES).map(frame).map(|frame| {
        let entries = frame.entries(&frame.header.unverified().unwrap(), None);
        Packed::new(
            &frame,
            table.cast(&entries.unwrap()).as_ref(),
            None,
            true,
            ROWS,
        )
        .unwrap()
    }));
    Vec::from_iter(
        packed[missed..]
            .iter()
            .map(|it| it.message(&mut told).to_vec()),
    )
}

/// Sends `feed` after the first probe's answer, and returns the first post whose body is asked for.
async fn serve(listener: TcpListener, mut feed: Vec<Vec<u8>>) -> Option<EditId> {
    let (stream, _) = listener.accept().await.unwrap();
    let (_, mut socket) = ServerBuilder::new().accept(stream).await.unwrap();
    let hello = Hello {
        v: FORMAT_VERSION,
        host: host().public(),
        challenge: Default::default(),
        credit: 0,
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
        identity: None,
        revocations: Default::default(),
        rules: Some(hearth_core::rules::RULES_VERSION),
    };
    let (mut replies, mut seq) = (vec![ServerMessage::Hello(hello).encode()], 0);
    loop {
        for reply in replies.drain(..) {
            socket.send(Message::binary(reply)).await.ok()?;
        }
        match ClientMessage::decode(socket.next().await?.ok()?.as_payload()).unwrap()? {
            ClientMessage::Probe(probe) => {
                let (group, token, epoch) = (GROUP, probe.token, 1);
                replies.push(
                    ServerMessage::Head(Head {
                        group,
                        token,
                        epoch,
                        seq,
                        proof: None,
                    })
                    .encode(),
                );
                replies.append(&mut feed);
                seq = HEAD;
            }
            ClientMessage::Ping(beat) => replies.push(ServerMessage::Pong(beat).encode()),
            ClientMessage::Call(request) => {
                if let Call::GetBodies(call) = request.call {
                    return Some(call.refs[0].uri.post);
                }
            }
            _ => {}
        }
    }
}

/// Has one crowd's readers take a feed each, in turn. Each ends by asking for the missing body at
/// the head, or else with a complaint and the number that it had reached.
async fn read<const N: usize>(feeds: [Vec<Vec<u8>>; N]) -> [Result<(), (Seq, String)>; N] {
    let all = async {
        let (crowd, mut outcomes) = (Crowd::start(None, drop).unwrap(), Vec::new());
        for feed in feeds {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("ws://{}", listener.local_addr().unwrap());
            let servers = Servers::new(&[url], None).unwrap();
            let dialer = crate::worker::dial::Dialer {
                source: servers.source(0, 0),
                round_trip: Duration::from_millis(4),
                throttle: None,
                meter: Default::default(),
                transit: Default::default(),
            };
            let way = Way {
                network: servers.direct(),
                dialer,
                config: Config::default(),
            };
            let mut reader = Skimmer::new(&crowd, way, subject());
            let following = Following {
                start: Start::After(0),
                light: true,
                ..Following::default()
            };
            reader.client().follow(GROUP, following);
            reader.client().connect();
            let (mut server, mut seq) = (spawn_local(serve(listener, feed)), 0);
            outcomes.push(loop {
                tokio::select! {
                    asked = &mut server => {
                        assert_eq!((seq, asked.unwrap()), (HEAD, Some(EditId([LACKING as u8; 28]))));
                        assert_eq!(reader.client().entries_taken(GROUP), HEAD);
                        assert_eq!(reader.frames_compared(), FRAMES);
                        break Ok(());
                    }
                    event = reader.next() => match event {
                        Event::Advanced { last, .. } => seq = last,
                        Event::Fault { invalid, .. } => break Err((seq, invalid.to_string())),
                        _ => {}
                    }
                }
            });
        }
        outcomes.try_into().unwrap()
    };
    LocalSet::new().run_until(all).await
}

#[tokio::test]
async fn a_wrong_byte_a_gap_and_a_reordering_are_caught_with_or_without_a_copy() {
    for sound in [compact(0), plain()] {
        let [mut wrong, mut gap, mut swapped] = [(); 3].map(|()| sound.clone());
        let body = memchr::memmem::rfind(&wrong[1], &[6; 20]).unwrap();
        wrong[1][body + 10] ^= 1;
        gap.remove(1);
        swapped.swap(1, 2);
        for (faulty, is_out_of_order) in [(wrong, false), (gap, true), (swapped, true)] {
            let [first, control, later] = read([faulty.clone(), sound.clone(), faulty]).await;
            assert_eq!(control, Ok(()));
            let [(first_seq, _), (seq, complaint)] = [first, later].map(Result::unwrap_err);
            assert_eq!([first_seq, seq], [3, 3]);
            assert_eq!(complaint.contains("gap"), is_out_of_order, "{complaint}");
        }
    }
}

#[test]
fn no_byte_of_a_compact_frame_can_change_unseen() {
    let (mut copies, feed) = (Copies::default(), compact(0));
    let subject = copies.number(subject());
    let mut passes = |feed: &[Vec<u8>]| {
        let mut learned = Learned::default();
        (feed.iter()).all(|it| matches!(copies.check(subject, it, &mut learned), Ok(Some(_))))
    };
    // Readers that began at different frames get different definitions.
    assert!(passes(&feed[..2]) && passes(&compact(2)) && passes(&feed) && passes(&compact(1)));
    for (frame, message) in feed.iter().enumerate() {
        for place in 0..message.len() {
            let mut faulty = feed[..=frame].to_vec();
            faulty[frame][place] ^= 1;
            assert!(!passes(&faulty), "byte {place} of frame {frame}");
        }
        let mut cut_short = feed[..=frame].to_vec();
        cut_short[frame].pop();
        assert!(!passes(&cut_short), "frame {frame}");
    }
}

#[test]
fn a_reader_that_has_only_compared_can_be_the_first_to_verify() {
    let (mut copies, feed) = (Copies::default(), compact(0));
    let subject = copies.number(subject());
    for count in 1..=feed.len() {
        let mut learned = Learned::default();
        for message in &feed[..count] {
            copies.check(subject, message, &mut learned).unwrap();
        }
    }
}
