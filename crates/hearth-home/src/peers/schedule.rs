//! When each peer is dialled.
//!
//! A meeting that brought news is soon followed by another, and one that brought none by a longer
//! pause. A member's new edit or verdict ends the pause for their own servers, and for fellow
//! members' too if the host is out of reach. Published addresses are dialled only then.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::peer::{Card, Tally};
use hearth_core::wire::ProblemCode;
use hearth_core::{Did, GroupId};
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior};

use super::Peers;
use super::contacts::Contact;
use super::published::cards;
use crate::Error;
use crate::api::{Meeting, PeerInfo, PeerKind};
use crate::link::Link;
use crate::store::edits;

/// The shortest pause, and the longest: with the host in reach, and without.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LONGEST_PAUSE_CUT_OFF: Duration = Duration::from_secs(8);
/// How long the host must be out of reach, or a view stale, for the server to count as cut off.
const CUT_OFF: Duration = Duration::from_secs(2);
/// How often views are made ready for that.
const PREPARE_PERIOD: Duration = Duration::from_secs(60);
/// How long a meeting is remembered with a peer that is no longer dialled.
const MEMORY: Duration = Duration::from_secs(600);
/// The meetings that the server begins by itself at once.
const MEETINGS: usize = 16;

/// How each member's last meeting with each peer went.
#[derive(Default)]
pub(crate) struct Schedule(HashMap<(Did, Card), Acquaintance>);

struct Acquaintance {
    last: Option<Meeting>,
    at: Instant,
    pause: Duration,
    under_way: bool,
    /// Whether the member has had news since the last meeting began.
    stirred: bool,
    /// The task that waits to be [told of the peer's](super::nudging).
    waiting: Option<AbortHandle>,
}

impl Schedule {
    fn of(&mut self, contact: &Contact) -> &mut Acquaintance {
        let new = || Acquaintance {
            last: None,
            at: Instant::now(),
            pause: Duration::ZERO,
            under_way: false,
            stirred: false,
            waiting: None,
        };
        self.0
            .entry((contact.member, contact.card.clone()))
            .or_insert_with(new)
    }

    /// Leaves a peer to the member, who is about to meet it, or else no longer is.
    pub(super) fn reserve(&mut self, contact: &Contact, reserved: bool) {
        self.of(contact).under_way = reserved;
    }

    /// Has a peer dialled soon.
    pub(super) fn stir(&mut self, contact: &Contact) {
        self.of(contact).stirred = true;
    }

    /// Keeps the task that waits for a peer's news, in place of any earlier one.
    pub(super) fn wait(&mut self, contact: &Contact, task: AbortHandle) {
        (self.of(contact).waiting.replace(task)).inspect(AbortHandle::abort);
    }

    pub(super) fn met(&mut self, contact: &Contact, meeting: Meeting) {
        let Tally {
            taken,
            given,
            verdicts,
            entries,
            ..
        } = meeting.tally;
        let known = self.of(contact);
        known.pause = match [taken, given, verdicts, entries] {
            [0, 0, 0, 0] => (known.pause * 2).clamp(PAUSE, LONGEST_PAUSE),
            _ => PAUSE,
        };
        (known.last, known.at, known.under_way) = (Some(meeting), Instant::now(), false);
    }

    pub(super) fn describe(&self, contact: &Contact) -> PeerInfo {
        let known = self.0.get(&(contact.member, contact.card.clone()));
        PeerInfo {
            address: contact.card.to_string(),
            did: contact.did,
            kind: contact.kind,
            last: known.and_then(|known| known.last.clone()),
        }
    }

    /// Whether to dial now.
    fn begin(&mut self, contact: &Contact, stirred: bool, cut_off: bool) -> bool {
        let known = self.of(contact);
        known.stirred |= stirred && (cut_off || contact.kind == PeerKind::Own);
        let pause = match (known.stirred, cut_off) {
            (true, _) => PAUSE,
            (false, true) => LONGEST_PAUSE_CUT_OFF,
            (false, false) => LONGEST_PAUSE,
        };
        let due = !known.under_way && known.at.elapsed() >= pause.min(known.pause);
        if due {
            (known.under_way, known.stirred) = (true, false);
        }
        due
    }
}

impl Peers {
    /// Dials peers as they come due, for ever.
    pub(crate) async fn keep_syncing(self: Arc<Self>) {
        let (room, mut lookout) = (Arc::new(Semaphore::new(MEETINGS)), Lookout::default());
        self.read_indexes().await;
        let mut ticks = tokio::time::interval(PAUSE);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.expire_offers();
            self.driver.lend(|client, cargo| cargo.drive(client));
            let stirred = std::mem::take(&mut self.link.lock().stirred);
            for did in &stirred {
                let members = self.members.roster.read();
                members.get(did.as_str()).map(|it| it.news.send(()));
            }
            let (cut_off, lost) = lookout.look(&mut self.link.lock());
            let contacts = self.contacts(&lost).await;
            let contacts = contacts.inspect_err(|error| tracing::error!("{error}"));
            if let Ok(contacts) = &contacts {
                let dials = contacts.iter().any(|it| it.kind != PeerKind::Own);
                let mut link = self.link.lock();
                link.has_peers = dials || self.reach.endpoint.is_some();
                link.is_isolated = !link.has_peers && contacts.is_empty();
            }
            let mut schedule = self.schedule.lock();
            schedule
                .0
                .retain(|_, known| known.under_way || known.at.elapsed() < MEMORY);
            for contact in contacts.into_iter().flatten() {
                if schedule.begin(&contact, stirred.contains(&contact.member), cut_off) {
                    let (peers, room) = (self.clone(), room.clone());
                    tokio::spawn(async move {
                        let _room = room.acquire().await;
                        peers.meet(&contact).await;
                    });
                }
            }
        }
    }

    /// The servers that are published in a `lost` group are dialled for its reader, and for whoever
    /// has edits waiting.
    async fn contacts(&self, lost: &HashMap<GroupId, Did>) -> Result<Vec<Contact>, Error> {
        let mut contacts = self.chosen_contacts().await?;
        if !lost.is_empty() {
            let mut needy = self.db.read(edits::waiting).await?;
            needy.retain(|(member, group)| lost.get(group).is_some_and(|reader| reader != member));
            for (member, group) in lost.iter().map(|(group, did)| (*did, *group)).chain(needy) {
                self.add_published(&mut contacts, member, group, false);
            }
        }
        Ok(contacts)
    }
}

/// Watches for the host to be out of reach. A node that has lost its majority still answers.
#[derive(Default)]
struct Lookout {
    /// Since when each view has been stale.
    stale: HashMap<GroupId, Instant>,
    prepared: Option<Instant>,
}

impl Lookout {
    /// Whether the server is cut off at all; and the groups that are, and that have published
    /// addresses, each with the member who reads it.
    fn look(&mut self, link: &mut Link) -> (bool, HashMap<GroupId, Did>) {
        let prepare = link.trouble().is_none()
            && self.prepared.is_none_or(|at| at.elapsed() > PREPARE_PERIOD);
        if prepare {
            self.prepared = Some(Instant::now());
        }
        let offline = link.trouble().is_some_and(|(since, _)| since > CUT_OFF);
        let (mut cut_off, mut lost, before) =
            (offline, HashMap::new(), std::mem::take(&mut self.stale));
        for group in link.group_ids() {
            if prepare {
                link.prepare_for_peers(group);
            }
            let problem = link.followed(group).and_then(|it| it.problem.as_ref());
            let hopeless = problem.is_some_and(|it| it.error != ProblemCode::Unavailable);
            let client = link.client();
            let is_stale =
                client.status(group).is_some_and(|it| !it.fresh) && !client.is_aside(group);
            if !hopeless && (offline || is_stale) {
                let since = before.get(&group).copied().unwrap_or_else(Instant::now);
                self.stale.insert(group, since);
                if offline || since.elapsed() > CUT_OFF {
                    cut_off = true;
                    let published = client
                        .view(group)
                        .is_some_and(|view| !cards(view).is_empty());
                    lost.extend(
                        client
                            .reader(group)
                            .filter(|_| published)
                            .map(|it| (group, it.author)),
                    );
                }
            }
        }
        (cut_off, lost)
    }
}
