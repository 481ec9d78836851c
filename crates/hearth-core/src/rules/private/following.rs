//! The entries that bring a private channel's log level with its group.

use std::ops::Range;

use super::arrears::Arrears;
use super::group_seal;
use super::survey::{Person, Room, Survey, core, hiding, name, row};
use crate::page::SealStep;
use crate::rules::{Ledger, reset, seal};
use crate::{Did, Effect, Entry, MemberNo, Permission, Profile, RoleNo, Standing, Within};

/// A channel's log, while the host writes to it.
struct Log<'a, L: Ledger> {
    ledger: &'a mut L,
    survey: &'a Survey,
    room: &'a Room,
    now_ms: u64,
    enter: fn(&mut L, Entry) -> Result<(), L::Error>,
    /// How many more roles may be given now.
    givings: &'a mut usize,
    arrears: Option<Arrears>,
}

impl Survey {
    /// Has `enter` [add](reset::enter) what the log of one of its [channels](Self::channels) lacks, from its
    /// founding on. A log that is another's, since their ids collide, gets nothing.
    ///
    /// It gives no more roles than there are `givings` left, and returns what the log is still owed.
    pub fn bring_level<L: Ledger>(
        &self,
        ledger: &mut L,
        within: Within,
        (now_ms, givings): (u64, &mut usize),
        enter: fn(&mut L, Entry) -> Result<(), L::Error>,
    ) -> Result<Option<Arrears>, L::Error> {
        let Some(room) = self.rooms.iter().find(|it| it.within == within) else {
            return Ok(None);
        };
        let mut log = Log {
            ledger,
            survey: self,
            room,
            now_ms,
            enter,
            givings,
            arrears: None,
        };
        if log.ledger.head() == 0 {
            let name = room.name.clone();
            let found = Effect::Found {
                host: self.host,
                profile: Profile {
                    name,
                    ..Profile::default()
                },
                within: Some(within),
            };
            log.write_as(self.owner, found)?;
            log.owe(0..self.known, None);
        } else if core(log.ledger)?.within != Some(within) {
            return Ok(None);
        }
        log.follow_seal()?;
        log.follow_settings()?;
        // The owner comes first, so that what is known of a former one has the last word.
        let mut people = self.people.iter();
        (people.next().into_iter()).try_for_each(|it| log.follow_person(it))?;
        log.follow_owner()?;
        people.try_for_each(|it| log.follow_person(it))?;
        Ok(log.arrears.filter(|_| self.is_joined))
    }
}

impl<L: Ledger> Log<'_, L> {
    /// Leaves some `members` of the group for later. Those who hold the `former` role may have lost their access.
    fn owe(&mut self, members: Range<MemberNo>, former: Option<RoleNo>) {
        let more = Arrears {
            channel: self.room.within.channel,
            members,
            former: Vec::from_iter(former),
        };
        self.arrears.get_or_insert_with(|| more.clone()).add(&more);
    }

    fn write_as(&mut self, author: Did, effect: Effect) -> Result<(), L::Error> {
        let (seq, time_ms) = (self.ledger.head() + 1, self.now_ms);
        let id = reset::id_of(seq, time_ms);
        (self.enter)(
            self.ledger,
            Entry {
                seq,
                time_ms,
                id,
                author,
                effect,
            },
        )
    }

    fn write(&mut self, effect: Effect) -> Result<(), L::Error> {
        self.write_as(Did::of(&self.survey.host), effect)
    }

    fn step(&mut self, step: SealStep) -> Result<(), L::Error> {
        let entry = seal::entry_for(self.ledger, step, self.now_ms)?;
        (self.enter)(self.ledger, entry)
    }

    /// Each epoch is marked by a seal, even if the group's is over, since returning edits are placed by it.
    ///
    /// It does not end early with the group's. No reader can prove that a role was taken, or that a public group had
    /// banned someone, so only the return or the waiver of all who could have done so shows who may read a new post.
    fn follow_seal(&mut self) -> Result<(), L::Error> {
        let Survey {
            epoch,
            is_sealed,
            host,
            ..
        } = *self.survey;
        if epoch <= 1 {
            return Ok(());
        }
        let lineage = seal::lineage(self.ledger)?;
        let (is_due, awaited) = (lineage.is_due(epoch), group_seal(host));
        let since = lineage.latest().filter(|_| !is_due);
        let waits = SealStep::Waits {
            epoch,
            after: since.map_or(self.ledger.head(), |it| it.seq),
            awaited: vec![awaited],
            more: false,
            missing: Vec::new(),
        };
        let met = SealStep::Met {
            closings: Vec::new(),
            devices: vec![awaited],
        };
        if is_due {
            self.step(waits.clone())?;
        }
        match (core(self.ledger)?.seal.is_some(), is_sealed) {
            (true, false) => self.step(met),
            (false, true) => self.step(waits),
            _ => Ok(()),
        }
    }

    /// The roles have the group's numbers. The channel is number 0 here.
    fn follow_settings(&mut self) -> Result<(), L::Error> {
        let wanted = self.room;
        let (core, channel, mut effects) = (core(self.ledger)?, 0, Vec::new());
        let mut turned = Vec::new();
        for (role, spec) in (0..).zip(&self.survey.roles) {
            let held = core.roles.get(usize::from(role));
            if held.is_none_or(|it| it.spec != *spec) {
                let hid = core.grants(&[role], Permission::Hide);
                let turns = held.is_some() && hid != spec.permissions.contains(&Permission::Hide);
                turned.extend((turns && wanted.within.is_reports()).then_some((role, hid)));
                let (spec, ends) = (spec.clone(), Vec::new());
                effects.push(Effect::Role { role, spec, ends });
            }
        }
        if let Some(held) = core.channels.first() {
            if held.name != wanted.name {
                let (name, role) = (wanted.name.clone(), None);
                effects.push(Effect::Channel {
                    channel,
                    name,
                    role,
                });
            }
            if (held.read_only.is_some(), held.slow) != wanted.limits {
                let (read_only, slow) = wanted.limits;
                effects.push(Effect::LimitChannel {
                    channel,
                    read_only,
                    slow,
                });
            }
            if held.closed.is_none() && wanted.is_closed {
                effects.push(Effect::CloseChannel { channel });
            }
        }
        for (role, hid) in turned {
            self.owe(0..self.survey.known, hid.then_some(role));
        }
        effects.into_iter().try_for_each(|it| self.write(it))
    }

    fn admits(&self, roles: &[RoleNo]) -> bool {
        roles.iter().any(|it| self.room.roles.contains(it))
    }

    /// How a member of the group stands who may not read this log.
    fn outside(&self) -> Standing {
        match self.room.within.is_reports() {
            true => Standing::Left,
            false => Standing::Removed,
        }
    }

    /// Someone who has never had access gets no row.
    fn follow_person(&mut self, person: &Person) -> Result<(), L::Error> {
        let did = person.did;
        let has_access = person.standing == Standing::Active
            && (did == self.survey.owner || self.admits(&person.roles));
        let (member, from) = match self.ledger.author(&did)?.member {
            Some(number) => (number, row(self.ledger, number)?.map(|it| it.standing)),
            None if has_access || person.needs_number => (core(self.ledger)?.known, None),
            None => return Ok(()),
        };
        let to = match (person.standing, from) {
            _ if has_access => Standing::Active,
            (Standing::Banned, _) => Standing::Banned,
            (Standing::Active, _) => self.outside(),
            _ if self.room.within.is_reports() => Standing::Removed,
            (_, Some(out @ (Standing::Left | Standing::Removed))) => out,
            (Standing::Left, _) => Standing::Left,
            _ => Standing::Removed,
        };
        if (from, hiding(self.ledger, &did)?) != (Some(to), person.hidden) {
            self.stand(member, did, (from, to), person.hidden)?;
        }
        if name(self.ledger, &did)? != person.name {
            let name = person.name.clone();
            self.write_as(did, Effect::Name { name })?;
        }
        let may_report = self.survey.is_joined && self.room.within.is_reports();
        let Some(held) = row(self.ledger, member)?.filter(|_| has_access || may_report) else {
            return Ok(());
        };
        let taken = held.roles.iter().filter(|it| !person.roles.contains(it));
        let given = person.roles.iter().filter(|it| !held.roles.contains(it));
        for &role in taken.chain(given).filter(|_| has_access) {
            let (on, also, ends) = (person.roles.contains(&role), Vec::new(), Vec::new());
            if on && self.survey.is_joined {
                let Some(left) = self.givings.checked_sub(1) else {
                    self.owe(person.number..person.number + 1, None);
                    break;
                };
                *self.givings = left;
            }
            self.write(Effect::AssignRole {
                member,
                role,
                on,
                also,
                ends,
            })?;
        }
        let (held_ms, until) = (held.timeout.map_or(0, |it| it.until_ms), person.timeout_ms);
        if held_ms != until && held_ms.max(until) > self.now_ms {
            self.write(Effect::Timeout { member, until })?;
        }
        Ok(())
    }

    /// The former owner stays only by the role.
    fn follow_owner(&mut self) -> Result<(), L::Error> {
        let former = core(self.ledger)?.owner;
        let owner = self.ledger.author(&self.survey.owner)?.member;
        let Some(member) = owner.filter(|it| *it != former) else {
            return Ok(());
        };
        let (lifts, ends) = (false, Vec::new());
        self.write(Effect::Owner {
            member,
            lifts,
            ends,
        })?;
        match row(self.ledger, former)? {
            Some(it) if it.standing == Standing::Active && !self.admits(&it.roles) => {
                let change = (Some(it.standing), self.outside());
                self.stand(former, it.did, change, (false, false))
            }
            _ => Ok(()),
        }
    }

    fn stand(
        &mut self,
        member: MemberNo,
        did: Did,
        (from, to): (Option<Standing>, Standing),
        (hides, hides_reactions): (bool, bool),
    ) -> Result<(), L::Error> {
        self.write(Effect::Standing {
            member,
            did,
            from,
            to,
            invite: None,
            hides,
            hides_reactions,
            ends: Vec::new(),
        })
    }
}
