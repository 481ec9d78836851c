//! The things that a storm's queued operations will conflict with.
//!
//! While loading, the tool makes each prop that some queue needs: a post and a channel for a
//! group, and a post for a member. Other operations never choose them. During the absence it
//! retracts, closes or hides them.

use foldhash::HashMap;
use hearth_core::EditId;

use super::World;
use super::choose::{Choice, Chooser};
use super::group::Seat;
use super::ledger::Lesson;
use crate::control::{Act, Op, Target};
use crate::population::Group;
use crate::workload::Kind;

/// The three ways in which a queued operation meets a changed world.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Conflict {
    ReactToRetracted,
    PostIntoClosed,
    EditOfHidden,
}

impl Conflict {
    pub(super) const ALL: [Self; 3] = [
        Self::ReactToRetracted,
        Self::PostIntoClosed,
        Self::EditOfHidden,
    ];
}

/// A prop's purpose, group and maker.
type Key = (Conflict, Group, Seat);

const FOUNDER: Seat = 0;

/// One storm's props.
#[derive(Default)]
pub(super) struct Props {
    /// Each prop's place in [`World::props`].
    slots: HashMap<Key, u32>,
    /// The props, in the order of their making.
    made: Vec<Key>,
}

impl Props {
    /// Notes that this member will need a prop, and returns the operation that makes it if it is new.
    pub(super) fn require(
        &mut self,
        world: &mut World,
        chooser: &mut Chooser,
        need: Key,
    ) -> Option<Op> {
        let key @ (conflict, group, seat) = key(need);
        if self.slots.contains_key(&key) {
            return None;
        }
        let slot = world.props.len() as u32;
        world.props.push(None);
        self.slots.insert(key, slot);
        self.made.push(key);
        let mut choice = Choice {
            lesson: Lesson::Prop(slot),
            ..chooser.post(world, group, seat)
        };
        if conflict == Conflict::PostIntoClosed {
            (choice.kind, choice.act) = (Kind::Channel, Act::CreateChannel);
        }
        let op = world.open(choice, None);
        world.hold_if_uncached(&op, 0);
        Some(op)
    }

    pub(super) fn len(&self) -> usize {
        self.made.len()
    }

    /// The founder's operation that spoils the prop at `place`, unless making it was rejected.
    pub(super) fn spoil(&self, world: &mut World, place: usize) -> Option<Op> {
        let key @ (conflict, group, _) = self.made[place];
        let id = self.id(world, key)?;
        let act = match conflict {
            Conflict::ReactToRetracted => Act::Retract {
                post: Target::Saved(id),
            },
            Conflict::PostIntoClosed => Act::CloseChannel { channel: id },
            Conflict::EditOfHidden => Act::Hide {
                post: Target::Saved(id),
            },
        };
        Some(world.open_for_founder(group, act, Lesson::Nothing))
    }

    /// The member's operation that meets its prop.
    pub(super) fn conflict(
        &self,
        world: &World,
        chooser: &mut Chooser,
        need: Key,
    ) -> Option<Choice> {
        let (conflict, group, seat) = need;
        let id = self.id(world, key(need))?;
        let (kind, act) = match conflict {
            Conflict::ReactToRetracted => (
                Kind::React,
                Act::React {
                    post: Target::Saved(id),
                    on: true,
                },
            ),
            Conflict::PostIntoClosed => (
                Kind::Post,
                Act::Post {
                    channel: id,
                    bytes: chooser.body_bytes(),
                },
            ),
            Conflict::EditOfHidden => (
                Kind::Edit,
                Act::Revise {
                    post: Target::Saved(id),
                    bytes: chooser.body_bytes(),
                },
            ),
        };
        let member = world.groups[group as usize].members[seat as usize];
        Some(Choice {
            group,
            member,
            kind,
            act,
            lesson: Lesson::Nothing,
        })
    }

    fn id(&self, world: &World, key: Key) -> Option<EditId> {
        world.props[*self.slots.get(&key)? as usize]
    }
}

/// Only a hidden post must be the member's own. The other props are shared by the whole group.
fn key((conflict, group, seat): Key) -> Key {
    (
        conflict,
        group,
        if conflict == Conflict::EditOfHidden {
            seat
        } else {
            FOUNDER
        },
    )
}
