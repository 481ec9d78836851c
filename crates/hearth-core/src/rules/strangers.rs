//! Who has never joined. A ban gives even such a person a member number, but no way into the log.

use serde::Serialize;

use super::{Ledger, Memo, Signer};
use crate::{Did, Effect, Entry, Standing};

/// The first version of the rules in which a number alone does not make someone known.
pub(super) const SINCE_RULES: u16 = 3;

/// The first in which a former member has a reserve of revocations, and its size.
const RESERVE_SINCE_RULES: u16 = 6;
const RESERVED_REVOCATIONS: u8 = 16;

/// Whether someone has their number from a ban, and has neither joined nor asked to since.
#[derive(Serialize)]
struct OnlyBanned(Did);

impl Memo for OnlyBanned {
    const KIND: &'static str = "only banned";
    type Value = bool;
}

/// How much of that reserve someone has used.
#[derive(Serialize)]
struct ReserveUsed(Did);

impl Memo for ReserveUsed {
    const KIND: &'static str = "reserved revocations used";
    type Value = u8;
}

/// Whether a former member's revocation may be saved, which counts it. No stranger can spend their reserve.
pub(super) fn has_room_for_revocation<L: Ledger>(
    ledger: &mut L,
    did: Did,
    rules: u16,
) -> Result<bool, L::Error> {
    if rules < SINCE_RULES || ledger.has_room_for_stranger() {
        return Ok(true);
    }
    if rules < RESERVE_SINCE_RULES {
        return Ok(false);
    }
    let used = ReserveUsed(did).get(ledger)?.unwrap_or(0);
    if used < RESERVED_REVOCATIONS {
        ReserveUsed(did).put(ledger, &(used + 1));
    }
    Ok(used < RESERVED_REVOCATIONS)
}

/// Takes note of an entry that is about to be saved.
pub(super) fn note<L: Ledger>(ledger: &mut L, entry: &Entry, rules: u16) -> Result<(), L::Error> {
    let (Effect::Standing { did, from, to, .. }, SINCE_RULES..) = (&entry.effect, rules) else {
        return Ok(());
    };
    let memo = OnlyBanned(*did);
    match (from, to) {
        (None, Standing::Banned) => memo.put(ledger, &true),
        (Some(_), Standing::Active | Standing::Requested) if memo.get(ledger)? == Some(true) => {
            memo.put(ledger, &false);
        }
        _ => {}
    }
    Ok(())
}

/// Whether the signer has never joined, nor asked to.
pub(super) fn is_stranger<L: Ledger>(
    ledger: &mut L,
    signer: &Signer,
    rules: u16,
) -> Result<bool, L::Error> {
    Ok(signer.known.member.is_none()
        || rules >= SINCE_RULES && OnlyBanned(signer.did).get(ledger)? == Some(true))
}
