//! A view as many small parts, so that storing it costs what has changed.
//!
//! The parts are a head, each page, each chunk of bodies, and each stretch of recent frames. Each begins
//! with its own hash. The head also has the sum of the hashes of the pages and frames, since those must
//! all be as of its number. Bodies need not be: a body is shown only if it fits a page. So a body can leave
//! the disk at once, while the rest of a busy view waits. See `journal/view-parts.md`.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hearth_core::{Blob, EditId, Frame, Hash, Invalid, PageKey, cbor};
use serde::{Deserialize, Serialize};

use super::View;
use super::saved::{Saved, hashed, unhashed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Part {
    Head,
    Page(PageKey),
    Bodies(u32),
    Frames(u64),
}

/// The pages and frames that the caller has stored, each with its version and the start of its hash.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stored(HashMap<Part, (u64, u64)>);

impl Stored {
    fn sum(&self) -> u64 {
        (self.0.values()).fold(0, |sum, (_, digest)| sum.wrapping_add(*digest))
    }
}

/// What must be written, all or none, to bring a stored view up to date.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// Whether every part that is stored goes first.
    pub is_whole: bool,
    /// Whether a part that goes or is replaced may hold a body which the view has dropped. No copy of it may be left.
    pub erases: bool,
    /// The new bytes of each part that has changed, by its name, or `None` if it goes.
    pub parts: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Changes {
    /// These, which could not be written, followed by `later` ones.
    pub fn then(mut self, mut later: Self) -> Self {
        if later.is_whole {
            return later;
        }
        self.parts.append(&mut later.parts);
        self.erases |= later.erases;
        self
    }

    fn set(&mut self, part: Part, bytes: Option<Vec<u8>>) {
        self.parts.insert(cbor::encode(&part), bytes);
    }
}

impl View {
    /// Whether the parts that were [taken](crate::Client::take_changes) may hold a body that the view has dropped.
    pub fn has_stored_what_it_dropped(&self) -> bool {
        self.stored.is_none() || self.bodies.has_lost_stored()
    }

    /// Only the changes that take those bodies off the disk, if they can be told apart.
    pub(crate) fn take_erasures(&mut self) -> Changes {
        if self.stored.is_none() || !self.bodies.knows_stored() {
            return self.take_changes();
        }
        let mut changes = Changes::default();
        self.add_bodies(&mut changes, false);
        changes
    }

    pub(crate) fn take_changes(&mut self) -> Changes {
        let is_whole = self.stored.is_none() || !self.bodies.knows_stored();
        let mut earlier = self.stored.take().filter(|_| !is_whole).unwrap_or_default();
        let mut changes = Changes {
            is_whole,
            erases: is_whole,
            ..Changes::default()
        };
        if is_whole {
            self.bodies.store_anew();
        }
        self.add_bodies(&mut changes, true);
        let mut stored = Stored::default();
        let mut keep = |part, version, encode: &dyn Fn() -> Vec<u8>| {
            let same = earlier.0.remove(&part).filter(|it| it.0 == version);
            let noted = same.unwrap_or_else(|| {
                let bytes = hashed(&encode());
                let digest = digest(&bytes);
                changes.set(part, Some(bytes));
                (version, digest)
            });
            stored.0.insert(part, noted);
        };
        for (key, changed, page) in self.pages.versions() {
            keep(Part::Page(key), changed, &|| page.encode());
        }
        for (number, frames) in self.recent.stretches() {
            let encode = || cbor::encode(&frames);
            keep(Part::Frames(number), version_of(&frames), &encode);
        }
        earlier.0.keys().for_each(|part| changes.set(*part, None));
        let mut head = self.head();
        head.parts = Some((stored.sum(), self.recent.passed));
        changes.set(Part::Head, Some(hashed(&cbor::encode(&head))));
        self.stored = Some(stored);
        changes
    }

    fn add_bodies(&mut self, changes: &mut Changes, with_new: bool) {
        changes.erases |= self.bodies.has_lost_stored();
        for (number, bodies) in self.bodies.take_chunks(with_new) {
            let bytes = (!bodies.is_empty()).then(|| hashed(&cbor::encode(&bodies)));
            changes.set(Part::Bodies(number), bytes);
        }
    }

    /// Reads the parts that [`Changes`] have left, each with its name, in any order.
    #[expect(
        clippy::indexing_slicing,
        reason = "each part of frames was read above"
    )]
    pub fn from_parts(parts: Vec<(Vec<u8>, Vec<u8>)>) -> Result<Self, Invalid> {
        let (mut head, mut pages, mut digests) = (None, Vec::new(), HashMap::default());
        let mut chunks = BTreeMap::<u32, Vec<(EditId, Blob)>>::new();
        let mut stretches = BTreeMap::<u64, Vec<Frame>>::new();
        for (name, bytes) in parts {
            let (part, content) = (cbor::decode(&name)?, unhashed(&bytes)?);
            match part {
                Part::Head => head = Some(cbor::decode::<Saved>(content)?),
                Part::Page(key) => pages.push((key, content.to_vec().into())),
                Part::Bodies(number) => drop(chunks.insert(number, cbor::decode(content)?)),
                Part::Frames(number) => drop(stretches.insert(number, cbor::decode(content)?)),
            }
            if matches!(part, Part::Page(_) | Part::Frames(_)) {
                digests.insert(part, digest(&bytes));
            }
        }
        let mismatch = || Invalid::Mismatch("the parts of a saved view");
        let mut head = head.ok_or_else(mismatch)?;
        let (sum, passed) = head.parts.ok_or_else(mismatch)?;
        head.pages = pages;
        let mut view = Self::from_saved(head)?;
        let versions = digests.into_iter().map(|(part, digest)| match part {
            Part::Frames(number) => (part, (version_of(&stretches[&number]), digest)),
            _ => (part, (view.seq, digest)),
        });
        let stored = Stored(versions.collect());
        if stored.sum() != sum {
            return Err(mismatch());
        }
        (view.stored, view.recent.passed) = (Some(stored), passed);
        (stretches.values().flatten()).for_each(|frame| view.recent.push(frame, usize::MAX));
        view.bodies = super::Bodies::from_chunks(chunks);
        Ok(view)
    }
}

#[expect(clippy::expect_used, reason = "it begins with a hash")]
fn digest(hashed: &[u8]) -> u64 {
    u64::from_be_bytes(*hashed.first_chunk().expect("it begins with a hash"))
}

/// Frames follow one another, so the first and the last say which a stretch has.
fn version_of(frames: &[impl std::borrow::Borrow<Frame>]) -> u64 {
    let ends = [frames.first(), frames.last()];
    let headers = ends.map(|it| it.map_or(&[][..], |it| &it.borrow().header.bytes[..]));
    digest(&Hash::of(&headers).0)
}
