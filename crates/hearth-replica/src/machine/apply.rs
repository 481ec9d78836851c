//! Applying one committed command to a shard.

use std::io;

use foldhash::HashMap;
use hearth_core::Run;
use hearth_core::rules::RULES_VERSION;
use hearth_store::state::Shard;

use super::{Applied, Command, Entries, Error};

/// Admits a command's runs in order. Bytes that are no command, or no run, change nothing, and do
/// so on every replica alike.
pub(super) fn apply(shard: &Shard, command: &[u8]) -> Result<Applied, Error> {
    let mut applied = Applied::default();
    let Some(command) = Command::decode(command) else {
        return Ok(applied);
    };
    let mut admission = command.admission;
    if admission.rules > RULES_VERSION {
        return Err(Error::Io(io::Error::other(format!(
            "the cluster uses version {} of the rules, and this program knows only {RULES_VERSION}; upgrade this node",
            admission.rules
        ))));
    }
    let mut places = HashMap::default();
    for run in command.runs() {
        let Ok(run) = Run::open(run) else {
            applied.answers.push(Vec::new());
            continue;
        };
        let place = *places.entry(run.group).or_insert_with(|| {
            applied.groups.push((run.group, Entries::default()));
            applied.groups.len() - 1
        });
        let entries = &mut applied.groups[place].1;
        applied
            .answers
            .push(shard.admit(&run, &mut admission, entries)?);
    }
    applied.groups.retain(|(_, entries)| !entries.is_empty());
    applied.strangers = command.admission.strangers - admission.strangers;
    Ok(applied)
}
