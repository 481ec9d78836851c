//! What goes beside a run: its conditions, and its grounds after a loss.

use hearth_core::format::admitted::{mark_epochless, mark_revoked, on_conditions, wrap};
use hearth_core::format::trust::Trust;
use hearth_core::rules::{MemoryLedger, Terms, admit};
use hearth_core::wire::Submission;
use hearth_core::*;

use crate::Target;
use crate::sample::SAMPLE;

/// Decides a run in the sample, and in a copy that has lost all but the sample's first entries.
fn decide(open: &OpenRun) {
    let mut restored = MemoryLedger::default();
    for run in &SAMPLE.runs[..6] {
        let Ok(_) = admit(&mut restored, &Run::open(run).unwrap(), Terms::at(1));
    }
    for mut ledger in [restored, SAMPLE.ledger.clone()] {
        let Ok(_) = admit(&mut ledger, open, Terms::at(2));
    }
}

fn conditions() -> Conditions {
    let on = |entry: &Entry| {
        vec![Condition {
            edit: 0,
            id: entry.id,
        }]
    };
    let entries = &SAMPLE.ledger.entries;
    Conditions {
        behind: on(&entries[2]),
        guards: on(&entries[1]),
        ..Conditions::default()
    }
}

/// Each of the sample's runs, with what attests it.
fn attested() -> impl Iterator<Item = (&'static Blob, EditId, Attestation)> {
    (SAMPLE.runs.iter().zip(&SAMPLE.ledger.entries)).map(|(run, &Entry { id, seq, .. })| {
        let (epoch, verdict) = (1, Verdict::Saved(seq));
        let earlier = Earlier {
            id: SAMPLE.ledger.entries[1].id,
            epoch,
            seq: 2,
        };
        let origin = Origin {
            place: Place { epoch, seq },
            after: Some(vec![earlier]),
        };
        let row = (
            Attested {
                id,
                verdict,
                time_ms: 1,
            },
            Some(origin),
        );
        (
            run,
            id,
            Attestation::all_of(SAMPLE.group, (epoch, None), [&row]).remove(0),
        )
    })
}

/// What a client sends, on the way that a node takes it, but for the run's own signature.
pub const SUBMISSIONS: Target = Target {
    run: |input| {
        let Ok(Submission {
            run,
            grounds,
            conditions,
            ..
        }) = cbor::decode(input)
        else {
            return;
        };
        let Ok(open) = Run::open(&run) else { return };
        let trust = Trust {
            host: SAMPLE.host.public(),
            epoch: 3,
            least_serial: input.len() as u32 % 2,
            spared: Default::default(),
            needed: Default::default(),
        };
        let Ok(Some(mut run)) =
            grounds.map_or(Ok(Some(run.clone())), |it| it.apply(&run, &open, trust))
        else {
            return;
        };
        if let Some(conditions) = conditions {
            if conditions
                .validate(open.edits.len())
                .and(conditions.claims(&open))
                .is_err()
            {
                return;
            }
            run = on_conditions(&run, &conditions);
        }
        decide(&Run::open_admitted(&run).expect("a replica opens what a node has proposed"));
    },
    seeds: || {
        let submissions = attested().flat_map(|(run, id, attestation)| {
            let all = vec![Signed::new(&attestation, &SAMPLE.host)];
            let grounds = [
                Grounds::Attested(all.clone()),
                Grounds::vouched(&SAMPLE.owner, id, all.clone()),
                Grounds::unchain(&SAMPLE.owner, id),
                Grounds::Witnessed {
                    places: vec![0],
                    attestations: all,
                },
            ];
            grounds.map(|grounds| Submission {
                token: 1,
                run: run.clone(),
                bodies: Vec::new(),
                backlog: false,
                owes: true,
                grounds: Some(grounds.into()),
                conditions: Some(conditions().into()),
            })
        });
        submissions.map(|it| cbor::encode(&it)).collect()
    },
};

/// What a node proposes. This reaches the rules with precedents that no signature would let a fuzzer change.
pub const ADMITTED: Target = Target {
    run: |input| {
        if let Ok(open) = Run::open_admitted(input)
            && open.conditions.validate(open.edits.len()).is_ok()
            && open.picked.is_none()
        {
            decide(&open);
        }
    },
    seeds: || {
        let runs = attested().flat_map(|(run, id, attestation)| {
            let wrapped = wrap(run, Precedent::of(SAMPLE.group, id, &[attestation]));
            [
                mark_revoked(&on_conditions(&wrapped, &conditions())),
                mark_epochless(run),
                wrapped,
            ]
        });
        runs.map(|it| it.to_vec()).collect()
    },
};
