//! One small group with every kind of page, to take sound inputs from.

use std::sync::LazyLock;

use hearth_core::log::frame::Outgoing;
use hearth_core::rules::{MemoryLedger, Terms, admit};
use hearth_core::*;

pub struct Sample {
    pub host: SecretKey,
    pub group: GroupId,
    pub owner: Device,
    pub runs: Vec<Blob>,
    pub ledger: MemoryLedger,
}

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let key = |seed| SecretKey::from_seed(&[seed; 32]);
    let (host, owner, guest) = (
        key(1),
        Device::granted(&key(2), key(3)),
        Device::root(key(4)),
    );
    let (mut ledger, mut runs) = (MemoryLedger::default(), Vec::new());
    let mut save = |device: &Device, group, action| {
        let edit = Edit {
            created_us: runs.len() as u64,
            nonce: Nonce([0; 8]),
            after: None,
            action,
        };
        let draft = device.draft(group, &edit).unwrap();
        runs.push(device.seal(group, [&draft].into_iter()));
        let Ok(answers) = admit(
            &mut ledger,
            &Run::open(runs.last().unwrap()).unwrap(),
            Terms::at(1),
        );
        assert!(matches!(answers[..], [Answer::Saved(_)]), "{answers:?}");
        draft.id
    };
    let profile = Profile {
        name: "g".into(),
        about: String::new(),
        public: true,
        open: true,
    };
    let group = save(
        &owner,
        None,
        Action::Found {
            host: host.public(),
            profile,
        },
    )
    .founded_group();
    save(&guest, Some(group), Action::Join { invitation: None });
    let mut save = |action| save(&owner, Some(group), action);
    let (member, content) = (guest.author, Content::of(b"body"));
    let channel = save(Action::CreateChannel { name: "c".into() });
    let spec = RoleSpec {
        name: "r".into(),
        rank: 1,
        permissions: Permission::ALL.into(),
    };
    let role = save(Action::CreateRole { spec });
    let invite = save(Action::CreateInvite {
        key: host.public(),
        uses: 2,
        expires: 9,
        lasts: None,
    });
    let post = save(Action::Post {
        channel,
        content,
        parent: None,
    });
    for action in [
        Action::Post {
            channel,
            content,
            parent: Some(post),
        },
        Action::Revise {
            post,
            replaces: post,
            content,
        },
        Action::React {
            post,
            emoji: "+".into(),
            on: true,
        },
        Action::Pin {
            list: "l".into(),
            post,
            below: None,
        },
        Action::MovePin {
            list: "l".into(),
            post,
            below: Some(post),
        },
        Action::Unpin {
            list: "l".into(),
            post,
        },
        Action::Hide { post, on: true },
        Action::Retract { post },
        Action::RevokeInvite { invite },
        Action::AssignRole {
            role,
            member,
            on: true,
        },
        Action::Timeout {
            member,
            until: 9,
            lasts: Some(9),
            saw: Some(hearth_core::SeenTimeout::Until(0)),
        },
        Action::Ban { member, on: true },
        Action::RenameChannel {
            channel,
            replaces: channel,
            name: "d".into(),
        },
        Action::Abandon {
            edit: EditId([1; 28]),
        },
    ] {
        save(action);
    }
    Sample {
        host,
        group,
        owner,
        runs,
        ledger,
    }
});

impl Sample {
    pub fn entries(&self) -> Vec<Vec<u8>> {
        self.ledger.entries.iter().map(cbor::encode).collect()
    }

    pub fn frame(&self) -> Frame {
        let encoded = self.entries();
        let outgoing = self
            .ledger
            .entries
            .iter()
            .zip(&encoded)
            .map(|(entry, bytes)| Outgoing {
                seq: entry.seq,
                section: entry.section(),
                bytes,
                body: entry.content().map(|_| &b"body"[..]),
            });
        Frame::seal(self.group, 1, outgoing, &self.host).unwrap()
    }
}
