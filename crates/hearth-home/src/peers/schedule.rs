//! When each peer is dialled.
//!
//! A meeting that brought news is soon followed by another, and one that brought none by a longer
//! pause. A member's new edit or verdict ends the pause for their own servers, and for fellow
//! members' too if the host is out of reach. Published addresses are dialled only then.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::peer::{Card, Tally};
use hearth_core::Did;
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior};

use super::contacts::Contact;
use crate::Error;
use crate::api::{Meeting, PeerInfo, PeerKind};
use crate::home::Home;
use crate::store::edits;

/// The shortest pause, and the longest: with the host in reach, and without.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LONGEST_PAUSE_CUT_OFF: Duration = Duration::from_secs(8);
/// How long the host must be silent for the server to count as cut off.
const CUT_OFF: Duration = Duration::from_secs(2);
/// How often views are made ready for that.
const PREPARE_PERIOD: Duration = Duration::from_secs(60);
/// How long a meeting is remembered with a peer that is no longer dialled.
const MEMORY: Duration = Duration::from_secs(600);
/// The meetings that the server begins by itself at once.
const MEETINGS: usize = 16;

/// How each member's last meeting with each peer went.
#[derive(Default)]
pub(super) struct Schedule(HashMap<(Did, Card), Acquaintance>);

struct Acquaintance {
    last: Option<Meeting>,
    at: Instant,
    pause: Duration,
    under_way: bool,
    /// Whether the member has had news since the last meeting began.
    stirred: bool,
}

impl Schedule {
    fn of(&mut self, contact: &Contact) -> &mut Acquaintance {
        let new = || Acquaintance {
            last: None,
            at: Instant::now(),
            pause: Duration::ZERO,
            under_way: false,
            stirred: false,
        };
        self.0
            .entry((contact.member, contact.card.clone()))
            .or_insert_with(new)
    }

    /// Leaves a peer to the member, who is about to meet it, or else no longer is.
    pub(super) fn reserve(&mut self, contact: &Contact, reserved: bool) {
        self.of(contact).under_way = reserved;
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

impl Home {
    /// Dials peers as they come due, for ever.
    pub(crate) async fn keep_syncing(self: Arc<Self>) {
        let (room, mut prepared) = (Arc::new(Semaphore::new(MEETINGS)), None::<Instant>);
        let mut ticks = tokio::time::interval(PAUSE);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.expire_offers();
            self.lend(|client, cargo| cargo.drive(client));
            let (stirred, cut_off) = self.look_at_link(&mut prepared);
            let contacts = self
                .contacts(cut_off)
                .await
                .inspect_err(|error| tracing::error!("{error}"));
            let mut schedule = self.peers.schedule.lock();
            schedule
                .0
                .retain(|_, known| known.under_way || known.at.elapsed() < MEMORY);
            for contact in contacts.into_iter().flatten() {
                if schedule.begin(&contact, stirred.contains(&contact.member), cut_off) {
                    let (home, room) = (self.clone(), room.clone());
                    tokio::spawn(async move {
                        let _room = room.acquire().await;
                        home.meet(&contact).await;
                    });
                }
            }
        }
    }

    /// The members who have had news, and whether the server is cut off.
    fn look_at_link(&self, prepared: &mut Option<Instant>) -> (HashSet<Did>, bool) {
        let mut link = self.link.lock();
        if link.trouble().is_none() && prepared.is_none_or(|at| at.elapsed() > PREPARE_PERIOD) {
            *prepared = Some(Instant::now());
            link.group_ids()
                .into_iter()
                .for_each(|group| link.prepare_for_peers(group));
        }
        let cut_off = link.trouble().is_some_and(|(since, _)| since > CUT_OFF);
        (std::mem::take(&mut link.stirred), cut_off)
    }

    /// Published servers are dialled for whoever has edits waiting, and for each group's reader.
    async fn contacts(&self, cut_off: bool) -> Result<Vec<Contact>, Error> {
        let mut contacts = self.chosen_contacts().await?;
        if cut_off {
            let mut needy = self.db.read(edits::waiting).await?;
            {
                let mut link = self.link.lock();
                for group in link.group_ids() {
                    needy.extend(link.client().reader(group).map(|it| (it.author, group)));
                }
            }
            for (member, group) in HashSet::<_>::from_iter(needy) {
                self.add_published(&mut contacts, member, group, false);
            }
        }
        Ok(contacts)
    }
}
