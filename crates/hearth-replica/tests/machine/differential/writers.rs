//! A group's members, who write random edits of every kind. Nothing is signed, since the rules check no signature.

use std::collections::BTreeMap;

use hearth_core::format::run::edit_id;
use hearth_core::page::Waivers;
use hearth_core::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Versions of the rules differ in which of these they take for the same, or for blank.
const NAMES: &str =
    "a|A|b|c|d|général|Général|ge\u{301}ne\u{301}ral|\u{200b}|ı|i|I|ß|ss|x y|x  y|Ａ";
const EMOJI: &str = "👍|❤|❤\u{fe0f}|a|A|👍🏽|\u{200b}";
const INVITE_KEY: PublicKey = PublicKey([7; 32]);
const UNCHECKED: Signature = Signature([1; 64]);

/// What a later edit may name an edit as.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Any,
    Profile,
    Channel,
    ChannelName,
    Role,
    RoleVersion,
    Post,
    PostVersion,
    Invite,
}

impl Kind {
    fn of(action: &Action) -> &'static [Self] {
        match action {
            Action::Found { .. } | Action::SetProfile { .. } => &[Self::Profile],
            Action::CreateChannel { .. } => &[Self::Channel, Self::ChannelName],
            Action::RenameChannel { .. } => &[Self::ChannelName],
            Action::CreateRole { .. } => &[Self::Role, Self::RoleVersion],
            Action::ChangeRole { .. } => &[Self::RoleVersion],
            Action::Post { .. } => &[Self::Post, Self::PostVersion],
            Action::Revise { .. } => &[Self::PostVersion],
            Action::CreateInvite { .. } => &[Self::Invite],
            _ => &[],
        }
    }
}

/// Each member has two devices in a row, of which the first holds the root key. The founder's come first.
struct Signer {
    did: Did,
    key: PublicKey,
    last: Option<EditId>,
}

pub(super) struct Writers {
    pub(super) rng: SmallRng,
    pub(super) rules: u16,
    pub(super) epoch: u32,
    pub(super) now_us: u64,
    /// The closings that the host has lost.
    pub(super) lost: Vec<NamedClosing>,
    group: Option<GroupId>,
    devices: Vec<Signer>,
    /// The edits that may be named, each with its device.
    known: BTreeMap<Kind, Vec<(EditId, usize)>>,
    written: Vec<(usize, EditId, Action)>,
}

impl Writers {
    /// Also gives the run that founds the group.
    pub(super) fn new(seed: u64, rules: u16) -> (Self, Blob) {
        let (mut rng, mut devices) = (SmallRng::seed_from_u64(seed), Vec::new());
        for _ in 0..rng.random_range(3..7) {
            let keys = [(); 2].map(|()| PublicKey(rng.random()));
            let (did, last) = (Did::of(&keys[0]), None);
            devices.extend(keys.map(|key| Signer { did, key, last }));
        }
        let mut this = Self {
            rng,
            rules,
            epoch: 1,
            now_us: 1_800_000_000_000_000,
            lost: Vec::new(),
            group: None,
            devices,
            known: BTreeMap::new(),
            written: Vec::new(),
        };
        let profile = Profile {
            name: "kiln".into(),
            about: String::new(),
            public: true,
            open: true,
        };
        let host = PublicKey([9; 32]);
        let (id, edit) = this.write(0, None, Action::Found { host, profile });
        let run = this.seal(0, vec![edit]);
        this.group = Some(id.founded_group());
        (this, run)
    }

    /// Mostly one new edit, and now and then several, or a copy of an earlier one.
    pub(super) fn run(&mut self) -> Blob {
        if self.rules >= 5 && self.written.len() > 3 && self.rng.random_ratio(1, 12) {
            let (device, first, action) = self.written[1..].choose(&mut self.rng).unwrap().clone();
            let copy = Edit {
                created_us: self.now_us,
                nonce: Nonce::of_copies(first),
                after: Some(first),
                action,
            };
            return self.seal(device, vec![Blob::of(&copy)]);
        }
        let (mut signer, mut edits) = (None, Vec::new());
        while edits.is_empty() || self.rng.random_ratio(1, 10) {
            let (device, action) = self.action();
            if action.least_rules() <= self.rules {
                let device = *signer.get_or_insert(device);
                let is_chained = action.class() != Class::Withdrawal && self.rng.random_ratio(1, 6);
                let after = self.devices[device].last.filter(|_| is_chained);
                edits.push(self.write(device, after, action).1);
            }
        }
        self.seal(signer.unwrap(), edits)
    }

    /// A long chain whose middle is abandoned, and whose last edit comes both before and after its first.
    pub(super) fn abandoned_chain(&mut self) -> Vec<Blob> {
        let mut chain = Vec::<(EditId, Blob)>::new();
        for place in 0..self.rng.random_range(16..40) {
            let (after, name) = (chain.last().map(|it| it.0), format!("link {place}"));
            chain.push(self.write(0, after, Action::SetName { name }));
        }
        let (first, last) = (vec![chain.remove(0).1], vec![chain.pop().unwrap().1]);
        if self.rng.random() {
            chain.reverse();
        }
        let (ids, middle): (Vec<_>, Vec<_>) = chain.into_iter().unzip();
        let abandon = |edit| {
            self.write(0, Some(Edit::KEEPING_ORDER), Action::Abandon { edit })
                .1
        };
        let abandonments = ids.into_iter().map(abandon).collect();
        let runs = [abandonments, middle, last.clone(), first, last];
        runs.map(|edits| self.seal(0, edits)).into()
    }

    /// The run that brings the proof of an entry without its edit.
    pub(super) fn prove(&mut self, entry: &Entry) -> Blob {
        let device = self.device_of(entry.author);
        let (_, edit) = self.write(device, None, Action::Prove { edit: entry.id });
        self.seal(device, vec![edit])
    }

    /// Keeps later edits from naming this one.
    pub(super) fn forget(&mut self, id: EditId) {
        self.known.retain(|_, all| {
            all.retain(|it| it.0 != id);
            !all.is_empty()
        });
    }

    fn write(&mut self, device: usize, after: Option<EditId>, action: Action) -> (EditId, Blob) {
        self.now_us += self.rng.random_range(1..300_000);
        let edit = Edit {
            created_us: self.now_us,
            nonce: Nonce(self.rng.random()),
            after,
            action,
        };
        let (bytes, signer) = (Blob::of(&edit), &mut self.devices[device]);
        let id = edit_id(self.group, &signer.did, &signer.key, self.now_us, &bytes);
        if edit.action.class() != Class::Withdrawal {
            signer.last = Some(id);
        }
        for &kind in Kind::of(&edit.action).iter().chain(&[Kind::Any]) {
            self.known.entry(kind).or_default().push((id, device));
        }
        self.written.push((device, id, edit.action));
        (id, bytes)
    }

    fn seal(&self, device: usize, edits: Vec<Blob>) -> Blob {
        Blob::of(&Run {
            v: FORMAT_VERSION,
            group: self.group,
            author: self.devices[device].did,
            key: self.devices[device].key,
            grant: (device % 2 == 1).then_some(UNCHECKED),
            edits,
            sig: UNCHECKED,
        })
    }

    fn device_of(&self, did: Did) -> usize {
        self.devices.iter().position(|it| it.did == did).unwrap()
    }

    /// Often one of the newest of its kind, and seldom one of the wrong kind.
    fn pick(&mut self, kind: Kind) -> (EditId, usize) {
        let all = self
            .known
            .get(&kind)
            .filter(|_| self.rng.random_ratio(39, 40));
        let all = all.unwrap_or(&self.known[&Kind::Any]);
        let first = all.len().saturating_sub(3) * self.rng.random_range(0..2);
        *all[first..].choose(&mut self.rng).unwrap()
    }

    fn id(&mut self, kind: Kind) -> EditId {
        self.pick(kind).0
    }

    fn word(&mut self, words: &str) -> String {
        let all = Vec::from_iter(words.split('|'));
        all.choose(&mut self.rng).unwrap().to_string()
    }

    fn spec(&mut self) -> RoleSpec {
        let permissions = Permission::ALL.into_iter();
        RoleSpec {
            permissions: permissions
                .filter(|_| self.rng.random_ratio(2, 3))
                .collect(),
            name: self.word(NAMES),
            rank: self.rng.random_range(1..4),
        }
    }

    fn action(&mut self) -> (usize, Action) {
        let anyone = self.rng.random_range(0..self.devices.len());
        let boss = match self.rng.random_ratio(2, 3) {
            true => anyone % 2,
            false => anyone,
        };
        if !self.known.contains_key(&Kind::Channel) {
            let name = self.word(NAMES);
            return (boss, Action::CreateChannel { name });
        }
        match self.rng.random_range(0..12) {
            0 | 1 if !self.lost.is_empty() => self.about_the_seal(boss),
            0..5 => (boss, self.managing()),
            5 | 6 => (boss, self.moderating()),
            _ => self.taking_part(anyone),
        }
    }

    fn taking_part(&mut self, device: usize) -> (usize, Action) {
        let ((post, poster), on) = (self.pick(Kind::Post), self.rng.random_ratio(3, 5));
        let content = Content::of(&self.rng.random::<[u8; 8]>());
        let action = match self.rng.random_range(0..30) {
            0..5 => Action::Join { invitation: None },
            5..8 => {
                let (invite, key, sig) = (self.id(Kind::Invite), INVITE_KEY, UNCHECKED);
                let invitation = Some(Box::new(Invitation { invite, key, sig }));
                Action::Join { invitation }
            }
            8 => Action::RequestJoin {},
            9 => Action::Leave {},
            10 => Action::SetName {
                name: self.word(NAMES),
            },
            11..15 => Action::React {
                post,
                emoji: self.word(EMOJI),
                on,
            },
            15 | 16 => {
                let replaces = if on { post } else { self.id(Kind::PostVersion) };
                return (
                    poster,
                    Action::Revise {
                        post,
                        replaces,
                        content,
                    },
                );
            }
            17 | 18 => return (if on { poster } else { device }, Action::Retract { post }),
            19 => {
                let (edit, author) = self.pick(Kind::Any);
                return (author, Action::Abandon { edit });
            }
            20 if self.rng.random_ratio(1, 8) => {
                let (key, sig) = (self.devices[device | 1].key, Some(Box::new(UNCHECKED)));
                Action::RevokeKey { key, sig }
            }
            _ => Action::Post {
                channel: self.id(Kind::Channel),
                content,
                parent: self.rng.random_ratio(1, 5).then_some(post),
            },
        };
        (device, action)
    }

    fn moderating(&mut self) -> Action {
        let member = self.devices.choose(&mut self.rng).unwrap().did;
        let (post, on) = (self.id(Kind::Post), self.rng.random_ratio(3, 5));
        match self.rng.random_range(0..10) {
            0 => Action::Approve { member, on },
            1 | 2 => Action::Hide { post, on },
            3 => Action::Remove { member },
            4 | 5 => Action::Ban { member, on: !on },
            6 => Action::BanAndHide { member },
            7 => Action::ClearReaction {
                post,
                emoji: self.word(EMOJI),
            },
            _ => {
                let (until, lasts) = self.end();
                Action::Timeout {
                    member,
                    until,
                    lasts,
                    saw: self.saw(|_| SeenTimeout::Until(0)),
                }
            }
        }
    }

    fn managing(&mut self) -> Action {
        let member = self.devices.choose(&mut self.rng).unwrap().did;
        let [channel, role, post] = [Kind::Channel, Kind::Role, Kind::Post].map(|it| self.id(it));
        let (name, on) = (self.word(NAMES), self.rng.random_ratio(3, 5));
        let below = on.then(|| self.id(Kind::Post));
        match self.rng.random_range(0..21) {
            0 => self.set_profile(),
            1 if !on => Action::HandOver { member },
            2 => self.set_door(!on),
            3..6 => {
                let (key, uses) = (INVITE_KEY, self.rng.random_range(1..4));
                let (expires, lasts) = self.end();
                Action::CreateInvite {
                    key,
                    uses,
                    expires,
                    lasts,
                }
            }
            6 => Action::RevokeInvite {
                invite: self.id(Kind::Invite),
            },
            7 | 8 => Action::CreateChannel { name },
            9 => Action::RenameChannel {
                channel,
                replaces: self.id(Kind::ChannelName),
                name,
            },
            10 if !on => Action::CloseChannel { channel },
            10 | 11 => Action::LimitChannel {
                channel,
                read_only: Some(!on),
                slow: self.maybe(9),
                saw: self.saw(|rng| ChannelLimits {
                    read_only: rng.random(),
                    slow: 0,
                }),
            },
            12 => Action::CreateRole { spec: self.spec() },
            13 => Action::ChangeRole {
                role,
                replaces: self.id(Kind::RoleVersion),
                spec: self.spec(),
            },
            14 | 15 => Action::Pin {
                list: name,
                post,
                below,
            },
            16 => Action::MovePin {
                list: name,
                post,
                below,
            },
            17 => Action::Unpin { list: name, post },
            _ => Action::AssignRole { role, member, on },
        }
    }

    /// A step in the seal, or an edit that meets or undoes a lost closing.
    fn about_the_seal(&mut self, device: usize) -> (usize, Action) {
        let (lost, epoch) = (*self.lost.choose(&mut self.rng).unwrap(), self.epoch);
        let on: bool = self.rng.random();
        let action = match (self.rng.random_range(0..10), lost.closes) {
            (0, _) => {
                let closings = Closings {
                    v: FORMAT_VERSION,
                    group: self.group.unwrap(),
                    epoch: epoch - 1,
                    closings: vec![lost],
                };
                let closings = Box::new(Signed::new(&closings, &SecretKey::from_seed(&[1; 32])));
                Action::Recall { closings }
            }
            (1 | 2, closes) => Action::Claim {
                epoch,
                edit: lost.id,
                closes: Box::new(closes),
            },
            (3 | 4, _) => {
                let devices = Vec::from_iter(on.then_some(self.devices[device ^ 1].key));
                Action::Report { epoch, devices }
            }
            (5, _) if on => {
                let members = self.devices.iter().step_by(2).map(|it| it.did).collect();
                let waive = Box::new(Waivers {
                    devices: None,
                    members,
                    closings: Vec::new(),
                });
                Action::EndSeal {
                    epoch,
                    waive,
                    by: None,
                }
            }
            (6, Closes::Standing { did, .. }) => return (self.device_of(did), Action::Leave {}),
            (7, Closes::Standing { did, .. }) => Action::Remove { member: did },
            (_, Closes::Standing { did, .. }) => Action::Ban { member: did, on },
            (_, Closes::Door {}) => self.set_door(on),
            (_, Closes::Invite { invite }) => Action::RevokeInvite { invite },
            _ => self.set_profile(),
        };
        (device, action)
    }

    fn set_profile(&mut self) -> Action {
        let profile = Profile {
            name: self.word(NAMES),
            about: String::new(),
            public: self.rng.random(),
            open: self.rng.random_ratio(3, 5),
        };
        let replaces = self.id(Kind::Profile);
        Action::SetProfile {
            replaces,
            profile,
            saw: self.saw(some_entrance),
            shuts: false,
        }
    }

    fn set_door(&mut self, approval: bool) -> Action {
        Action::SetDoor {
            approval: Some(approval),
            joins_per_minute: self.maybe(3),
            saw: self.saw(some_entrance),
        }
    }

    /// Half of the changes say what their authors saw, if the rules know of that.
    fn saw<T>(&mut self, guess: impl FnOnce(&mut SmallRng) -> T) -> Option<T> {
        (self.rules >= 6 && self.rng.random()).then(|| guess(&mut self.rng))
    }

    fn maybe(&mut self, below: u16) -> Option<u16> {
        let value = self.rng.random_range(0..below);
        self.rng.random::<bool>().then_some(value)
    }

    /// A time or a length, for something that ends soon.
    fn end(&mut self) -> (u64, Option<u64>) {
        match self.rng.random() {
            true => (0, Some(9000)),
            false => (self.now_us / 1000 + self.rng.random_range(0..20_000), None),
        }
    }
}

fn some_entrance(rng: &mut SmallRng) -> Entrance {
    Entrance {
        public: rng.random(),
        open: true,
        approval: rng.random(),
        joins_per_minute: 0,
    }
}
