//! Whether the author of a change to the entrance, a channel's limits or a timeout saw what they changed.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use hearth_core::{Action, EditId, Entrance, Entry, Reason, SeenTimeout, Seq, Verdict};

use super::{Fates, Judgment, Model, Print, Request, end_ms};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Setting {
    Access,
    Approval,
    JoinLimit,
    ReadOnly(EditId),
    Slow(EditId),
    Timeout(Print),
}

/// The entry that last changed each setting, and the key that signed it.
pub(super) type LastChanges = HashMap<Setting, (Seq, Print)>;

impl Model {
    fn entrance(&self) -> Entrance {
        Entrance {
            public: self.settings.public,
            open: self.settings.open,
            approval: self.guards.approval,
            joins_per_minute: self.guards.joins_per_minute,
        }
    }

    /// The settings that an action changes at `now_ms`, and whether it loosens each.
    fn changes(&self, action: &Action, now_ms: u64) -> Vec<(Setting, bool)> {
        let (old, mut changes) = (self.entrance(), Vec::new());
        let mut compare = |setting, old: u64, new: Option<u64>| {
            changes.extend(new.filter(|it| *it != old).map(|it| (setting, it < old)));
        };
        match *action {
            Action::SetProfile { ref profile, .. } => {
                let differs = (profile.public, profile.open) != (old.public, old.open);
                compare(Setting::Access, 0, Some(differs.into()));
            }
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                let strictness = |most: u16| {
                    if most == 0 {
                        0
                    } else {
                        u64::MAX - u64::from(most)
                    }
                };
                compare(
                    Setting::Approval,
                    old.approval.into(),
                    approval.map(u64::from),
                );
                compare(
                    Setting::JoinLimit,
                    strictness(old.joins_per_minute),
                    joins_per_minute.map(strictness),
                );
            }
            Action::LimitChannel {
                channel,
                read_only,
                slow,
                ..
            } => {
                let old = self.guards.limits_of(&channel);
                compare(
                    Setting::ReadOnly(channel),
                    old.read_only.into(),
                    read_only.map(u64::from),
                );
                compare(Setting::Slow(channel), old.slow.into(), slow.map(u64::from));
            }
            Action::Timeout {
                member,
                until,
                lasts,
                ..
            } => {
                let (who, new_ms) = (Print::of(&member), end_ms(now_ms, until, lasts));
                let old_ms = self.people.timeout(who).0;
                compare(
                    Setting::Timeout(who),
                    old_ms.max(now_ms),
                    Some(new_ms.max(now_ms)),
                );
            }
            _ => {}
        }
        changes
    }

    fn has_seen(&self, request: &Request, fates: &Fates, now_ms: u64) -> bool {
        let mut after = self.entrance();
        let changes = self.changes(&request.edit.action, now_ms);
        match request.edit.action {
            Action::SetDoor {
                approval: Some(true),
                ..
            } if !after.approval && !changes.contains(&(Setting::JoinLimit, true)) => return true,
            Action::SetProfile { ref profile, .. }
                if after.open && !profile.open && (after.public || !profile.public) =>
            {
                return true;
            }
            Action::SetProfile { saw: Some(saw), .. } | Action::SetDoor { saw: Some(saw), .. } => {
                return saw == self.entrance();
            }
            Action::LimitChannel {
                channel,
                saw: Some(saw),
                ..
            } => return saw == self.guards.limits_of(&channel),
            Action::Timeout {
                member,
                saw: Some(saw),
                ..
            } => {
                let (until_ms, seq) = self.people.timeout(Print::of(&member));
                return match saw {
                    SeenTimeout::Until(seen_ms) => {
                        seen_ms == until_ms || seen_ms.max(until_ms) <= now_ms
                    }
                    SeenTimeout::Edit(id) => fates.verdict(&id) == Some(Verdict::Saved(seq)),
                };
            }
            Action::SetProfile { ref profile, .. } => after.open = profile.open,
            Action::SetDoor {
                approval: Some(on), ..
            } => after.approval = on,
            _ => {}
        }
        let last = |setting| self.last_changes.get(&setting).copied();
        let is_anothers = |setting| last(setting).is_some_and(|it| it.1 != request.key);
        let seq = |setting| last(setting).map(|it| it.0);
        let is_unseen = |(setting, loosens)| {
            let other_half = match setting {
                Setting::Access => Some(Setting::Approval),
                Setting::Approval => Some(Setting::Access),
                _ => None,
            };
            let is_owners = last(setting).is_none() && self.people.owner != Some(request.author);
            loosens && (is_anothers(setting) || is_owners)
                || after.open
                    && !after.approval
                    && other_half.is_some_and(|it| is_anothers(it) && seq(it) > seq(setting))
        };
        !changes.into_iter().any(is_unseen)
    }

    pub(super) fn judge_sight(
        &self,
        request: &Request,
        fates: &Fates,
        times_ms: &RangeInclusive<u64>,
        judgment: &mut Judgment,
    ) {
        match [times_ms.start(), times_ms.end()].map(|&it| self.has_seen(request, fates, it)) {
            [true, true] => {}
            [false, false] => judgment.object(Reason::Conflict),
            _ => judgment.tolerate(Reason::Conflict),
        }
    }

    /// Notes what an entry is about to change.
    pub(super) fn note_changes(&mut self, request: &Request, entry: &Entry) {
        for (setting, _) in self.changes(&request.edit.action, entry.time_ms) {
            self.last_changes.insert(setting, (entry.seq, request.key));
        }
    }
}
