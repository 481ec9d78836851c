use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::legend::DEFINITION_BYTES;
use super::*;
use crate::log::entry::{Posted, Reacted, Revised};
use crate::log::frame::{Incoming, Outgoing, follows};
use crate::*;

const GROUP: GroupId = GroupId([7; 20]);

fn host() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

fn did(number: u32) -> Did {
    Did::of(&PublicKey(Hash::of(&[&number.to_be_bytes()]).0))
}

/// Makes up a log, with the extremes of every field.
struct Log {
    rng: SmallRng,
    seq: Seq,
    time_ms: u64,
    table: AuthorTable,
}

impl Log {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            seq: *[0, 20, 1 << 32].choose(&mut rng).unwrap(),
            rng,
            time_ms: 1_800_000_000_000,
            table: AuthorTable::default(),
        }
    }

    fn number(&mut self) -> u64 {
        let any = self.rng.random::<u64>() >> self.rng.random_range(0..64);
        *[0, 1, 2, u64::MAX, any].choose(&mut self.rng).unwrap()
    }

    fn id(&mut self) -> EditId {
        EditId::new(self.number(), &Hash(self.rng.random()))
    }

    fn entry(&mut self, author: Did) -> (Entry, Option<Vec<u8>>) {
        let body = vec![self.rng.random(); self.number() as u8 as usize];
        let (Content { cid, size }, post) = (Content::of(&body), self.id());
        let channel = *[0, 1, 17, ChannelNo::MAX].choose(&mut self.rng).unwrap();
        let (index, other) = (self.number() as u32, self.number() as u32);
        let (at, [on, flag]) = (PostAt { channel, index }, self.rng.random::<[bool; 2]>());
        let effect = match self.rng.random_range(0..8) {
            0..3 => Effect::Post(Posted {
                at,
                cid,
                size,
                parent: flag.then_some(other),
            }),
            3 => Effect::Revise(Revised {
                at,
                post,
                cid,
                size,
            }),
            4 | 5 => {
                let emoji = "👍".repeat(self.rng.random_range(0..3));
                Effect::React(Reacted {
                    at,
                    member: other,
                    emoji,
                    on,
                    overflow: flag,
                })
            }
            6 => Effect::Retract {
                post,
                at: flag.then_some(at),
            },
            _ => Effect::Name {
                name: "n".repeat(body.len()),
            },
        };
        self.seq += 1;
        self.time_ms = self.time_ms + self.rng.random_range(0..4) - 1;
        let entry = Entry {
            seq: self.seq,
            time_ms: self.time_ms,
            id: self.id(),
            author,
            effect,
        };
        let has_body = entry.content().is_some() && self.rng.random_bool(0.8);
        (entry, has_body.then_some(body))
    }

    /// The next frame, with an entry by each of `authors`.
    fn frame(&mut self, authors: &[Did], signer: &impl Signer) -> (Frame, Cast) {
        let entries = Vec::from_iter(authors.iter().map(|author| self.entry(*author)));
        let frame = seal(&entries, signer);
        let cast = self.table.cast(&entries_of(&frame, None)).unwrap();
        (frame, cast)
    }

    /// The same, with a reaction by each.
    fn reactions(&mut self, authors: impl Iterator<Item = u32>) -> Packed {
        let react = |author| {
            let (mut entry, _) = self.entry(did(author));
            let (at, emoji) = (
                PostAt {
                    channel: 0,
                    index: 0,
                },
                "👍".into(),
            );
            entry.effect = Effect::React(Reacted {
                at,
                member: 0,
                emoji,
                on: true,
                overflow: false,
            });
            (entry, None)
        };
        let frame = seal(&Vec::from_iter(authors.map(react)), &host());
        let cast = self.table.cast(&entries_of(&frame, None));
        Packed::new(&frame, cast.as_ref(), None, true, ROWS).unwrap()
    }
}

fn seal(entries: &[(Entry, Option<Vec<u8>>)], signer: &impl Signer) -> Frame {
    let encoded = Vec::from_iter(entries.iter().map(|(entry, _)| cbor::encode(entry)));
    let outgoing = entries
        .iter()
        .zip(&encoded)
        .map(|((entry, body), bytes)| Outgoing {
            seq: entry.seq,
            section: entry.section(),
            bytes,
            body: body.as_deref(),
        });
    Frame::seal(GROUP, 3, outgoing, signer).unwrap()
}

fn entries_of<'a>(frame: &'a Frame, channels: Option<&[ChannelNo]>) -> Vec<Incoming<'a>> {
    frame
        .entries(&frame.header.unverified().unwrap(), channels)
        .unwrap()
}

fn part_of(frame: &Frame, channels: Option<&[ChannelNo]>, bodies: bool) -> Frame {
    let mut part = frame.clone();
    part.sections.retain(|it| follows(channels, it.channel));
    part.sections
        .iter_mut()
        .for_each(|it| _ = it.bodies.take_if(|_| !bodies));
    part
}

type Taken = Vec<(Entry, Vec<u8>, Option<Vec<u8>>)>;

fn taken(entries: Vec<Incoming>) -> Taken {
    let own = |it: Incoming| (it.entry, it.bytes.to_vec(), it.body.map(<[u8]>::to_vec));
    entries.into_iter().map(own).collect()
}

/// What a reader takes from a message after every check.
fn read(
    message: &[u8],
    legend: &mut Legend,
    channels: Option<&[ChannelNo]>,
) -> Option<(Frame, Taken)> {
    let (compact, mut buffer) = (CompactFrame::parse(message)?.ok()?, Bytes::new());
    compact.teach(legend).ok()?;
    let Rebuilt {
        frame,
        header,
        entries,
    } = compact.rebuild(GROUP, legend, &mut buffer).ok()?;
    assert_eq!(frame.header.unverified().as_ref(), Ok(&header));
    frame.check_rebuilt(&header, &entries, channels).ok()?;
    frame.header.check(host().public()).ok()?;
    Some((frame, taken(entries)))
}

#[test]
fn every_reader_rebuilds_the_plain_frame_whenever_it_joins_and_whatever_it_misses() {
    let keys = [1, 2].map(|serial| SigningKey::issue(&host(), serial, host()));
    let people = Vec::from_iter((0..40).map(did));
    let filters = [
        (None, true),
        (None, true),
        (None, false),
        (Some(&[1, 17][..]), true),
        (Some(&[]), true),
    ];
    for seed in 0..8 {
        let (mut log, rng) = (Log::new(seed), &mut SmallRng::seed_from_u64(seed));
        let mut readers = filters.map(|_| (Told::default(), Legend::default()));
        for round in 0..60 {
            log.time_ms += rng.random_range(0..20_000);
            let authors = (0..rng.random_range(1..40)).map(|_| *people.choose(rng).unwrap());
            let authors = Vec::from_iter(authors);
            let (whole, cast) = match round / 10 % 3 {
                0 => log.frame(&authors, &host()),
                turn => log.frame(&authors, &keys[turn - 1]),
            };
            for ((channels, bodies), reader) in filters.into_iter().zip(&mut readers) {
                // It may join anew, be sent the frame plain, or be sent it from the log.
                let cast = match rng.random_range(0..16) {
                    0 => Some(&cast).inspect(|_| *reader = Default::default()),
                    1 => continue,
                    2 => None,
                    _ => Some(&cast),
                };
                let frame = part_of(&whole, channels, bodies);
                let rows = ROWS.filter(|_| seed % 2 == 0);
                let packed = Packed::new(&frame, cast, channels, bodies, rows).unwrap();
                let message = packed.message(&mut reader.0);
                let plain = taken(entries_of(&frame, channels));
                let rebuilt = read(&message, &mut reader.1, channels);
                assert_eq!(
                    rebuilt,
                    Some((part_of(&frame, channels, false), plain.clone()))
                );

                let compact = CompactFrame::parse(&message).unwrap().unwrap();
                let lacking = |all: Taken| {
                    let lacks = |it: &(Entry, _, Option<_>)| {
                        bodies && it.0.content().is_some() && it.2.is_none()
                    };
                    Vec::from_iter(all.into_iter().filter(lacks).map(|it| it.0))
                };
                let skimmed = lacking(taken(compact.skim().unwrap()));
                assert_eq!(skimmed.len(), compact.lacking);
                assert_eq!(skimmed, lacking(plain));
            }
        }
    }
}

#[test]
fn a_damaged_frame_is_refused_or_says_the_same_and_never_grows_tenfold() {
    let (mut log, rng) = (Log::new(1), &mut SmallRng::seed_from_u64(1));
    for round in 0..60 {
        let channels = (round % 2 == 0).then_some(&[0, 1][..]);
        let (whole, _) = log.frame(&[0, 0, 1, 2, 1, 3].map(did), &host());
        let frame = part_of(&whole, channels, true);
        let packed = Packed::new(&frame, None, channels, true, ROWS).unwrap();
        let sound = packed.message(&mut Told::default());
        for _ in 0..200 {
            let (mut message, place) = (sound.to_vec(), rng.random_range(0..sound.len()));
            match rng.random_range(0..4) {
                0 => message.truncate(place),
                1 => message.insert(place, rng.random()),
                2 => message[place] = log.number() as u8,
                _ => message[place] ^= 1 << rng.random_range(0..8),
            }
            if let Some((_, entries)) = read(&message, &mut Legend::default(), channels) {
                assert_eq!(entries, taken(entries_of(&frame, channels)));
            }
            if let Some(Ok(compact)) = CompactFrame::parse(&message) {
                let entries = compact.skim().unwrap_or_default();
                let sizes = entries.iter().map(|it| cbor::encode(&it.entry).len());
                assert!(sizes.sum::<usize>() <= 10 * message.len());
            }
        }
    }
}

#[test]
fn the_retraction_of_an_unseen_post_has_a_short_row_only_for_a_reader_that_knows_it() {
    let mut log = Log::new(1);
    let (mut entry, _) = log.entry(did(0));
    let (post, at) = (log.id(), None);
    entry.effect = Effect::Retract { post, at };
    let (signed, frame) = (cbor::encode(&entry), seal(&[(entry, None)], &host()));
    let is_verbatim = |rows| {
        let packed = Packed::new(&frame, None, None, true, rows).unwrap();
        let message = packed.message(&mut Told::default());
        message.windows(signed.len()).any(|it| it == signed)
    };
    let verbatim = [None, Some(0), Some(5), ROWS, Some(255)].map(is_verbatim);
    assert_eq!(verbatim, [true, true, true, false, false]);
}

#[test]
fn a_server_cannot_leave_out_a_channel_that_is_followed() {
    let (whole, _) = Log::new(1).frame(&[did(0); 30], &host());
    let packed = Packed::new(
        &part_of(&whole, Some(&[0]), true),
        None,
        Some(&[0]),
        true,
        ROWS,
    )
    .unwrap();
    let message = packed.message(&mut Told::default());
    let is_taken = |channels| read(&message, &mut Legend::default(), channels).is_some();
    assert_eq!(
        [Some(&[0][..]), Some(&[0, 1]), None].map(is_taken),
        [true, false, false]
    );
}

#[test]
fn a_reader_is_told_each_author_once_and_from_the_same_memory() {
    let (mut log, [mut steady, mut late]) = (Log::new(1), <[Told; 2]>::default());
    log.reactions(0..10).message(&mut steady);
    let second = log.reactions(0..1);
    second.message(&mut steady);
    second.message(&mut late);
    for (authors, unknown) in [(0..4, 3), (2..12, 6), (0..12, 0)] {
        let packed = log.reactions(authors);
        let (least, more) = (packed.message(&mut steady), packed.message(&mut late));
        assert_eq!(more.len() - least.len(), unknown * DEFINITION_BYTES);
        assert_eq!(more.as_ptr(), least.as_ptr());
    }
}

#[test]
fn a_table_that_is_full_gives_slots_to_new_authors_and_its_readers_keep_up() {
    let (mut log, mut told, mut legend) = (Log::new(1), Told::default(), Legend::default());
    for round in 0..22 {
        // The same few write throughout, among a crowd that passes. In the end the first ones return.
        let crowd = 100 + round % 20 * 1000;
        let packed = log.reactions((0..24).chain(crowd..crowd + 1000));
        assert!(read(&packed.message(&mut told), &mut legend, None).is_some());
    }
}

#[test]
fn what_would_not_be_rebuilt_exactly_is_not_packed() {
    let (mut entry, _) = Log::new(1).entry(did(0));
    let at = Some(PostAt {
        channel: 0,
        index: 0,
    });
    entry.effect = Effect::Retract { post: entry.id, at };
    let is_packed = |bytes: &[u8]| {
        let outgoing = Outgoing {
            seq: entry.seq,
            section: None,
            bytes,
            body: None,
        };
        let frame = Frame::seal(GROUP, 1, [outgoing], &host()).unwrap();
        assert_eq!(entries_of(&frame, None).len(), 1);
        Packed::new(&frame, None, None, true, ROWS).is_some()
    };
    let mut bytes = cbor::encode(&entry);
    assert!(is_packed(&bytes));
    // A later release's field: the retraction's map gets a third key.
    let map = bytes.windows(4).position(|it| it == b"\xa2\x62at").unwrap();
    bytes[map] += 1;
    bytes.extend(b"\x65later\xf5");
    assert!(!is_packed(&bytes));
    let author = "did:web:example.org".parse().unwrap();
    assert!(!is_packed(&cbor::encode(&Entry {
        author,
        ..entry.clone()
    })));
}
