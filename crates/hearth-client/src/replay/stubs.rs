//! Leaving out of an export the edits that are not in the log.
//!
//! A run may hold rejected edits beside saved ones, with any words in them. Its signature covers only ids, so
//! an export keeps a *stub* of each: its id as a CBOR byte string. An edit is a map, so the two cannot be confused.

use foldhash::HashSet;
use hearth_core::format::run::run_message;
use hearth_core::{Blob, Claim, EditId, Invalid, OpenRun, Run};

use super::Part;

/// The CBOR header of a byte string that is as long as an id.
const HEADER: [u8; 2] = [0x58, size_of::<EditId>() as u8];

/// Puts a stub in the place of each edit that stands behind none of a part's entries.
pub(super) fn strip(part: &mut Part) -> Result<(), Invalid> {
    let entries = part.frame.entries(&part.frame.header.unverified()?, None)?;
    let saved = HashSet::from_iter(entries.iter().map(|it| it.entry.id));
    for bytes in &mut part.evidence {
        let OpenRun { mut run, edits, .. } = Run::open(bytes)?;
        if edits.iter().all(|(id, _)| saved.contains(id)) {
            continue;
        }
        for (edit, (id, _)) in run.edits.iter_mut().zip(edits) {
            if !saved.contains(&id) {
                *edit = [&HEADER[..], &id.0].concat().into();
            }
        }
        *bytes = Blob::of(&run);
    }
    Ok(())
}

/// Opens a run's whole edits. Gives them with the signatures that must hold beside its grant.
pub(super) fn open(bytes: &Blob) -> Result<(OpenRun, Vec<Claim>), Invalid> {
    let stub = |edit: &Blob| Some(EditId(edit.strip_prefix(&HEADER)?.try_into().ok()?));
    let mut run = Run::decode(&bytes.0)?;
    let stubs = Vec::from_iter(run.edits.iter().map(stub));
    run.edits.retain(|edit| stub(edit).is_none());
    let open = match run.edits.len() == stubs.len() {
        true => Run::open_shared(&bytes.0)?,
        false => Run::open_shared(&Blob::of(&run).0)?,
    };
    let mut whole = open.edits.iter().map(|(id, _)| *id);
    let ids = Vec::from_iter(stubs.iter().filter_map(|it| it.or_else(|| whole.next())));
    let own = Claim {
        key: run.key,
        message: run_message(ids.iter()),
        sig: run.sig,
    };
    let claims = open.enclosed_claims().chain([own]).collect();
    Ok((open, claims))
}
