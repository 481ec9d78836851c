//! Holding what a host once signed against the log that it has now.

use std::sync::LazyLock;

use hearth_core::log::seen::Statement;
use hearth_core::proof::LogTree;
use hearth_core::rules::Decided;
use hearth_core::{Attestation, Frame, FrameHeader, Hash, Seq, Verdict};
use hearth_replica::machine::{Entries, GroupReader};
use hearth_store::Error;

use super::milestones::Milestones;

/// Whether `group`'s log reaches as far as `statement`, and agrees with it. This may read the disk.
pub(super) fn is_borne_out(group: &GroupReader, statement: &Statement) -> Result<bool, Error> {
    if group.head()? < statement.reach().2 {
        return Ok(false);
    }
    match statement {
        Statement::Frame(header) => has_frame(group, header),
        Statement::View(view) => has_root(group, view.seq, view.log_root),
        Statement::Checkpoint(it) => has_root(group, it.seq, it.log_root),
        Statement::Attestation(attestation) => has_verdicts(group, attestation),
    }
}

/// Whether comparing takes so much reading that a signature had better be checked first.
pub(super) fn is_dear(statement: &Statement) -> bool {
    match statement {
        Statement::Frame(header) => header.last.saturating_sub(header.first) > 64,
        _ => true,
    }
}

fn has_frame(group: &GroupReader, header: &FrameHeader) -> Result<bool, Error> {
    let after = header.first.saturating_sub(1);
    let parts = read(group, after, header.last)?;
    let entries = parts.iter().flat_map(Entries::outgoing);
    Ok(Frame::hashes_of(entries) == header.sections)
}

/// The root at `seq` follows from the subtrees that the head shares with it, and the entries since.
pub(crate) fn has_root(group: &GroupReader, seq: Seq, root: Hash) -> Result<bool, Error> {
    static MILESTONES: LazyLock<Milestones> = LazyLock::new(Milestones::new);
    let head = group.view(&[], &[])?.log;
    let leaves = |after| {
        let (_, entries) = group.log(after, (seq - after) as usize)?;
        let leaves = entries.iter().map(|(_, bytes)| LogTree::leaf(bytes));
        Ok(leaves.collect())
    };
    MILESTONES.has_root(&head, seq, root, leaves)
}

fn has_verdicts(group: &GroupReader, attestation: &Attestation) -> Result<bool, Error> {
    let ids = Vec::from_iter(attestation.edits.iter().map(|edit| edit.id));
    let mut pairs = attestation.edits.iter().zip(group.decided(&ids)?.1);
    Ok(pairs.all(|(edit, decided)| match edit.verdict {
        Verdict::Saved(then) => matches!(decided, Some(Decided::Saved { seq, .. }) if seq == then),
        Verdict::Rejected(_) => true,
    }))
}

/// The entries after `after` up to `last`.
fn read(group: &GroupReader, mut after: Seq, last: Seq) -> Result<Vec<Entries>, Error> {
    let mut parts = Vec::new();
    while after < last {
        let (_, entries) = group.log(after, (last - after) as usize)?;
        let Some(newest) = entries.entries().last() else {
            break;
        };
        after = newest.seq;
        parts.push(entries);
    }
    Ok(parts)
}
