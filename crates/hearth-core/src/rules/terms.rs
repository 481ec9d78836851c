//! Versions of the rules: which one decides an edit, and which one decided each entry.

use serde::{Deserialize, Serialize};

use crate::Seq;

/// The newest version of the rules. This module can decide under every earlier one too.
pub const RULES_VERSION: u16 = 8;

/// What a run is decided under, beside the group's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The version of the rules.
    pub rules: u16,
    /// The time of admission, in milliseconds since 1970.
    pub now_ms: u64,
}

impl Terms {
    /// The newest rules, at `now_ms`.
    pub fn at(now_ms: u64) -> Self {
        Self {
            rules: RULES_VERSION,
            now_ms,
        }
    }
}

/// Where one group's log changes its rules: for version 2 and each later one, the first entry that
/// was decided under that version or a later one. A fall in version cannot be written down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Upgrades(pub Vec<Seq>);

impl Upgrades {
    /// Whether every entry was decided under version 1.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes that the entries from `seq` on were decided under `rules`.
    pub fn note(&mut self, seq: Seq, rules: u16) {
        while self.0.len() + 1 < usize::from(rules) {
            self.0.push(seq);
        }
    }

    /// The version that decided entry `seq`.
    pub fn rules_at(&self, seq: Seq) -> u16 {
        let passed = self.0.iter().take_while(|&&first| first <= seq).count();
        u16::try_from(passed + 1).unwrap_or(u16::MAX)
    }

    /// Whether this could describe a log whose last entry, `head`, was decided under `rules`.
    pub fn fits(&self, head: Seq, rules: u16) -> bool {
        self.0.len() + 1 == usize::from(rules)
            && self.0.is_sorted()
            && self.0.iter().all(|first| (1..=head).contains(first))
    }
}
