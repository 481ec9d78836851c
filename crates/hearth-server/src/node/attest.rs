//! What the host says about a verdict: where the edit stands, and who can read it.

use hearth_core::page::Readership;
use hearth_core::rules::private::dismissals::{DismissalAt, LastDismissal};
use hearth_core::rules::seal::LineageOf;
use hearth_core::rules::{Closing, ClosingAt, LastClosing, PastOf, ShutAt};
use hearth_core::wire::call::Readers;
use hearth_core::{
    Attestation, Attested, Closings, EditId, Effect, Entry, FORMAT_VERSION, GroupId, NamedClosing,
    Origin, PageKey, Place, Seq, Signed, SigningKey,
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

/// Where an entry's edit was first saved, if it is ranked and the host knows. Posts and reactions cost no look-up.
pub(crate) fn origin(group: &GroupReader, entry: &Entry) -> Result<Option<Origin>, Error> {
    if entry.section().is_none()
        && !matches!(entry.effect, Effect::Retract { .. })
        && let Some(past) = group.memo(&PastOf(entry.id))?
        && past.is_attestable()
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

/// Where the closings of a log are chained.
pub(crate) enum Chain<'a> {
    Own(&'a GroupReader),
    /// A private log's are those of its readership in its group. They are numbered on from the last in its own chain,
    /// which earlier releases listed, since a client asks only for those after the last that it has.
    Dismissals(GroupReader, Readership, Seq),
}

impl<'a> Chain<'a> {
    fn of(log: &'a GroupReader) -> Result<Self, Error> {
        if let Some((within, group)) = log.enclosing()?
            && let (_, pages) = group.pages(&[PageKey::Core])?
            && let Some(readers) = pages.first().and_then(|it| it.core()?.readership(within))
        {
            let base = log.memo(&LastClosing)?.unwrap_or(0);
            return Ok(Self::Dismissals(group, readers, base));
        }
        Ok(Self::Own(log))
    }

    fn last(&self) -> Result<Option<Seq>, Error> {
        match *self {
            Self::Own(log) => log.memo(&LastClosing),
            Self::Dismissals(ref group, readers, base) => {
                Ok(group.memo(&LastDismissal(readers))?.map(|it| base + it))
            }
        }
    }

    /// The edit of the closing with this number, and the number of the one before it.
    fn link(&self, seq: Seq) -> Result<Option<(EditId, Option<Seq>)>, Error> {
        match *self {
            Self::Own(log) => log.memo(&ClosingAt(seq)),
            Self::Dismissals(ref group, readers, base) => {
                let link = group.memo(&DismissalAt(readers, seq.saturating_sub(base)))?;
                Ok(link.map(|(it, before)| (it.id, before.map(|it| base + it))))
            }
        }
    }

    /// What each of the closings that `readers` lists shuts, where the rules noted that.
    fn named(&self, readers: &Readers) -> Result<Vec<NamedClosing>, Error> {
        let mut named = Vec::new();
        for &Closing { id, seq } in &readers.closings {
            let closes = match *self {
                Self::Own(log) => log.memo(&ShutAt(seq))?,
                Self::Dismissals(ref group, readers, base) => {
                    let link = group.memo(&DismissalAt(readers, seq.saturating_sub(base)))?;
                    link.filter(|it| it.0.id == id).map(|it| it.0.closes)
                }
            };
            named.extend(closes.map(|closes| NamedClosing { id, closes }));
        }
        Ok(named)
    }
}

/// What each of the closings that `readers` lists of a log shuts.
pub(crate) fn named(log: &GroupReader, readers: &Readers) -> Result<Vec<NamedClosing>, Error> {
    match readers.closings.is_empty() {
        true => Ok(Vec::new()),
        false => Chain::of(log)?.named(readers),
    }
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
    let chain = Chain::of(group)?;
    let last = match public {
        true => None,
        false => chain.last()?,
    };
    let (closings, before) = closings(&chain, last, after, limit)?;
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
    chain: &Chain,
    mut next: Option<Seq>,
    after: Seq,
    limit: usize,
) -> Result<(Vec<Closing>, Seq), Error> {
    let mut closings = Vec::new();
    while let Some(seq) = next.take_if(|seq| *seq > after && closings.len() < limit)
        && let Some((id, before)) = chain.link(seq)?
    {
        closings.push(Closing { id, seq });
        next = before;
    }
    closings.reverse();
    Ok((closings, next.unwrap_or(0)))
}
