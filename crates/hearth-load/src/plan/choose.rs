//! Turns a block's operation keys into one operation at a time.

use hearth_core::{EditId, limits};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use super::World;
use super::group::{Seat, toggle};
use super::ledger::Lesson;
use super::posts::PostNumber;
use crate::control::{Act, OpId, Target};
use crate::draw::{self, Stream};
use crate::population::{Group, MODERATORS, Member};
use crate::workload::{Kind, Operations, TargetOrder};

/// How often a draw is repeated to find someone online, or an outsider.
const TRIES: usize = 1000;

/// An operation that has no id or time yet.
pub(super) struct Choice {
    pub(super) group: Group,
    pub(super) member: Member,
    pub(super) kind: Kind,
    pub(super) act: Act,
    pub(super) lesson: Lesson,
}

/// A post that waits in a storm server's queue, and that its author has not retracted.
pub(super) struct QueuedPost {
    pub(super) id: OpId,
    pub(super) reacted: bool,
    pub(super) pinned: bool,
}

/// One member of one group, with their posts that are still queued.
pub(super) struct Actor<'a> {
    pub(super) group: Group,
    pub(super) seat: Seat,
    pub(super) queued: &'a mut Vec<QueuedPost>,
}

/// A post that was drawn: its place among the acknowledged ones, or among the queued ones.
#[derive(Clone, Copy)]
enum Drawn {
    Saved(usize),
    Queued(usize),
}

/// Draws the operations of one block.
pub(super) struct Chooser {
    pub(super) keys: Operations,
    pub(super) rng: Stream,
    kinds: Vec<Kind>,
    weights: WeightedIndex<f64>,
}

impl Chooser {
    pub(super) fn new(keys: &Operations, rng: Stream) -> Self {
        let weights = WeightedIndex::new(keys.mix.values()).expect("the mix was validated");
        Self {
            keys: keys.clone(),
            rng,
            kinds: keys.mix.keys().copied().collect(),
            weights,
        }
    }

    /// An operation by an online member, unless none of the block's members is online.
    pub(super) fn choose(&mut self, world: &mut World) -> Option<Choice> {
        let kind = self.kind();
        let (group, seat) = self.online_member(world)?;
        let attempt = |this: &mut Self, world: &mut World, seat| {
            let queued = &mut Vec::new();
            this.attempt(
                world,
                kind,
                Actor {
                    group,
                    seat,
                    queued,
                },
            )
        };
        let choice = match kind {
            Kind::Join => self.join(world, group),
            _ if kind.needs_moderator() => self
                .online_moderator(world, group)
                .and_then(|seat| attempt(self, world, seat)),
            _ => attempt(self, world, seat),
        };
        Some(choice.unwrap_or_else(|| self.post(world, group, seat)))
    }

    pub(super) fn kind(&mut self) -> Kind {
        self.kinds[self.rng.sample(&self.weights)]
    }

    pub(super) fn online_member(&mut self, world: &World) -> Option<(Group, Seat)> {
        let groups = self.keys.groups.clip(world.groups.len());
        let mut group = 0;
        (0..TRIES).find_map(|tries| {
            // The group changes only if it seems deserted, so absences do not bend its weight.
            if tries % 32 == 0 {
                group = draw::skewed(&mut self.rng, groups.clone(), self.keys.group_skew);
            }
            let members = &world.groups[group].members;
            let seats =
                Some(self.keys.members.clip(members.len())).filter(|seats| !seats.is_empty())?;
            let seat = draw::skewed(&mut self.rng, seats, self.keys.member_skew);
            world
                .is_online(members[seat])
                .then_some((group as Group, seat as Seat))
        })
    }

    fn online_moderator(&mut self, world: &World, group: Group) -> Option<Seat> {
        let moderators = world.groups[group as usize].members.iter().take(MODERATORS);
        let online: Vec<Seat> = (0..)
            .zip(moderators)
            .filter(|(_, member)| world.is_online(**member))
            .map(|(seat, _)| seat)
            .collect();
        (!online.is_empty()).then(|| online[self.rng.random_range(0..online.len())])
    }

    fn join(&mut self, world: &mut World, group: Group) -> Option<Choice> {
        let everyone = world.people.member_count() as Member;
        let insiders = &world.groups[group as usize].insiders;
        let outsider = std::iter::repeat_with(|| self.rng.random_range(0..everyone))
            .take(TRIES)
            .find(|&member| !insiders.contains(&member) && world.is_online(member))?;
        Some(join(world, group, outsider))
    }

    pub(super) fn post(&mut self, world: &World, group: Group, seat: Seat) -> Choice {
        let state = &world.groups[group as usize];
        let channel = state.channels[self.rng.random_range(0..state.channels.len())];
        let act = Act::Post {
            channel,
            bytes: self.body_bytes(),
        };
        Choice {
            group,
            member: state.members[seat as usize],
            kind: Kind::Post,
            act,
            lesson: Lesson::Posted(seat),
        }
    }

    pub(super) fn body_bytes(&mut self) -> u32 {
        draw::size(&mut self.rng, self.keys.body).min(limits::BODY_BYTES as u32)
    }

    /// An operation of this kind by this member. It is `None` if that is impossible, or is a post.
    pub(super) fn attempt(
        &mut self,
        world: &mut World,
        kind: Kind,
        actor: Actor,
    ) -> Option<Choice> {
        let (group, seat) = (actor.group, actor.seat);
        let (act, lesson) = match kind {
            Kind::Post | Kind::Join => return None,
            _ if kind.needs_moderator() && seat as usize >= MODERATORS => return None,
            Kind::Edit | Kind::Retract => self.on_own_post(world, kind, actor)?,
            Kind::React | Kind::Pin | Kind::Hide | Kind::Ban => {
                self.on_any_post(world, kind, actor)?
            }
            Kind::Role => (self.role(world, group)?, Lesson::Nothing),
            Kind::Channel => channel(world, group)?,
        };
        let member = world.groups[group as usize].members[seat as usize];
        Some(Choice {
            group,
            member,
            kind,
            act,
            lesson,
        })
    }

    /// Queued posts are newer than all acknowledged ones.
    fn target(&mut self, saved: usize, queued: usize) -> Option<Drawn> {
        let last = (saved + queued).checked_sub(1)?;
        let rank = draw::skewed(&mut self.rng, 0..last + 1, self.keys.target_skew);
        let place = match self.keys.target {
            TargetOrder::Oldest => rank,
            TargetOrder::Newest => last - rank,
        };
        Some(
            place
                .checked_sub(saved)
                .map_or(Drawn::Saved(place), Drawn::Queued),
        )
    }

    fn on_own_post(
        &mut self,
        world: &mut World,
        kind: Kind,
        actor: Actor,
    ) -> Option<(Act, Lesson)> {
        let own = &mut world.groups[actor.group as usize].own_posts[actor.seat as usize];
        let saved = |number: PostNumber| Target::Saved(world.posts.get(number).id);
        Some(match (kind, self.target(own.len(), actor.queued.len())?) {
            (Kind::Retract, Drawn::Saved(place)) => {
                let number = own.remove(place);
                (
                    Act::Retract {
                        post: saved(number),
                    },
                    Lesson::Retracted(number),
                )
            }
            (Kind::Retract, Drawn::Queued(place)) => {
                let id = actor.queued.remove(place).id;
                world.ledger.get_mut(id)?.lesson = Lesson::Nothing;
                (
                    Act::Retract {
                        post: Target::Queued(id),
                    },
                    Lesson::Nothing,
                )
            }
            (_, drawn) => {
                let post = match drawn {
                    Drawn::Saved(place) => saved(own[place]),
                    Drawn::Queued(place) => Target::Queued(actor.queued[place].id),
                };
                (
                    Act::Revise {
                        post,
                        bytes: self.body_bytes(),
                    },
                    Lesson::Nothing,
                )
            }
        })
    }

    fn on_any_post(
        &mut self,
        world: &mut World,
        kind: Kind,
        actor: Actor,
    ) -> Option<(Act, Lesson)> {
        let state = &mut world.groups[actor.group as usize];
        let number = match self.target(state.posts.len(), actor.queued.len())? {
            Drawn::Saved(place) => state.posts.get(place),
            Drawn::Queued(place) => {
                return Some((
                    on_queued_post(kind, &mut actor.queued[place])?,
                    Lesson::Nothing,
                ));
            }
        };
        let found = world.posts.get(number);
        let post = Target::Saved(found.id);
        Some(match kind {
            Kind::React => (
                Act::React {
                    post,
                    on: toggle(&mut state.reactions, (number, actor.seat)),
                },
                Lesson::Nothing,
            ),
            Kind::Pin if state.pinned.remove(&number) => {
                (Act::Pin { post, on: false }, Lesson::Nothing)
            }
            Kind::Pin => (Act::Pin { post, on: true }, Lesson::Pinned(number)),
            Kind::Hide => (Act::Hide { post }, Lesson::Nothing),
            _ if found.seat as usize >= MODERATORS && state.banned.insert(found.seat) => (
                Act::Ban {
                    member: state.members[found.seat as usize],
                },
                Lesson::Nothing,
            ),
            _ => return None,
        })
    }

    fn role(&mut self, world: &mut World, group: Group) -> Option<Act> {
        let state = &mut world.groups[group as usize];
        let seats = self.keys.members.clip(state.members.len());
        let ordinary =
            Some(seats.start.max(MODERATORS)..seats.end).filter(|seats| !seats.is_empty())?;
        let seat = draw::skewed(&mut self.rng, ordinary, self.keys.member_skew);
        let on = toggle(&mut state.role_holders, seat as Seat);
        Some(Act::AssignRole {
            role: state.ordinary_role?,
            member: state.members[seat],
            on,
        })
    }
}

pub(super) fn join(world: &mut World, group: Group, outsider: Member) -> Choice {
    world.groups[group as usize].insiders.insert(outsider);
    Choice {
        group,
        member: outsider,
        kind: Kind::Join,
        act: Act::Join,
        lesson: Lesson::Seated,
    }
}

fn on_queued_post(kind: Kind, queued: &mut QueuedPost) -> Option<Act> {
    let post = Target::Queued(queued.id);
    let flip = |flag: &mut bool| !std::mem::replace(flag, !*flag);
    match kind {
        Kind::React => Some(Act::React {
            post,
            on: flip(&mut queued.reacted),
        }),
        Kind::Pin => Some(Act::Pin {
            post,
            on: flip(&mut queued.pinned),
        }),
        Kind::Hide => Some(Act::Hide { post }),
        _ => None,
    }
}

fn channel(world: &mut World, group: Group) -> Option<(Act, Lesson)> {
    let state = &mut world.groups[group as usize];
    let step = if state.closes_next {
        // Until the new channel is acknowledged, the oldest may be the only one left to post in.
        let others_remain = state.channels.len() > 1;
        let channel: EditId = state.channels.pop_front_if(|_| others_remain)?;
        (Act::CloseChannel { channel }, Lesson::Nothing)
    } else {
        (Act::CreateChannel, Lesson::Channel)
    };
    state.closes_next = !state.closes_next;
    Some(step)
}
