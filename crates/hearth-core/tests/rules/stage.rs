//! A group with an owner, a moderator, two members and a channel.

use hearth_core::page::{Core, Mark};
use hearth_core::rules::{Decided, Ledger, Made, MemoryLedger, RULES_VERSION, Terms, admit};
use hearth_core::*;

/// An edit that is written, and may not have been sent.
#[derive(Clone)]
pub(crate) struct Written {
    pub(crate) id: EditId,
    pub(crate) run: Blob,
}

#[derive(Clone)]
pub(crate) struct Stage {
    pub(crate) ledger: MemoryLedger,
    pub(crate) now_ms: u64,
    pub(crate) rules: u16,
    pub(crate) group: Option<GroupId>,
    pub(crate) general: EditId,
    pub(crate) moderators: EditId,
    written: u64,
}

pub(crate) fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(&Hash::of(&[name.as_bytes()]).0)
}

/// The device of `name`; for "NAME/root", their root key; and for "NAME/OTHER", another device.
pub(crate) fn device(name: &str) -> Device {
    match name.split_once('/') {
        Some((member, "root")) => Device::root(key(member)),
        Some((member, _)) => Device::granted(&key(member), key(name)),
        None => Device::granted(&key(name), key(&format!("{name}/first"))),
    }
}

pub(crate) fn did(name: &str) -> Did {
    device(name).author
}

pub(crate) fn rejected(reason: Reason, cause: impl Into<Option<Seq>>) -> Answer {
    Answer::Rejected(Rejection {
        reason,
        cause: cause.into(),
    })
}

pub(crate) fn profile(open: bool) -> Profile {
    Profile {
        name: "Makers".into(),
        about: String::new(),
        public: true,
        open,
    }
}

pub(crate) fn role(name: &str, rank: u16, permissions: &[Permission]) -> RoleSpec {
    RoleSpec {
        name: name.into(),
        rank,
        permissions: permissions.into(),
    }
}

pub(crate) fn revise(post: EditId, replaces: EditId) -> Action {
    Action::Revise {
        post,
        replaces,
        content: Content::of(b"revised"),
    }
}

pub(crate) fn react(post: EditId, on: bool) -> Action {
    Action::React {
        post,
        emoji: "👍".into(),
        on,
    }
}

pub(crate) fn pin(post: EditId, below: Option<EditId>) -> Action {
    Action::Pin {
        list: "best".into(),
        post,
        below,
    }
}

pub(crate) fn unpin(post: EditId) -> Action {
    Action::Unpin {
        list: "best".into(),
        post,
    }
}

pub(crate) const JOIN: Action = Action::Join { invitation: None };

impl Stage {
    /// "owner" founds the group; "mod", "ann" and "bob" join, and "mod" holds every permission.
    pub(crate) fn new() -> Self {
        Self::under(RULES_VERSION)
    }

    /// The same, under some version of the rules.
    pub(crate) fn under(rules: u16) -> Self {
        let unset = EditId([0; 28]);
        let mut stage = Self {
            ledger: MemoryLedger::default(),
            now_ms: 1000,
            rules,
            group: None,
            general: unset,
            moderators: unset,
            written: 0,
        };
        let found = stage.save(
            "owner",
            Action::Found {
                host: key("host").public(),
                profile: profile(true),
            },
        );
        stage.group = Some(found.founded_group());
        stage.general = stage.save(
            "owner",
            Action::CreateChannel {
                name: "general".into(),
            },
        );
        stage.moderators = stage.save(
            "owner",
            Action::CreateRole {
                spec: role("moderators", 10, &Permission::ALL),
            },
        );
        for name in ["mod", "ann", "bob"] {
            stage.save(name, JOIN);
        }
        stage.save(
            "owner",
            Action::AssignRole {
                role: stage.moderators,
                member: did("mod"),
                on: true,
            },
        );
        stage
    }

    pub(crate) fn write_at(
        &mut self,
        name: &str,
        created_us: u64,
        after: Option<EditId>,
        action: Action,
    ) -> Written {
        self.written += 1;
        let device = device(name);
        let edit = Edit {
            created_us,
            nonce: Nonce(self.written.to_be_bytes()),
            after,
            action,
        };
        let draft = device.draft(self.group, &edit).unwrap();
        Written {
            id: draft.id,
            run: device.seal(self.group, [&draft].into_iter()),
        }
    }

    pub(crate) fn write(&mut self, name: &str, action: Action) -> Written {
        self.write_at(name, self.written, None, action)
    }

    pub(crate) fn send(&mut self, written: &Written) -> Answer {
        let run = Run::open_admitted(&written.run).unwrap();
        run.verify().unwrap();
        let Ok(answers) = admit(
            &mut self.ledger,
            &run,
            Terms {
                rules: self.rules,
                now_ms: self.now_ms,
            },
        );
        answers[0]
    }

    /// Writes an edit and sends it.
    pub(crate) fn ask(&mut self, name: &str, action: Action) -> Answer {
        let written = self.write(name, action);
        self.send(&written)
    }

    /// Sends an edit, which must get the next number.
    #[track_caller]
    pub(crate) fn admit(&mut self, written: &Written) -> EditId {
        let next = self.head() + 1;
        assert_eq!(self.send(written), Answer::Saved(next));
        written.id
    }

    /// Writes an edit and sends it; it must get the next number.
    #[track_caller]
    pub(crate) fn save(&mut self, name: &str, action: Action) -> EditId {
        let written = self.write(name, action);
        self.admit(&written)
    }

    /// Writes an edit and sends it; it must be rejected, and change nothing that a reader sees.
    #[track_caller]
    pub(crate) fn reject(
        &mut self,
        name: &str,
        action: Action,
        reason: Reason,
        cause: impl Into<Option<Seq>>,
    ) {
        let before = (self.head(), self.ledger.pages.clone());
        assert_eq!(self.ask(name, action), rejected(reason, cause));
        assert_eq!((self.head(), self.ledger.pages.clone()), before);
    }

    pub(crate) fn post(&self) -> Action {
        self.reply(None)
    }

    pub(crate) fn reply(&self, parent: Option<EditId>) -> Action {
        Action::Post {
            channel: self.general,
            content: Content::of(b"hello"),
            parent,
        }
    }

    pub(crate) fn head(&self) -> Seq {
        self.ledger.head()
    }

    pub(crate) fn core(&self) -> &Core {
        self.ledger.pages[&PageKey::Core].core().unwrap()
    }

    pub(crate) fn mark(&mut self, post: EditId) -> Mark {
        let Ok(Some(Decided::Saved {
            made: Made::Post(at, _),
            ..
        })) = self.ledger.decided(&post)
        else {
            panic!("not a saved post");
        };
        let Ok(page) = self.ledger.page(PageKey::marks(at));
        page.mark(at).cloned().unwrap_or_default()
    }

    pub(crate) fn pinned(&self) -> Vec<EditId> {
        self.core()
            .list("best")
            .unwrap()
            .pinned()
            .map(|pin| pin.post)
            .collect()
    }
}
