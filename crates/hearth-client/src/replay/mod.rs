//! A group's whole log, from entry 1 to a checkpoint, checked on all cores.
//!
//! A *replay* checks the host's signatures, applies every entry, and compares the log's root and
//! the state's root with the checkpoint. An *audit* also checks each edit's own signatures, and
//! decides it again, so it catches a host that forged an edit or let through what the rules forbid.
//! The log comes from a [`Source`]: servers, or a file that [`export`] wrote.
//!
//! Everything here blocks, and runs on threads of its own.

mod download;
mod evidence;
mod file;
mod rules;
mod state;
mod stubs;

use std::io::{self, Write};

use hearth_core::proof::LogTree;
use hearth_core::rules::RULES_VERSION;
use hearth_core::wire::Problem;
use hearth_core::wire::call::EditPrecedent;
use hearth_core::{
    Blob, Checkpoint, Entry, FORMAT_VERSION, Frame, GroupId, Hash, Invalid, OpenRun, PageKey,
    PublicKey, Seq, Signed,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::download::{Download, Request};
use self::evidence::Grants;
pub use self::file::ExportFile;
use self::rules::Rules;
use self::state::{Routes, State};
use crate::follow::founds;

/// About how many bytes are checked in one step. Two steps are in memory at a time.
const STEP_BYTES: usize = 48 << 20;

/// What a log is checked against.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The host's key. Entry 1 must name it.
    pub host: PublicKey,
    /// The checkpoint at which the log ends.
    pub checkpoint: Signed<Checkpoint>,
    /// The timelines that the host could not read then, and so left [blank](hearth_core::wire::call::Pages::blanks).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blanks: Vec<PageKey>,
}

/// A range of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The entries.
    pub frame: Frame,
    /// Encoded runs that between them hold the edit of every entry. A replay needs none.
    pub evidence: Vec<Blob>,
    /// What the host says was attested of the edits that it took back after a loss.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub precedents: Vec<EditPrecedent>,
}

/// A log, in order.
pub trait Source {
    /// What the log is checked against.
    fn heading(&self) -> &Heading;
    /// The next part, which begins where the last one ended.
    fn next_part(&mut self) -> Result<Option<Part>, Failure>;
}

/// How much is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// The host's signatures, and both roots.
    Replay,
    /// Every edit's signatures and permission too.
    Audit,
}

/// Why a log was not found sound.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The log is wrong.
    #[error("the log is wrong at entry {seq}: {why}")]
    Unsound {
        /// The entry, or the first of the range, at which it went wrong.
        seq: Seq,
        /// What is wrong there.
        why: String,
    },
    /// The log does not hold all that decided this entry, so it may be right or wrong.
    #[error(
        "entry {0} cannot be checked, since version 4 of the rules let a rejected edit bear on it"
    )]
    Unchecked(Seq),
    /// The log follows this version of the rules, which is newer than this program.
    #[error("the log follows version {0} of the rules, which this program lacks; upgrade it")]
    Newer(u16),
    /// The servers would not or could not send it.
    #[error("the log could not be fetched: {0}")]
    Refused(Problem),
    /// A file could not be read or written.
    #[error(transparent)]
    File(#[from] io::Error),
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self::Refused(problem)
    }
}

impl Failure {
    fn at(seq: Seq, why: impl ToString) -> Self {
        let why = why.to_string();
        Self::Unsound { seq, why }
    }
}

/// Checks a log, and returns the checkpoint that it bears out. `progress` is told how many entries
/// have been taken in, and how many there are.
pub fn check(
    source: &mut dyn Source,
    depth: Depth,
    progress: &mut dyn FnMut(Seq, Seq),
) -> Result<Checkpoint, Failure> {
    let checker = Checker::new(source.heading(), depth)?;
    let rules = checker.opener.checkpoint.rules;
    // What this program cannot read or decide of a newer log may be right.
    check_with(checker, source, progress).map_err(|failure| match failure {
        Failure::Unsound { .. } if rules > RULES_VERSION => Failure::Newer(rules),
        failure => failure,
    })
}

fn check_with(
    mut checker: Checker,
    source: &mut dyn Source,
    progress: &mut dyn FnMut(Seq, Seq),
) -> Result<Checkpoint, Failure> {
    let mut opened = Vec::new();
    loop {
        progress(checker.log.seq(), checker.opener.checkpoint.seq);
        let (mut parts, mut bytes) = (Vec::new(), 0);
        while bytes < STEP_BYTES
            && let Some(part) = source.next_part()?
        {
            bytes += part.bytes();
            parts.push(part);
        }
        if parts.is_empty() && opened.is_empty() {
            return checker.finish();
        }
        opened = checker.step(opened, parts)?;
    }
}

/// Writes a log as an [`ExportFile`], replaying it on the way.
pub fn export(
    source: &mut dyn Source,
    out: impl Write,
    progress: &mut dyn FnMut(Seq, Seq),
) -> Result<Checkpoint, Failure> {
    let mut copying = file::Copying::new(source, out)?;
    let checkpoint = check(&mut copying, Depth::Replay, progress)?;
    copying.finish()?;
    Ok(checkpoint)
}

impl Part {
    fn bytes(&self) -> usize {
        let entries = self.frame.sections.iter().map(|section| &section.entries);
        let blobs = entries.chain(&self.evidence);
        self.frame.header.bytes.len() + blobs.map(|blob| blob.len()).sum::<usize>()
    }
}

/// A part that has passed every check that needs no earlier part.
struct Opened {
    entries: Vec<Entry>,
    leaves: Vec<Hash>,
    routes: Routes,
    /// For an audit, each entry's edit as a run of its own.
    edits: Vec<Option<OpenRun>>,
}

struct Opener {
    host: PublicKey,
    checkpoint: Checkpoint,
    /// Present for an audit.
    grants: Option<Grants>,
}

impl Opener {
    fn open(&self, part: Part) -> Result<Opened, Failure> {
        let Checkpoint { group, seq, .. } = self.checkpoint;
        let claimed = part.frame.header.unverified().map_or(0, |it| it.first);
        let wrong = |invalid: Invalid| Failure::at(claimed, invalid);
        let header = part.frame.header.verify(self.host).map_err(wrong)?;
        if header.group != group || header.last > seq {
            return Err(wrong(Invalid::Shape("the frame is not part of this log")));
        }
        let incoming = part.frame.entries(&header, None).map_err(wrong)?;
        let leaves = incoming.iter().map(|it| LogTree::leaf(it.bytes)).collect();
        let entries: Vec<_> = incoming.into_iter().map(|it| it.entry).collect();
        if claimed == 1
            && !entries
                .first()
                .is_some_and(|it| founds(it, group, self.host))
        {
            return Err(wrong(Invalid::Mismatch("the group's founding entry")));
        }
        let edits = match &self.grants {
            Some(grants) => evidence::signed_edits(group, &entries, &part, grants)?,
            None => Vec::new(),
        };
        Ok(Opened {
            routes: Routes::of(&entries),
            entries,
            leaves,
            edits,
        })
    }
}

struct Checker {
    opener: Opener,
    log: LogTree,
    state: State,
    blanks: Vec<PageKey>,
    /// Present for an audit.
    rules: Option<Rules>,
}

impl Checker {
    fn new(heading: &Heading, depth: Depth) -> Result<Self, Failure> {
        let checkpoint = (heading.checkpoint.verify(heading.host)).and_then(|checkpoint| {
            Invalid::known_version(heading.v)?;
            Invalid::known_version(checkpoint.v)?;
            let fits = checkpoint.group == heading.group && checkpoint.seq > 0;
            fits.then_some(checkpoint)
                .ok_or(Invalid::Mismatch("the checkpoint's group"))
        });
        let checkpoint = checkpoint.map_err(|invalid| Failure::at(1, invalid))?;
        let audits = depth == Depth::Audit;
        Ok(Self {
            rules: audits.then(|| Rules::new(&checkpoint)).transpose()?,
            opener: Opener {
                host: heading.host,
                checkpoint,
                grants: audits.then(Grants::default),
            },
            log: LogTree::default(),
            state: State::default(),
            blanks: heading.blanks.clone(),
        })
    }

    /// Takes in the parts that were opened last time, while it opens the next.
    fn step(&mut self, opened: Vec<Opened>, next: Vec<Part>) -> Result<Vec<Opened>, Failure> {
        let mut seq = self.log.seq();
        for part in &opened {
            if part.entries.first().map(|entry| entry.seq) != Some(seq + 1) {
                return Err(Failure::at(seq + 1, "it is missing or out of order"));
            }
            seq += part.entries.len() as Seq;
        }
        let (mut decided, mut following) = (Ok(()), Vec::new());
        rayon::scope(|scope| {
            scope.spawn(|_| {
                let edits = opened
                    .iter()
                    .flat_map(|it| it.entries.iter().zip(&it.edits));
                decided = self.rules.as_mut().map_or(Ok(()), |it| it.decide(edits));
            });
            scope.spawn(|_| {
                let leaves = opened.iter().flat_map(|part| &part.leaves);
                leaves.for_each(|leaf| self.log.push_leaf(*leaf));
            });
            scope.spawn(|_| self.state.apply(&opened));
            let parts = next.into_par_iter();
            following = parts.map(|part| self.opener.open(part)).collect();
        });
        rayon::spawn(|| drop(opened));
        decided?;
        following.into_iter().collect()
    }

    fn finish(mut self) -> Result<Checkpoint, Failure> {
        let checkpoint = self.opener.checkpoint;
        if self.log.seq() < checkpoint.seq {
            let why = "it is missing: the log ends before its checkpoint";
            return Err(Failure::at(self.log.seq() + 1, why));
        }
        self.rules.as_mut().map_or(Ok(()), Rules::end_command)?;
        let differs = |what| Failure::at(checkpoint.seq, format!("{what} is not the checkpoint's"));
        if self.log.root() != checkpoint.log_root {
            return Err(differs("the log's root"));
        }
        if self.state.root(&self.blanks) != checkpoint.state_root {
            return Err(differs("the state's root"));
        }
        Ok(checkpoint)
    }
}

impl Heading {
    /// The heading of the log that ends at `checkpoint`.
    pub fn new(group: GroupId, host: PublicKey, checkpoint: Signed<Checkpoint>) -> Self {
        Self {
            v: FORMAT_VERSION,
            group,
            host,
            checkpoint,
            blanks: Vec::new(),
        }
    }
}
