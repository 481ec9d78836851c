//! The two ways in which the storage of state fails.

use std::io;

/// A failure of one node's storage, which its peers do not share.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Some of one shard's state is lost. The shard is rebuilt from peers, and the node goes on.
    #[error("this node's copy of the shard is damaged ({0}); ask another node")]
    Damaged(&'static str),
    /// The disk failed, and what it holds is unknown. The node must stop.
    #[error("the storage of state failed: {0}")]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether the disk had no room. What failed for that reason can be tried again.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io(error) if is_full(error))
    }
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

impl From<hearth_core::Invalid> for Error {
    fn from(_: hearth_core::Invalid) -> Self {
        Self::Damaged("stored bytes do not decode, or do not match their hash")
    }
}
