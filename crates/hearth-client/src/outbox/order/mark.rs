//! What an edit means for the order of its author's other edits.

use hearth_core::rules::Exclusion;
use hearth_core::rules::seal::outlasts_a_closing;
use hearth_core::{Action, Class, Did, Edit, EditId, Profile, Within, text};

use crate::outbox::edit::subject;

/// What an edit may pass. An action that is not listed passes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rank {
    /// Passes anything.
    Withdrawal,
    /// Takes something from someone, and passes light edits.
    Guard,
    /// A post, revision, reaction or name. They pass each other.
    Light,
    /// Passes nothing.
    Firm,
}

/// How an edit changes its author's own place in the group, and so the verdicts on all that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Move {
    Founds,
    Joins,
    /// Leaves, or hands the group over.
    Departs,
}

/// Where an edit in a group's log may end its author's right to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// In the channel that it names.
    Channel,
    /// In any private log.
    Any,
}

/// The kind of an [`Exclusion`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Closing {
    Private,
    Member,
}

impl Closing {
    fn of(whom: Exclusion) -> Self {
        match whom {
            Exclusion::Strangers | Exclusion::Uninvited => Self::Private,
            Exclusion::Banned(_)
            | Exclusion::Removed(_)
            | Exclusion::Dismissed(..)
            | Exclusion::Demoted(_)
            | Exclusion::Unapproved => Self::Member,
        }
    }
}

/// All that the order needs to know of an edit. Subjects are 64-bit digests: a collision can only
/// order two of one author's edits needlessly.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark {
    pub(super) rank: Rank,
    /// Whether it is sent ahead of ordinary edits.
    pub(super) is_urgent: bool,
    pub(super) after: Option<EditId>,
    pub(super) names: [Option<EditId>; 2],
    /// What it sets that can be set back, so that the order of two such edits decides the outcome.
    pub(super) switch: Option<u64>,
    /// One post's place in a list, if its switch is that list.
    pub(super) pin: Option<u64>,
    /// The channel, if it is a post.
    pub(super) channel: Option<u64>,
    /// Whether that is a log of reports.
    pub(super) is_report: bool,
    pub(super) moves: Option<Move>,
    /// Whether it ends someone's right to read.
    pub(super) is_barrier: bool,
    /// Whom it shuts out, if it is not a revocation.
    pub(super) closing: Option<Closing>,
    pub(super) ending: Option<Ending>,
    /// Whether it may take a reader from a private log.
    pub(super) dismisses: bool,
    pub(super) is_resend: bool,
    pub(super) has_body: bool,
    /// Whether it is moderation or may take a right away, so that a seal or a suspension may let it through.
    pub(super) may_pass_seal: bool,
    /// Whether a seal that has ended may let it through.
    pub(super) may_pass_ended_seal: bool,
    /// Whether such a seal may hold it.
    pub(super) may_open: bool,
    /// Whether it takes or frees the name of a channel or role.
    pub(super) changes_names: bool,
}

impl Mark {
    pub(super) fn of(edit: &Edit, author: Option<Did>) -> Self {
        let action = &edit.action;
        let (rank, closing) = (rank(action), Exclusion::of(action).map(Closing::of));
        let is_resend = edit.first_sending().is_some();
        // Whatever it passed could be rejected for want of the right that it gives up.
        let resigns = matches!(action, Action::Leave {})
            || matches!(*action, Action::AssignRole { member, on: false, .. } if Some(member) == author);
        let may_pass_seal = !resigns
            && match action {
                Action::AssignRole { on, .. } | Action::Approve { on, .. } => !on,
                Action::SetProfile { profile, .. } => !(profile.public && profile.open),
                other => other.class() == Class::Moderation,
            };
        let limits_channel = matches!(
            action,
            Action::CloseChannel { .. } | Action::LimitChannel { .. }
        );
        let may_open = outlasts_a_closing(action, &Profile::default());
        Self {
            rank,
            is_urgent: action.class() != Class::Ordinary,
            after: edit
                .after
                .filter(|_| rank != Rank::Withdrawal && !is_resend),
            is_resend,
            names: action.names(),
            switch: switch(action),
            pin: pin(action),
            channel: action.posts_to().map(subject),
            is_report: (action.posts_to())
                .is_some_and(|it| it == Within::reports(it.founded_group()).channel),
            moves: match action {
                Action::Found { .. } => Some(Move::Founds),
                Action::Join { .. } | Action::RequestJoin {} => Some(Move::Joins),
                Action::Leave {} | Action::HandOver { .. } => Some(Move::Departs),
                Action::SetProfile { .. }
                | Action::Approve { .. }
                | Action::SetDoor { .. }
                | Action::SetName { .. }
                | Action::GiveReason { .. }
                | Action::CreateInvite { .. }
                | Action::RevokeInvite { .. }
                | Action::CreateChannel { .. }
                | Action::CreatePrivateChannel { .. }
                | Action::RenameChannel { .. }
                | Action::CloseChannel { .. }
                | Action::LimitChannel { .. }
                | Action::CreateRole { .. }
                | Action::ChangeRole { .. }
                | Action::AssignRole { .. }
                | Action::Pin { .. }
                | Action::MovePin { .. }
                | Action::Unpin { .. }
                | Action::Hide { .. }
                | Action::Remove { .. }
                | Action::Ban { .. }
                | Action::BanAndHide { .. }
                | Action::Timeout { .. }
                | Action::Post { .. }
                | Action::Revise { .. }
                | Action::React { .. }
                | Action::ClearReaction { .. }
                | Action::Retract { .. }
                | Action::Abandon { .. }
                | Action::RevokeKey { .. }
                | Action::Recall { .. }
                | Action::Report { .. }
                | Action::Vouch { .. }
                | Action::Claim { .. }
                | Action::EndSeal { .. }
                | Action::Prove { .. } => None,
            },
            is_barrier: closing.is_some() || matches!(action, Action::RevokeKey { .. }),
            closing,
            ending: (resigns || matches!(action, Action::HandOver { .. }))
                .then_some(Ending::Any)
                .or(limits_channel.then_some(Ending::Channel)),
            dismisses: Exclusion::of_private_logs(action).is_some(),
            has_body: action.content().is_some(),
            may_pass_seal,
            may_pass_ended_seal: may_pass_seal || !(may_open || resigns),
            may_open,
            changes_names: matches!(
                action,
                Action::CreateChannel { .. }
                    | Action::CreatePrivateChannel { .. }
                    | Action::RenameChannel { .. }
                    | Action::CloseChannel { .. }
                    | Action::CreateRole { .. }
                    | Action::ChangeRole { .. }
            ),
        }
    }

    /// Whether any edit must follow it. Of the withdrawals, that is so for revocations and retractions.
    pub(super) fn has_place(&self) -> bool {
        self.rank != Rank::Withdrawal || self.is_barrier || self.switch.is_some()
    }
}

fn rank(action: &Action) -> Rank {
    match action {
        _ if action.class() == Class::Withdrawal => Rank::Withdrawal,
        Action::Ban { on: true, .. }
        | Action::BanAndHide { .. }
        | Action::Remove { .. }
        | Action::Hide { on: true, .. }
        | Action::RevokeInvite { .. } => Rank::Guard,
        Action::Timeout { until, lasts, .. } if lasts.unwrap_or(*until) > 0 => Rank::Guard,
        Action::Post { .. }
        | Action::Revise { .. }
        | Action::React { .. }
        | Action::SetName { .. } => Rank::Light,
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Approve { .. }
        | Action::SetDoor { .. }
        | Action::Leave { .. }
        | Action::CreateInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreatePrivateChannel { .. }
        | Action::RenameChannel { .. }
        | Action::CloseChannel { .. }
        | Action::LimitChannel { .. }
        | Action::CreateRole { .. }
        | Action::GiveReason { .. }
        | Action::ChangeRole { .. }
        | Action::AssignRole { .. }
        | Action::Pin { .. }
        | Action::MovePin { .. }
        | Action::Unpin { .. }
        | Action::Hide { .. }
        | Action::Ban { .. }
        | Action::Timeout { .. }
        | Action::ClearReaction { .. }
        | Action::Retract { .. }
        | Action::Abandon { .. }
        | Action::RevokeKey { .. }
        | Action::Recall { .. }
        | Action::Report { .. }
        | Action::Vouch { .. }
        | Action::Claim { .. }
        | Action::EndSeal { .. }
        | Action::Prove { .. } => Rank::Firm,
    }
}

fn switch(action: &Action) -> Option<u64> {
    Some(match action {
        Action::React { post, emoji, .. } | Action::ClearReaction { post, emoji } => {
            subject((0, post, text::key(emoji)))
        }
        Action::Pin { list, .. } | Action::MovePin { list, .. } | Action::Unpin { list, .. } => {
            subject((1, text::key(list)))
        }
        Action::AssignRole { role, member, .. } => subject((2, role, member)),
        Action::SetName { .. } => subject(3),
        Action::Ban { member, .. }
        | Action::BanAndHide { member }
        | Action::Remove { member }
        | Action::Approve { member, .. } => subject((4, member)),
        Action::Timeout { member, .. } => subject((5, member)),
        Action::Hide { post, .. } => subject((6, post)),
        Action::LimitChannel { channel, .. } => subject((7, channel)),
        Action::SetDoor { .. } => subject(8),
        Action::Revise { post, .. } => subject((9, post)),
        Action::Retract { post } => retraction_of(post),
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Leave { .. }
        | Action::CreateInvite { .. }
        | Action::RevokeInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreatePrivateChannel { .. }
        | Action::RenameChannel { .. }
        | Action::CloseChannel { .. }
        | Action::CreateRole { .. }
        | Action::GiveReason { .. }
        | Action::ChangeRole { .. }
        | Action::Post { .. }
        | Action::Abandon { .. }
        | Action::RevokeKey { .. }
        | Action::Recall { .. }
        | Action::Report { .. }
        | Action::Vouch { .. }
        | Action::Claim { .. }
        | Action::EndSeal { .. }
        | Action::Prove { .. } => return None,
    })
}

fn pin(action: &Action) -> Option<u64> {
    let (Action::Pin { list, post, .. }
    | Action::MovePin { list, post, .. }
    | Action::Unpin { list, post }) = action
    else {
        return None;
    };
    Some(subject((11, text::key(list), post)))
}

/// The switch that a post's retraction sets.
pub(super) fn retraction_of(post: &EditId) -> u64 {
    subject((10, post))
}
