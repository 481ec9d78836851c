//! Which changes go to a private channel's log, and which to its group's.

use hearth_client::View;
use hearth_core::{GroupId, PostUri};

use super::Writes;
use crate::Error;
use crate::api::Change;
use crate::members::Member;

impl Change {
    /// Whether it is about posts or edits, which a private channel has its own of. All else is set in its group.
    pub(super) fn is_for_a_log(&self) -> bool {
        matches!(
            self,
            Self::Post { .. }
                | Self::Report { .. }
                | Self::Revise { .. }
                | Self::React { .. }
                | Self::ClearReaction { .. }
                | Self::Hide { .. }
                | Self::Pin { .. }
                | Self::MovePin { .. }
                | Self::Unpin { .. }
                | Self::Retract { .. }
                | Self::Abandon { .. }
        )
    }
}

impl Writes {
    /// Refuses a post that was not found, if its group has a private channel. It may be there, and an edit that went
    /// to the group's own log would wait for it for ever.
    pub(super) fn check_nowhere_else(
        &self,
        member: &Member,
        group: GroupId,
        post: PostUri,
    ) -> Result<(), Error> {
        let mut link = self.link.lock();
        let core = link.view_for(group, &member.did).and_then(View::core);
        match core.is_some_and(|it| it.channels.iter().any(|it| it.private.is_some())) {
            true => Err(Error::NotFound(format!(
                "the post {post} cannot be found now where you may read; if it is in a private channel that \
                 you are not in, ask a moderator who is, and otherwise check the address or try again"
            ))),
            false => Ok(()),
        }
    }
}

/// Refuses a private log's id where only a group's will do. To act on the group instead would reach further than was meant.
pub(super) fn check_is_group(named: GroupId) -> Result<(), Error> {
    match named.is_channel() {
        true => Err(Error::Invalid(format!(
            "{named} is the id of a private channel's log, and this is done to a whole group; give the \
             group's id or name if you mean that, and use the channel's role to change who is in the channel"
        ))),
        false => Ok(()),
    }
}
