//! Resets of a group's time: entries that have no edit behind them.

use hearth_core::{Effect, Entry};

use super::Model;

impl Model {
    /// Applies an entry of a reset that follows one dated `before_ms`, and says whether the rules
    /// could have made it. The first restates the door, and only there does time fall. Each of the
    /// others moves an end so that it keeps the length that it had left.
    pub(in crate::check) fn apply_reset(&mut self, entry: &Entry, before_ms: u64) -> bool {
        let (now_ms, follows) = (entry.time_ms, self.head);
        self.head = entry.seq;
        if let Effect::Door { .. } = entry.effect {
            self.reset = Some((entry.seq, before_ms));
            return self.guards.reset(now_ms) == entry.effect && now_ms < before_ms;
        }
        let under_way = (self.reset).filter(|&(last, _)| last == follows && now_ms == before_ms);
        let Some((_, was_ms)) = under_way else {
            return false;
        };
        self.reset = Some((entry.seq, was_ms));
        let moved = |end_ms: u64| now_ms + end_ms.saturating_sub(was_ms);
        let expected = match entry.effect {
            Effect::Timeout { member, .. } => self.people.move_timeout(member, entry.seq, moved),
            Effect::CreateInvite { key, .. } => self.settings.move_invite(key, moved),
            _ => None,
        };
        expected.as_ref() == Some(&entry.effect)
    }
}
