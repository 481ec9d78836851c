//! Bringing an account to this server with only its phrase, as after the loss of another.
//!
//! It is a sign-up for someone who is in the group already, and so needs no invite. The browser first proves the root
//! key, and grants this server a key only once its member has agreed to that. Someone who once moved away, and revoked
//! this server's key, comes back in the same way. So does someone who is out of the group, while they have a post there
//! to retract.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{GetMembers, GetOwnPosts};
use hearth_core::{Device, Did, GroupId, MemberNo, Standing};
use serde::Deserialize;
use tokio::sync::{Semaphore, SemaphorePermit};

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
/// Looking for someone's posts can take long, and so has turns of its own.
static SEARCHING: Semaphore = Semaphore::const_new(2);
const TURN_PATIENCE: Duration = Duration::from_secs(10);

/// A group that knows someone, and has room for them here.
pub(super) struct Opening {
    group: GroupId,
    /// Their name in it.
    name: String,
    is_member: bool,
}

fn unreachable() -> Error {
    Error::Unavailable("The groups cannot be reached now. Try again in a while.".into())
}

async fn turn_at(turns: &Semaphore) -> Result<SemaphorePermit<'_>, Error> {
    let turn = tokio::time::timeout(TURN_PATIENCE, turns.acquire()).await;
    turn.ok().and_then(Result::ok).ok_or_else(unreachable)
}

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
    /// The first opening in a group that someone is in, or else all in those that they are out of. There is at least one.
    pub(super) async fn openings(&self, did: Did) -> Result<Vec<Opening>, Error> {
        let (_turn, mut openings) = (turn_at(&ASKING).await?, Vec::new());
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
            let Some(row) = found.members.into_iter().find(|it| it.did == did) else {
                continue;
            };
            match self
                .db
                .read(move |db| sign_ups::place_for(db, &did, group, now_ms()))
                .await
            {
                Ok(()) => openings.push(Opening {
                    group,
                    name: self.name_in(&reader, group, row.number).await,
                    is_member: row.standing == Standing::Active,
                }),
                Err(error) => refusal = error,
            }
            if let Some(opening) = openings.pop_if(|it| it.is_member) {
                return Ok(vec![opening]);
            }
        }
        (!openings.is_empty()).then_some(openings).ok_or(refusal)
    }

    /// The opening that this device's member may take. Anyone can get a row in a group by asking to join it, so
    /// whoever is not in it must have a post there.
    async fn opening_for(&self, device: &Device) -> Result<Opening, Error> {
        let mover = Member::unsettled(device.clone());
        let mut refusal = Error::Forbidden(
            "Nobody on this server has that phrase. You are in none of the groups that it takes sign-ups for, and have no posts there.".into(),
        );
        for opening in self.openings(mover.did).await? {
            if opening.is_member {
                return Ok(opening);
            }
            match self.has_posts(&mover, opening.group).await {
                Ok(true) => return Ok(opening),
                Ok(false) => {}
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }

    /// Whether someone has a post that is not retracted, in any of a group's logs.
    async fn has_posts(&self, mover: &Member, group: GroupId) -> Result<bool, Error> {
        let _turn = turn_at(&SEARCHING).await?;
        let logs = self.views.logs(mover, group).await;
        let mut is_sure = logs.is_whole;
        for log in logs.all() {
            let mut next = Some(0);
            while let Some(cursor) = next.take() {
                match (self.views.own_posts(mover, GetOwnPosts::after(log, cursor))).await {
                    Ok(list) if list.posts.iter().any(|it| !it.retracted) => return Ok(true),
                    Ok(list) => next = list.more.then_some(list.last),
                    Err(problem) => is_sure &= problem.error == ProblemCode::NotFound,
                }
            }
        }
        is_sure.then_some(false).ok_or_else(unreachable)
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
            _ => Some(self.opening_for(&device).await?),
        };
        let admitting = self.members.admitting.lock().await;
        (self.site.challenges).spend(&proof.challenge, hearth_client::now_ms())?;
        if let Some(Opening { group, name, .. }) = taken.filter(|_| key_here() == old_key) {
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
