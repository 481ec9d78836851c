//! What a private log takes from its group: its readers in steps of bounded size, its guards and its closings.

mod arrears;
mod guards;
mod losses;

use hearth_core::page::{Core, Member};
use hearth_core::rules::RULES_VERSION;
use hearth_core::{
    Action, Answer, Blob, Content, Device, Edit, EditId, GroupId, Nonce, PageKey, Permission,
    Profile, Reason, RoleSpec, SecretKey, Standing, Within,
};
use hearth_replica::machine::{Applied, Budget, Command, GroupReader};

use crate::node::{Node, SHARD};

/// The device of this number of a person's. Person 0 owns the group, and device 0 is the root key.
fn device(person: u16, number: u8) -> Device {
    let key = |number| {
        let mut seed = [number; 32];
        seed[..2].copy_from_slice(&person.to_le_bytes());
        SecretKey::from_seed(&seed)
    };
    match number {
        0 => Device::root(key(0)),
        _ => Device::granted(&key(0), key(number)),
    }
}

fn owner() -> Device {
    device(0, 0)
}

fn host() -> SecretKey {
    SecretKey::from_seed(&[0xff; 32])
}

fn assign(role: EditId, to: &Device, on: bool) -> Action {
    let member = to.author;
    Action::AssignRole { role, member, on }
}

fn post(channel: EditId) -> Action {
    Action::Post {
        channel,
        content: Content::of(b"text"),
        parent: None,
    }
}

fn reason(answer: Answer) -> Option<Reason> {
    match answer {
        Answer::Saved(_) => None,
        Answer::Rejected(it) => Some(it.reason),
        Answer::Retry(it) => panic!("{it:?}"),
    }
}

/// A public group on one node.
struct Scene {
    node: Node,
    group: GroupId,
    rules: u16,
    epoch: u32,
    now_us: u64,
    /// The most entries that one command has made.
    most_entries: usize,
}

impl Scene {
    fn new() -> Self {
        Self::under(RULES_VERSION)
    }

    fn under(rules: u16) -> Self {
        let mut it = Self {
            node: Node::new(Budget::default()),
            group: GroupId([0; 20]),
            rules,
            epoch: 1,
            now_us: 1_800_000_000_000_000,
            most_entries: 0,
        };
        let profile = Profile {
            name: "Makers".into(),
            about: String::new(),
            public: true,
            open: true,
        };
        let host = host().public();
        let (ids, run) = it.write(&owner(), None, [Action::Found { host, profile }]);
        it.group = ids[0].founded_group();
        it.apply(&[run]);
        it
    }

    fn write(
        &mut self,
        by: &Device,
        log: Option<GroupId>,
        actions: impl IntoIterator<Item = Action>,
    ) -> (Vec<EditId>, Blob) {
        let drafts = Vec::from_iter(actions.into_iter().map(|action| {
            self.now_us += 1000;
            let edit = Edit {
                created_us: self.now_us,
                nonce: Nonce([0; 8]),
                after: None,
                action,
            };
            by.draft(log, &edit).unwrap()
        }));
        let ids = drafts.iter().map(|it| it.id).collect();
        (ids, by.seal(log, drafts.iter()))
    }

    fn apply(&mut self, runs: &[Blob]) -> Applied {
        self.now_us += 1000;
        let (runs, now_ms) = (runs.iter().map(|it| &it[..]), self.now_us / 1000);
        let command = Command::encode_in((self.epoch, self.epoch), now_ms, 100, true, runs);
        let command = [&self.rules.to_le_bytes(), &command[2..]].concat().into();
        let applied = self.node.apply(2 * self.node.applied as u64 + 1, command);
        self.node.applied += 1;
        let entries = applied.groups.iter().map(|it| it.1.entries().len());
        self.most_entries = self.most_entries.max(entries.sum());
        applied
    }

    fn send(&mut self, run: &Blob) -> Answer {
        self.apply(std::slice::from_ref(run)).answers[0][0]
    }

    fn attempt(&mut self, by: &Device, log: GroupId, action: Action) -> (EditId, Answer) {
        let (ids, run) = self.write(by, Some(log), [action]);
        (ids[0], self.send(&run))
    }

    /// Saves edits in the group, in one run.
    fn save(&mut self, by: &Device, actions: impl IntoIterator<Item = Action>) -> Vec<EditId> {
        let (ids, run) = self.write(by, Some(self.group), actions);
        let answers = self.apply(&[run]).answers.remove(0);
        assert!(
            answers.iter().all(|it| reason(*it).is_none()),
            "{answers:?}"
        );
        ids
    }

    fn role(&mut self, name: &str, rank: u8, permissions: &[Permission]) -> EditId {
        let spec = RoleSpec {
            name: name.into(),
            rank: rank.into(),
            permissions: permissions.into(),
        };
        self.save(&owner(), [Action::CreateRole { spec }])[0]
    }

    /// The change that gives a role these permissions.
    fn empower(&self, role: EditId, permissions: &[Permission]) -> Action {
        let old = self.core(self.group).role(&role).unwrap().1.clone();
        let permissions = permissions.into();
        Action::ChangeRole {
            role,
            replaces: old.version.id,
            spec: RoleSpec {
                permissions,
                ..old.spec
            },
        }
    }

    /// Has these people join, and gives them `roles`.
    fn admit(&mut self, people: std::ops::Range<u16>, roles: &[EditId]) -> Vec<Device> {
        let (people, group) = (Vec::from_iter(people.map(|it| device(it, 0))), self.group);
        for some in people.chunks(256) {
            let join = |by| (self.write(by, Some(group), [Action::Join { invitation: None }])).1;
            let runs = Vec::from_iter(some.iter().map(join));
            self.apply(&runs);
            for &role in roles {
                self.save(&owner(), some.iter().map(|it| assign(role, it, true)));
            }
        }
        people
    }

    /// Makes private channels for a role, in one run.
    fn channels(&mut self, role: EditId, count: usize) -> Vec<Within> {
        let (group, first) = (self.group, self.core(self.group).channels.len());
        let create = |number| Action::CreatePrivateChannel {
            name: format!("room {number}"),
            role,
        };
        let ids = self.save(&owner(), (first..first + count).map(create));
        Vec::from_iter(ids.into_iter().map(|channel| Within { group, channel }))
    }

    fn post(&mut self, by: &Device, to: Within) -> Answer {
        self.attempt(by, to.log(), post(to.channel)).1
    }

    fn reader(&self, log: GroupId) -> GroupReader {
        self.node.machine.group(SHARD, log).unwrap()
    }

    fn core(&self, log: GroupId) -> Core {
        let (_, pages) = self.reader(log).pages(&[PageKey::Core]).unwrap();
        pages[0].core().unwrap().clone()
    }

    /// Someone's row in a private log, if they are active there.
    fn row(&self, within: Within, of: &Device) -> Option<Member> {
        let reader = self.reader(within.log());
        let number = reader.member(&of.author).unwrap()?;
        let (_, pages) = reader.pages(&[PageKey::member(number)]).unwrap();
        (pages[0].member(number).cloned()).filter(|it| it.standing == Standing::Active)
    }
}
