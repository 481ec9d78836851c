//! A verdict's row.

use hearth_core::rules::{Decided, Made};
use hearth_core::{PostAt, Reason, Rejection};

use crate::Error;
use crate::codec::{Put, Take};

const OTHER: u8 = 0;
const POST: u8 = 1;
const REVISION: u8 = 2;
/// A rejection's kind is this plus its reason.
const REJECTED: u8 = 16;

#[inline]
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

pub(super) fn take(row: &[u8]) -> Result<Decided, Error> {
    let bytes = &mut Take(row);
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
