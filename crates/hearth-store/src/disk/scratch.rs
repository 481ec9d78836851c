//! A file that is only in memory, and ends when it is dropped.

use std::io::{self, ErrorKind};

use parking_lot::RwLock;

use super::File;

#[derive(Default)]
pub(crate) struct Scratch(RwLock<Vec<u8>>);

impl File for Scratch {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.read().len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (held, start) = (self.0.read(), offset as usize);
        let bytes = held.get(start..start + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut held, start) = (self.0.write(), offset as usize);
        let size = held.len().max(start + bytes.len());
        held.resize(size, 0);
        held[start..start + bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.write().resize(size_bytes as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn fingerprint(&self) -> io::Result<u128> {
        Ok(0)
    }
}
