//! Looking for a copy that `resend` made under release 0.2.0 or earlier, on a device that has not synced since.
//!
//! Such a copy does not name its first sending, so the host would save it beside a new one. Only an
//! [inherited](resends::is_inherited) edit can have one, since no server syncs with so old a release any more.

use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetOwnPosts;
use hearth_core::{Nonce, Verdict};

use super::Writes;
use crate::Error;
use crate::members::Member;
use crate::store::edits::{Fate, Stored};
use crate::store::{members, resends};
use crate::views::OwnEdit;

impl Writes {
    /// Refuses a failed edit that may have such a copy, unless the host confirms that it has saved none.
    pub(super) async fn check_no_old_copy(
        &self,
        member: &Member,
        failed: Stored,
    ) -> Result<(), Error> {
        let (did, group, this) = (member.did, failed.group, member.device.key.public());
        let sendings = self.db.read(move |db| {
            let sendings = resends::sendings(db, failed)?;
            let has_others = members::devices(db, &did)?.iter().any(|it| it.key != this);
            let is_old = |first: &Stored| resends::is_inherited(db, first.id());
            let may_have = sendings.first().map_or(Ok(false), is_old)?
                && !sendings.iter().any(Stored::stands)
                && (has_others || sendings.iter().any(|it| it.key != this));
            Ok(if may_have { sendings } else { Vec::new() })
        });
        let sendings = sendings.await?;
        let Some(first) = sendings.first() else {
            return Ok(());
        };
        // A copy of a copy that is unknown here still pins the same record.
        let content = first.edit.action.content();
        let is_copy = |it: &&OwnEdit| {
            (sendings.iter()).any(|of| it.edit.nonce == Nonce::of_copies(of.id()))
                || content.is_some() && it.edit.action.content() == content
        };
        let mut cursor = match first.fate {
            Fate::Decided(Verdict::Rejected(why)) => why.cause.unwrap_or(0),
            Fate::Decided(Verdict::Saved(_)) | Fate::Pending | Fate::Refused(_) => 0,
        };
        loop {
            let request = GetOwnPosts::after(group, cursor);
            let (list, edits) = match self.views.own_edits(member, request).await {
                Ok(found) => found,
                // The member has no entry there.
                Err(problem) if problem.error == ProblemCode::NotFound => return Ok(()),
                Err(_) => {
                    return Err(Error::Unavailable(
                        "another of your devices may have sent this again under an earlier release, and only the \
                         host can rule that out; try again when it is in reach"
                            .into(),
                    ));
                }
            };
            if let Some(copy) = edits.iter().find(is_copy) {
                return Err(Error::Invalid(format!(
                    "this edit was sent again already, on another of your devices, and is saved as {}",
                    copy.draft.id
                )));
            }
            if !list.more {
                return Ok(());
            }
            cursor = list.last;
        }
    }
}
