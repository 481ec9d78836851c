//! Member pages.

use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::{PAGE_ROWS, put, toggle};
use crate::{Did, Effect, Entry, MemberNo, RoleNo, Seq, Standing};

/// Someone who has joined the group, or was banned from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Member {
    /// Who they are.
    pub did: Did,
    /// Where they stand.
    pub standing: Standing,
    /// The entry that set their standing.
    pub since: Seq,
    /// Their roles, sorted. Any change of standing clears them.
    pub roles: Vec<RoleNo>,
    /// The entry that last gave or took one of their roles.
    pub roles_changed: Option<Seq>,
    /// Their latest timeout. It outlasts leaving and joining again.
    pub timeout: Option<Timeout>,
}

/// A spell of silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Timeout {
    /// When it ends, in milliseconds since 1970.
    pub until_ms: u64,
    /// The entry that set it.
    pub seq: Seq,
}

pub(super) fn apply(rows: &mut Vec<Member>, entry: &Entry) {
    let row = |number: MemberNo| (number % PAGE_ROWS) as usize;
    let mut stand = |number, did, standing| {
        put(rows, row(number), |old| Member {
            did,
            standing,
            since: entry.seq,
            roles: Vec::new(),
            roles_changed: None,
            timeout: old.and_then(|old| old.timeout),
        });
    };
    match entry.effect {
        Effect::Found { .. } => stand(0, entry.author, Standing::Active),
        Effect::Standing {
            member, did, to, ..
        } => stand(member, did, to),
        Effect::AssignRole {
            member,
            role,
            on,
            ref also,
            ..
        } => {
            if let Some(member) = rows.get_mut(row(member)) {
                toggle(&mut member.roles, role, on);
                member.roles.retain(|held| !also.contains(held));
                member.roles_changed = Some(entry.seq);
            }
        }
        Effect::Timeout { member, until } => {
            if let Some(member) = rows.get_mut(row(member)) {
                member.timeout = Some(Timeout {
                    until_ms: until,
                    seq: entry.seq,
                });
            }
        }
        Effect::Owner { member, .. } => {
            if let Some(member) = rows.get_mut(row(member)) {
                member.timeout = None;
            }
        }
        _ => {}
    }
}
