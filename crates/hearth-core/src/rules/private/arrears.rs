//! What a private log still lacks of its group's members.
//!
//! An edit that names one member is followed at once, by at most four entries in each private log. But a new log needs
//! rows for all the holders of its role, and a role that gains or loses `hide` moves them all in the log of reports. Those
//! entries are owed, and so are the roles of newcomers once a run has given [`STEP_ROWS`]. The run takes the first step
//! of the work, and the shard's leader proposes a [`nudge`] for each further one.
//!
//! Safety: a row that comes late only keeps its member waiting, and they are brought level before any run of theirs. A
//! log that owes removals takes no text, so nobody can be given one that was saved after their access ended. Its roles'
//! permissions are level at once, and a node asks the group about each reader.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::format::admitted;
use crate::rules::{Ledger, Memo};
use crate::{
    Action, Blob, Device, Edit, EditId, GroupId, MemberNo, Nonce, OpenRun, RoleNo, SecretKey,
    Within, limits,
};

/// About how many entries one step makes, or rows it reads for nothing.
pub const STEP_ROWS: usize = 512;

/// What one private log is owed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrears {
    /// Which of its group's logs it is.
    pub(super) channel: EditId,
    /// The members of the group whose rows there may be behind.
    pub(super) members: Range<MemberNo>,
    /// The roles whose holders among those read it no longer.
    pub(super) former: Vec<RoleNo>,
}

/// Names a group's arrears, in the order in which they are made up.
#[derive(Serialize)]
pub struct AllArrears;

impl Memo for AllArrears {
    const KIND: &str = "arrears";
    type Value = Vec<Arrears>;
}

impl Arrears {
    /// Whether these are of that log.
    pub fn are_of(&self, within: Within) -> bool {
        self.channel == within.channel
    }

    /// Whether the log may have an active row for someone who no longer reads it.
    pub fn has_removals(&self) -> bool {
        !self.former.is_empty()
    }

    pub(super) fn add(&mut self, more: &Self) {
        let (ours, theirs) = (&self.members, &more.members);
        self.members = ours.start.min(theirs.start)..ours.end.max(theirs.end);
        self.former.extend(&more.former);
        self.former.sort_unstable();
        self.former.dedup();
    }
}

/// What a `group` owes the private log `within` it.
pub fn of<L: Ledger>(group: &mut L, within: Within) -> Result<Option<Arrears>, L::Error> {
    let all = AllArrears.get(group)?.unwrap_or_default();
    Ok(all.into_iter().find(|it| it.are_of(within)))
}

/// Whether a `group` owes anything.
pub fn has_any<L: Ledger>(group: &mut L) -> Result<bool, L::Error> {
    Ok(AllArrears.get(group)?.is_some_and(|it| !it.is_empty()))
}

/// Adds to what a `group` owes. Removals go first, and then the newest, so that a small channel waits for no large one.
pub fn add<L: Ledger>(group: &mut L, more: Vec<Arrears>) -> Result<(), L::Error> {
    let mut all = AllArrears.get(group)?.unwrap_or_default();
    for new in more {
        match all.iter_mut().find(|it| it.channel == new.channel) {
            Some(old) => old.add(&new),
            None => all.insert(0, new),
        }
    }
    all.sort_by_key(|it| !it.has_removals());
    AllArrears.put(group, &all);
    Ok(())
}

/// The run that has a group take one step. None of its edits is picked, so it decides nothing and leaves no trace.
#[expect(clippy::expect_used, reason = "a leaving is well formed")]
pub fn nudge(group: GroupId) -> Blob {
    let nobody = Device::root(SecretKey::from_seed(&[0; 32]));
    let edit = Edit {
        // An early date would bear out a slow clock, and set the shard's time back.
        created_us: limits::TIME_MAX,
        nonce: Nonce([0; 8]),
        after: None,
        action: Action::Leave {},
    };
    let draft = nobody.draft(Some(group), &edit);
    let draft = draft.expect("a leaving is well formed");
    admitted::pick(&nobody.seal(Some(group), [draft].iter()), None, &[])
}

/// Whether a run is one. No sender can have one proposed, since a witness must pick an edit.
pub fn is_nudge(run: &OpenRun) -> bool {
    run.picked.as_ref().is_some_and(Vec::is_empty)
}
