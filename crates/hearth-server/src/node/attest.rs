//! What the host says about a verdict: where the edit stands, and who can read it.

use hearth_core::rules::seal::LineageOf;
use hearth_core::rules::{Closing, ClosingAt, LastClosing, PastOf, ShutAt};
use hearth_core::wire::call::Readers;
use hearth_core::{
    Attestation, Attested, Closings, Effect, Entry, FORMAT_VERSION, GroupId, NamedClosing, Origin,
    Place, Seq, Signed, SigningKey,
};
use hearth_replica::machine::GroupReader;
use hearth_store::Error;

/// The newest closings, which go with a verdict. An author who has missed more must ask.
pub(crate) const PUSHED_CLOSINGS: usize = 4;

/// Signs for the verdicts on one author's edits.
pub(crate) fn sign(
    group: GroupId,
    footing: (u32, Option<Place>),
    edits: &[(Attested, Option<Origin>)],
    key: &SigningKey,
) -> Vec<Signed<Attestation>> {
    let all = Attestation::all_of(group, footing, edits);
    all.iter().map(|it| Signed::new(it, key)).collect()
}

/// Where an entry's edit was first saved, if it is ranked. Posts and reactions cost no look-up.
pub(crate) fn origin(group: &GroupReader, entry: &Entry) -> Result<Option<Origin>, Error> {
    if entry.section().is_none()
        && !matches!(entry.effect, Effect::Retract { .. })
        && let Some(past) = group.memo(&PastOf(entry.id))?
    {
        return Ok(Some(
            past.origin(&group.memo(&LineageOf)?.unwrap_or_default()),
        ));
    }
    Ok(None)
}

/// The base of the attestations that are made of a group now.
pub(crate) fn base(group: &GroupReader, epoch: u32) -> Result<Option<Place>, Error> {
    if epoch <= 1 {
        return Ok(None);
    }
    let head = group.head()?;
    Ok(group.memo(&LineageOf)?.and_then(|it| it.base(epoch, head)))
}

/// What each of the closings that `readers` lists shuts, where the rules noted that.
pub(crate) fn named(group: &GroupReader, readers: &Readers) -> Result<Vec<NamedClosing>, Error> {
    let mut named = Vec::new();
    for &Closing { id, seq } in &readers.closings {
        named.extend(
            group
                .memo(&ShutAt(seq))?
                .map(|closes| NamedClosing { id, closes }),
        );
    }
    Ok(named)
}

/// Adds the host's word on the closings that are `named`.
pub(crate) fn vouch(
    readers: Readers,
    named: &[NamedClosing],
    (group, epoch): (GroupId, u32),
    key: &SigningKey,
) -> Readers {
    let word = |closings: &[NamedClosing]| Closings {
        v: FORMAT_VERSION,
        group,
        epoch,
        closings: closings.to_vec(),
    };
    let each = named.chunks(Closings::MOST);
    let words = each.map(|it| Signed::new(&word(it), key)).collect();
    Readers { words, ..readers }
}

/// Who can read a group now, with up to `limit` of its closings after the entry `after`.
pub(crate) fn readers(group: &GroupReader, after: Seq, limit: usize) -> Result<Readers, Error> {
    let (seq, public) = group.is_public()?;
    let last = match public {
        true => None,
        false => group.memo(&LastClosing)?,
    };
    let (closings, before) = closings(group, last, after, limit)?;
    Ok(Readers {
        seq,
        public,
        closings,
        before,
        words: Vec::new(),
    })
}

/// Up to `limit` closings after `after`, back from the one at `next`, and the one before those.
pub(crate) fn closings(
    group: &GroupReader,
    mut next: Option<Seq>,
    after: Seq,
    limit: usize,
) -> Result<(Vec<Closing>, Seq), Error> {
    let mut closings = Vec::new();
    while let Some(seq) = next.take_if(|seq| *seq > after && closings.len() < limit)
        && let Some((id, before)) = group.memo(&ClosingAt(seq))?
    {
        closings.push(Closing { id, seq });
        next = before;
    }
    closings.reverse();
    Ok((closings, next.unwrap_or(0)))
}
