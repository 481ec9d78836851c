//! What witnesses keep of a run. Sixteen ask for each retraction, so it is read and signed once for all of them.

use std::sync::Arc;
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use hearth_core::wire::Problem;
use hearth_core::wire::call::{GetWitnessed, Witnessed, WitnessedEdit, WitnessedRun};
use hearth_core::{GroupId, Seq, Verdict};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::access::unreadable;
use super::answer::{Answerer, BATCH_TIME};
use super::attest::take_precedents;
use super::limits::PAYLOAD_BYTES;
use crate::node::attest::sign;

/// What is kept. That is a storm's last twenty seconds, in which all its witnesses have polled.
const KEPT_BYTES: u64 = 32 << 20;
/// About what an item takes beside its run and its attestations' bytes.
const ITEM_BYTES: usize = 512;

/// A group, an epoch, the serial of the key that attests, and an entry.
type Key = (GroupId, u32, u32, Seq);
/// Absent if the entry's run is not one to witness.
type Testimony = Option<Arc<WitnessedRun>>;

/// The testimonies that were made last.
pub(super) struct Testimonies(Cache<Key, Testimony, BySize>);

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Testimony> for BySize {
    /// A run's entries share its memory, but any one of them may be the last to hold it.
    fn weight(&self, _: &Key, testimony: &Testimony) -> u64 {
        testimony.as_deref().map_or(ITEM_BYTES, size_bytes_of) as u64
    }
}

fn size_bytes_of(it: &WitnessedRun) -> usize {
    let attestations = it.attestations.iter().map(|it| it.bytes.len());
    let lists_bytes = size_of_val(&it.seqs[..]) + 2 * size_of_val(&it.overtaken[..]);
    ITEM_BYTES + it.run.len() + attestations.sum::<usize>() + lists_bytes
}

impl Testimonies {
    pub(super) fn new() -> Self {
        let items = KEPT_BYTES as usize / (2 * ITEM_BYTES);
        Self(Cache::with_weighter(items, KEPT_BYTES, BySize))
    }

    /// What was read of a group's log may be wrong.
    pub(super) fn forget(&self, group: GroupId) {
        self.0.retain(|key, _| key.0 != group);
    }
}

impl Answerer<'_> {
    pub(super) fn witnessed(&self, get: &GetWitnessed) -> Result<Witnessed, Problem> {
        let (head, began) = (self.group.head().map_err(unreadable)?, Instant::now());
        let (mut runs, mut covered) = (Vec::new(), HashSet::default());
        let (mut answered, mut size_bytes) = (0, 0);
        for &seq in &get.seqs {
            if (1..=head).contains(&seq)
                && covered.insert(seq)
                && let Some(run) = self.testimony(seq)?
            {
                covered.extend(&run.seqs);
                size_bytes += size_bytes_of(&run);
                runs.push(WitnessedRun::clone(&run));
            }
            answered += 1;
            if size_bytes > PAYLOAD_BYTES || began.elapsed() > BATCH_TIME {
                break;
            }
        }
        Ok(Witnessed {
            // A run may have made later entries than were asked for.
            seq: self.group.head().map_err(unreadable)?,
            stale: self.stale,
            epoch: self.epoch,
            answered,
            runs,
        })
    }

    fn testimony(&self, seq: Seq) -> Result<Testimony, Problem> {
        let key = |seq| (self.id, self.epoch, self.prover.warrant().serial, seq);
        if let Some(kept) = self.testimonies.0.get(&key(seq)) {
            return Ok(kept);
        }
        hearth_client::count!("testimonies_made");
        let made = self.testify(seq)?.map(Arc::new);
        if !self.stale {
            let others = made.iter().flat_map(|it| &it.seqs).filter(|it| **it != seq);
            for &seq in others.chain([&seq]) {
                self.testimonies.0.insert(key(seq), made.clone());
            }
        }
        Ok(made)
    }

    fn testify(&self, seq: Seq) -> Result<Option<WitnessedRun>, Problem> {
        let mut evidence = self.group.evidence(seq - 1, seq).map_err(unreadable)?;
        take_precedents(&mut evidence)?;
        for run in evidence {
            let edits = WitnessedEdit::all_in(&run).unwrap_or_default();
            let ids = Vec::from_iter(edits.iter().flat_map(WitnessedEdit::ids));
            let (_, verdicts) = self.verdicts_on(&ids)?;
            let saved = HashMap::from_iter(verdicts.iter().filter_map(|it| match it.verdict {
                Verdict::Saved(seq) => Some((it.id, seq)),
                Verdict::Rejected(_) => None,
            }));
            let seqs = Vec::from_iter(edits.iter().filter_map(|it| saved.get(&it.id).copied()));
            if seqs.contains(&seq) {
                let attested = self.attested(&verdicts, |_| false)?;
                let posts = edits.iter().filter_map(|it| it.post);
                return Ok(Some(WitnessedRun {
                    attestations: sign(self.id, self.footing()?, &attested, self.prover),
                    overtaken: posts.filter(|it| !saved.contains_key(it)).collect(),
                    run,
                    seqs,
                }));
            }
        }
        Ok(None)
    }
}
