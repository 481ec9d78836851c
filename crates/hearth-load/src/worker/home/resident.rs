//! A connected personal server's groups, kept by the code that `hearth home` runs.
//!
//! [`hearth_client::home`] decides what is followed and asked. This stands in for the real server's
//! disk, and keeps less of what arrives: a view has less room, shares its pages with its neighbours', and drops
//! bodies once they are checked. Before time 0, it begins from a neighbour's view as it would from its own disk.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use hearth_client::home::{Duties, Room, Seat, Subscription, standing_after};
use hearth_client::{Client, Connection, Event, PagePool, Unattended, View};
use hearth_core::wire::Problem;
use hearth_core::{Device, Did, Effect, GroupId, Seq, Standing, Verdict};

use super::questions::Questions;
use super::watcher::Watcher;
use crate::control::{Residence, Watch};
use crate::population::Group;
use crate::worker::shared::Shared;

/// Enough for all that a view fetches unasked.
const ROOM: Room = Room {
    pages: 256,
    body_bytes: 256 << 10,
    frame_bytes: 0,
};

/// What a worker's connected servers have in common.
#[derive(Default)]
pub(in crate::worker) struct Commons {
    pages: PagePool,
    /// The first view of each group that a server had, once it had moved in.
    views: HashMap<GroupId, View>,
}

pub(super) struct Resident {
    pub(super) shared: Rc<Shared>,
    pub(super) devices: HashMap<Did, Device>,
    pub(super) groups: HashMap<GroupId, Followed>,
    pub(super) questions: Questions,
    /// Whether it is still getting to where a server that has long been running would be.
    pub(super) moving_in: bool,
    /// The groups that must be current before it has caught up.
    behind: HashSet<GroupId>,
    /// The groups whose views have grown since they were last made small.
    changed: Vec<GroupId>,
}

#[derive(Default)]
pub(super) struct Followed {
    pub(super) subscription: Subscription,
    /// The last entry that a summary has covered.
    summarised: Seq,
    /// Whether the host has confirmed the view since the server last returned.
    current: bool,
    watcher: Option<Box<Watcher>>,
}

impl Followed {
    fn is_caught_up(&self) -> bool {
        self.subscription.reader.is_none() || self.current && !self.subscription.warming
    }
}

impl Resident {
    /// Follows every group of `residence`. `devices` are those of all its members.
    pub(super) fn new(
        shared: &Rc<Shared>,
        client: &mut Client,
        devices: HashMap<Did, Device>,
        residence: &Residence,
    ) -> Self {
        hearth_core::format::signed::share_checks();
        let mut groups = HashMap::<_, Followed>::default();
        for &(group, member) in &residence.memberships {
            let did = shared.records.borrow_mut().device(member).author;
            let seat = Seat {
                standing: Some(Standing::Active),
                ..Seat::default()
            };
            let followed = groups.entry(shared.group_id(group)).or_default();
            followed.subscription.seats.insert(did, seat);
            followed.subscription.starts = Some(Unattended::Unwatched);
        }
        for &group in &residence.watched {
            let followed = groups.entry(shared.group_id(group)).or_default();
            followed.watcher = Some(Box::new(Watcher::new(group)));
        }
        for &group in &residence.busy {
            groups
                .entry(shared.group_id(group))
                .or_default()
                .subscription
                .starts = Some(Unattended::Busy);
        }
        let mut resident = Self {
            shared: Rc::clone(shared),
            devices,
            groups,
            questions: Questions::default(),
            moving_in: true,
            behind: HashSet::default(),
            changed: Vec::new(),
        };
        for group in Vec::from_iter(resident.groups.keys().copied()) {
            resident.follow(client, group);
        }
        resident.catch_up(client);
        resident
    }

    /// Starts to wait until every view is current. A stale one is so once it is fresh, and a group that is set aside
    /// with its next summary.
    pub(super) fn catch_up(&mut self, client: &mut Client) {
        for (&group, followed) in &mut self.groups {
            followed.current = false;
            if client.status(group).is_some_and(|it| it.fresh) {
                client.sync_unhurried(group);
            }
        }
        let behind = self.groups.iter().filter(|(_, it)| !it.is_caught_up());
        self.behind = behind.map(|(&group, _)| group).collect();
    }

    pub(super) fn is_catching_up(&self) -> bool {
        !self.behind.is_empty()
    }

    /// Whether it has any more to ask before it has caught up, but for the summaries that its polls bring.
    pub(super) fn is_loading(&self, client: &Client) -> bool {
        !self.questions.are_answered() || self.behind.iter().any(|it| !client.is_aside(*it))
    }

    /// A followed group whose view is short of its head, and the view's number.
    pub(super) fn short_of(
        &self,
        client: &Client,
        heads: &HashMap<GroupId, (Group, Seq)>,
    ) -> Option<(Group, Seq)> {
        self.groups.iter().find_map(|(id, followed)| {
            let (group, head) = heads[id];
            let seq = client.status(*id)?.seq.max(followed.summarised);
            (seq < head).then_some((group, seq))
        })
    }

    pub(super) fn take_watches(&mut self) -> Vec<Watch> {
        let watchers = self.groups.values_mut().filter_map(|it| it.watcher.take());
        watchers.map(|watcher| watcher.watch).collect()
    }

    /// Does what the real server does about an event.
    pub(super) fn on_event(&mut self, client: &mut Client, event: &Event) {
        let duties = Duties::of(client, event, |did| self.devices.contains_key(did));
        let group = self.note(client, event);
        if let Some(group) = duties.doubt {
            self.doubt_all_records(client, group);
        }
        if let Some(group) = duties.warm
            && let Some(followed) = self.groups.get_mut(&group)
        {
            followed.subscription.warm(client, group);
        }
        if let Some((group, only)) = duties.inquire {
            self.inquire(client, group, only);
        }
        if let Some(group) = group
            && let Some(followed) = self.groups.get(&group)
            && followed.is_caught_up()
        {
            self.behind.remove(&group);
            if self.moving_in && !client.is_aside(group) {
                let Commons { pages, views } = &mut *self.shared.commons.borrow_mut();
                client.economise(group, pages);
                if let Some(view) = client.view(group) {
                    views.entry(group).or_insert_with(|| view.clone());
                }
            }
        }
    }

    /// Makes the views that have changed small again. That is cheapest while they are still in the cache.
    pub(super) fn economise(&mut self, connection: &mut Connection) {
        for group in self.changed.drain(..) {
            if !self.groups[&group].subscription.warming {
                connection.economise(group, &mut self.shared.commons.borrow_mut().pages);
            }
        }
    }

    /// One of its members' edits has a verdict.
    pub(super) fn on_verdict(
        &mut self,
        client: &mut Client,
        (group, author): (GroupId, Did),
        verdict: Verdict,
        moves_to: Option<Standing>,
    ) {
        if !self.devices.contains_key(&author) {
            return;
        }
        if let Some((to, since)) = standing_after(verdict, moves_to) {
            self.learn_standing(client, group, author, to, since);
        }
        if let Verdict::Saved(seq) = verdict {
            self.doubt_records(client, group, author, seq);
        }
    }

    /// Takes in an event, and returns the followed group that it is about.
    fn note(&mut self, client: &mut Client, event: &Event) -> Option<GroupId> {
        let group = match *event {
            Event::Advanced { group, .. }
            | Event::Reset { group, .. }
            | Event::SetAside { group }
            | Event::Doubt { group, .. }
            | Event::Summary { group, .. }
            | Event::Loaded { group }
            | Event::Bodies { group, .. }
            | Event::Fresh { group, .. }
            | Event::Current { group, .. }
            | Event::Ended { group, .. } => group,
            Event::Reply { token, ref reply } => {
                self.on_reply(client, token, reply.clone());
                return None;
            }
            _ => return None,
        };
        let (followed, now) = (self.groups.get_mut(&group)?, self.shared.clock.now());
        if let Some(watcher) = &mut followed.watcher {
            watcher.observe(event, now);
        }
        let has_grown = matches!(
            event,
            Event::Advanced { .. } | Event::Loaded { .. } | Event::Bodies { .. }
        );
        if has_grown && !self.changed.contains(&group) {
            self.changed.push(group);
        }
        match event {
            Event::Advanced { entries, .. } | Event::Summary { entries, .. } => {
                followed.subscription.problem = None;
                if let Event::Summary { hints, .. } = event {
                    followed.summarised = followed.summarised.max(hints.last);
                    followed.current |= hints.last > 0;
                }
                for entry in entries.iter().map(|it| &it.entry) {
                    if let Effect::Standing { did, to, .. } = entry.effect
                        && self.devices.contains_key(&did)
                    {
                        self.learn_standing(client, group, did, to, entry.seq);
                    }
                }
            }
            Event::Reset { .. } => followed.subscription.began_anew(),
            Event::Fresh { .. } => (followed.subscription.problem, followed.current) = (None, true),
            Event::Current { .. } => followed.current = true,
            Event::Ended { problem, .. } => self.ended(client, group, problem),
            _ => {}
        }
        Some(group)
    }

    fn follow(&mut self, client: &mut Client, group: GroupId) {
        let followed = self.groups.entry(group).or_default();
        let device_of = |did: &Did| self.devices.get(did).cloned();
        // A timed server fetches its own.
        let may_borrow = self.moving_in && followed.watcher.is_none();
        let saved = may_borrow.then(|| self.shared.commons.borrow().views.get(&group).cloned());
        if !(followed.subscription).follow(client, group, saved.flatten(), ROOM, device_of) {
            client.unfollow(group);
            self.behind.remove(&group);
            if let Some(watcher) = &mut followed.watcher {
                (watcher.watch.shut_out).get_or_insert(self.shared.clock.now());
            }
        }
    }

    pub(super) fn seat(&mut self, group: GroupId, member: Did) -> &mut Seat {
        let followed = self.groups.entry(group).or_default();
        followed.subscription.seats.entry(member).or_default()
    }

    pub(super) fn learn_standing(
        &mut self,
        client: &mut Client,
        group: GroupId,
        member: Did,
        to: Standing,
        since: Seq,
    ) {
        let seat = self.seat(group, member);
        if seat.since < since {
            (seat.standing, seat.since, seat.refused) = (Some(to), since, false);
            if self.groups[&group].subscription.needs_another_try() {
                self.follow(client, group);
            }
        }
    }

    fn ended(&mut self, client: &mut Client, group: GroupId, problem: &Problem) {
        let refused = self.groups[&group].subscription.refused_by(problem);
        if let Some(member) = refused {
            self.hear_refusal(client, group, member, problem);
        }
        let followed = self.groups.get_mut(&group).expect("it is followed");
        followed.subscription.problem = Some(problem.clone());
        if refused.is_some() {
            self.follow(client, group);
            self.doubt_all_records(client, group);
        }
    }

    pub(super) fn hear_refusal(
        &mut self,
        client: &mut Client,
        group: GroupId,
        member: Did,
        problem: &Problem,
    ) {
        if let Some(asker) = problem.asker.as_deref().filter(|it| it.did == member) {
            self.learn_standing(client, group, member, asker.standing, asker.since);
        }
        self.seat(group, member).refused = true;
    }
}
