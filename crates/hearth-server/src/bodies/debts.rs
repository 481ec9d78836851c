//! Which shards' caches have yet to be filled from the other replicas.
//!
//! A shard is owed its bodies unless a file says that it has had them. So a restart, an empty disk
//! and a lost folder all leave the debt standing. The file is made only once the bodies are synced,
//! and is removed, durably, before they are discarded. Another file, kept in the same way, says that
//! a filled cache was copied though the debt stands. These count only while the folder of attachments,
//! which may be on a disk of its own, has a file that says that it is not new.
//!
//! A replica that was away lacks the bodies of that time. So each also owes a shard's bodies once for
//! every placement that has lenders, whose caches are about to go.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hearth_replica::ShardId;
use hearth_store::disk::Disk;
use parking_lot::Mutex;

const PAID: &str = "filled-";
const HANDED_ON: &str = "handed-on-";
const IN_USE: &str = "in-use";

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
    pub(super) fn open(disk: Arc<dyn Disk>, parts: &dyn Disk) -> io::Result<Self> {
        let names = disk.list()?;
        let marked = |mark| {
            let numbers = names.iter().filter_map(move |it| it.strip_prefix(mark));
            numbers.filter_map(|it| it.parse().ok()).map(ShardId)
        };
        let mut shards = BTreeMap::<_, Account>::new();
        marked(PAID).for_each(|it| shards.entry(it).or_default().is_paid = true);
        marked(HANDED_ON).for_each(|it| shards.entry(it).or_default().is_handed_on = true);
        let (marked, shards) = (Vec::from_iter(shards.keys().copied()), Mutex::new(shards));
        let this = Self { disk, shards };
        if !parts.list()?.iter().any(|it| it == IN_USE) {
            marked.into_iter().try_for_each(|it| this.incur(it))?;
            // Without it, the next start only has the other replicas asked again.
            parts.create(IN_USE).and_then(|_| parts.sync()).ok();
        }
        Ok(this)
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
    /// the same moment, or restart, and would otherwise find no filled cache among them.
    pub(super) fn set_handed_on(&self, debt: Debt, is_handed_on: bool) -> io::Result<()> {
        let mut shards = self.shards.lock();
        let account = shards.entry(debt.shard).or_default();
        if !is_handed_on || account.discards != debt.discards {
            return self.unmark(HANDED_ON, debt.shard, &mut account.is_handed_on);
        }
        if !std::mem::replace(&mut account.is_handed_on, true) {
            self.disk.create(&format!("{HANDED_ON}{}", debt.shard))?;
            self.disk.sync()?;
        }
        Ok(())
    }

    /// Call it before a shard's cache is discarded.
    pub(super) fn incur(&self, shard: ShardId) -> io::Result<()> {
        let mut shards = self.shards.lock();
        let account = shards.entry(shard).or_default();
        account.discards += 1;
        self.unmark(HANDED_ON, shard, &mut account.is_handed_on)?;
        self.unmark(PAID, shard, &mut account.is_paid)
    }

    fn unmark(&self, mark: &str, shard: ShardId, is_marked: &mut bool) -> io::Result<()> {
        if *is_marked {
            match self.disk.remove(&format!("{mark}{shard}")) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.disk.sync()?,
            }
            *is_marked = false;
        }
        Ok(())
    }

    /// The file is not synced, since losing it only has the other replicas asked again.
    pub(super) fn pay(&self, debt: Debt) -> io::Result<()> {
        let mut shards = self.shards.lock();
        let account = shards.entry(debt.shard).or_default();
        if account.discards == debt.discards {
            account.lent_at = debt.lent_at;
            self.disk.create(&format!("{PAID}{}", debt.shard))?;
            account.is_paid = true;
        }
        Ok(())
    }
}
