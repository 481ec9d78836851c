//! What the host has said of the edits that this server carries back as a witness.

use std::collections::HashMap;

use hearth_client::Event;
use hearth_core::{Answer, EditId, GroupId, Reason, Wait};

/// The edits that were carried in this epoch, by group.
#[derive(Default)]
pub(crate) struct Carried(HashMap<GroupId, HashMap<EditId, Heard>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Heard {
    Nothing,
    Answered,
    /// Its key is revoked, and its proof did not count. The host has hidden its post.
    Disowned,
}

impl Carried {
    pub(crate) fn expect(&mut self, group: GroupId, id: EditId) {
        let edits = self.0.entry(group).or_default();
        edits.entry(id).or_insert(Heard::Nothing);
    }

    /// An edit is no longer carried, as when someone else has brought it back.
    pub(crate) fn expect_nothing(&mut self, group: GroupId, id: EditId) {
        self.raise(group, id, Heard::Answered);
    }

    pub(crate) fn hear(&mut self, event: &Event) {
        match event {
            _ if self.0.is_empty() => {}
            Event::Answers { group, answers, .. } => {
                for &(id, answer) in answers {
                    let heard = match answer {
                        Answer::Rejected(it) if it.reason == Reason::KeyRevoked => Heard::Disowned,
                        Answer::Retry(it) if matches!(it.why, Wait::Busy | Wait::NoMajority) => {
                            Heard::Nothing
                        }
                        _ => Heard::Answered,
                    };
                    self.raise(*group, id, heard);
                }
            }
            Event::Refused { group, edits, .. } => {
                edits
                    .iter()
                    .for_each(|&id| self.raise(*group, id, Heard::Answered));
            }
            _ => {}
        }
    }

    fn raise(&mut self, group: GroupId, id: EditId, heard: Heard) {
        if let Some(known) = self.0.get_mut(&group).and_then(|it| it.get_mut(&id)) {
            *known = heard.max(*known);
        }
    }

    pub(crate) fn is_disowned(&self, group: GroupId, id: EditId) -> bool {
        self.0.get(&group).and_then(|it| it.get(&id)) == Some(&Heard::Disowned)
    }

    pub(crate) fn has_any_of(&self, group: GroupId) -> bool {
        self.0.contains_key(&group)
    }

    pub(crate) fn is_answered(&self, group: GroupId) -> bool {
        let mut all = self.0.get(&group).into_iter().flat_map(HashMap::values);
        all.all(|it| *it != Heard::Nothing)
    }
}
