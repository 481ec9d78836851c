//! Blocking people, and reporting posts to moderators.
//!
//! Every member can read a group's log, so a report stays out of it. It waits on this server, for the
//! moderators who are members here.

use std::collections::BTreeSet;

use hearth_client::View;
use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Did, GroupId, Invalid, Page, PageKey, Permission, Standing};

use super::sessions::now_ms;
use crate::Error;
use crate::api::{Block, CloseReport, Done, ReportPost};
use crate::members::Member;
use crate::store::blocks;
use crate::store::complaints::{self, Complaint};
use crate::views::place_in;
use crate::web::App;

/// Characters in a report's reason, at most.
pub(super) const REASON_LETTERS: usize = 500;

impl App {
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
        if reason.trim().is_empty() {
            return Err(Error::Invalid("Say what is wrong with the post.".into()));
        }
        let standing = self
            .link
            .lock()
            .seat(group, &reporter)
            .and_then(|it| it.standing);
        if standing == Some(Standing::Banned) {
            return Err(Error::Forbidden(
                "You are banned from this group, and cannot report its posts.".into(),
            ));
        }
        let at =
            (self.link.lock().view_for(group, &reporter)).and_then(|view| place_in(view, post));
        let at = at.ok_or_else(|| {
            Error::NotFound("this post is not in sight; open it, and try again".into())
        })?;
        if !self.has_moderator(group, member, |_| true).await? {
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
            .has_moderator(group, member, |it| *it == member.did)
            .await?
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

    /// Whether any resident who is `meant` may hide a group's posts. The host is asked about those whose
    /// rows the view does not hold.
    async fn has_moderator(
        &self,
        group: GroupId,
        reader: &Member,
        meant: impl Fn(&Did) -> bool,
    ) -> Result<bool, Error> {
        self.members.review_residents().await?;
        let Moderators { known, mut unknown } = self.moderators_here(group, &reader.did);
        if known.iter().any(&meant) {
            return Ok(true);
        }
        unknown.retain(meant);
        for did in unknown {
            let question = GetMembers {
                group,
                did: Some(did),
                key: None,
                from: 0,
                limit: None,
            };
            let found = self
                .link
                .call(&reader.device, question)
                .await
                .map_err(|problem| {
                    Error::Unavailable(format!(
                        "the host cannot say now who moderates this group: {}",
                        problem.message
                    ))
                })?;
            let mut link = self.link.lock();
            let core = link.view_for(group, &reader.did).and_then(View::core);
            if core.zip(found.members.first()).is_some_and(|(core, row)| {
                row.standing == Standing::Active
                    && core.permits(row.number, &row.roles, Permission::Hide)
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the view shows of the residents who can act in a group.
    pub(super) fn moderators_here(&self, group: GroupId, reader: &Did) -> Moderators {
        let mut link = self.link.lock();
        let (mut known, mut unknown) = (Vec::new(), BTreeSet::from_iter(link.acting_in(group)));
        let view = link.view_for(group, reader);
        let Some((view, core)) = view.and_then(|view| Some((view, view.core()?))) else {
            return Moderators::default();
        };
        for page in view.pages() {
            if let (PageKey::Members(page), Page::Members(rows)) = page {
                let rows = (page * PAGE_ROWS..)
                    .zip(rows.iter())
                    .filter(|(number, row)| {
                        unknown.remove(&row.did)
                            && row.standing == Standing::Active
                            && core.permits(*number, &row.roles, Permission::Hide)
                    });
                known.extend(rows.map(|(_, row)| row.did));
            }
        }
        known.sort_unstable();
        Moderators { known, unknown }
    }
}

/// The residents who may hide a group's posts.
#[derive(Default)]
pub(super) struct Moderators {
    pub(super) known: Vec<Did>,
    /// Those whose rows are not held, and who may or may not.
    pub(super) unknown: BTreeSet<Did>,
}
