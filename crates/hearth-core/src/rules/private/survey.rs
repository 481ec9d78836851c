//! What a group's private channels must agree with.

use super::JOINED_SINCE_RULES;
use super::arrears::AllArrears;
use crate::page::{Core, Member, PAGE_ROWS, Readership};
use crate::rules::{Ledger, Memo, seal};
use crate::{
    Did, Effect, Entry, GroupId, MemberNo, Note, OpenRun, Page, PageKey, PublicKey, RoleNo,
    RoleSpec, Standing, Within, limits,
};

/// The group that is surveyed, and on what terms.
#[derive(Clone, Copy)]
pub struct Subject {
    /// The group.
    pub group: GroupId,
    /// The host's epoch.
    pub epoch: u32,
    /// The version of the rules.
    pub rules: u16,
}

/// A group's settings and some of its members, as they are now.
pub struct Survey {
    pub(super) host: PublicKey,
    pub(super) epoch: u32,
    /// Whether the rules are those from [`JOINED_SINCE_RULES`] on.
    pub(super) is_joined: bool,
    /// How many numbers the group has given.
    pub(super) known: MemberNo,
    pub(super) owner: Did,
    pub(super) roles: Vec<RoleSpec>,
    /// Whether the group has a seal or is due one, even if the operator has ended that.
    pub(super) is_sealed: bool,
    pub(super) rooms: Vec<Room>,
    /// The owner, and then those who may have changed, or be new to a channel.
    pub(super) people: Vec<Person>,
}

/// A private channel, or the log of reports.
pub(super) struct Room {
    pub(super) within: Within,
    /// The roles whose holders read it.
    pub(super) roles: Vec<RoleNo>,
    pub(super) name: String,
    /// Whether it is read-only, and its slow mode.
    pub(super) limits: (bool, u16),
    pub(super) is_closed: bool,
}

/// One person, as their group has them.
pub(super) struct Person {
    pub(super) did: Did,
    pub(super) number: MemberNo,
    pub(super) standing: Standing,
    /// Whether a ban hides their posts, and their reactions.
    pub(super) hidden: (bool, bool),
    pub(super) roles: Vec<RoleNo>,
    pub(super) timeout_ms: u64,
    pub(super) name: String,
    /// Whether they need a number in the channel, even if they are out.
    pub(super) needs_number: bool,
}

impl Survey {
    /// Whether any of a run's new entries could concern a private channel. Posts and reactions do not.
    #[inline]
    pub fn may_be_due(entries: &[Entry]) -> bool {
        entries.iter().any(concerns_channels)
    }

    /// What follows from the newest `entries` of `group`, unless it has no private channel.
    pub fn after<L: Ledger>(
        ledger: &mut L,
        subject: Subject,
        entries: &[Entry],
    ) -> Result<Option<Self>, L::Error> {
        let Some(mut survey) = Self::of(ledger, subject)? else {
            return Ok(None);
        };
        let mut numbers = Vec::new();
        for entry in entries.iter().filter(|it| concerns_channels(it)) {
            match entry.effect {
                Effect::Standing { member, .. }
                | Effect::AssignRole { member, .. }
                | Effect::Timeout { member, .. } => numbers.push(member),
                Effect::Name { .. } => numbers.extend(ledger.author(&entry.author)?.member),
                // The rest can concern any number of members, and is left as arrears.
                _ if survey.is_joined => {}
                Effect::Channel {
                    role: Some(role), ..
                } => numbers.extend(holders(ledger, &[role])?),
                // Its holders may have become moderators, or have ceased to be.
                Effect::Role { role, .. } if core(ledger)?.has_reports => {
                    numbers.extend(holders(ledger, &[role])?)
                }
                Effect::Abandon { note: Some(_), .. } => {
                    let roles = core(ledger)?.roles_of(Readership::Moderators);
                    numbers.extend(holders(ledger, &roles)?);
                }
                _ => {}
            }
        }
        numbers.sort_unstable();
        numbers.dedup();
        for number in numbers {
            survey.people.extend(person(ledger, number)?);
        }
        Ok(Some(survey))
    }

    /// What must precede a `run` whose author's row in a private log may be missing or behind. They `need_a_number`,
    /// though they may not read it, for a report or for one that returns after a loss. The role that once gave them a
    /// number may never come back.
    pub fn before_run<L: Ledger>(
        ledger: &mut L,
        subject: Subject,
        run: &OpenRun,
        need_a_number: bool,
    ) -> Result<Option<Self>, L::Error> {
        let number = ledger.author(&run.run.author)?.member;
        let (Some(number), Some(mut survey)) = (number, Self::of(ledger, subject)?) else {
            return Ok(None);
        };
        survey
            .people
            .extend(person(ledger, number)?.map(|it| Person {
                needs_number: need_a_number,
                ..it
            }));
        Ok(Some(survey))
    }

    /// Takes the next members off a group's [arrears](super::arrears), for about as many `rows` as are left, and gives the log that they
    /// are to be brought level in.
    pub fn of_arrears<L: Ledger>(
        ledger: &mut L,
        subject: Subject,
        rows: &mut usize,
    ) -> Result<Option<(Self, Within)>, L::Error> {
        let mut all = AllArrears.get(ledger)?.unwrap_or_default();
        let Some(owed) = all.first_mut().filter(|_| *rows > 0) else {
            return Ok(None);
        };
        let Some(mut survey) = Self::of(ledger, subject)? else {
            return Ok(None);
        };
        let (group, channel) = (subject.group, owed.channel);
        let room = survey.rooms.iter().find(|it| owed.are_of(it.within));
        let roles = [room.map_or(&[][..], |it| &it.roles), &owed.former].concat();
        *rows -= 1;
        for number in owed.members.by_ref() {
            let row = ledger.page(PageKey::member(number))?.member(number);
            let held = row.map_or(&[][..], |it| &it.roles);
            let mut cost = usize::from(number % PAGE_ROWS == PAGE_ROWS - 1);
            if held.iter().any(|it| roles.contains(it)) {
                cost += 2 + held.len();
                survey.people.extend(person(ledger, number)?);
            }
            *rows = rows.saturating_sub(cost);
            if *rows == 0 {
                break;
            }
        }
        all.retain(|it| !it.members.is_empty());
        AllArrears.put(ledger, &all);
        Ok(Some((survey, Within { group, channel })))
    }

    /// The private channels.
    pub fn channels(&self) -> impl Iterator<Item = Within> {
        self.rooms.iter().map(|it| it.within)
    }

    fn of<L: Ledger>(ledger: &mut L, subject: Subject) -> Result<Option<Self>, L::Error> {
        let (group, epoch) = (subject.group, subject.epoch);
        let core = core(ledger)?;
        let room = |(within, readers): (Within, _)| {
            let channel = core.channel(&within.channel).map(|it| it.1);
            Room {
                within,
                roles: core.roles_of(readers),
                name: channel.map_or("reports", |it| &it.name).into(),
                limits: channel.map_or((false, limits::REPORT_SECONDS), |it| {
                    (it.read_only.is_some(), it.slow)
                }),
                is_closed: channel.is_some_and(|it| it.closed.is_some()),
            }
        };
        let rooms = Vec::from_iter(core.private_logs(group).map(room));
        let Some(host) = core.host.filter(|_| !rooms.is_empty()) else {
            return Ok(None);
        };
        let roles = core.roles.iter().map(|it| it.spec.clone()).collect();
        let (owner, known, has_seal) = (core.owner, core.known, core.seal.is_some());
        let is_sealed = has_seal || epoch > 1 && seal::lineage(ledger)?.is_due(epoch);
        Ok(person(ledger, owner)?.map(|owner| Self {
            host,
            epoch,
            is_joined: subject.rules >= JOINED_SINCE_RULES,
            known,
            owner: owner.did,
            roles,
            is_sealed,
            rooms,
            people: vec![owner],
        }))
    }
}

fn concerns_channels(entry: &Entry) -> bool {
    match entry.effect {
        // A newcomer has no role.
        Effect::Standing {
            from: None,
            to: Standing::Active | Standing::Requested,
            ..
        } => false,
        Effect::Standing { .. }
        | Effect::AssignRole { .. }
        | Effect::Timeout { .. }
        | Effect::Name { .. }
        | Effect::Owner { .. }
        | Effect::Role { .. }
        | Effect::Channel { .. }
        | Effect::CloseChannel { .. }
        | Effect::LimitChannel { .. } => true,
        Effect::Abandon { .. } => entry.moves_seal() || entry.note() == Some(&Note::Reports {}),
        Effect::Found { .. }
        | Effect::Profile { .. }
        | Effect::Door { .. }
        | Effect::CreateInvite { .. }
        | Effect::RevokeInvite { .. }
        | Effect::Pin { .. }
        | Effect::Unpin { .. }
        | Effect::Hide { .. }
        | Effect::Post(_)
        | Effect::Revise(_)
        | Effect::React(_)
        | Effect::Retract { .. }
        | Effect::RevokeKey { .. } => false,
    }
}

#[expect(clippy::expect_used, reason = "the core's key holds the core")]
pub(in crate::rules) fn core<L: Ledger>(ledger: &mut L) -> Result<&Core, L::Error> {
    let page = ledger.page(PageKey::Core)?;
    Ok(page.core().expect("the core's key holds the core"))
}

pub(super) fn row<L: Ledger>(ledger: &mut L, number: MemberNo) -> Result<Option<Member>, L::Error> {
    Ok(ledger
        .page(PageKey::member(number))?
        .member(number)
        .cloned())
}

/// Whether a ban hides someone's posts, and their reactions.
pub(super) fn hiding<L: Ledger>(ledger: &mut L, did: &Did) -> Result<(bool, bool), L::Error> {
    let ban = core(ledger)?.hidden_author(did);
    Ok((ban.is_some(), ban.is_some_and(|it| it.member.is_some())))
}

pub(super) fn name<L: Ledger>(ledger: &mut L, did: &Did) -> Result<String, L::Error> {
    Ok(ledger
        .page(PageKey::names(did))?
        .name(did)
        .unwrap_or_default()
        .into())
}

fn person<L: Ledger>(ledger: &mut L, number: MemberNo) -> Result<Option<Person>, L::Error> {
    let Some(row) = row(ledger, number)? else {
        return Ok(None);
    };
    Ok(Some(Person {
        did: row.did,
        number,
        standing: row.standing,
        hidden: hiding(ledger, &row.did)?,
        roles: row.roles,
        timeout_ms: row.timeout.map_or(0, |it| it.until_ms),
        name: name(ledger, &row.did)?,
        needs_number: false,
    }))
}

fn holders<L: Ledger>(ledger: &mut L, roles: &[RoleNo]) -> Result<Vec<MemberNo>, L::Error> {
    let mut holders = Vec::new();
    for page in 0..core(ledger)?.known.div_ceil(PAGE_ROWS) {
        if let Page::Members(rows) = ledger.page(PageKey::Members(page))? {
            let rows = (page * PAGE_ROWS..).zip(rows);
            holders.extend(rows.filter_map(|(number, it)| {
                it.roles
                    .iter()
                    .any(|it| roles.contains(it))
                    .then_some(number)
            }));
        }
    }
    Ok(holders)
}
