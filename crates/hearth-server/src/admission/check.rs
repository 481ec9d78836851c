//! Checking signatures, in batches, at about half the cost of checking each.
//!
//! A batch says only whether all its signatures hold. If not, its runs are checked one by one, so a
//! good run is never refused for its company. Whoever sent the bad one is checked apart from then
//! on, and so spoils no more batches. A device's grant is the same in all its runs, and is checked
//! once.

use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use hearth_core::{Claim, Hash, Invalid, OpenRun, Run};

use super::ticket::Ticket;

/// Grants in each of the cache's two generations.
const GENERATION_GRANTS: usize = 400_000;

/// The salted hash of a member, a key and its grant.
type Grant = [u8; 16];

pub(super) struct Checker {
    /// Secret, so that nobody can search for two grants with one hash.
    salt: [u8; 16],
    /// Grants that hold. When it is full, it takes the place of `older`.
    newer: HashSet<Grant>,
    older: HashSet<Grant>,
}

impl Checker {
    pub(super) fn new() -> Self {
        Self {
            salt: rand::random(),
            newer: Default::default(),
            older: Default::default(),
        }
    }

    /// Says for each run whether it and its conditions are genuine.
    pub(super) fn check<'a>(
        &mut self,
        runs: impl Iterator<Item = (&'a Ticket, &'a OpenRun)> + Clone,
    ) -> Vec<Result<(), Invalid>> {
        let (mut claims, mut new_grants) = (Vec::new(), HashSet::default());
        let mut add = |(ticket, open): (&Ticket, &OpenRun)| {
            if ticket.sender.suspect.load(Relaxed) {
                return false;
            }
            if let Some(conditions) = &ticket.submission.conditions {
                let Ok(theirs) = conditions.claims(open) else {
                    return false;
                };
                claims.extend(theirs);
            }
            let grant = self.grant_of(&open.run);
            if !new_grants.contains(&grant) && !self.knows(grant) {
                let Ok(claim) = open.grant() else {
                    return false;
                };
                claims.extend(claim);
                new_grants.insert(grant);
            }
            claims.extend(open.claims());
            true
        };
        let batched: Vec<bool> = runs.clone().map(&mut add).collect();

        let all_hold = match &claims[..] {
            [only] => only.holds(),
            claims => claims.is_empty() || Claim::all_hold(claims, rand::random()),
        };
        if all_hold {
            new_grants
                .into_iter()
                .for_each(|grant| self.remember(grant));
        }
        let verdict = |((ticket, open), batched): ((&Ticket, &OpenRun), bool)| {
            if batched && all_hold {
                return Ok(());
            }
            let conditions = ticket.submission.conditions.as_ref();
            open.verify()
                .and_then(|()| conditions.map_or(Ok(()), |it| it.verify(open)))
                .inspect_err(|_| ticket.sender.suspect.store(true, Relaxed))
        };
        runs.zip(batched).map(verdict).collect()
    }

    #[expect(clippy::expect_used, reason = "the sizes are fixed")]
    fn grant_of(&self, run: &Run) -> Grant {
        let sig = run.grant.as_ref().map_or(&[][..], |sig| &sig.0);
        let author = run.author.as_str().as_bytes();
        let hash = Hash::of(&[&self.salt, &run.key.0, author, b"\0", sig]);
        *hash.0.first_chunk().expect("16 of 32 bytes")
    }

    fn knows(&mut self, grant: Grant) -> bool {
        if self.newer.contains(&grant) {
            return true;
        }
        let is_known = self.older.contains(&grant);
        if is_known {
            self.remember(grant);
        }
        is_known
    }

    fn remember(&mut self, grant: Grant) {
        if self.newer.len() >= GENERATION_GRANTS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(grant);
    }
}
