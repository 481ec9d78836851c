//! Entries by which the host finishes what a loss has left half done.
//!
//! One edit makes one entry, and that is not always enough. A *sequel* is a further entry with no edit behind it,
//! which the host makes in the same command. It has an effect that every reader knows, and follows from the
//! log alone, so an audit works it out again.

use serde::{Deserialize, Serialize};

use super::returning::ranking;
use super::{Decided, Ledger, Made, Memo, reset, seal};
use crate::{Did, EditId, Effect, Entry, PageKey, PublicKey, Standing};

/// The first version of the rules that has sequels.
pub const SINCE_RULES: u16 = 7;

/// What a returning edit leaves to a sequel.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Rest {
    /// This member's post has taken its place, and its retraction was back first.
    Retraction(Did, EditId),
    /// A hand-over has made this member the owner, and they were put out while it was lost.
    Reinstatement(Did),
    /// Such a member no longer owns the group, so what put them out has this effect again.
    Expulsion(Effect),
    /// A revoked device has shown a void proof that it retracted this post.
    Hiding(EditId),
}

/// Names what the last run has left, oldest first.
#[derive(Serialize)]
struct Unfinished;

impl Memo for Unfinished {
    const KIND: &str = "unfinished";
    type Value = Vec<Rest>;
}

impl Rest {
    /// Has a sequel follow the run that is being admitted.
    pub(super) fn leave<L: Ledger>(self, ledger: &mut L) -> Result<(), L::Error> {
        let mut all = Unfinished.get(ledger)?.unwrap_or_default();
        all.push(self);
        Unfinished.put(ledger, &all);
        Ok(())
    }

    /// The sequel's author and effect, unless it is needless by now.
    fn finish<L: Ledger>(
        self,
        ledger: &mut L,
        host: &PublicKey,
        id: EditId,
    ) -> Result<Option<(Did, Effect)>, L::Error> {
        Ok(match self {
            Self::Expulsion(effect) => Some((Did::of(host), effect)),
            Self::Hiding(post) => ranking::hiding(ledger, post, id)?.map(|it| (Did::of(host), it)),
            Self::Retraction(owner, post) => match ledger.decided(&post)? {
                Some(Decided::Saved {
                    made: Made::Post(at, _),
                    ..
                }) => Some((owner, Effect::Retract { post, at: Some(at) })),
                _ => None,
            },
            Self::Reinstatement(did) => {
                let member = ledger.page(PageKey::Core)?.core().map_or(0, |it| it.owner);
                let row = ledger.page(PageKey::member(member))?.member(member);
                let row = row.filter(|it| it.did == did && it.standing != Standing::Active);
                let effect = row.map(|row| Effect::Standing {
                    member,
                    did,
                    from: Some(row.standing),
                    to: Standing::Active,
                    invite: None,
                    hides: false,
                    hides_reactions: false,
                    ends: Vec::new(),
                });
                effect.map(|it| (Did::of(host), it))
            }
        })
    }
}

/// The next entry, if a sequel is due. After a seal's beginning and after each run, [enter](reset::enter)
/// these until there is none.
pub fn next<L: Ledger>(ledger: &mut L, rules: u16, now_ms: u64) -> Result<Option<Entry>, L::Error> {
    let host = ledger.page(PageKey::Core)?.core().and_then(|it| it.host);
    let Some(host) = host.filter(|_| rules >= SINCE_RULES) else {
        return Ok(None);
    };
    let seq = ledger.head() + 1;
    let id = reset::id_of(seq, now_ms);
    let due = match end_an_invite(ledger)? {
        Some(effect) => Some((Did::of(&host), effect)),
        None => finish_next(ledger, &host, id)?,
    };
    Ok(due.map(|(author, effect)| Entry {
        seq,
        time_ms: now_ms,
        id,
        author,
        effect,
    }))
}

/// The same for an audit that has come to `entry`. It sees no rejected edit, so it takes the host's word
/// that one called for a hiding.
pub fn audited<L: Ledger>(
    ledger: &mut L,
    rules: u16,
    entry: &Entry,
) -> Result<Option<Entry>, L::Error> {
    if let Effect::Hide { post, .. } = entry.effect {
        Rest::Hiding(post).leave(ledger)?;
    }
    next(ledger, rules, entry.time_ms)
}

/// Whether a returning edit has yet to get its sequel. That is never so between commands, unless the host has cheated.
pub fn is_left_out<L: Ledger>(ledger: &mut L) -> Result<bool, L::Error> {
    match ledger.page(PageKey::Core)?.core().and_then(|it| it.host) {
        Some(host) => Ok(finish_next(ledger, &host, reset::id_of(0, 0))?.is_some()),
        None => Ok(false),
    }
}

/// Whether an invite from before the seal still stands. That is never so after a run or a seal's step under rules that have
/// sequels, unless the host has cheated.
pub fn spares_an_invite<L: Ledger>(ledger: &mut L) -> Result<bool, L::Error> {
    Ok(end_an_invite(ledger)?.is_some())
}

/// Takes what the last run has left, up to the first thing that still needs a sequel.
fn finish_next<L: Ledger>(
    ledger: &mut L,
    host: &PublicKey,
    id: EditId,
) -> Result<Option<(Did, Effect)>, L::Error> {
    while let Some([rest, later @ ..]) = Unfinished.get(ledger)?.as_deref() {
        Unfinished.put(ledger, &later.to_vec());
        if let Some(due) = rest.clone().finish(ledger, host, id)? {
            return Ok(Some(due));
        }
    }
    Ok(None)
}

/// Revokes the oldest invite, if it is from before the seal. Any of its uses may have been lost.
fn end_an_invite<L: Ledger>(ledger: &mut L) -> Result<Option<Effect>, L::Error> {
    let core = ledger.page(PageKey::Core)?.core();
    let oldest = core
        .filter(|it| it.seal.is_some())
        .and_then(|it| it.invites.first());
    let Some(invite) = oldest.map(|it| it.id) else {
        return Ok(None);
    };
    let survived = seal::lineage(ledger)?.latest().map_or(0, |it| it.seq);
    let is_new =
        matches!(ledger.decided(&invite)?, Some(Decided::Saved { seq, .. }) if seq > survived);
    Ok((!is_new).then_some(Effect::RevokeInvite { invite }))
}
