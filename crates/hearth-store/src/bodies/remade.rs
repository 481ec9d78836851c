//! A cache's folder, which is made again by whatever finds that it was deleted.
//!
//! Its open files still have every byte. A failure instead would give them up, or stop the node, before
//! they were written again. For the same reason it waits out a shortage of descriptors.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use super::outage::with_descriptor;
use crate::disk::{Disk, File};

pub(super) struct Remade(pub(super) Arc<dyn Disk>);

impl Remade {
    fn in_folder<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let work = || with_descriptor(&work);
        match work() {
            Err(error) if error.kind() == ErrorKind::NotFound && self.remake().is_ok() => work(),
            done => done,
        }
    }
}

impl Disk for Remade {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self(with_descriptor(|| self.0.folder(name))?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.in_folder(|| self.0.list())
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.in_folder(|| self.0.folders())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.in_folder(|| self.0.create(name))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        with_descriptor(|| self.0.open(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.in_folder(|| self.0.sync())
    }

    fn remake(&self) -> io::Result<()> {
        with_descriptor(|| self.0.remake())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}
