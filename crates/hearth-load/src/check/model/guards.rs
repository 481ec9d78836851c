//! What guards a group against a crowd: the door, channel limits and hiding bans. Display names too.

use foldhash::HashMap;
use hearth_core::{Action, ChannelLimits, EditId, Effect, Entry, Permission, Reason, Seq};

use super::{Judgment, Model, Print, Request};

#[derive(Default)]
pub(super) struct Guards {
    pub(super) approval: bool,
    pub(super) joins_per_minute: u16,
    /// When each came in or asked to, since there last was no limit.
    arrivals_ms: Vec<u64>,
    /// Each limited channel: the entry that keeps it read-only, and its seconds of slow mode.
    channels: HashMap<EditId, (Option<Seq>, u16)>,
    /// When each (member, channel) last posted under slow mode.
    turns_ms: HashMap<(Print, EditId), u64>,
    /// The ban that hides each member's posts.
    pub(super) hidden: HashMap<Print, Seq>,
    names: HashMap<Print, String>,
}

impl Guards {
    pub(super) fn limits_of(&self, channel: &EditId) -> ChannelLimits {
        let (read_only, slow) = self.channels.get(channel).copied().unwrap_or_default();
        let read_only = read_only.is_some();
        ChannelLimits { read_only, slow }
    }

    /// Forgets what is dated after `now_ms`, and restates the door.
    pub(super) fn reset(&mut self, now_ms: u64) -> Effect {
        self.arrivals_ms.retain(|then_ms| *then_ms <= now_ms);
        self.turns_ms.retain(|_, then_ms| *then_ms <= now_ms);
        Effect::Door {
            approval: self.approval,
            joins_per_minute: self.joins_per_minute,
        }
    }
}

impl Model {
    /// The limits that bind `who` in a channel.
    fn limits(&self, who: Print, channel: &EditId) -> (Option<Seq>, u16) {
        let limits = self.guards.channels.get(channel);
        let binding = limits.filter(|_| !self.holds(who, Permission::Announce));
        binding.copied().unwrap_or_default()
    }

    pub(super) fn judge_guards(&self, request: &Request, now_ms: u64, judgment: &mut Judgment) {
        let (guards, author, action) = (&self.guards, request.author, &request.edit.action);
        match action {
            Action::Join { .. } | Action::RequestJoin {} => {
                let asks = matches!(action, Action::RequestJoin {});
                judgment.object_if(asks && !guards.approval, Reason::NotPermitted);
                let recent = (guards.arrivals_ms.iter()).filter(|then| **then + 60_000 > now_ms);
                let most = usize::from(guards.joins_per_minute);
                judgment.too_early_if(most > 0 && recent.count() >= most);
            }
            Action::Post { channel, .. } => {
                let (read_only, slow) = self.limits(author, channel);
                if let Some(seq) = read_only {
                    judgment.object_naming(Reason::ReadOnly, seq);
                }
                let last_ms = guards.turns_ms.get(&(author, *channel));
                judgment
                    .too_early_if(last_ms.is_some_and(|ms| ms + u64::from(slow) * 1000 > now_ms));
            }
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                self.require(author, Permission::Profile, judgment);
                let same = approval.is_none_or(|it| it == guards.approval)
                    && joins_per_minute.is_none_or(|it| it == guards.joins_per_minute);
                judgment.object_if(same, Reason::NoChange);
            }
            Action::LimitChannel {
                channel,
                read_only,
                slow,
                ..
            } => {
                self.require(author, Permission::Channels, judgment);
                self.judge_open(channel, judgment);
                let old = guards.channels.get(channel).copied().unwrap_or_default();
                let same = read_only.is_none_or(|it| it == old.0.is_some())
                    && slow.is_none_or(|it| it == old.1);
                judgment.object_if(same, Reason::NoChange);
            }
            Action::SetName { name } => {
                let old = guards.names.get(&author).map_or("", String::as_str);
                judgment.object_if(old == name, Reason::NoChange);
            }
            _ => {}
        }
    }

    /// Notes any entry, and gives its effect if it is only about these.
    pub(super) fn apply_to_guards(&mut self, request: &Request, entry: &Entry) -> Option<Effect> {
        let author = request.author;
        if let Action::Post { channel, .. } = request.edit.action
            && self.limits(author, &channel).1 > 0
        {
            self.guards
                .turns_ms
                .insert((author, channel), entry.time_ms);
        }
        let guards = &mut self.guards;
        match request.edit.action {
            Action::Join { .. } | Action::RequestJoin {} if guards.joins_per_minute > 0 => {
                guards.arrivals_ms.push(entry.time_ms);
            }
            Action::BanAndHide { member } => {
                _ = guards.hidden.insert(Print::of(&member), entry.seq)
            }
            Action::Ban { member, on: false } => _ = guards.hidden.remove(&Print::of(&member)),
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                let approval = approval.unwrap_or(guards.approval);
                let joins_per_minute = joins_per_minute.unwrap_or(guards.joins_per_minute);
                (guards.approval, guards.joins_per_minute) = (approval, joins_per_minute);
                guards.arrivals_ms.retain(|_| joins_per_minute > 0);
                return Some(Effect::Door {
                    approval,
                    joins_per_minute,
                });
            }
            Action::LimitChannel {
                channel,
                read_only,
                slow,
                ..
            } => {
                let limits = guards.channels.entry(channel).or_default();
                let (read_only, slow) = (
                    read_only.unwrap_or(limits.0.is_some()),
                    slow.unwrap_or(limits.1),
                );
                *limits = (read_only.then_some(entry.seq), slow);
                let channel = self.settings.channels.get(&channel)?.number;
                return Some(Effect::LimitChannel {
                    channel,
                    read_only,
                    slow,
                });
            }
            Action::SetName { ref name } => {
                guards.names.insert(author, name.clone());
                return Some(Effect::Name { name: name.clone() });
            }
            _ => {}
        }
        None
    }
}
