//! What a check found.

use std::collections::BTreeMap;
use std::fmt;

use hearth_core::GroupId;
use serde::Serialize;

use super::Text;

/// How many violations of one property are spelled out.
const EXAMPLES: usize = 5;

/// Something that every run must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Property {
    /// Promise 1: an acknowledged edit is in the log, under that number.
    SavedMeansNumbered,
    /// Promise 2: all nodes hold one gap-free log, and every reader saw a prefix of it.
    OneLog,
    /// Promise 3: every edit has one verdict, the same for every carrier.
    OneVerdict,
    /// Promise 4: a view that has reached a retraction shows nothing of the post.
    RetractionWorks,
    /// Promises 4 and 5: a view that is not marked stale is at most ten seconds behind.
    Freshness,
    /// Promise 5: nothing is decided without a majority.
    NoMajorityNoWrites,
    /// Every entry is an edit that was sent and that the rules allow, with the right effect.
    Rules,
    /// An entry follows the edits that it waits for, and those saved before it was sent.
    Order,
    /// A rejection's reason and cause were true when it could have been decided.
    TrueReasons,
    /// A view shows what the log implies at its number, and settled views are at the end.
    ViewsAgree,
}

/// One case of a broken property.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// What was broken.
    pub property: Property,
    /// Where.
    pub group: GroupId,
    /// How.
    pub detail: String,
}

/// The outcome of a check, and how much it covered.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Groups checked.
    pub groups: u64,
    /// Entries replayed.
    pub entries: u64,
    /// Those of them that followed a lost record, and were not held against the rules.
    pub unmodelled_entries: u64,
    /// Rejections judged.
    pub rejections: u64,
    /// Readers that were checked for gaps, repeats and order.
    pub readers: u64,
    /// Those of them whose entries were compared with the log's.
    pub readers_compared: u64,
    /// Those whose views were checked for content, retractions and freshness.
    pub readers_viewed: u64,
    /// Views compared with the model.
    pub views: u64,
    /// How often each property was broken.
    pub broken: BTreeMap<Property, u64>,
    /// The first few cases of each.
    pub violations: Vec<Violation>,
    /// The texts that are live at the end of each group's log.
    #[serde(skip)]
    pub(crate) texts: Vec<(GroupId, Vec<Text>)>,
}

impl Report {
    /// Whether every property held.
    pub fn holds(&self) -> bool {
        self.broken.is_empty()
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.groups += other.groups;
        self.entries += other.entries;
        self.rejections += other.rejections;
        self.readers += other.readers;
        self.views += other.views;
        self.unmodelled_entries += other.unmodelled_entries;
        self.readers_compared += other.readers_compared;
        self.readers_viewed += other.readers_viewed;
        self.texts.extend(other.texts);
        for (property, count) in other.broken {
            *self.broken.entry(property).or_default() += count;
        }
        for violation in other.violations {
            let alike = |known: &&Violation| known.property == violation.property;
            if self.violations.iter().filter(alike).count() < EXAMPLES {
                self.violations.push(violation);
            }
        }
    }

    pub(super) fn about(&mut self, group: GroupId) -> Findings<'_> {
        Findings {
            group,
            report: self,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "checked {} entries and {} rejections in {} groups, the order of {} readers, the \
             entries of {}, and {} views of {}",
            self.entries,
            self.rejections,
            self.groups,
            self.readers,
            self.readers_compared,
            self.views,
            self.readers_viewed
        )?;
        match self.unmodelled_entries {
            0 => f.write_str(": ")?,
            count => write!(f, ", but not the rules for the last {count} entries: ")?,
        }
        if self.holds() {
            return f.write_str("every promise held");
        }
        write!(f, "{} violations", self.broken.values().sum::<u64>())?;
        for (property, count) in &self.broken {
            write!(f, "\n{property:?} was broken {count} times")?;
            for case in self.violations.iter().filter(|v| v.property == *property) {
                write!(f, "\n  group {}: {}", case.group, case.detail)?;
            }
        }
        Ok(())
    }
}

/// Where one group's violations go.
pub(super) struct Findings<'a> {
    group: GroupId,
    pub(super) report: &'a mut Report,
}

impl Findings<'_> {
    pub(super) fn add(&mut self, property: Property, detail: fmt::Arguments) {
        let count = self.report.broken.entry(property).or_default();
        *count += 1;
        if *count <= EXAMPLES as u64 {
            self.report.violations.push(Violation {
                property,
                group: self.group,
                detail: detail.to_string(),
            });
        }
    }
}
