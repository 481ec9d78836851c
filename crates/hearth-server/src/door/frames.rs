//! Entries on their way into a frame, with the bodies that may go with them.

use bytes::Bytes;
use foldhash::HashSet;
use hearth_client::count;
use hearth_core::log::frame::Outgoing;
use hearth_core::{ChannelNo, Entry, Frame, GroupId, Section, Seq, SigningKey};
use hearth_replica::machine::Entries;

use super::{Cleared, Door, Refusal, Version};

/// A frame ends with the entry that takes it past this size.
const FRAME_BYTES: usize = 512 << 10;

/// Consecutive entries.
pub(crate) struct Unsealed {
    entries: Entries,
    /// One for each entry that may fit in the frame, which is absent if that pins no body. Bare entries have none at all.
    bodies: Vec<Option<Result<Bytes, Refusal>>>,
}

impl Door<'_> {
    /// Gives entries those of their bodies that are here and may be shown, until they fill a frame.
    ///
    /// A post's state is dearer to read than its body, and the cache changes with the log. But
    /// entries can be read a moment before the cache has seen them. So it is taken at its word that a
    /// post stands only for a frame that `leads` its feed, which has then passed on no later retraction.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(crate) fn attach(&self, entries: Entries, leads: bool) -> Unsealed {
        if !self.stock.is_caught_up() {
            return Unsealed::bare(entries);
        }
        let all = entries.entries();
        let leads = leads && (all.first()).is_some_and(|it| self.stock.is_clean_from(it.seq));
        let withdrawn: HashSet<_> = all.iter().filter_map(Entry::withdraws).collect();
        let in_transit = self.stock.in_transit(&mut all.iter().map(|it| &it.id));
        // The texts are read together, so that the frame waits for the disk at most once.
        let (mut bodies, mut size_bytes) = (Vec::with_capacity(all.len()), 0);
        let mut permitted = Vec::new();
        for ((entry, encoded), in_transit) in entries.iter().zip(in_transit) {
            let judge = |mut version: Version| {
                version.is_withdrawn = withdrawn.contains(&version.shown.reference.uri.post);
                self.permits(&version)?;
                size_bytes += version.shown.size as usize;
                permitted.push((bodies.len(), version.shown, in_transit));
                Err(Refusal::NotAtHand)
            };
            let body = Version::made_by(entry).map(judge);
            size_bytes += encoded.len();
            bodies.push(body);
            if size_bytes >= FRAME_BYTES {
                break;
            }
        }
        let shelved = permitted.iter().filter(|it| it.2.is_none());
        let shelved = Vec::from_iter(shelved.map(|it| &it.1.reference.uri.post));
        let mut records = self.stock.records(&shelved).into_iter();
        let (mut doubtful, mut posts) = (Vec::new(), Vec::new());
        for (place, shown, in_transit) in permitted {
            let is_sure = leads && in_transit.is_none();
            let cached = || records.next()?.filter(|it| shown.matches(it));
            let Some(body) = in_transit.map(|(body, _)| body.0).or_else(cached) else {
                continue;
            };
            bodies[place] = Some(Ok(body));
            if !is_sure {
                doubtful.push(place);
                posts.push(shown.reference.uri.post);
            }
        }
        count!("bytes_read_for_frames", size_bytes);
        for (place, now) in doubtful.into_iter().zip(self.current(&posts)) {
            match now {
                Ok(now) if now.version == all[place].id => {}
                Ok(_) => bodies[place] = Some(Err(Refusal::Replaced)),
                Err(refusal) => bodies[place] = Some(Err(refusal)),
            }
        }
        Unsealed { entries, bodies }
    }
}

impl Unsealed {
    /// Entries with no bodies.
    pub(crate) fn bare(entries: Entries) -> Self {
        let bodies = Vec::new();
        Self { entries, bodies }
    }

    /// Whether a body that readers would ask for may yet come.
    pub(crate) fn lacks_a_body(&self) -> bool {
        let mut lacking = HashSet::default();
        for (place, entry) in self.entries.entries().iter().enumerate() {
            match (entry.content(), self.bodies.get(place)) {
                (Some((post, _)), Some(Some(Err(Refusal::NotAtHand)))) => lacking.insert(post),
                (Some((post, _)), _) => lacking.remove(&post),
                (None, _) => false,
            };
        }
        !lacking.is_empty()
    }

    /// The frame of as many as fit in one, unless there are none.
    pub(crate) fn seal(
        &self,
        group: GroupId,
        epoch: u32,
        host: &SigningKey,
    ) -> Option<Cleared<Frame>> {
        let mut size_bytes = 0;
        let entries = self.entries.outgoing().enumerate();
        let outgoing = entries.map_while(move |(place, entry)| {
            let body = (self.bodies.get(place)).and_then(|body| body.as_ref()?.as_deref().ok());
            let is_seen_to = self.bodies.is_empty() || place < self.bodies.len();
            let fits = is_seen_to && size_bytes < FRAME_BYTES;
            size_bytes += entry.bytes.len() + body.map_or(0, <[u8]>::len);
            fits.then_some(Outgoing { body, ..entry })
        });
        Frame::seal(group, epoch, outgoing, host).map(Cleared)
    }
}

impl Cleared<Frame> {
    /// Takes out every body.
    pub(crate) fn drop_bodies(&mut self) {
        for section in &mut self.0.sections {
            section.bodies = Section::pack_bodies(Vec::new());
        }
    }

    /// Takes out the body of entry `seq`.
    pub(crate) fn drop_body(&mut self, channel: ChannelNo, seq: Seq) {
        let mut sections = self.0.sections.iter_mut();
        if let Some(section) = sections.find(|section| section.channel == Some(channel)) {
            let mut bodies = section.bodies().unwrap_or_default();
            bodies.retain(|(pinned_by, _)| *pinned_by != seq);
            section.bodies = Section::pack_bodies(bodies);
        }
    }
}
