//! Random edits of every kind by one moderator, and which of them may overtake which.

use hearth_core::*;
use rand::prelude::*;

use super::{MISSING, slow_down};
use crate::host::{Host, JOIN, device, key, react};

/// Whom the moderator acts on. The last two have only asked to join.
pub(super) const CAST: [&str; 4] = ["bob", "cat", "dan", "eve"];
/// The channel that is slow.
pub(super) const SLOW: usize = 1;

/// Scripts from this seed on have the rarer kinds of edit too, in place of some posts.
const FIRST_WITH_RARER: u64 = 120;
/// From this one on, they also have many edits that name a missing one, and abandon most of those.
pub(super) const FIRST_WITH_SLIPS: u64 = 1 << 20;

/// A group in which "ann" may do everything but skip slow mode. Gives a role that she may assign, too.
pub(super) fn stage() -> (Host, EditId) {
    let mut host = Host::new();
    let mut role = |name: &str, rank, permissions: &[Permission]| {
        let (name, permissions) = (name.into(), permissions.to_vec());
        let spec = RoleSpec {
            name,
            rank,
            permissions,
        };
        host.write("owner", Action::CreateRole { spec })
    };
    let (high, low) = (role("high", 9, &Permission::ALL[..8]), role("low", 1, &[]));
    let (role, member, on) = (high, device("ann").author, true);
    host.write("owner", Action::AssignRole { role, member, on });
    host.write("owner", slow_down(host.channels[SLOW], 2));
    host.write("cat", JOIN);
    host.write("owner", door(true, None));
    host.write("dan", Action::RequestJoin {});
    host.write("eve", Action::RequestJoin {});
    (host, low)
}

fn door(approval: bool, saw: Option<Entrance>) -> Action {
    Action::SetDoor {
        approval: Some(approval),
        joins_per_minute: None,
        saw,
    }
}

/// The edits written so far. The same seed gives the same ones, but for their ids.
pub(super) struct Script {
    rng: SmallRng,
    pub(super) edits: Vec<(EditId, Action)>,
    role: EditId,
    founding: EditId,
    first_entrance: Entrance,
    channels: Vec<EditId>,
    others_post: EditId,
    has_rarer: bool,
    has_slips: bool,
}

impl Script {
    pub(super) fn new(seed: u64, host: &mut Host, role: EditId) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            edits: Vec::new(),
            role,
            founding: host.ledger.entries[0].id,
            first_entrance: host.ledger.pages[&PageKey::Core].core().unwrap().entrance(),
            channels: host.channels.clone(),
            others_post: host.post("owner", 0, "welcome"),
            has_rarer: seed >= FIRST_WITH_RARER,
            has_slips: seed >= FIRST_WITH_SLIPS,
        }
    }

    fn pick(&mut self, is_wanted: fn(&Action) -> bool) -> Option<EditId> {
        let wanted = self.edits.iter().rev().filter(|it| is_wanted(&it.1));
        wanted.take(3).choose(&mut self.rng).map(|it| it.0)
    }

    fn last_entrance(&self) -> Entrance {
        let set = self.edits.iter().rev().find_map(|it| match it.1 {
            Action::SetProfile {
                profile: Profile { public, open, .. },
                ..
            } => Some(Entrance {
                public,
                open,
                ..self.first_entrance
            }),
            _ => None,
        });
        set.unwrap_or(self.first_entrance)
    }

    fn last_timeout(&self, whose: Did) -> SeenTimeout {
        let last = self
            .edits
            .iter()
            .rfind(|it| matches!(it.1, Action::Timeout { member, .. } if member == whose));
        last.map_or(SeenTimeout::Until(0), |it| SeenTimeout::Edit(it.0))
    }

    pub(super) fn next(&mut self) -> Action {
        let own = self.pick(|it| matches!(it, Action::Post { .. }));
        let made = self.pick(|it| matches!(it, Action::CreateChannel { .. }));
        let invite = self.pick(|it| matches!(it, Action::CreateInvite { .. }));
        let is_profile = |it: &&(_, Action)| matches!(it.1, Action::SetProfile { .. });
        let profile = self.edits.iter().rfind(is_profile).map(|it| it.0);
        let (rng, name) = (&mut self.rng, format!("number {}", self.edits.len()));
        let member = device(CAST.choose(rng).unwrap()).author;
        let (on, content) = (rng.random_bool(0.6), Content::of(name.as_bytes()));
        let post = own.filter(|_| rng.random()).unwrap_or(self.others_post);
        let (role, list, channel) = (self.role, "best".into(), self.channels[0]);
        let post_to = |channel, parent| Action::Post {
            channel,
            content,
            parent,
        };
        match (rng.random_range(0..64), own, made) {
            (0..6, ..) => post_to(self.channels[SLOW], None),
            (6..8, _, Some(channel)) => post_to(channel, None),
            (8, ..) => post_to(channel, Some(post)),
            (9..11, Some(post), _) => Action::Revise {
                post,
                replaces: post,
                content,
            },
            (11..15, ..) => react(post, on),
            (15..17, ..) => Action::SetName { name },
            (17..19, Some(post), _) => Action::Retract { post },
            (19..22, ..) => Action::Ban { member, on },
            (22, ..) => Action::BanAndHide { member },
            (23..25, ..) => Action::Remove { member },
            (25..27, ..) => Action::Timeout {
                member,
                until: 0,
                lasts: on.then_some(1 << 30),
                saw: Some(self.last_timeout(member)),
            },
            (27..29, ..) => Action::Hide { post, on },
            (29..32, ..) => Action::Approve { member, on },
            (32..35, ..) => Action::AssignRole { role, member, on },
            (35, ..) => Action::Pin {
                list,
                post,
                below: None,
            },
            (36, ..) => Action::Unpin { list, post },
            (37..39, ..) => Action::SetProfile {
                replaces: profile.unwrap_or(self.founding),
                profile: Profile {
                    name,
                    public: !on,
                    ..Profile::default()
                },
                saw: None,
                shuts: false,
            },
            (39, ..) => door(
                on,
                Some(Entrance {
                    approval: !on,
                    ..self.last_entrance()
                }),
            ),
            (40, ..) => Action::CreateChannel { name },
            (41, _, Some(channel)) => Action::CloseChannel { channel },
            (42, ..) => Action::LimitChannel {
                channel,
                read_only: Some(!on),
                slow: None,
                saw: Some(ChannelLimits {
                    read_only: on,
                    slow: 0,
                }),
            },
            (43, ..) => Action::CreateInvite {
                key: key(&name).public(),
                uses: 1,
                expires: 1 << 50,
                lasts: None,
            },
            (44, ..) => Action::RevokeInvite {
                invite: invite.unwrap_or(MISSING),
            },
            (45, ..) if on => post_to(channel, Some(MISSING)),
            (46, ..) => Action::ClearReaction {
                post,
                emoji: "🔥".into(),
            },
            (47, ..) => Action::RevokeKey {
                key: key(&name).public(),
                sig: Some(Device::revocation(&key("ann"), key(&name).public()).into()),
            },
            (48, ..) if self.edits.len() > 30 => Action::Leave {},
            (kind @ 49..58, ..) if self.has_rarer => {
                (self.rarer(kind - 49, member, post)).unwrap_or(post_to(channel, None))
            }
            (58..60, ..) if self.has_slips => Action::RevokeInvite { invite: MISSING },
            (60, ..) if self.has_slips => post_to(channel, Some(MISSING)),
            (61.., ..) if self.has_slips => self.abandon_slip().unwrap_or(post_to(channel, None)),
            _ => post_to(channel, None),
        }
    }

    /// An edit of one of the rarer kinds, if there is anything for it to act on.
    fn rarer(&self, kind: u32, member: Did, post: EditId) -> Option<Action> {
        let last = |is_wanted: &dyn Fn(&Action) -> bool| {
            Some(self.edits.iter().rfind(|it| is_wanted(&it.1))?.0)
        };
        let name = format!("number {}", self.edits.len());
        let spec = RoleSpec {
            name: name.clone(),
            rank: 2,
            permissions: Vec::new(),
        };
        Some(match kind {
            0 => Action::CreateRole { spec },
            1 => Action::ChangeRole {
                role: self.role,
                replaces: last(&|it| matches!(it, Action::ChangeRole { .. })).unwrap_or(self.role),
                spec,
            },
            2 => Action::RenameChannel {
                channel: self.channels[0],
                replaces: last(&|it| matches!(it, Action::RenameChannel { .. }))
                    .unwrap_or(self.channels[0]),
                name,
            },
            3 => Action::MovePin {
                list: "best".into(),
                post,
                below: None,
            },
            4 => Action::HandOver { member },
            5 => JOIN,
            6 => Action::RequestJoin {},
            _ => self.abandon_slip()?,
        })
    }

    fn abandon_slip(&self) -> Option<Action> {
        let is_slip = |it: &&(_, Action)| it.1.names().contains(&Some(MISSING));
        let edit = self.edits.iter().rfind(is_slip)?.0;
        Some(Action::Abandon { edit })
    }

    /// Which of the edits has this id.
    pub(super) fn number(&self, id: EditId) -> Option<usize> {
        self.edits.iter().position(|it| it.0 == id)
    }

    fn action(&self, edit: usize) -> &Action {
        &self.edits[edit].1
    }

    pub(super) fn names(&self, later: usize, earlier: usize) -> bool {
        let id = self.edits[earlier].0;
        self.action(later).names().contains(&Some(id))
    }

    pub(super) fn is_slow(&self, edit: usize) -> bool {
        matches!(self.action(edit), Action::Post { channel, .. } if *channel == self.channels[SLOW])
    }

    pub(super) fn is_retracted(&self, edit: usize) -> bool {
        let post = self.edits[edit].0;
        (self.edits.iter()).any(|it| it.1 == Action::Retract { post })
    }

    pub(super) fn is_abandoned(&self, edit: usize) -> bool {
        let edit = self.edits[edit].0;
        (self.edits.iter()).any(|it| it.1 == Action::Abandon { edit })
    }

    pub(super) fn set_the_same(&self, a: usize, b: usize) -> bool {
        let thing = |edit| match *self.action(edit) {
            Action::React { post, .. } | Action::ClearReaction { post, .. } => format!("on {post}"),
            Action::Revise { post, .. } => format!("text {post}"),
            Action::Hide { post, .. } => format!("shown {post}"),
            Action::Pin { .. } | Action::MovePin { .. } | Action::Unpin { .. } => "pins".into(),
            Action::SetName { .. } => "name".into(),
            Action::SetDoor { .. } => "door".into(),
            Action::LimitChannel { .. } => "limit".into(),
            Action::AssignRole { member, .. } => format!("role {member}"),
            Action::Timeout { member, .. } => format!("timeout {member}"),
            Action::Ban { member, .. }
            | Action::BanAndHide { member }
            | Action::Remove { member }
            | Action::Approve { member, .. } => format!("standing {member}"),
            _ => edit.to_string(),
        };
        thing(a) == thing(b)
    }

    /// Whether an edit follows an earlier one however long that waits.
    pub(super) fn needs(&self, later: usize, earlier: usize) -> bool {
        let shuts_out = match self.action(earlier) {
            Action::Ban { on, .. } => *on,
            Action::SetProfile { profile, .. } => !profile.public,
            Action::BanAndHide { .. } | Action::Remove { .. } | Action::RevokeKey { .. } => true,
            _ => false,
        };
        let leaves = |edit| {
            matches!(
                self.action(edit),
                Action::Leave {} | Action::HandOver { .. }
            )
        };
        let joins = matches!(
            self.action(earlier),
            Action::Join { .. } | Action::RequestJoin {}
        );
        self.action(later).class() != Class::Withdrawal
            && (shuts_out
                || joins
                || leaves(earlier)
                || self.names(later, earlier)
                || self.set_the_same(later, earlier)
                || self.is_slow(earlier) && (self.is_slow(later) || leaves(later)))
    }

    /// Whether an edit may pass an earlier one that waits for nothing.
    pub(super) fn may_pass(&self, later: usize, earlier: usize) -> bool {
        let is_light = |edit| {
            let action = self.action(edit);
            action.content().is_some()
                || matches!(action, Action::React { .. } | Action::SetName { .. })
        };
        let protects = match self.action(later) {
            Action::Ban { on, .. } | Action::Hide { on, .. } => *on,
            Action::Timeout { lasts, .. } => lasts.is_some(),
            Action::BanAndHide { .. } | Action::Remove { .. } | Action::RevokeInvite { .. } => true,
            _ => false,
        };
        let may_be_passed = match *self.action(earlier) {
            Action::Retract { post } => !self.action(later).names().contains(&Some(post)),
            _ => is_light(earlier),
        };
        self.action(later).class() == Class::Withdrawal
            || matches!(self.action(earlier), Action::Abandon { .. })
            || may_be_passed && (protects || is_light(later)) && !self.needs(later, earlier)
    }
}
