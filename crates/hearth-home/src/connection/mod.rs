//! The one connection to the host, which all members share.
//!
//! [`Link`] wraps `hearth-client`, which holds the pending edits and the views in memory. One task
//! takes its events (`events`), and another writes what must last to disk (`saving`). Requests lock
//! the link for a moment, and wait on [`Home::until`] for what they asked of it.

mod addresses;
mod events;
pub(crate) mod patience;
mod saving;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

pub(crate) use hearth_client::home::Seat;
use hearth_client::peer::{Cargo, Quota};
use hearth_client::{Client, Config, Connection, Network};
use hearth_core::wire::call::Method;
use hearth_core::wire::{Problem, ProblemCode, Reply};
use hearth_core::{Device, Did, EditId, GroupId, PublicKey, Retry, Standing};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

pub(crate) use self::saving::{Note, Wanted};
use crate::Error;
use crate::following::{Files, Followed, Sweeps};
use crate::home::{Home, now_us};
use crate::outbox::{Errands, Guarding};
use crate::returning::{Returns, Unfetched, Waits};
use crate::store::settings::Host;

/// How long a call waits on a silent line.
const CALL_PATIENCE: Duration = Duration::from_secs(3);
/// How often members' requests may cut short the pause between attempts to connect.
const HURRY_PERIOD: Duration = Duration::from_millis(250);

/// How long it takes to dial past a few nodes that are dead.
const ROUND_OF_DIALS: Duration = Duration::from_millis(500);
/// Why there is no connection while the first attempt is under way.
const CONNECTING: &str = "connecting";

pub(crate) struct Link {
    pub(crate) connection: Connection,
    pub(crate) host: Host,
    pub(crate) addresses: addresses::Addresses,
    /// The host's time less the client's steady clock, as of the last greeting.
    greeting_offset_ms: Option<u64>,
    /// Since when there has been no connection, and the last reason why.
    pub(crate) offline: Option<(Instant, String)>,
    /// The residents in whose name nothing can be done any more.
    pub(crate) departed: HashSet<Did>,
    /// The groups whose owners are to be asked for.
    pub(crate) unknown_owners: HashSet<GroupId>,
    /// When the disk last had no room for all that was learnt.
    pub(crate) lacked_room: Option<Instant>,
    /// How many connections there have been.
    connections: u64,
    /// The host's wants that are being answered.
    supplies: usize,
    /// When a request last hurried the connection.
    hurried: Instant,
    /// What signs for each member here.
    pub(crate) devices: HashMap<Did, Device>,
    pub(crate) groups: HashMap<GroupId, Followed>,
    /// The latest retry of each pending edit that has had one.
    pub(crate) retries: HashMap<EditId, Retry>,
    /// The groups whose shards the host last said were given up.
    pub(crate) given_up: HashSet<GroupId>,
    /// The pending edits that change their author's standing, and to what.
    pub(crate) moves: HashMap<EditId, Option<Standing>>,
    /// Those who wait for replies, by token.
    calls: HashMap<u64, oneshot::Sender<Reply>>,
    /// What is yet to be written to disk, in order.
    pub(crate) notes: Vec<Note>,
    /// The members' edits that peers' frames have shown since the host last attested any.
    pub(crate) shown: Vec<EditId>,
    pub(crate) errands: Errands,
    /// The edits that are held back as [textless](crate::store::textless), by their authors.
    pub(crate) textless: BTreeSet<(Did, EditId)>,
    pub(crate) guarding: Guarding,
    pub(crate) returns: Returns,
    pub(crate) waits: Waits,
    /// The groups whose members' standings are being asked for, and who is to be next. `None` is all.
    pub(crate) inquiries: HashMap<GroupId, HashSet<Option<Did>>>,
    pub(crate) sweeps: Sweeps,
    pub(crate) unfetched: Unfetched,
    /// What is carried for other members.
    pub(crate) cargo: Cargo,
    pub(crate) files: Files,
    /// How much each view keeps.
    pub(crate) view_room: hearth_client::home::Room,
    /// Whether this server listens for peers, or dials any of another member's.
    pub(crate) has_peers: bool,
    /// Whether it is known to have no peer at all, so that nobody else can deliver its members' edits.
    pub(crate) is_isolated: bool,
    /// Whether posts have been listed to be offered again since the last round began.
    pub(crate) has_new_offers: bool,
    /// The members who have had a new edit or verdict since peers last looked.
    pub(crate) stirred: HashSet<Did>,
}

impl Link {
    pub(crate) fn new(host: Host, network: Network, quota: Quota) -> Self {
        let config = Config {
            host: host.key,
            serial: host.serial,
            grace: host.grace_at(now_us() / 1000),
            ..Config::default()
        };
        let mut connection = Connection::new(network, config);
        connection.client().set_epoch(host.epoch);
        let mut why = "no server is known; start this one with --server ADDRESS";
        if !host.servers.is_empty() {
            connection.client().connect();
            why = CONNECTING;
        }
        Self {
            connection,
            host,
            addresses: Default::default(),
            greeting_offset_ms: None,
            offline: Some((Instant::now(), why.into())),
            departed: HashSet::new(),
            unknown_owners: HashSet::new(),
            lacked_room: None,
            connections: 0,
            supplies: 0,
            hurried: Instant::now(),
            devices: HashMap::new(),
            groups: HashMap::new(),
            retries: HashMap::new(),
            given_up: HashSet::new(),
            moves: HashMap::new(),
            calls: HashMap::new(),
            notes: Vec::new(),
            shown: Vec::new(),
            errands: Errands::default(),
            textless: Default::default(),
            guarding: Default::default(),
            returns: Returns::default(),
            waits: Waits::default(),
            inquiries: HashMap::new(),
            sweeps: Sweeps::default(),
            unfetched: Default::default(),
            files: Default::default(),
            view_room: hearth_client::home::Room::HOME,
            cargo: Cargo::new(quota),
            has_peers: false,
            is_isolated: false,
            has_new_offers: false,
            stirred: HashSet::new(),
        }
    }

    /// Takes the host of the server that this one is paired with, if it has never met one.
    pub(crate) fn adopt_host(&mut self, mut host: Host) -> Result<(), Error> {
        if self.host.key.is_some() || !(self.groups.is_empty() || self.servers().is_empty()) {
            return Ok(());
        }
        let ours = self.host.clone();
        if !ours.servers.is_empty() {
            (host.servers, host.learned, host.roots) = (ours.servers, Vec::new(), None);
        }
        (host.roots, host.skew_ms) = (ours.roots.or(host.roots), 0);
        // An import has filled the client, and its edits have yet to hear of any later epoch.
        if !self.groups.is_empty() {
            (host.epoch, host.serial) = (ours.epoch, ours.serial);
            host.provisional = ours.provisional;
            self.connection.introduce(host.network()?, host.key);
            self.host = host.clone();
            self.notes.push(Note::Host(host));
            return Ok(());
        }
        let mut new = Self::new(host.clone(), host.network()?, Quota::default());
        // This wakes the task that waits on the old connection.
        self.client();
        (self.host, self.offline) = (new.host, new.offline);
        std::mem::swap(&mut self.connection, &mut new.connection);
        for device in self.devices.values() {
            self.connection.client().hold(device.clone());
        }
        self.notes.push(Note::Host(host));
        Ok(())
    }

    pub(crate) fn host(&self) -> &Host {
        &self.host
    }

    /// The time by the host's clock, which is the one that ends invites and timeouts. Once the host has
    /// told it, setting this machine's clock does not move it.
    pub(crate) fn host_time_ms(&self) -> u64 {
        match self.greeting_offset_ms {
            Some(offset_ms) => hearth_client::now_ms().saturating_add(offset_ms),
            None => (now_us() / 1000).saturating_add_signed(self.host.skew_ms),
        }
    }

    pub(crate) fn client(&mut self) -> &mut Client {
        self.connection.client()
    }

    pub(crate) fn servers(&self) -> Vec<String> {
        [&self.host.servers[..], &self.host.learned].concat()
    }

    pub(crate) fn network(&self) -> &Network {
        self.connection.network()
    }

    pub(crate) fn host_key(&self) -> Option<PublicKey> {
        self.host.key
    }

    /// For how long there has been no connection, and why.
    pub(crate) fn trouble(&self) -> Option<(Duration, &str)> {
        let (since, why) = self.offline.as_ref()?;
        Some((since.elapsed(), why))
    }

    /// Whether there is no connection, though there has been time to try each of the host's addresses.
    pub(crate) fn has_failed_to_connect(&self) -> bool {
        (self.trouble()).is_some_and(|(since, why)| why != CONNECTING && since > ROUND_OF_DIALS)
    }

    /// Whether a new epoch is known that the disk has yet to hear of.
    pub(crate) fn is_reopening(&self) -> bool {
        self.returns.reopening
    }

    /// Tries to connect at once, for a member who is waiting.
    pub(crate) fn hurry(&mut self) {
        if self.offline.is_some() && self.hurried.elapsed() > HURRY_PERIOD {
            self.hurried = Instant::now();
            self.client().hurry();
        }
    }

    /// What the host last said of a pending edit.
    pub(crate) fn retry(&self, id: &EditId) -> Option<Retry> {
        self.retries.get(id).copied()
    }

    /// Whether a member lives here.
    pub(crate) fn is_home_of(&self, did: &Did) -> bool {
        self.devices.contains_key(did)
    }

    /// Signs for a member with `device` from now on, and offers their records to the host.
    pub(crate) fn add_device(&mut self, device: Device) {
        let did = device.author;
        self.client().hold(device.clone());
        if self.devices.insert(did, device).is_some() {
            self.renew_passes(&did);
        }
    }
}

impl Home {
    /// Looks at the link after each change, until `look` gives something or `deadline` passes.
    pub(crate) async fn until<T>(
        &self,
        deadline: Instant,
        mut look: impl FnMut(&mut Link) -> Option<T>,
    ) -> Option<T> {
        let deadline = patience::capped(deadline);
        loop {
            let changed = self.changed.notified();
            if let Some(found) = look(&mut self.link.lock()) {
                return Some(found);
            }
            timeout_at(deadline, changed).await.ok()?;
        }
    }

    /// Waits for `work` until the line to the host has been [silent](hearth_client::silence) for
    /// `patience`.
    pub(crate) async fn unless_silent<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (since_ms, patience_ms) = (hearth_client::now_ms(), patience.as_millis() as u64);
        let (mut work, mut wait) = (std::pin::pin!(work), patience);
        while !wait.is_zero() {
            if let Ok(done) = timeout(wait, &mut work).await {
                return Some(done);
            }
            let ends_ms = (self.link.lock().connection.peek()).wait_ends_ms(since_ms, patience_ms);
            wait = Duration::from_millis(ends_ms.saturating_sub(hearth_client::now_ms()));
        }
        None
    }

    /// Makes a call to the host, with a member's pass.
    pub(crate) async fn call<M: Method>(
        &self,
        device: &Device,
        input: M,
    ) -> Result<M::Output, Problem> {
        self.call_within(CALL_PATIENCE, device, input).await
    }

    /// The same, for a call that the host may take longer to answer.
    pub(crate) async fn call_within<M: Method>(
        &self,
        patience: Duration,
        device: &Device,
        input: M,
    ) -> Result<M::Output, Problem> {
        let (sender, reply) = oneshot::channel();
        let token = {
            let mut link = self.link.lock();
            if let Some((_, why)) = link.trouble() {
                return Err(ProblemCode::Unavailable.because(why));
            }
            let token = link.client().call(input.into_call(), Some(device));
            link.calls.insert(token, sender);
            token
        };
        let reply = self.unless_silent(patience, reply);
        let reply = match patience::deadline() {
            Some(deadline) => timeout_at(deadline, reply).await.ok().flatten(),
            None => reply.await,
        };
        self.link.lock().calls.remove(&token);
        match reply {
            Some(Ok(reply)) => M::output(reply),
            _ => Err(ProblemCode::Unavailable.because("the host did not answer")),
        }
    }
}
