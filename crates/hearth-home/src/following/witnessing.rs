//! Noting the retractions, hand-overs and closings in a view that may have to be brought back after a loss.

use hearth_client::Applied;
use hearth_client::home::WITNESSES;
use hearth_core::{Effect, Entry, GroupId, Seq};

use crate::clock::now_us;
use crate::link::{Link, Note};

/// How many retractions of one group wait for their runs to be fetched.
const UNFETCHED: usize = 10_000;

/// Each member waits a random time of up to this much for each member of the group, before asking for
/// the host's word on a closing that they saw. So some soon have it, and a large group does not swamp the host.
const SPREAD_MS: u64 = 10;

impl Link {
    /// Notes the retractions, hand-overs and revocations among `entries`, if this server is to witness them.
    pub(crate) fn witness(&mut self, group: GroupId, entries: &[Applied]) -> Option<()> {
        // A resident's own counts too, since another device may have made it, or they may be removed.
        let wanted = entries.iter().map(|it| &it.entry);
        let is_wanted = |it: &&Entry| {
            matches!(
                it.effect,
                Effect::Retract { .. } | Effect::Owner { .. } | Effect::RevokeKey { .. }
            )
        };
        let seqs = Vec::from_iter(wanted.filter(is_wanted).map(|it| it.seq));
        seqs.first()?;
        let active = self.connection.peek().view(group)?.core()?.active;
        let is_drawn = rand::random_range(0..active.max(1)) < WITNESSES;
        if self.is_home_of_owner(group) != Some(false) || is_drawn {
            self.take_to_witness(group, seqs);
        }
        Some(())
    }

    /// Has the runs of these retractions fetched, if anyone here is in their group.
    pub(crate) fn take_to_witness(&mut self, group: GroupId, mut seqs: Vec<Seq>) {
        if !seqs.is_empty() && self.member_in(group).is_some() {
            let waiting = self.unfetched.entry(group).or_default();
            seqs.truncate(UNFETCHED.saturating_sub(waiting.len()));
            waiting.extend(&seqs);
            self.note(Note::ToWitness(group, seqs));
        }
    }

    /// Notes that a private group's view shows a closing. With no `entries` it has begun anew, and
    /// may have skipped some.
    pub(crate) fn note_closings(
        &mut self,
        group: GroupId,
        entries: Option<&[Applied]>,
    ) -> Option<()> {
        self.witness(group, entries.unwrap_or_default());
        let last = match entries {
            Some(all) => Some(all.iter().rfind(|it| it.entry.may_close())?.entry.seq),
            None => None,
        };
        self.note_closing(group, last)
    }

    /// Notes that a private group may have closings up to an entry, or else up to its view's last.
    pub(crate) fn note_closing(&mut self, group: GroupId, last: Option<Seq>) -> Option<()> {
        let view = self.connection.peek().view(group)?;
        let (core, epoch) = (view.core().filter(|it| !it.profile.public)?, view.epoch()?);
        let seq = last.unwrap_or(view.seq());
        let due_ms = now_us() / 1000 + rand::random_range(0..=u64::from(core.active) * SPREAD_MS);
        self.notes.push(Note::Unlisted((group, epoch), seq, due_ms));
        Some(())
    }
}
