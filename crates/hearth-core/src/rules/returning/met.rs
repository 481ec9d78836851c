//! Whether a closing that was lost is in force again.

use super::invites::Spent;
use super::trail::Subject;
use crate::rules::{Barred, Decided, Ledger, Memo};
use crate::{Closes, NamedClosing, PageKey, Reason, Seq, Standing};

/// The same as [`is_met`] for a closing with no proof, which is decided anew and may be found needless.
pub(in crate::rules) fn is_claim_met<L: Ledger>(
    ledger: &mut L,
    closing: &NamedClosing,
    after: Seq,
) -> Result<bool, L::Error> {
    let is_needless = match ledger.decided(&closing.id)? {
        Some(Decided::Rejected(it)) => match closing.closes {
            Closes::Invite { .. } if it.reason == Reason::DependencyRejected => true,
            _ => it.reason == Reason::NoChange,
        },
        _ => false,
    };
    Ok(is_needless || is_met(ledger, closing, after)?)
}

/// Whether a closing is back, or something as strict is so for good. For what can be set back, that
/// takes a new edit after the entry `after`: an older one could be undone by a lost edit that returns.
pub(in crate::rules) fn is_met<L: Ledger>(
    ledger: &mut L,
    closing: &NamedClosing,
    after: Seq,
) -> Result<bool, L::Error> {
    let is_saved =
        |ledger: &mut L, id| Ok(matches!(ledger.decided(id)?, Some(Decided::Saved { .. })));
    if is_saved(ledger, &closing.id)? {
        return Ok(true);
    }
    let core = ledger.page(PageKey::Core)?.core();
    let core = core.expect("the core's key holds the core");
    let (subject, is_as_strict) = match closing.closes {
        Closes::Key { did, key } => {
            let bar = ledger.tombstone(&did, &Barred::Key(key))?;
            return Ok(bar.is_some_and(|it| it.cause.is_some()));
        }
        Closes::Invite { ref invite } => {
            let is_held = core.invites.iter().any(|it| it.id == *invite);
            let is_spent = Spent(*invite).get(ledger)? == Some(u32::MAX);
            return Ok(is_spent || !is_held && is_saved(ledger, invite)?);
        }
        Closes::Profile { open } => {
            let now = &core.profile;
            (Subject::Profile, !now.public && now.open <= open)
        }
        Closes::Door {} => (Subject::Approval, core.door.approval),
        Closes::Standing { did, to } => {
            let Some(number) = ledger.author(&did)?.member else {
                return Ok(false);
            };
            let row = ledger.page(PageKey::member(number))?.member(number);
            let is_as_strict = row.is_some_and(|it| match it.standing {
                Standing::Banned => true,
                Standing::Removed => to != Standing::Banned,
                now => now == to,
            });
            (Subject::Standing(did), is_as_strict)
        }
    };
    Ok(is_as_strict
        && subject
            .get(ledger)?
            .is_some_and(|it| it.is_new_after(after)))
}
