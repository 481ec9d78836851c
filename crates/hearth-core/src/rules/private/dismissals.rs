//! The closings of private logs: the entries in a group that took a role by which someone read one, or could have.
//!
//! They are chained for each [`Readership`], whether or not it has a log yet. The host lists a chain as the
//! [closings](crate::rules::Closing) of each such log, so its readers can prove them even in a public group. They recall
//! them to that log, and the host has the group's seal wait for them.

use serde::Serialize;

use super::JOINED_SINCE_RULES;
use super::survey::{core, row};
use crate::page::Readership;
use crate::rules::{Ledger, Memo, returning};
use crate::{Closes, Effect, Entry, NamedClosing, Permission, RoleNo, Seq, Standing};

/// Names the number of the newest closing of a readership.
#[derive(Serialize)]
pub struct LastDismissal(pub Readership);

impl Memo for LastDismissal {
    const KIND: &str = "last dismissal";
    type Value = Seq;
}

/// Names the one with this number, and gives the number of the one before it.
#[derive(Serialize)]
pub struct DismissalAt(pub Readership, pub Seq);

impl Memo for DismissalAt {
    const KIND: &str = "dismissal";
    type Value = (NamedClosing, Option<Seq>);
}

/// Adds an entry that is about to be applied to the chain of each readership that it takes someone from.
pub(in crate::rules) fn note<L: Ledger>(
    ledger: &mut L,
    entry: &Entry,
    rules: u16,
) -> Result<(), L::Error> {
    if rules < JOINED_SINCE_RULES {
        return Ok(());
    }
    let mut closed = Vec::new();
    match entry.effect {
        Effect::Standing {
            member,
            from: Some(Standing::Active),
            ..
        } => {
            if let Some((closes, row)) = entry.closes().zip(row(ledger, member)?) {
                for role in row.roles {
                    closed.extend(opened_by(ledger, role)?.map(|it| (it, closes)));
                }
            }
        }
        Effect::AssignRole {
            member,
            role,
            on: false,
            ref also,
            ..
        } => {
            let did = row(ledger, member)?.map(|it| it.did);
            for &number in [role].iter().chain(also) {
                let role = core(ledger)?.roles.get(usize::from(number)).map(|it| it.id);
                if let Some((did, role)) = did.zip(role) {
                    let closes = Closes::Holding { did, role };
                    closed.extend(opened_by(ledger, number)?.map(|it| (it, closes)));
                }
            }
        }
        Effect::Role { role, ref spec, .. } if !spec.permissions.contains(&Permission::Hide) => {
            let old = core(ledger)?.roles.get(usize::from(role));
            let old = old.filter(|it| it.spec.permissions.contains(&Permission::Hide));
            closed.extend(old.map(|it| (Readership::Moderators, Closes::Hiding { role: it.id })));
        }
        _ => {}
    }
    for (readers, closes) in closed {
        let before = LastDismissal(readers).get(ledger)?;
        if before != Some(entry.seq) {
            let id = entry.id;
            let id = returning::closing_behind(ledger, NamedClosing { id, closes })?;
            DismissalAt(readers, entry.seq).put(ledger, &(NamedClosing { id, closes }, before));
            LastDismissal(readers).put(ledger, &entry.seq);
        }
    }
    Ok(())
}

/// The readerships that a role's holders are in.
fn opened_by<L: Ledger>(
    ledger: &mut L,
    role: RoleNo,
) -> Result<impl Iterator<Item = Readership> + use<L>, L::Error> {
    let moderates = core(ledger)?.grants(&[role], Permission::Hide);
    let moderators = moderates.then_some(Readership::Moderators);
    Ok([Readership::Holders(role)].into_iter().chain(moderators))
}
