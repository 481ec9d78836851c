//! A group's members as a relay knows them, so that it can let them in without asking a node.
//!
//! It only ever says yes. Whatever it cannot judge goes to a node, so every refusal is a node's.
//!
//! Safety: entries are noted from before the members are fetched, and of two rows the later `since` wins. So each
//! row is as of the feed's head or later. A relay does not know which keys the group has barred. It therefore
//! judges only those of whom a node has said, since they last joined, that they have barred none. Any that a member bars
//! later is an entry. It judges nobody in a sealed group. Within an epoch a device that is vouched
//! for stays so, and one that the roster has missed goes to a node. A seal may show that nobody was trusted after
//! all, so the members are fetched again after one.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use hearth_core::page::SealStep;
use hearth_core::wire::Pass;
use hearth_core::wire::call::{MemberView, Members};
use hearth_core::{Did, Effect, Entry, MemberNo, PublicKey, Seq, Standing, limits};

use super::{Admitted, Exclusions, access};
use crate::node::RevokedList;

#[derive(Default)]
pub(crate) struct Roster {
    /// Each row, and the entry that it is as of.
    members: HashMap<Did, (MemberView, Seq)>,
    /// Those who have joined since a node last gave their row.
    newcomers: BTreeSet<MemberNo>,
    /// Those whose roles or timeout may differ from their row's.
    changed: HashSet<MemberNo>,
    /// Those who have revoked a key in one of the noted entries.
    revokers: HashSet<Did>,
    /// The epoch as of which devices need vouching, if the host has lost entries.
    wary_since: Option<u32>,
    /// For each member, the devices that are known to be vouched for, unless none needs to be.
    vouched: HashMap<Did, Option<Vec<PublicKey>>>,
    /// Whether a noted entry has waived that for everyone.
    is_waived: bool,
    /// The entry as of which all the members have been fetched.
    fetched: Option<Seq>,
    /// The last noted entry by which a seal waits.
    sealed: Seq,
}

impl Roster {
    /// Whether all the members have been fetched, since the last seal.
    pub(crate) fn is_whole(&self) -> bool {
        self.fetched >= Some(self.sealed)
    }

    /// Whether a node would tell no more of this member.
    pub(crate) fn knows(&self, did: &Did) -> bool {
        let row = self.members.get(did);
        self.is_whole() && row.is_none_or(|(row, _)| !self.newcomers.contains(&row.number))
    }

    /// The first number and the count of each run of rows that must be fetched for the newcomers.
    pub(crate) fn wanted(&self) -> Vec<(MemberNo, u32)> {
        let mut runs = Vec::<(MemberNo, u32)>::new();
        for &number in &self.newcomers {
            match runs.last_mut() {
                Some((first, count)) if number - *first < limits::CALL_ITEMS as u32 => {
                    *count = number - *first + 1
                }
                _ => runs.push((number, 1)),
            }
        }
        runs
    }

    /// Every row has been [learnt](Self::learn), as of entry `seq` or later.
    pub(crate) fn finish(&mut self, seq: Seq) {
        self.fetched = self.fetched.max(Some(seq));
    }

    /// Takes rows that a node has confirmed.
    pub(crate) fn learn(&mut self, found: Members) {
        self.wary_since = self.wary_since.max(found.lost);
        for mut row in found.members {
            if found.lost.is_some() {
                self.trust(row.did, row.vouched.take().as_deref());
            }
            let number = row.number;
            if self.put(row, found.seq) {
                self.newcomers.remove(&number);
            }
        }
    }

    /// Trusts these devices of a member's too, or else all.
    fn trust(&mut self, did: Did, devices: Option<&[PublicKey]>) {
        match (self.vouched.entry(did).or_insert(Some(Vec::new())), devices) {
            (Some(known), Some(devices)) => {
                known.retain(|it| !devices.contains(it));
                // A member who keeps naming new devices cannot grow this without end.
                known.drain(..known.len().saturating_sub(limits::REPORTED_DEVICES));
                known.extend(devices);
            }
            (known, _) => *known = None,
        }
    }

    /// Takes a row as of entry `seq` unless it has a later one, and says whether it did.
    fn put(&mut self, row: MemberView, seq: Seq) -> bool {
        let old = self.members.get(&row.did);
        let is_news = old.is_none_or(|(old, _)| {
            old.since < row.since || old.since == row.since && self.newcomers.contains(&row.number)
        });
        if is_news {
            self.members.insert(row.did, (row, seq));
        }
        is_news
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
                let row = MemberView {
                    number: member,
                    did,
                    standing: to,
                    since: entry.seq,
                    roles: Vec::new(),
                    timeout_until: None,
                    vouched: None,
                    unbarred: false,
                };
                if self.put(row, entry.seq) && to == Standing::Active {
                    self.newcomers.insert(member);
                }
            }
            Effect::AssignRole { member, .. }
            | Effect::Timeout { member, .. }
            | Effect::Owner { member, .. } => _ = self.changed.insert(member),
            Effect::RevokeKey { .. } => _ = self.revokers.insert(entry.author),
            _ => {}
        }
        match entry.seal_step() {
            Some(SealStep::Waits { .. }) => {
                (self.sealed, self.is_waived) = (entry.seq, false);
                self.vouched.clear();
            }
            // One for an earlier epoch may be from before the loss.
            Some(SealStep::Vouched { epoch: of, devices })
                if self.wary_since.is_some_and(|it| *of >= it) =>
            {
                self.trust(entry.author, Some(devices))
            }
            Some(SealStep::Ended { waive }) => {
                self.is_waived |= waive.devices.as_ref().is_some_and(Vec::is_empty);
                (waive.devices.iter().flatten()).for_each(|&did| self.trust(did, None));
            }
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
        let (row, _) = self.members.get(did)?;
        let is_unbarred = row.unbarred && !self.revokers.contains(did) && !revoked.has_any_of(did);
        let can_judge = seal.is_none() && is_unbarred;
        (self.is_whole() && can_judge && row.standing == Standing::Active).then_some(())?;
        let vouched = self
            .vouched
            .get(did)
            .map_or(Some(&[][..]), Option::as_deref);
        let is_wary = self.wary_since.is_some() && !self.is_waived && !exclusions.is_public();
        access::check_member(seal, vouched.filter(|_| is_wary), *did, pass.key).ok()?;
        exclusions
            .admit(exclusions.head().max(row.since), Some(did))
            .ok()
    }

    /// A member's row as of entry `seq`, as a node would show it to them, if all of that is known.
    pub(crate) fn row(&self, did: &Did, seq: Seq) -> Option<MemberView> {
        let (row, as_of) = self.members.get(did)?;
        (*as_of <= seq && !self.changed.contains(&row.number)).then(|| MemberView {
            unbarred: false,
            ..row.clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node is at entry 9, and the feed has yet to bring the entry that gave the role.
    #[test]
    fn a_row_is_not_passed_off_as_of_an_earlier_entry() {
        let (mut roster, did) = (Roster::default(), Did::of(&PublicKey([1; 32])));
        let row = MemberView {
            number: 1,
            did,
            standing: Standing::Active,
            since: 3,
            roles: vec![1],
            timeout_until: None,
            vouched: None,
            unbarred: false,
        };
        roster.learn(Members {
            seq: 9,
            stale: false,
            members: vec![row.clone()],
            sealed: false,
            lost: None,
        });
        assert_eq!([8, 9].map(|seq| roster.row(&did, seq)), [None, Some(row)]);
    }
}
