//! Giving a repeated `write` the answer that it had the first time.

use hearth_core::{Action, Did, Hash, SecretKey};
use rusqlite::Connection;

use super::Writes;
use super::invite::InviteCode;
use crate::Error;
use crate::api::{EditState, Written};
use crate::keys::Seed;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::resends;

/// The secret of the invite that is made for a caller's key. It is never stored, and only that key
/// and the device's together give it again: a device's signature on one message is always the same.
pub(super) fn secret_for(device: &SecretKey, once: &str) -> Seed {
    let subject = Hash::of(&[b"hearth.once.invite.1\0", once.as_bytes()]);
    Seed(Hash::of(&[&device.sign(&subject).0]).0)
}

/// The member's edits that were made for a caller's key.
pub(super) fn made_for(db: &Connection, did: &Did, once: &str) -> Result<Vec<Stored>, Error> {
    let made = resends::made_for(db, did, resends::nonce_for(once))?;
    match &made[..] {
        [it] if it.id().founded_group() == it.group => edits::founding(db, did, it.group),
        _ => Ok(made),
    }
}

/// The answer to the write that made these `edits`, of which this is the `first`.
pub(super) fn answer(
    first: &Stored,
    edits: Vec<EditState>,
    device: &SecretKey,
    once: &str,
) -> Result<Written, Error> {
    let Action::CreateInvite { key, .. } = first.edit.action else {
        return Ok(edits.into());
    };
    let (group, invite, secret) = (first.group, first.id(), secret_for(device, once));
    if secret.key().public() != key {
        return Err(Error::Invalid(format!(
            "this request has made the invite {invite}, whose code this server cannot give \
             again; revoke it, and make another"
        )));
    }
    let code = InviteCode {
        group,
        invite,
        secret,
    };
    Ok(code.with(edits))
}

impl Writes {
    /// What was written for a caller's key, if anything.
    pub(crate) async fn written_for(
        &self,
        member: &Member,
        once: &str,
    ) -> Result<Option<Written>, Error> {
        let (did, key) = (member.did, once.to_owned());
        let made = self.db.read(move |db| made_for(db, &did, &key)).await?;
        let answer = |first| {
            answer(
                first,
                self.intake.states(&made).edits,
                &member.device.key,
                once,
            )
        };
        made.first().map(answer).transpose()
    }
}
