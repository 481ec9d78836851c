//! Random edits of every kind, sent late, twice and out of order, through the product's rules and
//! the model. `HEARTH_SEEDS=5000` runs more seeds than usual.

use std::collections::BTreeSet;
use std::mem::discriminant;

use hearth_core::{
    ChannelLimits, Content, Effect, Entrance, Invitation, Permission, Reason, RoleSpec, SeenTimeout,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;

const PEOPLE: u8 = 6;
const STEPS: usize = 400;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Profile,
    Invite,
    Channel,
    Role,
    Post,
    Other,
}

/// An edit that has been written, whether or not it has been sent.
struct Written {
    device: usize,
    draft: Draft,
    kind: Kind,
    /// The object of which it is a version; its own id if it is the first.
    object: EditId,
    verdict: Option<Verdict>,
}

struct Crowd {
    rng: Xoshiro256PlusPlus,
    world: World,
    /// Each person's root key, then two devices of theirs.
    devices: Vec<Device>,
    written: Vec<Written>,
    bodies: Vec<Vec<u8>>,
}

impl Crowd {
    fn new(seed: u64) -> Self {
        let devices: Vec<_> = (0..PEOPLE)
            .flat_map(|person| {
                let granted = |device| Device::granted(&key(person), key(device + person));
                [member(person), granted(50), granted(100)]
            })
            .collect();
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            world: World::new(&devices[0]),
            devices,
            written: Vec::new(),
            bodies: (0..4).map(|byte| vec![byte]).collect(),
        }
    }

    /// Usually a recent object of this kind that was not rejected, and now and then any edit.
    fn object(&mut self, kind: Kind, owner: Option<usize>) -> EditId {
        let (wild, fussy) = (self.rng.random_bool(0.03), self.rng.random_bool(0.9));
        let fits = |edit: &&Written| {
            let likely = !matches!(edit.verdict, Some(Verdict::Rejected(_)))
                && owner.is_none_or(|device| edit.device / 3 == device / 3);
            wild || edit.kind == kind && edit.object == edit.draft.id && (likely || !fussy)
        };
        let recent: Vec<_> = self.written.iter().rev().filter(fits).take(4).collect();
        let chosen = recent.choose(&mut self.rng);
        chosen.map_or(self.world.founding, |edit| edit.draft.id)
    }

    /// Usually the newest version of `object`.
    fn version(&mut self, object: EditId) -> EditId {
        let wild = self.rng.random_bool(0.03);
        let fits = |edit: &&Written| {
            wild || edit.object == object && !matches!(edit.verdict, Some(Verdict::Rejected(_)))
        };
        let back = *[0, 0, 0, 0, 1, 2].choose(&mut self.rng).unwrap();
        let chosen = self.written.iter().rev().filter(fits).nth(back);
        chosen.map_or(object, |edit| edit.draft.id)
    }

    fn word(&mut self, choices: u32) -> String {
        let letter = ["w", "w", "W", "ｗ"].choose(&mut self.rng).unwrap();
        format!("{letter}{}", self.rng.random_range(0..choices))
    }

    fn spec(&mut self) -> RoleSpec {
        let all = Permission::ALL.into_iter();
        RoleSpec {
            name: self.word(12),
            rank: self.rng.random_range(1..5),
            permissions: all.filter(|_| self.rng.random_bool(0.75)).collect(),
        }
    }

    fn action(&mut self, device: usize) -> (Action, Kind, Option<EditId>) {
        let author = self.devices[device].author;
        let member = self.devices.choose(&mut self.rng).unwrap().author;
        let (on, maybe) = (self.rng.random_bool(0.65), self.rng.random_bool(0.3));
        let soon_ms = self.world.now_us as u64 / 1000 + self.rng.random_range(0..60);
        let content = Content::of(self.bodies.choose(&mut self.rng).unwrap());
        let channel = self.object(Kind::Channel, None);
        let (role, invite) = (
            self.object(Kind::Role, None),
            self.object(Kind::Invite, None),
        );
        let (post, own) = (
            self.object(Kind::Post, None),
            self.object(Kind::Post, Some(device)),
        );
        let below = Some(self.object(Kind::Post, None)).filter(|_| maybe);
        let (name, list) = (self.word(8), self.word(2));
        let founding = self.world.founding;
        let says = device.is_multiple_of(2);
        let entrance = says.then_some(Entrance {
            public: true,
            open: true,
            approval: !on,
            joins_per_minute: 0,
        });
        let other = |action| (action, Kind::Other, None);
        match self.rng.random_range(0..117) {
            0..2 => {
                let (replaces, profile) = (self.version(founding), profile(on));
                (
                    Action::SetProfile {
                        replaces,
                        profile,
                        saw: entrance,
                        shuts: false,
                    },
                    Kind::Profile,
                    Some(founding),
                )
            }
            2 => other(Action::HandOver { member }),
            3..14 => {
                let secret = key(200 + u8::from(self.rng.random_bool(0.1)));
                let invitation = Invitation::new(invite, &secret, self.world.group, &author);
                let invitation = maybe.then(|| invitation.into());
                other(Action::Join { invitation })
            }
            14..16 => other(Action::Leave {}),
            16..19 => {
                let (key, uses, expires) = (key(200).public(), 1 + u32::from(on), soon_ms + 30);
                (
                    Action::CreateInvite {
                        key,
                        uses,
                        expires,
                        lasts: maybe.then_some(200),
                    },
                    Kind::Invite,
                    None,
                )
            }
            19 => other(Action::RevokeInvite { invite }),
            20..24 => (Action::CreateChannel { name }, Kind::Channel, None),
            24..27 => {
                let replaces = self.version(channel);
                let action = Action::RenameChannel {
                    channel,
                    replaces,
                    name,
                };
                (action, Kind::Channel, Some(channel))
            }
            27 => other(Action::CloseChannel { channel }),
            28..31 => (Action::CreateRole { spec: self.spec() }, Kind::Role, None),
            31..34 => {
                let (replaces, spec) = (self.version(role), self.spec());
                (
                    Action::ChangeRole {
                        role,
                        replaces,
                        spec,
                    },
                    Kind::Role,
                    Some(role),
                )
            }
            34..41 => other(Action::AssignRole { role, member, on }),
            41..46 => other(Action::Pin { list, post, below }),
            46..49 => other(Action::MovePin { list, post, below }),
            49..52 => other(Action::Unpin { list, post }),
            52..56 => other(Action::Hide { post, on }),
            56 => other(Action::Remove { member }),
            57..60 => other(Action::Ban { member, on: maybe }),
            60..62 => other(Action::Timeout {
                member,
                until: soon_ms.saturating_sub(10),
                lasts: maybe.then_some(30),
                saw: says.then_some(SeenTimeout::Until(0)),
            }),
            62..76 => (
                Action::Post {
                    channel,
                    content,
                    parent: below,
                },
                Kind::Post,
                None,
            ),
            76..83 => {
                let replaces = self.version(own);
                (
                    Action::Revise {
                        post: own,
                        replaces,
                        content,
                    },
                    Kind::Post,
                    Some(own),
                )
            }
            83..92 => other(Action::React {
                post,
                emoji: list,
                on,
            }),
            92..97 => other(Action::Retract { post: own }),
            97 if device.is_multiple_of(3) => {
                let key = self.devices[device + 2].key.public();
                other(Action::RevokeKey { key, sig: None })
            }
            100..102 => other(Action::SetDoor {
                approval: Some(on),
                joins_per_minute: maybe.then(|| self.rng.random_range(0..3)),
                saw: entrance,
            }),
            102..107 => other(Action::RequestJoin {}),
            107..110 => other(Action::Approve { member, on }),
            110..112 => other(Action::LimitChannel {
                channel,
                read_only: Some(maybe),
                slow: on.then(|| self.rng.random_range(0..2)),
                saw: says.then_some(ChannelLimits {
                    read_only: !maybe,
                    slow: 0,
                }),
            }),
            112 => other(Action::BanAndHide { member }),
            114..117 => other(Action::ClearReaction { post, emoji: list }),
            113 => other(Action::SetName { name: list }),
            _ => other(Action::Abandon { edit: own }),
        }
    }

    /// Someone writes an edit, with a clock that may be far out. Most are sent at once.
    fn write_any(&mut self) {
        let device = match self.rng.random_bool(0.3) {
            true => self.rng.random_range(0..3),
            false => self.rng.random_range(0..self.devices.len()),
        };
        let (action, kind, object) = self.action(device);
        let row = self.write(device, action, kind, object);
        if self.rng.random_bool(0.8) {
            self.send(&[row]);
        }
    }

    fn write(
        &mut self,
        device: usize,
        action: Action,
        kind: Kind,
        object: Option<EditId>,
    ) -> usize {
        let mut earlier = self
            .written
            .iter()
            .rev()
            .filter(|edit| edit.device == device);
        let after = earlier.next().filter(|_| self.rng.random_bool(0.3));
        let created_us = match self.rng.random_bool(0.2) {
            true => self.rng.random_range(0..1 << 50),
            false => self.world.now_us as u64,
        };
        let after = after.map(|edit| edit.draft.id);
        let draft = (self.world).draft(&self.devices[device], action, after, created_us);
        self.written.push(Written {
            device,
            kind,
            object: object.unwrap_or(draft.id),
            draft,
            verdict: None,
        });
        self.written.len() - 1
    }

    /// Sends these edits of one device as a run.
    fn send(&mut self, rows: &[usize]) {
        let device = &self.devices[self.written[rows[0]].device];
        let drafts: Vec<_> = rows.iter().map(|&row| &self.written[row].draft).collect();
        for (&row, verdict) in rows.iter().zip(self.world.submit(device, &drafts)) {
            let known = &mut self.written[row].verdict;
            assert!(
                verdict.is_some() || known.is_none(),
                "a verdict was forgotten"
            );
            *known = verdict;
        }
    }

    /// One device sends its backlog in any order, with some edits that have verdicts already.
    fn reconnect(&mut self) {
        let device = self.rng.random_range(0..self.devices.len());
        let mut rows: Vec<_> = (0..self.written.len())
            .filter(|&row| self.written[row].device == device)
            .filter(|&row| self.written[row].verdict.is_none() || self.rng.random_bool(0.1))
            .collect();
        rows.shuffle(&mut self.rng);
        if !rows.is_empty() {
            self.send(&rows);
        }
    }

    fn look(&mut self) {
        let entries = self.world.ledger.entries.iter().rev();
        let places = entries.filter_map(|entry| match entry.effect {
            Effect::Post(posted) => Some(posted.at),
            _ => None,
        });
        let places: Vec<_> = places.take(6).collect();
        let posts = places
            .iter()
            .map(|&at| self.world.shown(at, &self.bodies))
            .collect();
        let record = Record::viewed(self.world.group, self.world.view(posts));
        self.world.records.push(record);
    }

    /// Everyone joins, and half of them moderate, so that edits get past the first checks.
    fn settle_in(&mut self) {
        let spec = RoleSpec {
            name: "moderator".into(),
            rank: 3,
            permissions: Permission::ALL.into(),
        };
        let now = |crowd: &mut Self, device, action, kind| {
            let row = crowd.write(device, action, kind, None);
            crowd.send(&[row]);
            crowd.written[row].draft.id
        };
        now(
            self,
            0,
            Action::CreateChannel {
                name: "general".into(),
            },
            Kind::Channel,
        );
        let role = now(self, 0, Action::CreateRole { spec }, Kind::Role);
        for device in (3..self.devices.len()).step_by(3) {
            now(self, device, Action::Join { invitation: None }, Kind::Other);
            let (member, on) = (self.devices[device].author, device % 2 == 1);
            now(
                self,
                0,
                Action::AssignRole { role, member, on },
                Kind::Other,
            );
        }
    }

    fn run(&mut self) {
        self.settle_in();
        for _ in 0..STEPS {
            self.write_any();
            if self.rng.random_bool(0.9) {
                self.reconnect();
            }
            if self.rng.random_bool(0.1) {
                self.look();
            }
        }
        // An edit names only older ones, so in order of writing none waits for more than its turn.
        for row in 0..self.written.len() {
            self.send(&[row]);
            if self.written[row].verdict.is_none() {
                self.world.now_us += 60_000_000;
                self.send(&[row]);
            }
            assert!(
                self.written[row].verdict.is_some(),
                "an edit waits for ever"
            );
        }
    }
}

#[test]
fn the_rules_and_the_model_agree_on_random_edits() {
    let seeds = std::env::var("HEARTH_SEEDS").map_or(100, |count| count.parse().unwrap());
    let mut reasons = BTreeSet::new();
    let mut effects = std::collections::HashSet::new();
    for seed in 0..seeds {
        let mut crowd = Crowd::new(seed);
        crowd.run();
        let world = &crowd.world;
        let report = world.check(&world.logs(), &Conditions::default());
        assert!(report.holds(), "seed {seed}: {report}");
        effects.extend(world.ledger.entries.iter().map(|e| discriminant(&e.effect)));
        reasons.extend(crowd.written.iter().filter_map(|edit| match edit.verdict {
            Some(Verdict::Rejected(rejection)) => Some(rejection.reason),
            _ => None,
        }));
    }
    let unseen: Vec<_> = Reason::ALL
        .iter()
        .filter(|r| !reasons.contains(r))
        .collect();
    assert_eq!(unseen, [&Reason::LimitReached], "the edits are too tame");
    assert_eq!(effects.len(), 23, "some effect never came up");
}
