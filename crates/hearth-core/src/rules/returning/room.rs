//! Room for an edit that had room when it was first saved.
//!
//! Whatever made that room may be on its way back too. So a returning edit may go past a limit, and where
//! a page would grow too large it waits. It is never void for want of room.

use super::wait;
use crate::rules::Ledger;
use crate::rules::decide::{Case, Ruling, ensure};
use crate::{Reason, limits};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 6;

impl<L: Ledger> Case<'_, L> {
    /// Whether the edit's proof shows that there was room for it.
    pub(in crate::rules) fn had_room(&self) -> bool {
        self.returned_ms.is_some() && self.rules >= SINCE_RULES
    }

    /// Stops an edit that would add one too many to those that are `held`.
    pub(in crate::rules) fn needs_room(&self, held: usize, limit: usize) -> Ruling<(), L> {
        match self.had_room() {
            true if held < limit + limit.min(limits::RETURNING_EXCESS) => Ok(()),
            true => wait(),
            false => Ok(ensure(held < limit, Reason::LimitReached)?),
        }
    }
}
