use std::fmt::Debug;

use proptest::option::of;
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::entry::read_entry;
use super::*;
use crate::log::entry::{Posted, Reacted, Revised};
use crate::{
    Action, Content, Did, Edit, Effect, Entry, GroupId, Nonce, Page, PageKey, PostAt, PublicKey,
    Run, Signature, cbor,
};

/// Numbers of every width.
fn number() -> impl Strategy<Value = u64> {
    (0..64, any::<u64>()).prop_map(|(shift, number)| number >> shift)
}

/// An edit and an entry of each kind that is read directly.
fn pair() -> impl Strategy<Value = (Edit, Entry)> {
    let numbers = [number(), number(), number(), number()];
    let parts = (
        0..3,
        numbers,
        any::<[[u8; 28]; 3]>(),
        any::<([u8; 32], [bool; 3])>(),
        "\\PC{0,10}",
    );
    parts.prop_map(
        |(kind, [seq, time, index, size], ids, (hash, [on, overflow, chained]), emoji)| {
            let [id, post, other] = ids.map(EditId);
            let (cid, size, member) = (Cid(Hash(hash)), size as u32, seq as u32);
            let (content, at) = (
                Content { cid, size },
                PostAt {
                    channel: time as u16,
                    index: index as u32 % 8,
                },
            );
            let (action, effect) = match kind {
                0 => (
                    Action::Post {
                        channel: other,
                        content,
                        parent: on.then_some(post),
                    },
                    Effect::Post(Posted {
                        at,
                        cid,
                        size,
                        parent: on.then_some(at.index),
                    }),
                ),
                1 => (
                    Action::Revise {
                        post,
                        replaces: other,
                        content,
                    },
                    Effect::Revise(Revised {
                        at,
                        post,
                        cid,
                        size,
                    }),
                ),
                _ => (
                    if overflow {
                        Action::Retract { post }
                    } else {
                        Action::React {
                            post,
                            emoji: emoji.clone(),
                            on,
                        }
                    },
                    Effect::React(Reacted {
                        at,
                        member,
                        emoji,
                        on,
                        overflow,
                    }),
                ),
            };
            let edit = Edit {
                created_us: time,
                nonce: Nonce(index.to_le_bytes()),
                after: chained.then_some(id),
                action,
            };
            (
                edit,
                Entry {
                    seq,
                    time_ms: time,
                    id,
                    author: Did::of(&PublicKey(hash)),
                    effect,
                },
            )
        },
    )
}

/// Checks that `read` gives back `value`, and that whatever else it accepts, `serde` reads alike.
fn agrees<T: Serialize + DeserializeOwned + PartialEq + Debug>(
    value: &T,
    noise: u8,
    read: impl Fn(&[u8]) -> Option<T>,
) {
    let bytes = cbor::encode(value);
    assert_eq!(read(&bytes).as_ref(), Some(value));
    for place in 0..bytes.len() {
        let (mut changed, mut longer) = (bytes.clone(), bytes.clone());
        changed[place] ^= noise;
        longer.insert(place + 1, noise);
        for bytes in [&changed[..], &longer, &bytes[..place]] {
            if let Some(value) = read(bytes) {
                assert_eq!(cbor::encode(&value), bytes);
                assert_eq!(cbor::decode(bytes), Ok(value));
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(200)
    })]

    #[test]
    fn edits_and_entries_have_the_bytes_that_serde_gives((mut edit, mut entry) in pair(), noise: u8) {
        agrees(&edit, noise, read_edit);
        agrees(&entry, noise, read_entry);
        for _ in ["a common kind", "a rare one"] {
            let mut bytes = Vec::new();
            edit.encode_into(&mut bytes);
            entry.encode_into(&mut bytes);
            prop_assert_eq!(bytes, [cbor::encode(&edit), cbor::encode(&entry)].concat());
            prop_assert_eq!(&Entry::decode(&cbor::encode(&entry))?, &entry);
            (edit.action, entry.effect) = (Action::Leave {}, Effect::Timeout { member: 1, until: 2 });
        }
        for at in [None, Some(crate::PostAt { channel: noise.into(), index: entry.seq as u32 })] {
            let mut bytes = Vec::new();
            entry.effect = Effect::Retract { post: entry.id, at };
            entry.encode_into(&mut bytes);
            prop_assert_eq!(bytes, cbor::encode(&entry));
        }
    }

    #[test]
    fn runs_are_read_as_serde_reads_them(
        group in of(any::<[u8; 20]>()),
        grant in of(any::<u8>()),
        edits in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..30), 0..30),
        noise: u8,
    ) {
        let run = Run {
            v: noise,
            group: group.map(GroupId),
            author: Did::of(&PublicKey([noise; 32])),
            key: PublicKey([1; 32]),
            grant: grant.map(|byte| Signature([byte; 64])),
            edits: edits.into_iter().map(Into::into).collect(),
            sig: Signature([2; 64]),
        };
        agrees(&run, noise, |bytes| read_run(&bytes.to_vec().into()));
    }

    #[test]
    fn pages_have_the_bytes_that_serde_gives(pairs in prop::collection::vec(pair(), 1..30), noise: u8) {
        let (mut timeline, mut marks) = (Page::Timeline(Vec::new()), Page::Marks(Vec::new()));
        for (_, mut entry) in pairs {
            timeline.apply(PageKey::Timeline(0, 0), &entry);
            if entry.seq % 8 == 0 {
                let (post, at) = (entry.id, PostAt { channel: 0, index: 1 });
                entry.effect = if noise < 128 { Effect::Hide { post, at, on: true, clears: None } } else { Effect::Retract { post, at: Some(at) } };
            }
            for key in entry.touches().into_iter().filter(|key| matches!(key, PageKey::Marks(..))) {
                marks.apply(key, &entry);
            }
        }
        let (Page::Timeline(wrappers), Page::Marks(rows)) = (&timeline, &marks) else { unreachable!() };
        prop_assert_eq!(timeline.encode(), cbor::encode(wrappers));
        prop_assert_eq!(marks.encode(), cbor::encode(rows));
        agrees(rows, noise, read_marks);
    }
}
