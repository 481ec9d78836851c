//! Bodies that their entries came without, as from a node that has just started.
//!
//! An entry waits while the view fetches its body. But a missing body must hold up nothing for long, so
//! the entry is then told without it, and the text is *owed*: it is told by itself when it comes.

use std::collections::VecDeque;
use std::time::Duration;

use hearth_client::Client;
use hearth_core::wire::PostStatus;
use hearth_core::wire::call::BodyRef;
use hearth_core::{Blob, Effect, Entry, GroupId, PageKey, PostAt, PostUri};
use tokio::time::Instant;

/// How long an entry waits for a body that has been asked for in vain, since nobody may have it.
const MISSED_PATIENCE: Duration = Duration::from_secs(4);
/// How long it waits for the host's first answer.
const UNANSWERED_PATIENCE: Duration = Duration::from_secs(30);
/// For how long a text that nobody has stays owed.
const OWED_PATIENCE: Duration = Duration::from_secs(600);
/// The most texts that are owed to one listener.
const OWED: usize = 16_384;
/// How often they are looked for.
pub(super) const LOOK_PERIOD: Duration = Duration::from_millis(250);
/// The pages that are asked for at a time.
const ASKED_PAGES: usize = 64;

/// What has become of a body that an entry came without.
#[derive(Clone, PartialEq)]
pub(super) enum Late {
    Here(Blob),
    /// The host has yet to answer.
    Asked,
    /// The host could not get it, or a seal withholds it.
    Nowhere,
    /// It is withdrawn or replaced.
    Gone,
}

impl Late {
    /// Whether an entry of this age still waits for it.
    pub(super) fn is_awaited(&self, age: Duration) -> bool {
        match self {
            Self::Asked => age < UNANSWERED_PATIENCE,
            Self::Nowhere => age < MISSED_PATIENCE,
            Self::Here(_) | Self::Gone => false,
        }
    }
}

/// The post whose text an entry sets.
fn place_of(entry: &Entry) -> Option<PostAt> {
    match entry.effect {
        Effect::Post(post) => Some(post.at),
        Effect::Revise(revision) => Some(revision.at),
        _ => None,
    }
}

/// Looks for these entries' bodies, and asks for those that are lacking.
#[expect(clippy::indexing_slicing, reason = "the rows come from the same list")]
pub(super) fn look_for(client: &mut Client, group: GroupId, entries: &[&Entry]) -> Vec<Late> {
    let (mut pages, mut sought, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    let look = |(row, entry): (usize, &&Entry)| {
        let Some((at, (_, content))) = place_of(entry).zip(entry.content()) else {
            return Late::Gone;
        };
        let view = client.view(group);
        let held = view.and_then(|view| Some((view, view.core()?, view.marked(at).ok()??)));
        let Some((view, core, (wrapper, mark))) = held else {
            if pages.len() < ASKED_PAGES && !pages.contains(&PageKey::marks(at)) {
                pages.extend([PageKey::timeline(at), PageKey::marks(at)]);
            }
            return Late::Asked;
        };
        let (uri, cid) = (wrapper.uri(), content.cid);
        if PostStatus::without_body(wrapper, mark, core) != PostStatus::Unavailable
            || wrapper.current(mark).1 != content
            || client.is_barred(group, &uri)
        {
            return Late::Gone;
        }
        if wrapper.is_withheld(mark, core) {
            return Late::Nowhere;
        }
        view.body(BodyRef { uri, cid }).map_or_else(
            || {
                sought.push((uri, content));
                rows.push(row);
                Late::Asked
            },
            Late::Here,
        )
    };
    let mut found = Vec::from_iter(entries.iter().enumerate().map(look));
    if !(pages.is_empty() && sought.is_empty()) {
        client.load(group, &pages);
        let nowhere = rows.into_iter().zip(client.seek(group, 0, &sought));
        (nowhere.filter(|it| it.1)).for_each(|(row, _)| found[row] = Late::Nowhere);
    }
    found
}

/// The entries that a listener was told without their texts, oldest first.
#[derive(Default)]
pub(super) struct Owed {
    /// Each with the post that it replies to, and when it was told.
    entries: VecDeque<(Entry, Option<PostUri>, Instant)>,
    looked: Option<Instant>,
    /// Whether the host has yet to answer for any. The listener is stale meanwhile.
    pub(super) is_in_doubt: bool,
}

impl Owed {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Notes an entry whose text may still come. Returns `false` if there is no room for it.
    pub(super) fn add(&mut self, entry: &Entry, parent: Option<PostUri>, late: &Late) -> bool {
        let fits = self.entries.len() < OWED;
        if fits {
            self.entries
                .push_back((entry.clone(), parent, Instant::now()));
            self.is_in_doubt |= *late == Late::Asked;
        }
        fits
    }

    /// Takes those whose bodies have come.
    pub(super) fn collect(
        &mut self,
        client: &mut Client,
        group: GroupId,
    ) -> Vec<(Entry, Option<PostUri>, Blob)> {
        if self.is_empty() || self.looked.is_some_and(|at| at.elapsed() < LOOK_PERIOD) {
            return Vec::new();
        }
        let entries = Vec::from_iter(self.entries.iter().map(|(entry, ..)| entry));
        let (found, mut came) = (look_for(client, group, &entries), Vec::new());
        (self.looked, self.is_in_doubt) = (Some(Instant::now()), found.contains(&Late::Asked));
        for ((entry, parent, told), late) in
            std::mem::take(&mut self.entries).into_iter().zip(found)
        {
            match late {
                Late::Here(body) => came.push((entry, parent, body)),
                Late::Nowhere if told.elapsed() > OWED_PATIENCE => {}
                Late::Asked | Late::Nowhere => self.entries.push_back((entry, parent, told)),
                Late::Gone => {}
            }
        }
        came
    }
}
