//! Whom a member's server dials, and the member's commands about that.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use futures_util::future::join_all;
use hearth_client::now_ms;
use hearth_client::peer::Card;
use hearth_core::{Did, GroupId, PublicKey};

use super::Peers;
use super::published::cards;
use crate::Error;
use crate::api::{PeerAddress, PeerInfo, PeerKind, PeerList};
use crate::members::Member;
use crate::store::peers;

/// The published addresses of one group that are dialled, and of all a member's groups.
const GROUP_CONTACTS: usize = 4;
const PUBLISHED_CONTACTS: usize = 64;
/// How often those are drawn anew, so that dead ones do not keep out the rest.
const DRAW_MS: u64 = 30_000;

/// A server that one member here dials.
#[derive(Clone, Debug)]
pub(super) struct Contact {
    pub(super) member: Did,
    pub(super) card: Card,
    /// Who must answer, if that is known.
    pub(super) did: Option<Did>,
    pub(super) kind: PeerKind,
    /// Whether someone other than the server's operator chose the address.
    pub(super) guarded: bool,
}

impl Peers {
    /// The peers that the members here added or paired with.
    pub(super) async fn chosen_contacts(&self) -> Result<Vec<Contact>, Error> {
        let contact = |(member, card, did, guarded)| {
            let kind = if did == Some(member) {
                PeerKind::Own
            } else {
                PeerKind::Added
            };
            Contact {
                member,
                card,
                did,
                kind,
                guarded,
            }
        };
        Ok(self
            .db
            .read(peers::all)
            .await?
            .into_iter()
            .map(contact)
            .collect())
    }

    /// Adds some of the servers that are published in a group, or else `all` of them.
    pub(super) fn add_published(
        &self,
        contacts: &mut Vec<Contact>,
        member: Did,
        group: GroupId,
        all: bool,
    ) {
        static ORDER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let mut found = self
            .link
            .lock()
            .view_for(group, &member)
            .map(cards)
            .unwrap_or_default();
        let members = self.members.roster.read();
        let is_here = |owner: &Did, card: &Card| {
            members
                .get(owner.as_str())
                .is_some_and(|it| it.device.key.public() == card.key)
        };
        let theirs = || contacts.iter().filter(|it| it.member == member);
        found.retain(|(owner, card)| !is_here(owner, card) && theirs().all(|it| it.card != *card));
        if !all {
            let drawn = theirs().filter(|it| it.kind == PeerKind::Published).count();
            found.sort_by_key(|(owner, _)| ORDER.hash_one((owner, now_ms() / DRAW_MS)));
            found.truncate(GROUP_CONTACTS.min(PUBLISHED_CONTACTS.saturating_sub(drawn)));
        }
        let kind = PeerKind::Published;
        contacts.extend(found.into_iter().map(|(owner, card)| Contact {
            member,
            card,
            did: Some(owner),
            kind,
            guarded: true,
        }));
    }

    async fn contacts_of(&self, member: Did, all: bool) -> Result<Vec<Contact>, Error> {
        let mut contacts = self.chosen_contacts().await?;
        contacts.retain(|contact| contact.member == member);
        let groups = self.link.lock().visible(&member);
        for group in groups {
            self.add_published(&mut contacts, member, group, all);
        }
        Ok(contacts)
    }

    pub(crate) fn peer_address(&self, member: &Member) -> Result<PeerAddress, Error> {
        Ok(PeerAddress {
            address: self.reach.card(&member.device)?.to_string(),
        })
    }

    pub(crate) async fn add_peer(
        self: &Arc<Self>,
        member: &Member,
        address: &str,
        guarded: bool,
    ) -> Result<PeerInfo, Error> {
        let (did, card): (_, Card) = (member.did, address.parse()?);
        let key = card.key;
        if self.members.roster.read().with_key(key).is_some() {
            return Err(Error::Invalid(
                "that is this server's own address; give it to a fellow member".into(),
            ));
        }
        // A browser cannot put the guard on an address that the operator chose.
        let mut chosen = self.chosen_contacts().await?.into_iter();
        let trusted = chosen.find(|it| (it.member, it.card.key, it.guarded) == (did, key, false));
        if let Some(old) = trusted.as_ref().filter(|it| guarded && it.card != card) {
            return Err(Error::Invalid(format!(
                "you have this peer already, at {}; remove it before you give it another address",
                old.card.endpoint
            )));
        }
        let guarded = guarded && trusted.is_none();
        let new = Contact {
            member: did,
            card: card.clone(),
            did: None,
            kind: PeerKind::Added,
            guarded,
        };
        self.schedule.lock().reserve(&new, true);
        let added = self
            .db
            .write(move |db| peers::put(db, &did, &card, guarded))
            .await;
        added.inspect_err(|_| self.schedule.lock().reserve(&new, false))?;
        let last = Some(self.meet(&new).await);
        let mut chosen = self.chosen_contacts().await?.into_iter();
        let contact = chosen
            .find(|it| (it.member, it.card.key) == (did, key))
            .unwrap_or(new);
        Ok(PeerInfo {
            last,
            ..self.schedule.lock().describe(&contact)
        })
    }

    pub(crate) async fn remove_peer(
        &self,
        member: &Member,
        key: PublicKey,
    ) -> Result<PeerList, Error> {
        let did = member.did;
        if !self
            .db
            .write(move |db| peers::remove(db, &did, key))
            .await?
        {
            return Err(unknown(key));
        }
        // Texts may have waited for that device.
        self.link.lock().has_new_offers = true;
        self.list_peers(member).await
    }

    pub(crate) async fn list_peers(&self, member: &Member) -> Result<PeerList, Error> {
        let contacts = self.contacts_of(member.did, true).await?;
        let (did, carrying) = (member.did, self.link.lock().cargo.open());
        let unfinished = self.db.read(move |db| peers::unfinished(db, &did)).await?;
        let schedule = self.schedule.lock();
        let peers = contacts.iter().map(|it| schedule.describe(it)).collect();
        Ok(PeerList {
            peers,
            carrying,
            unfinished,
        })
    }

    pub(crate) async fn sync_peers(self: &Arc<Self>, member: &Member) -> Result<PeerList, Error> {
        let contacts = self.contacts_of(member.did, false).await?;
        let meetings = join_all(contacts.iter().map(|contact| self.meet(contact))).await;
        let (did, carrying) = (member.did, self.link.lock().cargo.open());
        let unfinished = self.db.read(move |db| peers::unfinished(db, &did)).await?;
        let schedule = self.schedule.lock();
        let met = contacts.iter().zip(meetings);
        let peers = met.map(|(it, last)| PeerInfo {
            last: Some(last),
            ..schedule.describe(it)
        });
        Ok(PeerList {
            peers: peers.collect(),
            carrying,
            unfinished,
        })
    }
}

fn unknown(key: PublicKey) -> Error {
    Error::NotFound(format!(
        "you have added no peer with the key {key}; see `hearth peer list`"
    ))
}
