//! Finding that a device which has not synced has sent a rejected edit again already.
//!
//! The host rejects a second copy by itself, but it knows of none that an earlier release has made.

use hearth_core::wire::Problem;
use hearth_core::{Action, Nonce, PostUri, Seq, Verdict};

use super::REFRESH_PATIENCE;
use crate::Error;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{Fate, Stored};
use crate::store::{members, resends, web};

/// The copy of an edit that is no post is looked for from this long before its date, in case that is ahead.
const SKEW_MS: u64 = 60_000;

impl Home {
    /// Refuses an edit whose copy is in the log.
    pub(super) async fn check_log_for_copy(
        &self,
        member: &Member,
        stored: &Stored,
    ) -> Result<(), Error> {
        if stored.stands() {
            return Ok(());
        }
        let (did, old) = (member.did, stored.clone());
        let known = (self.db)
            .read(move |db| Ok((members::devices(db, &did)?, resends::sendings(db, old)?)));
        let (devices, sendings) = known.await?;
        if devices.len() < 2 || sendings.iter().any(Stored::stands) {
            return Ok(());
        }
        let visit = self.visit(member, stored.group, REFRESH_PATIENCE).await;
        let (visit, is_online) = (visit.ok(), self.link.lock().trouble().is_none());
        if let Some(visit) = visit.filter(|_| is_online)
            && let Action::Post { content, .. } = &stored.edit.action
        {
            let after = self.before_every_copy(sendings.first().unwrap_or(stored));
            return match self
                .own_post_with(visit, content.cid, after)
                .await
                .map_err(untold)?
            {
                Some(post) => self.refuse_second_copy(stored, post).await,
                None => Ok(()),
            };
        }
        let head = visit
            .filter(|it| it.confirmed)
            .and_then(|it| Some(it.view(&mut self.link.lock()).ok()?.0.seq()));
        let Some(head) = head else {
            return Ok(());
        };
        let first = sendings.first().unwrap_or(stored);
        let since_ms = (first.edit.created_us / 1000).saturating_sub(SKEW_MS);
        let entries = self.before_every_copy(first)..head;
        let saved = self.own_nonces(member, stored.group, entries, since_ms);
        let saved = saved.await.map_err(untold)?;
        let copy = |it: &Stored| saved.get(&Nonce::of_copies(it.id()).0);
        match sendings.iter().find_map(copy) {
            Some(id) => Err(Error::Invalid(format!(
                "this edit was sent again already, on another of your devices, and is saved as {id}"
            ))),
            None => Ok(()),
        }
    }

    /// An entry that came before the rejection of a first sending. After a loss, its cause may be of another log.
    fn before_every_copy(&self, first: &Stored) -> Seq {
        match first.fate {
            Fate::Decided(Verdict::Rejected(why)) if self.link.lock().host().epoch <= Some(1) => {
                why.cause.unwrap_or(0).saturating_sub(1)
            }
            _ => 0,
        }
    }

    /// Fails, and stops showing the rejected post as one that needs attention.
    pub(super) async fn refuse_second_copy(
        &self,
        stored: &Stored,
        copy: PostUri,
    ) -> Result<(), Error> {
        let (did, id) = (stored.author, stored.id());
        self.db.write(move |db| web::dismiss(db, &did, id)).await?;
        Err(Error::Invalid(format!(
            "this post was sent again already, on another of your devices, and is saved as {copy}"
        )))
    }
}

fn untold(problem: Problem) -> Error {
    Error::Unavailable(format!(
        "the host cannot say now whether another of your devices sent this again ({}); try again later",
        problem.message
    ))
}
