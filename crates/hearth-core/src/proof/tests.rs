use std::borrow::Cow;
use std::collections::BTreeMap;

use proptest::prelude::*;

use super::state::{self, Leaf, Nodes, Place};
use super::*;
use crate::wire::call::{EncodedPage, Pages};
use crate::{Checkpoint, GroupId, Hash, Invalid, Page, PageKey, PostAt, SecretKey, Signed};

#[derive(Clone, Default)]
struct Stored(BTreeMap<Place, Vec<u8>>);

impl Nodes for Stored {
    type Error = Invalid;

    fn node(&mut self, place: Place, _: &Hash) -> Result<Cow<'_, [u8]>, Invalid> {
        Ok(Cow::Borrowed(&self.0[&place]))
    }
}

impl Stored {
    fn update(&mut self, root: Hash, leaves: Vec<Leaf>) -> Hash {
        let mut old = self.clone();
        let mut save = |place, node: &[u8]| drop(self.0.insert(place, node.to_vec()));
        state::update(&mut old, root, leaves, &mut save).unwrap()
    }
}

fn rfc_6962_root(entries: &[[u8; 1]]) -> Hash {
    match entries {
        [] => Hash::of(&[]),
        [entry] => Hash::of(&[&[0], entry]),
        _ => {
            let (left, right) = entries.split_at(entries.len().next_power_of_two() / 2);
            Hash::of(&[&[1], &rfc_6962_root(left).0, &rfc_6962_root(right).0])
        }
    }
}

#[test]
fn a_log_resumed_from_its_peaks_has_the_root_that_rfc_6962_defines() {
    let entries: Vec<_> = (0..70).map(|byte| [byte]).collect();
    let mut tree = LogTree::default();
    for (seq, entry) in entries.iter().enumerate() {
        assert_eq!(tree.root(), rfc_6962_root(&entries[..seq]));
        tree = LogTree::from_peaks(tree.seq(), tree.peaks().to_vec()).unwrap();
        tree.push(entry);
    }
}

fn any_key() -> impl Strategy<Value = PageKey> {
    let row = prop_oneof![0..40u32, any::<u32>()];
    (0..6, 0..3u16, row, 0..3u16).prop_map(|(kind, channel, index, part)| match kind {
        0 => PageKey::Core,
        1 => PageKey::Members(index),
        2 => PageKey::Count(channel),
        3 => PageKey::Timeline(channel, index),
        4 => PageKey::Marks(channel, index),
        _ => PageKey::Reactors(PostAt { channel, index }, part),
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(100)
    })]

    #[test]
    fn the_state_root_depends_only_on_the_pages(
        batches in prop::collection::vec(prop::collection::hash_map(any_key(), any::<[u8; 1]>(), 0..20), 1..8),
        others in prop::collection::vec(any_key(), 20),
    ) {
        let leaves = |pages: &std::collections::HashMap<PageKey, [u8; 1]>| -> Vec<_> {
            pages.iter().map(|(key, page)| Leaf::new(*key, page)).collect()
        };
        let (mut stored, mut root) = (Stored::default(), state::empty_root());
        let mut pages = std::collections::HashMap::new();
        for batch in batches {
            root = stored.update(root, leaves(&batch));
            pages.extend(batch);
            prop_assert_eq!(root, state_root(leaves(&pages)));
        }
        for key in pages.keys().chain(&others) {
            let expected = pages.get(key).map(|page| state::page_hash(page));
            prop_assert_eq!(state::find(&mut stored, root, *key), Ok(expected));
        }
    }
}

#[test]
fn pages_that_were_altered_withheld_or_invented_are_refused() {
    let (host, group) = (SecretKey::from_seed(&[1; 32]), GroupId([2; 20]));
    let count = |posts| Page::Count(posts).encode();
    let mut stored = Stored::default();
    let leaves = (0..3).map(|channel| Leaf::new(PageKey::Count(channel), &count(7)));
    let mut log = LogTree::default();
    log.push(b"entry");
    let checkpoint = Checkpoint {
        v: 1,
        group,
        epoch: 0,
        seq: 1,
        log_root: log.root(),
        state_root: stored.update(state::empty_root(), leaves.collect()),
        rules: 1,
        upgrades: Default::default(),
    };
    let page = |channel, posts: Option<u32>| EncodedPage {
        key: PageKey::Count(channel),
        bytes: posts.map(|posts| count(posts).into()),
    };
    let reply = Pages {
        seq: 1,
        stale: false,
        checkpoint: Some(Signed::new(&checkpoint, &host)),
        peaks: log.peaks().to_vec(),
        pages: vec![page(1, Some(7)), page(5, None)],
        proof: stored.0.into_values().map(Into::into).collect(),
        blanks: Vec::new(),
    };
    let proven = check_pages(&reply, group, host.public()).unwrap();
    assert_eq!(proven.pages[0], (PageKey::Count(1), Page::Count(7)));
    assert_eq!(proven.pages[1], (PageKey::Count(5), Page::Count(0)));

    let forgeries: [&dyn Fn(&mut Pages); 7] = [
        &|reply| reply.pages[0] = page(1, Some(8)),
        &|reply| reply.pages[0] = page(1, None),
        &|reply| reply.pages[0] = page(4097, Some(7)),
        &|reply| reply.pages[1] = page(5, Some(7)),
        &|reply| reply.proof.truncate(1),
        &|reply| reply.peaks[0].0[0] ^= 1,
        &|reply| (reply.checkpoint, reply.peaks) = (None, Vec::new()),
    ];
    for forge in forgeries {
        let mut forged = reply.clone();
        forge(&mut forged);
        assert!(check_pages(&forged, group, host.public()).is_err());
    }
    assert!(check_pages(&reply, GroupId([3; 20]), host.public()).is_err());
    assert!(check_pages(&reply, group, SecretKey::from_seed(&[4; 32]).public()).is_err());
}
