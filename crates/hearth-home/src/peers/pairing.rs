//! Making another server a member's device, with one code.
//!
//! The code holds 128 random bits, which never travel: each side sends a hash of them that is good
//! on this connection alone. The new server then sends its public key, and gets the root key's grant.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::now_ms;
use hearth_client::peer::{Card, Endpoint, Failure, Knock, Peer, Session, TlsLine};
use hearth_core::{FORMAT_VERSION, Hash, Invalid, PublicKey, Salt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Peers;
use super::contacts::Contact;
use super::meeting::{minutes, promptly};
use super::site::Resident;
use crate::Error;
use crate::api::{
    AcceptPairing, AddMember, GrantDevice, OfferPairing, Origin, Paired, Pairing, PeerKind,
};
use crate::keys::Seed;
use crate::members::Member;
use crate::store::peers;
use crate::store::settings::Host;

/// The longest that a code is good.
const CODE_LIFETIME: Duration = Duration::from_secs(3600);
/// The codes that are good at once.
const OFFERS: usize = 1000;
const NO_SUCH_CODE: &str = "this code is wrong, used or expired; make a new one with `hearth pair`";

/// A code that has not been used.
pub(crate) struct Offer {
    secret: Salt,
    member: Arc<Member>,
    request: OfferPairing,
    /// On a clock that counts time asleep.
    until_ms: u64,
}

/// What the new server asks for.
#[derive(Serialize, Deserialize)]
struct Joining {
    /// The key that it has for this member, if any, and then a new one.
    keys: Vec<PublicKey>,
    /// Where it listens for peers.
    endpoint: Option<String>,
}

/// What it is given.
struct Granted {
    peer: Peer,
    host: Host,
    /// The key that is granted, unless the member has it here already.
    new_key: Option<Seed>,
    grant: String,
}

impl Peers {
    /// A member has one code at a time.
    pub(crate) fn offer_pairing(
        &self,
        member: Arc<Member>,
        request: OfferPairing,
    ) -> Result<Pairing, Error> {
        let (card, secret) = (self.reach.card(&member.device)?, Salt(rand::random()));
        let seconds = request.lasts_ms.div_ceil(1000) as usize;
        Invalid::within(
            "a code's lifetime in seconds",
            seconds,
            CODE_LIFETIME.as_secs() as usize,
        )?;
        Invalid::within(
            "a device's name in bytes",
            request.name.len(),
            hearth_core::limits::NAME_BYTES,
        )?;
        self.members.root(&member, request.phrase.as_deref())?;
        let mut offers = self.offers.lock();
        offers.retain(|offer| offer.member.did != member.did);
        Invalid::within("the number of codes in force", offers.len() + 1, OFFERS)?;
        let until_ms = now_ms() + request.lasts_ms;
        offers.push(Offer {
            secret,
            member,
            request,
            until_ms,
        });
        Ok(Pairing {
            code: format!("{secret}@{}", card.endpoint),
        })
    }

    /// Forgets the codes that have expired, and any phrase that was held for them.
    pub(super) fn expire_offers(&self) {
        self.offers.lock().retain(|offer| now_ms() < offer.until_ms);
    }

    /// The side that made the code. Returns the member and their new device, if the code was good.
    pub(super) async fn answer_pairing(
        &self,
        session: &mut Session<TlsLine>,
        proof: Hash,
    ) -> Result<Option<(Arc<Member>, Peer)>, Failure> {
        self.expire_offers();
        // A guess learns nothing from the time taken: the next connection's proof is another.
        let is_meant = |offer: &&Offer| session.proof(&offer.secret.0, false) == proof;
        let meant = self
            .offers
            .lock()
            .iter()
            .find(is_meant)
            .map(|it| (it.secret, it.member.clone()));
        let Some((secret, member)) = meant else {
            return session.refuse(NO_SUCH_CODE).await.map(|()| None);
        };
        let host = self.link.lock().host().clone();
        session
            .send(&(session.proof(&secret.0, true), host))
            .await?;
        session.greet(&member.device).await?;

        let Joining { keys, endpoint } = session.receive().await?;
        let endpoint: Option<Endpoint> = endpoint.map(|text| text.parse()).transpose()?;
        let used = self
            .offers
            .lock()
            .extract_if(.., |it| it.secret == secret)
            .next();
        let Some(Offer {
            request: OfferPairing { name, phrase, .. },
            ..
        }) = used
        else {
            return session.refuse(NO_SUCH_CODE).await.map(|()| None);
        };
        let known = self
            .owning
            .devices(&member)
            .await
            .map_err(io::Error::from)?;
        let is_spent = |key: &PublicKey| {
            *key == known.this || known.devices.iter().any(|it| it.key == *key && it.revoked)
        };
        let key = keys
            .into_iter()
            .find(|key| !is_spent(key))
            .ok_or(Invalid::Shape("it has no key to grant"))?;
        let granted = self
            .owning
            .grant_device(&member, GrantDevice { key, name, phrase })
            .await;
        session
            .send(&(key, granted.map_err(io::Error::from)?.grant))
            .await?;

        let (peer, did) = (session.greeted().await?, member.did);
        if peer != (Peer { did, key }) {
            return Err(Invalid::Mismatch("the new device's key").into());
        }
        if let Some(card) = endpoint.map(|endpoint| Card { key, endpoint }) {
            self.db
                .write(move |db| peers::put(db, &did, &card, false))
                .await
                .map_err(io::Error::from)?;
        }
        Ok(Some((member, peer)))
    }

    /// The new server's side.
    pub(crate) async fn accept_pairing(
        self: Arc<Self>,
        AcceptPairing { code, name }: AcceptPairing,
    ) -> Result<Paired, Error> {
        let parsed = code
            .split_once('@')
            .and_then(|(secret, at)| Some((secret.parse().ok()?, at.parse().ok()?)));
        let (secret, endpoint): (Salt, Endpoint) = parsed.ok_or_else(|| {
            Error::Invalid("this is not a pairing code; copy all that `hearth pair` printed".into())
        })?;
        let began = Instant::now();
        let granted = promptly(self.ask_for_grant(&endpoint, secret, &name)).await;
        let (mut session, granted) = granted.map_err(|failure| match failure {
            Failure::Refused(why) => Error::Forbidden(why),
            Failure::Io(ref error)
                if let Some(own) = error.get_ref().and_then(|it| it.downcast_ref::<Error>()) =>
            {
                own.clone()
            }
            failure => Error::Unavailable(format!(
                "cannot pair with the server at {endpoint}: {failure}"
            )),
        })?;
        let (peer, did) = (granted.peer, granted.peer.did);
        let card = Card {
            key: peer.key,
            endpoint,
        };
        let member = self.take_in(granted, card.clone(), name).await?;
        let contact = Contact {
            guarded: false,
            member: did,
            card,
            did: Some(did),
            kind: PeerKind::Own,
        };
        let identity = self.members.identity(&member);
        let resident = Resident {
            peers: self.clone(),
            member,
        };
        // If the other has not waited for this disk, the next meeting does the work.
        let outcome = match promptly(session.greet(&resident.member.device)).await {
            Ok(()) => resident.sync(&mut session, peer).await,
            Err(failure) => Err(failure),
        };
        let mut schedule = self.schedule.lock();
        schedule.met(&contact, minutes(began, session.tally, outcome.map(drop)));
        Ok(Paired {
            identity,
            peer: schedule.describe(&contact),
        })
    }

    /// The code is used up only once this side knows that it can take the member.
    async fn ask_for_grant(
        &self,
        endpoint: &Endpoint,
        secret: Salt,
        name: &str,
    ) -> Result<(Session<TlsLine>, Granted), Failure> {
        let mut session = self.dial(endpoint, false).await?;
        let (v, proof) = (FORMAT_VERSION, session.proof(&secret.0, true));
        let rules = hearth_core::rules::RULES_VERSION;
        session.send(&Knock::Pair { v, proof, rules }).await?;
        let (proof, host): (Hash, Host) = session.receive().await?;
        if proof != session.proof(&secret.0, false) {
            return Err(Invalid::Mismatch("its proof of the code").into());
        }
        let peer = session.greeted().await?;
        let here = self
            .members
            .roster
            .read()
            .get(peer.did.as_str())
            .map(|it| it.device.key.public());
        self.check_pairing(&host, peer, here, name)
            .map_err(io::Error::from)?;

        let fresh = Seed::random();
        let keys = here.into_iter().chain([fresh.key().public()]).collect();
        let endpoint = self.reach.endpoint.as_ref().map(Endpoint::to_string);
        session.send(&Joining { keys, endpoint }).await?;
        let (key, grant): (PublicKey, String) = session.receive().await?;
        let granted = Granted {
            peer,
            host,
            new_key: (Some(key) != here).then_some(fresh),
            grant,
        };
        Ok((session, granted))
    }

    /// Stores a member, however long the disk takes. Their other device comes first, so that they are never here
    /// without the peer that has their records.
    async fn take_in(
        &self,
        granted: Granted,
        card: Card,
        name: String,
    ) -> Result<Arc<Member>, Error> {
        let Granted {
            peer,
            host,
            new_key,
            grant,
        } = granted;
        self.keys.save(Vec::from_iter(new_key)).await?;
        let fence = self.reach.fence.clone();
        self.link.lock().adopt_host(Host { fence, ..host })?;
        self.driver.save(false).await?;
        let add_peer = move |db: &_| {
            peers::put(db, &peer.did, &card, false)?;
            peers::identify(db, peer)
        };
        self.db.write(add_peer).await?;
        let origin = Origin::Grant(grant);
        let added = self.members.add_member(AddMember { name, origin }).await?;
        self.members.member(Some(added.did.as_str())).await
    }

    fn check_pairing(
        &self,
        host: &Host,
        peer: Peer,
        here: Option<PublicKey>,
        name: &str,
    ) -> Result<(), Error> {
        let ours = self.link.lock().host_key();
        if ours
            .zip(host.key)
            .is_some_and(|(ours, theirs)| ours != theirs)
        {
            return Err(Error::Invalid(
                "the other server's groups are on another host; pair a new personal server instead"
                    .into(),
            ));
        }
        if here == Some(peer.key) {
            return Err(Error::Invalid(
                "this code is from this server, or a copy of it; use it on the new one".into(),
            ));
        }
        self.members
            .name_for(&peer.did, name.into())
            .map(drop)
            .map_err(|error| Error::Invalid(format!("{error} with --name")))
    }
}
