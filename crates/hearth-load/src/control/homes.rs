//! What is said to and by personal servers that stay connected.

use hearth_core::Seq;
use serde::{Deserialize, Serialize};

use super::Step;
use crate::clock::Micros;
use crate::population::{Group, Home, Member};

/// The groups that a connected personal server keeps up with.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Residence {
    /// Each of its members in each of their groups.
    pub(crate) memberships: Vec<(Group, Member)>,
    /// The groups in which it is timed.
    pub(crate) watched: Vec<Group>,
    /// Those that are known beforehand to be busy.
    pub(crate) busy: Vec<Group>,
}

/// What is known of one copy's connected personal servers.
#[derive(Default)]
pub(crate) struct HomeRecords {
    /// The servers that are timed, by block.
    pub(crate) timed: Vec<Vec<Home>>,
    pub(crate) traces: Vec<HomeTrace>,
}

/// What one connected personal server met. Times count from time 0.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct HomeTrace {
    pub(crate) home: Home,
    /// When it was online, in order. If it still was at the end, the last span ends `NEVER`.
    pub(crate) online: Vec<(Micros, Micros)>,
    /// What its sockets received from time 0 until `metered_until`.
    pub(crate) received_bytes: u64,
    pub(crate) metered_until: Micros,
    pub(crate) watches: Vec<Watch>,
    /// A group whose head it did not reach though it was online at the end, and where it got to.
    pub(crate) unsettled: Option<(Group, Seq)>,
}

/// When a timed server had what of one group.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Watch {
    pub(crate) group: Group,
    pub(crate) steps: Vec<Step>,
    /// The retractions that it applied while it had no body of their posts, in order.
    pub(crate) unheld: Vec<Seq>,
    /// The spans in which the view kept no body for want of news, in order. The last may end `NEVER`.
    pub(crate) bare: Vec<(Micros, Micros)>,
    /// When the host refused the last of its members, and it erased the view.
    pub(crate) shut_out: Option<Micros>,
}
