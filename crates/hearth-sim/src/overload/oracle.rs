//! What may leave a node. It is worked out from the log's entries, while the nodes go by pages.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::wire::{Reply, ServerMessage};
use hearth_core::{Cid, Did, EditId, Effect, Standing};

use super::group::{Group, QUIET};
use crate::ledger::Ledger;

#[derive(Default)]
pub(super) struct Oracle {
    pub(super) ledger: Ledger,
    members: BTreeSet<Did>,
    /// The current version of each post that stands. No two versions have one body.
    versions: BTreeMap<EditId, Cid>,
    shown: BTreeSet<Cid>,
}

impl Oracle {
    pub(super) fn catch_up(&mut self, group: &Group) {
        for entry in group.entries_after(self.ledger.head(group.id)) {
            self.ledger.applied(group.id, entry);
            let content = entry.content();
            let outdated = entry.withdraws().or(content.map(|(post, _)| post));
            if let Some(cid) = outdated.and_then(|post| self.versions.remove(&post)) {
                self.shown.remove(&cid);
            }
            self.versions
                .extend(content.map(|(post, it)| (post, it.cid)));
            self.shown.extend(content.map(|(_, it)| it.cid));
            match entry.effect {
                Effect::Found { .. } => _ = self.members.insert(entry.author),
                Effect::Standing {
                    did,
                    to: Standing::Active,
                    ..
                } => {
                    self.members.insert(did);
                }
                Effect::Standing { did, .. } => _ = self.members.remove(&did),
                _ => {}
            }
        }
    }

    pub(super) fn is_member(&self, did: &Did) -> bool {
        self.members.contains(did)
    }

    /// Panics if the message has a withdrawn or replaced body, or tells an outsider anything.
    pub(super) fn check(&self, to: &Did, message: &ServerMessage) {
        let bodies: Vec<&[u8]> = match message {
            ServerMessage::Frame(frame) => (frame.sections.iter())
                .flat_map(|section| section.bodies().expect("the frame is sound"))
                .map(|(_, body)| body)
                .collect(),
            ServerMessage::Reply(response) => match &response.reply {
                Reply::GetView(view) => view.bodies.iter().map(|it| &it.bytes[..]).collect(),
                Reply::GetBodies(got) => got.bodies.iter().map(|it| &it.bytes[..]).collect(),
                Reply::Problem(_) => return,
                other => panic!("the oracle cannot judge {other:?}"),
            },
            ServerMessage::Head(head) if head.group == QUIET => return,
            ServerMessage::Head(_) => Vec::new(),
            ServerMessage::Hello(_)
            | ServerMessage::Pong(_)
            | ServerMessage::Answers(_)
            | ServerMessage::Ended(_) => return,
            other => panic!("the oracle cannot judge {other:?}"),
        };
        assert!(self.is_member(to), "an outsider is told of a private group");
        let is_shown = |body: &&[u8]| self.shown.contains(&Cid::of(body));
        assert!(bodies.iter().all(is_shown), "a withdrawn body is sent");
    }
}
