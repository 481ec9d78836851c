//! Which files an uncached revision pins.
//!
//! Its text says that, but is here for only a few seconds, and a replica that was away never sees it. So each
//! replica that does see it keeps the list with its [marks](super::marks), and gives it to those that ask.
//!
//! Safety: a list is made only from the text that its edit pins, and counts only for that edit. With no list,
//! a post's files stay.

use std::collections::BTreeMap;

use hearth_core::{Content, EditId, GroupId, Seq};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::ward::Ward;
use super::{Bodies, Shown, parts};
use crate::node::Request;

/// For each post whose newest known revision is uncached: its entry and edit, and the parts that may stay cached.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Pins(BTreeMap<EditId, (Seq, EditId, Vec<Content>)>);

/// Asks for the lists of some versions.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsPinned(ShardId, Vec<Shown>);

impl Request for WhatIsPinned {
    const NAME: &'static str = "pinned parts";
    type Reply = Vec<Option<Vec<Content>>>;
}

impl Pins {
    pub(super) fn of(&self, version: &Shown) -> Option<Vec<Content>> {
        let (_, edit, pinned) = self.0.get(&version.reference.uri.post)?;
        (*edit == version.version).then(|| pinned.clone())
    }

    /// Takes the list of the edit that is entry `seq`, unless there is a later one.
    pub(super) fn add(&mut self, post: EditId, (seq, edit): (Seq, EditId), pinned: Vec<Content>) {
        self.outdate(&post, Some(seq));
        self.0.entry(post).or_insert((seq, edit, pinned));
    }

    /// Drops a post's list if it is older than the entry that made its `current` version, or there is none.
    pub(super) fn outdate(&mut self, post: &EditId, current: Option<Seq>) {
        if (self.0.get(post)).is_some_and(|it| current.is_none_or(|seq| it.0 < seq)) {
            self.0.remove(post);
        }
    }
}

impl Bodies {
    pub(super) fn list_pins(
        &self,
        WhatIsPinned(shard, versions): WhatIsPinned,
    ) -> Vec<Option<Vec<Content>>> {
        let ward = self.ward(shard);
        let marks = ward.marks.lock();
        versions.iter().map(|it| marks.pins.of(it)).collect()
    }

    /// Asks `node` about those of some `lacking` bodies that are revisions of posts with files here, and has
    /// those swept that it knows of. Gives `None` if it does not answer.
    pub(super) async fn borrow_pins(
        &self,
        node: NodeId,
        (ward, group): (&Ward, GroupId),
        lacking: &[(Seq, Shown)],
    ) -> Option<()> {
        let is_due = |(_, it): &&(Seq, Shown)| {
            let post = it.reference.uri.post;
            it.part.is_none()
                && it.version != post
                && parts::may_have(&ward.parts, &post)
                && ward.marks.lock().pins.of(it).is_none()
        };
        let (seqs, due): (Vec<Seq>, Vec<Shown>) = lacking.iter().filter(is_due).copied().unzip();
        if due.is_empty() {
            return Some(());
        }
        let question = WhatIsPinned(ward.shard, due);
        let lists = self.ask_fellow(node, &question).await?;
        let mut marks = ward.marks.lock();
        for ((seq, version), pinned) in seqs.into_iter().zip(question.1).zip(lists) {
            let post = version.reference.uri.post;
            if let Some(pinned) = pinned {
                marks.pins.add(post, (seq, version.version), pinned);
                marks.of(group).unswept.insert(seq);
                ward.to_sweep.notify_one();
            }
        }
        Some(())
    }
}
