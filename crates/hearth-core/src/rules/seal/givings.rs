//! Lost roles that are known to be on their way back.
//!
//! The giving of a role returns only after its member's join, and a seal does not wait for that. Its member's queued edits
//! come right behind their join, and would be rejected for good. So they wait for each such giving that the host has been shown.

use serde::Serialize;

use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::{Ledger, Memo, returning};
use crate::{Action, Did, EditId, Effect, OpenRun, Reason};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 8;
/// How many are remembered for one member.
const MOST: usize = 16;

/// Names the givings of roles to a member that have been shown with a proof.
#[derive(Serialize)]
struct Givings(Did);

impl Memo for Givings {
    const KIND: &str = "givings";
    type Value = Vec<EditId>;
}

fn undecided<L: Ledger>(ledger: &mut L, did: Did) -> Result<Vec<EditId>, L::Error> {
    let mut open = Vec::new();
    for id in Givings(did).get(ledger)?.unwrap_or_default() {
        open.extend(ledger.decided(&id)?.is_none().then_some(id));
    }
    Ok(open)
}

/// Remembers those in a run that is proved to have been saved.
pub(super) fn note<L: Ledger>(ledger: &mut L, run: &OpenRun, rules: u16) -> Result<(), L::Error> {
    for (id, edit) in run.edits.iter().filter(|_| rules >= SINCE_RULES) {
        if let Action::AssignRole {
            member, on: true, ..
        } = edit.action
            && let open = undecided(ledger, member)?
            && !open.contains(id)
            && open.len() < MOST
        {
            Givings(member).put(ledger, &[&open[..], &[*id]].concat());
        }
    }
    Ok(())
}

/// Whether a member of a `group` that may have lost entries is to get a role back.
pub(in crate::rules) fn is_due<L: Ledger>(
    group: &mut L,
    did: Did,
    whole_since: u32,
    rules: u16,
) -> Result<bool, L::Error> {
    Ok(whole_since > 1 && rules >= SINCE_RULES && !undecided(group, did)?.is_empty())
}

impl<L: Ledger> Case<'_, L> {
    /// Turns a rejection into a wait, if such a role could take away its reason.
    pub(in crate::rules) fn await_role(&self, outcome: Ruling<Effect, L>) -> Ruling<Effect, L> {
        let around = &self.signer.around;
        let may_help = |reason| {
            reason == Reason::NotPermitted || reason == Reason::NotMember && around.group.is_some()
        };
        match outcome {
            Err(Halt::Rejected(it)) if around.is_due_a_role && may_help(it.reason) => {
                returning::wait()
            }
            other => other,
        }
    }
}
