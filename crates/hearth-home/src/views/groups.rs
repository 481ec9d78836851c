//! A member's groups, and what each is made of.

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use hearth_client::home::INQUIRIES_AT_ONCE;
use hearth_core::page::Core;
use hearth_core::{GroupId, PageKey, Standing};
use tokio::time::{Instant, timeout_at};

use super::CONFIRM_PATIENCE;
use super::Views;
use super::whole::{Needs, Taken};
use crate::Error;
use crate::api::{
    AsOf, ChannelInfo, GroupInfo, GroupSummary, Groups, InviteInfo, ListMembers, MemberInfo,
    Members, PAGE_ITEMS, RoleInfo, SealInfo, ServerStatus,
};
use crate::link::Link;
use crate::members::Member;
use crate::store::edits;

impl Views {
    /// The member's groups, each confirmed as any read is.
    pub(crate) async fn list_groups(&self, member: &Member) -> Result<Groups, Error> {
        let confirmed = self.confirm_all(member).await;
        let mut listed = self.groups(member).await?;
        (listed.groups).retain(|it| !self.link.lock().has_forgotten(it.group, &member.did));
        for it in &mut listed.groups {
            it.as_of.stale |= !confirmed.contains(&it.group);
        }
        self.driver
            .save_views(listed.groups.iter().map(|it| it.group).collect())
            .await;
        Ok(listed)
    }

    /// Those of a member's groups in which the host confirms the view and their standing in time. It
    /// is not asked about a view that is stale already.
    async fn confirm_all(&self, member: &Member) -> HashSet<GroupId> {
        let deadline = Instant::now() + CONFIRM_PATIENCE;
        let mut waiting = Vec::new();
        {
            let mut link = self.link.lock();
            for group in link.visible(&member.did) {
                let client = link.client();
                let is_well =
                    client.is_aside(group) || client.status(group).is_some_and(|it| it.fresh);
                if is_well && !group.is_channel() && link.trouble().is_none() {
                    waiting.push((group, link.client().sync(group)));
                }
            }
        }
        let mut confirmed = HashSet::new();
        let all = |link: &mut Link| {
            waiting.retain(|&(group, ticket)| {
                let is_current = link.followed(group).is_some_and(|it| it.current >= ticket);
                confirmed.extend(is_current.then_some(group));
                !is_current
            });
            waiting.is_empty().then_some(())
        };
        self.link.until(deadline, all).await;
        let check = |group: &GroupId| self.driver.check_standing(&member.device, *group);
        let checks = stream::iter(&confirmed).for_each_concurrent(INQUIRIES_AT_ONCE, check);
        timeout_at(deadline, checks).await.ok();
        let mut link = self.link.lock();
        confirmed.retain(|&group| link.inquiry(group, &member.device).is_none());
        confirmed
    }

    /// The member's groups as they are held. A view that is not stale may be ten seconds behind.
    pub(crate) async fn groups(&self, member: &Member) -> Result<Groups, Error> {
        let mut groups = Vec::new();
        let mut memberships = self.link.lock().memberships(&member.did);
        memberships.retain(|it| !it.group.is_channel());
        for membership in memberships {
            let group = membership.group;
            let (name, as_of, standing) = {
                let mut link = self.link.lock();
                let standing = link.seat(group, &member.did).and_then(|seat| seat.standing);
                let stale = link
                    .client()
                    .status(group)
                    .is_none_or(|status| !status.fresh);
                let view = link.view_for(group, &member.did);
                let name = view.and_then(|view| Some(view.core()?.profile.name.clone()));
                let as_of = view.map_or(AsOf::NOTHING, |view| super::as_of(view, stale));
                (name, as_of, standing)
            };
            let name = match name {
                Some(name) => Some(name),
                // A founder who is out has seen later names than those that they gave.
                None if standing.is_some_and(|it| it != Standing::Active) => None,
                None => self
                    .outlook(member, group)
                    .await?
                    .map(|core| core.profile.name),
            };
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
        let groups = self.list_groups(member).await?.groups;
        let members = self.members.roster.read().iter().len();
        let link = self.link.lock();
        let trouble = link.trouble().map(|(_, why)| why.to_owned());
        Ok(ServerStatus {
            did,
            members,
            host: link.host_key(),
            epoch: link.host().epoch,
            servers: link.servers(),
            reached: link.addresses.reached.clone(),
            foreign: link.addresses.foreign.clone(),
            connected: trouble.is_none(),
            trouble,
            pending,
            retractions_to_sign,
            groups,
        })
    }

    #[expect(clippy::expect_used, reason = "a shown view has its core")]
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
        self.driver.save_view(group).await;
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
        let now_ms = self.link.lock().host_time_ms();
        let list = |needs: &mut Needs| {
            let core = needs.core();
            let numbers = request.from..end.min(core.known);
            let rows = numbers.map(|number| {
                let found = needs.page(PageKey::member(number))?.member(number)?;
                Some((number, found))
            });
            // Every page is asked for, but the list ends at the first that is not held.
            let rows = Vec::from_iter(rows).into_iter().map_while(|row| row);
            let members = Vec::from_iter(rows.map(|(number, found)| {
                let roles = found
                    .roles
                    .iter()
                    .filter_map(|&role| core.roles.get(usize::from(role)));
                MemberInfo {
                    did: found.did,
                    name: needs.name(&found.did),
                    standing: found.standing,
                    owner: number == core.owner,
                    roles: roles.map(|role| role.spec.name.clone()).collect(),
                    timeout_until: (found.timeout.map(|timeout| timeout.until_ms))
                        .filter(|&until_ms| until_ms > now_ms && number != core.owner),
                }
            }));
            let next = Some(request.from + members.len() as u32).filter(|&next| next < core.known);
            (members, next)
        };
        let Taken {
            answer: (members, next),
            as_of,
            ..
        } = self.take_whole(visit, 0, list).await?;
        self.driver.save_view(group).await;
        Ok(Members {
            as_of,
            members,
            next,
        })
    }
}

fn describe(group: GroupId, as_of: AsOf, core: &Core, now_ms: u64) -> GroupInfo {
    let channels = core.channels.iter().map(|channel| ChannelInfo {
        id: channel.id,
        name: channel.name.clone(),
        closed: channel.closed.is_some(),
        read_only: channel.read_only.is_some(),
        slow_seconds: channel.slow,
        role: (channel.private).and_then(|it| Some(core.roles.get(usize::from(it))?.id)),
        log: channel.private_log(group),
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
