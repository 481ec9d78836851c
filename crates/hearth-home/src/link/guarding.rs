//! What is known of the bans, removals and changes to private that later texts count on.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::rules::Exclusion;
use hearth_core::{Action, EditId};

use super::Pair;

#[derive(Default)]
pub(crate) struct Guarding {
    /// The edits that are stopped. The disk may not say so yet.
    pub(crate) stopped: BTreeSet<EditId>,
    /// The pending edits that would shut someone out, each with whether it is a resend.
    pub(crate) pending: BTreeMap<EditId, bool>,
    /// Those that have failed to.
    pub(crate) failed: BTreeSet<(Pair, EditId)>,
    /// Those of other devices, pending or failed, that no text of this one has named yet.
    pub(crate) unnamed: BTreeSet<(Pair, EditId)>,
    /// Other devices' edits that would take someone from a private log, each with whether it has failed.
    pub(crate) dismissals: BTreeMap<(Pair, EditId), bool>,
    /// For each private log, the last of those that a text has named.
    named_in_private: BTreeMap<Pair, EditId>,
    /// Those that an export has without a verdict. Its texts may come in a later request.
    pub(crate) imported: BTreeSet<EditId>,
    /// The [premises](is_premise) that are pending or lost.
    pub(crate) premises: BTreeMap<EditId, (Pair, Action)>,
}

/// Whether a later write may count on this edit: for who reads it, or for what a name means.
pub(crate) fn is_premise(action: &Action) -> bool {
    Exclusion::of(action).is_some()
        || matches!(
            action,
            Action::AssignRole { on: false, .. }
                | Action::CreateChannel { .. }
                | Action::CreatePrivateChannel { .. }
                | Action::RenameChannel { .. }
                | Action::CloseChannel { .. }
                | Action::CreateRole { .. }
                | Action::ChangeRole { .. }
        )
}

impl Guarding {
    /// The newest failure of another device's that the host does not know this one to have heard of.
    /// The next text names it, or the host would reject that text as written in ignorance.
    pub(crate) fn take_unnamed(&mut self, pair @ (log, author): Pair) -> Option<EditId> {
        if log.is_channel() {
            let is_around = |(group, did): Pair| did == author && group.contains_log(&log);
            let mut all = self.dismissals.iter();
            let (&(_, id), _) = all.rfind(|(it, has_failed)| **has_failed && is_around(it.0))?;
            return (self.named_in_private.insert(pair, id) != Some(id)).then(|| id.as_heard_of());
        }
        let all = (pair, EditId([0; 28]))..=(pair, EditId([u8::MAX; 28]));
        let failed = self.unnamed.extract_if(all, |it| self.failed.contains(it));
        failed.last().map(|(_, id)| id)
    }
}
