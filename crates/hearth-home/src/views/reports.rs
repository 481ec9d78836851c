//! Reports of posts, and the reasons that moderators give.
//!
//! A report is a post in its group's [log of reports](Within::reports), which only moderators read. It is open until
//! one of them hides it, or its author retracts it.

use std::fmt;

use hearth_core::wire::call::GetAttestations;
use hearth_core::{GroupId, PostUri, Seq, Within};

use super::{CONFIRM_PATIENCE, Views};
use crate::Error;
use crate::api::{GetReason, GivenReason, ListReports, OpenReport, Read, Reports};
use crate::members::Member;

/// How many reports, open or not, one answer looks through, beside pages that have no open one.
const LOOKED_AT: u32 = 1000;

/// What a report says. It has no word of the post's text, which only that post's log may give.
pub(crate) struct Accusation {
    /// The log that has the post: the group's, or a private channel's.
    pub(crate) log: GroupId,
    pub(crate) post: PostUri,
    pub(crate) reason: String,
}

impl fmt::Display for Accusation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "Report of {} in {}: {}",
            self.post, self.log, self.reason
        )
    }
}

impl Accusation {
    /// Reads a report's text. Any member can write anything there, so it must be about a log of `group`.
    pub(crate) fn read(text: &str, group: GroupId) -> Option<Self> {
        let (post, rest) = text.strip_prefix("Report of ")?.split_once(" in ")?;
        let (log, reason) = rest.split_once(": ")?;
        Some(Self {
            log: log.parse().ok().filter(|it| group.contains_log(it))?,
            post: post.parse().ok()?,
            reason: reason.into(),
        })
    }
}

impl Views {
    pub(crate) async fn reports(
        &self,
        member: &Member,
        request: ListReports,
    ) -> Result<Reports, Error> {
        let named = self.group_named(member, &request.group).await?;
        let group = self.link.lock().group_around(named);
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        {
            let mut link = self.link.lock();
            let (view, as_of) = visit.view(&mut link)?;
            if !view.core().is_some_and(|it| it.has_reports) {
                return Ok(Reports {
                    as_of,
                    reports: Vec::new(),
                    before: None,
                });
            }
        }
        let within = Within::reports(group);
        let mut before = request.before;
        let found = loop {
            let read = Read {
                group: within.log().to_string(),
                channel: within.channel.to_string(),
                before,
                limit: LOOKED_AT,
            };
            let found = (self.read_within(member, read, visit.patience_within())).await?;
            // Any number of closed reports may stand before an open one.
            before = found.before;
            if before.is_none()
                || found.as_of.stale
                || found.posts.iter().any(|it| !it.is_taken_down())
            {
                break found;
            }
        };
        let open = found
            .posts
            .into_iter()
            .rev()
            .filter(|it| !it.is_taken_down())
            .map(|it| {
                let said = it
                    .text
                    .as_deref()
                    .and_then(|text| Accusation::read(text, group));
                OpenReport {
                    uri: it.uri,
                    name: it.name,
                    time: it.time,
                    post: said.as_ref().map(|it| it.post),
                    reason: said.map(|it| it.reason).or(it.text),
                }
            });
        Ok(Reports {
            as_of: found.as_of,
            reports: open.collect(),
            before: found.before,
        })
    }

    /// It asks the host, since a member who is put out of a private group has no view of it.
    pub(crate) async fn reason(
        &self,
        member: &Member,
        request: GetReason,
    ) -> Result<GivenReason, Error> {
        let named = self.group_to_change(member, &request.group).await?;
        let question = GetAttestations {
            group: self.link.lock().group_around(named),
            ids: Vec::new(),
            closings_after: Seq::from(u32::MAX),
        };
        match self.link.call(&member.device, question).await {
            Ok(found) if !found.stale => Ok(GivenReason {
                reason: found.reason,
            }),
            Err(problem) if problem.error == hearth_core::wire::ProblemCode::NotFound => {
                Err(Error::NotFound(
                    "the host knows of no such group with you in it; check its id".into(),
                ))
            }
            _ => Err(Error::Unavailable(
                "only the host can tell, and it gave no confirmed answer; try again".into(),
            )),
        }
    }
}
