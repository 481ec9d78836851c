//! The keys that are parsed and that no run honours yet.

use crate::workload::{Metric, Workload};

/// Why a run of this workload is incomplete.
pub(super) fn keys(workload: &Workload) -> Vec<String> {
    let checks = |metric| workload.check.iter().any(|check| check.metric == metric);
    let keys = [
        (
            "channels",
            workload
                .readers
                .iter()
                .any(|block| block.channels.is_some()),
        ),
        ("entry_bytes", checks(Metric::EntryBytes)),
        ("dials_per_s", checks(Metric::DialsPerS)),
    ];
    let used = keys.into_iter().filter(|&(_, is_used)| is_used);
    used.map(|(key, _)| format!("a key is not built: {key}"))
        .collect()
}
