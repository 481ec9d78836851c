//! One meeting with a peer, from the connection to the last message, on either side.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::peer::{Endpoint, Failure, Knock, Peer, Session, Tally, TlsLine};
use hearth_core::Invalid;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};

use super::Peers;
use super::contacts::Contact;
use super::nudging::nudge;
use super::site::Resident;
use crate::api::Meeting;
use crate::clock::now_us;
use crate::store::{peers, restored, unmet};

/// How long a connection may take until both sides know who the other is.
const GREETING_PATIENCE: Duration = Duration::from_secs(10);
/// How long the groups may take, unless a slow message is under way. What is left waits for the next meeting.
const GROUPS_PATIENCE: Duration = Duration::from_secs(100);
/// The connections that are answered at once: in all, and from one address.
const CALLERS: usize = 256;
const CALLERS_AT_ONE_ADDRESS: usize = 16;
/// The addresses of one name that are tried.
const ADDRESSES: usize = 3;

const UNHEARD: &str =
    "that server was restored from a backup, and meets no peer until it has heard its host";
const UNCONFIRMED: &str = "one of these servers was restored from a backup and the host lost data, so it cannot tell \
    the other from a stolen one; pair them again, or run `hearth group confirm` on the other";

/// `work`, unless it takes longer than a greeting may.
pub(super) async fn promptly<T>(
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout(GREETING_PATIENCE, work)
        .await
        .map_err(io::Error::from)?
}

/// The record of a meeting that has just ended.
pub(super) fn minutes(began: Instant, tally: Tally, outcome: Result<(), Failure>) -> Meeting {
    Meeting {
        time: now_us() / 1000,
        took_us: began.elapsed().as_micros() as u64,
        tally,
        error: outcome.err().map(|failure| failure.to_string()),
    }
}

impl Peers {
    /// Dials a peer and syncs with it.
    pub(super) async fn meet(self: &Arc<Self>, contact: &Contact) -> Meeting {
        let (began, mut tally) = (Instant::now(), Tally::default());
        let outcome = self.call_on(contact, &mut tally).await;
        let meeting = minutes(began, tally, outcome);
        self.schedule.lock().met(contact, meeting.clone());
        meeting
    }

    async fn call_on(
        self: &Arc<Self>,
        contact: &Contact,
        tally: &mut Tally,
    ) -> Result<(), Failure> {
        let member = self
            .members
            .member(Some(contact.member.as_str()))
            .await
            .map_err(io::Error::from)?;
        let (mut session, peer) = promptly(async {
            let mut session = self.dial(&contact.card.endpoint, contact.guarded).await?;
            let peer = session.knock(&member.device, contact.card.key).await?;
            Ok((session, peer))
        })
        .await?;
        if contact.did.is_some_and(|did| did != peer.did) {
            return Err(Invalid::Mismatch("the member who answers").into());
        }
        let outcome = Resident {
            peers: self.clone(),
            member,
        }
        .sync(&mut session, peer)
        .await;
        *tally = session.tally;
        if outcome? {
            let waiting = tokio::spawn(self.clone().await_nudge(session, contact.clone()));
            (self.schedule.lock()).wait(contact, waiting.abort_handle());
        }
        Ok(())
    }

    /// A name is looked up once, so what is dialled is what was checked.
    pub(super) async fn dial(
        &self,
        endpoint: &Endpoint,
        guarded: bool,
    ) -> io::Result<Session<TlsLine>> {
        let Endpoint { host, port, .. } = endpoint;
        let mut addresses = match guarded {
            true => self.reach.fence.addresses_at(host, *port).await?,
            false => hearth_client::addresses_at(host, *port).await?,
        };
        addresses.truncate(ADDRESSES);
        Ok(Session::new(self.tls.dial(addresses).await?, true))
    }

    /// Answers peers, for ever.
    pub(crate) async fn keep_answering(self: Arc<Self>, door: Option<TcpListener>) {
        let Some(door) = door else {
            return std::future::pending().await;
        };
        // Each connection holds a clone of its address's mark.
        let mut callers = HashMap::<IpAddr, Arc<()>>::new();
        loop {
            let Ok((stream, from)) = door.accept().await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            callers.retain(|_, mark| Arc::strong_count(mark) > 1);
            let all: usize = callers
                .values()
                .map(|mark| Arc::strong_count(mark) - 1)
                .sum();
            let mark = callers.entry(network_of(from.ip())).or_default();
            if all < CALLERS && Arc::strong_count(mark) <= CALLERS_AT_ONE_ADDRESS {
                let (peers, mark) = (self.clone(), mark.clone());
                tokio::spawn(async move {
                    if let Err(failure) = peers.answer(stream).await {
                        tracing::debug!("a peer at {from}: {:?}", failure.to_string());
                    }
                    drop(mark);
                });
            }
        }
    }

    async fn answer(self: Arc<Self>, stream: TcpStream) -> Result<(), Failure> {
        let (mut session, greeted) = promptly(async {
            let mut session = Session::new(self.tls.accept(stream).await?, false);
            let greeted = match session.knocked().await? {
                Knock::Pair { proof, .. } => self.answer_pairing(&mut session, proof).await?,
                Knock::Sync { key, .. } => {
                    let member = self.members.roster.read().with_key(key);
                    let Some(member) = member else {
                        session
                            .refuse("no member here has that key; ask for a new address")
                            .await?;
                        return Ok((session, None));
                    };
                    session.greet(&member.device).await?;
                    Some((member, session.greeted().await?))
                }
            };
            Ok((session, greeted))
        })
        .await?;
        let Some((member, peer)) = greeted else {
            return Ok(());
        };
        let news = member.news.subscribe();
        let resident = Resident {
            peers: self,
            member,
        };
        if resident.sync(&mut session, peer).await? {
            tokio::spawn(nudge(session, news));
        }
        Ok(())
    }
}

impl Resident {
    /// All that follows the greetings. Returns whether the line is to [stay open](super::nudging).
    pub(super) async fn sync(
        &self,
        session: &mut Session<TlsLine>,
        peer: Peer,
    ) -> Result<bool, Failure> {
        let (db, did) = (&self.peers.db, self.member.did);
        let doubts = db.read(move |db| restored::doubts_devices(db, &did)).await;
        let is_unconfirmed = async || {
            let members = &self.peers.members;
            let doubts = members.may_have_lost_revocation(&self.member, peer.key);
            doubts.await.map_err(io::Error::from)
        };
        let refusal = match doubts.map_err(io::Error::from)? {
            true => Some(UNHEARD),
            false => (peer.did == did && is_unconfirmed().await?).then_some(UNCONFIRMED),
        };
        if let Some(why) = refusal {
            session.refuse(why).await?;
            return Err(io::Error::other(why).into());
        }
        let chosen = db
            .read(move |db| peers::chosen(db, &did, peer.key))
            .await
            .map_err(io::Error::from)?;
        if chosen == Some(false) {
            db.write(move |db| peers::identify(db, peer))
                .await
                .map_err(io::Error::from)?;
        }
        let mut lingers = false;
        if peer.did == did {
            let was_unmet = db.read(move |db| unmet::has(db, peer)).await;
            let was_unmet = was_unmet.map_err(io::Error::from)?;
            lingers = self
                .sync_own(session, peer, chosen.is_none() && !session.dialled())
                .await?;
            let unfinished = db.read(move |db| peers::unfinished(db, &did)).await;
            if unfinished.map_err(io::Error::from)?.contains(&peer.key) {
                let finished = db.write(move |db| peers::finish(db, peer)).await;
                finished.map_err(io::Error::from)?;
            }
            if was_unmet {
                let proved = db.write(move |db| unmet::reopen_proved(db, &did)).await;
                for group in proved.map_err(io::Error::from)? {
                    self.peers.link.lock().resume_return(group, did);
                }
                let met = self
                    .peers
                    .writes
                    .owe_offers(move |db| unmet::meet(db, peer));
                met.await.map_err(io::Error::from)?;
                self.peers.members.tell_groups_again(did);
            }
        }
        let ear = session.line().ear();
        let groups = session.sync_groups(self, peer, chosen.is_some());
        ear.within(GROUPS_PATIENCE, groups).await??;
        Ok(lingers)
    }
}

/// One machine can have every address of an IPv6 network.
fn network_of(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 64 << 64).into()),
        ip => ip,
    }
}
