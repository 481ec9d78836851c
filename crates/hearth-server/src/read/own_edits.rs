//! Giving a member back the edits that they have signed.

use std::collections::HashSet;

use hearth_core::wire::Problem;
use hearth_core::wire::call::EditVerdict;
use hearth_core::{Blob, Did, Entry, Run};

use super::access::unreadable;
use super::answer::Answerer;
use super::attest::take_precedents;
use super::limits::PAYLOAD_BYTES;

impl Answerer<'_> {
    /// The verdicts on the edits behind an author's `entries`, and runs that hold them. It drops the
    /// entries whose runs a reply has no room for.
    pub(super) fn edits_behind(
        &self,
        author: &Did,
        entries: &mut Vec<Entry>,
    ) -> Result<(Vec<EditVerdict>, Vec<Blob>), Problem> {
        let (mut runs, mut signed, mut size_bytes) = (Vec::new(), HashSet::new(), 0);
        let mut taken = 0;
        for entry in entries.iter() {
            if !signed.contains(&entry.id) {
                if size_bytes > PAYLOAD_BYTES / 2 {
                    break;
                }
                let evidence = self.group.evidence(entry.seq - 1, entry.seq);
                let mut evidence = evidence.map_err(unreadable)?;
                take_precedents(&mut evidence)?;
                for run in evidence {
                    let open = Run::open(&run)?;
                    let ids = open.edits.iter().map(|it| it.0);
                    if open.run.author == *author && ids.clone().any(|it| it == entry.id) {
                        signed.extend(ids);
                        size_bytes += run.len();
                        runs.push(run);
                        break;
                    }
                }
            }
            taken += 1;
        }
        entries.truncate(taken);
        // The rules write some entries by themselves, and some edits make several.
        let ids = entries.iter().map(|it| it.id);
        let ids = Vec::from_iter(ids.filter(|it| signed.remove(it)));
        Ok((self.verdicts_on(&ids)?.1, runs))
    }
}
