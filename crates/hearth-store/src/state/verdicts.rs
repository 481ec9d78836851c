//! Verdicts on disk.

use hearth_core::rules::{Decided, Made};
use hearth_core::{EditId, PostAt, Reason, Rejection};

use super::keys::GroupKeys;
use crate::Error;
use crate::codec::{Put, Take};
use crate::tables::{Batch, Snapshot, Table};

pub(super) fn find(
    rows: &dyn Snapshot,
    keys: GroupKeys,
    id: &EditId,
) -> Result<Option<Decided>, Error> {
    let row = rows.get(Table::Verdicts, &keys.verdict(id))?;
    row.map(|row| take(&mut Take(&row))).transpose()
}

pub(super) fn add(
    _: &dyn Snapshot,
    keys: GroupKeys,
    sorted: &[(EditId, Decided)],
    batch: &mut Batch,
) -> Result<(), Error> {
    let mut value = Vec::new();
    for (id, decided) in sorted {
        value.clear();
        put(&mut value, decided);
        batch.put(Table::Verdicts, &keys.verdict(id), &value);
    }
    Ok(())
}

const OTHER: u8 = 0;
const POST: u8 = 1;
const REVISION: u8 = 2;
/// A rejection's kind is this plus its reason.
const REJECTED: u8 = 16;

/// Writes a verdict.
pub(super) fn put(out: &mut Vec<u8>, decided: &Decided) {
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
