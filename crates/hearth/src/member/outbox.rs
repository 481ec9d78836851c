//! Making an edit and waiting for its verdict, and the commands about edits.

use std::io;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Subcommand;
use hearth_core::{EditId, Reason};
use hearth_home::Client;
use hearth_home::Error;
use hearth_home::api::{
    Change, EditState, ListOutbox, Outbox, OwedTexts, PAGE_ITEMS, PayTexts, Resend, Settle,
    ShowGroup, Status, Write, Written,
};
use serde::Serialize;

use super::Session;
use crate::output;

/// How often progress is shown while many edits settle.
const PROGRESS_PERIOD: Duration = Duration::from_millis(500);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List your edits: saved, pending and why, or rejected and why
    Outbox {
        /// Only those that stand so
        #[arg(long)]
        status: Option<Status>,
        /// Only the newest
        #[arg(long, value_name = "N")]
        limit: Option<u32>,
    },
    /// Wait up to --wait for pending edits to get their verdicts, and for the host to store their texts
    Flush,
    /// Send a rejected edit again, as a new one
    Resend {
        /// The edit's id, from `outbox`
        edit: EditId,
        /// Send a post to this channel instead
        #[arg(long)]
        channel: Option<String>,
        /// Send it even if it would replace someone's change, or gain readers
        #[arg(long)]
        yes: bool,
    },
    /// Give up on a pending edit that waits for a lost one
    Abandon {
        /// The edit's id, from `outbox`
        edit: EditId,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        match self {
            Self::Outbox { status, limit } => {
                let outbox = session.home.call(&ListOutbox { status, limit })?;
                super::identity::mention_retractions(session)?;
                session.show(&outbox, |outbox| show_edits(&outbox.edits))
            }
            Self::Flush => session.flush(),
            Self::Resend { edit, channel, yes } => session.resend(Resend {
                edit,
                channel,
                yes,
                agreed: Vec::new(),
            }),
            Self::Abandon { edit } => session.write(None, Change::Abandon { edit }),
        }
    }
}

/// What a write prints.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    edit: EditState,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    link: Option<String>,
}

impl Session {
    /// Makes an edit, waits for its verdict and reports it.
    pub(super) fn write(
        &self,
        group: impl Into<Option<String>>,
        change: Change,
    ) -> Result<ExitCode> {
        let group = group.into();
        self.hand_over(|home| home.write(Write { group, change }), Self::report)
    }

    /// Gives the server edits, and goes on with the run of it that answered. If none did, it may
    /// still store them, so the command has not failed.
    pub(super) fn hand_over<T>(
        &self,
        give: impl FnOnce(&mut Client) -> Result<T, Error>,
        then: impl FnOnce(&Self, T) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        let mut session = self.clone();
        match give(&mut session.home) {
            Err(error @ Error::Unanswered(_)) => {
                output::failure(&error.into(), self.json);
                Ok(exit_code(Status::Pending))
            }
            written => then(&session, written?),
        }
    }

    fn flush(&self) -> Result<ExitCode> {
        let is_synced = super::peers::catch_up(self)?;
        let (mut open, limit, began) = (Vec::new(), None, Instant::now());
        for status in [Status::Pending, Status::Lost].map(Some) {
            open.extend(self.home.call(&ListOutbox { status, limit })?.edits);
        }
        let mut code = self.report_all(open)?;
        let enforced = super::identity::are_enforced(self, began + self.wait, |_| true);
        if !(is_synced && enforced.unwrap_or(false)) {
            code = exit_code(Status::Pending);
        }
        let left = self.wait.saturating_sub(began.elapsed());
        let wait_ms = left.as_millis().try_into().unwrap_or(u32::MAX);
        match self.home.call(&PayTexts { wait_ms }) {
            Ok(OwedTexts { owed: 0, behind }) if behind.is_empty() => {
                // The server may have heard of a loss only during this command.
                let (status, limit) = (Some(Status::Lost), Some(1));
                if self
                    .home
                    .call(&ListOutbox { status, limit })?
                    .edits
                    .is_empty()
                {
                    return Ok(code);
                }
                output::note(
                    "An edit of yours waits for one that the host lost; see `hearth outbox`.",
                );
            }
            Ok(OwedTexts { owed: 0, behind }) => output::note(format!(
                "The host has not confirmed {} of your groups, such as {}, so it may lack texts or \
                 files of yours. Keep your personal server running.",
                behind.len(),
                behind[0]
            )),
            Ok(OwedTexts { owed, .. }) => output::note(format!(
                "The host has yet to store the texts or files of {owed} of your saved posts. \
                 Keep your personal server running."
            )),
            Err(error) => output::note(format!("warning: {error}")),
        }
        Ok(exit_code(Status::Pending))
    }

    /// Joins a group, or asks to if that turns out to need approval.
    pub(super) fn join(&self, group: String) -> Result<ExitCode> {
        let (group, change) = (Some(group), Change::Join {});
        self.hand_over(
            |home| home.write(Write { group, change }),
            Self::see_join_through,
        )
    }

    fn see_join_through(&self, written: Written) -> Result<ExitCode> {
        let edits = self.settle(written.edits, |_| {});
        if edits[0].reason.as_deref() != Some(Reason::ApprovalRequired.code()) {
            return self.show_outcome(edits.into());
        }
        let (edit, channel, yes) = (edits[0].id, None, false);
        self.resend(Resend {
            edit,
            channel,
            yes,
            agreed: Vec::new(),
        })
    }

    fn resend(&self, request: Resend) -> Result<ExitCode> {
        self.hand_over(|home| home.resend(request), Self::report)
    }

    fn report(&self, written: Written) -> Result<ExitCode> {
        let edits = self.settle(written.edits, |_| {});
        self.show_outcome(Written { edits, ..written })
    }

    /// Reports the first edit that is not saved, or else the first.
    fn show_outcome(
        &self,
        Written {
            mut edits,
            code,
            link,
        }: Written,
    ) -> Result<ExitCode> {
        let founds = edits[0].action == "found";
        let unsaved = edits.iter().position(|edit| edit.status != Status::Saved);
        let edit = edits.swap_remove(unsaved.unwrap_or(0));
        if edit.status == Status::Saved && (founds || edit.action == "join") {
            // Loading the group now lets the member go offline next. The edit is saved regardless.
            let group = edit.group.to_string();
            let _ = self.home.call(&ShowGroup { group });
        }
        let exit = match edit.why.as_deref() {
            Some("no_such_post") => ExitCode::FAILURE,
            Some("done") => ExitCode::SUCCESS,
            _ => exit_code(edit.status),
        };
        self.show_done(
            &Report { edit, code, link },
            |Report { edit, code, link }| {
                output::line(describe(edit))?;
                if founds {
                    output::line(format!("group {}", edit.group))?;
                }
                if let Some(uri) = edit.uri {
                    output::line(uri.to_string())?;
                }
                if edit.status == Status::Saved && edit.action == "requestJoin" {
                    output::line("You have asked to join, and are in once a moderator approves.")?;
                }
                if let Some(link) = link.as_ref().filter(|_| edit.status != Status::Rejected) {
                    output::line(link)?;
                }
                match code {
                    Some(code) if edit.status != Status::Rejected => {
                        output::line(format!("Whoever has this code can run: hearth join {code}"))
                    }
                    _ => Ok(()),
                }
            },
        );
        Ok(exit)
    }

    /// Waits for many edits, showing progress, and reports them. The exit code is the worst one's.
    pub(super) fn report_all(&self, edits: Vec<EditState>) -> Result<ExitCode> {
        self.report_all_as(edits, |edits| Outbox { edits })
    }

    /// The same, where the JSON is what `wrap` makes of the edits.
    pub(super) fn report_all_as<T: serde::Serialize>(
        &self,
        edits: Vec<EditState>,
        wrap: impl FnOnce(Vec<EditState>) -> T,
    ) -> Result<ExitCode> {
        let mut shown = 0;
        let edits = self.settle(edits, |edits| {
            let decided = edits.len() - count(edits, Status::Pending);
            if std::mem::replace(&mut shown, decided) != decided {
                output::note(format!("{decided} of {} have a verdict", edits.len()));
            }
        });
        let all = [
            Status::Saved,
            Status::Pending,
            Status::Lost,
            Status::Rejected,
        ];
        let [saved, pending, lost, rejected] = all.map(|status| count(&edits, status));
        let refusals = edits.iter().filter(|edit| {
            matches!(edit.status, Status::Lost | Status::Rejected) || has_missed(edit)
        });
        let refusals: Vec<_> = refusals.cloned().collect();
        let code = worst_code(&edits);
        self.show_done(&wrap(edits), |_| {
            show_edits(&refusals)?;
            let lost = match lost {
                0 => String::new(),
                _ => format!(", {lost} lost"),
            };
            output::line(format!(
                "{saved} saved, {pending} pending, {rejected} rejected{lost}"
            ))
        });
        Ok(code)
    }

    /// The edits as they stand when all have verdicts, or when the wait is over. They are safe in
    /// the outbox, so if the server goes away meanwhile they are reported as pending.
    fn settle(
        &self,
        mut edits: Vec<EditState>,
        mut progress: impl FnMut(&[EditState]),
    ) -> Vec<EditState> {
        let deadline = Instant::now() + self.wait;
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let pending = edits
                .iter_mut()
                .filter(|edit| edit.status == Status::Pending);
            let pending: Vec<_> = pending.take(PAGE_ITEMS).collect();
            if pending.is_empty() || left.is_zero() {
                return edits;
            }
            let request = Settle {
                edits: pending.iter().map(|edit| edit.id).collect(),
                wait_ms: left.min(PROGRESS_PERIOD).as_millis() as u32,
            };
            match self.home.call(&request) {
                Ok(now) => (pending.into_iter().zip(now.edits)).for_each(|(old, new)| *old = new),
                Err(error) => {
                    output::note(format!("warning: {error}"));
                    return edits;
                }
            }
            progress(&edits);
        }
    }
}

/// Whether this is a retraction that took nothing down.
fn has_missed(edit: &EditState) -> bool {
    edit.why.as_deref() == Some("no_such_post")
}

fn worst_code(edits: &[EditState]) -> ExitCode {
    let has_failed = |edit: &EditState| {
        // Another of the member's devices may have retracted a post first.
        let is_gone = edit.reason.as_deref() == Some("already_retracted");
        edit.status == Status::Rejected && !(is_gone || edit.why.as_deref() == Some("done"))
    };
    if count(edits, Status::Pending) + count(edits, Status::Lost) > 0 {
        exit_code(Status::Pending)
    } else if edits.iter().any(has_failed) {
        exit_code(Status::Rejected)
    } else if edits.iter().any(has_missed) {
        ExitCode::FAILURE
    } else {
        ExitCode::SUCCESS
    }
}

fn count(edits: &[EditState], status: Status) -> usize {
    edits.iter().filter(|edit| edit.status == status).count()
}

pub(super) fn exit_code(status: Status) -> ExitCode {
    ExitCode::from(match status {
        Status::Saved => 0,
        Status::Rejected => 3,
        Status::Pending | Status::Lost => 4,
    })
}

fn show_edits<'a>(edits: impl IntoIterator<Item = &'a EditState>) -> io::Result<()> {
    edits.into_iter().try_for_each(|edit| {
        output::line(format!(
            "{}  {:<13}  {}",
            edit.id,
            edit.action,
            describe(edit)
        ))?;
        edit.summary.as_deref().map_or(Ok(()), output::quote)
    })
}

/// Where an edit stands, and why.
pub(super) fn describe(edit: &EditState) -> String {
    if let (Some("done"), Some(message)) = (edit.why.as_deref(), &edit.message) {
        return format!("done: {message}");
    }
    let mut text = output::word(&edit.status);
    if let Some(seq) = edit.seq {
        text += &format!(" as entry {seq}");
    }
    if let Some((code, message)) =
        (edit.reason.as_ref().or(edit.why.as_ref())).zip(edit.message.as_ref())
    {
        text += &format!(" ({code}): {message}");
    }
    if let Some(cause) = edit.cause {
        text += &format!(" See entry {cause}.");
    }
    if let Some(again) = edit.resent {
        text += &format!(" It was sent again as {again}.");
    }
    text
}

#[cfg(test)]
mod tests {
    use hearth_core::GroupId;

    use super::*;

    #[test]
    fn many_edits_fail_if_a_retraction_among_them_took_nothing_down() {
        let saved = |why: Option<&str>| -> EditState {
            let (id, group) = (EditId([1; 28]), GroupId([1; 20]));
            let state = serde_json::json!({"id": id, "group": group, "action": "retract", "status": "saved", "why": why});
            serde_json::from_str(&state.to_string()).unwrap()
        };
        assert_eq!(worst_code(&[saved(None)]), ExitCode::SUCCESS);
        assert_eq!(
            worst_code(&[saved(None), saved(Some("no_such_post"))]),
            ExitCode::FAILURE
        );
    }
}
