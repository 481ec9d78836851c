//! What a client stores of a view, and what it is told of a group that it has set aside.

use std::sync::LazyLock;

use hearth_client::{Client, Following, Unattended, View};
use hearth_core::Hash;
use hearth_core::wire::{ChannelCount, GroupHead, Heads, ServerMessage, Summary};

use crate::Target;
use crate::sample::SAMPLE;
use crate::wire::{client_after, following};

static FRAME: LazyLock<Vec<u8>> = LazyLock::new(|| ServerMessage::Frame(SAMPLE.frame()).encode());

/// No fuzzer would find the hash that stored bytes begin with, so inputs have none.
const HASH_BYTES: usize = 32;

fn hashed(content: &[u8]) -> Vec<u8> {
    [&Hash::of(&[content]).0, content].concat()
}

fn look_at(view: View) {
    view.posts(0, None, 50);
    view.save();
}

pub const WHOLE: Target = Target {
    run: |input| View::restore(&hashed(input)).map(look_at).unwrap_or(()),
    seeds: || {
        let client = client_after(&FRAME);
        vec![client.view(SAMPLE.group).expect("it follows").save()[HASH_BYTES..].to_vec()]
    },
};

static STORED: LazyLock<Vec<(Vec<u8>, Vec<u8>)>> = LazyLock::new(|| {
    let changes = client_after(&FRAME).take_changes(SAMPLE.group);
    let parts = changes.expect("it follows").parts.into_iter();
    parts
        .filter_map(|(name, bytes)| Some((name, bytes?)))
        .collect()
});

/// An input's first byte says which part the rest takes the place of.
pub const PARTS: Target = Target {
    run: |input| {
        if let Some((&which, content)) = input.split_first() {
            let mut parts = STORED.clone();
            parts[usize::from(which) % STORED.len()].1 = hashed(content);
            View::from_parts(parts).map(look_at).ok();
        }
    },
    seeds: || {
        let parts = (0..).zip(&*STORED);
        parts
            .map(|(which, (_, bytes))| [&[which], &bytes[HASH_BYTES..]].concat())
            .collect()
    },
};

fn set_aside(messages: &[&[u8]]) -> Client {
    let how = Following {
        unattended: Unattended::Busy,
        ..Following::default()
    };
    following(how, &[&[&FRAME[..]], messages].concat())
}

/// Nobody signs a poll's answer, so a relay may say anything in it.
pub const SUMMARIES: Target = Target {
    run: |input| drop(set_aside(&[input, input])),
    seeds: || {
        assert!(set_aside(&[]).is_aside(SAMPLE.group));
        let head = GroupHead {
            group: SAMPLE.group,
            epoch: 1,
            seq: 99,
        };
        let summary = Summary {
            last: 90,
            counts: vec![ChannelCount {
                channel: 0,
                posts: 9,
            }],
            own: vec![40, 41, 80],
            witness: vec![50],
            reshown: vec![SAMPLE.ledger.entries[5].id],
            closing: Some(60),
            channels: Some(70),
            ..Summary::empty(head, 30)
        };
        let heads = Heads {
            token: 1,
            heads: vec![head],
            unconfirmed: vec![SAMPLE.group],
            summaries: vec![summary],
            proof: None,
        };
        vec![ServerMessage::Heads(heads).encode()]
    },
};
