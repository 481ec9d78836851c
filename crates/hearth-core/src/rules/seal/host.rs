//! The steps that the host takes by itself, before and after a run.
//!
//! They depend on what an audit cannot see: the epoch, edits that only waited, and which devices
//! each member has used. So an audit takes them as they are, if they [may be taken](may_take).

use super::edits::{sort_recalled, waits_for};
use super::{LineageOf, doubt, givings, guesses, is_unlisted, lineage, state, vouching};
use crate::page::{Awaited, Claimed, PAGE_ROWS, Role, SealStep};
use crate::rules::{Barred, Decided, Ledger, Memo, Twin, private, reset, returning};
use crate::{
    Action, Class, Closes, Did, EditId, Entry, NamedClosing, OpenRun, Page, PageKey, Permission,
    Place, Precedent, Retry, RoleSpec, Standing, Wait, limits,
};

/// Whoever has one of these can make a closing, or can let someone else.
const CLOSING: [Permission; 5] = [
    Permission::Profile,
    Permission::Roles,
    Permission::Invite,
    Permission::Remove,
    Permission::Ban,
];

/// The step that must precede a run: the one that seals the group in `epoch`, or that adds someone
/// whom the run shows to have had the power to make a closing.
pub fn before_run<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
    epoch: u32,
    rules: u16,
) -> Result<Option<SealStep>, L::Error> {
    if epoch <= 1 || ledger.head() == 0 {
        return Ok(None);
    }
    let lineage = lineage(ledger)?;
    let returns = run.precedent.as_ref().is_some_and(Precedent::proves_saving);
    if returns && run.picked.is_none() {
        givings::note(ledger, run, rules)?;
    }
    let begins = if lineage.is_due(epoch) {
        Some(ledger.head())
    } else {
        // Its founding came back with no proof, so all but that is new.
        let mut actions = run.edits.iter().map(|(_, it)| &it.action);
        let is_older = run.precedent.is_some() || actions.any(|it| recalls_before(it, epoch));
        (is_older && !lineage.has_reached(epoch)).then_some(1)
    };
    let since = begins.map(|seq| Place { epoch, seq }).or(lineage.latest());
    // What an awaited member sends with no proof may be a lost edit too.
    let is_awaited = state(ledger)?.is_some_and(|it| it.awaits(&run.run.author));
    let is_telling = returns || is_awaited;
    let (Some(since), true) = (since, begins.is_some() || is_telling) else {
        return Ok(None);
    };
    let mut devices = Vec::new();
    if begins.is_some() {
        vouching::begin(ledger, &lineage, epoch, rules)?;
        devices.extend(closers(ledger)?);
    }
    let is_closer = devices.iter().any(|it| it.did == run.run.author);
    let has_a_say = !run.group.is_channel()
        && (returns || (is_awaited || is_closer) && !is_revoked(ledger, run)?);
    let mut reasons = Vec::from_iter(devices.iter().map(|it| (it.did, None)));
    let mut shown_roles = Vec::new();
    for (id, edit) in run.edits.iter().filter(|_| has_a_say) {
        // A role may have any number of holders, and they are listed once.
        let role = closing_role(&edit.action);
        if role.is_some_and(|it| shown_roles.contains(&it)) {
            continue;
        }
        let (shown, guessed) = shown_by(ledger, run, &edit.action)?;
        // A revoked device cannot ask what has survived, and sends it all. That shows nothing lost.
        let may_be_old = rules >= 4 && !shown.is_empty();
        if !(may_be_old && matches!(ledger.decided(id)?, Some(Decided::Saved { .. }))) {
            let guess = |did| (guessed == Some(did) && did != run.run.author).then_some(*id);
            reasons.extend(shown.iter().map(|it| (it.did, guess(it.did))));
            devices.extend(shown);
            shown_roles.extend(role);
        }
    }
    let step = wait_for(ledger, since, with_roots(devices, rules), false)?;
    if let (SealStep::Waits { awaited, .. }, guesses::SINCE_RULES..) = (&step, rules) {
        guesses::note_all(ledger, since.epoch, awaited, reasons)?;
    }
    let is_news = matches!(&step, SealStep::Waits { awaited, .. } if !awaited.is_empty());
    Ok((is_news || begins.is_some()).then_some(step))
}

/// Puts each member's root key before their devices. Any device that the host knows of may be one whose
/// revocation it has lost, and only that key cannot be.
fn with_roots(devices: Vec<Awaited>, rules: u16) -> Vec<Awaited> {
    let both = |device @ Awaited { did, .. }| {
        let key = did.root_key().ok().filter(|_| rules >= doubt::SINCE_RULES);
        [key.map(|_| Awaited { did, key }), Some(device)]
    };
    devices.into_iter().flat_map(both).flatten().collect()
}

/// Whether a run's key is known to be revoked, though that edit may not be back.
fn is_revoked<L: Ledger>(ledger: &mut L, run: &OpenRun) -> Result<bool, L::Error> {
    let (did, key) = (run.run.author, run.run.key);
    let is_missing = state(ledger)?.is_some_and(|it| it.misses_revocation_of(did, key));
    Ok(run.is_revoked || is_missing || ledger.tombstone(&did, &Barred::Key(key))?.is_some())
}

/// The step that must follow a run: the one that takes from the seal what the run has met, or that
/// lists more of those whom it awaits. `founds` says that the run founded the group.
#[expect(clippy::expect_used, reason = "it was chosen for its key")]
pub fn after_run<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
    epoch: u32,
    rules: u16,
    founds: bool,
) -> Result<Option<SealStep>, L::Error> {
    if epoch <= 1 || ledger.head() == 0 {
        return Ok(None);
    }
    if founds && run.precedent.is_none() {
        let mut lineage = lineage(ledger)?;
        lineage.founded = epoch;
        LineageOf.put(ledger, &lineage);
    }
    let Some(seal) = state(ledger)? else {
        return Ok(None);
    };
    let (after, needs_more) = (seal.after, seal.more && seal.awaited.is_empty());
    let author = run.run.author;
    let (missing, claimed) = (seal.missing.clone(), seal.claimed.clone());
    let (mut awaited, seals_epoch) = (seal.awaited.clone(), seal.epoch);
    let mut needless = Vec::new();
    if rules >= guesses::SINCE_RULES {
        for did in guesses::disproved(ledger, seals_epoch, run)? {
            needless.extend(awaited.iter().filter(|it| it.did == did));
        }
    }
    let mut shut =
        Vec::from_iter((run.edits.iter()).filter_map(|(_, it)| it.action.closes(author)));
    for (_, edit) in &run.edits {
        if let Action::AssignRole {
            role,
            member: did,
            on: false,
        } = edit.action
        {
            shut.push(Closes::Holding { did, role });
        } else if let Action::ChangeRole { role, .. } = edit.action {
            shut.push(Closes::Hiding { role });
        }
    }
    // An invite with two names can be ended by either, and the run may have given it the second.
    let listed = missing.iter().chain(claimed.iter().map(|it| &it.closing));
    for closes in Vec::from_iter(listed.map(|it| it.closes).chain(shut.iter().copied())) {
        if let Closes::Invite { invite } = closes
            && let Some(twin) = Twin(invite).get(ledger)?
        {
            shut.extend([closes, Closes::Invite { invite: twin }]);
        }
    }
    let is_touched = |closes: &Closes| shut.iter().any(|it| it.shares_subject(closes));
    let lists = |action: &Action| matches!(action, Action::Recall { .. } | Action::Claim { .. });
    let is_listing = run.edits.iter().any(|(_, it)| lists(&it.action));
    let may_be_met = |it: &NamedClosing| {
        is_listing || is_touched(&it.closes) || run.edits.iter().any(|(id, _)| *id == it.id)
    };
    awaited.retain(|it| (it.key).is_some_and(|key| is_touched(&Closes::Key { did: it.did, key })));
    if needs_more {
        let devices = with_roots(closers(ledger)?, rules);
        let step = wait_for(ledger, Place { epoch, seq: after }, devices, true)?;
        return Ok(Some(step));
    }
    let (mut closings, mut devices) = (Vec::new(), needless);
    for closing in missing {
        let is_met = may_be_met(&closing) && returning::is_met(ledger, &closing, after)?
            || returning::is_replaced_by(ledger, &closing, run)?;
        closings.extend(is_met.then_some(closing.id));
    }
    for Claimed { id, closing } in claimed {
        let is_met = may_be_met(&closing) && returning::is_claim_met(ledger, &closing, after)?
            || returning::is_replaced_by(ledger, &closing, run)?;
        closings.extend(is_met.then_some(id));
    }
    for device in awaited {
        let key = Barred::Key(device.key.expect("it was chosen for its key"));
        devices.extend(ledger.tombstone(&device.did, &key)?.map(|_| device));
    }
    let is_news = !closings.is_empty() || !devices.is_empty();
    Ok(is_news.then_some(SealStep::Met { closings, devices }))
}

/// The step by which a group's seal waits for the closings that a `run` recalls to one of its private logs, if any are
/// missing. It is an error if the seal has no room for them.
pub fn recalled_in_private<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
) -> Result<Result<Option<SealStep>, Retry>, L::Error> {
    let Some(since) = lineage(ledger)?.latest() else {
        return Ok(Ok(None));
    };
    let mut missing = Vec::new();
    for (_, edit) in &run.edits {
        if let Action::Recall { closings } = &edit.action {
            for closing in sort_recalled(ledger, closings, since)?.0 {
                missing.extend((!missing.contains(&closing)).then_some(closing));
            }
        }
    }
    if missing.is_empty() {
        return Ok(Ok(None));
    }
    Ok(waits_for(ledger, since, missing)?.map(Some).ok_or(Retry {
        why: Wait::Sealed,
        delay_ms: super::DELAY_MS,
        edit: None,
    }))
}

/// The next entry, which takes a step in the host's name.
#[expect(clippy::expect_used, reason = "a group with an entry has a host")]
pub fn entry_for<L: Ledger>(
    ledger: &mut L,
    step: SealStep,
    now_ms: u64,
) -> Result<Entry, L::Error> {
    let core = ledger.page(PageKey::Core)?.core();
    let host = core.and_then(|core| core.host);
    let seq = ledger.head() + 1;
    let id = reset::id_of(seq, now_ms);
    Ok(Entry {
        seq,
        time_ms: now_ms,
        id,
        author: Did::of(&host.expect("a group with an entry has a host")),
        effect: step.into_effect(id),
    })
}

/// Whether an entry in the host's name takes a step that is the host's to take, in a log of `epoch`.
pub fn may_take(entry: &Entry, epoch: u32) -> bool {
    match entry.seal_step() {
        Some(&SealStep::Waits {
            epoch: of, after, ..
        }) => (2..=epoch).contains(&of) && after < entry.seq,
        Some(SealStep::Met { .. }) => true,
        _ => false,
    }
}

/// The step that waits for those of `devices` that are still to report, as far as there is room.
/// Unless they are `all` that there are, a seal that had more still has.
fn wait_for<L: Ledger>(
    ledger: &mut L,
    since: Place,
    devices: Vec<Awaited>,
    all: bool,
) -> Result<SealStep, L::Error> {
    let (listed, had_more) = state(ledger)?.map_or((0, false), |it| (it.awaited.len(), it.more));
    let room = limits::AWAITED.saturating_sub(listed);
    let mut awaited = Vec::new();
    for device in devices {
        if awaited.len() <= room
            && !awaited.contains(&device)
            && is_unlisted(ledger, since.epoch, device)?
        {
            awaited.push(device);
        }
    }
    let more = awaited.len() > room || had_more && !all;
    awaited.truncate(room);
    Ok(SealStep::Waits {
        epoch: since.epoch,
        after: since.seq,
        awaited,
        more,
        missing: Vec::new(),
    })
}

/// Who could make a closing, by the evidence of an edit that was lost. That edit may yet wait, or be void.
/// It also gives the member who is among them only because their role is not back.
#[expect(clippy::expect_used, reason = "the core's key holds the core")]
fn shown_by<L: Ledger>(
    ledger: &mut L,
    run: &OpenRun,
    action: &Action,
) -> Result<(Vec<Awaited>, Option<Did>), L::Error> {
    let did = run.run.author;
    let action = &returning::twins::renamed(ledger, action)?;
    let core = ledger.page(PageKey::Core)?.core();
    let core = core.expect("the core's key holds the core");
    let mut guessed = None;
    let members = match *action {
        Action::HandOver { member } => vec![member],
        Action::AssignRole { role, member, .. }
            if core.role(&role).is_none_or(|(_, it)| closes(&it.spec)) =>
        {
            guessed = core.role(&role).is_none().then_some(member);
            vec![member]
        }
        Action::ChangeRole { role, ref spec, .. } if closes(spec) => {
            holders(ledger, |held| held.id == role)?
        }
        Action::Leave {} => return Ok((Vec::new(), None)),
        ref other => {
            if other.class() == Class::Withdrawal || other.closes(did).is_none() {
                return Ok((Vec::new(), None));
            }
            Vec::new()
        }
    };
    let mut devices = devices_of(ledger, &members)?;
    let key = Some(run.run.key);
    devices.push(Awaited { did, key });
    Ok((devices, guessed))
}

/// The role that an action lets make closings.
fn closing_role(action: &Action) -> Option<EditId> {
    let Action::ChangeRole { role, spec, .. } = action else {
        return None;
    };
    closes(spec).then_some(*role)
}

fn recalls_before(action: &Action, epoch: u32) -> bool {
    matches!(action, Action::Recall { closings } if closings.unverified().is_ok_and(|it| it.epoch < epoch))
}

fn closes(role: &RoleSpec) -> bool {
    role.permissions.iter().any(|it| CLOSING.contains(it))
}

/// The devices of all who can make a closing now. A private channel's closings are its group's.
fn closers<L: Ledger>(ledger: &mut L) -> Result<Vec<Awaited>, L::Error> {
    let core = ledger.page(PageKey::Core)?.core();
    if let Some(host) = core.and_then(|it| it.within.and(it.host)) {
        return Ok(vec![private::group_seal(host)]);
    }
    let members = holders(ledger, |role| closes(&role.spec))?;
    devices_of(ledger, &members)
}

/// The owner, and the members who hold a role that is `wanted`.
#[expect(clippy::expect_used, reason = "the core's key holds the core")]
fn holders<L: Ledger>(
    ledger: &mut L,
    wanted: impl Fn(&Role) -> bool,
) -> Result<Vec<Did>, L::Error> {
    let core = ledger.page(PageKey::Core)?.core();
    let core = core.expect("the core's key holds the core");
    let roles = (0..)
        .zip(&core.roles)
        .filter_map(|(number, it)| wanted(it).then_some(number));
    let (roles, owner, known) = (Vec::from_iter(roles), core.owner, core.known);
    let row = ledger.page(PageKey::member(owner))?.member(owner);
    let mut holders = Vec::from_iter(row.map(|it| it.did));
    for page in (0..known.div_ceil(PAGE_ROWS)).take_while(|_| !roles.is_empty()) {
        if let Page::Members(rows) = ledger.page(PageKey::Members(page))? {
            let active = rows.iter().filter(|it| it.standing == Standing::Active);
            let holding = active.filter(|it| it.roles.iter().any(|role| roles.contains(role)));
            holders.extend(holding.map(|it| it.did));
        }
    }
    Ok(holders)
}

/// The devices that each member has used here. A root key is none: it signs revocations, and is then
/// put away.
fn devices_of<L: Ledger>(ledger: &mut L, members: &[Did]) -> Result<Vec<Awaited>, L::Error> {
    let mut devices = Vec::new();
    for &did in members {
        let mut keys = Vec::new();
        for key in ledger.devices(&did)? {
            let is_good =
                Did::of(&key) != did && ledger.tombstone(&did, &Barred::Key(key))?.is_none();
            keys.extend(is_good.then_some(Some(key)));
        }
        keys.extend(keys.is_empty().then_some(None));
        devices.extend(keys.into_iter().map(|key| Awaited { did, key }));
    }
    Ok(devices)
}
