//! Proofs from earlier connections, kept though the view has gone past them.
//!
//! A host that has lost entries may have written past their numbers, and then only a proof from before the loss shows
//! it. A relay may lie and a node may die, so each is kept until the host has signed a receipt for it. That takes a node's
//! time, where a relay shows a proof once for a whole crowd. So a receipt is asked for late, and for several at once. See
//! `journal/kept-proofs.md`.

use hearth_core::log::seen::Seen;
use hearth_core::wire::{ClientMessage, Hello, Judge};
use hearth_core::{GroupId, Hash};
use serde::{Deserialize, Serialize};

/// The most that one view keeps.
const MOST: usize = 4;
/// How many relays are shown a proof before its receipt is asked for.
const RELAYS: u8 = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Unjudged {
    /// Oldest first.
    kept: Vec<Kept>,
    /// The hash of the question that the present connection was asked.
    #[serde(skip)]
    question: Option<Hash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Kept {
    seen: Seen,
    /// How many relays have been shown it. A node counts for all.
    #[serde(default)]
    showings: u8,
    #[serde(skip)]
    shown: Shown,
}

/// How the present connection has had a proof.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Shown {
    #[default]
    Not,
    Plainly,
    InQuestion,
}

/// Whether the server that said `hello` has shown that it is a node.
fn is_node(hello: &Hello) -> bool {
    (hello.identity.as_ref()).is_some_and(|it| it.relay.is_none())
}

impl Kept {
    fn note_shown(&mut self, hello: &Hello) {
        let worth = if is_node(hello) { RELAYS } else { 1 };
        (self.showings, self.shown) = (self.showings.saturating_add(worth), Shown::Plainly);
    }
}

impl Unjudged {
    pub(crate) fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Adds a proof. If there is no room the newest gives way, so that a server which gives no receipts pushes out
    /// nothing from before its time.
    pub(crate) fn keep(&mut self, seen: &Seen) {
        if self.kept.iter().all(|it| it.seen != *seen) {
            self.kept.truncate(MOST - 1);
            self.kept.push(Kept {
                seen: seen.clone(),
                showings: 0,
                shown: Shown::Not,
            });
        }
    }

    /// The connection has ended.
    pub(crate) fn restart(&mut self) {
        self.kept.iter_mut().for_each(|it| it.shown = Shown::Not);
        self.question = None;
    }

    /// Adds a proof that a connection has begun with. A relay may only hold those that come before it knows the head.
    pub(crate) fn opened_with(&mut self, seen: &Seen, hello: &Hello) {
        self.keep(seen);
        let own = self.kept.iter_mut().find(|it| it.seen == *seen);
        if let Some(own) = own.filter(|_| is_node(hello)) {
            own.note_shown(hello);
        }
    }

    /// What the server in use is to be sent now. It has had the `newest`, with which every connection begins.
    pub(crate) fn review(
        &mut self,
        group: GroupId,
        hello: &Hello,
        newest: Option<&Seen>,
    ) -> Vec<ClientMessage> {
        let is_full = self.kept.len() >= MOST - 1;
        let is_due = |it: &Kept| it.shown == Shown::Not && newest != Some(&it.seen);
        let wants_receipt = |it: &Kept| is_due(it) && (is_full || it.showings >= RELAYS);
        let mut due = Vec::new();
        if self.question.is_none() && self.kept.iter().any(wants_receipt) {
            let mut proofs = Vec::from_iter(newest.cloned());
            for it in self.kept.iter_mut().filter(|it| newest != Some(&it.seen)) {
                proofs.push(it.seen.clone());
                it.shown = Shown::InQuestion;
            }
            let question = Judge { group, proofs };
            self.question = Some(question.hash());
            due.push(ClientMessage::Judge(question));
        }
        for it in self.kept.iter_mut().filter(|it| is_due(it)) {
            it.note_shown(hello);
            due.push(ClientMessage::Seen(it.seen.clone()));
        }
        due
    }

    /// Lets go of the proofs in the question that the host has signed a receipt for.
    pub(crate) fn judged(&mut self, question: Hash) {
        if self.question == Some(question) {
            self.kept.retain(|it| it.shown != Shown::InQuestion);
        }
    }
}
