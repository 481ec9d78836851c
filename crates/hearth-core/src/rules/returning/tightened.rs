//! Keeping what was tightened under a seal from being undone by an older edit.
//!
//! A seal lets a ban pass and holds an unban, so of two lost edits with no proof the later can come
//! first. Nothing but their own times says which that was, so those decide, and any doubt keeps the ban.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::trail::Subject;
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Ledger, Memo};
use crate::{Edit, EditId, PublicKey, Reason};

/// The first version of the rules that does this.
pub(in crate::rules) const SINCE_RULES: u16 = 4;

/// Names something that a new edit has tightened under a seal.
#[derive(Serialize)]
struct Tightened<'a>(&'a Subject);

/// Which edits may not loosen it: those that were created before one of these times.
#[derive(Clone, Copy, Serialize_tuple, Deserialize_tuple)]
struct Limit {
    /// The key that tightened it last, whose times are all by one clock.
    key: PublicKey,
    own_us: u64,
    others_us: u64,
}

impl Memo for Tightened<'_> {
    const KIND: &'static str = "tightened";
    type Value = Limit;
}

/// Names a new edit that was saved void, since what it sets was so already. Unlike the number of an edit that
/// returned void, its number says where it belongs among the others.
#[derive(Serialize)]
pub struct Needless(pub EditId);

impl Memo for Needless {
    const KIND: &str = "needless";
    type Value = bool;
}

impl<L: Ledger> Case<'_, L> {
    /// Notes that a new edit tightens `subject`, or checks that it may loosen it. One that `is_void`
    /// found it tight already, so it answered a loosening that is still to come, whatever that one's clock.
    pub(super) fn keep_tight(
        &mut self,
        subject: &Subject,
        edit: &Edit,
        is_void: bool,
    ) -> Ruling<(), L> {
        let (key, memo) = (self.signer.key, Tightened(subject));
        let old = memo.get(self.ledger).map_err(Halt::Storage)?;
        let least_us = old.map_or(0, |it| match it.key == key {
            true => it.own_us,
            false => it.others_us,
        });
        if !self.tightens(&edit.action)? {
            return Ok(ensure(edit.created_us >= least_us, Reason::Conflict)?);
        }
        if self.core()?.seal.is_some() {
            let now_us = self.now_ms.saturating_mul(1000);
            let others_us = match is_void {
                true => now_us,
                false => edit.created_us.min(now_us),
            };
            let limit = Limit {
                key,
                own_us: edit.created_us.max(least_us),
                others_us: others_us.max(old.map_or(0, |it| it.others_us)),
            };
            memo.put(self.ledger, &limit);
        }
        Ok(())
    }
}
