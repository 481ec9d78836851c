//! A group as one member sees it, and their place in it.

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
use crate::views::names::held_names;
use crate::views::{CONFIRM_PATIENCE, Visit};

/// How many of a DID's last letters tell its member from others at a glance.
const TAG_LETTERS: usize = 6;

/// A member's number, and their row.
pub(in crate::web) type Seated = (MemberNo, page::Member);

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
    pub(in crate::web) unconfirmed: std::collections::HashSet<EditId>,
}

impl Look<'_> {
    /// Someone's display name in a group, or else their tag.
    pub(in crate::web) fn name_in(&self, group: GroupId, did: &Did) -> String {
        let mut link = self.home.link.lock();
        let (mut names, complete) = held_names(&mut link, group, &self.me.did, &[*did]);
        self.note_loading(!complete && link.trouble().is_none());
        names.remove(did).unwrap_or_else(|| Group::tag(did).into())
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
            let mut link = self.home.link.lock();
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
            self.fetch(format!("visit {id}"), seat.since, async move |home, me| {
                home.visit(&me, id, CONFIRM_PATIENCE).await.map(drop)
            })
        });
        // Someone who founded a group has an outlook on it even after they are shut out.
        if let Err(refusal @ Error::Forbidden(_)) = as_of {
            return Some(Err(visited?.map(|_| refusal)?));
        }
        let core = match self.home.outlook(member, id).await {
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
        let unconfirmed = match self.home.db.read(in_sight).await {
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
        let mut link = self.look.home.link.lock();
        read(link.view_for(self.id, &self.look.me.did)?)
    }

    /// Whether these pages are held. If not, they are asked for.
    pub(in crate::web) fn load(&self, keys: &[PageKey]) -> bool {
        let mut link = self.look.home.link.lock();
        let held = link.client().load(self.id, keys);
        self.look.note_loading(!held && link.trouble().is_none());
        held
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

    /// Someone's row. Unless it is on a page that is held, the host is asked for their number.
    pub(in crate::web) fn member(&self, did: Did) -> Option<Seated> {
        let held = self.view(|view| {
            view.pages().find_map(|page| {
                let (PageKey::Members(page), Page::Members(rows)) = page else {
                    return None;
                };
                let row = rows.iter().position(|row| row.did == did)?;
                Some((page * PAGE_ROWS + row as u32, rows.get(row)?.clone()))
            })
        });
        let number = match &held {
            Some((number, _)) => *number,
            None => self.ask_number(did)?,
        };
        self.load(&[PageKey::member(number)]);
        held
    }

    fn ask_number(&self, did: Did) -> Option<MemberNo> {
        let request = GetMembers {
            group: self.id,
            did: Some(did),
            key: None,
            from: 0,
            limit: Some(1),
        };
        let (name, known) = (format!("number {} {did}", self.id), self.core.known.into());
        let number = self.look.fetch(name, known, async move |home, me| {
            let reply = home.call(&me.device, request).await.ok();
            Ok(reply.and_then(|reply| Some(reply.members.first()?.number)))
        });
        number?.ok()?
    }

    /// What the member's pending edits do to a subject, oldest first.
    pub(in crate::web) fn pending(&self, subject: Subject) -> impl Iterator<Item = &Action> {
        let ahead = self.ahead.iter();
        let pending = ahead.filter(move |it| it.is_pending && it.subject == Some(subject));
        pending.map(|it| &it.action)
    }

    /// Whether the member is in the group, or is founding it.
    pub(in crate::web) fn is_inside(&self) -> bool {
        self.standing == Some(Standing::Active) || self.as_of.seq == 0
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
