//! A reader's client, with either of the two ways in which its sockets are read.

use std::rc::Rc;

use anyhow::Result;
use hearth_client::{Client, Connection, Event, Network};

use crate::control::ReaderPlan;
use crate::worker::crowd::{Skimmer, Subject};
use crate::worker::dial::Meter;
use crate::worker::shared::{Caller, Shared};

#[expect(clippy::large_enum_variant, reason = "most of either is a client")]
pub(super) enum Link {
    Full(Connection),
    InCrowd(Skimmer),
}

impl Link {
    pub(super) fn new(
        shared: &Rc<Shared>,
        plan: &ReaderPlan,
        caller: Caller,
        meter: Meter,
    ) -> Result<Self> {
        let way = shared.way(caller, meter);
        if !plan.is_in_crowd() {
            return Ok(Self::Full(way.into()));
        }
        let subject = Subject {
            host: shared.briefing.host,
            group: shared.group_id(plan.group),
            channels: plan.channels.clone(),
        };
        Ok(Self::InCrowd(Skimmer::new(&shared.crowd()?, way, subject)))
    }

    pub(super) fn client(&mut self) -> &mut Client {
        match self {
            Self::Full(connection) => connection.client(),
            Self::InCrowd(skimmer) => skimmer.client(),
        }
    }

    pub(super) fn network(&self) -> &Network {
        match self {
            Self::Full(connection) => connection.network(),
            Self::InCrowd(skimmer) => &skimmer.network,
        }
    }

    pub(super) async fn next(&mut self) -> Event {
        match self {
            Self::Full(connection) => connection.next().await,
            Self::InCrowd(skimmer) => skimmer.next().await,
        }
    }

    pub(super) fn frames_compared(&self) -> u64 {
        match self {
            Self::Full(_) => 0,
            Self::InCrowd(skimmer) => skimmer.frames_compared(),
        }
    }
}
