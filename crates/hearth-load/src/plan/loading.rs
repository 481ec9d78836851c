//! The untimed operations that come before time 0.

use super::World;
use super::choose::{Choice, Chooser};
use super::ledger::Lesson;
use crate::control::{Act, Op};
use crate::draw;
use crate::population::{Group, MODERATORS};
use crate::workload::{Kind, Workload};

impl World {
    fn all_groups(&self) -> std::ops::Range<Group> {
        0..self.groups.len() as Group
    }

    /// The operations that found the groups.
    pub(crate) fn foundings(&mut self) -> Vec<Op> {
        self.all_groups()
            .map(|group| self.open_for_founder(group, Act::Found, Lesson::Founded))
            .collect()
    }

    /// The channels, roles and joins of founded groups.
    pub(crate) fn furnishings(&mut self, channels: u32) -> Vec<Op> {
        let mut ops = Vec::new();
        for group in self.all_groups() {
            ops.extend(
                (0..channels)
                    .map(|_| self.open_for_founder(group, Act::CreateChannel, Lesson::Channel)),
            );
            ops.push(self.open_for_founder(
                group,
                Act::CreateRole { moderates: true },
                Lesson::ModeratorRole,
            ));
            ops.push(self.open_for_founder(
                group,
                Act::CreateRole { moderates: false },
                Lesson::OrdinaryRole,
            ));
            for seat in 1..self.members(group).len() {
                let member = self.members(group)[seat];
                ops.push(self.open(
                    Choice {
                        group,
                        member,
                        kind: Kind::Join,
                        act: Act::Join,
                        lesson: Lesson::Nothing,
                    },
                    None,
                ));
            }
        }
        ops
    }

    /// The operations that make the first members of furnished groups their moderators.
    pub(crate) fn appointments(&mut self) -> Vec<Op> {
        let mut ops = Vec::new();
        for group in self.all_groups() {
            let Some(role) = self.groups[group as usize].moderator_role else {
                continue;
            };
            for seat in 1..self.members(group).len().min(MODERATORS) {
                let act = Act::AssignRole {
                    role,
                    member: self.members(group)[seat],
                    on: true,
                };
                ops.push(self.open_for_founder(group, act, Lesson::Nothing));
            }
        }
        ops
    }

    /// What untimed operations have come to since the last call.
    pub(crate) fn take_untimed(&mut self) -> super::Sent {
        std::mem::take(self.sent_by(None))
    }
}

/// Draws the operations of one `history` block, each from what is acknowledged by then.
pub(crate) struct Chronicler(Chooser);

impl Chronicler {
    pub(crate) fn new(workload: &Workload, place: usize) -> Self {
        Self(Chooser::new(
            &workload.history[place].operations,
            draw::stream(workload.seed, "history", place as u64),
        ))
    }

    /// The next operation, unless the block names no member.
    pub(crate) fn next(&mut self, world: &mut World) -> Option<Op> {
        let choice = self.0.choose(world)?;
        *world.sent_by(None).mix.entry(choice.kind).or_default() += 1;
        let home = world.people.home_of(choice.member);
        let mut op = world.open(choice, None);
        op.duplicate = world.duplicate(&mut self.0, home, None);
        world.hold_if_uncached(&op, 0);
        Some(op)
    }
}
