//! Bringing the pages into line with the edits that prevail. A rejection here makes an entry void.
//!
//! An entry's effect need not be what its own edit asked for. An unban that replaces a ban leaves its
//! member removed, if a removal is the strictest edit that is left.

use super::{Contest, Past, Ranking, Stamp, Value};
use crate::rules::decide::{Case, Halt, Ruling, ensure, unless};
use crate::rules::returning::standing::taking;
use crate::rules::returning::trail::{Order, Subject};
use crate::rules::returning::wait;
use crate::rules::{Ledger, SIGHT_SINCE_RULES, sequel};
use crate::{Action, Did, Effect, MemberNo, Precedent, Reason, Standing};

impl<L: Ledger> Case<'_, L> {
    /// The effect of a ranked edit that was saved before.
    pub(in crate::rules::returning) fn rank_again(
        &mut self,
        action: &Action,
        precedent: &Precedent,
    ) -> Ruling<Effect, L> {
        let mut ranking = self.ranking()?;
        (ranking.learn_from(self.ledger, self.id, precedent)).map_err(Halt::Storage)?;
        let mut past = ranking.past(self.ledger, self.id).map_err(Halt::Storage)?;
        past.is_vouched = self.rules >= 6 && precedent.voucher.is_some();
        let stamp = self.arrive(&mut ranking, action, past);
        self.note_deed(&mut ranking, action)?;
        let effect = self.set_again(&mut ranking, action, &stamp);
        if matches!(effect, Ok(_) | Err(Halt::Rejected(_))) {
            ranking.store(self.ledger);
        }
        if let Action::Join {
            invitation: Some(given),
        } = action
            && !self.was_free(&stamp, given.invite)
        {
            return self.use_again(given.invite, effect);
        }
        effect
    }

    fn set_again(
        &mut self,
        ranking: &mut Ranking,
        action: &Action,
        stamp: &Stamp,
    ) -> Ruling<Effect, L> {
        let settings = self.settings(action);
        if !matches!(settings[..], [(Subject::Standing(_), _)]) {
            self.own_number()?;
        }
        match *action {
            Action::CreateInvite {
                key,
                uses,
                expires,
                lasts,
            } => {
                let actor = self.own_number()?;
                // Any of its uses may have been lost.
                ensure(self.rules < sequel::SINCE_RULES, Reason::InviteInvalid)?;
                ensure(self.spent(self.id)? < uses, Reason::InviteInvalid)?;
                self.still_invites(actor, |case, it| {
                    Ok(case.contest(ranking, it)?.order_of(stamp))
                })?;
                return self.invite_again(actor, key, uses, self.end(expires, lasts));
            }
            // One that cannot take effect must not replace an earlier one that can.
            Action::HandOver { member }
                if !self.contest(ranking, Subject::Owner)?.replaces(stamp)
                    && self.wronged_heir(ranking, member, stamp)?.is_none() =>
            {
                self.active_since(ranking, member, stamp)?;
            }
            Action::Join { .. } | Action::SetProfile { .. } => {}
            ref other => {
                if let [Some(object), _] = other.names() {
                    self.needs(object)?;
                }
            }
        }
        let mut contests = Vec::new();
        for (subject, value) in settings {
            self.note_slot(ranking, stamp, (&subject, &value))?;
            let mut contest = self.contest(ranking, subject)?;
            contest.enter(stamp.clone(), value);
            contests.push(contest);
        }
        self.settle(ranking, contests, stamp)
    }

    /// The effect that gives the things which `edit` sets the values that now prevail.
    pub(super) fn settle(
        &mut self,
        ranking: &mut Ranking,
        contests: Vec<Contest>,
        edit: &Stamp,
    ) -> Ruling<Effect, L> {
        let effect = self.effect_of(ranking, &contests, edit);
        contests.into_iter().for_each(|it| ranking.settle(it));
        effect
    }

    fn effect_of(
        &mut self,
        ranking: &Ranking,
        contests: &[Contest],
        edit: &Stamp,
    ) -> Ruling<Effect, L> {
        let contest = contests.first().ok_or(Reason::NoChange)?;
        let (mut forbids, mut amount) = (None, None);
        for (_, value) in contests.iter().filter_map(Contest::new_winner) {
            match *value {
                Value::Forbids(on) => forbids = Some(on),
                Value::Slow(it) | Value::Joins(it) => amount = Some(it),
                _ => {}
            }
        }
        match contest.subject {
            Subject::Standing(did) => self.settle_standing(ranking, did, contest, edit),
            Subject::Approval | Subject::JoinLimit => {
                // It may have been denied its effect before its proof came.
                if let Some((_, Value::Forbids(false))) = contest.winner()
                    && self.rules >= SIGHT_SINCE_RULES
                {
                    forbids = Some(false);
                }
                if let (Some(false), Some((opening, _))) = (forbids, contest.winner())
                    && let profiles = self.contest(ranking, Subject::Profile)?
                    && self.opens_unseen(&profiles, opening)?
                {
                    forbids = None;
                }
                self.set_door(self.own_number()?, forbids, amount)
            }
            Subject::ReadOnly(id) | Subject::Slow(id) => {
                self.limit_channel(self.own_number()?, &id, forbids, amount)
            }
            Subject::Profile => {
                // Its author's next change names it as the version that it replaces.
                let is_own = contest.winner().is_some_and(|it| it.0.id == self.id);
                let present = &self.core()?.profile;
                let profile = contest.profile(present);
                if !is_own && profile == *present {
                    return self.end_approval_at_last(ranking, contest);
                }
                Ok(Effect::Profile { profile })
            }
            _ => {
                // A change of standing that seemed to be beside it may have taken the role that it gave.
                let gives_again = |it: &(&Stamp, _)| {
                    it.0.id == edit.id && matches!(contest.subject, Subject::Holding(..))
                };
                let due = (contest.new_winner()).or_else(|| contest.winner().filter(gives_again));
                let (winner, value) = due.ok_or(Reason::NoChange)?;
                let effect = self.put_in_force(ranking, &contest.subject, winner, value);
                match (effect, contest.line_of_heirs().next()) {
                    // The last heir has been put out, which must not leave the group to whoever did that.
                    (Err(Halt::Rejected(it)), Some((first, heir)))
                        if it.reason == Reason::NoSuchMember =>
                    {
                        self.put_in_force(ranking, &contest.subject, first, heir)
                    }
                    (effect, _) => effect,
                }
            }
        }
    }

    /// Whether an end of approval would let anyone into a private group, by a profile that no log held together with it.
    fn opens_unseen(&mut self, profiles: &Contest, opening: &Stamp) -> Ruling<bool, L> {
        let now = self.core()?.entrance();
        Ok(self.rules >= SIGHT_SINCE_RULES
            && !now.public
            && now.open
            && profiles.order_of(opening) == Order::Beside)
    }

    /// Gives an end of approval the effect that it was denied, once it is known to have followed the `profiles`.
    fn end_approval_at_last(&mut self, ranking: &Ranking, profiles: &Contest) -> Ruling<Effect, L> {
        ensure(self.rules >= SIGHT_SINCE_RULES, Reason::NoChange)?;
        match self.contest(ranking, Subject::Approval)?.winner() {
            Some((opening, Value::Forbids(false))) if !self.opens_unseen(profiles, opening)? => {
                self.set_door(self.own_number()?, Some(false), None)
            }
            _ => Err(Reason::NoChange.into()),
        }
    }

    #[expect(clippy::indexing_slicing, reason = "every number given has its row")]
    fn put_in_force(
        &mut self,
        ranking: &Ranking,
        subject: &Subject,
        winner: &Stamp,
        value: &Value,
    ) -> Ruling<Effect, L> {
        let actor = self.own_number()?;
        match (subject, value) {
            (&Subject::Hiding(post), &Value::Forbids(on)) => {
                let names = self.needs_post(post)?;
                self.hide(actor, post, on, names)
            }
            (&Subject::Pin(_, post), Value::Pinned(list, below)) => {
                let below = self.pin_above(ranking, list, (post, winner), *below)?;
                self.pin_again(actor, list, post, below)
            }
            (&Subject::Pin(_, post), Value::Unpinned(list)) => {
                let names = self.needs_post(post)?;
                self.unpin(actor, list, post, names)
            }
            (Subject::Name(_), Value::Name(name)) => self.set_name(name),
            (Subject::Timeout(did), &Value::Until(until)) => {
                // It outlasts leaving and joining again. Only becoming the owner lifts it.
                let member = self.number_of(did)?.map_or_else(wait, Ok)?;
                let is_lifted = self.core()?.owner == member
                    && self.contest(ranking, Subject::Owner)?.order_of(winner) != Order::After;
                ensure(!is_lifted, Reason::Conflict)?;
                Ok(Effect::Timeout { member, until })
            }
            (Subject::Owner, &Value::Owner(did)) => {
                let member = match self.reinstate(ranking, did, winner)? {
                    Some(member) => member,
                    None => self.active_since(ranking, did, winner)?,
                };
                let effect = self.own_again(member)?;
                self.expel(ranking, winner)?;
                Ok(effect)
            }
            (&Subject::Holding(id, did), &Value::Forbids(is_withheld)) => {
                let role = self.needs_role(id)?;
                let member = self.active_since(ranking, did, winner)?;
                self.assign_again(member, role, !is_withheld)
            }
            (&Subject::Version(id), Value::Name(name)) => {
                let (channel, name) = (self.needs_channel(id)?, name.clone());
                let closed = self.core()?.channels[usize::from(channel)].closed;
                unless(closed.filter(|_| self.rules < 6), Reason::ChannelClosed)?;
                Ok(Effect::Channel {
                    channel,
                    name,
                    role: None,
                })
            }
            (&Subject::Version(id), Value::Role(spec)) => Ok(Effect::Role {
                role: self.needs_role(id)?,
                spec: spec.clone(),
                ends: Vec::new(),
            }),
            _ => Err(Reason::WrongTarget.into()),
        }
    }

    /// Whether or not `edit` prevails, it takes the roles that were given before it. If it put its member
    /// out, it also takes those that are not known to have been given after it.
    fn settle_standing(
        &mut self,
        ranking: &Ranking,
        did: Did,
        contest: &Contest,
        edit: &Stamp,
    ) -> Ruling<Effect, L> {
        let (mut due, mut taken) = (self.due_standing(ranking, did, contest)?, Vec::new());
        for (role, subject) in self.holdings(did)? {
            let holding = self.contest(ranking, subject)?;
            // A role that was given later shows that its holder was a member again by then.
            due = due.filter(|(winner, _)| !holding.replaces(winner));
            let is_kept = match holding.winner() {
                Some((giving, _)) => is_unbroken(contest, giving),
                None => !edit.was_lost(),
            };
            taken.extend((!is_kept).then_some(role));
        }
        let present = Value::present(self.ledger, &contest.subject).map_err(Halt::Storage)?;
        match due
            .map(|it| it.1)
            .filter(|it| Some(*it) != present.as_ref())
        {
            Some(&Value::Standing(to, hides)) => self.stand_hiding(did, to, hides),
            _ => Ok((self.number_of(&did)?)
                .and_then(|member| taking(member, &taken))
                .ok_or(Reason::NoChange)?),
        }
    }

    /// The number of `did`, whom `edit` found active. It waits for their joining, and is void if they may
    /// have been out since.
    fn active_since(&mut self, ranking: &Ranking, did: Did, edit: &Stamp) -> Ruling<MemberNo, L> {
        let standings = self.contest(ranking, Subject::Standing(did))?;
        ensure(is_unbroken(&standings, edit), Reason::NoSuchMember)?;
        let number = self.number_of(&did)?.map_or_else(wait, Ok)?;
        match self.member(number)?.standing {
            Standing::Active => Ok(number),
            _ => wait(),
        }
    }

    /// The author's number, whatever their standing is now. It waits for their joining.
    fn own_number(&self) -> Ruling<MemberNo, L> {
        self.signer.known.member.map_or_else(wait, Ok)
    }

    pub(in crate::rules::returning) fn ranking(&mut self) -> Ruling<Ranking, L> {
        Ranking::of(self.ledger).map_err(Halt::Storage)
    }

    pub(in crate::rules::returning) fn contest(
        &mut self,
        ranking: &Ranking,
        subject: Subject,
    ) -> Ruling<Contest, L> {
        let prefers_oldest = self.rules >= sequel::SINCE_RULES && matches!(subject, Subject::Owner);
        let mut contest = (ranking.contest(self.ledger, subject)).map_err(Halt::Storage)?;
        contest.prefers_oldest = prefers_oldest;
        Ok(contest)
    }

    /// What an action sets, and to what.
    pub(super) fn settings(&self, action: &Action) -> Vec<(Subject, Value)> {
        let values = Value::all_of(action, |until, lasts| self.end(until, lasts));
        let both = Subject::all_of(action, self.signer.did)
            .into_iter()
            .zip(values);
        both.filter_map(|(subject, value)| subject.zip(value))
            .collect()
    }

    /// Notes that the edit which is being decided, and has this past, is the next entry.
    pub(super) fn arrive(&self, ranking: &mut Ranking, action: &Action, past: Past) -> Stamp {
        let sets = Subject::all_of(action, self.signer.did);
        let past = Past {
            seq: self.ledger.head() + 1,
            author: Some(self.signer.did),
            sets: sets.into_iter().flatten().collect(),
            ..past
        };
        ranking.pasts.insert(self.id, past.clone());
        ranking.stamp_with(self.id, past)
    }
}

/// Whether, by these changes of their standing, someone whom `edit` found active has been so ever since.
fn is_unbroken(standings: &Contest, edit: &Stamp) -> bool {
    let is_active = |it: &Value| matches!(it, Value::Standing(Standing::Active, _));
    !standings.replaces(edit) && standings.not_before(edit).all(|it| is_active(it.1))
}
