//! The one way out for a body, or for a fact about a private group.
//!
//! Replies and frames are encoded only as [`Cleared`], which nothing outside this module can make.
//! They are built without bodies. A [`Door`], which knows the group's state and is alone in reading
//! the node's [`Stock`], then attaches those that the [`rule`] permits.
//!
//! | Question | Decided by |
//! |---|---|
//! | May this version's body leave? | [`rule`], for [`frames`], [`replies`] and other nodes alike |
//! | Which bodies must a waiting frame lose? | [`Withdrawal`] |
//! | May this asker have a reply? | [`access`], after the bodies are attached, with what a [`loss`] leaves in doubt |
//! | May this follower have a frame? | [`Exclusions`], which gives the [`Admitted`] that sending takes |
//! | May a relay let this member in? | The [`Roster`], by the same rule of [`access`] |
//! | What may a server with no replica pass on? | What its [`upstream`]'s door has cleared, [`texts`] that no entry has withdrawn since, and [`attachments`] whose record that has |
//!
//! Safety: a door is opened after the posts or entries were read, so it knows all that they do. It
//! is never kept across a wait. Whoever waits for a body opens another, and all is judged again.

pub(crate) mod access;
mod attachments;
mod exclusions;
mod frames;
mod joint;
mod joint_view;
mod loss;
mod replies;
mod roster;
mod rule;
mod shown;
mod texts;
pub(crate) mod upstream;
mod withdrawal;

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use hearth_core::rules::seal::LineageOf;
use hearth_core::wire::Problem;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Blob, EditId, GroupId, Page, PageKey, Seq};
use hearth_replica::ShardId;
use hearth_replica::catalog::Catalog;
use hearth_replica::machine::GroupReader;

use self::access::unreadable;
pub(crate) use self::attachments::Attachments;
pub(crate) use self::exclusions::{Admitted, Doubt, Exclusion, Exclusions};
pub(crate) use self::frames::Unsealed;
pub(crate) use self::joint::Joint;
pub(crate) use self::joint_view::JointView;
pub(crate) use self::replies::{Answer, Draft};
pub(crate) use self::roster::Roster;
pub(crate) use self::rule::{Refusal, Version};
pub(crate) use self::shown::Shown;
pub(crate) use self::texts::{Need, Text, Texts};
pub(crate) use self::withdrawal::Withdrawal;

/// One request is given bodies until they reach this size.
pub(crate) const REQUEST_BYTES: usize = 8 << 20;

/// Bodies from other nodes or from owners, each checked against its CID and not yet judged.
pub(crate) type Fetched = HashMap<BodyRef, Body>;

/// A reply or a frame that has been through a door.
#[derive(Clone)]
pub(crate) struct Cleared<T>(T);

impl<T> Cleared<T> {
    /// For encoding, or for this server's own use. There is no way back.
    pub(crate) fn into_inner(self) -> T {
        self.0
    }

    #[cfg(test)]
    pub(crate) fn for_test(inner: T) -> Self {
        Self(inner)
    }
}

impl<T> Deref for Cleared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// The bodies that a node has for one shard, whatever has become of their posts.
pub(crate) trait Stock {
    /// Whether the replica was confirmed lately, and the cache is of the present epoch. Otherwise either may
    /// have missed a retraction that readers have seen. Nor is it while a disk of bodies hangs, or once a read through
    /// this stock has been late.
    fn is_caught_up(&self) -> bool;
    /// Whether the cache has followed every entry of the group, and holds nothing withdrawn of those from `seq` on.
    fn is_clean_from(&self, seq: Seq) -> bool;
    /// The body that came with each edit, and whether it is uncached, while it is in transit.
    fn in_transit(&self, edits: &mut dyn Iterator<Item = &EditId>) -> Vec<Option<(Blob, bool)>>;
    /// Each post's cached record. This may wait for the disk, but only briefly.
    fn records(&self, posts: &[&EditId]) -> Vec<Option<Bytes>>;
    /// The same for one of a post's parts.
    fn part(&self, post: &EditId, place: u8) -> Option<Bytes>;
}

/// One group on this node, at one moment.
pub(crate) struct Door<'a> {
    id: GroupId,
    group: GroupReader,
    core: Arc<Page>,
    /// See [`rule::awaits_losses`].
    awaits_losses: bool,
    /// The epoch since whose start the shard has lost nothing.
    whole_since: u32,
    catalog: Arc<Catalog>,
    stock: Box<dyn Stock + 'a>,
}

impl<'a> Door<'a> {
    pub(crate) fn open(
        shard: ShardId,
        id: GroupId,
        group: GroupReader,
        catalog: Arc<Catalog>,
        stock: impl Stock + 'a,
    ) -> Result<Self, Problem> {
        let whole_since = catalog.whole_since(shard) as u32;
        // Before the core, or a seal that began in between would pass for one that is over.
        let lineage = (whole_since > 1).then(|| group.memo(&LineageOf));
        let lineage = lineage.transpose().map_err(unreadable)?.flatten();
        let (_, mut pages) = group.pages(&[PageKey::Core]).map_err(unreadable)?;
        let core = pages.remove(0);
        let seal = core.core().and_then(|it| it.seal.as_deref());
        Ok(Self {
            id,
            group,
            awaits_losses: rule::awaits_losses(&lineage.unwrap_or_default(), seal, whole_since),
            whole_since,
            core,
            catalog,
            stock: Box::new(stock),
        })
    }

    /// Those of `wanted` that are here and may still be kept, unless the state cannot be read. They
    /// are for another node, whose own door judges whether a reader may have them.
    #[expect(
        clippy::indexing_slicing,
        reason = "a read gives one result for each key"
    )]
    pub(crate) fn lend(&self, wanted: &[Shown]) -> Option<Vec<(Shown, Body)>> {
        // Most are not here either, and an old post's state is dearer to read than its body.
        let none = Fetched::default();
        let is_here = |shown: &&Shown| self.bodies(&[**shown], &none)[0].is_ok();
        let here = wanted.iter().filter(is_here).map(|shown| (*shown, ()));
        let current = self.still_kept(here.collect())?.into_iter();
        let current = within(REQUEST_BYTES, current.map(|(shown, ())| shown), |it| it);
        let bodies = current.iter().zip(self.bodies(&current, &none));
        Some(
            bodies
                .filter_map(|(shown, body)| Some((*shown, body.ok()?)))
                .collect(),
        )
    }

    /// The body of each version that the rule has just permitted. This may read the disk.
    fn bodies(&self, permitted: &[Shown], fetched: &Fetched) -> Vec<Result<Body, Refusal>> {
        if !self.stock.is_caught_up() {
            return vec![Err(Refusal::NotAtHand); permitted.len()];
        }
        let edits = &mut permitted.iter().map(|shown| &shown.version);
        let in_transit = self.stock.in_transit(edits);
        let elsewhere = (permitted.iter().zip(&in_transit))
            .filter(|(it, found)| it.part.is_none() && found.is_none());
        let posts = Vec::from_iter(elsewhere.map(|(it, _)| &it.reference.uri.post));
        let mut records = self.stock.records(&posts).into_iter();
        let body = |(shown, in_transit): (&Shown, Option<(Blob, bool)>)| {
            let uri = shown.reference.uri;
            let cached = || {
                let bytes = match shown.part {
                    Some(place) => self.stock.part(&uri.post, place),
                    None => records.next()?,
                };
                Some((Blob(bytes?), false))
            };
            let here = in_transit.filter(|_| shown.part.is_none()).or_else(cached);
            let here = here.filter(|(bytes, _)| shown.matches(bytes));
            let here = here.map(|(bytes, uncached)| Body {
                uri,
                bytes,
                uncached,
            });
            let body = here.or_else(|| fetched.get(&shown.reference).cloned());
            body.map(|body| shown.label(body)).ok_or(Refusal::NotAtHand)
        };
        permitted.iter().zip(in_transit).map(body).collect()
    }
}

/// The first of `items`, as far as their bodies fit in `most_bytes`.
fn within<T>(
    most_bytes: usize,
    items: impl Iterator<Item = T>,
    shown: impl Fn(&T) -> &Shown,
) -> Vec<T> {
    let mut size_bytes = 0;
    let fits = |item: &T| {
        size_bytes += shown(item).size as usize;
        size_bytes <= most_bytes
    };
    items.take_while(fits).collect()
}
