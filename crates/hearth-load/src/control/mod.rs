//! What the coordinator and its workers say to each other.
//!
//! The coordinator sends [`Command`]s and the workers send [`Notice`]s. Times are on the run's
//! clock, except in a [`ReaderPlan`], whose times count from time 0.

mod homes;
pub(crate) mod socket;

use std::path::PathBuf;

use hearth_core::wire::call::BodyRef;
use hearth_core::{ChannelNo, Did, EditId, GroupId, PublicKey, Reason, Seq};
use serde::{Deserialize, Serialize};

pub(crate) use self::homes::{HomeRecords, HomeTrace, Residence, Watch};
use crate::check::Record;
use crate::clock::Micros;
use crate::cluster::Usage;
use crate::gauge::Spent;
use crate::population::{Group, Home, Member};
use crate::workload::{BlockId, Mode, Population};

/// The environment variable that holds the word by which a worker proves that it belongs to a run.
pub(crate) const TOKEN_VARIABLE: &str = "HEARTH_LOAD_TOKEN";

/// The environment variable that holds the name of a worker's machine, if that is not to be its address.
pub(crate) const MACHINE_VARIABLE: &str = "HEARTH_LOAD_MACHINE";

/// How many round trips a worker times to find the coordinator's clock.
pub(crate) const CLOCK_PROBES: usize = 50;

/// An operation's place in the order of planning.
pub(crate) type OpId = u32;

/// From the coordinator to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Answers [`Notice::AskTime`].
    Time(Micros),
    /// Says what the run is.
    Brief(Box<Briefing>),
    /// The groups are founded under these names.
    Groups(Vec<GroupId>),
    /// Things for personal servers to do, each at its time.
    Orders(Vec<(Micros, Home, Order)>),
    /// Readers to make, each group's head, and how many readers all the workers have.
    Readers {
        plans: Vec<ReaderPlan>,
        heads: Vec<Seq>,
        all: u32,
    },
    /// Asks for [`Notice::Ready`] once all connections for time 0 are open, and live readers current.
    GetReady,
    /// Sets time 0, and the end of the load.
    Start { zero: Micros, end: Micros },
    /// Readers are to reach these heads by the deadline. Then the worker sends [`Notice::Done`].
    /// It may come again, with an earlier deadline.
    Finish { heads: Vec<Seq>, deadline: Micros },
}

/// What a worker must know of a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Briefing {
    /// The worker's number among all of the run's workers.
    pub(crate) worker: u32,
    pub(crate) seed: u64,
    /// How many runs have used these groups before.
    pub(crate) earlier_runs: u32,
    pub(crate) population: Population,
    pub(crate) private: bool,
    /// The key that signs the cluster's frames.
    pub(crate) host: PublicKey,
    /// Where personal servers connect.
    pub(crate) nodes: Vec<String>,
    /// Where readers connect, if not to the nodes.
    pub(crate) relays: Vec<String>,
    /// The certificates to trust, in PEM.
    pub(crate) roots: Option<String>,
    /// Where this worker's personal servers keep their records between runs.
    pub(crate) records: Option<PathBuf>,
    /// The memory that it should get ready before it has any client.
    pub(crate) set_aside_bytes: usize,
    pub(crate) seat: Seat,
}

/// Where a worker's clients run from time 0 on.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Seat {
    /// None, if it may use any.
    pub(crate) cores: Vec<usize>,
    /// Whether it takes only what the others there leave.
    pub(crate) gives_way: bool,
}

/// Something for one personal server to do.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Has the tool's own connection submit an untimed operation, wherever the server is.
    Load(Op),
    /// Submits a live operation.
    Submit(Op),
    /// Stays connected while online from now on, and keeps up with its groups.
    Reside(Residence),
    /// Comes or goes.
    Presence(Presence),
    /// Writes operations while away.
    Queue(Queue),
    /// Comes back from a storm.
    Return(Return),
}

/// When a personal server has a connection. It always has one while it has work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    /// At no other time.
    Offline,
    /// For a few idle seconds more.
    OnDemand,
    /// At all times.
    Connected,
}

/// What a storm server writes while away.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Queue {
    pub(crate) ops: Vec<Op>,
    /// Whether it will disconnect once, with half of them sent.
    pub(crate) cut: bool,
    /// How far to set their timestamps back.
    pub(crate) age: Micros,
}

/// How a storm server comes back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Return {
    pub(crate) block: BlockId,
    /// The groups to get a view of, each as one of its members.
    pub(crate) views: Vec<(Group, Member)>,
}

/// One operation of one member.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Op {
    pub(crate) id: OpId,
    pub(crate) group: Group,
    pub(crate) member: Member,
    pub(crate) act: Act,
    /// Whether an overload refusal is final.
    pub(crate) may_refuse: bool,
    pub(crate) duplicate: Option<Duplicate>,
}

/// A second submission of the same edit.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Duplicate {
    pub(crate) carrier: Home,
    /// How long after the first.
    pub(crate) after: Micros,
}

/// An action, less what the member's own server fills in: keys, names, bodies and versions.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Act {
    Found,
    Join,
    CreateChannel,
    CloseChannel {
        channel: EditId,
    },
    CreateRole {
        moderates: bool,
    },
    AssignRole {
        role: EditId,
        member: Member,
        on: bool,
    },
    Post {
        channel: EditId,
        bytes: u32,
    },
    Revise {
        post: Target,
        bytes: u32,
    },
    Retract {
        post: Target,
    },
    React {
        post: Target,
        on: bool,
    },
    Pin {
        post: Target,
        on: bool,
    },
    Hide {
        post: Target,
    },
    Ban {
        member: Member,
    },
}

/// A post.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Target {
    /// One that was acknowledged.
    Saved(EditId),
    /// One that stands earlier in the same queue.
    Queued(OpId),
}

/// One reader's part in a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ReaderPlan {
    pub(crate) id: u32,
    pub(crate) block: BlockId,
    pub(crate) group: Group,
    pub(crate) member: Member,
    pub(crate) mode: Mode,
    /// The channels that it has open, in order; all, if `None`.
    pub(crate) channels: Option<Vec<ChannelNo>>,
    /// Whether it keeps a full view and checks signatures, rather than only order.
    pub(crate) sampled: bool,
    pub(crate) start: Micros,
    pub(crate) leave: Micros,
    pub(crate) rtt_ms: Option<f64>,
    pub(crate) is_timed_though_limited: bool,
    pub(crate) bytes_per_second: Option<f64>,
    pub(crate) cycle: Option<Cycle>,
}

impl ReaderPlan {
    /// Whether it gives samples of `visible_ms` and `hide_ms`.
    pub(crate) fn is_timed(&self) -> bool {
        let is_fit = self.has_plain_link() || self.is_timed_though_limited && self.cycle.is_none();
        self.sampled && self.mode == Mode::Live && is_fit
    }

    /// Whether it only compares its frames with verified copies. Nothing is timed by such a reader.
    pub(crate) fn is_in_crowd(&self) -> bool {
        !self.sampled && self.mode == Mode::Live && self.bytes_per_second.is_none()
    }

    /// Whether it is unlimited and never away, so that its own link excuses nothing.
    pub(crate) fn has_plain_link(&self) -> bool {
        self.bytes_per_second.is_none() && self.cycle.is_none()
    }

    /// Whether it notes each body that it lacks, and is held to the five-second rule.
    pub(crate) fn times_bodies(&self) -> bool {
        self.sampled && self.mode != Mode::Replay && self.has_plain_link()
    }
}

/// A reader's alternation between being connected and away.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cycle {
    pub(crate) connected: Micros,
    pub(crate) away: Micros,
    /// How far into the cycle it is at time 0.
    pub(crate) phase: Micros,
}

/// From a worker to the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// The first message: the run's token, and the name of the worker's machine.
    Hello(String, Option<String>),
    /// Asks for the coordinator's clock.
    AskTime,
    /// Answers [`Command::GetReady`].
    Ready,
    /// Names a client for which that answer still waits, and counts them, about once a second.
    Unready(String, usize),
    /// A submission has its answer.
    Settled(Settled),
    /// An order, a timer or a round of the crowd was seen to.
    Lag {
        of: Clients,
        due: Micros,
        done: Micros,
    },
    /// A personal server has got a connection that was greeted, or has none any more.
    Link { home: Home, at: Micros, up: bool },
    /// After settling, the personal servers that are online still owe this many texts.
    TextsOwed(usize),
    /// A connected personal server has finished.
    HomeTrace(Box<HomeTrace>),
    /// A storm server that was cut off is connecting again.
    Back { home: Home, at: Micros },
    /// A storm server has a current view of each of its groups.
    CaughtUp {
        block: BlockId,
        home: Home,
        at: Micros,
    },
    /// What the worker of this number spent in a second.
    Spent {
        worker: u32,
        second: usize,
        spent: Spent,
    },
    /// Something for the checker.
    Record(Box<Record>),
    /// A reader has finished.
    Trace(Box<Trace>),
    /// A client saw something that must not happen.
    Violation(String),
    /// The worker cannot do its part, so the run is incomplete.
    Unable(String),
    /// The last message.
    Done(Usage),
}

/// The kinds of client whose delays in the tool are measured apart.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Clients {
    /// Personal servers.
    Writers,
    /// The readers that are not in the crowd.
    Readers,
    Crowd,
    /// Personal servers with no live edit, which wait for turns on their worker's thread.
    Waiting,
}

/// The final answer to one submission.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Settled {
    pub(crate) op: OpId,
    pub(crate) id: EditId,
    pub(crate) at: Micros,
    pub(crate) fate: Fate,
    /// Present for a duplicate.
    pub(crate) carrier: Option<Home>,
}

/// What became of a submission.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Fate {
    Saved(Seq),
    Rejected(Reason),
    /// It was refused, and not sent again.
    Refused,
}

/// When one reader saw what. Whatever did not happen has the time `NEVER`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub(crate) reader: u32,
    /// When it had a current view, if that was measured.
    pub(crate) joined: Option<Micros>,
    /// Each advance of a timed reader's view.
    pub(crate) steps: Vec<Step>,
    /// The entries that a timed reader applied, if it has only some channels open.
    pub(crate) applied: SeqSet,
    /// How many entries it applied.
    pub(crate) entries: u64,
    /// How many of its frames were the same as a verified copy, if it was in the crowd.
    pub(crate) frames_compared: u64,
    /// When it first jumped ahead, having been current.
    pub(crate) jumped: Option<Micros>,
    pub(crate) waits: Vec<BodyWait>,
    /// Some of the bodies that it still lacked at its end, and since when.
    pub(crate) lacking: Vec<(BodyRef, Micros)>,
    /// When each page was asked for, and when it had come with the bodies of the first try.
    pub(crate) pages: Vec<(Micros, Micros)>,
    /// The number that it ended at, if it was still there at the end of the run.
    pub(crate) final_seq: Option<Seq>,
    /// Whether the group would not let it read.
    pub(crate) shut_out: bool,
    pub(crate) ended: Micros,
    /// All that its sockets received.
    pub(crate) received_bytes: u64,
}

/// Numbers of entries, at a bit for each from the first on.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SeqSet {
    first: Seq,
    words: Vec<u64>,
}

impl SeqSet {
    /// Adds a number, unless it is below the first that was added.
    pub(crate) fn insert(&mut self, seq: Seq) {
        if self.words.is_empty() {
            self.first = seq;
        }
        if let Some(bit) = seq.checked_sub(self.first) {
            let word = (bit / 64) as usize;
            self.words.resize(self.words.len().max(word + 1), 0);
            self.words[word] |= 1 << (bit % 64);
        }
    }

    pub(crate) fn contains(&self, seq: Seq) -> bool {
        seq.checked_sub(self.first).is_some_and(|bit| {
            (self.words.get((bit / 64) as usize)).is_some_and(|word| word >> (bit % 64) & 1 == 1)
        })
    }
}

/// A view's advance to `last`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) last: Seq,
    pub(crate) at: Micros,
    /// Whether it got there by loading a checkpoint, and so never received the entries.
    pub(crate) jumped: bool,
}

/// A body that was missing when its post was shown.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct BodyWait {
    pub(crate) shown_in: ShownIn,
    pub(crate) owner: Did,
    pub(crate) since: Micros,
    /// When it came, or its version was retracted, hidden or replaced.
    pub(crate) until: Micros,
    pub(crate) ending: Ending,
}

/// How a wait for a body ended, from the gravest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Ending {
    Never,
    Came,
    Jumped,
    /// The reader came to this entry, which retracts, hides or replaces that version.
    Outdated(Seq),
}

/// Where a reader met a post.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ShownIn {
    /// In the entry with this number.
    Entry(Seq),
    /// In the page at this place in [`Trace::pages`].
    Page(usize),
    /// In its first view.
    FirstView,
}
