//! A term names the epoch that it belongs to, in its upper bits.
//!
//! A recovery cannot know which terms a lost majority had used. So a shard that it resumes goes on
//! in the first term of the new epoch, and no term is ever used twice. Every item, vote and
//! snapshot has a term, so each says which epoch it is from, and the later epoch ranks higher.
//!
//! A log that was never recovered or restored is of epoch 0.

/// An epoch has 32 bits, so this leaves every term below `MAX_NUMBER`. A shard that held an
/// election every second would take 34 years to use up an epoch's terms.
const COUNT_BITS: u32 = 30;

/// The epoch in which the log that `term` belongs to was last recovered.
pub(crate) fn epoch_of(term: u64) -> u64 {
    term >> COUNT_BITS
}

/// The first term of `epoch`. No command or checkpoint is of it.
pub(crate) fn first_of(epoch: u64) -> u64 {
    epoch << COUNT_BITS
}
