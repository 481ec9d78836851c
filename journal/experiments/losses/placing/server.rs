//! Attesting a returning edit again, so that it follows the lost edits which [overtook](Overtaken) it.

use hearth_core::rules::Memo;
use hearth_core::rules::overtaken::{History, Overtaken};
use hearth_core::wire::call::Returning;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Attestation, Did, Entry, Invalid, OpenRun, Run, Seq, Signed};
use hearth_replica::machine::GroupReader;
use hearth_store::Error;

use super::answer::Answerer;
use super::limits::LOG_ENTRIES;

struct Replica<'a>(&'a GroupReader);

impl History for Replica<'_> {
    type Error = Error;

    fn memo<M: Memo>(&self, name: &M) -> Result<Option<M::Value>, Error> {
        self.0.memo(name)
    }

    fn entries(&self, after: Seq) -> Result<Vec<Entry>, Error> {
        let (_, found) = self.0.log(after, LOG_ENTRIES as usize)?;
        Ok(found.entries().to_vec())
    }

    fn run_of(&self, entry: &Entry) -> Result<Option<OpenRun>, Error> {
        let runs = self.0.evidence(entry.seq - 1, entry.seq)?;
        Ok(runs.first().and_then(|it| Run::open_admitted(it).ok()))
    }
}

impl Answerer<'_> {
    /// A replica that cannot be read gives none, so the edit is ranked as usual and the rest of a return goes on.
    pub(super) fn place(
        &self,
        author: Did,
        returning: &Returning,
    ) -> Result<Option<Signed<Attestation>>, Problem> {
        let run = Run::open(&returning.run)?;
        if (run.group, run.run.author) != (self.id, author) {
            return Err(Invalid::Mismatch("the group or author of a returning run").into());
        }
        let trust = (self.trust)().filter(|it| it.epoch == self.epoch && !self.stale);
        let trust = trust.ok_or_else(|| {
            ProblemCode::Unavailable.because(
                "this server cannot confirm that it is current; try again soon, or try another",
            )
        })?;
        let Some(overtaken) = Overtaken::new(run, &returning.attestations, trust)? else {
            return Ok(None);
        };
        let placed = overtaken.placed(&Replica(self.group));
        let placed = placed.inspect_err(|error| tracing::warn!(group = %self.id, "{error}"));
        Ok(placed.ok().flatten().map(|it| Signed::new(&it, self.host)))
    }
}
