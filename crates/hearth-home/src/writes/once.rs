//! Giving a repeated `write` the answer that it had the first time.

use hearth_core::{Action, Did, GroupId, Hash, SecretKey};
use rusqlite::Connection;
use tokio::time::Instant;

use super::Writes;
use super::invite::InviteCode;
use crate::Error;
use crate::api::{Change, EditState, WriteOnce, Written};
use crate::keys::Seed;
use crate::link::Link;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::resends;
use crate::views::CONFIRM_PATIENCE;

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

impl Link {
    /// Whether a member may have edits in a group, or else in any, that this server made and has forgotten.
    fn may_have_forgotten(&self, member: &Did, group: Option<GroupId>) -> bool {
        let is_meant = |log: &GroupId| group.is_none_or(|it| it.contains_log(log));
        (self.forgetful.get(member))
            .is_some_and(|logs| logs.as_ref().is_none_or(|it| it.iter().any(is_meant)))
    }
}

impl Writes {
    /// Waits until a server that was restored can tell whether it has carried out a request before.
    pub(super) async fn await_earlier_edits(
        &self,
        member: &Member,
        request: &WriteOnce,
    ) -> Result<(), Error> {
        // A second one of these changes nothing, and they never wait.
        let withdraws = matches!(
            request.change,
            Change::Retract { .. } | Change::Abandon { .. }
        );
        let once = (request.once.as_ref()).filter(|_| !(request.first || withdraws));
        let Some(once) = once.filter(|_| self.link.lock().may_have_forgotten(&member.did, None))
        else {
            return Ok(());
        };
        if self.written_for(member, once).await?.is_some() {
            return Ok(());
        }
        let group = match &request.group {
            Some(text) => self.views.group_named(member, text).await.ok(),
            None => None,
        };
        let knows = |link: &mut Link| (!link.may_have_forgotten(&member.did, group)).then_some(());
        let deadline = Instant::now() + CONFIRM_PATIENCE;
        self.link.until(deadline, knows).await.ok_or_else(|| {
            Error::Unavailable(
                "this server was restored from a backup, and cannot tell whether it has carried out this \
                 request before until it has fetched your later edits from the host; try again"
                    .into(),
            )
        })
    }

    /// The key that stands for a `once` of a token for one group. No other caller would choose it.
    pub(crate) async fn key_within(
        &self,
        member: &Member,
        group: GroupId,
        once: &str,
    ) -> Result<String, Error> {
        // Release 0.3.0 used this one, which a program for several groups may well choose too.
        let (did, old) = (member.did, format!("{group} {once}"));
        let key = old.clone();
        let was_used = self
            .db
            .read(move |db| match made_for(db, &did, &key)?.first() {
                Some(it) if group.contains_log(&it.group) => resends::is_inherited(db, it.id()),
                _ => Ok(false),
            });
        Ok(match was_used.await? {
            true => old,
            false => format!("hearth.group-token\0{group}\0{once}"),
        })
    }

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
