//! Setting a group's time back, after a wrong clock took it ahead.
//!
//! Time falls along a log only at a *reset*: entries in the host's name, with no edit behind them,
//! which follow from the log and the new time alone. So an audit can work them out again. Their
//! effects are ones that every reader knows.
//!
//! The first restates the door. Each of the others moves the end of a timeout or invite that was
//! set while the time was ahead, so that it keeps the length that it had left.

use super::{Author, Ledger};
use crate::{Did, EditId, Effect, Entry, PageKey, Seq};

/// The first version of the rules that has resets.
pub const SINCE_RULES: u16 = 2;

/// The entries that take a group back to `now_ms` from `was_ms`, the time of its last entry.
#[expect(
    clippy::expect_used,
    reason = "the core's key holds the core, and a group with an entry has a host"
)]
pub fn plan<L: Ledger>(ledger: &mut L, was_ms: u64, now_ms: u64) -> Result<Vec<Entry>, L::Error> {
    let core = ledger.page(PageKey::Core)?.core();
    let core = core.expect("the core's key holds the core").clone();
    let author = Did::of(&core.host.expect("a group with an entry has a host"));
    let moved = |end_ms: u64| now_ms.saturating_add(end_ms.saturating_sub(was_ms));
    let mut effects = vec![Effect::Door {
        approval: core.door.approval,
        joins_per_minute: core.door.joins_per_minute,
    }];
    for entry in acts_after(ledger, now_ms)? {
        // An end that is nearer to the right time was reckoned by a right clock, and stays.
        let halfway_ms = now_ms.midpoint(entry.time_ms);
        match entry.effect {
            Effect::Timeout { member, until } if until > halfway_ms => {
                let row = ledger.page(PageKey::member(member))?.member(member);
                let timeout = row.and_then(|row| row.timeout);
                if timeout.is_some_and(|timeout| timeout.seq == entry.seq) {
                    let until = moved(until);
                    effects.push(Effect::Timeout { member, until });
                }
            }
            Effect::CreateInvite { expires, .. } if expires > halfway_ms => {
                let held = core.invites.iter().find(|held| held.id == entry.id);
                effects.extend(held.map(|held| Effect::CreateInvite {
                    key: held.key,
                    uses: held.uses,
                    expires: moved(held.expires),
                    maker: None,
                }));
            }
            _ => {}
        }
    }
    let entry = |(seq, effect)| Entry {
        seq,
        time_ms: now_ms,
        id: id_of(seq, now_ms),
        author,
        effect,
    };
    Ok((ledger.head() + 1..).zip(effects).map(entry).collect())
}

/// Adds the next entry of a [`plan`], or another in the host's name.
pub fn enter<L: Ledger>(ledger: &mut L, entry: Entry) -> Result<(), L::Error> {
    super::seal::note(ledger, &entry)?;
    for key in entry.touches() {
        ledger.apply(key, &entry)?;
    }
    // The host itself gives the numbers in a private channel's log.
    let numbered = match entry.effect {
        Effect::Found { .. } => Some((entry.author, 0)),
        Effect::Standing {
            member,
            did,
            from: None,
            ..
        } => Some((did, member)),
        _ => None,
    };
    if let Some((did, number)) = numbered {
        let (member, known) = (Some(number), ledger.author(&did)?);
        ledger.put_author(did, Author { member, ..known });
    }
    ledger.append(entry);
    Ok(())
}

/// The last acts of moderation, newest first, as far back as they are dated after `time_ms`.
fn acts_after<L: Ledger>(ledger: &mut L, time_ms: u64) -> Result<Vec<Entry>, L::Error> {
    let mut acts = Vec::new();
    for index in (0..=PageKey::audit_numbers(ledger.head()).1).rev() {
        let pages = ledger.page(PageKey::AuditIndex(index))?.audit_index();
        for page in Vec::from(pages).into_iter().rev() {
            for entry in ledger.page(PageKey::Audit(page))?.audit().iter().rev() {
                if entry.time_ms <= time_ms {
                    return Ok(acts);
                }
                acts.push(entry.clone());
            }
        }
    }
    Ok(acts)
}

/// An id that no edit can have: where that has its hash, this has 12 zeros and its number.
pub(super) fn id_of(seq: Seq, time_ms: u64) -> EditId {
    let mut id = [0; 28];
    id[..8].copy_from_slice(&time_ms.saturating_mul(1000).to_be_bytes());
    id[20..].copy_from_slice(&seq.to_be_bytes());
    EditId(id)
}

impl Entry {
    /// Whether this is in the host's name, and so has no edit behind it.
    pub fn is_hosts(&self) -> bool {
        self.id == id_of(self.seq, self.time_ms)
    }

    /// Whether this is part of a reset of its group's time.
    pub fn is_reset(&self) -> bool {
        self.is_hosts()
            && matches!(
                self.effect,
                Effect::Door { .. } | Effect::Timeout { .. } | Effect::CreateInvite { .. }
            )
    }
}
