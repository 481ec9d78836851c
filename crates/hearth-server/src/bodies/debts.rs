//! Which shards' caches have yet to be filled from the other replicas.
//!
//! A shard is owed its bodies unless a file says that it has had them. So a restart, an empty disk
//! and a lost folder all leave the debt standing. The file is made only once the bodies are synced,
//! and is removed, durably, before they are discarded.
//!
//! A replica that was away lacks the bodies of that time. So each also owes a shard's bodies once for
//! every placement that has lenders, whose caches are about to go.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hearth_replica::ShardId;
use hearth_store::disk::Disk;
use parking_lot::Mutex;

const MARK: &str = "filled-";

pub(super) struct Debts {
    disk: Arc<dyn Disk>,
    shards: Mutex<BTreeMap<ShardId, Account>>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    is_paid: bool,
    /// Whether all was copied from a filled cache, though some other replica did not lend.
    is_handed_on: bool,
    /// The version of the last placement whose lenders were asked.
    lent_at: Option<u64>,
    /// How often the cache was discarded since the start.
    discards: u64,
}

/// One debt. Copying pays it only if the cache has not been discarded since it was taken up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Debt {
    pub(super) shard: ShardId,
    discards: u64,
    lent_at: Option<u64>,
}

impl Debts {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        let marked = (names.iter()).filter_map(|name| name.strip_prefix(MARK)?.parse().ok());
        let paid = Account {
            is_paid: true,
            ..Account::default()
        };
        let shards = Mutex::new(marked.map(|shard| (ShardId(shard), paid)).collect());
        Ok(Self { disk, shards })
    }

    /// `lent_at` is the version of the shard's placement, if that has lenders.
    pub(super) fn of(&self, shard: ShardId, lent_at: Option<u64>) -> Option<Debt> {
        let account = self.shards.lock().get(&shard).copied().unwrap_or_default();
        let discards = account.discards;
        (!account.is_paid || account.lent_at < lent_at).then_some(Debt {
            shard,
            discards,
            lent_at,
        })
    }

    /// Whether it has copied from every other replica, or from one that had filled its own cache.
    pub(super) fn is_filled(&self, shard: ShardId) -> bool {
        (self.shards.lock().get(&shard)).is_some_and(|it| it.is_paid || it.is_handed_on)
    }

    /// Notes whether a filled cache has been copied. That outlasts `debt`: all replicas copy again at
    /// the same moment, and would otherwise find no filled cache among them.
    pub(super) fn set_handed_on(&self, debt: Debt, is_handed_on: bool) {
        let mut shards = self.shards.lock();
        let account = shards.entry(debt.shard).or_default();
        account.is_handed_on = is_handed_on && account.discards == debt.discards;
    }

    /// Call it before a shard's cache is discarded.
    pub(super) fn incur(&self, shard: ShardId) -> io::Result<()> {
        let mut shards = self.shards.lock();
        let account = shards.entry(shard).or_default();
        account.discards += 1;
        account.is_handed_on = false;
        if account.is_paid {
            match self.disk.remove(&format!("{MARK}{shard}")) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.disk.sync()?,
            }
            account.is_paid = false;
        }
        Ok(())
    }

    /// The file is not synced, since losing it only has the other replicas asked again.
    pub(super) fn pay(&self, debt: Debt) -> io::Result<()> {
        let mut shards = self.shards.lock();
        let account = shards.entry(debt.shard).or_default();
        if account.discards == debt.discards {
            account.lent_at = debt.lent_at;
            self.disk.create(&format!("{MARK}{}", debt.shard))?;
            account.is_paid = true;
        }
        Ok(())
    }
}
