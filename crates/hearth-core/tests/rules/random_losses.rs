//! Random histories whose ends are lost, and whose authors return in random order.

use std::collections::BTreeMap;

use hearth_core::rules::{Decided, Ledger, Made};
use hearth_core::*;
use rand::prelude::*;

use crate::losses::{Host, Kept};
use crate::stage::{JOIN, did, profile, revise};

const NAMES: [&str; 6] = ["owner", "mod", "ann", "bob", "cy", "eve"];

/// A group's past, and the edits that were saved after its backup.
pub(crate) struct History {
    pub(crate) host: Host,
    pub(crate) lost: Vec<(&'static str, Kept)>,
    pub(crate) rng: StdRng,
    /// Each post, with its author and its newest version.
    posts: Vec<(EditId, &'static str, EditId)>,
}

impl History {
    pub(crate) fn new(seed: u64) -> Self {
        let mut history = Self {
            host: Host::new(),
            lost: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
            posts: Vec::new(),
        };
        (0..30).for_each(|_| history.act());
        history.host.back_up();
        history.lost.clear();
        (0..120).for_each(|_| history.act());
        history
    }

    /// Someone tries something.
    pub(crate) fn act(&mut self) {
        let (host, rng) = (&mut self.host, &mut self.rng);
        let (mut name, member) = (*NAMES.choose(rng).unwrap(), did(NAMES.choose(rng).unwrap()));
        let (on, core, unknown) = (rng.random(), host.core(), EditId([0; 28]));
        let channel = core.channels.choose(rng).unwrap().id;
        let target = self.posts.choose(rng).copied();
        let (post, owner, version) = target.unwrap_or((unknown, name, unknown));
        let kind = rng.random_range(0..20);
        match kind {
            0..=9 if rng.random() => name = NAMES[rng.random_range(0..2)],
            10 | 11 => name = owner,
            _ => {}
        }
        let action = match kind {
            0 | 1 => Action::Ban { member, on },
            2 => Action::BanAndHide { member },
            3 => Action::Remove { member },
            4 => Action::AssignRole {
                role: host.moderators,
                member,
                on,
            },
            5 => Action::Hide { post, on },
            6 => Action::SetProfile {
                replaces: core.profile_version.unwrap().id,
                profile: Profile {
                    public: on,
                    ..profile(true)
                },
                saw: None,
                shuts: false,
            },
            7 => Action::LimitChannel {
                channel,
                read_only: Some(on),
                slow: None,
                saw: None,
            },
            8 if on => Action::CreateChannel {
                name: format!("c{}", core.channels.len()),
            },
            8 => Action::SetDoor {
                approval: Some(rng.random()),
                joins_per_minute: None,
                saw: None,
            },
            9 => Action::Approve { member, on },
            10 => Action::Retract { post },
            11 => revise(post, version),
            12 => Action::Leave {},
            13 | 14 => JOIN,
            15 => Action::RequestJoin {},
            _ => Action::Post {
                channel,
                content: Content::of(b"hello"),
                parent: target.filter(|_| on).map(|(post, ..)| post),
            },
        };
        let mut kept = host.draft(name, action);
        if let Answer::Saved(seq) = host.submit(&mut kept) {
            let id = kept.written.id;
            match host.entry(seq).effect {
                Effect::Post(_) => self.posts.push((id, name, id)),
                Effect::Revise(_) => self.posts.iter_mut().find(|it| it.0 == post).unwrap().2 = id,
                _ => {}
            }
            self.lost.push((name, kept));
        }
    }

    /// What readers see, without the numbers, and who holds a role.
    pub(crate) fn seen(&mut self) -> (BTreeMap<String, String>, Vec<&'static str>) {
        let host = &mut self.host;
        let core = host.core().clone();
        let mut seen = BTreeMap::new();
        let mut note =
            |what: String, how: &dyn std::fmt::Debug| seen.insert(what, format!("{how:?}"));
        note("door".into(), &(core.profile.public, core.door.approval));
        for channel in &core.channels {
            note(channel.name.clone(), &channel.read_only.is_some());
        }
        for name in NAMES {
            note(
                name.into(),
                &(host.standing(name), core.hides(&did(name)).is_some()),
            );
        }
        for &(post, ..) in &self.posts {
            let is_there = matches!(
                host.ledger.decided(&post),
                Ok(Some(Decided::Saved {
                    made: Made::Post(..),
                    ..
                }))
            );
            let mark = is_there
                .then(|| host.mark(post))
                .filter(|it| it.retracted.is_none());
            note(
                post.to_string(),
                &mark.map(|it| (it.hidden.is_some(), it.revision.map(|it| it.id))),
            );
        }
        let has_role = |name: &&str| host.member(name).is_some_and(|it| !it.roles.is_empty());
        (seen, NAMES.into_iter().filter(has_role).collect())
    }

    /// Puts the lost edits in the order of their return: author by author, or all mixed up.
    pub(crate) fn shuffle(&mut self, by_author: bool) {
        let mut names = NAMES;
        names.shuffle(&mut self.rng);
        match by_author {
            true => self
                .lost
                .sort_by_key(|(name, _)| names.iter().position(|it| it == name)),
            false => self.lost.shuffle(&mut self.rng),
        }
    }

    /// Sends the lost edits in order. Those that wait are sent again whenever another has a verdict.
    /// Returns how many were saved.
    pub(crate) fn send_all(&mut self, send: impl Fn(&mut Host, &mut Kept) -> Answer) -> usize {
        let (mut waiting, mut saved) = (Vec::new(), 0);
        for next in 0..self.lost.len() {
            waiting.push(next);
            let mut before = usize::MAX;
            while std::mem::replace(&mut before, waiting.len()) != waiting.len() {
                waiting.retain(|&at| {
                    let answer = send(&mut self.host, &mut self.lost[at].1);
                    saved += usize::from(matches!(answer, Answer::Saved(_)));
                    answer.verdict().is_none()
                });
            }
        }
        saved
    }
}

#[test]
fn the_group_is_as_it_was_whoever_returns_first() {
    for seed in 0..60 {
        let mut history = History::new(seed);
        let (before, had_role) = history.seen();
        assert!(!history.lost.is_empty(), "seed {seed}");
        for by_author in [seed % 2 == 0, true] {
            history.host.audit();
            history.host.restore();
            history.shuffle(by_author);
            let saved = history.send_all(Host::submit);
            assert_eq!(saved, history.lost.len(), "seed {seed}");
            let (after, has_role) = history.seen();
            assert_eq!(
                (after, has_role),
                (before.clone(), had_role.clone()),
                "seed {seed}"
            );
        }
    }
}
