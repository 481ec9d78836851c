//! Which edits a client may rightly have freed from their `after`.
//!
//! It does so only if that `after` waits for someone else's edit which the host lacks. The record
//! shows when that can have been so: an edit was sent before the one that it names had its verdict.
//! An edit is let off only if that is so and its client says that it freed it. It must still follow
//! the rest of its chain.

use foldhash::HashSet;
use hearth_core::EditId;

use super::fates::{Fate, Fates, NEVER};
use super::history::Part;
use super::model::Request;
use super::record::Print;

/// Each author, with the edits of others that they named before those were answered.
pub(super) struct Races(HashSet<(Print, EditId)>);

impl Races {
    pub(super) fn find(fates: &Fates, part: &mut Part) -> anyhow::Result<Self> {
        let sent = fates
            .all()
            .filter_map(|it| Some((it.offset()?, it.sent_us)));
        let (mut sent, mut races) = (Vec::from_iter(sent), HashSet::default());
        sent.sort_unstable();
        for (offset, sent_us) in sent {
            let request = Request::decode(part.sent_at(offset)?)?;
            for target in request.targets() {
                let is_late = |it: &&Fate| (sent_us..NEVER).contains(&it.answered_us);
                if let Some(offset) = fates.get(&target).filter(is_late).and_then(Fate::offset)
                    && part.sent_at(offset)?.author != request.author
                {
                    races.insert((request.author, target));
                }
            }
        }
        Ok(Self(races))
    }

    /// The nearest edit in the chain of `request` that it must follow. That is its `after`, unless
    /// its author has said that they freed it.
    pub(super) fn binding_after(
        &self,
        request: &Request,
        fates: &Fates,
        part: &mut Part,
    ) -> anyhow::Result<Option<EditId>> {
        let mut after = request.after();
        if !fates.get(&request.id).is_some_and(|it| it.unchained) {
            return Ok(after);
        }
        while let Some(offset) = after.and_then(|it| fates.get(&it)?.offset()) {
            let before = Request::decode(part.sent_at(offset)?)?;
            let has_raced = |target| self.0.contains(&(before.author, target));
            if before.author != request.author || !before.targets().any(has_raced) {
                break;
            }
            after = before.after();
        }
        Ok(after)
    }
}
