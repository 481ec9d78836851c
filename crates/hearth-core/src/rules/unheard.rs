//! Texts that another of the author's devices wrote behind a ban or the like, without having heard of it.
//!
//! Such a text names no [guard](super::guards), though its author counted on that edit. So the host adds the
//! guard itself, to each text that is dated between the edit's writing and the time by which its author can
//! have known of the failure. The date only ever counts against a text: a wrong clock can get it rejected, with a reason.
//!
//! A device knows once a text of its own names the edit as its `after`, or is rejected for it. The author
//! knows, on every device, once they have gone on posting from the device whose edit failed.
//!
//! Only a carrier may have heard that rejection. So whatever its date, a text is guarded too if its chain
//! leads back to an edit from before the rejection, which its device thus still took to be pending. That holds
//! even if it is sent unchained. A copy has no chain, so on such a device the first copy of each text is guarded.
//!
//! A private log goes by the failures in its group's log, and keeps its own record of who knows. A text that was saved
//! elsewhere has told its device nothing, since the failure may have let nobody in there.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::decide::{Case, Halt, Ruling};
use super::{Barred, Decided, Exclusion, Ledger, Memo, Signer, Terms, private};
use crate::{Did, Edit, EditId, OpenRun, PublicKey, Reason, Rejection};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 6;
/// The first that does so for any copy, and for a text that is sent unchained.
const COPIES_SINCE_RULES: u16 = 7;
/// How many of an author's newest failures count.
const KEPT: usize = 64;
/// How many devices are remembered to know of one. Any other has a text rejected once more.
const DEVICES: usize = 8;
/// How many of the edits that were queued in ignorance of one are remembered. A chain goes on from its newest.
const QUEUED: usize = 16;
/// Later than any edit's date.
const NEVER_US: u64 = 1 << 62;

/// Names an author's failures to shut someone out, oldest first.
#[derive(Serialize)]
struct Failures(Did);

/// The same for those that only a private log's texts answer to.
#[derive(Serialize)]
struct Dismissals(Did);

#[derive(Clone, Serialize_tuple, Deserialize_tuple)]
pub(super) struct Failure {
    id: EditId,
    /// Its own device names it as a guard where that is due.
    key: PublicKey,
    failed_us: u64,
    /// Since when its author knows of it, and since when single devices do.
    known_us: u64,
    told: Vec<(PublicKey, u64)>,
    /// The texts whose rejection told a device, and the edits that were queued behind those.
    #[serde(default)]
    queued: Vec<(PublicKey, EditId)>,
}

/// Names an author's text, a copy of which has been rejected for what it depended on.
#[derive(Serialize)]
struct Warned(Did, EditId);

impl Memo for Warned {
    const KIND: &str = "warned";
    type Value = bool;
}

/// What an edit's device had pending when it wrote that.
#[derive(Clone, Copy)]
enum Behind {
    Nothing,
    Edit(EditId),
    /// The edit is a copy of this one, and so cannot say.
    Untold(EditId),
}

impl Behind {
    #[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
    fn of(run: &OpenRun, place: usize, rules: u16) -> Self {
        let (is_new, after) = (rules >= COPIES_SINCE_RULES, run.edits[place].1.after);
        let after = after.or(run.unchained_from.filter(|_| is_new));
        match (run.first_sending(place), after) {
            (Some(first), _) if is_new => Self::Untold(first),
            (None, Some(after)) => Self::Edit(after),
            _ => Self::Nothing,
        }
    }
}

impl Failure {
    pub(super) fn id(&self) -> EditId {
        self.id
    }

    /// What a private log knows of this failure of its group's, given the record that it has `kept`.
    fn in_private_log(&self, kept: &[Self]) -> Self {
        let kept = kept.iter().find(|it| it.id == self.id);
        let mut own = kept.cloned().unwrap_or_else(|| Self {
            told: Vec::new(),
            queued: Vec::new(),
            ..*self
        });
        own.known_us = own.known_us.min(self.known_us);
        for &(key, since_us) in &self.told {
            let queued = self.queued.iter().filter(|it| it.0 == key);
            let has_heard = since_us == self.failed_us || queued.clone().next().is_some();
            if has_heard && own.told.iter().all(|it| it.0 != key) {
                own.told.push((key, since_us));
                queued.for_each(|it| own.queue(key, it.1));
            }
        }
        own
    }

    fn known_us(&self, key: PublicKey) -> u64 {
        let told = self.told.iter().find(|it| it.0 == key);
        told.map_or(self.known_us, |it| it.1)
    }

    /// Whether an edit may have been queued behind one that its device had written before a rejection told it.
    fn is_ahead_of(&self, key: PublicKey, edit: &Edit, behind: Behind) -> bool {
        let unaware_us = self.id.created_us().saturating_add(1)..self.known_us(key);
        let mut its = self.queued.iter().filter(|it| it.0 == key);
        match behind {
            Behind::Nothing => false,
            Behind::Edit(after) => {
                its.any(|it| it.1 == after || unaware_us.contains(&after.created_us()))
            }
            Behind::Untold(_) => its.next().is_some() && edit.created_us < self.known_us,
        }
    }

    fn queue(&mut self, key: PublicKey, id: EditId) {
        self.queued.push((key, id));
        self.queued
            .drain(..self.queued.len().saturating_sub(QUEUED));
    }

    /// A device that has heard of one failure has heard of that key's earlier ones.
    fn is_up_to(&self, named: Option<(PublicKey, EditId)>) -> bool {
        named.is_some_and(|(key, id)| self.key == key && self.id <= id)
    }
}

impl Memo for Failures {
    const KIND: &str = "failures";
    type Value = Vec<Failure>;
}

impl Memo for Dismissals {
    const KIND: &str = "failed dismissals";
    type Value = Vec<Failure>;
}

/// An author's failures in a `group` that bear on its private logs.
pub(super) fn for_private_logs<L: Ledger>(
    group: &mut L,
    did: Did,
) -> Result<Vec<Failure>, L::Error> {
    let both = [Failures(did).get(group)?, Dismissals(did).get(group)?];
    Ok(both.into_iter().flatten().flatten().collect())
}

fn remember<L: Ledger>(
    ledger: &mut L,
    name: impl Memo<Value = Vec<Failure>>,
    failure: Failure,
) -> Result<(), L::Error> {
    let mut all = name.get(ledger)?.unwrap_or_default();
    all.push(failure);
    all.drain(..all.len().saturating_sub(KEPT));
    name.put(ledger, &all);
    Ok(())
}

/// Takes note of the rejection of the edit at `place`.
#[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
pub(super) fn note<L: Ledger>(
    ledger: &mut L,
    signer: &mut Signer,
    (run, place): (&OpenRun, usize),
    why: Rejection,
    terms: Terms,
) -> Result<(), L::Error> {
    let (&(id, ref edit), did, key) = (&run.edits[place], signer.did, signer.key);
    let failed_us = terms.now_ms.saturating_mul(1000);
    let guards_group = Exclusion::of(&edit.action).is_some();
    let guards_private_logs = terms.rules >= private::JOINED_SINCE_RULES
        && Exclusion::of_private_logs(&edit.action).is_some();
    let counts = terms.rules >= SINCE_RULES
        && (guards_group || guards_private_logs)
        && Exclusion::fails_by(why, run.first_sending(place).is_some())
        && edit.created_us < failed_us
        && signer.known.member.is_some()
        // One that returns after a loss failed long ago.
        && run.precedent.is_none();
    // A thief must not be able to go on having the member's posts rejected.
    if counts && !signer.is_revoked && ledger.tombstone(&did, &Barred::Key(key))?.is_none() {
        let failure = Failure {
            id,
            key,
            failed_us,
            known_us: NEVER_US,
            told: Vec::new(),
            queued: Vec::new(),
        };
        if !guards_group {
            return remember(ledger, Dismissals(did), failure);
        }
        remember(ledger, Failures(did), failure)?;
        // No other author's text looks them up.
        signer.known.barred.add_all(edit.created_us, NEVER_US);
    }
    Ok(())
}

/// Takes note of what the verdict on the edit at `place` shows its author to know.
#[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
pub(super) fn note_verdict<L: Ledger>(
    ledger: &mut L,
    signer: &Signer,
    (run, place): (&OpenRun, usize),
    decided: Decided,
    terms: Terms,
) -> Result<(), L::Error> {
    let (now_us, mut has_news) = (terms.now_ms.saturating_mul(1000), false);
    let (id, ref edit) = run.edits[place];
    let behind = Behind::of(run, place, terms.rules);
    let is_text = edit.action.content().is_some();
    if !is_text && !matches!(behind, Behind::Edit(_)) {
        return Ok(());
    }
    let mut all = failures_around(ledger, signer, edit, terms.rules)?;
    if let (Behind::Untold(first), Decided::Rejected(why)) = (behind, decided)
        && why.reason == Reason::DependencyRejected
        && !all.is_empty()
    {
        Warned(signer.did, first).put(ledger, &true);
    }
    let named = named_by(signer, edit, &all);
    // A text that is saved shows that no failure lets anyone in.
    let ends_chain = named.is_some() || is_text && matches!(decided, Decided::Saved { .. });
    for it in &mut all {
        if !ends_chain && it.is_ahead_of(signer.key, edit, behind) {
            it.queue(signer.key, id);
            has_news = true;
        }
        if !is_text || it.known_us(signer.key) < NEVER_US || edit.created_us <= it.id.created_us() {
            continue;
        }
        let is_own = it.key == signer.key;
        match decided {
            Decided::Saved { .. } if is_own && edit.created_us > it.failed_us => {
                it.known_us = now_us
            }
            _ if is_own => continue,
            _ if it.is_up_to(named) => it.told.push((signer.key, it.failed_us)),
            Decided::Rejected(why) if why.reason != Reason::DependencyRejected => continue,
            Decided::Rejected(_) => {
                it.told.push((signer.key, now_us));
                it.queue(signer.key, id);
            }
            // The failure no longer lets anyone in.
            Decided::Saved { .. } => it.told.push((signer.key, now_us)),
        }
        it.told.drain(..it.told.len().saturating_sub(DEVICES));
        has_news = true;
    }
    if has_news {
        Failures(signer.did).put(ledger, &all);
    }
    Ok(())
}

/// The author's failures, unless none can bear on this edit.
fn failures_around<L: Ledger>(
    ledger: &mut L,
    signer: &Signer,
    edit: &Edit,
    rules: u16,
) -> Result<Vec<Failure>, L::Error> {
    if let Some(group) = &signer.around.group {
        let kept = match group.failures.is_empty() {
            true => Vec::new(),
            false => Failures(signer.did).get(ledger)?.unwrap_or_default(),
        };
        let own = group.failures.iter().map(|it| it.in_private_log(&kept));
        return Ok(own.collect());
    }
    let may_bear = rules >= SINCE_RULES && signer.known.barred.covers(edit.created_us);
    match may_bear {
        true => Ok(Failures(signer.did).get(ledger)?.unwrap_or_default()),
        false => Ok(Vec::new()),
    }
}

/// The failure that a text was written after, with its key.
fn named_by(signer: &Signer, text: &Edit, all: &[Failure]) -> Option<(PublicKey, EditId)> {
    let name = |it: &Failure| match signer.around.group {
        Some(_) => it.id.as_heard_of(),
        None => it.id,
    };
    let named = all.iter().find(|it| Some(name(it)) == text.after)?;
    Some((named.key, named.id))
}

impl<L: Ledger> Case<'_, L> {
    /// Whether a text is a copy of `first`, and its author may have been told that a failure stopped that or an earlier copy. It is
    /// then sent on purpose, whatever its clock says. A rejection for anything else has told them of no failure.
    pub(super) fn is_sent_in_spite(&mut self, first: Option<EditId>) -> Ruling<bool, L> {
        let Some(first) = first else {
            return Ok(false);
        };
        Ok(match self.decided(&first)? {
            Some(Decided::Rejected(why)) if self.rules >= COPIES_SINCE_RULES => {
                matches!(why.reason, Reason::DependencyRejected | Reason::Abandoned)
                    || (Warned(self.signer.did, first).get(self.ledger))
                        .map_err(Halt::Storage)?
                        .is_some()
            }
            _ => true,
        })
    }

    /// Whether the text at `place` would gain a reader by the failure of another device's edit.
    #[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
    pub(super) fn is_behind_unheard_failure(
        &mut self,
        run: &OpenRun,
        place: usize,
    ) -> Ruling<bool, L> {
        let (text, behind) = (&run.edits[place].1, Behind::of(run, place, self.rules));
        let all =
            failures_around(self.ledger, self.signer, text, self.rules).map_err(Halt::Storage)?;
        let (key, named) = (self.signer.key, named_by(self.signer, text, &all));
        for it in all {
            let known_us = match it.is_up_to(named) {
                true => it.failed_us,
                false => it.known_us(key),
            };
            let is_between = it.id.created_us() < text.created_us && text.created_us < known_us;
            let is_queued = named.is_none() && it.is_ahead_of(key, text, behind);
            if (is_between || is_queued) && it.key != key && self.has_failed(it.id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
