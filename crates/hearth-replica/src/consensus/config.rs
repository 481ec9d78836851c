//! The times and sizes that consensus works with.

use hearth_core::backoff::Backoff;

/// The largest command.
pub const MAX_COMMAND_BYTES: usize = 8 << 20;
/// The largest encoded [`Packet`](super::Packet), given snapshot chunks no larger than a command.
pub const MAX_PACKET_BYTES: usize = 16 << 20;

/// How often each near peer gets a heartbeat, and things that may have been lost are sent again.
pub(super) const BEAT_MS: u64 = 100;
/// A peer that is silent for this long is taken for dead.
pub(super) const SILENCE_MS: u64 = 1_000;
/// A leader that is silent for this long is stood against. It doubles each time that the peer was
/// only late, so a far or jittery link sets its own.
pub(super) const SUSPICION: Backoff = Backoff::new(250, SILENCE_MS);
/// A peer must be on time for this long to take back one such doubling.
pub(super) const CALM_MS: u64 = 20_000;

/// Budgets. The defaults suit a server. The simulator shrinks them, to reach them often.
#[derive(Clone, Debug)]
pub struct Config {
    /// The size of a segment of the write-ahead log.
    pub segment_bytes: u64,
    /// The write-ahead log is compacted down to this size.
    pub log_bytes: u64,
    /// The same while a peer is away or behind. Past it, the peer will need snapshots.
    pub lagging_log_bytes: u64,
    /// The most that is kept in memory for a slow follower or machine. The rest is read from disk.
    pub cache_bytes: usize,
    /// Proposals are refused while this much waits for the disk, a majority or the machine.
    pub backlog_bytes: usize,
    /// The size that one message or one read from the log aims for.
    pub batch_bytes: usize,
    /// Proposals are refused while the disk has less free space.
    pub reserve_bytes: u64,
    /// A shard that has had a command gets a checkpoint once in each period of this length.
    pub checkpoint_ms: u64,
    /// It gets one sooner after commands of this size.
    pub checkpoint_bytes: usize,
    /// In a cluster of at most this many nodes, each gets every other's heartbeats.
    pub small_cluster_nodes: usize,
    /// The most compacted terms that a replica remembers, at about 6 bytes each.
    pub remembered_terms: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            segment_bytes: hearth_store::wal::SEGMENT_BYTES,
            log_bytes: 128 << 20,
            lagging_log_bytes: 1 << 30,
            cache_bytes: 64 << 20,
            backlog_bytes: 32 << 20,
            batch_bytes: 1 << 20,
            reserve_bytes: 256 << 20,
            checkpoint_ms: 4_000,
            checkpoint_bytes: 32 << 20,
            small_cluster_nodes: crate::catalog::NEIGHBOURS + 1,
            remembered_terms: 1 << 14,
        }
    }
}
