//! Applying one committed command to a shard.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use hearth_core::rules::RULES_VERSION;
use hearth_core::{Answer, GroupId, Run, Seq};
use hearth_store::state::{Ahead, Shard, Spending};

use super::{Applied, Command, Entries, Error};

/// Takes cold posts to [read](Ahead::read) on another thread, if one is free.
pub type Helper<'a> = &'a dyn Fn(&Arc<Ahead>);

/// Is called between a command's runs, with no lock held. It may do other shards' tasks.
pub type Pause<'a> = &'a mut dyn FnMut();

/// A command pauses after this many edits, which take well under a millisecond.
const PAUSE_EDITS: usize = 32;
/// With a helper, this many runs are opened at a time.
const AHEAD_RUNS: usize = 1024;

/// Admits a command's runs in order. Bytes that are no command, or no run, change nothing, and do
/// so on every replica alike.
#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
pub(super) fn apply(
    shard: &Arc<Shard>,
    bytes: &Bytes,
    helper: Option<Helper>,
    pause: Pause,
) -> Result<Applied, Error> {
    let mut applied = Applied::default();
    let Some(command) = Command::decode(bytes) else {
        return Ok(applied);
    };
    applied.live = command.live;
    let mut admission = command.admission;
    if admission.rules > RULES_VERSION {
        return Err(Error::Io(io::Error::other(format!(
            "the cluster uses version {} of the rules, and this program knows only {RULES_VERSION}; upgrade this node",
            admission.rules
        ))));
    }
    // Copies are mended at different times, but must take a group up at the same place to go on agreeing.
    if command.runs().next().is_none() {
        applied.groups = shard.take_up_mended()?;
    }
    let mut places = HashMap::from_iter(applied.groups.iter().map(|it| it.0).zip(0..));
    let mut unpaused_edits = 0;
    let open = |run| Run::open_admitted_shared(&bytes.slice_ref(run));
    let (mut runs, mut opened) = (command.runs().map(open), Vec::new());
    let (mut encoded, mut spending) = (command.runs(), Spending::default());
    loop {
        opened.extend(runs.by_ref().take(helper.map_or(1, |_| AHEAD_RUNS)));
        if opened.is_empty() {
            break;
        }
        let ahead = helper.map(|helper| {
            let ahead = Arc::new(Ahead::new(shard, opened.iter().flatten()));
            helper(&ahead);
            ahead
        });
        let mut turn = 0;
        for (run, bytes) in opened.drain(..).zip(&mut encoded) {
            let Ok(run) = run else {
                applied.answers.push(Vec::new());
                continue;
            };
            if unpaused_edits >= PAUSE_EDITS {
                pause();
                unpaused_edits = 0;
            }
            unpaused_edits += run.edits.len();
            if let Some(ahead) = &ahead {
                ahead.deliver(turn);
                turn += 1;
            }
            let place = place_of(run.group, &mut places, &mut applied);
            let entries = &mut applied.groups[place].1;
            let answers =
                shard.admit_or_hold((bytes, &run), (&mut admission, &mut spending), entries)?;
            let first = entries.entries().first().map_or(Seq::MAX, |it| it.seq);
            (applied.earlier).extend(answers.iter().filter_map(|answer| match *answer {
                Answer::Saved(seq) if seq < first => Some((run.group, seq)),
                _ => None,
            }));
            for (log, more) in entries.take_beside() {
                let place = place_of(log, &mut places, &mut applied);
                applied.groups[place].1.append(more);
            }
            applied.answers.push(answers);
        }
    }
    applied.groups.retain(|(_, entries)| !entries.is_empty());
    applied.strangers = command.admission.strangers - admission.strangers + spending.by_groups();
    Ok(applied)
}

/// Where a group's new entries are among those of a command.
fn place_of(group: GroupId, places: &mut HashMap<GroupId, usize>, applied: &mut Applied) -> usize {
    *places.entry(group).or_insert_with(|| {
        applied.groups.push((group, Entries::default()));
        applied.groups.len() - 1
    })
}

/// Adds all that anyone could be told of a command to the shard's sum of results.
#[expect(clippy::expect_used, reason = "answers encode")]
pub(super) fn sum_up(shard: &Shard, applied: &Applied) {
    let answers = postcard::to_stdvec(&applied.answers).expect("answers encode");
    shard.add_results(applied.groups.iter().map(|it| &it.1), &answers);
}
