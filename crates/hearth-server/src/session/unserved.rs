//! Telling a client of each group that it asks about, and that this server cannot serve.
//!
//! The client could not tell that from a busy host, since its other groups go on as usual.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Context, Poll};

use hearth_core::GroupId;
use hearth_core::wire::{ClientMessage, ServerMessage, Unserved};

use crate::admission::group_of;
use crate::api::{Outgoing, Part};
use crate::read::Reads;

/// The most groups that wait to be named on one connection. Its client will ask about the rest again.
const UNSENT: usize = 256;

/// Stands for the list of groups. No group has this id, so it depends on the catalog as that list does.
const NO_GROUP: GroupId = GroupId([0; _]);

/// It must come before the parts that take the messages.
pub(crate) struct UnservedWatch {
    reads: Arc<Reads>,
    unsent: BTreeSet<GroupId>,
}

impl UnservedWatch {
    pub(crate) fn new(reads: Arc<Reads>) -> Self {
        let unsent = BTreeSet::new();
        Self { reads, unsent }
    }
}

fn groups_in(message: &ClientMessage) -> Vec<GroupId> {
    match message {
        ClientMessage::Follow(follow) => vec![follow.group],
        ClientMessage::Probe(probe) => vec![probe.group],
        ClientMessage::CatchUp(ask) => vec![ask.group],
        ClientMessage::Poll(poll) => Vec::from_iter(poll.summaries.iter().map(|it| it.group)),
        ClientMessage::Call(request) => vec![request.call.group().unwrap_or(NO_GROUP)],
        ClientMessage::Submit(submit) => {
            Vec::from_iter(submit.runs.iter().filter_map(|it| group_of(&it.run)))
        }
        _ => Vec::new(),
    }
}

impl Part for UnservedWatch {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let source = &self.reads.source;
        if source.may_have_unserved() {
            let groups = groups_in(&message).into_iter();
            let room = UNSENT - self.unsent.len();
            (self.unsent).extend(groups.filter(|it| source.is_unserved(it)).take(room));
        }
        Some(message)
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        let word = |group| ServerMessage::Unserved(Unserved { group }).encode().into();
        (self.unsent.pop_first()).map_or(Poll::Pending, |group| Poll::Ready(word(group)))
    }
}
