//! Dealing relays to communities, by how many clients each has.
//!
//! A deal gives each community the relays where most of its clients are already. So a node that takes over from another
//! comes to the same one, and nothing need be stored.

use std::collections::BTreeMap;

use hearth_core::GroupId;

/// A pool has at least so many relays, so that its clients have another to go to.
const LEAST_RELAYS: usize = 2;
/// A community gets a pool once it has the clients of so many relays, and keeps it down to the second.
const WORTH: (f64, f64) = (1.5, 1.0);
/// A relay goes to another pool only if that is then still as busy as its own was left, times this.
const IMBALANCE: f64 = 1.25;
/// That must have been so in this many reviews, unless the pool is too small. A move sends a whole relay's clients away.
const STANDING: u32 = 12;
/// New communities must have stood for so many reviews. While few clients are known, one seems to be several.
const SETTLED: u32 = 5;

/// Whom a pool is for: a community by its root, or all those that are too small for one.
pub(super) type Owner = Option<GroupId>;

/// The clients of each community, at each relay by its address.
pub(super) type Census = BTreeMap<String, BTreeMap<GroupId, u32>>;

#[derive(Default)]
pub(super) struct Pools {
    /// The relays of each pool. There is none, or there are several.
    pub(super) relays: BTreeMap<Owner, Vec<String>>,
    /// In how many reviews in a row one has been far busier than another.
    imbalanced: u32,
    /// Who should have pools in place of those who do, and in how many reviews in a row that was so.
    proposed: (Vec<Owner>, u32),
}

impl Pools {
    /// The place of the pool for the community with this root.
    pub(super) fn place_of(&self, root: GroupId) -> Option<usize> {
        let place = |owner: Owner| self.relays.keys().position(|it| *it == owner);
        place(Some(root)).or_else(|| place(None))
    }

    /// Deals anew if the communities have changed. Otherwise it moves one relay at most.
    pub(super) fn review(&mut self, census: &Census) {
        let owners = self.owners(census);
        let is_same = owners.keys().eq(&self.proposed.0);
        self.proposed = (
            owners.keys().copied().collect(),
            if is_same { self.proposed.1 + 1 } else { 1 },
        );
        if !owners.keys().eq(self.relays.keys()) {
            if self.proposed.1 < SETTLED {
                return;
            }
            self.relays = owners.keys().map(|it| (*it, Vec::new())).collect();
        }
        (self.relays.values_mut()).for_each(|urls| urls.retain(|it| census.contains_key(it)));
        let is_free = |url: &&String| !self.relays.values().flatten().any(|it| it == *url);
        let mut free = Vec::from_iter(census.keys().filter(is_free).cloned());
        if free.is_empty() {
            free.extend(self.take_spare(&owners, census));
        } else {
            free.retain(|url| !self.leave_as_it_is(url, census));
        }
        while let Some(owner) = self.busiest(&owners)
            && let Some(best) = (0..free.len())
                .max_by_key(|&it| free.get(it).map(|url| self.share(owner, url, census)))
        {
            self.relays
                .entry(owner)
                .or_default()
                .push(free.remove(best));
        }
    }

    /// Puts a relay in the pool that nine in ten of its clients belong to, and says whether there is one.
    fn leave_as_it_is(&mut self, url: &str, census: &Census) -> bool {
        let clients = census
            .get(url)
            .into_iter()
            .flatten()
            .map(|it| i64::from(*it.1));
        let (least, mut owners) = (clients.sum::<i64>() * 4 / 5, self.relays.keys().copied());
        let owner = owners.find(|it| self.share(*it, url, census) > least);
        owner
            .inspect(|it| self.relays.entry(*it).or_default().push(url.into()))
            .is_some()
    }

    /// Those who are to have a pool, with their clients.
    fn owners(&self, census: &Census) -> BTreeMap<Owner, f64> {
        let mut sizes = BTreeMap::<Owner, f64>::new();
        for (root, clients) in census.values().flatten() {
            *sizes.entry(Some(*root)).or_default() += f64::from(*clients);
        }
        let each = sizes.values().sum::<f64>() / census.len() as f64;
        let is_worthy = |owner: &Owner, clients: f64| {
            clients
                >= each
                    * if self.relays.contains_key(owner) {
                        WORTH.1
                    } else {
                        WORTH.0
                    }
        };
        let small = sizes.extract_if(.., |owner, clients| !is_worthy(owner, *clients));
        let mut rest = small.map(|it| it.1).sum();
        while sizes.len() + usize::from(is_worthy(&None, rest)) > census.len() / LEAST_RELAYS {
            let smallest = sizes.iter().min_by(|a, b| a.1.total_cmp(b.1));
            let Some((&owner, _)) = smallest else { break };
            rest += sizes.remove(&owner).unwrap_or(0.0);
        }
        sizes.extend(is_worthy(&None, rest).then_some((None, rest)));
        if sizes.len() < 2 {
            sizes.clear();
        }
        sizes
    }

    /// The clients for each relay of a pool that had `fewer` relays. One that is too small counts as endlessly busy.
    fn load(&self, owner: &Owner, clients: f64, fewer: usize) -> f64 {
        match self
            .relays
            .get(owner)
            .map_or(0, Vec::len)
            .saturating_sub(fewer)
        {
            relays @ ..LEAST_RELAYS => f64::MAX / 2.0 / (1 + relays) as f64,
            relays => clients / relays as f64,
        }
    }

    fn busiest(&self, owners: &BTreeMap<Owner, f64>) -> Option<Owner> {
        let loads = owners
            .iter()
            .map(|(it, clients)| (*it, self.load(it, *clients, 0)));
        Some(loads.max_by(|a, b| a.1.total_cmp(&b.1))?.0)
    }

    /// Takes a relay from the pool that can best spare one, if another is far busier.
    fn take_spare(&mut self, owners: &BTreeMap<Owner, f64>, census: &Census) -> Option<String> {
        let busiest = self.busiest(owners)?;
        let loads = owners
            .iter()
            .map(|(it, clients)| (*it, self.load(it, *clients, 1)));
        let (giver, left) = loads.min_by(|a, b| a.1.total_cmp(&b.1))?;
        let is_imbalanced = self.load(&busiest, *owners.get(&busiest)?, 0) >= IMBALANCE * left;
        self.imbalanced = if is_imbalanced {
            self.imbalanced + 1
        } else {
            0
        };
        let is_too_small = self.relays.get(&busiest)?.len() < LEAST_RELAYS;
        if !is_imbalanced || self.imbalanced < STANDING && !is_too_small {
            return None;
        }
        let urls = self.relays.get(&giver)?.iter().enumerate();
        let (place, _) = urls.min_by_key(|(_, url)| self.share(giver, url, census))?;
        Some(self.relays.get_mut(&giver)?.remove(place))
    }

    /// How many more of a relay's clients are `owner`'s than are not.
    fn share(&self, owner: Owner, url: &str, census: &Census) -> i64 {
        let owner_of =
            |root: &GroupId| Some(*root).filter(|it| self.relays.contains_key(&Some(*it)));
        let counts = census.get(url).into_iter().flatten();
        let signed = |(root, clients): (_, &u32)| {
            i64::from(*clients) * if owner_of(root) == owner { 1 } else { -1 }
        };
        counts.map(signed).sum()
    }
}
