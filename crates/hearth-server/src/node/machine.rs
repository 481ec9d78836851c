//! The shape of the machine, until `hearth_replica::machine` takes its place.
#![allow(missing_docs, unused_variables, dead_code)]
use hearth_replica::{
    ShardId,
    consensus::{Report, Task, Token},
};
use std::{io, sync::Arc};
pub struct Machine;
pub struct Command;
pub struct DiskTables;
#[derive(Default)]
pub struct Budget {}
pub struct Checkpointed;
pub struct Applied {
    pub answers: Vec<Vec<hearth_core::Answer>>,
    pub strangers: u16,
}
pub enum Outcome {
    Done,
    Applied(Applied),
    Read(Token),
    Queued,
}
pub trait Listener: Send + Sync {
    fn report(&self, shard: ShardId, report: Report);
    fn before_flush(&self, shard: ShardId) -> io::Result<()>;
    fn before_replace(&self, shard: ShardId) -> io::Result<()>;
    fn checkpointed(&self, shard: ShardId, checkpointed: &Checkpointed);
    fn replaced(&self, shard: ShardId);
}
impl DiskTables {
    pub fn open(p: &std::path::Path) -> io::Result<Self> {
        todo!()
    }
}
impl Command {
    pub fn encode<'a>(t: u64, s: u16, r: impl Iterator<Item = &'a [u8]>) -> bytes::Bytes {
        todo!()
    }
}
impl Machine {
    pub fn open(
        t: Arc<DiskTables>,
        d: Arc<dyn hearth_store::disk::Disk>,
        b: Budget,
        l: Arc<dyn Listener>,
    ) -> io::Result<Self> {
        todo!()
    }
    pub fn flushed(&self) -> std::collections::BTreeMap<ShardId, u64> {
        todo!()
    }
    pub fn run(&self, s: ShardId, t: Task) -> io::Result<Outcome> {
        todo!()
    }
    pub fn work(&self) -> io::Result<bool> {
        todo!()
    }
    pub fn upkeep(&self) -> io::Result<()> {
        todo!()
    }
}
