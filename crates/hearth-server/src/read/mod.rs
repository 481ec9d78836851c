//! Answers reads: who is asking, how fresh an answer is, and where it comes from.
//!
//! A request comes through a [session](crate::session). Its [`Caller`] checks the
//! limits and the pass. The [`Source`] finds who holds the group: a [`Replica`] on this node, which
//! confirms that it is current, builds the [`answer`] and takes it through the [`door`](crate::door);
//! or a server upstream, which runs this same code. A relay is all of this with no replicas.

mod answer;
mod attest;
mod authors;
mod awaiting;
mod caller;
mod digest;
mod errands;
mod fresh;
mod limits;
mod listing;
mod own_edits;
mod replica;
mod rounds;
mod source;
mod stranded;
mod stretches;
mod summaries;
mod witnessed;

use std::sync::Arc;

use hearth_core::FORMAT_VERSION;
use hearth_core::wire::Hello;
use tokio::runtime::Handle;

pub(crate) use self::caller::{Caller, Origin, revoked_device};
pub(crate) use self::digest::{Digest, Interest};
pub(crate) use self::errands::{Errand, Presence, Purpose};
pub(crate) use self::replica::{Replica, Replicas};
pub(crate) use self::rounds::Rounds;
pub(crate) use self::source::{Place, Source};
use crate::door::access;
use crate::epoch::Epoch;
use crate::pass::Passes;

/// All that a process needs to serve readers.
pub(crate) struct Reads {
    pub(crate) passes: Passes,
    pub(crate) source: Source,
    /// Where feeds are filled, and relays are served.
    pub(crate) runtime: Handle,
    pub(crate) send_threads: Handle,
    /// Where most clients' connections run.
    pub(crate) clients_threads: Handle,
}

impl Reads {
    pub(crate) fn epoch(&self) -> &Epoch {
        &self.passes.epoch
    }

    /// It must be called inside the runtime that is to serve.
    pub(crate) fn new(
        passes: Passes,
        source: Source,
        send_threads: Handle,
        clients_threads: Handle,
    ) -> Arc<Self> {
        Arc::new(Self {
            passes,
            source,
            runtime: Handle::current(),
            send_threads,
            clients_threads,
        })
    }

    /// The serial of the signing key that a greeting would name.
    pub(crate) fn serial(&self) -> Option<u32> {
        self.passes.warrant().map(|it| it.serial)
    }

    /// The greeting of a connection that may have `credit` backlog edits unanswered.
    pub(crate) fn hello(&self, credit: u32) -> Hello {
        Hello {
            v: FORMAT_VERSION,
            host: self.passes.host(),
            challenge: self.passes.challenge(self.passes.now()),
            credit,
            epoch: None,
            warrant: self.passes.warrant(),
            revoked: self.passes.revoked(),
            node: None,
            pieces: true,
            polls: true,
            lookups: true,
            signs_heads: true,
            lag_ms: None,
            swamped: false,
            rules: Some(hearth_core::rules::RULES_VERSION),
            identity: None,
            revocations: self.passes.signed_revocations(),
        }
    }
}
