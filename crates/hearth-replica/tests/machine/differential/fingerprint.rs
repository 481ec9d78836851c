//! A hash of all that a history comes to. `released.sh` builds this against earlier releases too.

use hearth_core::rules::MemoryLedger;
use hearth_core::{Blob, Hash, cbor};

use super::admit::admit;

/// A run, with the version of the rules, the epoch and the time that it is admitted under.
pub(super) type Step = (Blob, (u16, u32, u64));

/// Covers each answer's verdict, and in the end the log, the pages and every table.
pub(super) fn fingerprint(history: &[Step]) -> String {
    let (mut ledger, mut lines) = (MemoryLedger::default(), Vec::new());
    for (place, (run, terms)) in history.iter().enumerate() {
        let answers = admit(&mut ledger, run, *terms);
        let verdicts = Vec::from_iter(answers.iter().map(|it| it.verdict()));
        lines.push(format!("{place} {verdicts:?}"));
    }
    for (key, page) in &ledger.pages {
        lines.push(format!("{key:?} {:?}", Hash::of(&[&page.encode()]).0));
    }
    for (did, author) in &ledger.authors {
        lines.push(format!("{} {author:?}", did.as_str()));
    }
    lines.extend(ledger.verdicts.iter().map(|it| format!("{it:?}")));
    lines.extend(ledger.tombstones.iter().map(|it| format!("{it:?}")));
    for (key, memo) in &ledger.memos {
        lines.push(format!("{key:?} {:?}", &memo[..]));
    }
    lines.sort();
    let hash = Hash::of(&[lines.concat().as_bytes(), &cbor::encode(&ledger.entries)]);
    String::from_iter(hash.0[..8].iter().map(|byte| format!("{byte:02x}")))
}
