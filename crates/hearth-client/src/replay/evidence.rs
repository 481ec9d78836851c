//! Finding the signed edit behind each entry.

use foldhash::{HashMap, HashSet};
use hearth_core::format::run::verify_device;
use hearth_core::{Blob, Claim, Edit, EditId, Entry, GroupId, Invalid, OpenRun, Precedent, Run};
use parking_lot::RwLock;
use rayon::prelude::*;

use super::{Failure, Part, stubs};

/// Runs whose signatures are checked together.
const BATCH_RUNS: usize = 256;

/// The grants that have been found to hold. A device's is the same in all its runs.
pub(super) type Grants = RwLock<HashSet<Claim>>;

/// For each entry but the host's, its edit as a run of its own. The signature on that run is the
/// whole run's, and has been checked.
pub(super) fn signed_edits(
    group: GroupId,
    entries: &[Entry],
    part: &Part,
    grants: &Grants,
) -> Result<Vec<Option<OpenRun>>, Failure> {
    let batches = part.evidence.par_chunks(BATCH_RUNS);
    let runs: Vec<_> = batches.flat_map_iter(|it| open(it, grants)).collect();
    let mut by_id = HashMap::<EditId, _>::default();
    for (run, genuine) in runs.iter().filter(|(run, _)| run.group == group) {
        for (id, edit) in &run.edits {
            if genuine.is_ok() || !by_id.contains_key(id) {
                by_id.insert(*id, (&run.run, edit, genuine));
            }
        }
    }
    let precedents = part.precedents.iter().map(|it| (it.id, &it.precedent));
    let precedents: HashMap<_, _> = precedents.collect();
    let signed_edit = |entry: &Entry| {
        let unsigned = || Failure::at(entry.seq, "no signed edit stands behind it");
        let &(run, edit, genuine) = by_id.get(&entry.id).ok_or_else(unsigned)?;
        (genuine.as_ref()).map_err(|invalid| Failure::at(entry.seq, invalid))?;
        // `after` may name a rejected edit, of which the log has no trace. So nothing waits for it.
        let unchained_from = edit.after;
        let edit = Edit {
            after: None,
            ..edit.clone()
        };
        Ok(OpenRun {
            group,
            run: Run {
                edits: Vec::new(),
                ..*run
            },
            edits: vec![(entry.id, edit)],
            precedent: precedents.get(&entry.id).map(|&precedent| Precedent {
                is_barred: entry.is_void(),
                ..precedent.clone()
            }),
            picked: None,
            is_revoked: false,
            is_epochless: false,
            unchained_from,
            conditions: Default::default(),
        })
    };
    let of_entry = |entry: &Entry| (!entry.is_hosts()).then(|| signed_edit(entry)).transpose();
    entries.iter().map(of_entry).collect()
}

/// The runs that can be read, each with whether it is genuine.
fn open(batch: &[Blob], grants: &Grants) -> Vec<(OpenRun, Result<(), Invalid>)> {
    let runs: Vec<_> = batch.iter().flat_map(stubs::open).collect();
    let claimed: Result<Vec<_>, _> = runs.iter().map(|(run, _)| run.grant()).collect();
    let all_hold = claimed.is_ok_and(|claimed| {
        let mut new: HashSet<_> = claimed.into_iter().flatten().collect();
        let known = grants.read();
        new.retain(|grant| !known.contains(grant));
        drop(known);
        let claims: Vec<_> = runs.iter().flat_map(|(_, claims)| claims.clone()).collect();
        let all_hold = Claim::all_hold(claims.iter().chain(&new), rand::random());
        if all_hold && !new.is_empty() {
            grants.write().extend(new);
        }
        all_hold
    });
    let judged = runs.into_iter().map(|(run, claims)| {
        let verify = || verify_device(run.grant()?, claims.into_iter());
        let genuine = if all_hold { Ok(()) } else { verify() };
        (run, genuine)
    });
    judged.collect()
}
