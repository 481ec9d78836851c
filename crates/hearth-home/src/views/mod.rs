//! Showing members their groups.
//!
//! A read first asks the host to confirm the view as of that moment, so it shows every write that
//! was acknowledged before it. If no confirmation comes in time it answers from what is held, and
//! says that this is stale.

pub(crate) mod attachments;
pub(crate) mod deeds;
pub(crate) mod directory;
mod finding;
mod follow;
mod forgetting;
mod groups;
pub(crate) mod intents;
mod invites;
mod late_bodies;
mod locate;
mod log;
mod logs;
mod moderation;
pub(crate) mod names;
mod naming;
mod outlook;
mod own_posts;
mod posts;
mod private;
pub(crate) mod reports;
mod seeking;
mod sought;
mod tallies;
mod threads;
pub(crate) mod timely;
mod whole;

use std::time::Duration;

use hearth_client::View;
use hearth_core::wire::{Awaits, ProblemCode};
use hearth_core::{Did, GroupId, PageKey, Standing, Within};
use tokio::time::Instant;

pub(crate) use self::locate::{CHECK_PATIENCE, place_in};
pub(crate) use self::naming::{CARD_CHANNEL, card_channel, channel_in, only_one};
pub(crate) use self::outlook::role_in;
pub(crate) use self::own_posts::{LOG_PATIENCE, OwnEdit};
pub(crate) use self::posts::text_of;
pub(crate) use self::sought::Sought;
use crate::Error;
use crate::accepting::Intake;
use crate::api::AsOf;
use crate::connection::SharedLink;
use crate::driver::Driver;
use crate::link::Link;
use crate::members::Member;
use crate::members::Members;
use crate::store::Database;
use crate::store::rooms;
use std::sync::Arc;

/// How long a read waits for its confirmation. It outlasts an election.
pub(crate) const CONFIRM_PATIENCE: Duration = Duration::from_secs(3);
/// How long it waits for a connection, if there has been none for longer than that.
const OFFLINE_PATIENCE: Duration = Duration::from_millis(500);
/// How long a confirmed read waits for pages and bodies.
const FETCH_PATIENCE: Duration = Duration::from_secs(5);

/// Answers reads.
pub(crate) struct Views {
    pub(crate) db: Database,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) intake: Arc<Intake>,
}

/// One member's look at one group.
#[derive(Clone, Copy)]
pub(crate) struct Visit<'a> {
    pub(crate) member: &'a Member,
    pub(crate) group: GroupId,
    /// Whether the host confirmed the view after the visit began.
    pub(crate) confirmed: bool,
}

fn as_of(view: &View, stale: bool) -> AsOf {
    let (seq, epoch) = (view.seq(), view.epoch());
    AsOf {
        seq,
        stale,
        epoch,
        looked_ms: hearth_client::now_ms(),
    }
}

impl Visit<'_> {
    /// How long to wait for one of the group's private logs. They share its shard, so one wait in vain is enough.
    pub(crate) fn patience_within(&self) -> Duration {
        match self.confirmed {
            true => CONFIRM_PATIENCE,
            false => Duration::ZERO,
        }
    }

    /// The view and how current it is, if the member may see one.
    #[expect(clippy::expect_used, reason = "it was just seen")]
    pub(crate) fn view<'l>(&self, link: &'l mut Link) -> Result<(&'l View, AsOf), Error> {
        let (group, did) = (self.group, &self.member.did);
        let fresh = link
            .client()
            .status(group)
            .is_some_and(|status| status.fresh);
        if link.view_for(group, did).is_none() {
            return Err(why_unseen(link, group, did));
        }
        let view = link.view_for(group, did).expect("just seen");
        Ok((view, as_of(view, !(self.confirmed && fresh))))
    }
}

impl Views {
    /// Brings a group's view up to date for a member, as far as can be done within `patience`.
    /// A group that the member could read once is followed from then on.
    pub(crate) async fn visit<'a>(
        &self,
        member: &'a Member,
        group: GroupId,
        patience: Duration,
    ) -> Result<Visit<'a>, Error> {
        let (pair, deadline) = ((group, member.did), Instant::now() + patience);
        let visit = self.visit_once(member, group, patience).await;
        if self.link.lock().awaits(pair).is_none() {
            return visit;
        }
        // After a loss, the host may only be waiting for what this server is about to tell it.
        let has_told = |link: &mut Link| (!link.returns.is_busy(pair)).then_some(());
        self.link.changed.notify_waiters();
        self.link.until(deadline, has_told).await;
        self.visit_once(member, group, patience).await
    }

    async fn visit_once<'a>(
        &self,
        member: &'a Member,
        group: GroupId,
        patience: Duration,
    ) -> Result<Visit<'a>, Error> {
        let began = Instant::now();
        let ticket = self.begin_visit(group, member.did).await?;
        let hopeful = |link: &mut Link| {
            let offline = link
                .trouble()
                .is_some_and(|(since, _)| since > CONFIRM_PATIENCE);
            (!offline).then_some(patience)
        };
        let patience = self
            .link
            .until(began + OFFLINE_PATIENCE, hopeful)
            .await
            .unwrap_or_default();
        let confirmed = self.link.until(began + patience, |link| {
            let Some(followed) = link.followed(group) else {
                return Some(false);
            };
            let problem = followed.problem.as_ref();
            let hopeless = problem.is_some_and(|problem| problem.error != ProblemCode::Unavailable);
            let current = followed.current >= ticket;
            (current || hopeless).then_some(current)
        });
        let confirmed = confirmed.await == Some(true);
        let visit = Visit {
            member,
            group,
            confirmed,
        };
        if confirmed {
            self.driver.check_standing(&member.device, group).await;
        }

        let mut link = self.link.lock();
        match visit.view(&mut link).map(drop) {
            Ok(()) => _ = link.keep_seat(group, member.did),
            Err(error) if link.seat(group, &member.did).is_none_or(|seat| !seat.kept) => {
                link.drop_seat(group, member.did);
                return Err(error);
            }
            Err(_) => {}
        }
        Ok(visit)
    }

    /// Brings all of a member's groups up to date, and stores what follows from that, such as a debt for a
    /// post that is shown again. Returns those that the host did not confirm by `deadline`.
    pub(crate) async fn catch_up(
        &self,
        member: &Member,
        deadline: Instant,
    ) -> Result<Vec<GroupId>, Error> {
        let is_inside = |link: &mut Link, group| {
            link.seat(group, &member.did)
                .is_some_and(|it| it.seems_inside())
        };
        let mut behind = Vec::from_iter(
            self.link
                .lock()
                .memberships(&member.did)
                .iter()
                .map(|it| (it.group, 0)),
        );
        loop {
            // A subscription that begins anew knows nothing of earlier tickets.
            behind.retain_mut(|(group, first)| {
                let link = &mut *self.link.lock();
                let ticket = is_inside(link, *group).then(|| link.ask(*group, member.did));
                ticket
                    .inspect(|it| *first = if *first == 0 { *it } else { *first })
                    .is_some()
            });
            let is_done = |link: &mut Link| {
                behind.retain(|&(group, ticket)| {
                    is_inside(link, group)
                        && link.followed(group).is_some_and(|it| it.current < ticket)
                });
                behind.is_empty().then_some(())
            };
            let done = self
                .link
                .until(deadline.min(Instant::now() + CONFIRM_PATIENCE), is_done);
            if done.await.is_some() || Instant::now() >= deadline {
                self.driver.save(false).await?;
                return Ok(behind.into_iter().map(|it| it.0).collect());
            }
        }
    }

    /// Asks for a group's view, and returns the ticket. A member needs room for one that is new to them.
    async fn begin_visit(&self, group: GroupId, did: Did) -> Result<u64, Error> {
        let is_new = !self.link.lock().follows(group, &did);
        let room = match is_new {
            true => self.db.read(move |db| rooms::of(db, &did)).await?,
            false => None,
        };
        {
            let mut link = self.link.lock();
            if !link.has_room_for(group, &did, room.as_ref()) {
                return Err(rooms::full());
            }
            if !link.has_forgotten(group, &did) {
                return Ok(link.ask(group, did));
            }
            // It takes its room now, ahead of any other visit.
            link.keep_seat(group, did).forgotten = false;
        }
        self.set_forgotten(group, did, false).await?;
        Ok(self.link.lock().ask(group, did))
    }

    /// Why a visit shows nothing.
    pub(crate) fn unseen(&self, visit: Visit) -> Error {
        why_unseen(&mut self.link.lock(), visit.group, &visit.member.did)
    }

    /// Until when it is worth waiting for pages and bodies. A node without a majority still has some.
    fn fetch_deadline(&self, visit: Visit) -> Instant {
        let patience = match (visit.confirmed, self.link.lock().trouble()) {
            (true, _) => FETCH_PATIENCE,
            (false, None) => OFFLINE_PATIENCE,
            (false, Some(_)) => Duration::ZERO,
        };
        Instant::now() + patience
    }

    /// Fetches pages into the view, if that can be done in time.
    async fn load(&self, visit: Visit<'_>, keys: &[PageKey]) {
        let held = |link: &mut Link| link.client().load(visit.group, keys).then_some(());
        self.link.until(self.fetch_deadline(visit), held).await;
    }
}

/// Why a member has no view of a group.
fn why_unseen(link: &mut Link, log: GroupId, did: &Did) -> Error {
    let group = link.group_around(log);
    match link.awaits((log, *did)) {
        Some(Awaits::Seal) => {
            return Error::Unavailable(format!(
                "the group {group} is private and sealed, since its host lost data; it opens once \
                 its owner and moderators are back, or the host's operator ends the seal"
            ));
        }
        Some(Awaits::Vouch) if link.may_yet_vouch(log, *did) => {
            return Error::Unavailable(format!(
                "the group {group} wants your root key's word for this device, since its host lost \
                 data; try again in a moment"
            ));
        }
        Some(Awaits::Vouch) => {
            return Error::Forbidden(format!(
                "the group {group} is private, and since its host lost data it cannot tell this \
                 device from a stolen one; start your personal server that has your root key, or \
                 sign in again with your recovery phrase, or give that to `hearth group confirm \
                 {group}`, or ask the host's operator to waive the devices of {did}"
            ));
        }
        None => {}
    }
    let (reports, group) = (Within::reports(group).log(), log);
    let doubtful = link.awaits_admission(group, did);
    let held = !doubtful && link.client().view(group).and_then(View::core).is_some();
    let problem = link
        .followed(group)
        .and_then(|followed| followed.problem.clone());
    match problem.as_ref().map(|problem| problem.error) {
        Some(ProblemCode::Forbidden) | None if group == reports && (held || problem.is_some()) => {
            Error::Forbidden("only the owner and those who may hide posts can read a group's reports".into())
        }
        code if group.is_channel() && (held || code == Some(ProblemCode::Forbidden)) => Error::Forbidden(
            "this channel is private, and only the group's owner and the holders of its role can read it; \
             see `hearth channel list GROUP`".into(),
        ),
        code if held || code == Some(ProblemCode::Forbidden) => {
            let why = why_outside(link.seat(group, did).and_then(|seat| seat.standing));
            Error::Forbidden(format!("the group {group} is private, and {why}"))
        }
        Some(ProblemCode::NotFound) => {
            Error::NotFound(format!("the host knows of no group {group}; check the id"))
        }
        _ => {
            let said = problem.map(|problem| problem.message);
            let why = link.trouble().map(|(_, why)| why.into()).or(said);
            let lack = match doubtful {
                true => format!(
                    "needs the host's word that you are still in the group {group}, and cannot get it"
                ),
                false => format!("has no copy of the group {group}, and cannot get one"),
            };
            Error::Unavailable(format!(
                "this personal server {lack} now ({}); try again when `hearth status` says connected",
                why.unwrap_or("the host did not answer".into())
            ))
        }
    }
}

/// Why the host refuses someone who stands so, and what they can do.
fn why_outside(standing: Option<Standing>) -> String {
    const JOIN: &str = "ask a member for an invite code, and run `hearth join CODE`";
    match standing {
        Some(Standing::Banned) => "you are banned from it; once that is lifted you can join again".into(),
        Some(Standing::Requested) => "a moderator has yet to answer your request to join".into(),
        Some(Standing::Active) => "this device is revoked, the host no longer lists you, or its seal waits for an edit that put you out; use another device, or join again".into(),
        Some(Standing::Removed | Standing::Left) => format!("you are not in it; {JOIN}"),
        None => format!("you are not a member or this device is revoked; {JOIN}"),
    }
}
