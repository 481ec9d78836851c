//! Signing again what a revoked device took back, after a loss.
//!
//! With no valid proof the host rejects that device's lost edits, since it cannot tell them from a thief's.
//! This server can, if the host once attested them to it. Most are left for the member to send again, but a
//! retraction must hold, and a ban that this server has [claimed](crate::link) must not outlast its lifting.

use hearth_client::peer::Item;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Action, Did, Edit, EditId, Standing};

use crate::Error;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::{attestations, members, resends};
use crate::writes::{Prepared, writing};

impl Home {
    /// Signs again those of a member's `disowned` edits that call for it.
    pub(crate) async fn sign_again(&self, author: Did, disowned: Vec<EditId>) -> Result<(), Error> {
        let member = self.member(Some(author.as_str())).await?;
        let this = member.device.key.public();
        for id in disowned {
            let once_saved = move |db: &_| {
                let counts =
                    attestations::says_saved(db, id)? && !members::is_revoked(db, &author, this)?;
                Ok(edits::get(db, id)?.filter(|it| counts && it.is_disowned()))
            };
            let Some(old) = self.db.read(once_saved).await? else {
                continue;
            };
            match old.edit.action {
                Action::Retract { .. } => self.retract_again(&member, old).await?,
                Action::Ban {
                    member: banned,
                    on: false,
                } => self.unban_again(&member, old, banned).await?,
                _ => {}
            }
        }
        Ok(())
    }

    async fn retract_again(&self, member: &Member, old: Stored) -> Result<(), Error> {
        let _turn = member.turn.lock().await;
        let uri = old.uri().expect("a retraction names a post");
        let all = self.db.read(move |db| edits::of_post(db, &uri)).await?;
        if !(all.iter()).any(|it| it.group == old.group && it.retracts().is_some()) {
            let again = self.prepare(&member.device, Some(old.group), writing(old.edit.action))?;
            self.accept(vec![again]).await?;
        }
        Ok(())
    }

    /// It lifts only an earlier ban of the member's own. It keeps the old edit's time, by which the host
    /// rejects it if someone's later ban has passed the seal.
    async fn unban_again(&self, member: &Member, old: Stored, banned: Did) -> Result<(), Error> {
        let (group, author, id) = (old.group, old.author, old.id());
        let question = GetMembers {
            group,
            did: Some(banned),
            key: None,
            from: 0,
            limit: Some(1),
        };
        let found = self.call(&member.device, question).await.ok();
        let mut rows = (found.filter(|it| !it.stale).into_iter()).flat_map(|it| it.members);
        let Some(ban) = rows.find(|it| it.did == banned && it.standing == Standing::Banned) else {
            return Ok(());
        };
        let _turn = member.turn.lock().await;
        let is_due = self.db.read(move |db| {
            let deeds = edits::unseen_deeds(db, &author, group, ban.since.saturating_sub(1))?;
            let is_lifted = |it: &Stored| it.seq() == Some(ban.since) && it.id() < id;
            let copies = resends::with_nonce(db, &author, resends::nonce_after(id))?;
            Ok(copies.is_empty() && deeds.iter().any(is_lifted))
        });
        if is_due.await? {
            let edit = Edit {
                nonce: resends::nonce_after(id),
                after: None,
                ..old.edit
            };
            let draft = member.device.draft(Some(group), &edit)?;
            let run = member.device.seal(Some(group), [&draft].into_iter());
            let item = Item {
                run,
                ..Item::default()
            };
            self.accept(vec![Prepared::of(item)?]).await?;
        }
        Ok(())
    }
}
