//! A file that is opened for each use, so that a cache can have more files than descriptors.

use std::io;
use std::sync::Arc;

use crate::disk::{Disk, File};

pub(super) struct Closed {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) name: String,
}

impl File for Closed {
    fn size_bytes(&self) -> io::Result<u64> {
        self.disk.open(&self.name)?.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.open(&self.name)?.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.open(&self.name)?.write_at(offset, bytes)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.disk.open(&self.name)?.truncate(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.open(&self.name)?.sync()
    }

    fn fingerprint(&self) -> io::Result<u128> {
        self.disk.open(&self.name)?.fingerprint()
    }
}
