//! Private channels follow their group in the same command, through random edits, crashes and bad blocks.

use std::collections::BTreeMap;

use bytes::Bytes;
use hearth_core::page::{Core, Readership};
use hearth_core::{
    Action, Answer, Blob, Content, Device, Did, Edit, EditId, Entry, GroupId, Nonce, PageKey,
    Permission, Profile, RoleNo, RoleSpec, SecretKey, Standing, Within,
};
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Command, Outcome};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::damage::{file, flip};
use crate::mending::mend;
use crate::node::{Node, SHARD, TIGHT};
use crate::stopping::try_apply;

const PEOPLE: u8 = 8;

/// Someone's roles, the end of their timeout, their name, and whether they own the group.
type Row = (Vec<RoleNo>, u64, Option<String>, bool);

/// One group, and every command that a sound node has applied for it.
struct Story {
    rng: SmallRng,
    node: Node,
    commands: Vec<Bytes>,
    people: Vec<Device>,
    group: GroupId,
    roles: Vec<EditId>,
    now_ms: u64,
    posts_saved: usize,
    reports_saved: usize,
}

impl Story {
    fn new(seed: u64) -> Self {
        let person = |byte| Device::root(SecretKey::from_seed(&[byte; 32]));
        let mut it = Self {
            rng: SmallRng::seed_from_u64(seed),
            node: Node::new(TIGHT),
            commands: Vec::new(),
            people: (1..=PEOPLE).map(person).collect(),
            group: GroupId([0; 20]),
            roles: Vec::new(),
            now_ms: 1_800_000_000_000,
            posts_saved: 0,
            reports_saved: 0,
        };
        let profile = Profile {
            name: "Makers".into(),
            about: String::new(),
            public: true,
            open: true,
        };
        let host = SecretKey::from_seed(&[0; 32]).public();
        let (id, founding) = it.run(0, None, Action::Found { host, profile });
        let (group, mut runs) = (id.founded_group(), vec![founding]);
        it.group = group;
        for rank in 1..=3 {
            let (name, permissions) = (
                format!("role {rank}"),
                vec![[Permission::Hide, Permission::Pin][usize::from(rank % 2)]],
            );
            let spec = RoleSpec {
                name,
                rank,
                permissions,
            };
            let (role, run) = it.run(0, Some(group), Action::CreateRole { spec });
            it.roles.push(role);
            runs.push(run);
        }
        it.apply(runs);
        it
    }

    fn run(&mut self, by: usize, group: Option<GroupId>, action: Action) -> (EditId, Blob) {
        let (created_us, nonce) = (self.now_ms * 1000, Nonce(self.rng.random()));
        let edit = Edit {
            created_us,
            nonce,
            after: None,
            action,
        };
        let draft = self.people[by].draft(group, &edit).unwrap();
        (draft.id, self.people[by].seal(group, [&draft].into_iter()))
    }

    /// Applies one command, and checks that it hands on every new entry of every log.
    fn apply(&mut self, runs: Vec<Blob>) -> Vec<Vec<Answer>> {
        self.now_ms += 1000;
        let before = logs(&self.node);
        let command = Command::encode(self.now_ms, 100, true, runs.iter().map(|it| &it[..]));
        let applied = self
            .node
            .apply(2 * self.node.applied as u64 + 1, command.clone());
        self.node.applied += 1;
        self.commands.push(command);
        let mut expected = before;
        for (log, entries) in applied.groups {
            expected
                .entry(log)
                .or_default()
                .extend_from_slice(entries.entries());
        }
        assert_eq!(logs(&self.node), expected);
        applied.answers
    }

    fn core(&self, log: GroupId) -> Core {
        let pages = self
            .node
            .machine
            .group(SHARD, log)
            .unwrap()
            .pages(&[PageKey::Core]);
        pages.unwrap().1[0].core().unwrap().clone()
    }

    /// The active members of a log.
    fn members(&self, log: GroupId) -> BTreeMap<String, Row> {
        let (reader, core) = (self.node.machine.group(SHARD, log).unwrap(), self.core(log));
        let row = |did: Did| {
            let number = reader.member(&did).unwrap()?;
            let keys = [PageKey::member(number), PageKey::names(&did)];
            let pages = reader.pages(&keys).unwrap().1;
            let row = pages[0]
                .member(number)
                .filter(|it| it.standing == Standing::Active)?;
            let until_ms = row.timeout.map_or(0, |it| it.until_ms).max(self.now_ms);
            let name = pages[1].name(&did).map(String::from);
            Some((
                did.to_string(),
                (row.roles.clone(), until_ms, name, number == core.owner),
            ))
        };
        self.people.iter().filter_map(|it| row(it.author)).collect()
    }

    fn change(&mut self) -> Blob {
        let (core, members) = (self.core(self.group), self.members(self.group));
        let is_owner = |it: &Device| members.get(it.author.as_str()).is_some_and(|it| it.3);
        let owner = self.people.iter().position(is_owner).unwrap();
        let rng = &mut self.rng;
        let (someone, on) = (rng.random_range(0..self.people.len()), rng.random_bool(0.7));
        let (member, role) = (
            self.people[someone].author,
            *self.roles.choose(rng).unwrap(),
        );
        let name = format!("name {}", rng.random::<u16>());
        let (by, action) = match (rng.random_range(0..22), core.channels.choose(rng)) {
            (0..5, _) => (someone, Action::Join { invitation: None }),
            (5, _) => (someone, Action::Leave {}),
            (6, _) => (someone, Action::SetName { name }),
            (7, _) => (owner, Action::Remove { member }),
            (8 | 9, _) => (owner, Action::Ban { member, on: !on }),
            (10, _) => (owner, Action::BanAndHide { member }),
            (11, _) => (owner, Action::HandOver { member }),
            (12, _) => (
                owner,
                Action::Timeout {
                    member,
                    until: 0,
                    lasts: on.then_some(5000),
                    saw: None,
                },
            ),
            (13, _) if core.channels.len() < 3 => {
                (owner, Action::CreatePrivateChannel { name, role })
            }
            (14, Some(it)) => (
                owner,
                Action::RenameChannel {
                    channel: it.id,
                    replaces: it.version.id,
                    name,
                },
            ),
            (15, _) if let Some((_, old)) = core.role(&role) => {
                let permissions = Vec::from_iter(on.then_some(Permission::Hide));
                let spec = RoleSpec {
                    permissions,
                    ..old.spec.clone()
                };
                (
                    owner,
                    Action::ChangeRole {
                        role,
                        replaces: old.version.id,
                        spec,
                    },
                )
            }
            _ => (owner, Action::AssignRole { role, member, on }),
        };
        self.run(by, Some(self.group), action).1
    }

    /// One command of changes, each followed by someone's post to a channel. Then checks every channel.
    fn step(&mut self) {
        let (group, mut runs) = (self.group, Vec::new());
        for _ in 0..3 {
            runs.push(self.change());
            let by = self.rng.random_range(0..self.people.len());
            if let Some(channel) = self
                .core(group)
                .channels
                .choose(&mut self.rng)
                .map(|it| it.id)
            {
                let post = Action::Post {
                    channel,
                    content: Content::of(b"text"),
                    parent: None,
                };
                runs.push(
                    self.run(by, Some(Within { group, channel }.log()), post.clone())
                        .1,
                );
                runs.push(self.run(by, Some(group), post).1);
            }
        }
        let (reports, by) = (
            Within::reports(group),
            self.rng.random_range(0..self.people.len()),
        );
        let (channel, content) = (reports.channel, Content::of(b"report"));
        runs.push(
            self.run(
                by,
                Some(reports.log()),
                Action::Post {
                    channel,
                    content,
                    parent: None,
                },
            )
            .1,
        );
        let is_saved = matches!(self.apply(runs).pop().unwrap()[0], Answer::Saved(_));
        assert!(
            !is_saved
                || self
                    .members(group)
                    .contains_key(self.people[by].author.as_str())
        );
        self.reports_saved += usize::from(is_saved);
        let (core, all) = (self.core(group), logs(&self.node));
        assert!(all[&group].iter().all(|it| it.content().is_none()));
        self.posts_saved = all.values().flatten().filter_map(Entry::content).count();
        for (within, readers) in core.private_logs(group) {
            let (log, mut holders) = (within.log(), self.members(group));
            holders.retain(|_, (roles, .., is_owner)| match readers {
                _ if *is_owner => true,
                Readership::Holders(role) => roles.contains(&role),
                Readership::Moderators => core.permits(u32::MAX, roles, Permission::Hide),
            });
            assert_eq!(self.members(log), holders);
            let (own, channel) = (self.core(log), core.channel(&within.channel));
            assert_eq!(
                own.channels[0].name,
                channel.map_or("reports", |it| &it.1.name)
            );
            for did in self.people.iter().map(|it| it.author) {
                let is_known = self
                    .node
                    .machine
                    .group(SHARD, log)
                    .unwrap()
                    .member(&did)
                    .unwrap();
                assert_eq!(
                    own.hides(&did).is_some(),
                    is_known.and(core.hides(&did)).is_some()
                );
            }
        }
    }
}

fn logs(node: &Node) -> BTreeMap<GroupId, Vec<Entry>> {
    let read = |log| {
        let (_, entries) = node
            .machine
            .group(SHARD, log)
            .unwrap()
            .log(0, 1 << 20)
            .unwrap();
        (log, entries.entries().to_vec())
    };
    node.machine
        .groups(SHARD)
        .unwrap_or_default()
        .into_iter()
        .map(read)
        .collect()
}

#[test]
fn a_private_channel_has_exactly_the_owner_and_the_holders_of_its_role_after_every_command() {
    for seed in 0..8 {
        let mut story = Story::new(seed);
        for step in 0..80 {
            story.step();
            if step % 16 == 0 {
                story.node.flush().unwrap();
                story.node = story.node.crash(seed);
            }
        }
        assert!(story.posts_saved > story.reports_saved && story.reports_saved > 0);
    }
}

#[test]
fn a_group_and_its_private_channels_stop_together_and_go_on_as_a_sound_copy_did() {
    let mut stops = 0;
    for tenths in 0..8 {
        let mut story = Story::new(tenths);
        (0..60).for_each(|_| story.step());
        let [node, whole] = [(); 2].map(|()| {
            let mut node = Node::new(TIGHT);
            for command in &story.commands {
                try_apply(&node, command.clone());
                node.applied += 1;
            }
            node.flush().unwrap();
            node
        });
        let mut node = node.crash(0);
        let layer = file(&node, ".layer");
        flip(&*layer, layer.size_bytes().unwrap() * tenths / 10);
        layer.sync().unwrap();
        (0..20).for_each(|_| story.step());
        while let Some(command) = story.commands.get(node.applied) {
            if let Outcome::Applied(_) = try_apply(&node, command.clone()) {
                node.applied += 1;
            }
            if node.reports().contains(&Report::Damaged) {
                assert_eq!(mend(&node, &Node::new(TIGHT), true), 1);
                let Report::Reopened(Some(index)) = node.ask(Task::Reopen).unwrap() else {
                    panic!("the shard is stuck, with a bad block at {tenths} tenths");
                };
                node.applied = index as usize / 2;
            }
        }
        let all = logs(&story.node);
        let stopped = all
            .keys()
            .filter(|it| node.machine.group(SHARD, **it).is_err())
            .count();
        assert!(all.len() > 1 && [0, all.len()].contains(&stopped));
        stops += usize::from(stopped > 0);
        assert_eq!(mend(&node, &whole, false), 0);
        try_apply(&node, Command::encode(0, 0, false, []));
        assert_eq!(logs(&node), all);
    }
    assert!(stops > 0);
}
