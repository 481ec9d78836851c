//! Tables in memory, whose commits can be made to fail.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Batch, Snapshot, Table, Tables, Visit};

/// Tables that outlast whatever used them, as a disk does.
#[derive(Default)]
pub struct MemoryTables {
    rows: Mutex<Arc<Rows>>,
    failure: Mutex<Option<(u64, Failure)>>,
}

/// What becomes of a commit that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// None of it is stored.
    Lost,
    /// All of it is stored all the same.
    Saved,
}

#[derive(Clone, Default)]
struct Rows([BTreeMap<Vec<u8>, Vec<u8>>; Table::ALL.len()]);

impl MemoryTables {
    /// Lets `commits` more succeed, and fails the one after them. `None` mends the tables.
    pub fn fail_after(&self, commits: Option<(u64, Failure)>) {
        *self.failure.lock() = commits;
    }

    /// A copy, which changes apart from these tables.
    pub fn image(&self) -> Self {
        Self {
            rows: Mutex::new(self.rows.lock().clone()),
            failure: Mutex::default(),
        }
    }
}

impl Tables for MemoryTables {
    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.rows.lock().clone()
    }

    fn commit(&self, batch: &Batch) -> io::Result<()> {
        let mut plan = self.failure.lock();
        let failure = plan.take_if(|(commits, _)| *commits == 0).map(|due| due.1);
        if let Some((commits, _)) = &mut *plan {
            *commits -= 1;
        }
        if failure != Some(Failure::Lost) {
            let mut rows = self.rows.lock();
            let Rows(tables) = Arc::make_mut(&mut rows);
            for (table, key, value) in batch.changes() {
                match value {
                    Some(value) => tables[table as usize].insert(key.into(), value.into()),
                    None => tables[table as usize].remove(key),
                };
            }
        }
        failure.map_or(Ok(()), |_| Err(io::Error::other("the commit failed")))
    }
}

impl Snapshot for Rows {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0[table as usize].get(key).cloned())
    }

    fn scan(&self, table: Table, from: &[u8], to: &[u8], visit: Visit) -> io::Result<()> {
        let mut rows = self.0[table as usize].range::<[u8], _>((Included(from), Excluded(to)));
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}
