//! Keeping a change from replacing, or adding up with, one that its author never saw.
//!
//! A change to a group's [`Entrance`](crate::Entrance), a channel's limits or a timeout says what its author
//! `saw`. One that does not is *blind*, as all are that earlier releases write. It may tighten anything, but
//! loosen only what its own key set last, since that is all that it is known to have seen.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::decide::{Case, Halt, Ruling};
use super::{Decided, Ledger, Memo};
use crate::{
    Action, ChannelNo, Effect, Entry, MemberNo, PageKey, PublicKey, Reason, SeenTimeout, Seq,
};

/// The first version of the rules in which a change says what its author saw.
pub const SIGHT_SINCE_RULES: u16 = 6;

/// Names the last change to one setting.
#[derive(Clone, Copy, PartialEq, Serialize)]
enum Setting {
    /// Whether the group is public, and whether it is open.
    Access,
    Approval,
    JoinLimit,
    ReadOnly(ChannelNo),
    Slow(ChannelNo),
    Timeout(MemberNo),
}

#[derive(Clone, Copy, Serialize_tuple, Deserialize_tuple)]
struct LastChange {
    key: PublicKey,
    seq: Seq,
}

impl Memo for Setting {
    const KIND: &str = "last change";
    type Value = LastChange;
}

/// Each setting of the thing that an effect is about, and whether that makes it stricter or looser.
#[expect(clippy::indexing_slicing, reason = "every number given has its row")]
fn moves<L: Ledger>(
    ledger: &mut L,
    effect: &Effect,
    now_ms: u64,
) -> Result<Vec<(Setting, Ordering)>, L::Error> {
    let key = match *effect {
        Effect::Timeout { member, .. } => PageKey::member(member),
        Effect::Profile { .. } | Effect::Door { .. } | Effect::LimitChannel { .. } => PageKey::Core,
        _ => return Ok(Vec::new()),
    };
    let page = ledger.page(key)?;
    let entrance = |moves: [Ordering; 3]| {
        Vec::from_iter(
            [Setting::Access, Setting::Approval, Setting::JoinLimit]
                .into_iter()
                .zip(moves),
        )
    };
    Ok(match (effect, page.core()) {
        // It names the profile that it replaces, so it loosens nothing unseen.
        (Effect::Profile { profile: new }, Some(core)) => {
            let is_same = (new.public, new.open) == (core.profile.public, core.profile.open);
            entrance([if is_same { Equal } else { Greater }, Equal, Equal])
        }
        (
            &Effect::Door {
                approval,
                joins_per_minute,
            },
            Some(core),
        ) => {
            // No limit is the highest.
            let [old, new] =
                [core.door.joins_per_minute, joins_per_minute].map(|it| it.wrapping_sub(1));
            entrance([Equal, approval.cmp(&core.door.approval), old.cmp(&new)])
        }
        (
            &Effect::LimitChannel {
                channel,
                read_only,
                slow,
            },
            Some(core),
        ) => {
            let old = core.channels[usize::from(channel)].limits();
            vec![
                (Setting::ReadOnly(channel), read_only.cmp(&old.read_only)),
                (Setting::Slow(channel), slow.cmp(&old.slow)),
            ]
        }
        (&Effect::Timeout { member, until }, _) => {
            let old_ms = page
                .member(member)
                .and_then(|it| it.timeout)
                .map_or(0, |it| it.until_ms);
            vec![(
                Setting::Timeout(member),
                until.max(now_ms).cmp(&old_ms.max(now_ms)),
            )]
        }
        _ => Vec::new(),
    })
}

/// Takes note of an entry that `key` has signed, and that is about to be saved.
pub(super) fn note<L: Ledger>(
    ledger: &mut L,
    entry: &Entry,
    key: PublicKey,
) -> Result<(), L::Error> {
    for (setting, change) in moves(ledger, &entry.effect, entry.time_ms)? {
        if change != Equal {
            setting.put(
                ledger,
                &LastChange {
                    key,
                    seq: entry.seq,
                },
            );
        }
    }
    Ok(())
}

impl<L: Ledger> Case<'_, L> {
    /// Rejects a change whose author may not have seen what it changes.
    #[expect(clippy::indexing_slicing, reason = "every number given has its row")]
    pub(super) fn check_sight(&mut self, action: &Action, effect: &Effect) -> Ruling<(), L> {
        let moves = moves(self.ledger, effect, self.now_ms).map_err(Halt::Storage)?;
        if moves.is_empty() || self.is_safe_unseen(action, effect, &moves)? {
            return Ok(());
        }
        let has_seen = match (action, effect) {
            (
                &Action::SetProfile { saw: Some(saw), .. }
                | &Action::SetDoor { saw: Some(saw), .. },
                _,
            ) => self.core()?.entrance() == saw,
            (
                &Action::LimitChannel { saw: Some(saw), .. },
                &Effect::LimitChannel { channel, .. },
            ) => self.core()?.channels[usize::from(channel)].limits() == saw,
            (&Action::Timeout { saw: Some(saw), .. }, &Effect::Timeout { member, .. }) => {
                self.is_timeout_of(member, saw)?
            }
            _ => self.loosens_only_its_own(&moves)? && !self.opens_with_another(&moves, effect)?,
        };
        if has_seen {
            return Ok(());
        }
        let mut cause = None;
        for (setting, _) in moves {
            cause = cause.max(self.last_change(setting)?.map(|it| it.seq));
        }
        Err(Reason::Conflict.by(cause).into())
    }

    /// Whether rejecting a change could do more harm than saving it, whatever its author saw.
    fn is_safe_unseen(
        &mut self,
        action: &Action,
        effect: &Effect,
        moves: &[(Setting, Ordering)],
    ) -> Ruling<bool, L> {
        let (id, core) = (self.id, self.core()?);
        let (now, is_sealed) = (core.entrance(), core.seal.is_some());
        let is_missing = core
            .seal
            .iter()
            .flat_map(|it| &it.missing)
            .any(|it| it.id == id);
        Ok(match effect {
            // It is rejected only where it would shut nobody out, since approval has ended unseen.
            Effect::Profile { profile }
                if let Action::SetProfile {
                    shuts: true, saw, ..
                } = action =>
            {
                !profile.open || now.approval || is_missing || saw.is_some_and(|it| !it.approval)
            }
            // Its author's next posts rely on the door being shut.
            Effect::Door { approval: true, .. } if !now.approval => {
                !moves.contains(&(Setting::JoinLimit, Less)) || is_missing
            }
            Effect::Profile { profile }
                if now.open && !profile.open && (now.public || !profile.public) =>
            {
                true
            }
            // A private group that anyone can walk into is only for someone to make who knows that.
            Effect::Profile { profile } if profile.open && !now.approval && !is_missing => false,
            // After a loss, what its author saw may be on its way back.
            _ => self.tightens(action)? && (is_sealed || self.may_be_lost()?),
        })
    }

    fn last_change(&mut self, setting: Setting) -> Ruling<Option<LastChange>, L> {
        setting.get(self.ledger).map_err(Halt::Storage)
    }

    fn is_timeout_of(&mut self, member: MemberNo, saw: SeenTimeout) -> Ruling<bool, L> {
        let timeout = self.member(member)?.timeout;
        let (until_ms, set_by) = timeout.map_or((0, 0), |it| (it.until_ms, it.seq));
        Ok(match saw {
            SeenTimeout::Until(seen_ms) => seen_ms.max(self.now_ms) == until_ms.max(self.now_ms),
            SeenTimeout::Edit(id) => {
                matches!(self.decided(&id)?, Some(Decided::Saved { seq, .. }) if seq == set_by)
            }
        })
    }

    /// Earlier rules did not note who set what. That counts as the owner's.
    fn loosens_only_its_own(&mut self, moves: &[(Setting, Ordering)]) -> Ruling<bool, L> {
        let is_owner = Some(self.core()?.owner) == self.signer.known.member;
        for &(setting, _) in moves.iter().filter(|it| it.1 == Less) {
            if !self
                .last_change(setting)?
                .map_or(is_owner, |it| it.key == self.signer.key)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether anyone could join afterwards, by this change to one half of the entrance and another
    /// key's newer change to the other half.
    fn opens_with_another(
        &mut self,
        moves: &[(Setting, Ordering)],
        effect: &Effect,
    ) -> Ruling<bool, L> {
        let now = self.core()?.entrance();
        let (own, other) = match effect {
            Effect::Profile { profile } if profile.open && !now.approval => {
                (Setting::Access, Setting::Approval)
            }
            Effect::Door {
                approval: false, ..
            } if now.open => (Setting::Approval, Setting::Access),
            _ => return Ok(false),
        };
        let own_seq = self.last_change(own)?.map(|it| it.seq);
        let is_unseen = self
            .last_change(other)?
            .is_some_and(|it| it.key != self.signer.key && Some(it.seq) > own_seq);
        Ok(is_unseen && !moves.contains(&(own, Equal)))
    }
}
