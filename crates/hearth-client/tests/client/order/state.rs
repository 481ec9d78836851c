//! A group's state, in terms that two runs of one [`Script`] share.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use hearth_core::*;

use super::script::Script;
use crate::host::Host;

/// A post or an invite, by the number of the script's edit that made it. `None` is the owner's post.
type Made = Option<usize>;

/// What is compared by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    /// The profile, the door, the channels, the roles, the owner, and where everyone stands.
    Group,
    Names,
    Pins,
    Invite(Made),
    /// A post that is not retracted: its channel, its parent and its first text.
    Post(Made),
    Revision(Made),
    Hiding(Made),
    Reactions(Made),
}

/// The parts that a group has. Times, ids and the numbers of entries are left out. So are the posts,
/// revisions, reactions and pins that `unsure` edits make, whose verdicts may differ.
pub(super) fn state(
    host: &Host,
    script: &Script,
    unsure: &BTreeSet<usize>,
) -> BTreeMap<Part, String> {
    let pages = &host.ledger.pages;
    let core = pages[&PageKey::Core].core().unwrap();
    let made = |id: EditId| script.number(id);
    let mut state = BTreeMap::new();
    let mut note = |part, value: &dyn Debug| drop(state.insert(part, format!("{value:?}")));

    let (mut members, mut names, mut posts, mut marks) = (vec![], vec![], vec![], vec![]);
    for (key, page) in pages {
        match (*key, page) {
            (_, Page::Members(rows)) => members.extend(rows),
            (_, Page::Names(rows)) => names.extend(rows),
            (PageKey::Timeline(channel, _), Page::Timeline(rows)) => {
                posts.extend(rows.iter().map(|it| (channel, it)));
            }
            (PageKey::Marks(channel, _), Page::Marks(rows)) => {
                marks.extend(rows.iter().map(|it| (channel, it)));
            }
            _ => {}
        }
    }
    let members = members.iter();
    let members = members.map(|it| (it.did, it.standing, &it.roles, it.timeout.is_some()));
    let channels = (core.channels.iter()).map(|it| {
        (
            &it.name,
            it.closed.is_some(),
            it.read_only.is_some(),
            it.slow,
        )
    });
    let group = (
        (&core.profile, core.owner, core.door.approval),
        Vec::from_iter(core.door.requests.iter().map(|it| it.did)),
        Vec::from_iter(core.hidden.iter().map(|it| it.did)),
        Vec::from_iter(channels),
        Vec::from_iter(core.roles.iter().map(|it| &it.spec)),
        Vec::from_iter(members),
    );
    note(Part::Group, &group);
    note(Part::Names, &names);
    for invite in &core.invites {
        note(Part::Invite(made(invite.id)), &(invite.key, invite.uses));
    }

    posts.sort_by_key(|(channel, it)| (*channel, it.seq));
    let mut left_out = Vec::new();
    for timeline in posts.chunk_by(|a, b| a.0 == b.0) {
        for (index, &(channel, post)) in (0..).zip(timeline) {
            let mark = marks
                .iter()
                .find(|it| (it.0, it.1.index) == (channel, index));
            let (mark, made_by) = (mark.map(|it| it.1), made(post.id));
            // A post that should be retracted is never left out while it is shown.
            let is_unsure =
                made_by.is_some_and(|it| unsure.contains(&it) && !script.is_retracted(it));
            if is_unsure || mark.is_some_and(|it| it.retracted.is_some()) {
                left_out.push(post.id);
                continue;
            }
            let parent = post.parent.map(|it| made(timeline[it as usize].1.id));
            note(Part::Post(made_by), &(channel, parent, post.cid));
            let revision = mark.and_then(|it| it.revision.as_ref());
            note(Part::Revision(made_by), &revision.map(|it| it.cid));
            let is_hidden = mark.is_some_and(|it| it.hidden.is_some());
            note(Part::Hiding(made_by), &is_hidden);
            let reactions = mark.iter().flat_map(|it| &it.reactions);
            let reactions = reactions.map(|it| (it.emoji, it.count, &it.members));
            note(Part::Reactions(made_by), &Vec::from_iter(reactions));
        }
    }
    for edit in unsure {
        match script.edits[*edit].1 {
            Action::Revise { post, .. } => drop(state.remove(&Part::Revision(made(post)))),
            Action::React { post, .. } => drop(state.remove(&Part::Reactions(made(post)))),
            Action::Pin { post, .. } => left_out.push(post),
            _ => {}
        }
    }
    let pins = core.lists.iter().flat_map(|it| &it.places);
    let pins = pins.filter(|it| it.unpinned.is_none() && !left_out.contains(&it.post));
    let pins = Vec::from_iter(pins.map(|it| made(it.post)));
    state.insert(Part::Pins, format!("{pins:?}"));
    state
}
