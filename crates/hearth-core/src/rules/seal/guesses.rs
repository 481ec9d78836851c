//! Waits that rest on a guess. Whoever was given a role that is not back is awaited, in case that role can close.
//!
//! The wait ends once each such edit has its verdict, unless anything has shown meanwhile that they could close.
//! It cannot end when the role is back: a later change of that role awaits only those who hold it by then.

use serde::Serialize;

use super::state;
use crate::page::Awaited;
use crate::rules::{Ledger, Memo};
use crate::{Action, Did, EditId, OpenRun};

/// The first version of the rules that ends such waits.
pub(super) const SINCE_RULES: u16 = 8;
/// How many edits one wait may rest on. With more it stays.
const MOST: usize = 64;

/// Names the edits for whose sake alone a member is awaited in an epoch.
#[derive(Serialize)]
struct Guessed(u32, Did);

impl Memo for Guessed {
    const KIND: &str = "guessed";
    type Value = Vec<EditId>;
}

/// Notes why the seal of `epoch` awaits members, as it is about to list the `new` devices. Each of the `reasons` is a
/// member, with the edit that is guessed to empower them, if it is a guess.
pub(super) fn note_all<L: Ledger>(
    ledger: &mut L,
    epoch: u32,
    new: &[Awaited],
    mut reasons: Vec<(Did, Option<EditId>)>,
) -> Result<(), L::Error> {
    if reasons.is_empty() {
        return Ok(());
    }
    let old = state(ledger)?.into_iter().flat_map(|it| &it.awaited);
    let listed = foldhash::HashSet::from_iter(old.chain(new).map(|it| it.did));
    reasons.retain(|it| listed.contains(&it.0));
    // The guesses come first, so that any other reason has the last word.
    reasons.sort_by_key(|it| it.1.is_none());
    (reasons.into_iter()).try_for_each(|(did, guess)| note(ledger, (epoch, did), guess))
}

fn note<L: Ledger>(
    ledger: &mut L,
    (epoch, did): (u32, Did),
    guess: Option<EditId>,
) -> Result<(), L::Error> {
    let is_awaited = state(ledger)?.is_some_and(|it| it.awaits(&did));
    let old = Guessed(epoch, did).get(ledger)?.unwrap_or_default();
    let new = match guess {
        Some(id) if old.contains(&id) => return Ok(()),
        Some(id) if !(is_awaited && old.is_empty()) && old.len() < MOST => {
            [&old[..], &[id]].concat()
        }
        _ => Vec::new(),
    };
    if new != old {
        Guessed(epoch, did).put(ledger, &new);
    }
    Ok(())
}

/// The members whom the seal of `epoch` awaited only for edits that have their verdicts after this run.
pub(super) fn disproved<L: Ledger>(
    ledger: &mut L,
    epoch: u32,
    run: &OpenRun,
) -> Result<Vec<Did>, L::Error> {
    let mut freed = Vec::new();
    for (id, edit) in &run.edits {
        if let Action::AssignRole { member, .. } = edit.action
            && let Some(mut guesses) = Guessed(epoch, member).get(ledger)?
            && guesses.contains(id)
            && ledger.decided(id)?.is_some()
        {
            guesses.retain(|it| it != id);
            freed.extend(guesses.is_empty().then_some(member));
            Guessed(epoch, member).put(ledger, &guesses);
        }
    }
    Ok(freed)
}
