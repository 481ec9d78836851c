//! Puts the machines' results together.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::report::REMARKS;

/// What one machine has to say when the run is over.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Part {
    /// Its number, from 1, and how many machines the run had.
    pub(super) machine: usize,
    pub(super) of: usize,
    pub(super) troubles: Vec<String>,
    /// The load machines that its coordinator did without, since they were late.
    pub(super) absent: Vec<usize>,
    /// What its coordinator printed, or the last lines of its server.
    pub(super) log: String,
    pub(super) report: Option<serde_json::Value>,
}

/// Prints and writes out each report. The run passes if all do, and every machine played its part.
pub(super) fn gather(results: &[PathBuf]) -> Result<bool> {
    let read = |path: &Path| anyhow::Ok(serde_json::from_slice::<Part>(&fs::read(path)?)?);
    let (mut parts, mut troubles) = (Vec::new(), Vec::new());
    let (mut reports, mut passes, mut remarks) = (0, 0, BTreeSet::new());
    let (mut unreadable, mut is_complete) = (Vec::new(), true);
    for path in results {
        match read(path) {
            Ok(part) => parts.push((part, path)),
            Err(error) => unreadable.push(format!("{} holds no result: {error}", path.display())),
        }
    }
    for number in 1..=parts.iter().map(|(part, _)| part.of).max().unwrap_or(1) {
        if parts.iter().any(|(part, _)| part.absent.contains(&number)) {
            println!("machine {number} was too late to take part");
            continue;
        }
        let Some((part, path)) = parts.iter().find(|(part, _)| part.machine == number) else {
            troubles.push(format!("machine {number} gave no result"));
            continue;
        };
        troubles.extend(
            part.troubles
                .iter()
                .map(|it| format!("machine {number}: {it}")),
        );
        if let Some(report) = &part.report {
            let file = path.with_extension("report.json");
            fs::write(&file, serde_json::to_vec_pretty(report)?)?;
            println!(
                "machine {number}, whose report is {}:\n{}",
                file.display(),
                part.log
            );
            reports += 1;
            passes += usize::from(report["passed"] == true);
            let shortfalls = report["incomplete"]["examples"].as_array();
            is_complete &= shortfalls.is_some_and(Vec::is_empty);
            let summaries = part
                .log
                .lines()
                .filter(|line| line.contains(" checks passed, "));
            let said = |remark: &&str| summaries.clone().any(|line| line.contains(remark));
            remarks.extend(REMARKS.into_iter().filter(said));
        }
    }
    // A file without a result matters only if that leaves a machine out, which is a trouble by itself.
    (unreadable.iter().chain(&troubles)).for_each(|trouble| println!("{trouble}"));
    let result = match (
        is_complete && troubles.is_empty() && reports > 0,
        passes == reports,
    ) {
        (true, true) => "PASS",
        (true, false) => "FAIL",
        (false, _) => "INCOMPLETE",
    };
    let remarks: String = remarks.iter().flat_map(|remark| [", ", remark]).collect();
    println!("{result}: {passes} of {reports} reports passed{remarks}");
    Ok(result == "PASS")
}
