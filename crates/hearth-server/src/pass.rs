//! Challenges, and the passes that answer them.
//!
//! A challenge is a time, its issuer's key, a nonce and a [`Stamp`], under a secret that all of a host's nodes and
//! relays share. So any of them can check a challenge that another gave out, and none stores anything.
//!
//! A relay sees its readers' passes, and chooses what they sign. So the stamp changes whenever a relay
//! is revoked, to a value that only nodes can work out, and every pass from before is then void.
//! A thief can copy the new stamp, but a client signs only a challenge that names whoever proved to be there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use aws_lc_rs::hmac;
use hearth_core::wire::{
    Approach, CHALLENGE_BYTES, Endorsement, Hello, Identity, Pass, Problem, ProblemCode,
    RevokedRelays, issuer_of,
};
use hearth_core::{Blob, Device, Did, GroupId, Hash, PublicKey, SecretKey, Signed, Warrant, cbor};
use parking_lot::RwLock;

use crate::epoch::Epoch;
use crate::node::clock::{self, Clock};
use crate::node::{Node, RevokedList};

/// How far a challenge's time may lie from the checker's, either way, since clocks differ.
const LIFETIME: Duration = Duration::from_secs(600);
/// How long a node that may have missed an order waits to hear from the others, before it refuses to endorse.
const ENDORSE_WAIT: Duration = Duration::from_secs(1);
/// The time in seconds (8 bytes), the issuer (32), the nonce (8), then the stamp.
const STATEMENT_BYTES: usize = 48 + size_of::<Stamp>();
// A challenge is the statement, then its tag.
const _: () = assert!(CHALLENGE_BYTES == STATEMENT_BYTES + 32);

/// How many relays are revoked (4 bytes, big-endian), then a keyed hash of their keys. It is all
/// zero while there are none, so a relay can greet clients before it has heard from upstream.
type Stamp = [u8; 20];

/// Who a request is from, once their pass has been checked.
#[derive(Clone, Debug)]
pub(crate) enum Asker {
    /// Someone who showed no pass.
    Anyone,
    /// The holder of this pass's key.
    Member(Arc<Pass>),
    /// A node or a relay, which may read every group.
    Operator,
}

/// What a node or a relay needs to check passes, and to be let in upstream.
#[derive(Clone)]
pub(crate) struct Passes {
    host: PublicKey,
    secret: hmac::Key,
    /// A relay's key, which the host's key granted. A node has no grant: its link shows who it is.
    operator: Device,
    orders: Orders,
    /// A relay hears of them on each of its links, ahead of all else that comes there.
    pub(crate) revoked_devices: Arc<RevokedList>,
    /// A relay hears it in its upstreams' greetings, and so before anything else that they say.
    pub(crate) epoch: Epoch,
}

/// Where the operator's latest word on keys comes from.
#[derive(Clone)]
enum Orders {
    Node(Arc<Node>),
    Relay(Arc<RwLock<Heard>>),
}

/// What a relay's upstreams have said in their greetings.
#[derive(Default)]
struct Heard {
    warrant: Option<Warrant>,
    revoked: BTreeSet<PublicKey>,
    /// The longest list of them that the host has signed, and its length.
    revocations: (usize, Option<Box<Signed<RevokedRelays>>>),
    stamp: Stamp,
    /// The time by each node. Relays have no number.
    clocks: BTreeMap<Option<u16>, Clock>,
}

impl Passes {
    /// A node's, from its credentials.
    pub(crate) fn of_node(node: &Arc<Node>) -> Self {
        let operator = Device {
            author: Did::of(&node.host()),
            key: SecretKey::from_seed(&rand::random()),
            grant: None,
        };
        let secret = node.credentials.secret.of_challenges();
        Self {
            orders: Orders::Node(node.clone()),
            revoked_devices: node.revocations.list.clone(),
            ..Self::new(node.host(), &secret, operator)
        }
    }

    /// A relay's, from its credentials.
    pub(crate) fn new(host: PublicKey, secret: &Hash, operator: Device) -> Self {
        Self {
            host,
            secret: hmac::Key::new(hmac::HMAC_SHA256, &secret.0),
            operator,
            epoch: Epoch::default(),
            revoked_devices: Arc::new(RevokedList::new(*secret)),
            orders: Orders::Relay(Arc::default()),
        }
    }

    /// Takes in an upstream's greeting, and says why that upstream is of no use, if it is not.
    pub(crate) fn hear(&self, hello: &Hello) -> anyhow::Result<()> {
        ensure!(
            hello.host == self.host,
            "it belongs to another host than these credentials do"
        );
        // A relay greets clients before it has heard from upstream, and tells them that the host does.
        ensure!(
            hello.keeps_order(),
            "it runs an earlier release; upgrade the nodes with their relays"
        );
        if let Orders::Relay(heard) = &self.orders {
            self.epoch.hear(hello.epoch.unwrap_or(0));
            let warrant = hello.warrant.filter(|it| it.verify(self.host).is_ok());
            let heard = &mut *heard.write();
            heard.warrant = heard
                .warrant
                .into_iter()
                .chain(warrant)
                .max_by_key(|it| it.serial);
            heard.revoked.extend(&hello.revoked);
            if hello.revocations != heard.revocations.1
                && let Some(Ok(list)) = hello.revocations.as_ref().map(|it| it.verify(self.host))
                && list.keys.len() >= heard.revocations.0
            {
                heard.revocations = (list.keys.len(), hello.revocations.clone());
            }
            if let Some((_, stamp)) = self.open(&hello.challenge)
                && count_in(&stamp) > count_in(&heard.stamp)
            {
                heard.stamp = stamp;
            }
            if let Some(time_ms) = hello.time_ms() {
                heard.clocks.entry(hello.node).or_default().set(time_ms);
            }
        }
        ensure!(
            !self.is_revoked(&self.operator.key.public()),
            "this relay's credentials are revoked"
        );
        Ok(())
    }

    /// The warrant of the newest signing key.
    pub(crate) fn warrant(&self) -> Option<Warrant> {
        match &self.orders {
            Orders::Node(node) => Some(node.signing_key().warrant()),
            Orders::Relay(heard) => heard.read().warrant,
        }
    }

    /// Refuses what a replaced signing key has signed, as clients soon do.
    pub(crate) fn check_serial(&self, serial: u32) -> Result<(), Problem> {
        match self.warrant().is_some_and(|it| serial < it.serial) {
            true => Err(ProblemCode::Unavailable
                .because("a node still signs with a key that is replaced; try again soon")),
            false => Ok(()),
        }
    }

    /// The keys of the revoked relays.
    pub(crate) fn revoked(&self) -> Vec<PublicKey> {
        self.with_revoked(|keys| keys.iter().copied().collect())
    }

    /// The same under the host's signature, if there are any.
    pub(crate) fn signed_revocations(&self) -> Option<Box<Signed<RevokedRelays>>> {
        match &self.orders {
            Orders::Node(node) => {
                let keys = Some(self.revoked()).filter(|it| !it.is_empty())?;
                Some(Signed::new(&RevokedRelays { keys }, &node.signing_key()).into())
            }
            Orders::Relay(heard) => heard.read().revocations.1.clone(),
        }
    }

    /// Adds this server's identity to its greeting.
    pub(crate) fn identify(&self, hello: &mut Hello, approach: Approach) {
        hello.identity = Some(Box::new(match &self.orders {
            Orders::Node(node) => {
                // The key may have been replaced since the greeting was made.
                let key = node.signing_key();
                hello.warrant = Some(key.warrant());
                Identity::of_node(&key, approach, &hello.challenge)
            }
            Orders::Relay(_) => Identity::of_relay(&self.operator, approach, &hello.challenge),
        }));
    }

    /// Refuses a greeting's challenge unless it is recent, and names no relay that is known to be revoked.
    pub(crate) fn check_endorsable(&self, challenge: &[u8]) -> Result<(), Problem> {
        let age_s = |(made_s, _): (u64, _)| made_s.abs_diff(unix_s(self.now()));
        if (self.open(challenge).map(age_s)).is_none_or(|it| it > LIFETIME.as_secs()) {
            return Err(
                ProblemCode::Forbidden.because("its greeting is no recent one of this host")
            );
        }
        match issuer_of(challenge).is_some_and(|it| self.is_revoked(&it)) {
            true => Err(ProblemCode::Forbidden.because("it is a relay that is revoked")),
            false => Ok(()),
        }
    }

    /// A node's word on a greeting, given once it has every order from before the question.
    pub(crate) async fn endorse(
        &self,
        asked: &Endorsement,
    ) -> Result<Signed<Endorsement>, Problem> {
        match &self.orders {
            Orders::Node(node) if node.catch_up_with_orders(ENDORSE_WAIT).await => {
                self.check_endorsable(&asked.challenge)?;
                let word = Endorsement {
                    signs_heads: true,
                    ..asked.clone()
                };
                Ok(Signed::new(&word, &node.signing_key()))
            }
            _ => Err(ProblemCode::Unavailable.because("it reaches no majority of the nodes")),
        }
    }

    pub(crate) fn is_revoked(&self, relay: &PublicKey) -> bool {
        self.with_revoked(|keys| keys.contains(relay))
    }

    fn with_revoked<T>(&self, read: impl FnOnce(&BTreeSet<PublicKey>) -> T) -> T {
        match &self.orders {
            Orders::Node(node) => read(&node.catalog().orders().revoked),
            Orders::Relay(heard) => read(&heard.read().revoked),
        }
    }

    /// How many revocations the present stamp stands for.
    pub(crate) fn revocations(&self) -> u32 {
        match &self.orders {
            Orders::Node(node) => node.catalog().orders().revoked.len() as u32,
            Orders::Relay(heard) => count_in(&heard.read().stamp),
        }
    }

    #[expect(clippy::indexing_slicing, reason = "the sizes are fixed")]
    fn stamp(&self) -> Stamp {
        let node = match &self.orders {
            Orders::Node(node) => node,
            Orders::Relay(heard) => return heard.read().stamp,
        };
        let (revoked, mut stamp) = (self.revoked(), Stamp::default());
        if !revoked.is_empty() {
            let secret = node.credentials.secret.of("revocations");
            let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.0);
            let tag = hmac::sign(&key, &cbor::encode(&revoked));
            stamp[..4].copy_from_slice(&(revoked.len() as u32).to_be_bytes());
            stamp[4..].copy_from_slice(&tag.as_ref()[..16]);
        }
        stamp
    }

    /// The time in seconds and the stamp of a challenge, if it is this host's.
    fn open(&self, challenge: &[u8]) -> Option<(u64, Stamp)> {
        let (statement, tag) = challenge.split_first_chunk::<STATEMENT_BYTES>()?;
        hmac::verify(&self.secret, statement, tag).ok()?;
        let made_s = u64::from_be_bytes(*statement.first_chunk()?);
        Some((made_s, *statement.last_chunk()?))
    }

    /// Whether a pass is worth keeping until it is checked. A longer one would only take memory.
    pub(crate) fn is_plausible(pass: &Pass) -> bool {
        pass.challenge.len() <= CHALLENGE_BYTES
    }

    /// The host's key.
    pub(crate) fn host(&self) -> PublicKey {
        self.host
    }

    /// The host's time. A relay goes by its own clock, unless no upstream agrees with that.
    pub(crate) fn now(&self) -> SystemTime {
        let now_ms = match &self.orders {
            Orders::Node(node) => node.clock.now_ms(),
            Orders::Relay(heard) => {
                let mut theirs = Vec::from_iter(heard.read().clocks.values().map(Clock::now_ms));
                theirs.sort_unstable();
                let own_ms = clock::own_ms();
                let differs = |ms: &u64| ms.abs_diff(own_ms) > clock::WRONG_MS;
                match theirs.get(theirs.len() / 2) {
                    Some(&middle_ms) if theirs.iter().all(differs) => middle_ms,
                    _ => own_ms,
                }
            }
        };
        SystemTime::UNIX_EPOCH + Duration::from_millis(now_ms)
    }

    /// A new challenge.
    pub(crate) fn challenge(&self, now: SystemTime) -> Blob {
        let nonce: [u8; 8] = rand::random();
        let issuer = match self.orders {
            Orders::Node(_) => self.host,
            Orders::Relay(_) => self.operator.key.public(),
        };
        let time = unix_s(now).to_be_bytes();
        let mut challenge = [&time[..], &issuer.0, &nonce, &self.stamp()].concat();
        challenge.extend(hmac::sign(&self.secret, &challenge).as_ref());
        challenge.into()
    }

    /// The operator's answer to an upstream's challenge.
    pub(crate) fn answer(&self, challenge: Blob) -> Pass {
        Pass::new(&self.operator, self.host, challenge)
    }

    /// Checks the challenge of a pass that came on a connection which `opened` at some time. A challenge that was
    /// good then stays good there, so a connection never outlives the one that it was greeted with.
    pub(crate) fn check_age(
        &self,
        pass: &Pass,
        opened: SystemTime,
        now: SystemTime,
    ) -> Result<(), Problem> {
        self.check_made(pass, |made_s| {
            let good_at = |time| made_s.abs_diff(unix_s(time)) <= LIFETIME.as_secs();
            good_at(opened) || good_at(now)
        })
    }

    /// The same for a pass that a relay has let through. Only that knows when its client connected.
    pub(crate) fn check_any_age(&self, pass: &Pass) -> Result<(), Problem> {
        self.check_made(pass, |_| true)
    }

    fn check_made(&self, pass: &Pass, is_recent: impl Fn(u64) -> bool) -> Result<(), Problem> {
        let (made_s, stamp) = (self.open(&pass.challenge))
            .ok_or_else(|| refuse("the pass's challenge is not from this host"))?;
        if count_in(&stamp) > self.revocations() {
            return Err(ProblemCode::Unavailable
                .because("this server has yet to hear of a relay's revocation; try again soon"));
        }
        if stamp != self.stamp() {
            return Err(refuse("a relay was revoked after the pass was made"));
        }
        if issuer_of(&pass.challenge).is_some_and(|it| self.is_revoked(&it)) {
            return Err(refuse("the pass was made for a relay that is revoked"));
        }
        if !is_recent(made_s) {
            return Err(refuse("the pass's challenge has expired"));
        }
        Ok(())
    }

    /// Checks the rest of a pass.
    pub(crate) fn check_signatures(&self, pass: &Pass) -> Result<(), Problem> {
        pass.verify(self.host)
            .map_err(|invalid| refuse(&format!("the pass is not valid ({invalid})")))
    }

    /// Who holds a pass that has been checked.
    pub(crate) fn holder(&self, pass: Pass) -> Asker {
        if pass.author == self.operator.author {
            return Asker::Operator;
        }
        Asker::Member(Arc::new(pass))
    }

    /// Waits so long at most if this node may have missed a device's revocation, and says whether
    /// it can now judge the readers of `group`.
    pub(crate) async fn learn_revoked_devices(&self, group: GroupId, wait: Duration) -> bool {
        let Orders::Node(node) = &self.orders else {
            return true;
        };
        match node.shard_of(&group) {
            Some(shard) => node.catch_up(shard, hearth_client::now_ms(), wait).await,
            None => false,
        }
    }

    /// Whether this server knows a device to be revoked in any group.
    pub(crate) fn is_revoked_device(&self, did: &Did, key: PublicKey) -> bool {
        self.revoked_devices.has(did, key)
    }
}

#[expect(clippy::expect_used, reason = "the sizes are fixed")]
fn count_in(stamp: &Stamp) -> u32 {
    u32::from_be_bytes(*stamp.first_chunk().expect("4 of 20 bytes"))
}

fn refuse(cause: &str) -> Problem {
    ProblemCode::AuthRequired.because(format!(
        "{cause}; sign a new challenge from example.hearth.describeServer"
    ))
}

fn unix_s(time: SystemTime) -> u64 {
    let since = time.duration_since(SystemTime::UNIX_EPOCH);
    since.map_or(0, |since| since.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Passes {
        fn check(&self, pass: &Pass, opened: SystemTime, now: SystemTime) -> Result<(), Problem> {
            (self.check_age(pass, opened, now)).and_then(|()| self.check_signatures(pass))
        }
    }

    fn host(seed: u8) -> Passes {
        let host = SecretKey::from_seed(&[seed; 32]);
        Passes::new(host.public(), &Hash([seed; 32]), Device::root(host))
    }

    fn pass(at: &Passes, challenge: Blob) -> Pass {
        let member = Device::root(SecretKey::from_seed(&[9; 32]));
        Pass::new(&member, at.host(), challenge)
    }

    #[test]
    fn one_nodes_challenge_is_good_at_another_until_it_expires() {
        let (now, one, other) = (SystemTime::now(), host(1), host(1));
        let pass = pass(&one, one.challenge(now));
        let (soon, later) = (now + LIFETIME, now + 2 * LIFETIME);
        assert_eq!(other.check(&pass, soon, soon), Ok(()));
        let late = other.check(&pass, later, later).unwrap_err();
        assert!(late.message.contains("expired"), "{late}");
    }

    #[test]
    fn a_connections_own_challenge_outlasts_the_lifetime() {
        let (now, node) = (SystemTime::now(), host(1));
        let pass = pass(&node, node.challenge(now));
        assert_eq!(node.check(&pass, now, now + 9 * LIFETIME), Ok(()));
    }

    #[test]
    fn a_challenge_from_another_host_or_with_another_time_is_refused() {
        let (now, node) = (SystemTime::now(), host(1));
        let mut redated = node.challenge(now).to_vec();
        redated[7] ^= 1;
        for challenge in [host(2).challenge(now), redated.into(), Blob::default()] {
            assert!(node.check(&pass(&node, challenge), now, now).is_err());
        }
    }

    #[test]
    fn a_pass_in_the_operators_name_needs_the_hosts_grant() {
        let (now, node) = (SystemTime::now(), host(1));
        let mut forged = pass(&node, node.challenge(now));
        forged.author = node.operator.author;
        assert!(node.check(&forged, now, now).is_err());
        let genuine = node.answer(node.challenge(now));
        assert_eq!(node.check(&genuine, now, now), Ok(()));
        assert!(matches!(node.holder(genuine), Asker::Operator));
    }
}
