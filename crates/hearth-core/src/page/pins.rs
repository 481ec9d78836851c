//! Pinned lists. They change by id, never whole or by index, and remember where unpinned posts
//! stood, so that a pin written offline still lands where its author meant.

use serde::{Deserialize, Serialize};

use super::KeyDigest;
use crate::{EditId, Effect, Entry, PostAt, Seq, limits};

/// A named list of posts. Its first pin creates it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinList {
    /// The list's name.
    pub name: String,
    /// The places, from the top, with those of recently unpinned posts.
    pub places: Vec<Pin>,
    #[serde(skip)]
    pub(crate) digest: KeyDigest,
}

/// One place in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The post.
    pub post: EditId,
    /// Where the post is.
    pub at: PostAt,
    /// The entry that unpinned it.
    pub unpinned: Option<Seq>,
}

impl PinList {
    /// The posts that are pinned now, from the top.
    pub fn pinned(&self) -> impl Iterator<Item = &Pin> {
        self.places.iter().filter(|pin| pin.unpinned.is_none())
    }

    /// The place of a post, pinned now or lately.
    pub fn place(&self, post: &EditId) -> Option<&Pin> {
        self.places.iter().find(|pin| pin.post == *post)
    }

    fn pin(&mut self, post: EditId, at: PostAt, below: Option<EditId>) {
        let above = self.places.iter().position(|pin| Some(pin.post) == below);
        let place = above.map_or(0, |above| above + 1);
        let old = self.places.iter().position(|pin| pin.post == post);
        self.places.insert(
            place,
            Pin {
                post,
                at,
                unpinned: None,
            },
        );
        if let Some(old) = old {
            self.places.remove(old + usize::from(old >= place));
        }
    }

    fn unpin(&mut self, post: EditId, seq: Seq) {
        for pin in self.places.iter_mut().filter(|pin| pin.post == post) {
            pin.unpinned = Some(seq);
        }
        let gone = || self.places.iter().filter_map(|pin| pin.unpinned);
        if gone().count() > limits::PINS {
            let oldest = gone().min();
            self.places.retain(|pin| pin.unpinned != oldest);
        }
    }
}

#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
pub(super) fn apply(lists: &mut Vec<PinList>, entry: &Entry) {
    let (Effect::Pin {
        list: name, post, ..
    }
    | Effect::Unpin { list: name, post }) = &entry.effect
    else {
        return;
    };
    let number = lists
        .iter()
        .position(|list| list.name == *name)
        .unwrap_or_else(|| {
            lists.push(PinList {
                name: name.clone(),
                places: Vec::new(),
                digest: KeyDigest::default(),
            });
            lists.len() - 1
        });
    match entry.effect {
        Effect::Pin { at, below, .. } => lists[number].pin(*post, at, below),
        _ => lists[number].unpin(*post, entry.seq),
    }
}
