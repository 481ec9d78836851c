//! Giving a repeated `write` the answer that it had the first time.

use hearth_core::{Action, Hash};

use super::invite::InviteCode;
use crate::Error;
use crate::api::Written;
use crate::home::Home;
use crate::keys::Seed;
use crate::members::Member;
use crate::store::{edits, resends};

/// The secret of the invite that is made for a caller's key. It is never stored, and only that key
/// and the device's together give it again: a device's signature on one message is always the same.
pub(super) fn secret_for(member: &Member, once: &str) -> Seed {
    let subject = Hash::of(&[b"hearth.once.invite.1\0", once.as_bytes()]);
    Seed(Hash::of(&[&member.device.key.sign(&subject).0]).0)
}

impl Home {
    /// What was written for a caller's key, if anything.
    pub(super) async fn written_for(
        &self,
        member: &Member,
        once: &str,
    ) -> Result<Option<Written>, Error> {
        let (did, nonce) = (member.did, resends::nonce_for(once));
        let made = self.db.read(move |db| {
            let made = resends::made_for(db, &did, nonce)?;
            match &made[..] {
                [it] if it.id().founded_group() == it.group => edits::founding(db, &did, it.group),
                _ => Ok(made),
            }
        });
        let made = made.await?;
        let Some(first) = made.first() else {
            return Ok(None);
        };
        let edits = self.states(&made).edits;
        let Action::CreateInvite { key, .. } = first.edit.action else {
            return Ok(Some(edits.into()));
        };
        let (group, invite, secret) = (first.group, first.id(), secret_for(member, once));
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
        Ok(Some(code.with(edits)))
    }
}
