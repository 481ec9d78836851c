//! Carrying edits for a private log that the two sides do not both read.
//!
//! A reporter does not read the reports, and a former holder does not read their channel. Such edits go with those of
//! the group: withdrawals to any fellow member, and a report only to a moderator whom its author has chosen.

use std::io;

use hearth_core::page::Readership;
use hearth_core::{Class, Did, GroupId, Page, PageKey, Standing, Within};

use super::access::Access;
use super::{Genuine, Site, Stamp};
use crate::View;

impl<S: Site> Access<'_, S> {
    /// The member's edits with no verdict that go with a group's.
    pub(super) async fn queued(&self, group: GroupId) -> io::Result<Vec<Stamp>> {
        let mut all = self.site.queued(group).await?;
        for log in self.site.queued_within(group).await? {
            if self.shared.contains(&log) {
                continue;
            }
            let takes_all = self.chosen
                && log == Within::reports(group).log()
                && self.site.with(|client, _| {
                    (client.view(group)).is_some_and(|it| moderates(it, &self.peer.did))
                });
            let queued = self.site.queued(log).await?.into_iter();
            all.extend(queued.filter(|it| takes_all || it.has(Stamp::WITHDRAWS)));
        }
        Ok(all)
    }

    /// Whether an edit that came with a group's is to be carried.
    pub(super) fn takes(&self, group: GroupId, edit: &Genuine) -> bool {
        edit.group == group
            || group.contains_log(&edit.group)
                && (edit.action.class() == Class::Withdrawal || self.site.reads(edit.group))
    }
}

/// Whether a group's view shows that someone reads its reports.
fn moderates(view: &View, did: &Did) -> bool {
    let Some(core) = view.core() else {
        return false;
    };
    let roles = core.roles_of(Readership::Moderators);
    let owners = view.page(PageKey::member(core.owner)).ok();
    let owner = owners.and_then(|it| it.member(core.owner));
    owner.is_some_and(|it| it.did == *did)
        || view.pages().any(|(_, page)| match page {
            Page::Members(rows) => rows.iter().any(|row| {
                (row.did, row.standing) == (*did, Standing::Active)
                    && row.roles.iter().any(|it| roles.contains(it))
            }),
            _ => false,
        })
}
