//! A view as bytes: a hash, then the DAG-CBOR object that it covers.

use hearth_core::log::seen::Seen;
use hearth_core::proof::LogTree;
use hearth_core::{
    Blob, ChannelNo, EditId, FORMAT_VERSION, GroupId, Hash, Invalid, Page, PageKey, PublicKey, Seq,
    cbor,
};
use serde::{Deserialize, Serialize};

use super::{History, Pages, Recent, Unjudged, View};

/// What a follower stores with its view, so that a restart forgets neither that the group is busy nor what is untold.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rationing {
    pub(crate) level_bytes: u64,
    pub(crate) is_busy: bool,
    /// Whether the view has only its core, because the group was set aside.
    pub(crate) is_aside: bool,
    /// The entry after which signed summaries must go on, if any are needed.
    pub(crate) mark: Option<Seq>,
    /// The last entry that a summary has said to have changed the channels.
    #[serde(default)]
    pub(crate) channels: Seq,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Saved {
    v: u8,
    group: GroupId,
    host: Option<PublicKey>,
    epoch: Option<u32>,
    seen: Option<Seen>,
    #[serde(default, skip_serializing_if = "Unjudged::is_empty")]
    unjudged: Unjudged,
    seq: Seq,
    #[serde(default)]
    began: Seq,
    #[serde(default)]
    heard_since: Option<Seq>,
    #[serde(default)]
    rationing: Rationing,
    #[serde(default)]
    knows_seals: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    to_regain: Vec<PageKey>,
    channels: Option<Vec<ChannelNo>>,
    log: Option<LogTree>,
    pub(super) pages: Vec<(PageKey, Blob)>,
    bodies: Vec<(EditId, Blob)>,
    recent: Recent,
    /// If the pages, bodies and frames are [apart](super::parts): the sum of their hashes, and how many frames have left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) parts: Option<(u64, u64)>,
}

/// `content` behind its hash.
pub(super) fn hashed(content: &[u8]) -> Vec<u8> {
    [&Hash::of(&[content]).0, content].concat()
}

/// What [`hashed`] was given.
pub(super) fn unhashed(bytes: &[u8]) -> Result<&[u8], Invalid> {
    let parts = bytes.split_first_chunk();
    let sound = parts.filter(|(hash, content)| Hash(**hash) == Hash::of(&[content]));
    Ok(sound
        .ok_or(Invalid::Mismatch("the hash of a saved view"))?
        .1)
}

impl View {
    /// Everything that the view holds. That includes bodies, so a saved view must be replaced after
    /// [`Erase`](crate::Event::Erase) and [`Reset`](crate::Event::Reset).
    pub fn save(&self) -> Vec<u8> {
        let pages = self.pages().map(|(key, page)| (key, page.encode().into()));
        let mut pages: Vec<(PageKey, Blob)> = pages.collect();
        pages.sort_unstable_by_key(|(key, _)| key.path());
        hashed(&cbor::encode(&Saved {
            pages,
            bodies: self.bodies.cacheable().collect(),
            recent: self.recent.clone(),
            ..self.head()
        }))
    }

    /// All but the pages, bodies and frames.
    pub(super) fn head(&self) -> Saved {
        Saved {
            v: FORMAT_VERSION,
            group: self.group,
            host: self.host,
            epoch: self.epoch,
            seen: self.seen.clone(),
            unjudged: self.unjudged.clone(),
            seq: self.seq,
            began: self.began,
            heard_since: Some(self.heard_since),
            rationing: self.rationing,
            knows_seals: !self.is_suspect,
            to_regain: self.to_regain.clone(),
            channels: self.channels.clone(),
            log: self.history.as_ref().map(History::tree),
            pages: Vec::new(),
            bodies: Vec::new(),
            recent: Recent::default(),
            parts: None,
        }
    }

    /// Reads what [`View::save`] gave.
    pub fn restore(bytes: &[u8]) -> Result<Self, Invalid> {
        Self::from_saved(cbor::decode(unhashed(bytes)?)?)
    }

    pub(super) fn from_saved(saved: Saved) -> Result<Self, Invalid> {
        Invalid::known_version(saved.v)?;
        let mut view = Self {
            host: saved.host,
            epoch: saved.epoch,
            seen: saved.seen,
            unjudged: saved.unjudged,
            seq: saved.seq,
            began: saved.began,
            heard_since: saved.heard_since.unwrap_or(saved.began),
            rationing: saved.rationing,
            recounted: saved.seq,
            is_suspect: !saved.knows_seals,
            to_regain: saved.to_regain,
            channels: saved.channels,
            history: saved.log.map(History::new),
            pages: Pages::at(saved.seq),
            recent: saved.recent,
            ..Self::new(saved.group)
        };
        for (key, bytes) in saved.pages {
            let page = Page::decode(key, &bytes)?;
            view.pages.install(key, page, saved.seq);
        }
        for (post, body) in saved.bodies {
            view.bodies.insert(post, &body, false);
        }
        Ok(view)
    }
}
