//! What a worker's personal servers own: keys, bodies, and the latest version of each post.
//!
//! A body is a function of its operation's id and its length, so only those are stored.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use foldhash::HashMap;
use hearth_core::{
    Action, Blob, Cid, Content, Device, Did, EditId, GroupId, Permission, Profile, PublicKey,
    RoleSpec, Seq,
};
use rand::RngCore;
use serde::{Deserialize, Serialize};

use crate::control::{Act, Op, OpId, Target};
use crate::population::Member;
use crate::{draw, keys};

const PIN_LIST: &str = "pinned";
const REACTION: &str = "👍";

pub(super) struct Records {
    seed: u64,
    private: bool,
    /// The devices of members who have signed something.
    devices: HashMap<Member, Device>,
    kept: Kept,
}

#[derive(Default, Serialize, Deserialize)]
struct Kept {
    signers: Vec<Member>,
    /// The operation and length of each body, by the start of its hash.
    bodies: HashMap<u64, (OpId, u32)>,
    /// The latest revision of each revised post.
    versions: HashMap<EditId, EditId>,
    /// The number of each member's first post in each group.
    oldest_posts: HashMap<(GroupId, Did), Seq>,
}

impl Records {
    /// Reads the records at `path`, if an earlier run left any.
    pub(super) fn open(seed: u64, private: bool, path: Option<&Path>) -> Result<Self> {
        let kept: Kept = match path.filter(|path| path.exists()) {
            Some(path) => postcard::from_bytes(&fs::read(path)?)?,
            None => Kept::default(),
        };
        let devices = kept
            .signers
            .iter()
            .map(|&member| (member, keys::device(seed, member)))
            .collect();
        Ok(Self {
            seed,
            private,
            devices,
            kept,
        })
    }

    pub(super) fn keep(&self, path: &Path) -> Result<()> {
        // A worker on another machine has yet to make the folder.
        path.parent().map(fs::create_dir_all).transpose()?;
        Ok(postcard::to_io(&self.kept, BufWriter::new(File::create(path)?))?.flush()?)
    }

    pub(super) fn device(&mut self, member: Member) -> &Device {
        self.devices.entry(member).or_insert_with(|| {
            self.kept.signers.push(member);
            keys::device(self.seed, member)
        })
    }

    /// The member's device, if they have ever signed.
    pub(super) fn known_device(&self, member: Member) -> Option<&Device> {
        self.devices.get(&member)
    }

    pub(super) fn body(&self, cid: Cid) -> Option<Blob> {
        self.kept
            .bodies
            .get(&short(cid))
            .map(|&(op, bytes)| self.make_body(op, bytes))
    }

    /// Incompressible bytes. Group servers never look inside a body.
    fn make_body(&self, op: OpId, bytes: u32) -> Blob {
        let mut body = vec![0; bytes as usize];
        draw::stream(self.seed, "body", op.into()).fill_bytes(&mut body);
        body.into()
    }

    /// Notes that `version` is now the one that the next revision of `post` replaces.
    pub(super) fn set_version(&mut self, post: EditId, version: EditId) {
        self.kept.versions.insert(post, version);
    }

    pub(super) fn version(&self, post: EditId) -> EditId {
        self.kept.versions.get(&post).copied().unwrap_or(post)
    }

    pub(super) fn note_post(&mut self, group: GroupId, author: Did, seq: Seq) {
        let oldest = self.kept.oldest_posts.entry((group, author)).or_insert(seq);
        *oldest = seq.min(*oldest);
    }

    pub(super) fn oldest_post(&self, group: GroupId, author: Did) -> Option<Seq> {
        self.kept.oldest_posts.get(&(group, author)).copied()
    }

    /// The action that an operation stands for, and its body. `queued` holds the posts that
    /// stand earlier in the same queue.
    pub(super) fn compose(
        &mut self,
        op: &Op,
        host: PublicKey,
        queued: &HashMap<OpId, EditId>,
    ) -> Result<(Action, Option<Blob>)> {
        let body = match op.act {
            Act::Post { bytes, .. } | Act::Revise { bytes, .. } => {
                Some(self.make_body(op.id, bytes))
            }
            _ => None,
        };
        let content = Content::of(body.as_deref().unwrap_or_default());
        if body.is_some() {
            self.kept
                .bodies
                .insert(short(content.cid), (op.id, content.size));
        }
        let id = |post| match post {
            Target::Saved(id) => Ok(id),
            Target::Queued(op) => queued.get(&op).copied().context("a queued post is missing"),
        };
        let action = match op.act {
            Act::Found => {
                let name = format!("Group {}", op.group + 1);
                let profile = Profile {
                    name,
                    about: String::new(),
                    public: !self.private,
                    open: true,
                };
                Action::Found { host, profile }
            }
            Act::Join => Action::Join { invitation: None },
            Act::CreateChannel => Action::CreateChannel {
                name: format!("channel-{}", op.id),
            },
            Act::CloseChannel { channel } => Action::CloseChannel { channel },
            Act::CreateRole { moderates } => Action::CreateRole {
                spec: role(moderates),
            },
            Act::AssignRole { role, member, on } => Action::AssignRole {
                role,
                member: keys::did(self.seed, member),
                on,
            },
            Act::Post { channel, .. } => Action::Post {
                channel,
                content,
                parent: None,
            },
            Act::Revise { post, .. } => Action::Revise {
                post: id(post)?,
                replaces: self.version(id(post)?),
                content,
            },
            Act::Retract { post } => Action::Retract { post: id(post)? },
            Act::React { post, on } => Action::React {
                post: id(post)?,
                emoji: REACTION.into(),
                on,
            },
            Act::Pin { post, on: true } => Action::Pin {
                list: PIN_LIST.into(),
                post: id(post)?,
                below: None,
            },
            Act::Pin { post, on: false } => Action::Unpin {
                list: PIN_LIST.into(),
                post: id(post)?,
            },
            Act::Hide { post } => Action::Hide {
                post: id(post)?,
                on: true,
            },
            Act::Ban { member } => Action::Ban {
                member: keys::did(self.seed, member),
                on: true,
            },
        };
        Ok((action, body))
    }
}

fn short(cid: Cid) -> u64 {
    u64::from_le_bytes(*cid.0.0.first_chunk().expect("8 of 32 bytes"))
}

fn role(moderates: bool) -> RoleSpec {
    match moderates {
        true => RoleSpec {
            name: "moderator".into(),
            rank: 2,
            permissions: Permission::ALL.to_vec(),
        },
        false => RoleSpec {
            name: "regular".into(),
            rank: 1,
            permissions: Vec::new(),
        },
    }
}
