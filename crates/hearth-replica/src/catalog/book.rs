//! The operator's orders in a form that outlasts the catalog.
//!
//! A disaster can take the end of the catalog's log, so orders are also kept outside it. Copies are
//! merged, and the result does not depend on their order or on repeats: purges and revocations only
//! add up, and of a group's suspensions and resumptions the one with the highest turn stands.

use std::collections::BTreeMap;
use std::ops::Range;

use hearth_core::{EditId, GroupId, Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::{Catalog, NodeId, Order};

/// The place of a suspension or resumption among those of its group. The epoch comes first, so an
/// order that is given after a disaster is above any that the disaster hid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Turn {
    epoch: u64,
    number: u64,
}

/// An order that has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Given {
    /// What was ordered.
    pub order: Order,
    /// It is the default for a purge or a revocation.
    turn: Turn,
}

/// What an order is about. A book has one order for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Group(GroupId),
    Post(EditId),
    Relay(PublicKey),
    Node(Hash, NodeId),
    Proofs(u32, u32),
    Key(u32),
}

impl Given {
    /// The order that the signing key with this serial replaces all before it.
    pub fn replacing_keys(serial: u32) -> Self {
        Self::for_good(Order::ReplaceKey(serial))
    }

    /// The order that shuts `node` out of `cluster`.
    pub fn removing(cluster: Hash, node: NodeId) -> Self {
        Self::for_good(Order::RemoveNode(cluster, node))
    }

    /// The order that says whether the lost edits that these keys have proved can return by those proofs.
    pub fn on_lost_proofs(serials: Range<u32>, count: bool) -> Self {
        let (from, until) = (serials.start, serials.end);
        Self::for_good(Order::LostProofs { from, until, count })
    }

    fn for_good(order: Order) -> Self {
        let turn = Turn::default();
        Self { order, turn }
    }

    fn subject(self) -> Subject {
        match self.order {
            Order::Suspend(group) | Order::Resume(group) => Subject::Group(group),
            Order::Purge(_, post) => Subject::Post(post),
            Order::RevokeRelay(key) => Subject::Relay(key),
            Order::ReplaceKey(serial) => Subject::Key(serial),
            Order::RemoveNode(cluster, node) => Subject::Node(cluster, node),
            Order::LostProofs { from, until, .. } => Subject::Proofs(from, until),
        }
    }

    /// Of two orders that were given at once, the stricter stands.
    fn overrules(self, other: Option<Self>) -> bool {
        let is_strict = |it| {
            matches!(
                it,
                Order::Suspend(_) | Order::LostProofs { count: false, .. }
            )
        };
        let rank = |given: Self| (given.turn, is_strict(given.order));
        other.is_none_or(|other| rank(self) > rank(other))
    }
}

/// The newest order about each group, post, relay, node and signing key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Given>", into = "Vec<Given>")]
pub struct OrderBook(BTreeMap<Subject, Given>);

impl OrderBook {
    /// Takes in whatever is news, and says whether any was.
    pub fn merge(&mut self, orders: impl IntoIterator<Item = Given>) -> bool {
        let mut is_changed = false;
        for given in orders {
            if self.lacks(given) {
                self.0.insert(given.subject(), given);
                is_changed = true;
            }
        }
        is_changed
    }

    /// Whether `given` would be news.
    pub fn lacks(&self, given: Given) -> bool {
        given.overrules(self.0.get(&given.subject()).copied())
    }

    /// The last epoch that it knows of, or 0.
    pub fn last_epoch(&self) -> u64 {
        self.iter().map(|it| it.turn.epoch).max().unwrap_or(0)
    }

    /// The serial of the last signing key that it knows of, or 0.
    pub fn last_serial(&self) -> u32 {
        match self.0.last_key_value() {
            Some((Subject::Key(serial), _)) => *serial,
            _ => 0,
        }
    }

    /// The serials that each replacement has ended.
    pub fn replaced_keys(&self) -> impl Iterator<Item = Range<u32>> {
        let mut start = 0;
        self.0.keys().filter_map(move |subject| match *subject {
            Subject::Key(end) => Some(std::mem::replace(&mut start, end)..end),
            _ => None,
        })
    }

    /// The nodes that are shut out of `cluster`.
    pub fn removed(&self, cluster: Hash) -> impl Iterator<Item = NodeId> {
        let all = Subject::Node(cluster, NodeId(0))..=Subject::Node(cluster, NodeId(u16::MAX));
        self.0.range(all).filter_map(|(subject, _)| match subject {
            Subject::Node(_, node) => Some(*node),
            _ => None,
        })
    }

    /// Its orders.
    pub fn iter(&self) -> impl Iterator<Item = Given> {
        self.0.values().copied()
    }
}

impl From<Vec<Given>> for OrderBook {
    fn from(orders: Vec<Given>) -> Self {
        let mut book = Self::default();
        book.merge(orders);
        book
    }
}

impl From<OrderBook> for Vec<Given> {
    fn from(book: OrderBook) -> Self {
        book.0.into_values().collect()
    }
}

impl Catalog {
    /// The orders that this catalog has carried out, but for suspensions that have no turn.
    pub fn given(&self) -> impl Iterator<Item = Given> {
        let purges = self.orders.purged.iter();
        let purges = purges.map(|(post, group)| Order::Purge(*group, *post));
        let revocations = self.orders.revoked.iter().copied().map(Order::RevokeRelay);
        let turns = self.turns.keys().filter_map(|group| self.standing(*group));
        let keys = self.replaced_keys.iter().map(|(&serial, &turn)| Given {
            order: Order::ReplaceKey(serial),
            turn,
        });
        let for_good = purges.chain(revocations).map(Given::for_good);
        let proofs = self.lost_proofs.values().copied();
        for_good.chain(turns).chain(keys).chain(proofs)
    }

    /// The serial of the last signing key that the operator put in an older one's place, or 0.
    pub fn least_serial(&self) -> u32 {
        self.replaced_keys.keys().next_back().copied().unwrap_or(0)
    }

    /// The serials of the keys that may have proved what a disaster took, but for those that were stolen.
    pub fn needed_keys(&self) -> Vec<Range<u32>> {
        let with = |wanted: bool| {
            self.lost_proofs
                .values()
                .filter_map(move |it| match it.order {
                    Order::LostProofs { from, until, count } if count == wanted => {
                        Some(from..until)
                    }
                    _ => None,
                })
        };
        with(false).fold(with(true).collect(), |needed: Vec<_>, stolen| {
            let around = |it: Range<u32>| {
                [
                    it.start..it.end.min(stolen.start),
                    it.start.max(stolen.end)..it.end,
                ]
            };
            needed
                .into_iter()
                .flat_map(around)
                .filter(|it| !it.is_empty())
                .collect()
        })
    }

    /// What to put into the catalog so that `order` stands. A copy that lags may give too low a
    /// turn. Suspensions from format 1, which have no turn, get one along with it.
    pub fn give(&self, order: Order) -> Vec<Given> {
        let with_turn = |order: Order| match order {
            Order::Suspend(group) | Order::Resume(group) => {
                let last = self.turns.get(&group).copied().unwrap_or_default();
                let (epoch, number) = (last.epoch.max(self.epoch), last.number.saturating_add(1));
                let turn = Turn { epoch, number };
                Given { order, turn }
            }
            Order::Purge(..)
            | Order::RevokeRelay(_)
            | Order::RemoveNode(..)
            | Order::LostProofs { .. } => Given::for_good(order),
            Order::ReplaceKey(_) => {
                let (epoch, number) = (self.epoch, 0);
                let turn = Turn { epoch, number };
                Given { order, turn }
            }
        };
        let (given, suspended) = (with_turn(order), self.orders.suspended.iter());
        let old = suspended.filter(|group| !self.turns.contains_key(group));
        let old = old.map(|group| with_turn(Order::Suspend(*group)));
        let old = old.filter(|old| old.subject() != given.subject());
        old.chain([given]).collect()
    }

    /// Whether this catalog has neither carried out `given` nor something that overrules it.
    pub fn lacks_order(&self, given: Given) -> bool {
        match given.subject() {
            Subject::Group(group) => given.overrules(self.standing(group)),
            Subject::Post(_) | Subject::Relay(_) => !self.orders.has(given.order),
            Subject::Key(serial) => !self.replaced_keys.contains_key(&serial),
            Subject::Proofs(from, until) => {
                given.overrules(self.lost_proofs.get(&(from, until)).copied())
            }
            // A catalog does not know which cluster it is of. It takes removals from a recovery.
            Subject::Node(..) => false,
        }
    }

    pub(super) fn carry_out(&mut self, given: Given) {
        if self.lacks_order(given) {
            self.orders.apply(given.order);
            match given.subject() {
                Subject::Group(group) => drop(self.turns.insert(group, given.turn)),
                Subject::Key(serial) => drop(self.replaced_keys.insert(serial, given.turn)),
                Subject::Proofs(from, until) => drop(self.lost_proofs.insert((from, until), given)),
                Subject::Post(_) | Subject::Relay(_) | Subject::Node(..) => {}
            }
        }
    }

    fn standing(&self, group: GroupId) -> Option<Given> {
        let order = match self.orders.suspended.contains(&group) {
            true => Order::Suspend(group),
            false => Order::Resume(group),
        };
        let turn = *self.turns.get(&group)?;
        Some(Given { order, turn })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::catalog::Change;

    fn founded() -> Catalog {
        Catalog {
            epoch: 1,
            ..Catalog::default()
        }
    }

    #[test]
    fn a_key_is_replaced_at_once_and_for_every_later_epoch() {
        let mut catalog = founded();
        let replace = |catalog: &mut Catalog, serial| {
            catalog.apply(Change::Orders(catalog.give(Order::ReplaceKey(serial))));
            catalog.least_serial()
        };
        assert_eq!(replace(&mut catalog, 10), 10);
        catalog.apply(Change::StartEpoch(2));
        assert_eq!(replace(&mut catalog, 20), 20);
        assert_eq!(replace(&mut catalog, 15), 20);
        let mut restored = founded();
        restored.apply(Change::StartEpoch(3));
        restored.apply(Change::Orders(catalog.given().collect()));
        assert_eq!(restored.least_serial(), 20);
        let book = OrderBook::from(Vec::from_iter(restored.given()));
        assert_eq!((book.last_epoch(), book.last_serial()), (2, 20));
    }

    #[test]
    fn a_key_that_was_called_stolen_is_never_needed_whatever_else_was_said() {
        let said = [(1..9, true), (3..5, true), (3..5, false), (8..12, false)];
        let mut said = Vec::from(said.map(|(keys, count)| Given::on_lost_proofs(keys, count)));
        for seed in 0..20 {
            said.shuffle(&mut StdRng::seed_from_u64(seed));
            let (mut catalog, mut restored) = (founded(), founded());
            catalog.apply(Change::Orders(said.clone()));
            restored.apply(Change::Orders(catalog.given().collect()));
            assert_eq!(restored.needed_keys(), [1..3, 5..8]);
        }
    }

    #[test]
    fn the_last_order_stands_in_whatever_order_the_copies_come_back() {
        for seed in 0..200 {
            let (mut rng, mut catalog) = (StdRng::seed_from_u64(seed), founded());
            let (mut all, mut suspended) = (Vec::new(), BTreeMap::new());
            let mut backup = catalog.clone();
            for _ in 0..30 {
                let (group, post) = (rng.random_range(0..3), rng.random_range(0..9));
                let (group, post) = (GroupId([group; 20]), EditId([post; 28]));
                let order = match rng.random_range(0..8) {
                    0..3 => Order::Suspend(group),
                    3..6 => Order::Resume(group),
                    6 => Order::Purge(GroupId([0; 20]), post),
                    // A disaster, after which orders are given before the lost ones are back.
                    _ => {
                        backup.epoch = catalog.epoch + 1;
                        std::mem::swap(&mut catalog, &mut backup);
                        continue;
                    }
                };
                if !matches!(order, Order::Purge(..)) {
                    suspended.insert(group, order);
                }
                let given = catalog.give(order);
                catalog.apply(Change::Orders(given.clone()));
                assert!(catalog.orders().has(order));
                all.extend(given);
            }
            all.shuffle(&mut rng);
            let mut restored = founded();
            restored.apply(Change::Orders(all.clone()));
            assert!(suspended.values().all(|it| restored.orders().has(*it)));
            all.shuffle(&mut rng);
            let book = OrderBook::from(Vec::from_iter(restored.given()));
            assert_eq!(book, OrderBook::from(all), "seed {seed}");
        }
    }
}
