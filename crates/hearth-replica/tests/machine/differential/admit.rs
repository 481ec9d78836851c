//! One run through the rules, as the store takes it. `released.sh` builds this against earlier releases too.

use hearth_core::rules::{self, MemoryLedger, Terms, reset, seal, sequel};
use hearth_core::{Answer, Run};

pub(super) fn admit(
    ledger: &mut MemoryLedger,
    run: &[u8],
    (rules, epoch, now_ms): (u16, u32, u64),
) -> Vec<Answer> {
    let (run, founds) = (Run::open_admitted(run).unwrap(), ledger.entries.is_empty());
    let take = |ledger: &mut MemoryLedger, step| {
        if let Some(step) = step {
            let Ok(entry) = seal::entry_for(ledger, step, now_ms);
            let Ok(()) = reset::enter(ledger, entry);
        }
    };
    let Ok(step) = seal::before_run(ledger, &run, epoch, rules);
    take(ledger, step);
    take_sequels(ledger, rules, now_ms);
    let Ok(answers) = rules::admit(ledger, &run, Terms { rules, now_ms });
    take_sequels(ledger, rules, now_ms);
    let Ok(step) = seal::after_run(ledger, &run, epoch, rules, founds);
    take(ledger, step);
    answers
}

fn take_sequels(ledger: &mut MemoryLedger, rules: u16, now_ms: u64) {
    while let Ok(Some(entry)) = sequel::next(ledger, rules, now_ms) {
        let Ok(()) = reset::enter(ledger, entry);
    }
}
