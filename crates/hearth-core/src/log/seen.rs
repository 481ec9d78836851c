//! What a client shows of a group's log on reconnecting, so that a host which has lost it finds out.

use serde::{Deserialize, Serialize};

use crate::proof::ViewHeader;
use crate::{
    Attestation, Checkpoint, FrameHeader, GroupId, Invalid, PublicKey, Seq, Signable, Signed,
    Verdict,
};

/// Any signed [`Statement`], as it came. Its fields tell which kind it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Seen(Signed<()>);

/// Something that a host has said of a group's log.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is named for what it holds")]
pub enum Statement {
    Frame(FrameHeader),
    View(ViewHeader),
    Checkpoint(Checkpoint),
    Attestation(Attestation),
}

impl<T: Signable> From<Signed<T>> for Seen {
    fn from(signed: Signed<T>) -> Self {
        Self(signed.cast())
    }
}

impl Seen {
    fn of<T: Signable>(&self) -> Signed<T> {
        self.0.clone().cast()
    }

    /// What it says, whoever signed it.
    pub fn unverified(&self) -> Result<Statement, Invalid> {
        (self.of().unverified().map(Statement::Frame))
            .or_else(|_| self.of().unverified().map(Statement::View))
            .or_else(|_| self.of().unverified().map(Statement::Checkpoint))
            .or_else(|_| self.of().unverified().map(Statement::Attestation))
    }

    /// Checks that `host`, or a key that it warranted, signed it as that kind of `statement`.
    pub fn check(&self, statement: &Statement, host: PublicKey) -> Result<(), Invalid> {
        match statement {
            Statement::Frame(_) => self.of::<FrameHeader>().check(host),
            Statement::View(_) => self.of::<ViewHeader>().check(host),
            Statement::Checkpoint(_) => self.of::<Checkpoint>().check(host),
            Statement::Attestation(_) => self.of::<Attestation>().check(host),
        }
    }

    /// The serial of the key that is said to have signed.
    pub fn serial(&self) -> u32 {
        self.of::<FrameHeader>().serial()
    }

    /// The length of what was signed.
    pub fn size_bytes(&self) -> usize {
        self.0.bytes.len()
    }
}

impl Statement {
    /// The group and epoch that it is about, and the last entry that it shows to have been there.
    pub fn reach(&self) -> (GroupId, u32, Seq) {
        match self {
            Self::Frame(it) => (it.group, it.epoch, it.last),
            Self::View(it) => (it.group, it.epoch, it.seq),
            Self::Checkpoint(it) => (it.group, it.epoch, it.seq),
            Self::Attestation(it) => {
                let saved = it.edits.iter().filter_map(|edit| match edit.verdict {
                    Verdict::Saved(seq) => Some(seq),
                    Verdict::Rejected(_) => None,
                });
                (it.group, it.epoch, saved.max().unwrap_or(0))
            }
        }
    }
}
