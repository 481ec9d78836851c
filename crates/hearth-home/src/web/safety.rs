//! Blocking people, and the methods for reports that name posts by their ids.

use hearth_core::wire::call::GetMembers;
use hearth_core::{GroupId, PageKey, Permission, PostUri, Standing, Within};

use crate::Error;
use crate::api::{Block, Change, CloseReport, Done, ListReports, ReportPost, WriteOnce, Written};
use crate::members::Member;
use crate::store::{blocks, complaints};
use crate::views::{CONFIRM_PATIENCE, place_in};
use crate::web::App;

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
    ) -> Result<Written, Error> {
        let ReportPost {
            group,
            post,
            reason,
        } = request;
        let owner = self
            .link
            .lock()
            .view_for(group, &member.did)
            .and_then(|view| {
                let at = place_in(view, post)?;
                Some(view.page(PageKey::timeline(at)).ok()?.wrapper(at)?.owner)
            });
        let owner = owner.ok_or_else(|| {
            Error::NotFound("this post is not in sight; open it, and try again".into())
        })?;
        let post = PostUri { owner, post };
        self.write_to(member, group, Change::Report { post, reason })
            .await
    }

    /// It also closes a report that an earlier release kept on this server.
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
        if !self.moderates(member, group).await? {
            return Err(Error::Forbidden(
                "only those who may hide posts can close a report".into(),
            ));
        }
        self.db
            .write(move |db| complaints::close(db, group, post, &reporter))
            .await?;
        let log = Within::reports(self.link.lock().group_around(group)).log();
        let (mut before, mut is_found, mut is_stale) = (None, false, false);
        loop {
            let group = group.to_string();
            let page = self
                .views
                .reports(member, ListReports { group, before })
                .await?;
            for it in page.reports {
                if it.uri.owner == reporter && it.post.is_some_and(|it| it.post == post) {
                    let (post, on) = (it.uri, true);
                    self.write_to(member, log, Change::Hide { post, on })
                        .await?;
                    is_found = true;
                }
            }
            (before, is_stale) = (page.before, is_stale || page.as_of.stale);
            if before.is_none() {
                break;
            }
        }
        match is_stale && !is_found {
            true => Err(Error::Unavailable(
                "the host cannot say now whether that report is open; try again".into(),
            )),
            false => Ok(Done {}),
        }
    }

    async fn write_to(
        &self,
        member: &Member,
        log: GroupId,
        change: Change,
    ) -> Result<Written, Error> {
        let (group, once) = (Some(log.to_string()), None);
        self.writes
            .write(
                member,
                WriteOnce {
                    group,
                    change,
                    once,
                    first: false,
                },
            )
            .await
    }

    /// Whether the host says that a member may hide a group's posts.
    async fn moderates(&self, member: &Member, group: GroupId) -> Result<bool, Error> {
        let core = self
            .views
            .current_outlook(member, group, CONFIRM_PATIENCE)
            .await?;
        let question = GetMembers {
            group,
            did: Some(member.did),
            key: None,
            from: 0,
            limit: None,
        };
        let found = self
            .link
            .call(&member.device, question)
            .await
            .map_err(|problem| {
                Error::Unavailable(format!(
                    "the host cannot say now who moderates this group: {}",
                    problem.message
                ))
            })?;
        Ok(found.members.first().is_some_and(|row| {
            row.standing == Standing::Active
                && core.permits(row.number, &row.roles, Permission::Hide)
        }))
    }
}
