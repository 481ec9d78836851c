//! Finding each shard's copy among the files, at the start.
//!
//! A file is removed only if it is known to hold nothing that is needed. A copy that cannot be
//! opened stays where it is, since what it lacks may come back, until another takes its place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::folder::{self, Name};
use super::keys::SpaceNo;
use super::shard::Shard;
use super::space::{Commons, Space};
use crate::{Error, ShardId};

/// Opens the newest space of each shard that has a log. `names` are in the order of their spaces.
pub(super) fn recover(
    commons: &Arc<Commons>,
    names: &[Name],
) -> Result<BTreeMap<ShardId, Shard>, Error> {
    let disk = &*commons.disk;
    let space_of = |name: &Name| Some((name.shard, name.space()?));
    let logs = names.iter().filter(|name| name.kind() == folder::LOG);
    let newest: BTreeMap<_, _> = logs.filter_map(space_of).collect();
    let mut shards = BTreeMap::new();
    for (&id, &number) in &newest {
        let space = Space::new(id, number, commons);
        match space.recover(&folder::log(id, number), names) {
            Ok(head) => drop(shards.insert(id, Shard::new(space, head))),
            Err(Error::Damaged(why)) => complain(id, why),
            Err(error) => return Err(error),
        }
    }

    let kept = names.iter().filter(|name| name.kind() != folder::DAMAGED);
    let spaces: BTreeSet<_> = kept.filter_map(space_of).collect();
    for (id, number) in spaces {
        if newest.get(&id) == Some(&number) {
            continue;
        }
        let flushed = shards.get(&id).map_or(0, |shard| shard.head().index);
        match doubt(names, (id, number), flushed) {
            Some(why) if flushed == 0 => complain(id, why),
            Some(_) => folder::set_aside(disk, id, |space| space == number)?,
            None => folder::erase(disk, &[(id, number)])?,
        }
    }
    Ok(shards)
}

/// Why a space that is not in use may be needed, if its shard is otherwise held up to `flushed`.
fn doubt(names: &[Name], (id, number): (ShardId, SpaceNo), flushed: u64) -> Option<&'static str> {
    let files = || names.iter().filter(|name| name.is_in(id, number));
    let has = |kind| files().any(|name| name.kind() == kind);
    let is_ahead = files().filter_map(Name::span).any(|it| it.index > flushed);
    // A snapshot's layers get their names before its log does.
    let is_importing = |name: &Name| name.text == folder::part(id, None, Default::default());
    let is_aside = |name: &Name| {
        (name.shard, name.space(), name.kind()) == (id, Some(number), folder::DAMAGED)
    };
    if names.iter().any(is_aside) {
        Some("it was being set aside")
    } else if has(folder::ERASED) || !is_ahead {
        None
    } else if has(folder::LOG) {
        Some("a second copy of the shard is in its way")
    } else {
        (!names.iter().any(is_importing)).then_some("the log's file is missing")
    }
}

fn complain(shard: ShardId, why: &str) {
    tracing::error!(%shard, why, "a shard's files cannot be opened; they stay until a leader's copy replaces them");
}
