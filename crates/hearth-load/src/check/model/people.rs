//! Who belongs to the group, and who may do what to whom.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use hearth_core::{
    Action, Did, EditId, Effect, Entry, MemberNo, Permission, Reason, RoleSpec, Seq, Standing,
    limits,
};

use super::{Judgment, Model, Print, Request, end_ms};

#[derive(Default)]
pub(super) struct People {
    /// Everyone who ever joined or was banned.
    all: HashMap<Print, Person>,
    pub(super) owner: Option<Print>,
}

struct Person {
    number: MemberNo,
    standing: Standing,
    /// The entry that set the standing.
    since: Seq,
    roles: Vec<EditId>,
    /// When the latest timeout ends, and the entry that set it.
    timeout: Option<(u64, Seq)>,
}

impl People {
    /// Gives a member's timeout another end, by the entry `seq`.
    pub(super) fn move_timeout(
        &mut self,
        member: MemberNo,
        seq: Seq,
        moved: impl Fn(u64) -> u64,
    ) -> Option<Effect> {
        let person = self.all.values_mut().find(|it| it.number == member)?;
        let until = moved(person.timeout?.0);
        person.timeout = Some((until, seq));
        Some(Effect::Timeout { member, until })
    }

    /// When someone's latest timeout ends and the entry that set it, or zeros.
    pub(super) fn timeout(&self, who: Print) -> (u64, Seq) {
        self.all
            .get(&who)
            .and_then(|it| it.timeout)
            .unwrap_or_default()
    }

    pub(super) fn knows(&self, who: Print) -> bool {
        self.all.contains_key(&who)
    }

    pub(super) fn number(&self, who: Print) -> Option<MemberNo> {
        Some(self.all.get(&who)?.number)
    }

    pub(super) fn is_member(&self, who: Print) -> bool {
        self.standing(who) == Some(Standing::Active)
    }

    pub(super) fn standing(&self, who: Print) -> Option<Standing> {
        Some(self.all.get(&who)?.standing)
    }

    /// Objects unless `who` is a current member.
    fn judge_membership(&self, who: Print, judgment: &mut Judgment) {
        let Some(person) = self.all.get(&who) else {
            return judgment.object(Reason::NotMember);
        };
        match person.standing {
            Standing::Active => {}
            Standing::Banned => judgment.object_naming(Reason::Banned, person.since),
            Standing::Requested => judgment.object_naming(Reason::AwaitingApproval, person.since),
            _ => judgment.object_naming(Reason::NotMember, person.since),
        }
    }

    /// Objects unless the author is in a position to ask for anything of this kind.
    pub(super) fn judge_author(&self, request: &Request, now_ms: u64, judgment: &mut Judgment) {
        let action = &request.edit.action;
        let person = self.all.get(&request.author);
        match action {
            Action::Found { .. } => judgment.object_if(self.owner.is_some(), Reason::NoChange),
            Action::Join { .. } | Action::RequestJoin {} => match person
                .map(|person| (person.standing, person.since))
            {
                Some((Standing::Requested, _)) => {
                    judgment.object_if(matches!(action, Action::RequestJoin {}), Reason::NoChange)
                }
                Some((Standing::Active, _)) => judgment.object(Reason::NoChange),
                Some((Standing::Banned, since)) => judgment.object_naming(Reason::Banned, since),
                _ => {}
            },
            Action::Leave {} if self.standing(request.author) == Some(Standing::Requested) => {}
            Action::Leave {} => self.judge_membership(request.author, judgment),
            _ => {
                self.judge_membership(request.author, judgment);
                if let Some((until_ms, seq)) = person.and_then(|person| person.timeout)
                    && now_ms < until_ms
                {
                    judgment.object_naming(Reason::TimedOut, seq);
                }
            }
        }
    }

    /// Gives `did` a new standing. Whoever stops being a member loses their roles.
    fn stand(&mut self, did: Did, to: Standing, invite: Option<EditId>, seq: Seq) -> Effect {
        let (who, number) = (Print::of(&did), self.all.len() as MemberNo);
        let from = self.standing(who);
        let person = self.all.entry(who).or_insert(Person {
            number,
            standing: to,
            since: seq,
            roles: Vec::new(),
            timeout: None,
        });
        (person.standing, person.since) = (to, seq);
        person.roles.clear();
        Effect::Standing {
            member: person.number,
            did,
            from,
            to,
            invite,
            hides: false,
            hides_reactions: false,
            ends: Vec::new(),
        }
    }
}

impl Model {
    /// The owner outranks every role.
    pub(super) fn rank(&self, who: Print) -> u32 {
        if self.people.owner == Some(who) {
            return u32::MAX;
        }
        let roles = self.people.all.get(&who).map_or(&[][..], |p| &p.roles);
        let ranks = roles.iter().map(|id| self.settings.roles[id].spec.rank);
        ranks.max().map_or(0, u32::from)
    }

    /// Whether `who` is the owner, or holds a role with this permission.
    pub(super) fn holds(&self, who: Print, permission: Permission) -> bool {
        let roles = self.people.all.get(&who).map_or(&[][..], |p| &p.roles);
        let grants = |id| (self.settings.roles[id].spec.permissions).contains(&permission);
        self.people.owner == Some(who) || roles.iter().any(grants)
    }

    pub(super) fn require(&self, who: Print, permission: Permission, judgment: &mut Judgment) {
        judgment.object_if(!self.holds(who, permission), Reason::NotPermitted);
    }

    /// Nobody makes or hands out a role that ranks with them, or that can do what they cannot.
    pub(super) fn require_above(&self, who: Print, spec: &RoleSpec, judgment: &mut Judgment) {
        for &permission in spec.permissions.iter().chain([&Permission::Roles]) {
            self.require(who, permission, judgment);
        }
        judgment.object_if(u32::from(spec.rank) >= self.rank(who), Reason::NotPermitted);
    }

    pub(super) fn judge_people(
        &self,
        request: &Request,
        times_ms: &RangeInclusive<u64>,
        judgment: &mut Judgment,
    ) {
        let (people, author) = (&self.people, request.author);
        let is_owner = people.owner == Some(author);
        let moderate = |member: &Did, permission, judgment: &mut Judgment| {
            let target = Print::of(member);
            self.require(author, permission, judgment);
            let outranked = people.knows(target) && self.rank(target) >= self.rank(author);
            let own_role = target == author && permission == Permission::Roles;
            judgment.object_if(outranked && !own_role, Reason::NotPermitted);
            target
        };
        match &request.edit.action {
            Action::HandOver { member } => {
                let target = Print::of(member);
                judgment.object_if(!is_owner, Reason::NotPermitted);
                judgment.object_if(!people.is_member(target), Reason::NoSuchMember);
                judgment.object_if(people.owner == Some(target), Reason::NoChange);
            }
            Action::Join { invitation } => {
                self.settings.judge_entry(
                    invitation.as_deref(),
                    self.guards.approval,
                    times_ms,
                    judgment,
                );
                let full = people.all.len() >= limits::MEMBERS as usize;
                judgment.object_if(full && !people.knows(author), Reason::LimitReached);
            }
            Action::Leave {} => judgment.object_if(is_owner, Reason::NotPermitted),
            Action::Remove { member } | Action::Timeout { member, .. } => {
                let target = moderate(member, Permission::Remove, judgment);
                judgment.object_if(!people.is_member(target), Reason::NoSuchMember);
            }
            Action::Ban { member, on } => {
                let target = moderate(member, Permission::Ban, judgment);
                let banned = people.standing(target) == Some(Standing::Banned);
                judgment.object_if(banned == *on, Reason::NoChange);
            }
            Action::BanAndHide { member } => {
                self.require(author, Permission::Hide, judgment);
                let target = moderate(member, Permission::Ban, judgment);
                judgment.object_if(self.guards.hidden.contains_key(&target), Reason::NoChange);
            }
            Action::Approve { member, .. } => {
                self.require(author, Permission::Invite, judgment);
                let asked = people.standing(Print::of(member)) == Some(Standing::Requested);
                judgment.object_if(!asked, Reason::NoSuchMember);
            }
            Action::AssignRole { role, member, on } => {
                let target = moderate(member, Permission::Roles, judgment);
                judgment.object_if(!people.is_member(target), Reason::NoSuchMember);
                let Some(spec) = self.settings.roles.get(role).map(|role| &role.spec) else {
                    return judgment.object(Reason::WrongTarget);
                };
                self.require_above(author, spec, judgment);
                let person = people.all.get(&target);
                let holds = person.is_some_and(|person| person.roles.contains(role));
                judgment.object_if(holds == *on, Reason::NoChange);
            }
            _ => {}
        }
    }

    pub(super) fn apply_to_people(&mut self, request: &Request, entry: &Entry) -> Option<Effect> {
        let (people, seq) = (&mut self.people, entry.seq);
        Some(match request.edit.action {
            Action::Found { host, ref profile } => {
                people.stand(entry.author, Standing::Active, None, seq);
                people.owner = Some(request.author);
                self.settings.found(entry.id, profile);
                let profile = profile.clone();
                Effect::Found {
                    host,
                    profile,
                    within: None,
                }
            }
            Action::HandOver { member } => {
                people.owner = Some(Print::of(&member));
                let person = people.all.get_mut(&Print::of(&member))?;
                let timeout = person
                    .timeout
                    .take_if(|(until_ms, _)| *until_ms > entry.time_ms);
                Effect::Owner {
                    member: person.number,
                    lifts: timeout.is_some(),
                    ends: Vec::new(),
                }
            }
            Action::Join { ref invitation } => {
                let invite = self
                    .settings
                    .use_invite(invitation.as_deref(), self.guards.approval);
                people.stand(entry.author, Standing::Active, invite, seq)
            }
            Action::Leave {} => people.stand(entry.author, Standing::Left, None, seq),
            Action::Remove { member } => people.stand(member, Standing::Removed, None, seq),
            Action::Ban { member, on: true } => people.stand(member, Standing::Banned, None, seq),
            Action::Ban { member, on: false } => people.stand(member, Standing::Left, None, seq),
            Action::RequestJoin {} => people.stand(entry.author, Standing::Requested, None, seq),
            Action::Approve { member, on: true } => {
                people.stand(member, Standing::Active, None, seq)
            }
            Action::Approve { member, on: false } => {
                people.stand(member, Standing::Removed, None, seq)
            }
            Action::BanAndHide { member } => {
                let mut effect = people.stand(member, Standing::Banned, None, seq);
                if let Effect::Standing {
                    hides,
                    hides_reactions,
                    ..
                } = &mut effect
                {
                    (*hides, *hides_reactions) = (true, true);
                }
                effect
            }
            Action::Timeout {
                member,
                until,
                lasts,
                ..
            } => {
                let until = end_ms(entry.time_ms, until, lasts);
                let person = people.all.get_mut(&Print::of(&member))?;
                person.timeout = Some((until, seq));
                let member = person.number;
                Effect::Timeout { member, until }
            }
            Action::AssignRole { role, member, on } => {
                let number = self.settings.roles.get(&role)?.number;
                let person = people.all.get_mut(&Print::of(&member))?;
                person.roles.retain(|held| *held != role);
                person.roles.extend(on.then_some(role));
                Effect::AssignRole {
                    member: person.number,
                    role: number,
                    on,
                    also: Vec::new(),
                    ends: Vec::new(),
                }
            }
            _ => return None,
        })
    }
}
