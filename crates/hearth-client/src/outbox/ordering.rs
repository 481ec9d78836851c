//! Keeping each member's [`Order`] in step with the lanes that send their edits.

use hearth_core::page::Core;
use hearth_core::{Did, Edit, EditId, GroupId, PublicKey, Signature, Verdict};

use super::lane::Kind;
use super::order::{Gate, Order};
use super::{Closing, Outbox};

/// A member in a group.
pub(super) type Pair = (GroupId, Did);

impl Outbox {
    /// Gives a pending edit its place after those that are here. `is_own` says that a lane seals it.
    pub(crate) fn expect(
        &mut self,
        pair: Pair,
        (id, edit): (EditId, &Edit),
        (key, is_own): (PublicKey, bool),
        core: Option<&Core>,
    ) {
        if Order::takes(edit) {
            self.begin_order(pair);
        }
        self.with_order(pair, |order| {
            order.look_at(core, &edit.action);
            order.add(id, edit, key, is_own);
        });
    }

    /// Gives an edit from before a loss its place, ahead of the new ones.
    pub(crate) fn expect_again(
        &mut self,
        pair: Pair,
        (id, edit): (EditId, &Edit),
        key: PublicKey,
        turn: u64,
    ) {
        self.begin_order(pair);
        self.with_order(pair, |order| order.add_apart(id, edit, key, turn));
    }

    pub(crate) fn lacks(&mut self, pair: Pair, id: EditId) {
        self.with_order(pair, |order| order.lacks(id));
    }

    pub(crate) fn strand(&mut self, pair: Pair, id: EditId) {
        self.with_order(pair, |order| order.strand(id));
    }

    /// An edit holds up no other any more.
    pub(crate) fn settle(&mut self, pair: Pair, id: EditId, verdict: Option<Verdict>) {
        self.with_order(pair, |order| order.end(id, verdict));
        if verdict.is_some() {
            self.wake(id);
        }
    }

    pub(crate) fn waive(&mut self, pair: Pair, join: EditId) {
        self.with_order(pair, |order| order.waive(join));
    }

    /// Whether an edit is pending here, and what it is held back for.
    pub(crate) fn hold_on(&mut self, pair: Pair, id: &EditId) -> Option<Option<EditId>> {
        self.replan(pair);
        self.orders.get(&pair)?.gate(id).map(|gate| match gate {
            Gate::Held(awaited) => Some(awaited),
            Gate::Open | Gate::Unchained | Gate::Behind(_) => None,
        })
    }

    pub(crate) fn texts_behind(&mut self, pair: Pair, id: EditId) -> Vec<EditId> {
        self.replan(pair);
        (self.orders.get(&pair)).map_or(Vec::new(), |it| it.texts_behind(id))
    }

    pub(crate) fn may_entrust(&mut self, pair: Pair, id: &EditId) -> bool {
        self.replan(pair);
        self.orders.get(&pair).is_some_and(|it| it.may_entrust(id))
    }

    pub(crate) fn comes_before(&mut self, pair: Pair, earlier: &EditId, later: &EditId) -> bool {
        self.replan(pair);
        (self.orders.get(&pair)).is_some_and(|it| it.comes_before(earlier, later))
    }

    pub(crate) fn permit(&mut self, pair: Pair, id: EditId, unchaining: Signature) {
        self.with_order(pair, |order| order.permit(id, unchaining));
    }

    pub(crate) fn closing(&self, pair: Pair, id: &EditId) -> Option<Closing> {
        self.orders.get(&pair)?.closing(id)
    }

    pub(crate) fn texts_resting_on(&mut self, pair: Pair, id: &EditId) -> Vec<EditId> {
        if self.closing(pair, id).is_none() {
            return Vec::new();
        }
        self.replan(pair);
        self.orders[&pair].texts_after(id)
    }

    pub(crate) fn built_on(&mut self, pair: Pair, id: EditId) -> Vec<EditId> {
        self.replan(pair);
        (self.orders.get(&pair)).map_or(Vec::new(), |it| it.built_on(id))
    }

    /// Says what a group's view has of its channels, and whether that is stale.
    pub(crate) fn review(&mut self, group: GroupId, core: Option<&Core>, is_stale: bool) {
        let is_stale = is_stale && core.is_some();
        let is_news = match is_stale {
            true => self.stale_views.insert(group),
            false => self.stale_views.remove(&group),
        };
        if is_news {
            self.with_orders(Some(group), |order| order.review(core, is_stale));
        }
    }

    fn begin_order(&mut self, pair: Pair) {
        let (may_unchain, stale) = (!self.lacks_unchaining, &self.stale_views);
        let new = || Box::new(Order::new(pair.1, may_unchain, stale.contains(&pair.0)));
        self.orders.entry(pair).or_insert_with(new);
    }

    /// Changes a member's order, if they have one.
    pub(super) fn with_order(&mut self, pair: Pair, change: impl FnOnce(&mut Order)) {
        let Some(order) = self.orders.get_mut(&pair) else {
            return;
        };
        change(order);
        if order.is_stale {
            self.stale.insert(pair);
        }
        if order.is_empty() {
            self.orders.remove(&pair);
        }
    }

    /// Changes every order in a group, or in all.
    pub(super) fn with_orders(&mut self, group: Option<GroupId>, change: impl Fn(&mut Order)) {
        let pairs = self.orders.keys().copied();
        for pair in Vec::from_iter(pairs.filter(|it| group.is_none_or(|group| it.0 == group))) {
            self.with_order(pair, &change);
        }
    }

    pub(super) fn replan_all(&mut self) {
        while let Some(&pair) = self.stale.first() {
            self.replan(pair);
        }
    }

    /// Brings a member's order up to date, and gives a turn to the edits that may now be free.
    pub(super) fn replan(&mut self, pair: Pair) {
        if !self.stale.remove(&pair) {
            return;
        }
        self.orders.entry(pair).and_modify(|order| order.replan());
        for number in self.lanes_of(pair.0, pair.1) {
            let lane = self.lanes.get_mut(&number).expect("a listed lane");
            lane.reconsider(self.orders.get(&pair).map(|it| &**it));
            for kind in Kind::ALL {
                self.list((number, kind));
            }
        }
    }
}
