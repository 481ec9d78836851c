//! A member's groups, and what each is made of.

use hearth_core::page::{Core, PAGE_ROWS};
use hearth_core::wire::ProblemCode;
use hearth_core::{GroupId, PageKey};

use super::CONFIRM_PATIENCE;
use crate::Error;
use crate::api::{
    AsOf, ChannelInfo, GroupInfo, GroupSummary, Groups, InviteInfo, ListMembers, MemberInfo,
    Members, PAGE_ITEMS, RoleInfo, SealInfo, ServerStatus,
};
use crate::home::Home;
use crate::link::Note;
use crate::members::Member;
use crate::store::edits;

impl Home {
    pub(crate) async fn groups(&self, member: &Member) -> Result<Groups, Error> {
        let mut groups = Vec::new();
        let memberships = self.link.lock().memberships(&member.did);
        for membership in memberships {
            let group = membership.group;
            let (name, as_of) = {
                let mut link = self.link.lock();
                let stale = link
                    .client()
                    .status(group)
                    .is_none_or(|status| !status.fresh);
                let view = link.view_for(group, &member.did);
                let name = view.and_then(|view| Some(view.core()?.profile.name.clone()));
                (
                    name,
                    view.map_or(AsOf::NOTHING, |view| super::as_of(view, stale)),
                )
            };
            let name = match name {
                Some(name) => Some(name),
                None => self
                    .outlook(member, group)
                    .await?
                    .map(|core| core.profile.name),
            };
            let standing = membership.standing;
            groups.push(GroupSummary {
                group,
                name,
                standing,
                as_of,
            });
        }
        groups.sort_by(|a, b| (&a.name, a.group).cmp(&(&b.name, b.group)));
        Ok(Groups { groups })
    }

    pub(crate) async fn status(&self, member: &Member) -> Result<ServerStatus, Error> {
        let did = member.did;
        let counts = self.db.read(move |db| {
            Ok((
                edits::count_pending(db, &did)?,
                edits::disowned_retractions(db, &did)?.len(),
            ))
        });
        let (pending, retractions_to_sign) = counts.await?;
        let groups = self.groups(member).await?.groups;
        let members = self.members.read().iter().len();
        let link = self.link.lock();
        let trouble = link.trouble().map(|(_, why)| why.to_owned());
        Ok(ServerStatus {
            did,
            members,
            host: link.host_key(),
            epoch: link.host().epoch,
            servers: link.servers(),
            connected: trouble.is_none(),
            trouble,
            pending,
            retractions_to_sign,
            groups,
        })
    }

    pub(crate) async fn show_group(
        &self,
        member: &Member,
        group: &str,
    ) -> Result<GroupInfo, Error> {
        let group = self.group_named(member, group).await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        let mut info = {
            let mut link = self.link.lock();
            let now_ms = link.host_time_ms();
            let (view, as_of) = visit.view(&mut link)?;
            describe(
                group,
                as_of,
                view.core().expect("a shown view has its core"),
                now_ms,
            )
        };
        info.as_of.stale |= !self.trace_invites(visit, &mut info.invites).await;
        self.save_view(group).await;
        Ok(info)
    }

    pub(crate) async fn list_members(
        &self,
        member: &Member,
        request: ListMembers,
    ) -> Result<Members, Error> {
        let group = self.group_named(member, &request.group).await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        let end = request
            .from
            .saturating_add(request.limit.min(PAGE_ITEMS as u32));
        let known = visit
            .view(&mut self.link.lock())?
            .0
            .core()
            .map_or(0, |core| core.known);
        let pages = request.from / PAGE_ROWS..end.min(known).div_ceil(PAGE_ROWS);
        self.load(visit, &pages.map(PageKey::Members).collect::<Vec<_>>())
            .await;

        let mut page = {
            let mut link = self.link.lock();
            let now_ms = link.host_time_ms();
            let (view, mut as_of) = visit.view(&mut link)?;
            let core = view.core().expect("a shown view has its core");
            let numbers = request.from..end.min(core.known);
            let held = numbers.clone().map_while(|number| {
                let found = view.page(PageKey::member(number))?.member(number)?;
                let roles = found
                    .roles
                    .iter()
                    .filter_map(|&role| core.roles.get(usize::from(role)));
                Some(MemberInfo {
                    did: found.did,
                    name: None,
                    standing: found.standing,
                    owner: number == core.owner,
                    roles: roles.map(|role| role.spec.name.clone()).collect(),
                    timeout_until: (found.timeout.map(|timeout| timeout.until_ms))
                        .filter(|&until_ms| until_ms > now_ms && number != core.owner),
                })
            });
            let members: Vec<_> = held.collect();
            as_of.stale |= members.len() < numbers.len();
            let next = Some(request.from + members.len() as u32).filter(|&next| next < core.known);
            Members {
                as_of,
                members,
                next,
            }
        };
        let listed: Vec<_> = page.members.iter().map(|listed| listed.did).collect();
        let mut names = self.names(visit, &listed).await;
        for listed in &mut page.members {
            listed.name = names.remove(&listed.did);
        }
        self.save_view(group).await;
        Ok(page)
    }

    /// A group that the member ever joined is never forgotten: a revocation must reach it.
    pub(crate) async fn forget_group(&self, member: &Member, group: &str) -> Result<Groups, Error> {
        let (group, did) = (self.group_named(member, group).await?, member.did);
        let _turn = member.turn.lock().await;
        self.visit(member, group, CONFIRM_PATIENCE).await?;
        let pending = self
            .db
            .read(move |db| edits::pending_in(db, &did, group))
            .await?;
        {
            let mut link = self.link.lock();
            let problem = link
                .followed(group)
                .and_then(|followed| followed.problem.as_ref());
            let unknown = problem.is_some_and(|problem| problem.error == ProblemCode::NotFound);
            let founding = pending
                .iter()
                .any(|edit| edit.id().founded_group() == group);
            if link
                .seat(group, &did)
                .is_some_and(|seat| seat.standing.is_some())
            {
                return Err(Error::Invalid(
                    "you are or were a member of this group, so it is kept; `hearth leave` ends a \
                     membership"
                        .into(),
                ));
            }
            if founding || !(pending.is_empty() || unknown) {
                return Err(Error::Invalid(
                    "your edits to this group may yet be saved; try again when they have verdicts"
                        .into(),
                ));
            }
            link.note(Note::NoSuchGroup(
                group,
                did,
                "The host knows of no such group.".into(),
            ));
            link.drop_seat(group, did);
        }
        self.save(false).await?;
        self.groups(member).await
    }
}

fn describe(group: GroupId, as_of: AsOf, core: &Core, now_ms: u64) -> GroupInfo {
    let channels = core.channels.iter().map(|channel| ChannelInfo {
        id: channel.id,
        name: channel.name.clone(),
        closed: channel.closed.is_some(),
        read_only: channel.read_only.is_some(),
        slow_seconds: channel.slow,
    });
    let roles = core.roles.iter().map(|role| RoleInfo {
        id: role.id,
        spec: role.spec.clone(),
    });
    let invites = core.invites.iter().filter(|invite| invite.expires > now_ms);
    let invites = invites.map(|invite| InviteInfo {
        id: invite.id,
        uses: invite.uses,
        expires: invite.expires,
        maker: invite.maker,
    });
    GroupInfo {
        group,
        as_of,
        profile: core.profile.clone(),
        members: core.active,
        approval: core.door.approval,
        joins_per_minute: core.door.joins_per_minute,
        requests: core.door.requests.len(),
        channels: channels.collect(),
        roles: roles.collect(),
        invites: invites.collect(),
        seal: (core.seal.as_ref()).map(|it| SealInfo::of(it, ToString::to_string)),
    }
}
