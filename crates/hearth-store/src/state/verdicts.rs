//! Verdicts on disk, a few dozen to a row.
//!
//! A row costs far more than its bytes, so a group's verdicts are sorted by id and cut into
//! *leaves*. A leaf's key is the highest id that belongs in it, and the last leaf's is the highest
//! id there is. Ids begin with their time, so nearly all new verdicts fall into a few leaves.

use std::ops::ControlFlow;

use hearth_core::rules::{Decided, Made};
use hearth_core::{EditId, PostAt, Reason, Rejection};

use super::stored::Stored;
use crate::Error;
use crate::codec::{Put, Take};
use crate::log::record::{put_id, take_id};
use crate::tables::{Batch, Table};

/// A leaf that reaches twice this many verdicts is split.
const LEAF_VERDICTS: usize = 32;
const HIGHEST: EditId = EditId([0xff; 28]);

/// How far past an id's time its leaf's key is likely to lie, going by the last leaf that was read.
///
/// A scan opens every file that its range touches. One that ends soon after an old id skips all the
/// newer files. A wrong guess costs a second scan, and changes no answer.
#[derive(Clone, Copy, Default)]
pub(super) struct Reach {
    span_us: Option<u64>,
}

/// The verdict on an edit.
pub(super) fn find(
    stored: &Stored,
    id: &EditId,
    reach: &mut Reach,
) -> Result<Option<Decided>, Error> {
    let near = reach.span_us.map(|span_us| {
        let mut end = HIGHEST;
        let end_us = id.created_us().saturating_add(span_us.saturating_mul(16));
        end.0[..8].copy_from_slice(&end_us.to_be_bytes());
        stored.keys.verdict(&end)
    });
    let from = stored.keys.verdict(id);
    for to in near.into_iter().chain([stored.keys.end()]) {
        let mut found = None;
        let mut visit = |_: &[u8], leaf: &[u8]| {
            found = Some(search(leaf, id, reach));
            ControlFlow::Break(())
        };
        stored.rows.scan(Table::Verdicts, &from, &to, &mut visit)?;
        if let Some(found) = found {
            return found;
        }
    }
    Ok(None)
}

fn search(leaf: &[u8], id: &EditId, reach: &mut Reach) -> Result<Option<Decided>, Error> {
    let (mut found, mut first_us) = (None, None);
    read(leaf, |other, decided| {
        let time_us = other.created_us();
        reach.span_us = time_us.checked_sub(*first_us.get_or_insert(time_us));
        if other == *id {
            found = Some(decided);
        }
    })?;
    Ok(found)
}

/// Writes the leaves that change when `sorted`, which are new, are added.
pub(super) fn add(
    stored: &Stored,
    sorted: &[(EditId, Decided)],
    batch: &mut Batch,
) -> Result<(), Error> {
    let (mut all, mut bytes) = (Vec::new(), Vec::with_capacity(4096));
    let mut merge = |key: &[u8], leaf: &[u8], new: &[(EditId, Decided)]| {
        let mut new = new.iter().copied().peekable();
        all.clear();
        read(leaf, |id, decided| {
            all.extend(std::iter::from_fn(|| {
                new.next_if(|new| order(&new.0) < order(&id))
            }));
            all.push((id, decided));
        })?;
        all.extend(new);
        let mut rest = &all[..];
        while rest.len() >= 2 * LEAF_VERDICTS {
            let leaf;
            (leaf, rest) = rest.split_at(LEAF_VERDICTS);
            let key = stored.keys.verdict(&leaf[LEAF_VERDICTS - 1].0);
            batch.put(Table::Verdicts, &key, write(&mut bytes, leaf));
        }
        batch.put(Table::Verdicts, key, write(&mut bytes, rest));
        Ok(())
    };
    let key_of = |(id, _): &(EditId, Decided)| stored.keys.verdict(id);
    match stored.covering(Table::Verdicts, sorted, key_of, &mut merge)? {
        [] => Ok(()),
        // Only a group with no verdicts has no last leaf.
        first => merge(&stored.keys.verdict(&HIGHEST), &[], first),
    }
}

/// Sorts as the id's bytes do, but is quicker to compare.
pub(super) fn order(id: &EditId) -> (u64, EditId) {
    (id.created_us(), *id)
}

/// Encodes verdicts in `out`, in place of what it held.
pub(super) fn write<'a>(out: &'a mut Vec<u8>, verdicts: &[(EditId, Decided)]) -> &'a [u8] {
    out.clear();
    let mut previous_us = 0;
    for (id, decided) in verdicts {
        put_id(
            out,
            std::mem::replace(&mut previous_us, id.created_us()),
            id,
        );
        put(out, decided);
    }
    out
}

#[inline]
fn read(leaf: &[u8], mut visit: impl FnMut(EditId, Decided)) -> Result<(), Error> {
    let (mut bytes, mut previous_us) = (Take(leaf), 0);
    while !bytes.is_empty() {
        let id = take_id(&mut bytes, previous_us)?;
        previous_us = id.created_us();
        visit(id, take(&mut bytes)?);
    }
    Ok(())
}

const OTHER: u8 = 0;
const POST: u8 = 1;
const REVISION: u8 = 2;
/// A rejection's kind is this plus its reason.
const REJECTED: u8 = 16;

fn put(out: &mut Vec<u8>, decided: &Decided) {
    let (kind, seq, at, owner) = match *decided {
        Decided::Saved { seq, made } => match made {
            Made::Other => (OTHER, seq, None, None),
            Made::Post(at, owner) => (POST, seq, Some(at), Some(owner)),
            Made::Revision(at) => (REVISION, seq, Some(at), None),
        },
        Decided::Rejected(Rejection { reason, cause }) => {
            (REJECTED + reason as u8, cause.unwrap_or(0), None, None)
        }
    };
    out.push(kind);
    out.put_number(seq);
    if let Some(at) = at {
        out.put_number(at.channel);
        out.put_number(at.index);
    }
    if let Some(owner) = owner {
        out.put_number(owner);
    }
}

fn take(bytes: &mut Take) -> Result<Decided, Error> {
    let (kind, seq) = (bytes.byte()?, bytes.number()?);
    let at = |bytes: &mut Take| -> Result<_, Error> {
        let (channel, index) = (bytes.number()?, bytes.number()?);
        Ok(PostAt { channel, index })
    };
    let made = match kind {
        OTHER => Made::Other,
        POST => Made::Post(at(bytes)?, bytes.number()?),
        REVISION => Made::Revision(at(bytes)?),
        _ => {
            let reason = Reason::ALL.get(usize::from(kind.wrapping_sub(REJECTED)));
            return Ok(Decided::Rejected(Rejection {
                reason: *reason.ok_or(Error::Damaged("a verdict is malformed"))?,
                cause: (seq > 0).then_some(seq),
            }));
        }
    };
    Ok(Decided::Saved { seq, made })
}
