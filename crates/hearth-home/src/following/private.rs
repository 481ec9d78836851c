//! How the logs of private channels are tied to their groups here.

use hearth_client::{Applied, View};
use hearth_core::page::{Member, PAGE_ROWS};
use hearth_core::{Did, Effect, GroupId, MemberNo, Page, PageKey};

use crate::link::{Link, Note};
use crate::store::seen_names::SeenName;

impl Link {
    /// The group whose private channel has this log, if that is followed. Any other is its own.
    pub(crate) fn group_around(&self, log: GroupId) -> GroupId {
        if !log.is_channel() {
            return log;
        }
        let view = self.connection.peek().view(log);
        let named = view.and_then(|it| Some(it.core()?.within?.group));
        let is_its_group = |it: &GroupId| *it != log && it.contains_log(&log);
        let found = || self.groups.keys().copied().find(is_its_group);
        named.or_else(found).unwrap_or(log)
    }

    /// Notes that the member with this number, or else anyone, may have been let into a group's private channels.
    pub(crate) fn review_channels(&mut self, group: GroupId, whom: Option<MemberNo>) {
        let core = self.connection.peek().view(group).and_then(View::core);
        if core.is_some_and(|it| it.private_logs(group).next().is_some()) {
            self.channels_due.entry(group).or_default().insert(whom);
        }
    }

    /// Remembers what a member sees a private channel called, in case the host loses it.
    pub(crate) fn note_channel_name(&mut self, log: GroupId, member: Did) {
        let core = self.view_for(log, &member).and_then(View::core);
        if let Some(name) = core
            .filter(|_| log.is_channel())
            .map(|it| it.profile.name.clone())
        {
            self.note(Note::LastName(log, member, name));
        }
    }

    /// Remembers the names in a group's view, which has just applied these entries or else has jumped.
    pub(crate) fn note_names(&mut self, group: GroupId, entries: Option<&[Applied]>) {
        let names = |it: &Applied| {
            matches!(
                it.entry.effect,
                Effect::Channel { .. } | Effect::Role { .. }
            )
        };
        let Some(view) = self.connection.peek().view(group) else {
            return;
        };
        let first = entries.map(|all| all.iter().find(|it| names(it)));
        if let (Some(core), Some(epoch)) = (view.core(), view.epoch())
            && !(group.is_channel() || matches!(first, Some(None)))
            && let names @ [_, ..] = &SeenName::all_in(core, epoch)[..]
        {
            let after = first.flatten().map_or(view.seq(), |it| it.entry.seq - 1);
            self.note(Note::SeenNames(group, names.into(), after));
        }
    }

    /// Shuts members out of the private logs that a group's view no longer lets them read, if these entries may have
    /// changed that. The host says so in each log itself, but a peer gives no such log to someone who has lost it.
    pub(crate) fn close_channels_after(&mut self, group: GroupId, entries: &[Applied]) {
        let takes = |it: &Applied| {
            matches!(
                it.entry.effect,
                Effect::AssignRole { .. }
                    | Effect::Role { .. }
                    | Effect::Owner { .. }
                    | Effect::Standing { .. }
            )
        };
        if group.is_channel() || !entries.iter().any(takes) {
            return;
        }
        for did in self.seated(group) {
            let is_out = self.seat(group, &did).is_some_and(|it| it.is_past());
            let Some(view) = self.connection.peek().view(group) else {
                return;
            };
            let (row, mut lost) = (row_of(view, &did), Vec::new());
            if let Some(core) = view.core() {
                let reads = |it| row.is_none_or(|(number, row)| core.lets_read(it, number, row));
                let logs = core.private_logs(group).map(|it| it.0);
                lost.extend(logs.filter(|it| is_out || !reads(*it)).map(|it| it.log()));
            }
            for log in lost {
                if self.view_for(log, &did).is_some() {
                    self.refuse(log, did);
                    self.follow(log, None);
                }
            }
        }
    }

    /// Reviews them for whomever these entries may have let in.
    pub(crate) fn review_channels_after(&mut self, group: GroupId, entries: &[Applied]) {
        self.note_names(group, Some(entries));
        for Applied { entry, .. } in entries {
            match entry.effect {
                Effect::AssignRole {
                    member, on: true, ..
                }
                | Effect::Owner { member, .. } => self.review_channels(group, Some(member)),
                Effect::Channel { role: Some(_), .. } | Effect::Role { .. } => {
                    self.review_channels(group, None)
                }
                Effect::Channel { .. } => (self.seated(group).into_iter())
                    .for_each(|it| self.note_channel_name(group, it)),
                _ if entry.note() == Some(&hearth_core::Note::Reports {}) => {
                    self.review_channels(group, None)
                }
                _ => {}
            }
        }
    }
}

/// A member's number and row, if a view holds that.
fn row_of<'a>(view: &'a View, did: &Did) -> Option<(MemberNo, &'a Member)> {
    view.pages().find_map(|held| match held {
        (PageKey::Members(page), Page::Members(rows)) => {
            (page * PAGE_ROWS..).zip(rows).find(|it| it.1.did == *did)
        }
        _ => None,
    })
}
