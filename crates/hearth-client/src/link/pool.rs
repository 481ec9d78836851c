//! The relays that already follow the client's groups, by the host's word.
//!
//! Any other relay would have to begin following them, so these are tried first. They may all be lost together, though.
//! So after a few attempts the whole list has its turn.

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

/// So many attempts of a round go to the pool.
const ATTEMPTS: usize = 3;

/// Their places in the list of servers.
#[derive(Default)]
pub(super) struct Pool(Vec<usize>);

impl Pool {
    pub(super) fn new(places: Vec<usize>) -> Self {
        Self(places)
    }

    /// The first of `servers` that is in it, for a round in which so many were `tried`.
    pub(super) fn first_of(
        &self,
        mut servers: impl Iterator<Item = usize>,
        tried: usize,
    ) -> Option<usize> {
        (tried < ATTEMPTS && !self.0.is_empty()).then(|| servers.find(|it| self.0.contains(it)))?
    }

    /// Any of it but the server `in_use`.
    pub(super) fn draw_beside(&self, in_use: usize, rng: &mut SmallRng) -> Option<usize> {
        self.0
            .iter()
            .copied()
            .filter(|it| *it != in_use)
            .choose(rng)
    }
}
