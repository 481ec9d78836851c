//! Blocking people, and reporting posts to moderators.
//!
//! Every member can read a group's log, so a report stays out of it. It waits on this server, for the
//! moderators who are members here.

use hearth_core::page::PAGE_ROWS;
use hearth_core::{Did, GroupId, Invalid, Page, PageKey, Permission, Standing};

use super::sessions::now_ms;
use crate::Error;
use crate::api::{Block, CloseReport, Done, ReportPost};
use crate::home::Home;
use crate::members::Member;
use crate::store::blocks;
use crate::store::complaints::{self, Complaint};
use crate::views::place_in;

/// Characters in a report's reason, at most.
pub(super) const REASON_LETTERS: usize = 500;

impl Home {
    pub(crate) async fn block(&self, member: &Member, request: Block) -> Result<Done, Error> {
        let (did, Block { member: other, on }) = (member.did, request);
        if other == did {
            return Err(Error::Invalid("you cannot block yourself".into()));
        }
        self.db
            .write(move |db| blocks::set(db, &did, &other, on))
            .await?;
        Ok(Done {})
    }

    pub(crate) async fn report_post(
        &self,
        member: &Member,
        request: ReportPost,
    ) -> Result<Done, Error> {
        let (
            reporter,
            ReportPost {
                group,
                post,
                reason,
            },
        ) = (member.did, request);
        Invalid::within("a reason's length", reason.chars().count(), REASON_LETTERS)?;
        let at =
            (self.link.lock().view_for(group, &reporter)).and_then(|view| place_in(view, post));
        let at = at.ok_or_else(|| {
            Error::NotFound("this post is not in sight; open it, and try again".into())
        })?;
        if self.moderators_here(group, &reporter).is_empty() {
            return Err(Error::NotFound(
                "no moderator of this group uses this server, so nobody would see the report"
                    .into(),
            ));
        }
        let complaint = Complaint {
            post,
            at,
            reporter,
            reason,
            time_ms: now_ms(),
        };
        self.db
            .write(move |db| complaints::put(db, group, &complaint))
            .await?;
        Ok(Done {})
    }

    pub(crate) async fn close_report(
        &self,
        member: &Member,
        request: CloseReport,
    ) -> Result<Done, Error> {
        let CloseReport {
            group,
            post,
            reporter,
        } = request;
        if !self
            .moderators_here(group, &member.did)
            .contains(&member.did)
        {
            return Err(Error::Forbidden(
                "only those who may hide posts can close a report".into(),
            ));
        }
        self.db
            .write(move |db| complaints::close(db, group, post, &reporter))
            .await?;
        Ok(Done {})
    }

    /// The members of this server who may hide a group's posts, as far as the view holds their rows.
    pub(super) fn moderators_here(&self, group: GroupId, reader: &Did) -> Vec<Did> {
        let (mut link, mut found) = (self.link.lock(), Vec::new());
        let view = link.view_for(group, reader);
        let Some((view, core)) = view.and_then(|view| Some((view, view.core()?))) else {
            return found;
        };
        for page in view.pages() {
            if let (PageKey::Members(page), Page::Members(rows)) = page {
                let rows = (page * PAGE_ROWS..)
                    .zip(rows.iter())
                    .filter(|(number, row)| {
                        row.standing == Standing::Active
                            && core.permits(*number, &row.roles, Permission::Hide)
                    });
                found.extend(rows.map(|(_, row)| row.did));
            }
        }
        found.retain(|did| link.is_home_of(did));
        found.sort_unstable();
        found
    }
}
