//! A group's members as a relay knows them, so that it can let them in without asking a node.
//!
//! It only ever says yes. Whatever it cannot judge goes to a node, so every refusal is a node's.
//!
//! Safety: entries are noted from before the members are fetched, and of two rows the later `since` wins. So each
//! row is as of the feed's head or later. A relay does not know which keys the group has barred. It therefore
//! judges nobody who has revoked any key, and nobody in a sealed group.

use foldhash::{HashMap, HashSet};
use hearth_core::wire::Pass;
use hearth_core::wire::call::MemberView;
use hearth_core::{Did, Effect, Entry, MemberNo, Standing};

use super::{Admitted, Exclusions, access};
use crate::node::RevokedList;

#[derive(Default)]
pub(crate) struct Roster {
    members: HashMap<Did, MemberView>,
    /// Those whose roles or timeout may differ from their row's.
    changed: HashSet<MemberNo>,
    /// Those who have revoked a key in one of the noted entries.
    revokers: HashSet<Did>,
}

impl Roster {
    /// Takes a row that a node has confirmed, or that an entry has made.
    pub(crate) fn put(&mut self, row: MemberView) {
        if (self.members.get(&row.did)).is_none_or(|old| old.since < row.since) {
            self.members.insert(row.did, row);
        }
    }

    /// Takes an entry before the feed's head reaches it.
    pub(crate) fn note(&mut self, entry: &Entry) {
        match entry.effect {
            Effect::Standing {
                member,
                did,
                from,
                to,
                ..
            } => {
                // A timeout outlasts leaving.
                self.changed.extend(from.map(|_| member));
                self.put(MemberView {
                    number: member,
                    did,
                    standing: to,
                    since: entry.seq,
                    roles: Vec::new(),
                    timeout_until: None,
                });
            }
            Effect::AssignRole { member, .. }
            | Effect::Timeout { member, .. }
            | Effect::Owner { member, .. } => _ = self.changed.insert(member),
            Effect::RevokeKey { .. } => _ = self.revokers.insert(entry.author),
            _ => {}
        }
    }

    /// Lets in the holder of a verified `pass` as of the head of `exclusions`, unless a node must judge them.
    pub(crate) fn admit(
        &self,
        exclusions: &Exclusions,
        pass: &Pass,
        revoked: &RevokedList,
    ) -> Option<Admitted> {
        let (did, seal) = (&pass.author, exclusions.seal());
        let row = self.members.get(did)?;
        let can_judge = seal.is_none() && !self.revokers.contains(did) && !revoked.has_any_of(did);
        (can_judge && row.standing == Standing::Active).then_some(())?;
        access::check_member(seal, pass).ok()?;
        exclusions
            .admit(exclusions.head().max(row.since), Some(did))
            .ok()
    }

    /// A member's row, if all of it is known.
    pub(crate) fn row(&self, did: &Did) -> Option<&MemberView> {
        (self.members.get(did)).filter(|row| !self.changed.contains(&row.number))
    }
}
