//! Bringing an account to this server with only its phrase, as after the loss of another.
//!
//! It is a sign-up for someone who is in the group already, and so needs no invite. The browser first proves the root
//! key, and grants this server a key only once its member has agreed to that. Someone who once moved away, and revoked
//! this server's key, comes back in the same way.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Did, GroupId, MemberNo, Standing};
use serde::Deserialize;
use tokio::sync::Semaphore;

use super::phrase::{Outcome, Proof};
use super::sign_up::local_name;
use crate::Error;
use crate::api::ListMembers;
use crate::members::Member;
use crate::store::{members, removals, restored, sign_ups};
use crate::tasks::to_its_end;
use crate::views::CONFIRM_PATIENCE;
use crate::web::App;
use crate::web::sessions::now_ms;

/// Anyone can make up a phrase, so only this many are asked about at once.
static ASKING: Semaphore = Semaphore::const_new(4);
const TURN_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
pub(super) struct Mover {
    proof: Proof,
    /// The root key's signature over the challenge's device key.
    grant: Vec<u8>,
}

/// It runs as a task of its own, so a browser that hangs up cannot stop it half way.
pub(super) async fn move_in(
    State(app): State<Arc<App>>,
    Json(mover): Json<Mover>,
) -> Result<Json<Outcome>, Error> {
    to_its_end(async move { app.move_in(mover).await })
        .await
        .map(Json)
}

impl App {
    /// A group of this member's that has room for them here, with their name in it.
    pub(super) async fn group_that_takes(&self, did: Did) -> Result<(GroupId, String), Error> {
        let unreachable =
            || Error::Unavailable("The groups cannot be reached now. Try again in a while.".into());
        let turn = tokio::time::timeout(TURN_PATIENCE, ASKING.acquire()).await;
        let _turn = turn.map_err(|_| unreachable())?;
        let mut refusal = Error::NotFound(
            "Nobody on this server has that phrase, nor anyone in a group that it takes sign-ups for.".into(),
        );
        self.db
            .read(move |db| sign_ups::has_signed_up(db, &did))
            .await?;
        let all = self.db.read(sign_ups::all_terms).await?;
        for terms in all.iter().filter(|it| it.people > 0) {
            let (group, Some(reader)) = (terms.group, self.reader_for(terms)) else {
                continue;
            };
            let reader = self.members.member(Some(reader.as_str())).await?;
            // This waits out a host that is only starting.
            self.views
                .visit(&reader, group, CONFIRM_PATIENCE)
                .await
                .ok();
            let question = GetMembers {
                group,
                did: Some(did),
                key: None,
                from: 0,
                limit: Some(1),
            };
            let found = self.link.call(&reader.device, question).await;
            let Some(found) = found.ok().filter(|it| !it.stale) else {
                refusal = unreachable();
                continue;
            };
            let mut rows = found.members.into_iter();
            let Some(row) = rows.find(|it| (it.did, it.standing) == (did, Standing::Active)) else {
                continue;
            };
            match self
                .db
                .read(move |db| sign_ups::place_for(db, &did, group, now_ms()))
                .await
            {
                Ok(()) => return Ok((group, self.name_in(&reader, group, row.number).await)),
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }

    /// Whether a member here has revoked this server's key, as a group that takes sign-ups says. They cannot ask
    /// for themselves, since that key reads no private group.
    pub(super) async fn has_moved_out(&self, member: &Member) -> Result<bool, Error> {
        let (did, key) = (member.did, member.device.key.public());
        for terms in self.db.read(sign_ups::all_terms).await? {
            let Some(reader) = self.reader_for(&terms).filter(|_| terms.people > 0) else {
                continue;
            };
            let reader = self.members.member(Some(reader.as_str())).await?;
            if (self
                .members
                .group_says_revoked(&reader.device, (terms.group, did, key)))
            .await
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A member's display name, if they have one and it can be had now.
    async fn name_in(&self, reader: &Member, group: GroupId, from: MemberNo) -> String {
        let (group, limit) = (group.to_string(), 1);
        let listed = self
            .views
            .list_members(reader, ListMembers { group, from, limit })
            .await;
        let name = listed.ok().and_then(|mut it| it.members.pop()?.name);
        name.unwrap_or_default()
    }

    async fn move_in(&self, Mover { proof, grant }: Mover) -> Result<Outcome, Error> {
        let (device, seed) = proof.granted_device(&self.site, &grant)?;
        let did = device.author;
        let key_here = || {
            let roster = self.members.roster.read();
            roster.get(did.as_str()).map(|it| it.device.key.public())
        };
        let resident = self.members.roster.read().get(did.as_str()).cloned();
        let old_key = resident.as_ref().map(|it| it.device.key.public());
        let taken = match resident {
            Some(member) if !self.has_moved_out(&member).await? => None,
            _ => Some(self.group_that_takes(did).await?),
        };
        let admitting = self.members.admitting.lock().await;
        (self.site.challenges).spend(&proof.challenge, hearth_client::now_ms())?;
        if let Some((group, name)) = taken.filter(|_| key_here() == old_key) {
            let add = move |db: &_| {
                match old_key {
                    Some(key) => members::note_enforced(db, &did, key)?,
                    None => sign_ups::add_uninvited(db, &did, group, now_ms())?,
                }
                restored::begin_catching_up(db, &did)
            };
            self.db.write(add).await?;
            let settled = self
                .members
                .settle_in(local_name(&name, &did), device, vec![seed])
                .await;
            if settled.is_err() {
                self.db.write_urgently(removals::drop_unfinished).await?;
            }
            drop(admitting);
            // So that their first page has the group. Otherwise it comes with their posts.
            self.views
                .visit(&*settled?, group, CONFIRM_PATIENCE)
                .await
                .ok();
        }
        self.enter_by_phrase(did, false).await
    }
}
