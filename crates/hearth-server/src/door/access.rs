//! Who may read a group: anyone if it is public, and else its current members, by a key that they
//! have not revoked. A seal that lists the loss of a ban, a leaving, a revocation or a change to
//! private stands in for it, and a [`Loss`] keeps out whoever may have been shut out unknown.
//!
//! A private channel's log is a private group to this check, and its reader must pass it in the channel's group too.
//!
//! `whole_since` is the epoch since whose start the group's shard has lost nothing.

use std::fmt::Display;

use hearth_core::page::{Core, Member, Seal};
use hearth_core::wire::call::{BodyRef, GetMembers, Members, Verdicts};
use hearth_core::wire::{Awaits, Call, Outsider, Pass, Problem, ProblemCode};
use hearth_core::{Did, PageKey, PublicKey, Seq, Standing, Verdict};
use hearth_replica::machine::GroupReader;

use super::loss::Loss;
use crate::pass::Asker;

/// Refuses a group that does not exist, as far as a replica that may be `stale` can tell.
pub(crate) fn check_exists(group: &GroupReader, stale: bool) -> Result<(), Problem> {
    match group.head().map_err(unreadable)? {
        0 => Err(unknown_group(stale)),
        _ => Ok(()),
    }
}

/// Judges the asker of a call.
///
/// The posts of someone who has gone still stand, so they may have the host fetch their own bodies.
/// This then gives the entry that ended their membership, which is the last that they are told of.
pub(crate) fn check_call(
    group: &GroupReader,
    whole_since: u32,
    call: &Call,
    asker: &Asker,
    stale: bool,
) -> Result<Option<Seq>, Problem> {
    if !call.needs_access() {
        return Ok(None);
    }
    match check(group, whole_since, asker, stale) {
        Err(refusal) if is_own(call, asker) && refusal.awaits.is_some() => Ok(None),
        Err(refusal) if is_own(call, asker) => match check_author(group, asker, stale) {
            Ok((_, end)) => Ok(Some(end)),
            Err(_) => Err(refusal),
        },
        judged => judged.map(|()| None),
    }
}

/// Whether a call is only about its asker's own bodies.
pub(crate) fn is_own(call: &Call, asker: &Asker) -> bool {
    let Asker::Member(pass) = asker else {
        return false;
    };
    let is_theirs = |body: &BodyRef| body.uri.owner == pass.author;
    match call {
        Call::GetBodies(get) => !get.refs.is_empty() && get.refs.iter().all(is_theirs),
        Call::GetParts(get) => is_theirs(&get.post),
        _ => false,
    }
}

/// Judges `asker` by the replica as it is now.
///
/// A `stale` replica may lack the entry that lets them in, be that their joining or a change to
/// public. So it gives no reason for a refusal but that it cannot tell.
pub(crate) fn check(
    group: &GroupReader,
    whole_since: u32,
    asker: &Asker,
    stale: bool,
) -> Result<(), Problem> {
    let judged = judge(group, whole_since, asker, Core::is_public);
    judged.map_err(|it| if stale { unconfirmed() } else { it })
}

/// Judges `asker` by a replica that has long been unconfirmed, and so may have missed a change to private.
pub(super) fn check_as_private(
    group: &GroupReader,
    whole_since: u32,
    asker: &Asker,
) -> Result<(), Problem> {
    judge(group, whole_since, asker, |_| false).map_err(|_| unconfirmed())
}

fn judge(
    group: &GroupReader,
    whole_since: u32,
    asker: &Asker,
    is_public: fn(&Core) -> bool,
) -> Result<(), Problem> {
    let loss = Loss::of(group, whole_since)?;
    match asker {
        _ if loss.core().is_some_and(is_public) => Ok(()),
        Asker::Operator => Ok(()),
        Asker::Anyone => Err(ProblemCode::AuthRequired
            .because("this group is private; send a member's pass with the request")),
        Asker::Member(pass) => match group
            .is_member(&pass.author, pass.key)
            .map_err(unreadable)?
        {
            (_, true) => check_device(&loss, pass.author, pass.key),
            _ if awaits_row(group, &loss, pass)? => Err(ProblemCode::Unavailable
                .because("the host is still letting this channel's readers in; try again soon")),
            _ => Err(Problem {
                asker: outsider(group, pass)?.map(Box::new),
                ..ProblemCode::Forbidden.because(
                    "this group is private, and the pass is not a current member's, or its key is \
                     revoked; join the group, or use another device",
                )
            }),
        },
    }
}

/// Whether a private log's group lets a device read it. The log's own row may be in arrears.
fn is_let_in(loss: &Loss, group: &GroupReader, did: &Did, key: PublicKey) -> Result<bool, Problem> {
    let within = loss.core().and_then(|it| it.within);
    let number = group.member(did).map_err(unreadable)?;
    let Some((within, number)) = within.zip(number) else {
        return Ok(false);
    };
    let keys = [PageKey::Core, PageKey::member(number)];
    let (_, pages) = group.pages(&keys).map_err(unreadable)?;
    let core = pages.first().and_then(|it| it.core());
    let both = core.zip(pages.last().and_then(|it| it.member(number)));
    Ok(
        both.is_some_and(|(core, row)| core.lets_read(within, number, row))
            && !group.is_revoked(did, key).map_err(unreadable)?,
    )
}

/// Whether only its arrears keep the holder of `pass` out of a private `log`.
fn awaits_row(log: &GroupReader, loss: &Loss, pass: &Pass) -> Result<bool, Problem> {
    let Some((group, _)) = loss.enclosing()? else {
        return Ok(false);
    };
    Ok(is_let_in(loss, &group, &pass.author, pass.key)?
        && !log.is_revoked(&pass.author, pass.key).map_err(unreadable)?)
}

/// Judges a current member's device at a node. A relay judges nobody while a seal has doubts.
fn check_device(loss: &Loss, did: Did, key: PublicKey) -> Result<(), Problem> {
    if let Some((group, whole_since)) = loss.enclosing()? {
        if !is_let_in(loss, &group, &did, key)? {
            return Err(ProblemCode::Forbidden.because(
                "this channel is private, and its group no longer lets this pass read it",
            ));
        }
        check_device(&Loss::of(&group, whole_since)?, did, key)?;
    }
    let seal = loss.core().and_then(|core| core.seal.as_deref());
    check_member(seal, loss.vouched(did)?.as_deref(), did, key)?;
    match loss.doubts(did, key)? {
        true => Err(waits(
            Awaits::Seal,
            "this group is private and sealed, since the host may have lost a ban; try again once \
             its owner and moderators are back, or the operator has ended the seal",
        )),
        false => Ok(()),
    }
}

/// The rule for a current member of a private group, whose key is not revoked. Nodes and [relays](super::Roster)
/// both judge by it, so any further reason to refuse such a member belongs here.
///
/// If only the member's root key and some devices may read, those are `vouched`.
pub(super) fn check_member(
    seal: Option<&Seal>,
    vouched: Option<&[PublicKey]>,
    did: Did,
    key: PublicKey,
) -> Result<(), Problem> {
    if seal.is_some_and(|it| it.shuts_out(did, key)) {
        return Err(ProblemCode::Forbidden.because(
            "this group is private, and its seal waits for a lost edit that put this member \
             out or revoked this key; try again once that is back or waived",
        ));
    }
    if vouched.is_some_and(|it| !it.contains(&key) && Did::of(&key) != did) {
        return Err(waits(
            Awaits::Vouch,
            "this group is private, and the host may have lost this device's revocation; have the \
             member's root key vouch for it, or the operator waive that",
        ));
    }
    Ok(())
}

fn waits(awaits: Awaits, message: &str) -> Problem {
    Problem {
        awaits: Some(awaits),
        ..ProblemCode::Forbidden.because(message)
    }
}

/// Keeps a list of members from letting anyone in elsewhere whom a bar or a loss keeps out here.
pub(super) fn qualify_members(
    group: &GroupReader,
    whole_since: u32,
    (get, found): (&GetMembers, &mut Members),
    asker: &Asker,
) -> Result<(), Problem> {
    let is_for_relay = matches!(asker, Asker::Operator);
    if whole_since <= 1 && !is_for_relay && get.key.is_none() {
        return Ok(());
    }
    let loss = Loss::of(group, whole_since)?;
    if is_for_relay {
        (found.sealed, found.lost) = (loss.is_sealed(), loss.wary_since());
        let dids = Vec::from_iter(found.members.iter().map(|row| row.did));
        for (row, unbarred) in (found.members.iter_mut()).zip(unbarred(group, &loss, &dids)?) {
            (row.vouched, row.unbarred) = (loss.vouched(row.did)?, unbarred);
        }
    }
    if whole_since <= 1 && !loss.is_of_reports() {
        return Ok(());
    }
    // A personal server asks so before it gives a peer anything. To give no row would say that the key is revoked.
    let is_private = !loss.core().is_some_and(Core::is_public);
    match get.did.zip(get.key) {
        Some((did, key)) if is_private && !found.members.is_empty() => {
            check_device(&loss, did, key)
        }
        _ => Ok(()),
    }
}

/// For each of these members, whether [`judge`] reads nothing against them that a relay would not hear of.
///
/// A rejected revocation bars its key, and makes no entry. Only someone who is not a member can have one rejected.
/// And the relay of a private channel's log does not follow its group, whose seal and vouches count after a loss.
/// A log of reports may still have rows for moderators whose role has lost its power.
fn unbarred(group: &GroupReader, loss: &Loss, dids: &[Did]) -> Result<Vec<bool>, Problem> {
    let own = group.have_revoked(dids).map_err(unreadable)?;
    let enclosing = match loss.enclosing()? {
        None => vec![false; dids.len()],
        Some((group, ..=1)) if !loss.is_of_reports() => {
            group.have_revoked(dids).map_err(unreadable)?
        }
        Some(_) => vec![true; dids.len()],
    };
    let both = own.into_iter().zip(enclosing);
    Ok(both.map(|(own, enclosing)| !own && !enclosing).collect())
}

/// Whether a group's devices need vouching while it is private.
pub(crate) fn is_wary(group: &GroupReader, whole_since: u32) -> Result<bool, Problem> {
    Ok(Loss::of(group, whole_since)?.wary_since().is_some())
}

/// The devices of a member's that are trusted, unless all are or that [cannot change](Loss::hears_vouch_of). It also says
/// whether that matters, since the others may not read the group or its private channels, or use the member's powers.
pub(crate) fn vouched(
    group: &GroupReader,
    whole_since: u32,
    pass: &Pass,
) -> Result<Option<(Vec<PublicKey>, bool)>, Problem> {
    if whole_since <= 1 {
        return Ok(None);
    }
    let loss = Loss::of(group, whole_since)?;
    if !own_row(group, pass)?.is_some_and(|(_, row)| loss.hears_vouch_of(&row)) {
        return Ok(None);
    }
    let matters =
        loss.core().is_none_or(Core::has_secrets) || loss.rank_of(&pass.author)?.is_some();
    Ok(loss.vouched(pass.author)?.map(|it| (it, matters)))
}

/// Whether the asker may have the host fetch their own bodies, but is not given them, since their device may be a stolen one.
pub(super) fn may_only_offer(
    log: &GroupReader,
    whole_since: u32,
    asker: &Asker,
) -> Result<bool, Problem> {
    let (Asker::Member(pass), 2..) = (asker, whole_since) else {
        return Ok(false);
    };
    let loss = Loss::of(log, whole_since)?;
    if loss.core().is_some_and(Core::is_public) {
        return Ok(false);
    }
    let enclosing = loss.enclosing()?;
    let trusted = vouched(
        enclosing.as_ref().map_or(log, |it| &it.0),
        whole_since,
        pass,
    )?;
    let trusted = trusted.as_ref().map(|(keys, _)| &keys[..]);
    Ok(check_member(None, trusted, pass.author, pass.key).is_err())
}

/// The row of the member whose pass this is, and the entry that it is as of. A stranger and a
/// revoked key have none.
#[expect(
    clippy::indexing_slicing,
    reason = "a read gives one result for each key"
)]
pub(crate) fn own_row(group: &GroupReader, pass: &Pass) -> Result<Option<(Seq, Member)>, Problem> {
    let is_revoked = group.is_revoked(&pass.author, pass.key);
    let is_revoked = is_revoked.map_err(unreadable)?;
    let number = group.member(&pass.author).map_err(unreadable)?;
    let Some(number) = number.filter(|_| !is_revoked) else {
        return Ok(None);
    };
    let (head, pages) = (group.pages(&[PageKey::member(number)])).map_err(unreadable)?;
    let member = pages[0].member(number);
    let member = member.ok_or_else(|| unreadable("a member has no row"))?;
    Ok(Some((head, member.clone())))
}

/// Someone who is refused is told where they stand, as the verdict on any edit of theirs would.
fn outsider(group: &GroupReader, pass: &Pass) -> Result<Option<Outsider>, Problem> {
    Ok(own_row(group, pass)?.map(|(_, member)| Outsider {
        did: member.did,
        standing: member.standing,
        since: member.since,
    }))
}

/// Who `asker` is, and the last entry that can be a post of theirs. For someone who has gone, that
/// is the entry which ended their membership, so they learn nothing of what came after it.
///
/// A stranger and a revoked key are told that there is no such group. So is everyone by a `stale`
/// replica, which may lack a revocation.
pub(crate) fn check_author(
    group: &GroupReader,
    asker: &Asker,
    stale: bool,
) -> Result<(Did, Seq), Problem> {
    let (Asker::Member(pass), false) = (asker, stale) else {
        return Err(unknown_group(stale));
    };
    let (head, member) = own_row(group, pass)?.ok_or_else(|| unknown_group(false))?;
    Ok(match member.standing {
        Standing::Active => (pass.author, head),
        _ => (pass.author, member.since),
    })
}

/// Anyone can sign a run and ask for its verdicts. Unless they may read the group, the reply's
/// number is the highest that those verdicts give, or it would show how busy a private group is.
pub(super) fn withhold_head(
    group: &GroupReader,
    whole_since: u32,
    asker: &Asker,
    found: &mut Verdicts,
) {
    // A stale list of members may name someone who has since been banned.
    let asker = if found.stale { &Asker::Anyone } else { asker };
    if check(group, whole_since, asker, found.stale).is_err() {
        let numbers = found.verdicts.iter().filter_map(|it| match it.verdict {
            Verdict::Saved(seq) => Some(seq),
            Verdict::Rejected(_) => None,
        });
        found.seq = numbers.max().unwrap_or(0);
    }
}

pub(crate) fn unconfirmed() -> Problem {
    ProblemCode::Unavailable.because(
        "this server cannot confirm who may read this group; try again soon, or try another server",
    )
}

pub(crate) fn unknown_group(stale: bool) -> Problem {
    if stale {
        return ProblemCode::Unavailable.because(
            "this server knows of no such group, but cannot confirm that it is current; try \
             again soon, or try another server",
        );
    }
    ProblemCode::NotFound.because("this host has no such group; check the id and the address")
}

pub(crate) fn unreadable(cause: impl Display) -> Problem {
    ProblemCode::Unavailable.because(format!(
        "this node cannot read its replica of the group ({cause}); try again soon, or try another"
    ))
}
