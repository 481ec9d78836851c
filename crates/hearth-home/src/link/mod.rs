//! All that the server holds in memory about its host and its groups, under one lock.
//!
//! [`Link`] wraps `hearth-client`, which holds the pending edits and the views. This part only keeps
//! state. `following` and `outbox` change it, and nothing here waits for the disk or the network.

mod carried;
mod errands;
mod files;
mod followed;
mod guarding;
mod news;
mod notes;
mod returns;
mod unindexed;
mod upkeep;
mod vigil;
pub(crate) mod waits;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

pub(crate) use hearth_client::home::Seat;
use hearth_client::peer::{Cargo, Quota};
use hearth_client::{Client, Config, Connection, Network};
use hearth_core::wire::Reply;
use hearth_core::wire::call::Log;
use hearth_core::{
    Device, Did, EditId, Entry, GroupId, MemberNo, Place, PublicKey, Retry, Seq, Standing,
};
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::errands::Errands;
pub(crate) use self::files::{Download, Files, Parts};
pub(crate) use self::followed::{Followed, OwnerNo, VIEW_BODY_BYTES};
use self::guarding::Guarding;
pub(crate) use self::guarding::is_premise;
pub(crate) use self::news::News;
pub(crate) use self::notes::Note;
pub(crate) use self::returns::Returns;
pub(crate) use self::unindexed::Unindexed;
pub(crate) use self::upkeep::Wanted;
pub(crate) use self::vigil::Vigil;
use self::waits::Waits;
use crate::Error;
use crate::clock::now_us;
use crate::store::retractions::Known;
use crate::store::settings::Host;

/// A member in a group.
pub(crate) type Pair = (GroupId, Did);

/// For each group, the entries whose runs are to be fetched.
pub(crate) type Unfetched = BTreeMap<GroupId, BTreeSet<Seq>>;

/// How often members' requests may cut short the pause between attempts to connect.
const HURRY_PERIOD: Duration = Duration::from_millis(250);

/// How long it takes to dial past a few nodes that are dead.
const ROUND_OF_DIALS: Duration = Duration::from_millis(500);

/// Why there is no connection while the first attempt is under way.
const CONNECTING: &str = "connecting";

pub(crate) struct Link {
    pub(crate) connection: Connection,
    pub(crate) host: Host,
    pub(crate) addresses: Addresses,
    /// The host's time less the client's steady clock, as of the last greeting.
    pub(crate) greeting_offset_ms: Option<u64>,
    /// Since when there has been no connection, and the last reason why.
    pub(crate) offline: Option<(Instant, String)>,
    /// The residents in whose name nothing can be done any more.
    pub(crate) departed: HashSet<Did>,
    /// The members who have come from a backup, each with the logs whose later edits have yet to be fetched,
    /// once the host has listed those.
    pub(crate) forgetful: HashMap<Did, Option<HashSet<GroupId>>>,
    /// The groups whose owners are to be asked for.
    pub(crate) unknown_owners: HashSet<GroupId>,
    /// When the disk last had no room for all that was learnt.
    pub(crate) lacked_room: Option<Instant>,
    /// How many connections there have been.
    pub(crate) connections: u64,
    /// The host's wants that are being answered.
    pub(crate) supplies: usize,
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
    pub(crate) calls: HashMap<u64, oneshot::Sender<Reply>>,
    /// What is yet to be written to disk, in order.
    pub(crate) notes: Vec<Note>,
    /// How many verdicts have come since those were last taken.
    pub(crate) unwritten_verdicts: usize,
    /// The members' edits that peers' frames have shown since the host last attested any.
    pub(crate) shown: Vec<EditId>,
    pub(crate) errands: Errands,
    /// The edits that are held back as [textless](crate::store::textless), by their authors.
    pub(crate) textless: BTreeSet<(Did, EditId)>,
    pub(crate) guarding: Guarding,
    pub(crate) returns: Returns,
    pub(crate) vigil: Vigil,
    pub(crate) waits: Waits,
    /// The groups whose members' standings are being asked for, and who is to be next. `None` is all.
    pub(crate) inquiries: HashMap<GroupId, HashSet<Option<Did>>>,
    /// The groups whose private channels may have let someone in, and whom, by number. `None` is anyone.
    pub(crate) channels_due: HashMap<GroupId, HashSet<Option<MemberNo>>>,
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
            forgetful: HashMap::new(),
            channels_due: HashMap::new(),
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
            unwritten_verdicts: 0,
            shown: Vec::new(),
            errands: Errands::default(),
            textless: Default::default(),
            guarding: Default::default(),
            returns: Returns::default(),
            vigil: Vigil::default(),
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

    pub(crate) fn note(&mut self, note: Note) {
        self.notes.push(note);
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

    /// A reply's entries, if the host has signed that they are the ones after `from`.
    pub(crate) fn believed_entries(
        &mut self,
        log: Log,
        group: GroupId,
        from: Place,
    ) -> Option<Vec<Entry>> {
        let frame = log.frame?;
        let header = self.client().believe(&frame.header).ok()?;
        if (header.group, header.epoch, header.first) != (group, from.epoch, from.seq + 1) {
            return None;
        }
        let entries = frame.entries(&header, None).ok()?;
        Some(entries.into_iter().map(|it| it.entry).collect())
    }

    pub(crate) fn servers(&self) -> Vec<String> {
        [&self.host.servers[..], &self.host.learned].concat()
    }

    /// Those that someone on another machine can use, if there are any.
    pub(crate) fn servers_for_others(&self) -> Vec<String> {
        let is_loopback = |it: &hearth_client::Address| {
            !it.tls && (it.host.parse()).is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
        };
        let mut others = self.servers();
        others.retain(|it| !it.parse().is_ok_and(|it| is_loopback(&it)));
        match others.is_empty() {
            true => self.servers(),
            false => others,
        }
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
}

/// What addresses have shown since the server started.
#[derive(Clone, Default)]
pub(crate) struct Addresses {
    /// The one that the connection last had.
    pub(crate) reached: Option<String>,
    /// Those that were dropped.
    pub(crate) foreign: Vec<String>,
}

/// The members whose records in a group need a sweep.
#[derive(Default)]
pub(crate) struct Sweeps {
    pub(crate) due: HashSet<(GroupId, Did)>,
    /// Whether some are under way.
    pub(crate) running: bool,
    /// The retractions that are yet to be written. A full disk leaves them here.
    pub(crate) heard: Vec<Known>,
    /// Where `flush` has listed all of a member's posts as owed and has yet to see that paid, with its last deadline.
    pub(crate) flushing: HashMap<(GroupId, Did), std::time::Instant>,
}
