//! Keeping each member's [`Order`] in step with the lanes that send their edits.

use hearth_core::page::Core;
use hearth_core::{Did, Edit, EditId, GroupId, PublicKey, Signature, Verdict};

use super::Outbox;
use super::lane::Kind;
use super::order::{Gate, Holds, Order, Origin};

/// A member in a group.
pub(super) type Pair = (GroupId, Did);

impl Outbox {
    /// Gives a pending edit its place after those that are here.
    pub(crate) fn expect(
        &mut self,
        pair: Pair,
        (id, edit): (EditId, &Edit),
        (key, origin): (PublicKey, Origin),
        core: Option<&Core>,
    ) {
        if Order::takes(edit) {
            self.begin_order(pair);
        }
        self.with_order(pair, |order| {
            order.look_at(pair.0, core, &edit.action);
            order.add(id, edit, key, origin);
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
        if let Some(verdict) = verdict {
            self.guard_behind(pair, id, verdict);
            self.guards.end(&id);
            self.wake(id);
        }
        self.with_order(pair, |order| order.end(id, verdict));
    }

    pub(crate) fn waive(&mut self, pair: Pair, join: EditId) {
        self.with_order(pair, |order| order.waive(join));
    }

    /// An edit that this one waits for, here or at the host, other than by its chain or its action.
    pub(crate) fn hold_on(&mut self, pair: Pair, id: &EditId) -> Option<EditId> {
        self.replan(pair);
        let order = self.orders.get(&pair)?;
        match order.gate(id)? {
            Gate::Held(awaited) => Some(awaited),
            Gate::Open | Gate::Unchained => order.guards(id).chain(order.behind(id)).last(),
        }
    }

    pub(crate) fn ahead_of(&mut self, pair: Pair, id: &EditId) -> Option<EditId> {
        (self.hold_on(pair, id)).or_else(|| self.orders.get(&pair)?.needed_by(id))
    }

    pub(crate) fn texts_behind(&mut self, pair: Pair, id: EditId) -> Vec<EditId> {
        self.replan(pair);
        (self.orders.get(&pair)).map_or(Vec::new(), |it| it.texts_behind(id))
    }

    pub(crate) fn may_entrust(&mut self, pair: Pair, id: &EditId) -> bool {
        self.with_order(pair, |order| order.doubt_binding(id));
        self.replan(pair);
        self.orders.get(&pair).is_some_and(|it| it.may_entrust(id)) && self.guards.of(id).is_empty()
    }

    pub(crate) fn comes_before(&mut self, pair: Pair, earlier: &EditId, later: &EditId) -> bool {
        self.replan(pair);
        (self.orders.get(&pair)).is_some_and(|it| it.comes_before(earlier, later))
    }

    pub(crate) fn permit(&mut self, pair: Pair, id: EditId, unchaining: Signature) {
        self.with_order(pair, |order| order.permit(id, unchaining));
    }

    pub(crate) fn fails(&self, pair: Pair, id: &EditId, verdict: Verdict) -> bool {
        matches!(verdict, Verdict::Rejected(_))
            && (self.orders.get(&pair)).is_some_and(|it| it.fails(id, verdict))
    }

    pub(crate) fn built_on(&mut self, pair: Pair, id: EditId) -> Vec<EditId> {
        let mut edits = [id].into();
        self.with_order(pair, |order| order.add_dependents(&mut edits));
        edits.into_iter().filter(|it| *it != id).collect()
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
        let doubts_channels = self.stale_views.contains(&pair.0);
        (self.orders.entry(pair)).or_insert_with(|| Box::new(Order::new(pair.1, doubts_channels)));
    }

    /// Changes a member's order, if they have one.
    pub(super) fn with_order(&mut self, pair: Pair, change: impl FnOnce(&mut Order)) {
        let Some(order) = self.orders.get_mut(&pair) else {
            return;
        };
        let reached = order.reaches_across();
        change(order);
        let matters = reached || order.reaches_across() || pair.0.is_channel();
        if order.is_stale {
            self.stale.insert(pair);
        }
        if order.is_empty() {
            self.orders.remove(&pair);
        }
        if matters {
            self.review_across(pair);
        }
    }

    /// A member's orders in all the logs of the group that has this one.
    pub(super) fn orders_around(&self, (log, author): Pair) -> Vec<(GroupId, &Order)> {
        let (mut next, last) = log.family().into_inner();
        let mut found = Vec::new();
        // Each step passes a log, however many members have edits for it.
        while let Some((&(log, whose), order)) = self.orders.range((next, author)..).next()
            && log <= last
        {
            found.extend((whose == author).then_some((log, &**order)));
            match (log > next && whose != author, successor(log)) {
                (true, _) => next = log,
                (false, Some(following)) => next = following,
                (false, None) => break,
            }
        }
        found
    }

    /// Works out anew which of a member's edits wait for one in another log of their group.
    fn review_across(&mut self, pair: Pair) {
        let all = self.orders_around(pair).into_iter();
        let (private, own): (Vec<_>, Vec<_>) = all.partition(|it| it.0.is_channel());
        let on_texts = || {
            own.first()
                .map_or_else(Holds::default, |it| it.1.holds_on_texts())
        };
        let mut holds = Vec::from_iter(private.iter().map(|it| (it.0, on_texts())));
        holds.extend(own.iter().map(|(id, it)| (*id, it.holds_by(*id, &private))));
        for (log, holds) in holds {
            if let Some(order) = self.orders.get_mut(&(log, pair.1)) {
                order.hold(holds);
                self.stale.extend(order.is_stale.then_some((log, pair.1)));
            }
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
    #[expect(clippy::expect_used, reason = "the lane is listed")]
    pub(super) fn replan(&mut self, pair: Pair) {
        if !self.stale.remove(&pair) {
            return;
        }
        self.orders.entry(pair).and_modify(|order| order.replan());
        // The plan says what is jammed, and so what an ending may pass.
        if pair.0.is_channel() {
            self.review_across(pair);
        }
        for number in self.lanes_of(pair.0, pair.1) {
            let lane = self.lanes.get_mut(&number).expect("a listed lane");
            lane.reconsider(self.orders.get(&pair).map(|it| &**it));
            for kind in Kind::ALL {
                self.list((number, kind));
            }
        }
    }
}

/// The next id in order.
fn successor(mut id: GroupId) -> Option<GroupId> {
    for byte in id.0.iter_mut().rev() {
        *byte = byte.wrapping_add(1);
        if *byte != 0 {
            return Some(id);
        }
    }
    None
}
