//! Who may read a group: anyone if it is public, and else its current members, by a key that they
//! have not revoked. A seal that lists the loss of a ban, a leaving, a revocation or a change to
//! private stands in for it.

use std::fmt::Display;

use hearth_core::page::{Core, Member, Seal};
use hearth_core::wire::call::{BodyRef, Verdicts};
use hearth_core::wire::{Call, Outsider, Pass, Problem, ProblemCode};
use hearth_core::{Did, PageKey, Seq, Standing, Verdict};
use hearth_replica::machine::GroupReader;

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
    call: &Call,
    asker: &Asker,
    stale: bool,
) -> Result<Option<Seq>, Problem> {
    if !call.needs_access() {
        return Ok(None);
    }
    match check(group, asker, stale) {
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
pub(crate) fn check(group: &GroupReader, asker: &Asker, stale: bool) -> Result<(), Problem> {
    judge(group, asker, Core::is_public).map_err(|it| if stale { unconfirmed() } else { it })
}

/// Judges `asker` by a replica that has long been unconfirmed, and so may have missed a change to private.
pub(super) fn check_as_private(group: &GroupReader, asker: &Asker) -> Result<(), Problem> {
    judge(group, asker, |_| false).map_err(|_| unconfirmed())
}

#[expect(
    clippy::indexing_slicing,
    reason = "a read gives one result for each key"
)]
fn judge(group: &GroupReader, asker: &Asker, is_public: fn(&Core) -> bool) -> Result<(), Problem> {
    let (_, pages) = group.pages(&[PageKey::Core]).map_err(unreadable)?;
    let public = pages[0].core().is_some_and(is_public);
    let seal = pages[0].core().and_then(|core| core.seal.as_deref());
    match asker {
        _ if public => Ok(()),
        Asker::Operator => Ok(()),
        Asker::Anyone => Err(ProblemCode::AuthRequired
            .because("this group is private; send a member's pass with the request")),
        Asker::Member(pass) => match group
            .is_member(&pass.author, pass.key)
            .map_err(unreadable)?
        {
            (_, true) => check_member(seal, pass),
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

/// The rule for a current member of a private group, whose key is not revoked. Nodes and [relays](super::Roster)
/// both judge by it, so any further reason to refuse such a member belongs here.
pub(super) fn check_member(seal: Option<&Seal>, pass: &Pass) -> Result<(), Problem> {
    if seal.is_some_and(|it| it.shuts_out(pass.author, pass.key)) {
        return Err(ProblemCode::Forbidden.because(
            "this group is private, and its seal waits for a lost edit that put this member \
             out or revoked this key; try again once that is back or waived",
        ));
    }
    Ok(())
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
pub(super) fn withhold_head(group: &GroupReader, asker: &Asker, found: &mut Verdicts) {
    // A stale list of members may name someone who has since been banned.
    let asker = if found.stale { &Asker::Anyone } else { asker };
    if check(group, asker, found.stale).is_err() {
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
