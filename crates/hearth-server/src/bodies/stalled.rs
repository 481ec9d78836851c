//! Erasing withdrawn bodies from the cache of a replica whose log stands still, or is far behind.
//!
//! A replica on a full disk takes no commands, so it applies no retraction. But erasing needs no room.
//! So it asks another replica what has been withdrawn or revised since its own heads. The texts of those posts that
//! are still in transit are [asked about](super::needless) before all others.
//!
//! Safety: the other replica judges by a state that a majority has confirmed after the question. A body
//! is erased only while this replica is no further than that state, so it cannot be of a later version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::future::join_all;
use hearth_core::{Content, EditId, Effect, Entry, GroupId, Record, Seq};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::caught_up::RENEWED_AFTER_MS;
use super::compare::touched;
use super::marks::GainsRead;
use super::transit::Held;
use super::{Bodies, Shown, parts};
use crate::node::Request;
use crate::turns::Line;

/// A replica stands still if it applies nothing for so long, and its confirmation is overdue.
const PERIOD: Duration = Duration::from_secs(2);
const OVERDUE_MS: u64 = RENEWED_AFTER_MS + 2_000;
/// One that does apply will not come to every retraction in time, if its last confirmation is this old.
const FAR_BEHIND_MS: u64 = 20_000;
const REPLY_WAIT: Duration = Duration::from_secs(5);
/// The groups in one question, and the entries that are read for its reply.
const GROUPS: usize = 1024;
const ENTRIES: usize = 8192;

/// Asks which posts of some groups have lost a body after these entries.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsOutdated {
    shard: ShardId,
    epoch: u32,
    after: Vec<(GroupId, Seq)>,
}

impl Request for WhatIsOutdated {
    const NAME: &'static str = "outdated bodies";
    /// The groups that have gone further, and whether there is more. `None` if no majority confirms that.
    type Reply = Option<(Vec<Outdated>, bool)>;
}

/// The answer for one group.
#[derive(Serialize, Deserialize)]
pub(super) struct Outdated {
    group: GroupId,
    /// The last entry that was read.
    read_to: Seq,
    /// The posts were judged as of this entry, or a later one.
    head: Seq,
    /// Each with the only version that may be kept, if any.
    posts: Vec<(EditId, Option<Kept>)>,
    /// The posts that were retracted before they came.
    forestalled: Vec<EditId>,
}

/// A post's current version, and the parts that it pins if the replica that answers has its record.
type Kept = (Shown, Option<Vec<Content>>);

/// What is known of one replica here.
#[derive(Default)]
struct Watch {
    began: Option<Instant>,
    /// What it had applied at the last look, which it cannot say while it waits for a snapshot.
    applied: Option<Option<u64>>,
    /// How far another's log of each group has been gone through.
    read_to: HashMap<GroupId, Seq>,
    gains: Option<GainsRead>,
}

impl Bodies {
    pub(super) async fn keep_erasing_while_stalled(self: Arc<Self>) {
        let mut watches = BTreeMap::<ShardId, Watch>::new();
        loop {
            sleep(PERIOD).await;
            let mut shards = BTreeSet::from_iter(self.node.watch_routes().borrow().keys().copied());
            shards.extend(self.node.catalog().placements().keys());
            shards
                .retain(|it| *it != ShardId::CATALOG && !self.caught_up.is_within(*it, OVERDUE_MS));
            watches.retain(|shard, _| shards.contains(shard));
            for shard in shards {
                watches.entry(shard).or_default();
            }
            let rounds = watches.iter_mut();
            join_all(rounds.map(|(shard, watch)| self.erase_if_stalled(*shard, watch))).await;
        }
    }

    async fn erase_if_stalled(self: &Arc<Self>, shard: ShardId, watch: &mut Watch) -> Option<()> {
        let is_here = |held: &Held| held.address.shard == shard;
        (self.has_any(shard) || self.transit.lock().by_edit.values().any(is_here)).then_some(())?;
        // One that has only just started is given as long to catch up as any other.
        let watched = watch.began.get_or_insert_with(Instant::now).elapsed();
        (self.caught_up.has(shard) || watched.as_millis() >= OVERDUE_MS.into()).then_some(())?;
        let horizon = self.node.with_consensus(move |it| it.horizon(shard));
        let applied = horizon.await?.map(|it| it.applied);
        if watch.applied.replace(applied) == Some(applied) {
            // Its own state lets in a late copy of what an earlier round has erased.
            let (end, gains) = self.ward(shard).marks.lock().gains.since(watch.gains);
            watch.gains = Some(end);
            if gains.is_none_or(|it| !it.is_empty()) {
                watch.read_to.clear();
            }
        } else if self.caught_up.is_within(shard, FAR_BEHIND_MS) {
            return None;
        }
        let heads = move |this: &Self| {
            // The cache may have outlasted the state.
            let mut groups = BTreeSet::from_iter(this.node.catalog().groups_in(shard));
            groups.extend(this.node.machine().groups(shard).unwrap_or_default());
            let known = groups
                .into_iter()
                .filter_map(|id| Some((id, this.swept_to(shard, id)?)));
            Some(Vec::from_iter(known))
        };
        let epoch = self.node.epoch();
        for heads in self.read(Line::Relays, heads).await.ok()??.chunks(GROUPS) {
            let mut has_more = true;
            while has_more {
                let place = |&(id, head): &(_, Seq)| {
                    (id, watch.read_to.get(&id).map_or(head, |it| head.max(*it)))
                };
                let after = heads.iter().map(place).collect();
                let news;
                (news, has_more) = self
                    .ask_around(WhatIsOutdated {
                        shard,
                        epoch,
                        after,
                    })
                    .await?;
                let read_to = Vec::from_iter(news.iter().map(|it| (it.group, it.read_to)));
                let erase = move |this: &Self| this.erase_listed(shard, epoch, news);
                self.read(Line::Relays, erase).await.ok()??;
                watch.read_to.extend(read_to);
            }
        }
        Some(())
    }

    /// A replica that stalls while it catches up may have no state that a majority has confirmed.
    fn head_of(&self, shard: ShardId, group: GroupId) -> Option<Seq> {
        let machine = self.node.machine();
        let agreed = machine.group(shard, group).and_then(|it| it.head());
        agreed
            .or_else(|_| machine.unagreed_group(shard, group)?.head())
            .ok()
    }

    /// The entry up to which the cache holds nothing outdated.
    fn swept_to(&self, shard: ShardId, group: GroupId) -> Option<Seq> {
        let head = self.head_of(shard, group).unwrap_or(0);
        let unswept = self.ward(shard).marks.lock().of(group).unswept.min();
        Some(unswept.map_or(head, |first| head.min(first - 1)))
    }

    /// The first answer of another replica. This node's catalog may be too old to name the leader.
    async fn ask_around(&self, question: WhatIsOutdated) -> Option<(Vec<Outdated>, bool)> {
        let (peers, mut nodes) = (
            self.node.peers(),
            self.node.catalog().holders(question.shard),
        );
        let leader = self.node.route(question.shard).leader;
        nodes.extend(leader.filter(|it| !nodes.contains(it)));
        for node in nodes.into_iter().filter(|it| peers.is_heard(*it)) {
            if let Ok(Ok(Some(answer))) = timeout(REPLY_WAIT, peers.ask(node, &question)).await {
                return Some(answer);
            }
        }
        None
    }

    fn doubt_waiting(&self, news: &[Outdated]) {
        let mut posts = HashSet::from_iter(news.iter().flat_map(|it| &it.forestalled));
        posts.extend(news.iter().flat_map(|it| &it.posts).map(|it| &it.0));
        if !posts.is_empty() {
            for held in self.transit.lock().by_edit.values_mut() {
                held.is_doubted |= posts.contains(&held.post);
            }
        }
    }

    fn erase_listed(&self, shard: ShardId, epoch: u32, news: Vec<Outdated>) -> Option<()> {
        self.doubt_waiting(&news);
        let ward = self.ward(shard);
        let [records, files] = ward.shelves();
        // Until then a record that is not found may be the current one.
        self.is_indexed(shard).then_some(())?;
        let mut is_whole = true;
        for Outdated {
            group, head, posts, ..
        } in news
        {
            for (post, kept) in posts {
                let Ok(held) = kept.as_ref().map_or(Ok(None), |_| records.get_soon(&post)) else {
                    // A disk that hangs holds up no erasure on the other.
                    is_whole = false;
                    continue;
                };
                let record = held.filter(|it| kept.as_ref().is_some_and(|kept| kept.0.matches(it)));
                let pinned = match kept {
                    Some((_, pinned)) => pinned.or(record.as_deref().map(Record::parts_of)),
                    None => Some(Vec::new()),
                };
                let unpinned = pinned.map_or(Vec::new(), |it| parts::unpinned(files, &post, &it));
                let is_no_further = self.head_of(shard, group) <= Some(head);
                // The replica may be applying, and no later version gets in while this is held.
                let mut marks = ward.marks.lock();
                (self.is_in(epoch) && is_no_further && marks.of(group).seq <= head).then_some(())?;
                if record.is_none() {
                    records.erase(&post);
                }
                files.erase_as(&post, unpinned);
            }
        }
        is_whole.then_some(())
    }

    pub(super) async fn list_outdated(
        self: Arc<Self>,
        WhatIsOutdated {
            shard,
            epoch,
            after,
        }: WhatIsOutdated,
    ) -> Option<(Vec<Outdated>, bool)> {
        self.node.route(shard).answers.then_some(())?;
        self.confirm(shard).await?;
        let list = move |this: &Self| {
            let (mut news, mut room) = (Vec::new(), ENTRIES);
            for (group, after) in after {
                // A group that cannot be read here holds up no other.
                if let Some(outdated) = this.outdated_in(shard, group, after, room) {
                    room = room.saturating_sub((outdated.read_to - after) as usize);
                    let is_cut = room == 0 || outdated.read_to < outdated.head;
                    news.push(outdated);
                    if is_cut {
                        return (news, true);
                    }
                }
            }
            (news, false)
        };
        let answer = self.read(Line::Relays, list).await.ok()?;
        (self.is_in(epoch) && self.node.route(shard).answers).then_some(answer)
    }

    /// Goes through up to `count` entries of a group, if it has any after `after`.
    fn outdated_in(
        &self,
        shard: ShardId,
        group: GroupId,
        after: Seq,
        count: usize,
    ) -> Option<Outdated> {
        let head = self.head_of(shard, group).filter(|head| *head > after)?;
        let reader = self.node.machine().group(shard, group).ok()?;
        let (_, log) = reader.log(after, count).ok()?;
        let touched = |entry| touched(entry).filter(|post| *post != entry.id);
        let posts = Vec::from_iter(log.entries().iter().filter_map(touched));
        let kept = self.door(shard, group).ok()?.kept(&posts)?;
        let ward = self.ward(shard);
        let with_parts = |post: EditId, shown: Shown| {
            let record = ward.records.get_soon(&post).ok().flatten();
            let record = record.filter(|it| shown.matches(it));
            let pinned = record.as_deref().map(Record::parts_of);
            (shown, pinned.or_else(|| ward.marks.lock().pins.of(&shown)))
        };
        // A post that was only hidden for a while has lost nothing.
        let posts = (posts.into_iter().zip(kept))
            .filter(|(post, kept)| kept.is_none_or(|it| it.version != *post))
            .map(|(post, kept)| (post, kept.map(|it| with_parts(post, it))))
            .collect();
        let forestalls = |entry: &Entry| match entry.effect {
            Effect::Retract { post, at: None } => Some(post),
            _ => None,
        };
        Some(Outdated {
            forestalled: log.entries().iter().filter_map(forestalls).collect(),
            group,
            read_to: log.entries().last()?.seq,
            head,
            posts,
        })
    }
}
