//! Finding out which texts in [`transit`](super::transit) can go, though this replica has applied no verdict on them.
//!
//! Their runs may never have been proposed. Or this replica's log stands still, or its shard has left the
//! node. So any replica may answer. While none can, the texts stay, unless the operator has given the shard up.
//!
//! Safety: no leader takes a revision later than [`KEPT_FOR`] after its text was sent. A replica that is asked
//! after that has a majority confirm its leader, so that no earlier leader's items can still be committed. It
//! then applies all of that leader's log, and only then looks for the verdicts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_core::EditId;
use hearth_core::rules::{Barred, Decided};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Bodies;
use super::ahead::KEPT_FOR;
use super::retracted::OwnedPost;
use super::transit::Held;
use crate::node::Request;
use crate::turns::Line;

const PERIOD: Duration = Duration::from_secs(1);
/// The most texts of one shard that are asked about at a time.
const TEXTS: usize = 4096;
/// A replica that may not come to the verdict by itself asks about a text that has stayed this long, and then this often.
const LATE: Duration = Duration::from_secs(3);
/// One that follows a leader and has room is only catching up, so it begins this much later.
const CATCHING_UP: Duration = Duration::from_secs(12);
/// Slack for clocks that run at different speeds.
const SLACK: Duration = Duration::from_secs(5);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

/// A text's edit and post.
type Name = (EditId, OwnedPost);

/// Asks what has become of some edits, each with its post.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsNeeded {
    shard: ShardId,
    epoch: u32,
    texts: Vec<Name>,
}

impl Request for WhatIsNeeded {
    const NAME: &'static str = "needed texts";
    /// `None` if no majority confirms the answer.
    type Reply = Option<Vec<Need>>;
}

#[derive(Serialize, Deserialize)]
pub(super) enum Need {
    /// Its group cannot be read.
    Unknown,
    Undecided,
    /// It is its post's version.
    Current,
    /// It was rejected, replaced or withdrawn.
    Over,
    /// It has no verdict, but its post is retracted.
    Retracted,
}

impl Bodies {
    pub(super) async fn keep_letting_go(self: Arc<Self>) {
        loop {
            sleep(PERIOD).await;
            let late = self.list_late().into_iter();
            join_all(late.map(|(shard, texts)| self.let_go(shard, texts))).await;
        }
    }

    /// The texts to ask about, each with when it came. The doubted ones go first, and then those that were asked about longest ago.
    fn list_late(&self) -> BTreeMap<ShardId, Vec<(Name, Instant)>> {
        let (mut waiting, now) = (self.transit.lock(), Instant::now());
        let mut late = BTreeMap::<_, (_, Vec<_>)>::new();
        for (edit, held) in &mut waiting.by_edit {
            let (shard, age) = (held.address.shard, now - held.came);
            let lapses = held.came + KEPT_FOR + SLACK;
            let is_due = now - held.asked >= LATE || (held.asked..=now).contains(&lapses);
            if (age >= LATE && is_due || held.is_doubted) && held.kind.is_cached() {
                let (route, texts) =
                    (late.entry(shard)).or_insert_with(|| (self.node.route(shard), Vec::new()));
                let catches_up = route.lags && route.leader.is_some() && !route.waits_for_room;
                let decides =
                    route.answers && route.is_in_step() || catches_up && age < CATCHING_UP;
                let asks = !decides || held.was_lost || held.is_doubted || now >= lapses;
                texts.extend(asks.then_some((edit, held)));
            }
        }
        let due = late.into_iter().filter(|(_, (_, texts))| !texts.is_empty());
        let choose = |(shard, (_, mut texts)): (_, (_, Vec<(&EditId, &mut Held)>))| {
            texts.sort_unstable_by_key(|it| (!it.1.is_doubted, it.1.asked));
            let ask = |(edit, held): (&EditId, &mut Held)| {
                (held.asked, held.is_doubted) = (now, false);
                ((*edit, held.owned_post()), held.came)
            };
            (shard, texts.into_iter().take(TEXTS).map(ask).collect())
        };
        due.map(choose).collect()
    }

    async fn let_go(&self, shard: ShardId, texts: Vec<(Name, Instant)>) {
        let asked = Instant::now();
        // One that was sent again meanwhile may be counted on anew.
        let forget = |((edit, _), came): (Name, Instant)| {
            self.transit.lock().forget(edit, |it| it.came == came)
        };
        let has_lapsed = |came| asked >= came + KEPT_FOR + SLACK;
        let question = WhatIsNeeded {
            shard,
            epoch: self.node.epoch(),
            texts: texts.iter().map(|it| it.0).collect(),
        };
        let (me, leader) = (self.node.id(), self.node.route(shard).leader);
        let mut nodes = self.node.catalog().holders(shard);
        let is_holder = nodes.contains(&me);
        nodes.retain(|it| Some(*it) != leader);
        for node in leader.into_iter().chain(nodes) {
            let Some(Some(needs)) = self.ask_fellow(node, &question).await else {
                continue;
            };
            let goes = |(((_, post), came), need): &((Name, Instant), Need)| match need {
                Need::Unknown => false,
                Need::Undecided => has_lapsed(*came),
                Need::Current => !is_holder,
                Need::Over => true,
                Need::Retracted => {
                    self.transit.lock().retracted.add(*post);
                    true
                }
            };
            let judged = texts.into_iter().zip(needs);
            return judged.filter(goes).for_each(|(text, _)| forget(text));
        }
        if leader.is_none() && self.node.catalog().given_up().contains(&shard) {
            (texts.into_iter().filter(|it| has_lapsed(it.1))).for_each(forget);
        }
    }

    pub(super) async fn tell_needs(self: Arc<Self>, question: WhatIsNeeded) -> Option<Vec<Need>> {
        let (shard, epoch) = (question.shard, question.epoch);
        timeout(ANSWER_WAIT, self.apply_all(shard)).await.ok()??;
        let look = move |this: &Self| {
            let need = |it| this.need_of(shard, it).unwrap_or(Need::Unknown);
            question.texts.into_iter().map(need).collect()
        };
        let needs = self.read(Line::Relays, look).await.ok()?;
        (self.is_in(epoch) && self.node.route(shard).answers).then_some(needs)
    }

    /// Waits until nothing that is in any log now can still be applied here.
    async fn apply_all(&self, shard: ShardId) -> Option<()> {
        self.node.route(shard).answers.then_some(())?;
        self.confirm(shard).await?;
        let horizon = || self.node.with_consensus(move |it| it.horizon(shard));
        let last = horizon().await??.leader_last?;
        while horizon().await??.applied < last {
            sleep(PAUSE).await;
        }
        Some(())
    }

    /// What this replica's state says of a text.
    pub(super) fn need_of(&self, shard: ShardId, (edit, owned): Name) -> Option<Need> {
        let (group, _, post) = owned;
        let reader = self.node.machine().group(shard, group);
        let verdict = match reader.and_then(|it| it.decided(&[edit])) {
            Ok((_, mut verdicts)) => verdicts.pop()?,
            Err(_) if !self.node.machine().groups(shard).ok()?.contains(&group) => None,
            Err(_) => return None,
        };
        Some(match verdict {
            None if self.is_retracted(shard, owned) == Some(true) => Need::Retracted,
            None => Need::Undecided,
            Some(Decided::Saved { .. }) => {
                let kept = self.door(shard, group).ok()?.kept(&[post])?.pop()?;
                match kept.is_some_and(|it| it.version == edit) {
                    true => Need::Current,
                    false => Need::Over,
                }
            }
            Some(_) => Need::Over,
        })
    }

    /// Whether this replica's state has a post's retraction, which may have come ahead of the post.
    pub(super) fn is_retracted(
        &self,
        shard: ShardId,
        (group, owner, post): OwnedPost,
    ) -> Option<bool> {
        let reader = self.node.machine().group(shard, group).ok()?;
        match reader.posts(&[post]).ok()?.1.pop()? {
            Some(post) => Some(post.mark.is_some_and(|it| it.retracted.is_some())),
            None => reader.is_barred(&owner, Barred::Post(post)).ok(),
        }
    }
}
