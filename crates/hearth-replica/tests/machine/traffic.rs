//! Seeded runs in the mix of the workloads. Their signatures are random bytes, which the machine
//! never checks.

use hearth_core::format::run::edit_id;
use hearth_core::{
    Action, Blob, Cid, Content, Did, Edit, EditId, FORMAT_VERSION, GroupId, Hash, Nonce, Profile,
    PublicKey, Run, Signature,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const CHANNELS: usize = 8;

/// Groups and what their members remember.
pub(crate) struct Traffic {
    pub(crate) rng: SmallRng,
    /// The authors' clock.
    pub(crate) now_us: u64,
    groups: Vec<Group>,
}

#[derive(Default)]
struct Group {
    id: Option<GroupId>,
    channels: Vec<EditId>,
    members: Vec<Member>,
    /// Each post, and whether it is retracted.
    posts: Vec<(EditId, bool)>,
}

struct Member {
    did: Did,
    key: PublicKey,
    grant: Signature,
    last: Option<EditId>,
    /// The place and the current version of each of their posts.
    posts: Vec<(usize, EditId)>,
}

impl Traffic {
    /// Founds groups, of which the one of rank `r` has `largest / r` members. Returns the runs that
    /// do so, each with its group's rank from 0.
    pub(crate) fn new(seed: u64, groups: usize, largest: usize) -> (Self, Vec<(usize, Blob)>) {
        let mut traffic = Self {
            rng: SmallRng::seed_from_u64(seed),
            now_us: 1_800_000_000_000_000,
            groups: Vec::new(),
        };
        let mut runs = Vec::new();
        for rank in 0..groups {
            let members = (0..5.max(largest / (rank + 1))).map(|_| Member::new(&mut traffic.rng));
            let members: Vec<_> = members.collect();
            let (host, size) = (members[0].key, members.len());
            traffic.groups.push(Group {
                members,
                ..Group::default()
            });
            let profile = Profile {
                name: format!("group {rank}"),
                about: String::new(),
                public: true,
                open: true,
            };
            let (id, run) = traffic.single(rank, 0, Action::Found { host, profile });
            traffic.groups[rank].id = Some(id.founded_group());
            runs.push((rank, run));
            for channel in 0..CHANNELS {
                let name = format!("channel {channel}");
                let (id, run) = traffic.single(rank, 0, Action::CreateChannel { name });
                traffic.groups[rank].channels.push(id);
                runs.push((rank, run));
            }
            for member in 1..size {
                let join = Action::Join { invitation: None };
                runs.push((rank, traffic.single(rank, member, join).1));
            }
        }
        (traffic, runs)
    }

    /// A run of one edit by a given member, and the edit's id.
    pub(crate) fn single(&mut self, rank: usize, member: usize, action: Action) -> (EditId, Blob) {
        let (id, edit) = self.edit(rank, member, action);
        (id, self.seal(rank, member, vec![edit]))
    }

    /// A run of up to `edits` by one member of one group, and that group's rank.
    pub(crate) fn run(&mut self, edits: usize) -> (usize, Blob) {
        let rank = zipf(&mut self.rng, self.groups.len());
        let group = &self.groups[rank];
        if self.rng.random_ratio(5, 1000 * edits as u32) && !group.posts.is_empty() {
            let (post, list) = (self.target(rank), "rules".to_owned());
            let action = match self.rng.random_range(0..5) {
                0 => Action::Pin {
                    list,
                    post,
                    below: None,
                },
                1 => Action::Unpin { list, post },
                _ => Action::Hide { post, on: true },
            };
            return (rank, self.single(rank, 0, action).1);
        }
        // A skew of 0.7.
        let member =
            (self.rng.random::<f64>().powf(1.0 / 0.3) * group.members.len() as f64) as usize;
        let edits = (0..edits).map(|_| self.ordinary(rank, member)).collect();
        (rank, self.seal(rank, member, edits))
    }

    fn ordinary(&mut self, rank: usize, member: usize) -> Blob {
        let content = Content {
            cid: Cid(Hash(self.rng.random())),
            size: self.rng.random_range(60..400),
        };
        let group = &mut self.groups[rank];
        let (has_posts, own) = (!group.posts.is_empty(), &mut group.members[member].posts);
        let choice = own.len().checked_sub(1 + zipf(&mut self.rng, own.len()));
        match (self.rng.random_range(0..995), choice) {
            (0..340, _) if has_posts => {
                let (post, emoji) = (self.target(rank), "👍".to_owned());
                self.edit(
                    rank,
                    member,
                    Action::React {
                        post,
                        emoji,
                        on: true,
                    },
                )
                .1
            }
            (340..400, Some(choice)) => {
                let (post, replaces) = (group.posts[own[choice].0].0, own[choice].1);
                let (id, edit) = self.edit(
                    rank,
                    member,
                    Action::Revise {
                        post,
                        replaces,
                        content,
                    },
                );
                self.groups[rank].members[member].posts[choice].1 = id;
                edit
            }
            (400..435, Some(choice)) => {
                let (post, retracted) = &mut group.posts[own.remove(choice).0];
                *retracted = true;
                let action = Action::Retract { post: *post };
                self.edit(rank, member, action).1
            }
            _ => {
                let channel = group.channels[self.rng.random_range(0..CHANNELS)];
                let (id, edit) = self.edit(
                    rank,
                    member,
                    Action::Post {
                        channel,
                        content,
                        parent: None,
                    },
                );
                let group = &mut self.groups[rank];
                group.members[member].posts.push((group.posts.len(), id));
                group.posts.push((id, false));
                edit
            }
        }
    }

    /// A post, with a skew to the newest, that is most likely not retracted.
    pub(crate) fn target(&mut self, rank: usize) -> EditId {
        let posts = &self.groups[rank].posts;
        let mut draw = || posts[posts.len() - 1 - zipf(&mut self.rng, posts.len())];
        (0..3)
            .fold(draw(), |post, _| if post.1 { draw() } else { post })
            .0
    }

    fn edit(&mut self, rank: usize, member: usize, action: Action) -> (EditId, Blob) {
        self.now_us += self.rng.random_range(1..500);
        let group = &mut self.groups[rank];
        let member = &mut group.members[member];
        let chained = !matches!(action, Action::Retract { .. });
        let edit = Blob::of(&Edit {
            created_us: self.now_us,
            nonce: Nonce(self.rng.random()),
            after: member.last.filter(|_| chained),
            action,
        });
        let id = edit_id(group.id, &member.did, &member.key, self.now_us, &edit);
        member.last = chained.then_some(id).or(member.last);
        (id, edit)
    }

    fn seal(&mut self, rank: usize, member: usize, edits: Vec<Blob>) -> Blob {
        let group = &self.groups[rank];
        let member = &group.members[member];
        Blob::of(&Run {
            v: FORMAT_VERSION,
            group: group.id,
            author: member.did,
            key: member.key,
            grant: Some(member.grant),
            edits,
            sig: Signature(self.rng.random()),
        })
    }
}

impl Member {
    fn new(rng: &mut SmallRng) -> Self {
        Self {
            did: Did::of(&PublicKey(rng.random())),
            key: PublicKey(rng.random()),
            grant: Signature(rng.random()),
            last: None,
            posts: Vec::new(),
        }
    }
}

/// A rank below `count`, from 0, with a skew of 1.
fn zipf(rng: &mut SmallRng, count: usize) -> usize {
    let rank = 0.5 * (2.0 * count as f64 + 1.0).powf(rng.random()) - 0.5;
    (rank as usize).min(count.saturating_sub(1))
}
