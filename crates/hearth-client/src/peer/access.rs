//! What a peer may be told of a group.
//!
//! A server never names a private group to anyone whom it does not know as a member. Anything in
//! one is given only on the host's word, asked for just before, that the peer is a member now and
//! their key is not revoked. The one exception is a peer whom the member chose, and whom their last
//! view lists. It is given that member's own queued edits, and is asked for verdicts by id.
//!
//! A view that says "public" may be behind the one that an edit was written on. So an edit that was
//! written or taken for a private group [says so](super::Item::private) wherever it goes.

use foldhash::HashMap;
use futures_util::future::join_all;
use hearth_core::page::{Core, PAGE_ROWS};
use hearth_core::wire::call::GetMembers;
use hearth_core::wire::{Awaits, ProblemCode};
use hearth_core::{Did, GroupId, Page, PageKey, Seq, Standing};

use super::{Failure, Line, Peer, Session, Site};
use crate::{Client, View};

/// How long the host's word on a peer is relied on.
const WORD_MS: u64 = 2_000;
/// Questions to the host at once.
const CALLS: usize = 64;
/// The pages of members that every view holds, so that peers are known when the host is away.
const WARM_PAGES: u32 = 32;
/// The most groups that one side names.
const NAMED_GROUPS: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clearance {
    /// The peer may read the group up to this entry.
    Reader(Seq),
    /// The group is private, and only a view that may be stale says that the peer is a member.
    Listed,
    /// The peer is not known to be a member.
    Outsider,
}

/// One side's judge of the other, for one session.
pub(super) struct Access<'a, S> {
    pub(super) site: &'a S,
    pub(super) peer: Peer,
    /// Whether the member here chose this peer.
    pub(super) chosen: bool,
    /// The groups that this side would name. A listener names only those that it has heard.
    pub(super) named: Vec<GroupId>,
    /// Those that the peer named too.
    pub(super) shared: Vec<GroupId>,
    /// What the host said, and when that was asked.
    words: HashMap<GroupId, (Clearance, u64)>,
    /// The groups that the host said want the root key's word for the peer's device. It is told nothing of them but the epoch.
    pub(super) unvouched: Vec<GroupId>,
    /// Those for which it has given that word.
    pub(super) vouched: Vec<GroupId>,
    /// Whether the host failed to answer, so that it is not waited for again.
    pub(super) cut_off: bool,
}

impl<L: Line> Session<L> {
    /// Syncs the groups that the member here shares with `peer`, whom they may have `chosen`.
    pub async fn sync_groups(
        &mut self,
        site: &impl Site,
        peer: Peer,
        chosen: bool,
    ) -> Result<(), Failure> {
        let (named, shared, words, unvouched, vouched) = Default::default();
        let mut access = Access {
            site,
            peer,
            chosen,
            named,
            shared,
            words,
            unvouched,
            vouched,
            cut_off: false,
        };
        if self.dialled {
            access.name(None).await;
            self.send(&access.named).await?;
        }
        let mut theirs: Vec<GroupId> = self.receive().await?;
        theirs.sort_unstable();
        if !self.dialled {
            access.name(Some(&theirs)).await;
        }
        access.shared = access.named.clone();
        access
            .shared
            .retain(|group| theirs.binary_search(group).is_ok());
        if !self.dialled {
            self.send(&access.shared).await?;
        }
        self.tally.groups = access.shared.len() as u64;
        if !self.dialled {
            self.give(&mut access).await?;
            return self.take(&mut access).await;
        }
        let taken = self.take(&mut access).await;
        match self.may_give_after(&taken).await {
            true => taken.and(self.give(&mut access).await),
            false => taken,
        }
    }
}

impl<S: Site> Access<'_, S> {
    /// Chooses the groups to name. A listener asks the host only about those that it has `heard`.
    async fn name(&mut self, heard: Option<&[GroupId]>) {
        let mut groups = self.site.groups();
        groups.truncate(NAMED_GROUPS);
        let mut asked = groups.clone();
        asked.retain(|group| heard.is_none_or(|heard| heard.binary_search(group).is_ok()));
        for some in asked.chunks(CALLS) {
            self.ask_host(some).await;
        }
        for group in groups {
            // Frames prove themselves, so a public group's are worth asking anyone for.
            if self.last_known(group) != Clearance::Outsider
                || heard.is_none() && self.is_public(group)
                || heard.is_some() && self.unvouched.contains(&group)
            {
                self.named.push(group);
            }
        }
    }

    /// Where the peer stands with a group now.
    pub(super) async fn clearance(&mut self, group: GroupId) -> Clearance {
        let Some(place) = self.shared.iter().position(|it| *it == group) else {
            return Clearance::Outsider;
        };
        let now_ms = self.site.with(|client, _| client.now_ms());
        let is_old = |group: &GroupId| {
            (self.words.get(group)).is_none_or(|(_, asked_ms)| asked_ms + WORD_MS < now_ms)
        };
        if is_old(&group) {
            // Groups are gone through in order, so the next ones share this round trip.
            let next = self.shared.iter().skip(place).take(CALLS).copied();
            self.ask_host(&Vec::from_iter(next.filter(is_old))).await;
        }
        // The view may be shared, and go on after the member here is shut out. So no more is given
        // than it held while they could still read it.
        let held = self
            .site
            .with(|client, _| client.view(group).map(View::seq));
        // A view from before a loss has other entries under the numbers that the host now speaks of.
        let is_outdated = self.site.with(|client, _| {
            (client.view(group).and_then(View::epoch))
                .is_some_and(|it| Some(it) < client.known_epoch())
        });
        match self.last_known(group) {
            _ if !self.site.reads(group) => Clearance::Outsider,
            Clearance::Reader(_) if is_outdated => Clearance::Reader(0),
            Clearance::Reader(Seq::MAX) => Clearance::Reader(held.unwrap_or(0)),
            clearance => clearance,
        }
    }

    /// Whether the member's own queued edits may go to a peer who has this clearance.
    pub(super) fn entrusts(&self, clearance: Clearance) -> bool {
        match clearance {
            Clearance::Reader(_) => true,
            Clearance::Listed => self.chosen,
            Clearance::Outsider => false,
        }
    }

    /// Whether the peer is the member themselves, or is one by the host's word and not only by a view.
    pub(super) fn is_confirmed(&self, group: GroupId) -> bool {
        self.peer.did == self.site.device().author
            || matches!(self.words.get(&group), Some((Clearance::Reader(_), _)))
    }

    pub(super) fn last_known(&self, group: GroupId) -> Clearance {
        let Peer { did, key } = self.peer;
        let is_shut_out = self.site.with(|client, _| {
            let core = client.view(group).and_then(View::core);
            let seal = core.and_then(|it| it.seal.as_ref().filter(|_| !it.is_public()));
            seal.is_some_and(|it| it.shuts_out(did, key))
        });
        if is_shut_out {
            return Clearance::Outsider;
        }
        if let Some((clearance, _)) = self.words.get(&group) {
            return *clearance;
        }
        if self.peer.did == self.site.device().author {
            return Clearance::Reader(Seq::MAX);
        }
        let listed = self.site.with(|client, _| {
            client
                .view(group)
                .is_some_and(|it| lists(it, &self.peer.did))
        });
        match (listed, self.is_public(group)) {
            (true, true) => Clearance::Reader(Seq::MAX),
            (true, false) => Clearance::Listed,
            (false, _) => Clearance::Outsider,
        }
    }

    pub(super) fn is_public(&self, group: GroupId) -> bool {
        self.site.with(|client, _| {
            let core = client.view(group).and_then(View::core);
            core.is_some_and(|core| core.is_public())
        })
    }

    pub(super) async fn ask_host(&mut self, groups: &[GroupId]) {
        groups.iter().for_each(|group| _ = self.words.remove(group));
        if self.cut_off {
            return;
        }
        let Peer { did, key } = self.peer;
        let asked_ms = self.site.with(|client, _| client.now_ms());
        let ask = |&group| {
            self.site.call(GetMembers {
                group,
                did: Some(did),
                key: Some(key),
                from: 0,
                limit: Some(1),
            })
        };
        let replies = join_all(groups.iter().map(ask)).await;
        for (&group, reply) in groups.iter().zip(replies) {
            let clearance = match reply {
                Ok(reply) if !reply.stale => match reply.members.first() {
                    Some(member) if member.standing == Standing::Active => {
                        // With its page held, the view knows the peer when the host is away.
                        let page = [PageKey::member(member.number)];
                        self.site.with(|client, _| client.load(group, &page));
                        Clearance::Reader(reply.seq)
                    }
                    _ => Clearance::Outsider,
                },
                Err(problem) if problem.error != ProblemCode::Unavailable => {
                    let is_unvouched =
                        problem.awaits == Some(Awaits::Vouch) && !self.unvouched.contains(&group);
                    self.unvouched.extend(is_unvouched.then_some(group));
                    Clearance::Outsider
                }
                _ => {
                    self.cut_off = true;
                    continue;
                }
            };
            self.words.insert(group, (clearance, asked_ms));
        }
    }
}

fn lists(view: &View, did: &Did) -> bool {
    view.pages().any(|(_, page)| match page {
        Page::Members(rows) => rows
            .iter()
            .any(|row| row.did == *did && row.standing == Standing::Active),
        _ => false,
    })
}

/// Fetches a group's first pages of members into its view. Returns whether they are all held.
pub fn warm_members(client: &mut Client, group: GroupId) -> bool {
    let pages = client.view(group).and_then(View::core).map(first_members);
    pages.is_some_and(|pages| client.load(group, &pages))
}

pub(super) fn first_members(core: &Core) -> Vec<PageKey> {
    let pages = 0..core.known.div_ceil(PAGE_ROWS).min(WARM_PAGES);
    pages.map(PageKey::Members).collect()
}
