//! Other members' edits, which this server took from peers.
//!
//! A parcel is *open* until it has a verdict: it is offered to other peers, and brought to the host
//! (`carrying`). After that it is kept for its receipt, which the author may come back for, and its
//! body, which the host may ask for. Those give way when their room is needed; an open one does so
//! only if it has waited in vain for another edit.
//!
//! A body is kept only while this server would see its retraction. So it goes when the edit is
//! rejected, when the view skips entries, and when the edit turns out to be older than the view was
//! as it was taken. One that its owner forbids to cache is never kept.

mod carrying;
mod quota;
mod vetoes;
mod yielding;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{
    Action, Blob, Cid, Class, Did, EditId, Effect, Entry, GroupId, Invalid, Page, PageKey, PostAt,
    PostUri, PublicKey, Receipt, Record, Seq, Signed, Verdict,
};
use serde::{Deserialize, Serialize};

use self::carrying::Trips;
pub(crate) use self::quota::LeftOut;
pub use self::quota::Quota;
use self::vetoes::Veto;
use self::yielding::UnderSeal;
use super::{Genuine, Item, Stamp};
use crate::{Client, View};

/// One edit in the cargo, as it is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    /// The edit, signed, in a run of its own.
    pub run: Blob,
    /// Its verdict, by the host's word or signature.
    pub verdict: Option<Verdict>,
    receipt: Option<Signed<Receipt>>,
    body: Option<Blob>,
    /// Whether it was taken for a public group. What an earlier release took may not have been.
    #[serde(default)]
    is_public: bool,
    /// The member whose quota it counts against.
    from: Did,
    /// The view has seen every entry after this one while the parcel was here.
    since: Seq,
    /// Rises with each parcel taken.
    serial: u64,
}

/// A parcel, with what its run says.
struct Held {
    parcel: Parcel,
    author: Did,
    key: PublicKey,
    withdraws: bool,
    veto: Option<Veto>,
    under_seal: UnderSeal,
    /// The post that it retracts, or gives the body with this hash.
    post: Option<(PostUri, Option<Cid>)>,
    /// How often it has been put off.
    rests: u8,
}

impl Held {
    fn new(edit: &Genuine, mut parcel: Parcel) -> Self {
        let is_uncached = |body: &mut Blob| edit.item.uncached || Record::forbids_caching(body);
        parcel.body.take_if(is_uncached);
        Self {
            parcel,
            author: edit.author,
            key: edit.key,
            veto: Veto::of(&edit.action),
            withdraws: edit.action.class() == Class::Withdrawal,
            under_seal: UnderSeal::of(edit),
            post: edit
                .uri()
                .map(|uri| (uri, edit.action.content().map(|it| it.cid))),
            rests: 0,
        }
    }

    fn is_open(&self) -> bool {
        self.parcel.verdict.is_none()
    }

    /// The body that is kept.
    fn kept(&self) -> Option<BodyRef> {
        let (uri, cid) = self.post.filter(|_| self.parcel.body.is_some())?;
        Some(BodyRef { uri, cid: cid? })
    }
}

/// The parcels of one group.
#[derive(Default)]
struct Hold {
    parcels: BTreeMap<EditId, Held>,
    by_post: BTreeSet<(PostUri, EditId)>,
    /// The parcels that differ from what is stored, those that are gone included.
    changed: BTreeSet<EditId>,
    trips: Trips,
}

/// What a server carries for others. Its caller stores the [changes](Cargo::changes).
#[derive(Default)]
pub struct Cargo {
    quota: Quota,
    holds: BTreeMap<GroupId, Hold>,
    serial: u64,
}

impl Cargo {
    /// An empty cargo.
    pub fn new(quota: Quota) -> Self {
        Self {
            quota,
            ..Self::default()
        }
    }

    /// Takes up a parcel that was stored.
    pub fn restore(&mut self, parcel: Parcel) -> Result<(), Invalid> {
        let (run, body) = (parcel.run.clone(), parcel.body.clone());
        let edit = Genuine::read(
            Item {
                run,
                body,
                ..Item::default()
            },
            drop,
        )?;
        self.serial = self.serial.max(parcel.serial);
        let hold = self.holds.entry(edit.group).or_default();
        let held = Held::new(&edit, parcel);
        let is_as_stored = held.parcel.body == edit.item.body;
        hold.insert(edit.id, held);
        if is_as_stored {
            hold.changed.remove(&edit.id);
        }
        Ok(())
    }

    /// Whether there are [changes](Cargo::changes).
    pub fn has_changes(&self) -> bool {
        self.holds.values().any(|hold| !hold.changed.is_empty())
    }

    /// What to store, or else erase, in place of each parcel that has changed since the last call.
    pub fn changes(&mut self) -> Vec<(EditId, Option<Parcel>)> {
        let mut changes = Vec::new();
        self.holds.retain(|_, hold| {
            let now = |id| (id, hold.parcels.get(&id).map(|held| held.parcel.clone()));
            changes.extend(std::mem::take(&mut hold.changed).into_iter().map(now));
            !hold.parcels.is_empty()
        });
        changes
    }

    /// Whether anything is carried or kept for a group.
    pub fn has_any_of(&self, group: GroupId) -> bool {
        (self.holds.get(&group)).is_some_and(|it| !it.parcels.is_empty())
    }

    /// How many edits have no verdict yet.
    pub fn open(&self) -> usize {
        self.all().filter(|(.., held)| held.is_open()).count()
    }

    /// The verdict on an edit that is here.
    pub fn verdict(&self, group: GroupId, id: EditId) -> Option<Verdict> {
        self.get(group, id)?.parcel.verdict
    }

    /// One version of a post, if it is kept.
    pub fn body(&self, group: GroupId, wanted: &BodyRef) -> Option<Body> {
        let mut versions = self.holds.get(&group)?.of_post(wanted.uri);
        let (_, held) = versions.find(|(_, held)| held.kept() == Some(*wanted))?;
        Some(Body {
            uri: wanted.uri,
            bytes: held.parcel.body.clone()?,
            uncached: false,
        })
    }

    /// Erases every version of a post.
    pub fn erase(&mut self, group: GroupId, uri: PostUri) {
        if let Some(hold) = self.holds.get_mut(&group) {
            hold.erase(uri, |_, _| true);
        }
    }

    /// Erases every version of each purged post.
    pub fn purge(&mut self, directives: &crate::Directives) {
        for hold in self.holds.values_mut() {
            let posts = hold.by_post.iter().map(|it| it.0);
            let purged = posts.filter(|it| directives.purged.contains_key(&it.post));
            for uri in Vec::from_iter(purged) {
                hold.erase(uri, |_, _| true);
            }
        }
    }

    /// Lets go of an edit, which the server now sends as one of its own.
    pub fn discard(&mut self, group: GroupId, id: EditId) {
        if let Some(hold) = self.holds.get_mut(&group) {
            hold.remove(id);
        }
    }

    /// Erases all that is held of a group.
    pub fn forget(&mut self, group: GroupId) {
        if let Some(hold) = self.holds.get_mut(&group) {
            hold.retain(|_| false);
        }
    }

    /// The open parcels of a group.
    pub(super) fn stamps(&self, group: GroupId) -> Vec<Stamp> {
        let parcels = self
            .holds
            .get(&group)
            .into_iter()
            .flat_map(|hold| &hold.parcels);
        let stamp = |(&id, held): (_, &Held)| {
            let body = u8::from(held.parcel.body.is_some()) * Stamp::BODY;
            Stamp {
                id,
                marks: (u8::from(held.withdraws) * Stamp::WITHDRAWS) | body,
            }
        };
        parcels
            .filter(|(_, held)| held.is_open())
            .map(stamp)
            .collect()
    }

    /// The log of a group in which an edit is held, and its author.
    pub(super) fn log_of(&self, group: GroupId, id: EditId) -> Option<(GroupId, Did)> {
        let mut holds = self
            .holds
            .range(group.family())
            .filter(|it| group.contains_log(it.0));
        holds.find_map(|(log, hold)| Some((*log, hold.parcels.get(&id)?.author)))
    }

    /// Whether a peer that has `stamp` has something that would be taken.
    #[expect(clippy::indexing_slicing, reason = "a group with a parcel has a hold")]
    pub(super) fn lacks(&self, group: GroupId, stamp: Stamp) -> bool {
        self.get(group, stamp.id).is_none_or(|held| {
            let bare = held.is_open() && held.parcel.body.is_none() && stamp.has(Stamp::BODY);
            bare && held
                .post
                .is_some_and(|(uri, _)| !self.holds[&group].is_retracted(uri))
        })
    }

    pub(super) fn item(&self, group: GroupId, id: EditId) -> Option<Item> {
        let Held {
            parcel, withdraws, ..
        } = self.get(group, id)?;
        Some(Item {
            run: parcel.run.clone(),
            body: parcel.body.clone(),
            private: !(parcel.is_public || *withdraws),
            ..Item::default()
        })
    }

    /// An edit's author, and the host's receipt for it.
    pub(super) fn receipt(&self, group: GroupId, id: EditId) -> Option<(Did, Signed<Receipt>)> {
        let held = self.get(group, id)?;
        Some((held.author, held.parcel.receipt.clone()?))
    }

    /// Whether an edit is a saved text whose receipt does not say that the host keeps it.
    pub(super) fn is_unkept(&self, group: GroupId, id: EditId) -> bool {
        let text = (self.get(group, id)).filter(|it| matches!(it.post, Some((_, Some(_)))));
        let receipt = text.and_then(|it| it.parcel.receipt.as_ref()?.unverified().ok());
        receipt.is_some_and(|it| !it.kept && matches!(it.verdict, Verdict::Saved(_)))
    }

    /// Takes those of `edits` that there is room for, and returns how many are new and how many are
    /// left. A retraction erases its
    /// post's bodies even if there is none.
    pub(super) fn take(
        &mut self,
        client: &mut Client,
        group: GroupId,
        from: Did,
        edits: Vec<Genuine>,
        left_out: &mut LeftOut,
    ) -> (u64, u64) {
        // A withdrawal has no body, so no view need watch for its retraction.
        let withdraws = |it: &Genuine| it.action.class() == Class::Withdrawal;
        let unseen = (group.is_channel() && edits.iter().all(withdraws)).then(Default::default);
        let seen = client.view(group).map(|it| (it.seq(), retracted_in(it)));
        let Some((since, mut retracted)) = seen.or(unseen) else {
            return (0, 0);
        };
        let retractions = edits
            .iter()
            .filter(|it| matches!(it.action, Action::Retract { .. }));
        for uri in retractions.filter_map(Genuine::uri) {
            self.erase(group, uri);
            client.erase(group, uri);
            retracted.insert(uri);
        }
        let (mut room, mut taken, mut left) = (self.room(&from), 0, 0);
        for edit in edits {
            let hold = self.holds.entry(group).or_default();
            let shown = |uri| !retracted.contains(&uri) && !hold.is_retracted(uri);
            let body = edit
                .item
                .body
                .clone()
                .filter(|_| edit.uri().is_some_and(shown));
            let known = hold.parcels.get(&edit.id);
            if known
                .is_some_and(|held| body.is_none() || held.parcel.body.is_some() || !held.is_open())
            {
                continue;
            }
            self.serial += 1;
            let (run, serial) = (edit.item.run.clone(), self.serial);
            let parcel = Parcel {
                run,
                verdict: None,
                receipt: None,
                body,
                is_public: !edit.item.private && known.is_none_or(|it| it.parcel.is_public),
                from,
                since,
                serial,
            };
            let held = Held::new(&edit, parcel);
            let is_taken = match known {
                Some(_) => room.claim(&held),
                None => room.claim_in_turn(&held, left_out),
            };
            if is_taken {
                hold.insert(edit.id, held);
                taken += 1;
            } else {
                left += 1;
            }
        }
        self.make_room(&from);
        if let Some(hold) = self.holds.get_mut(&group) {
            hold.recall_vetoed(client, group);
        }
        self.drive(client);
        (taken, left)
    }

    /// Takes in a receipt whose signature holds.
    pub(super) fn prove(&mut self, receipt: &Receipt, signed: Signed<Receipt>) {
        if let Some(hold) = self.holds.get_mut(&receipt.group) {
            hold.prove(receipt, signed);
        }
    }

    fn get(&self, group: GroupId, id: EditId) -> Option<&Held> {
        self.holds.get(&group)?.parcels.get(&id)
    }

    fn all(&self) -> impl Iterator<Item = (GroupId, EditId, &Held)> {
        let holds = self.holds.iter();
        holds.flat_map(|(&group, hold)| {
            hold.parcels
                .iter()
                .map(move |(&id, held)| (group, id, held))
        })
    }
}

impl Hold {
    fn insert(&mut self, id: EditId, held: Held) {
        self.by_post.extend(held.post.map(|(uri, _)| (uri, id)));
        if held.parcel.receipt.is_none() {
            self.trips.plan(id, &held, 0);
        }
        self.trips.announced &= held.is_open();
        self.parcels.insert(id, held);
        self.changed.insert(id);
    }

    fn remove(&mut self, id: EditId) {
        if let Some(held) = self.parcels.remove(&id) {
            held.post.map(|(uri, _)| self.by_post.remove(&(uri, id)));
            self.trips.end(id);
            self.changed.insert(id);
        }
    }

    fn retain(&mut self, stays: impl Fn(&Held) -> bool) {
        let gone = self.parcels.iter().filter(|(_, held)| !stays(held));
        for id in gone.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.remove(id);
        }
    }

    #[expect(clippy::indexing_slicing, reason = "only parcels are indexed")]
    fn of_post(&self, uri: PostUri) -> impl Iterator<Item = (EditId, &Held)> {
        let ids = self
            .by_post
            .range((uri, EditId([0; 28]))..=(uri, EditId([0xff; 28])));
        ids.map(|(_, id)| (*id, &self.parcels[id]))
    }

    fn is_retracted(&self, uri: PostUri) -> bool {
        self.of_post(uri).any(|(_, held)| held.withdraws)
    }

    /// Erases those versions of a post that `goes` picks.
    #[expect(clippy::expect_used, reason = "it was just listed")]
    fn erase(&mut self, uri: PostUri, goes: impl Fn(EditId, &Held) -> bool) {
        let gone = self
            .of_post(uri)
            .filter(|(id, held)| held.parcel.body.is_some() && goes(*id, held));
        for id in gone.map(|(id, _)| id).collect::<Vec<_>>() {
            self.parcels.get_mut(&id).expect("just listed").parcel.body = None;
            self.changed.insert(id);
        }
    }

    fn decide(&mut self, id: EditId, verdict: Verdict) {
        let Some(held) = self.parcels.get_mut(&id).filter(|held| held.is_open()) else {
            return;
        };
        let parcel = &mut held.parcel;
        let watched = matches!(verdict, Verdict::Saved(seq) if seq > parcel.since);
        parcel.body.take_if(|_| !watched);
        (parcel.verdict, held.rests) = (Some(verdict), 0);
        self.trips.end(id);
        self.trips.plan(id, held, 0);
        self.trips.unannounced.extend(held.kept());
        self.changed.insert(id);
        self.drop_erased_in_vain(id);
    }

    fn prove(&mut self, receipt: &Receipt, signed: Signed<Receipt>) {
        self.decide(receipt.id, receipt.verdict);
        if let Some(held) = self.parcels.get_mut(&receipt.id) {
            held.parcel.receipt = Some(signed);
            self.changed.insert(receipt.id);
        }
    }

    /// Takes in an entry that the view has applied.
    fn apply(&mut self, entry: &Entry) {
        self.decide(entry.id, Verdict::Saved(entry.seq));
        let own = |post| PostUri {
            owner: entry.author,
            post,
        };
        let older = |_, held: &Held| matches!(held.parcel.verdict, Some(Verdict::Saved(seq)) if seq < entry.seq);
        match entry.effect {
            Effect::Retract { post, .. } => self.erase(own(post), |_, _| true),
            Effect::Revise(revised) => self.erase(own(revised.post), older),
            _ => {}
        }
    }
}

/// The retracted posts that a view knows of: by its pages, and by its newest frames, which also
/// show those that were retracted before they arrived.
fn retracted_in(view: &View) -> HashSet<PostUri> {
    let mut retracted = HashSet::default();
    for page in view.pages() {
        if let (PageKey::Marks(channel, _), Page::Marks(marks)) = page {
            let gone = marks.iter().filter(|mark| mark.retracted.is_some());
            let posts = gone.filter_map(|mark| {
                view.post(PostAt {
                    channel,
                    index: mark.index,
                })
                .ok()?
            });
            retracted.extend(posts.map(|post| post.uri));
        }
    }
    let sections = view.recent.frames.iter().flat_map(|frame| &frame.sections);
    let common = sections.filter(|section| section.channel.is_none());
    for bytes in common.flat_map(|section| section.encoded_entries().unwrap_or_default()) {
        if let Ok(Entry {
            author: owner,
            effect: Effect::Retract { post, .. },
            ..
        }) = Entry::decode(bytes)
        {
            retracted.insert(PostUri { owner, post });
        }
    }
    retracted
}
