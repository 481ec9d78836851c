//! What two servers of one member settle before they compare edits: whether either is revoked, the
//! member's devices and groups, and a view of each group for the one that has none.

use std::collections::HashMap;
use std::io;

use hearth_client::View;
use hearth_client::peer::{Failure, Genuine, Item, Peer, Session, TlsLine};
use hearth_core::{Action, Blob, EditId, GroupId, Hash, Invalid, PublicKey, Seq, Standing, limits};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::site::Resident;
use crate::Error;
use crate::api::KnownDevice;
use crate::link::Note;
use crate::store::edits::{self, DISOWNED, Fate, Stored};
use crate::store::{forgotten, groups, members, rooms, settings};
use crate::views::CONFIRM_PATIENCE;

/// The retractions that a revoked device can put before its member.
const OFFERS: usize = 10_000;
/// The devices and groups of a member's that one server learns from another.
const DEVICES: usize = 256;
const GROUPS: usize = 16_384;
/// The largest view that is handed over.
const VIEW_BYTES: usize = 30 << 20;

/// What a server knows of its member, beyond their edits. It names no device as revoked: only the
/// root key's own edit can.
#[derive(Serialize, Deserialize)]
struct Account {
    epoch: Option<u32>,
    devices: Vec<(PublicKey, String)>,
    groups: Vec<(GroupId, Standing, Seq)>,
    /// What the member last saw those called that they are out of.
    #[serde(default)]
    names: Vec<(GroupId, String)>,
    /// The edits that were dropped with a group that the member forgot.
    #[serde(default)]
    dropped: Vec<(GroupId, EditId)>,
    /// Whether it asks to be [told of news](super::nudging), since it cannot be dialled.
    #[serde(default)]
    waits: bool,
    /// Whether it does that for another.
    #[serde(default)]
    nudges: bool,
    /// Whether it has no address for the other, which it therefore asks to wait.
    #[serde(default)]
    beckons: bool,
    /// The digest of its [recovered](super::recovered) records, if it can exchange those.
    #[serde(default)]
    recovered: Option<Hash>,
}

impl Resident {
    /// Returns whether the line is to stay open after the meeting. The peer may be a [caller](super::callers).
    pub(super) async fn sync_own(
        &self,
        session: &mut Session<TlsLine>,
        peer: Peer,
        is_caller: bool,
    ) -> Result<bool, Failure> {
        let began = Instant::now();
        if is_caller {
            self.peers
                .note_caller(peer)
                .await
                .map_err(io::Error::from)?;
        }
        let known = self
            .peers
            .owning
            .devices(&self.member)
            .await
            .map_err(io::Error::from)?
            .devices;
        let revoked = self.peers.members.is_revoked(&self.member, peer.key).await;
        let revoked = revoked.map_err(io::Error::from)?;
        match (revoked, session.swap(&revoked).await?) {
            (false, false) => {}
            (true, both) => {
                if !both {
                    self.hear_retractions(session).await?;
                }
                return Err(io::Error::other("you revoked that device").into());
            }
            (false, true) => {
                self.tell_retractions(session).await?;
                return Err(Failure::Refused("this device is revoked".into()));
            }
        }
        let account = self
            .account(&known, is_caller)
            .await
            .map_err(io::Error::from)?;
        let mut theirs = session.swap(&account).await?;
        let dropped = Vec::from_iter(theirs.dropped.drain(..).take(forgotten::TOLD));
        let lingers = match session.dialled() {
            true => account.waits && theirs.nudges || theirs.beckons,
            false => theirs.waits || is_caller,
        };
        let differs = theirs.recovered.is_some() && theirs.recovered != account.recovered;
        let wanted = self.merge(theirs, &known).await.map_err(io::Error::from)?;
        let asked = session.swap(&wanted).await?;
        Invalid::within("the number of views", asked.len(), GROUPS)?;
        for taking in [session.dialled(), !session.dialled()] {
            for &group in if taking { &wanted } else { &asked } {
                match taking {
                    true => self.adopt(group, session.receive_long().await?)?,
                    false => session.send(&self.view(group)).await?,
                }
            }
        }
        session.sync_own(self).await?;
        if differs {
            self.sync_recovered(session).await?;
        }
        let forgetting = self.peers.views.forget_likewise(&self.member, dropped);
        forgetting.await.map_err(io::Error::from)?;
        let spread = self.peers.owning.spread_revocations(&self.member).await;
        spread.map_err(io::Error::from)?;
        self.peers.note_call(peer, began);
        Ok(lingers)
    }

    async fn account(&self, known: &[KnownDevice], beckons: bool) -> Result<Account, Error> {
        let memberships = self.peers.link.lock().memberships(&self.member.did);
        let joined = memberships
            .iter()
            .filter_map(|it| Some((it.group, it.standing?, it.since)));
        let mut names = self.last_names().await?;
        let past = (memberships.iter()).filter(|it| it.standing != Some(Standing::Active));
        let names = past.filter_map(|it| names.remove_entry(&it.group));
        let did = self.member.did;
        Ok(Account {
            dropped: (self
                .peers
                .db
                .read(move |db| forgotten::dropped_edits(db, &did)))
            .await?,
            names: names.collect(),
            waits: self.peers.reach.endpoint.is_none(),
            nudges: true,
            beckons,
            recovered: Some(self.recovered_digest().await?),
            epoch: self.peers.db.read(settings::host).await?.epoch,
            devices: known
                .iter()
                .filter(|it| !it.revoked)
                .map(|it| (it.key, it.name.clone()))
                .collect(),
            groups: joined.collect(),
        })
    }

    async fn last_names(&self) -> Result<HashMap<GroupId, String>, Error> {
        let did = self.member.did;
        (self.peers.db.read(move |db| groups::last_names(db, &did))).await
    }

    /// Takes in the other's account, and returns the groups whose views are wanted from it.
    ///
    /// A view, and where a member stands, decide what everyone on this server is shown. So they are
    /// believed only where the member lives alone; elsewhere the host is asked.
    async fn merge(&self, theirs: Account, known: &[KnownDevice]) -> Result<Vec<GroupId>, Error> {
        let (peers, did) = (&self.peers, self.member.did);
        let is_news = |(key, name): &(PublicKey, String)| {
            let ours = known.iter().find(|it| it.key == *key);
            name.len() <= limits::NAME_BYTES
                && ours.map_or(known.len() < DEVICES, |it| {
                    it.name.is_empty() && !name.is_empty()
                })
        };
        let devices = theirs.devices.into_iter().take(DEVICES).filter(is_news);
        let devices: Vec<_> = devices
            .map(|(key, name)| KnownDevice {
                key,
                name,
                revoked: false,
            })
            .collect();
        if !devices.is_empty() {
            let noted = peers.db.write_urgently(move |db| {
                devices
                    .iter()
                    .try_for_each(|it| members::note_device(db, &did, it))
            });
            noted.await?;
        }

        let named = self.last_names().await?;
        let room = peers.db.read(move |db| rooms::of(db, &did)).await?;
        let alone = peers.members.roster.read().iter().len() == 1;
        let (mut link, mut wanted) = (peers.link.lock(), Vec::new());
        let believed = alone && theirs.epoch == link.host().epoch;
        for (group, standing, since) in theirs.groups.into_iter().take(GROUPS) {
            if !link.has_room_for(group, &did, room.as_ref()) {
                continue;
            }
            let seat = link.seat(group, &did).copied();
            let is_news = seat.is_none_or(|seat| {
                seat.standing
                    .is_none_or(|ours| ours != standing && seat.since < since)
            });
            if is_news && link.trouble().is_none() {
                let (peers, member) = (peers.clone(), self.member.clone());
                tokio::spawn(async move {
                    peers
                        .views
                        .visit(&member, group, CONFIRM_PATIENCE)
                        .await
                        .map(drop)
                });
            }
            link.keep_seat(group, did);
            if believed {
                link.learn_standing(group, did, standing, since);
                let lacking = link.client().view(group).and_then(View::core).is_none();
                let refused = link.keep_seat(group, did).refused;
                wanted.extend(
                    (lacking
                        && !refused
                        && standing == Standing::Active
                        && link.trouble().is_some())
                    .then_some(group),
                );
            }
        }
        for (group, name) in theirs.names.into_iter().take(GROUPS) {
            if !named.contains_key(&group) && name.len() <= limits::NAME_BYTES {
                link.note(Note::LastName(group, did, name));
            }
        }
        Ok(wanted)
    }

    fn view(&self, group: GroupId) -> Option<Blob> {
        let saved = self
            .peers
            .link
            .lock()
            .view_for(group, &self.member.did)?
            .save();
        (saved.len() <= VIEW_BYTES).then(|| saved.into())
    }

    fn adopt(&self, group: GroupId, saved: Option<Blob>) -> Result<(), Invalid> {
        let Some(view) = saved.map(|saved| View::restore(&saved)).transpose()? else {
            return Ok(());
        };
        let mut link = self.peers.link.lock();
        if view.core().is_some_and(|core| core.host == link.host_key()) {
            link.adopt_view(group, view);
        }
        Ok(())
    }

    /// A device that is told that it is revoked says which retractions it may not have got through.
    async fn tell_retractions(&self, session: &mut Session<TlsLine>) -> Result<(), Failure> {
        let did = self.member.did;
        let unsaved = self
            .peers
            .db
            .read(move |db| edits::unsaved_retractions(db, &did));
        let newest = unsaved
            .await
            .map_err(io::Error::from)?
            .into_iter()
            .rev()
            .take(OFFERS);
        let items: Vec<_> = newest
            .map(|stored| Item {
                run: stored.run,
                ..Item::default()
            })
            .collect();
        for some in items.chunks(limits::CALL_ITEMS).chain([&[][..]]) {
            session.send(&some).await?;
        }
        session.receive().await
    }

    /// They are neither obeyed nor sent, only offered to the member, since a thief may have made them.
    async fn hear_retractions(&self, session: &mut Session<TlsLine>) -> Result<(), Failure> {
        let (did, mut heard) = (self.member.did, Vec::new());
        loop {
            let items: Vec<Item> = session.receive().await?;
            if items.is_empty() {
                break;
            }
            Invalid::within(
                "the number of retractions",
                heard.len() + items.len(),
                OFFERS,
            )?;
            for edit in Genuine::check(items)? {
                if edit.author != did || !matches!(edit.action, Action::Retract { .. }) {
                    return Err(
                        Invalid::Shape("a revoked device may tell only of retractions").into(),
                    );
                }
                heard.push(Stored::open(edit.item.run, Fate::Refused(DISOWNED.into()))?);
            }
        }
        let stored = self.peers.db.write(move |db| {
            let mut room = OFFERS.saturating_sub(edits::disowned_retractions(db, &did)?.len());
            for stored in heard {
                if room > 0 && !edits::exists(db, stored.id())? {
                    room -= usize::from(edits::put(db, &stored)?);
                }
            }
            Ok(())
        });
        stored.await.map_err(io::Error::from)?;
        session.send(&()).await
    }
}
