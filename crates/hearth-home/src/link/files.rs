//! The attachments that were shown last, and the parts of those that have yet to come whole. They
//! are kept only in memory, and go when their post's text goes.

use std::collections::{HashMap, VecDeque};

use hearth_core::wire::call::BodyRef;
use hearth_core::{Blob, Cid, Effect, Entry, GroupId};

const MOST_BYTES: usize = 64 << 20;
const MOST_FILES: usize = 256;

/// Some of an attachment's parts.
pub(crate) type Parts = HashMap<Cid, Blob>;

/// What has come of one attachment.
#[derive(Clone)]
pub(crate) enum Download {
    Begun(Parts),
    Whole(Blob),
}

impl Download {
    fn size_bytes(&self) -> usize {
        match self {
            Self::Begun(parts) => parts.values().map(|part| part.len()).sum(),
            Self::Whole(bytes) => bytes.len(),
        }
    }
}

struct Held {
    group: GroupId,
    post: BodyRef,
    file: u8,
    download: Download,
}

/// Least recently shown first.
#[derive(Default)]
pub(crate) struct Files(VecDeque<Held>);

impl Files {
    fn place(&self, group: GroupId, post: BodyRef, file: u8) -> Option<usize> {
        (self.0.iter()).position(|it| (it.group, it.post, it.file) == (group, post, file))
    }

    pub(crate) fn get(&self, group: GroupId, post: BodyRef, file: u8) -> Option<Download> {
        Some(self.0.get(self.place(group, post, file)?)?.download.clone())
    }

    /// The caller has just seen that the view shows this version.
    pub(crate) fn insert(&mut self, group: GroupId, post: BodyRef, file: u8, download: Download) {
        if let Some(place) = self.place(group, post, file) {
            self.0.remove(place);
        }
        self.0.push_back(Held {
            group,
            post,
            file,
            download,
        });
        while self.0.len() > MOST_FILES
            || self
                .0
                .iter()
                .map(|it| it.download.size_bytes())
                .sum::<usize>()
                > MOST_BYTES
        {
            self.0.pop_front();
        }
    }

    /// Drops what may not be shown after `entry`.
    pub(crate) fn observe(&mut self, group: GroupId, entry: &Entry) {
        let post = match entry.effect {
            Effect::Retract { post, .. } | Effect::Hide { post, .. } => Some(post),
            Effect::Revise(revised) => Some(revised.post),
            _ => None,
        };
        let owner = entry.hides_all();
        if post.is_some() || owner.is_some() {
            let stays =
                |it: &Held| Some(it.post.uri.post) != post && Some(&it.post.uri.owner) != owner;
            self.0.retain(|it| it.group != group || stays(it));
        }
    }

    /// Drops all of a group's: its view is gone, or has skipped entries.
    pub(crate) fn forget(&mut self, group: GroupId) {
        self.0.retain(|it| it.group != group);
    }
}
