//! A group as one member sees it, and their place in it.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use hearth_client::View;
use hearth_core::page::{self, Core, PAGE_ROWS};
use hearth_core::wire::call::GetMembers;
use hearth_core::{
    Action, ChannelNo, Did, EditId, GroupId, MemberNo, Page, PageKey, Permission, RoleSpec,
    Standing,
};

use super::own::Ahead;
use super::{Look, Subject};
use crate::Error;
use crate::api::AsOf;
use crate::views::directory::{Directory, TAG_LETTERS};
use crate::views::names::held_names;
use crate::views::{CONFIRM_PATIENCE, Visit};
use crate::web::mentions::Called;

/// A group with no more pages of members than this has them all fetched, to tell who moderates it.
const STAFF_PAGES: u32 = 64;
/// Any of these makes a member a moderator.
const MODERATING: [Permission; 3] = [Permission::Hide, Permission::Remove, Permission::Ban];

/// A member's number, and their row.
pub(in crate::web) type Seated = (MemberNo, page::Member);

/// What sets someone's posts apart from a namesake's. Nobody can give it to themselves.
#[derive(Clone, Copy)]
pub(in crate::web) enum Office {
    Owner,
    Moderator,
}

/// The rows that a view holds.
fn held_rows(view: &View) -> impl Iterator<Item = (MemberNo, &page::Member)> {
    let pages = view.pages().filter_map(|page| match page {
        (PageKey::Members(page), Page::Members(rows)) => {
            Some((page * PAGE_ROWS..).zip(rows.iter()))
        }
        _ => None,
    });
    pages.flatten()
}

/// A group that the member may see.
pub(in crate::web) struct Group<'a> {
    pub(in crate::web) look: &'a Look<'a>,
    pub(in crate::web) id: GroupId,
    /// The core, with the member's own pending changes.
    pub(in crate::web) core: Core,
    pub(in crate::web) as_of: AsOf,
    pub(in crate::web) standing: Option<Standing>,
    /// The member's own row, if they have one and it is at hand.
    pub(in crate::web) me: Option<Seated>,
    /// The host's time.
    pub(in crate::web) now_ms: u64,
    /// The member's acts that the view may not show yet, oldest first. A switch shows them, so that
    /// a second press takes the first back.
    pub(in crate::web) ahead: Vec<Ahead>,
    /// The member's posts that are still pending, even if the view shows them.
    pub(in crate::web) unconfirmed: HashSet<EditId>,
    offices: OnceLock<HashMap<Did, Office>>,
    crowds: OnceLock<Called>,
}

impl Look<'_> {
    /// Reads a group's view, if the member may still see it.
    pub(in crate::web) fn view_of<T>(
        &self,
        group: GroupId,
        read: impl FnOnce(&View) -> Option<T>,
    ) -> Option<T> {
        read(self.app.link.lock().view_for(group, &self.me.did)?)
    }

    /// Whether the member follows a group or a private channel, and has not been refused it.
    pub(in crate::web) fn is_seated_in(&self, group: GroupId) -> bool {
        let mut link = self.app.link.lock();
        link.seat(group, &self.me.did).is_some_and(|it| !it.refused)
    }

    /// Someone's display name in a group, or else their tag.
    pub(in crate::web) fn name_in(&self, group: GroupId, did: &Did) -> String {
        let mut link = self.app.link.lock();
        let (mut names, complete) = held_names(&mut link, group, &self.me.did, &[*did]);
        self.note_loading(!complete && link.trouble().is_none());
        names.remove(did).unwrap_or_else(|| Group::tag(did).into())
    }

    /// Someone's row in a group. Unless it is on a page that is held, the host is asked for their number.
    pub(super) fn row_in(&self, group: GroupId, did: Did) -> Option<Seated> {
        let (held, known) = {
            let mut link = self.app.link.lock();
            let view = link.view_for(group, &self.me.did)?;
            let held = held_rows(view).find(|(_, row)| row.did == did);
            (
                held.map(|(number, row)| (number, row.clone())),
                view.core()?.known,
            )
        };
        let number = match &held {
            Some((number, _)) => *number,
            None => self.ask_number(group, did, known)?,
        };
        self.load(group, &[PageKey::member(number)]);
        held
    }

    fn ask_number(&self, group: GroupId, did: Did, known: u32) -> Option<MemberNo> {
        let request = GetMembers {
            group,
            did: Some(did),
            key: None,
            from: 0,
            limit: Some(1),
        };
        let name = format!("number {group} {did}");
        let number = self.fetch(name, known.into(), async move |app, me| {
            let reply = app.link.call(&me.device, request).await.ok();
            Ok(reply.and_then(|reply| Some(reply.members.first()?.number)))
        });
        number?.ok()?
    }

    /// Whether these pages of a group are held. If not, they are asked for, unless the member has no view of it.
    pub(super) fn load(&self, group: GroupId, keys: &[PageKey]) -> bool {
        let mut link = self.app.link.lock();
        let Some(client) = link.client_for(group, &self.me.did) else {
            return false;
        };
        let held = client.load(group, keys);
        self.note_loading(!held && link.trouble().is_none());
        held
    }

    /// The group, or why it cannot be seen, or `None` while that is being found out.
    pub(in crate::web) async fn group(&self, id: GroupId) -> Option<Result<Group<'_>, Error>> {
        let (member, confirmed) = (&**self.me, true);
        let visit = Visit {
            member,
            group: id,
            confirmed,
        };
        let (as_of, seat, now_ms) = {
            let mut link = self.app.link.lock();
            if self.tab.has_forgotten(&mut link, Some(id)) {
                return None;
            }
            link.client().attend(id);
            let as_of = visit.view(&mut link).map(|(_, as_of)| as_of);
            let seat = link.seat(id, &member.did).copied().unwrap_or_default();
            (as_of, seat, link.host_time_ms())
        };
        let settled = as_of.is_ok() && seat.kept;
        let visited = (!settled).then(|| {
            self.fetch(format!("visit {id}"), seat.since, async move |app, me| {
                app.views.visit(&me, id, CONFIRM_PATIENCE).await.map(drop)
            })
        });
        // Someone who founded a group has an outlook on it even after they are shut out.
        if let Err(refusal @ Error::Forbidden(_)) = as_of {
            return Some(Err(visited?.map(|_| refusal)?));
        }
        let core = match self.app.views.outlook(member, id).await {
            Ok(Some(core)) => core,
            Ok(None) => return Some(Err(visited??.err().or(as_of.err())?)),
            Err(error) => return Some(Err(error)),
        };
        let as_of = as_of.unwrap_or(AsOf::NOTHING);
        let ahead = match self.ahead(id, as_of.seq).await {
            Ok(ahead) => ahead,
            Err(error) => return Some(Err(error)),
        };
        let did = member.did;
        let in_sight = move |db: &_| crate::store::unconfirmed::in_sight(db, &did, id);
        let unconfirmed = match self.app.db.read(in_sight).await {
            Ok(unconfirmed) => unconfirmed,
            Err(error) => return Some(Err(error)),
        };
        let mut group = Group {
            look: self,
            id,
            core,
            as_of,
            ahead,
            unconfirmed,
            standing: seat.standing,
            me: None,
            offices: OnceLock::new(),
            crowds: OnceLock::new(),
            now_ms,
        };
        group.me = group.member(member.did);
        group.standing = group
            .me
            .as_ref()
            .map(|(_, row)| row.standing)
            .or(seat.standing);
        Some(Ok(group))
    }
}

impl Group<'_> {
    /// Reads the view, if the member may still see it.
    pub(in crate::web) fn view<T>(&self, read: impl FnOnce(&View) -> Option<T>) -> Option<T> {
        self.look.view_of(self.id, read)
    }

    /// Whether these pages are held. If not, they are asked for.
    pub(in crate::web) fn load(&self, keys: &[PageKey]) -> bool {
        self.look.load(self.id, keys)
    }

    /// A channel's number and its count of posts, once the view has those.
    pub(in crate::web) fn extent(&self, channel: EditId) -> Option<(ChannelNo, u32)> {
        let number = self.view(|view| Some(view.core()?.channel(&channel)?.0))?;
        self.load(&[PageKey::Count(number)]);
        Some((
            number,
            self.view(|view| view.page(PageKey::Count(number)).ok()?.count())?,
        ))
    }

    /// Someone's row, if they have one and it is at hand.
    pub(in crate::web) fn member(&self, did: Did) -> Option<Seated> {
        self.look.row_in(self.id, did)
    }

    /// Everyone whom the group knows, or `None` while they are being fetched.
    pub(in crate::web) fn directory(&self) -> Option<Result<Arc<Directory>, Error>> {
        let (id, known) = (self.id.to_string(), self.core.known.into());
        self.look
            .fetch(format!("directory {id}"), known, async move |app, me| {
                app.views.directory(&me, &id).await.map(Arc::new)
            })
    }

    /// What the member's pending edits do to a subject, oldest first.
    pub(in crate::web) fn pending(&self, subject: Subject) -> impl Iterator<Item = &Action> {
        let ahead = self.ahead.iter();
        let pending = ahead.filter(move |it| it.is_pending && it.subject == Some(subject));
        pending.map(|it| &it.action)
    }

    /// Someone's office, if their row is at hand.
    pub(in crate::web) fn office(&self, did: &Did) -> Option<Office> {
        self.offices
            .get_or_init(|| self.find_offices())
            .get(did)
            .copied()
    }

    /// The owner's row is always asked for, and everyone's unless the group is very large.
    fn find_offices(&self) -> HashMap<Did, Office> {
        let (core, pages) = (&self.core, self.core.known.div_ceil(PAGE_ROWS));
        let all = (0..pages).filter(|_| pages <= STAFF_PAGES && !core.roles.is_empty());
        let keys = all
            .map(PageKey::Members)
            .chain([PageKey::member(core.owner)]);
        self.load(&Vec::from_iter(keys.filter(|_| self.as_of.seq > 0)));
        let office = |(number, row): (MemberNo, &page::Member)| {
            let moderates = || {
                MODERATING
                    .iter()
                    .any(|it| core.permits(number, &row.roles, *it))
            };
            match number == core.owner {
                true => Some((row.did, Office::Owner)),
                false => moderates().then_some((row.did, Office::Moderator)),
            }
        };
        let found = self.view(|view| Some(held_rows(view).filter_map(office).collect()));
        found.unwrap_or_default()
    }

    /// Whether the member is in the group, or is founding it.
    pub(in crate::web) fn is_inside(&self) -> bool {
        self.standing == Some(Standing::Active) || self.as_of.seq == 0
    }

    /// Whether the member seems to be among a channel's readers. The host decides whether they are.
    pub(in crate::web) fn is_in(&self, channel: &page::Channel) -> bool {
        let Some(role) = channel.private else {
            return true;
        };
        match &self.me {
            Some((_, row)) => self.is_owner() || row.roles.contains(&role),
            None => channel.private_log(self.id).is_some_and(|log| {
                let mut link = self.look.app.link.lock();
                link.view_for(log, &self.look.me.did).is_some()
            }),
        }
    }

    pub(in crate::web) fn is_owner(&self) -> bool {
        self.me
            .as_ref()
            .is_some_and(|(number, _)| *number == self.core.owner)
    }

    /// Whether to offer what takes this permission. The group decides whether it is done.
    pub(in crate::web) fn may(&self, permission: Permission) -> bool {
        self.is_inside()
            && self
                .me
                .as_ref()
                .map_or(self.as_of.seq == 0, |(number, row)| {
                    self.core.permits(*number, &row.roles, permission)
                })
    }

    /// What to call someone.
    pub(in crate::web) fn name(&self, did: &Did) -> String {
        self.look.name_in(self.id, did)
    }

    /// Whether someone of this name must be mentioned by their tag, so as not to call everyone or a role.
    pub(in crate::web) fn calls_a_crowd(&self, name: &str) -> bool {
        let called = self.crowds.get_or_init(|| {
            let roles = Vec::from_iter(self.core.roles.iter().map(|it| it.spec.name.clone()));
            Called::new(&self.look.me.did, "", &[], &roles)
        });
        called.calls_a_crowd(name)
    }

    /// Whether the member is known to have no name here, and has none on its way.
    pub(in crate::web) fn is_nameless(&self) -> bool {
        let did = &self.look.me.did;
        let has_none =
            self.view(|view| Some(view.page(PageKey::names(did)).ok()?.name(did).is_none()));
        has_none == Some(true)
            && !self
                .ahead
                .iter()
                .any(|it| matches!(it.action, Action::SetName { .. }))
    }

    /// Whether the member ranks above someone, and so can moderate them.
    pub(in crate::web) fn outranks(&self, (number, row): &Seated) -> bool {
        self.is_above(self.core.rank(*number, &row.roles))
    }

    /// Whether the member's rank is higher than this.
    pub(in crate::web) fn is_above(&self, rank: u32) -> bool {
        self.rank().is_some_and(|own| own > rank)
    }

    /// The member's rank, once their row is at hand.
    pub(in crate::web) fn rank(&self) -> Option<u32> {
        let (me, row) = self.me.as_ref()?;
        Some(self.core.rank(*me, &row.roles))
    }

    /// Whether the member may give and take a role: it is below them, and permits nothing that they lack.
    pub(in crate::web) fn may_wield(&self, role: &RoleSpec) -> bool {
        self.is_above(role.rank.into()) && role.permissions.iter().all(|it| self.may(*it))
    }

    /// When someone's timeout ends, if one binds them. None binds the owner.
    pub(in crate::web) fn timed_out_until(&self, (number, row): &Seated) -> Option<u64> {
        let until_ms = row.timeout?.until_ms;
        (until_ms > self.now_ms && *number != self.core.owner).then_some(until_ms)
    }

    /// A name in a sentence.
    pub(in crate::web) fn with_tag(name: String, did: &Did) -> String {
        match name == Self::tag(did) {
            true => name,
            false => format!("{name} ({})", Self::tag(did)),
        }
    }

    /// The end of a DID, which is shown beside a name because anyone can take any name.
    #[expect(clippy::string_slice, reason = "a DID is plain ASCII")]
    pub(in crate::web) fn tag(did: &Did) -> &str {
        let did = did.as_str();
        &did[did.len().saturating_sub(TAG_LETTERS)..]
    }
}
