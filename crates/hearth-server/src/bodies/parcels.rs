//! Texts as they go from the node that took their edits to the replicas, and into their journals.

use bytes::Bytes;
use foldhash::HashMap;
use hearth_core::wire::AttachedBody;
use hearth_core::{Blob, Did, EditId, GroupId, OpenRun, PostUri, Record};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};

use super::Shown;

/// A load is light if it is within this size, and this much more for each text.
const LIGHT_BYTES: (usize, usize) = (8 << 10, 1 << 10);

/// One text, already checked against its edit. A journal's record is its encoding.
#[derive(Serialize, Deserialize)]
pub(super) struct Parcel<'a> {
    pub(super) address: Address,
    pub(super) edit: EditId,
    /// The post that it revises, unless it is a first version.
    pub(super) revises: Option<EditId>,
    pub(super) kind: Kind,
    #[serde(with = "serde_bytes")]
    pub(super) body: &'a [u8],
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Address {
    pub(super) shard: ShardId,
    pub(super) group: GroupId,
    pub(super) owner: Did,
}

/// What a replica is to do with a text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Plain,
    /// It pins files, which come by themselves.
    WithParts,
    /// Its sender asks that it not be cached. Its owner may yet offer it.
    Uncached,
    /// It forbids that itself, for good.
    Uncacheable,
}

/// A text that the replicas are to keep, with its edit's place in the run.
pub(crate) type Cacheable = (u8, Shown, Blob);

/// The texts of one round of admission.
#[derive(Default)]
pub(crate) struct Shipment(pub(super) HashMap<ShardId, Load>);

/// Encoded parcels, back to back.
#[derive(Default)]
pub(super) struct Load {
    pub(super) parcels: Vec<u8>,
    count: usize,
}

/// Takes a load apart. Each parcel comes with its encoding.
pub(super) fn unpack(load: &Bytes) -> impl Iterator<Item = (Parcel<'_>, &[u8])> {
    let mut rest = &load[..];
    std::iter::from_fn(move || {
        let (parcel, after) = postcard::take_from_bytes(rest).ok()?;
        Some((parcel, rest.split_off(..rest.len() - after.len())?))
    })
}

impl Load {
    #[expect(clippy::expect_used, reason = "plain data always encodes")]
    pub(super) fn add(&mut self, parcel: &Parcel) {
        self.count += 1;
        postcard::to_io(parcel, &mut self.parcels).expect("memory takes every byte");
    }

    pub(super) fn join(&mut self, other: Self) {
        match self.count {
            0 => self.parcels = other.parcels,
            _ => self.parcels.extend(other.parcels),
        }
        self.count += other.count;
    }

    /// Whether it may go with Raft, which a heavy load would hold up.
    pub(super) fn is_light(&self) -> bool {
        self.parcels.len() <= LIGHT_BYTES.0 + self.count * LIGHT_BYTES.1
    }
}

impl Kind {
    fn of(attached: &AttachedBody) -> Self {
        if Record::forbids_caching(&attached.bytes) {
            Self::Uncacheable
        } else if attached.uncached {
            Self::Uncached
        } else if Record::parts_of(&attached.bytes).is_empty() {
            Self::Plain
        } else {
            Self::WithParts
        }
    }

    pub(super) fn is_cached(self) -> bool {
        matches!(self, Self::Plain | Self::WithParts)
    }
}

/// What names a text that came with a genuine run. One that its edit does not pin is ignored, so a
/// carrier's damage costs the edit nothing.
fn pinned(run: &OpenRun, attached: &AttachedBody) -> Option<Shown> {
    let (id, edit) = run.edits.get(usize::from(attached.edit))?;
    let content = edit
        .action
        .content()
        .filter(|it| it.matches(&attached.bytes))?;
    let uri = PostUri::touched_by(run.run.author, *id, &edit.action)?;
    Some(Shown::record(uri, *id, *content))
}

impl Shipment {
    /// Adds the texts that came with a genuine run, and gives those that the replicas are to keep, and the places of
    /// all but those that are flagged as uncached without their author's signature.
    pub(crate) fn add(
        &mut self,
        shard: ShardId,
        run: &OpenRun,
        bodies: &[AttachedBody],
    ) -> (Vec<Cacheable>, Vec<u8>) {
        let (mut cacheable, mut places) = (Vec::with_capacity(bodies.len()), Vec::new());
        let address = Address {
            shard,
            group: run.group,
            owner: run.run.author,
        };
        for attached in bodies {
            let Some(shown) = pinned(run, attached) else {
                continue;
            };
            let (edit, post, kind) = (shown.version, shown.reference.uri.post, Kind::of(attached));
            self.0.entry(shard).or_default().add(&Parcel {
                address,
                edit,
                revises: (post != edit).then_some(post),
                kind,
                body: &attached.bytes,
            });
            let text = || (attached.edit, shown, attached.bytes.clone());
            cacheable.extend(kind.is_cached().then(text));
            places.extend((kind != Kind::Uncached).then_some(attached.edit));
        }
        (cacheable, places)
    }
}
