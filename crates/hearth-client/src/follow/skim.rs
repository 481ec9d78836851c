//! What a light follower reads of a frame: its header, and which bodies it lacks.
//!
//! Light followers come by the thousand in one thread, and are sent the same sections. So each
//! section is read once, and what it says is kept under its hash for the others.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::Rc;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use hearth_core::log::compact::CompactFrame;
use hearth_core::wire::call::BodyRef;
use hearth_core::{
    ChannelNo, EditId, Effect, Entry, FrameHeader, Hash, Invalid, PostUri, Seq, Signed, cbor,
};
use serde::Deserialize;
use serde_bytes::Bytes as Raw;

/// How a `#frame` message begins: `{t: "#frame", op: 1}`.
const FRAME_MESSAGE: &[u8] = b"\xa2\x61t\x66#frame\x62op\x01";
/// How many sections are remembered before all are forgotten.
const REMEMBERED: usize = 8192;

thread_local! {
    /// By the hash of a section's entries, and the size of the bodies that came with them. That of a
    /// compact frame is by half its signature, and a hash of which part of it came.
    static GISTS: RefCell<HashMap<(Hash, usize), Rc<Gist>>> = RefCell::default();
}

/// A frame whose sections are left where they arrived.
#[derive(Deserialize)]
pub(crate) struct Outline<'a> {
    header: Signed<FrameHeader>,
    #[serde(borrow)]
    sections: Vec<Unread<'a>>,
}

#[derive(Deserialize)]
struct Unread<'a> {
    #[serde(default)]
    channel: Option<ChannelNo>,
    #[serde(borrow)]
    entries: &'a Raw,
    #[serde(default, borrow)]
    bodies: Option<&'a Raw>,
}

/// What one section, or one compact frame, means to a follower without a view.
#[derive(Default)]
pub(super) struct Gist {
    pub(super) entries: usize,
    /// The bodies that did not come along.
    pub(super) lacking: Vec<(Seq, (BodyRef, u32))>,
    /// The posts whose earlier versions are no longer shown.
    pub(super) outdated: Vec<(Seq, EditId)>,
}

impl<'a> Outline<'a> {
    /// The frame in a message, if that is what the message is.
    pub(crate) fn of(message: &'a [u8]) -> Option<(FrameHeader, Self)> {
        let frame: Self = cbor::decode(message.strip_prefix(FRAME_MESSAGE)?).ok()?;
        Some((frame.header.unverified().ok()?, frame))
    }

    /// A light follower checks only order, so a section that cannot be read says nothing.
    pub(super) fn gists(&self, header: &FrameHeader) -> Vec<Rc<Gist>> {
        let gist = |section: &Unread| {
            let mut pinned = header.sections.iter();
            let pinned = pinned.find(|it| it.channel == section.channel)?;
            let key = (pinned.hash, section.bodies.map_or(0, |it| it.len()));
            Gist::remembered(key, || section.read())
        };
        self.sections.iter().filter_map(gist).collect()
    }
}

impl Unread<'_> {
    fn read(&self) -> Result<Gist, Invalid> {
        let entries: Vec<&Raw> = cbor::decode(self.entries)?;
        let bodies = self.bodies.map(|it| cbor::decode::<Vec<(Seq, &Raw)>>(it));
        let mut bodies = bodies.transpose()?.into_iter().flatten().peekable();
        let mut gist = Gist::default();
        for bytes in entries {
            let entry = Entry::decode(bytes)?;
            gist.note(&entry, bodies.next_if(|(of, _)| *of == entry.seq).is_some());
        }
        Ok(gist)
    }
}

impl Gist {
    /// That of a whole compact frame, for a follower of `channels`.
    pub(super) fn of(frame: &CompactFrame, channels: Option<&[ChannelNo]>) -> Option<Rc<Self>> {
        let signature = Hash(*frame.sig.0.first_chunk()?);
        let part = FixedState::default().hash_one((channels, frame.lacking, frame.size_bytes()));
        Self::remembered((signature, part as usize), || {
            let mut gist = Self::default();
            (frame.skim()?.iter()).for_each(|it| gist.note(&it.entry, it.body.is_some()));
            Ok(gist)
        })
    }

    fn remembered(
        key: (Hash, usize),
        read: impl FnOnce() -> Result<Self, Invalid>,
    ) -> Option<Rc<Self>> {
        GISTS.with_borrow_mut(|gists| {
            if let Some(gist) = gists.get(&key) {
                return Some(Rc::clone(gist));
            }
            if gists.len() == REMEMBERED {
                gists.clear();
            }
            let gist = Rc::new(read().ok()?);
            gists.insert(key, Rc::clone(&gist));
            Some(gist)
        })
    }

    fn note(&mut self, entry: &Entry, has_body: bool) {
        self.entries += 1;
        match &entry.effect {
            Effect::Revise(revised) => self.outdated.push((entry.seq, revised.post)),
            Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. } => {
                self.outdated.push((entry.seq, *post));
            }
            _ => {}
        }
        if let Some((post, content)) = entry.content().filter(|_| !has_body) {
            let (owner, cid) = (entry.author, content.cid);
            let uri = PostUri { owner, post };
            self.lacking
                .push((entry.seq, (BodyRef { uri, cid }, content.size)));
        }
    }
}
