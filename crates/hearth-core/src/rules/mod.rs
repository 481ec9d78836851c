//! Admission: which edits enter a group's log, and as what.
//!
//! Every replica runs [`admit`] on the same runs in the same order, after they are committed, so
//! all give the same verdicts and the same numbers. `decide` only reads; this file does all the
//! writing. Permission is judged here and now, never at the time that an edit claims.

mod around;
mod closings;
mod decide;
mod door;
mod guards;
mod invites;
mod ledger;
mod liftings;
mod manage;
mod membership;
mod memo;
mod memory;
mod pins;
mod posts;
pub mod private;
mod reactions;
mod reasons;
mod resends;
pub mod reset;
mod returning;
pub mod seal;
pub mod sequel;
mod sight;
mod spans;
mod strangers;
mod terms;
mod turns;
mod unheard;
pub mod verdict;
mod withdraw;

use std::cell::Cell;

pub use self::around::Around;
pub use self::closings::{Closing, ClosingAt, LastClosing, ShutAt};
use self::decide::{Case, Halt};
pub use self::guards::Exclusion;
pub use self::ledger::{Author, Barred, Decided, Ledger, Made, Tombstone};
pub use self::liftings::Restriction;
pub use self::memo::{Memo, MemoKey};
pub use self::memory::MemoryLedger;
pub use self::reasons::ReasonFor;
pub use self::returning::ranking::{Past, PastOf, SINCE_RULES as RANKING_SINCE_RULES};
pub use self::returning::tightened::Needless;
pub use self::returning::twins::Twin;
pub use self::sight::SIGHT_SINCE_RULES;
pub use self::terms::{RULES_VERSION, Terms, Upgrades};
pub use self::turns::ORDER_SINCE_RULES;
use crate::{
    Answer, Class, Did, Effect, Entry, OpenRun, PageKey, PublicKey, Retry, Standing, Verdict, Wait,
};

/// How long an edit that waits for another is told to stay away.
const WAITING_DELAY_MS: u32 = 50;
/// How long a stranger is told to stay away while there is no room for their rejection.
const STRANGER_DELAY_MS: u32 = 1000;

/// Answers each edit of a genuine run, in order, and stores what follows from it.
///
/// The edits that got [`Answer::Saved`] with a number above the earlier head are the new entries.
pub fn admit<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
    terms: Terms,
) -> Result<Vec<Answer>, L::Error> {
    admit_from(ledger, run, terms, Around::default())
}

/// The same, given what the group's log says of the run.
pub fn admit_from<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
    terms: Terms,
    around: Around,
) -> Result<Vec<Answer>, L::Error> {
    let (did, key) = (run.run.author, run.run.key);
    let known = ledger.author(&did)?;
    let mut signer = Signer {
        did,
        key,
        is_revoked: run.is_revoked,
        around,
        known: known.clone(),
        has_resent: Cell::new(None),
        has_twins: Cell::new(None),
    };
    let mut answers = Vec::with_capacity(run.edits.len());
    // Someone else must not choose which edits of a run are decided, as a post without its author's join.
    let stops_at_a_wait = turns::has_foreign_conditions(ledger, run)?;
    for place in 0..run.edits.len() {
        if (run.picked.as_ref()).is_some_and(|it| it.binary_search(&(place as u8)).is_err()) {
            answers.push(Answer::Retry(Retry {
                why: Wait::Waiting,
                delay_ms: WAITING_DELAY_MS,
                edit: None,
            }));
            continue;
        }
        let answer = admit_edit(ledger, &mut signer, (run, place), terms)?;
        if stops_at_a_wait && answer.verdict().is_none() {
            answers.resize(run.edits.len(), answer);
            break;
        }
        answers.push(answer);
    }
    if signer.known != known {
        ledger.put_author(did, signer.known);
    }
    Ok(answers)
}

/// Whether `did`, speaking through `key`, is a current member: what reading a private group takes.
pub fn is_member<L: Ledger>(ledger: &mut L, did: &Did, key: PublicKey) -> Result<bool, L::Error> {
    let author = ledger.author(did)?;
    let Some(number) = author.member else {
        return Ok(false);
    };
    let member = ledger.page(PageKey::member(number))?.member(number);
    let active = member.is_some_and(|member| member.standing == Standing::Active);
    Ok(active && !(author.has_revoked && ledger.tombstone(did, &Barred::Key(key))?.is_some()))
}

/// Who signed the run that is being admitted.
struct Signer {
    did: Did,
    key: PublicKey,
    /// Whether the key is marked as revoked, which this group's log may not show.
    is_revoked: bool,
    around: Around,
    /// Their row, which is stored once at the end of the run.
    known: Author,
    /// Whether they have had a [copy](resends) saved, once that has been looked up.
    has_resent: Cell<Option<bool>>,
    /// Whether any edit in the group has a [twin](returning::twins), once that has been looked up.
    has_twins: Cell<Option<bool>>,
}

#[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
fn admit_edit<L: Ledger>(
    ledger: &mut L,
    signer: &mut Signer,
    (run, place): (&OpenRun, usize),
    terms: Terms,
) -> Result<Answer, L::Error> {
    let (&(id, ref edit), precedent) = (&run.edits[place], run.precedent.as_ref());
    // An id fixes its edit's author, time and action. So an edit that the author's spans would
    // cover if it had a verdict, and do not, has none. Withdrawals overtake the backlog and would
    // stretch the spans over it, so they have a bound of their own.
    let spanned = edit.action.class() != Class::Withdrawal;
    let may_be_decided = if spanned {
        signer.known.decided.covers(edit.created_us)
    } else {
        edit.created_us < signer.known.withdrawn_before_us
    };
    let mut overruled = None;
    if may_be_decided && let Some(decided) = ledger.decided(&id)? {
        // Whoever sent a lost edit without its attestation must not have got it rejected for good.
        let was_saved = precedent.is_some_and(|it| matches!(it.verdict, Verdict::Saved(_)));
        match decided {
            Decided::Rejected(rejection) if was_saved => overruled = Some(rejection),
            _ => return Ok(decided.verdict().into()),
        }
    }

    let Terms { rules, now_ms } = terms;
    let mut case = Case {
        ledger,
        signer,
        id,
        rules,
        now_ms,
        returned_ms: None,
        bars: None,
        paces: None,
        is_exposed: false,
    };
    let outcome = case.judge(run, place);
    let (bars, paces, is_new) = (case.bars, case.paces, case.returned_ms.is_none());
    let bans_again = (outcome.as_ref()).is_ok_and(|it| liftings::bans_again(edit, it));
    let decided = match outcome {
        Ok(effect) => {
            let entry = Entry {
                seq: ledger.head() + 1,
                time_ms: now_ms,
                id,
                author: signer.did,
                effect,
            };
            if let Some(channel) = paces {
                signer.known.take_turn(channel, now_ms);
            }
            if rules >= 2 {
                closings::note(ledger, &entry, rules)?;
                private::dismissals::note(ledger, &entry, rules)?;
                seal::note(ledger, &entry)?;
            }
            if rules >= SIGHT_SINCE_RULES {
                sight::note(ledger, &entry, signer.key)?;
            }
            seal::vouching::note(ledger, &entry, is_new, rules)?;
            if is_new {
                manage::note(ledger, (id, signer.key), &edit.action)?;
            }
            reasons::note(ledger, &entry);
            strangers::note(ledger, &entry, rules)?;
            returning::abandoned::note(ledger, &entry, rules);
            returning::ranking::note_resumption(ledger, &entry, rules);
            returning::twins::note(ledger, &entry, run.first_sending(place), rules);
            save(ledger, signer, entry)?
        }
        Err(Halt::Rejected(_)) if let Some(rejection) = overruled => {
            return Ok(Answer::Rejected(rejection));
        }
        Err(Halt::Rejected(_))
            if strangers::is_stranger(ledger, signer, rules)?
                && !ledger.has_room_for_stranger() =>
        {
            return Ok(Answer::Retry(Retry {
                why: Wait::Busy,
                delay_ms: STRANGER_DELAY_MS,
                edit: None,
            }));
        }
        Err(Halt::Rejected(rejection)) => Decided::Rejected(rejection),
        Err(Halt::Waiting(edit)) => {
            let why = if edit.is_some() {
                Wait::Waiting
            } else {
                Wait::UnknownGroup
            };
            return Ok(Answer::Retry(Retry {
                why,
                delay_ms: WAITING_DELAY_MS,
                edit,
            }));
        }
        Err(Halt::Early(why, delay_ms)) => {
            return Ok(Answer::Retry(Retry {
                why,
                delay_ms: delay_ms.try_into().unwrap_or(u32::MAX),
                edit: None,
            }));
        }
        Err(Halt::Doubted) => {
            return Ok(Answer::Retry(Retry {
                why: Wait::Sealed,
                delay_ms: seal::DELAY_MS,
                edit: Some(id),
            }));
        }
        Err(Halt::Storage(error)) => return Err(error),
    };

    if let Some(barred) = bars {
        let cause = matches!(decided, Decided::Saved { .. }).then(|| ledger.head());
        ledger.put_tombstone(signer.did, barred, Tombstone { cause });
        match barred {
            Barred::Post(id) | Barred::Edit(id) => signer.known.barred.add(id.created_us()),
            Barred::Key(_) => signer.known.has_revoked = true,
        }
    }
    if spanned {
        signer.known.decided.add(edit.created_us);
        signer.known.last = Some(id);
    } else {
        let before_us = &mut signer.known.withdrawn_before_us;
        *before_us = edit.created_us.saturating_add(1).max(*before_us);
    }
    if rules >= ORDER_SINCE_RULES {
        turns::note(ledger, signer, (run, place), decided, bars, rules)?;
    }
    if let Decided::Rejected(why) = decided {
        unheard::note(ledger, signer, (run, place), why, terms)?;
    }
    if precedent.is_none() {
        unheard::note_verdict(ledger, signer, (run, place), decided, terms)?;
    }
    liftings::note(
        ledger,
        signer.did,
        edit,
        (decided, bans_again),
        precedent.is_some(),
        terms,
    )?;
    match overruled {
        Some(_) => ledger.overrule(id, decided),
        None => ledger.put_decided(id, decided),
    }
    Ok(decided.verdict().into())
}

#[expect(clippy::expect_used, reason = "only members post")]
fn save<L: Ledger>(ledger: &mut L, signer: &mut Signer, entry: Entry) -> Result<Decided, L::Error> {
    for key in entry.touches() {
        ledger.apply(key, &entry)?;
    }
    let mut made = Made::Other;
    match entry.effect {
        Effect::Post(post) => {
            made = Made::Post(post.at, signer.known.member.expect("only members post"))
        }
        Effect::Revise(revision) => made = Made::Revision(revision.at),
        Effect::Found { .. } => signer.known.member = Some(0),
        Effect::Standing {
            member,
            did,
            from: None,
            ..
        } if did == signer.did => signer.known.member = Some(member),
        Effect::Standing {
            member,
            did,
            from: None,
            ..
        } => {
            let known = ledger.author(&did)?;
            ledger.put_author(
                did,
                Author {
                    member: Some(member),
                    ..known
                },
            );
        }
        _ => {}
    }
    let seq = entry.seq;
    ledger.append(entry);
    Ok(Decided::Saved { seq, made })
}
