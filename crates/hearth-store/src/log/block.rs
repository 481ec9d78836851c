//! A stretch of one group's log: the signed runs that its entries came from.
//!
//! A block is the number before its first entry, and then runs. A run is its device's number, its
//! admission time, its signature and its [records](super::record). A device's author, key and grant
//! are stored once for the whole group. The number of records follows the signature; if the run's edits
//! were taken back after a loss, a zero and their precedent come between them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hearth_core::format::admitted;
use hearth_core::{
    Blob, Did, Entry, FORMAT_VERSION, GroupId, OpenRun, PublicKey, Run, Seq, Signature, cbor,
};
use serde::{Deserialize, Serialize};

use super::record::{Context, Record};
use crate::Error;
use crate::codec::{Put, Take};

/// A block is closed by the run that takes it past this size.
const BLOCK_BYTES: usize = 16 << 10;

/// A device's place in its group, in order of first entry from 0.
pub(crate) type DeviceNo = u32;

/// What all of one device's runs have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Device {
    pub(crate) author: Did,
    pub(crate) key: PublicKey,
    pub(crate) grant: Option<Signature>,
}

/// Finds a group's devices.
pub(crate) trait Devices {
    fn device(&self, number: DeviceNo) -> Result<Arc<Device>, Error>;
    /// Just its author, which is quicker.
    fn author(&self, number: DeviceNo) -> Result<Did, Error>;
}

/// An encoded block.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    /// The number of its last entry.
    pub(crate) last: Seq,
    pub(crate) bytes: Bytes,
}

/// The block that is being filled.
#[derive(Default)]
pub(crate) struct OpenBlock {
    last: Seq,
    bytes: Vec<u8>,
    time_ms: u64,
    context: Context,
}

impl OpenBlock {
    /// Adds a run, and the one or more entries that it made under this version of the `rules`.
    pub(crate) fn push(&mut self, device: DeviceNo, run: &OpenRun, entries: &[Entry], rules: u16) {
        self.begin_run(device, &run.run.sig.0, entries);
        let out = &mut self.bytes;
        if let Some(precedent) = &run.precedent {
            out.put_number(0u64);
            out.put_bytes(&cbor::encode(precedent));
        }
        out.put_number(run.edits.len() as u64);
        let mut entries = entries.iter().peekable();
        for ((id, edit), bytes) in run.edits.iter().zip(&run.run.edits) {
            match entries.next_if(|entry| entry.id == *id) {
                Some(entry) => self
                    .context
                    .put(out, *id, edit, bytes, &entry.effect, rules),
                None => Context::put_unsaved(out, bytes),
            }
        }
        assert!(entries.next().is_none(), "entries follow their run's order");
    }

    /// Adds entries in the host's name, as a run that has no edits and no signature.
    pub(crate) fn push_hosts(&mut self, host: DeviceNo, entries: &[Entry]) {
        self.begin_run(host, &[0; 64], entries);
        self.bytes.put_number(entries.len() as u64);
        for entry in entries {
            (self.context).put_bare(&mut self.bytes, entry.id, &entry.effect);
        }
    }

    #[expect(clippy::indexing_slicing, reason = "only a run with entries is logged")]
    fn begin_run(&mut self, device: DeviceNo, sig: &[u8; 64], entries: &[Entry]) {
        let out = &mut self.bytes;
        if out.is_empty() {
            out.put_number(entries[0].seq - 1);
        }
        out.put_number(device);
        out.put_offset(self.time_ms, entries[0].time_ms);
        out.extend_from_slice(sig);
        (self.last, self.time_ms) = (entries[entries.len() - 1].seq, entries[0].time_ms);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes.len() >= BLOCK_BYTES
    }

    /// The block so far, unless it is empty.
    pub(crate) fn copy(&self) -> Option<Block> {
        (!self.bytes.is_empty()).then(|| Block {
            last: self.last,
            bytes: Bytes::copy_from_slice(&self.bytes),
        })
    }

    /// Takes the block, unless it is empty, and starts the next.
    pub(crate) fn close(&mut self) -> Option<Block> {
        let block = self.copy();
        // A busy group keeps its buffer.
        let mut bytes = if self.is_full() {
            std::mem::take(&mut self.bytes)
        } else {
            Vec::new()
        };
        bytes.clear();
        *self = Self {
            bytes,
            ..Self::default()
        };
        block
    }
}

/// A reader's place in a block.
struct Cursor<'a> {
    bytes: Take<'a>,
    /// The last entry that was read.
    seq: Seq,
    /// The admission time of the run that is being read.
    time_ms: u64,
    /// Its encoded precedent.
    precedent: Option<&'a [u8]>,
    context: Context,
}

impl<'a> Cursor<'a> {
    fn new(block: &'a Block) -> Result<Self, Error> {
        let mut bytes = Take(&block.bytes);
        Ok(Self {
            seq: bytes.number()?,
            bytes,
            time_ms: 0,
            precedent: None,
            context: Context::default(),
        })
    }

    /// The next run's device, signature and number of records.
    fn run(&mut self) -> Result<(DeviceNo, &'a [u8; 64], usize), Error> {
        let device = self.bytes.number()?;
        self.time_ms = self.bytes.offset(self.time_ms)?;
        let (sig, mut records) = (self.bytes.array()?, self.bytes.number()?);
        self.precedent = None;
        if records == 0 {
            (self.precedent, records) = (Some(self.bytes.bytes()?), self.bytes.number()?);
        }
        Ok((device, sig, records))
    }

    #[inline]
    fn record(&mut self) -> Result<Record<'a>, Error> {
        let record = self.context.take(&mut self.bytes)?;
        self.seq += Seq::from(record.is_saved());
        Ok(record)
    }
}

impl Block {
    /// The number before its first entry.
    pub(crate) fn after(&self) -> Result<Seq, Error> {
        Take(&self.bytes).number()
    }

    /// When its last entry was admitted.
    pub(crate) fn last_time_ms(&self) -> Result<u64, Error> {
        let mut cursor = Cursor::new(self)?;
        while !cursor.bytes.is_empty() {
            let (.., records) = cursor.run()?;
            (0..records).try_for_each(|_| cursor.record().map(drop))?;
        }
        Ok(cursor.time_ms)
    }

    /// Gives `take` the entries whose numbers are wanted, in order.
    pub(crate) fn entries(
        &self,
        devices: &impl Devices,
        mut wanted: impl FnMut(Seq) -> bool,
        mut take: impl FnMut(Entry),
    ) -> Result<(), Error> {
        let mut cursor = Cursor::new(self)?;
        while !cursor.bytes.is_empty() {
            let (device, _, records) = cursor.run()?;
            let mut known = None;
            for _ in 0..records {
                let record = cursor.record()?;
                if record.is_saved()
                    && wanted(cursor.seq)
                    && let Some((id, effect)) = record.saved()?
                {
                    let author = match known {
                        Some(author) => author,
                        None => *known.insert(devices.author(device)?),
                    };
                    take(Entry {
                        seq: cursor.seq,
                        time_ms: cursor.time_ms,
                        id,
                        author,
                        effect,
                    });
                }
            }
        }
        Ok(())
    }

    /// Adds to `runs` the encoded runs that made any entry in `range`, each wrapped if it has a precedent.
    pub(crate) fn evidence(
        &self,
        group: GroupId,
        devices: &impl Devices,
        range: &RangeInclusive<Seq>,
        runs: &mut Vec<Blob>,
    ) -> Result<(), Error> {
        let mut cursor = Cursor::new(self)?;
        while !cursor.bytes.is_empty() && cursor.seq < *range.end() {
            let founds = cursor.seq == 0;
            let (device, sig, records) = cursor.run()?;
            let records = (0..records).map(|_| cursor.record());
            let records: Vec<_> = records.collect::<Result<_, _>>()?;
            if cursor.seq >= *range.start() && !records.iter().any(Record::is_bare) {
                let Device { author, key, grant } = *devices.device(device)?;
                let run = Blob::of(&Run {
                    v: FORMAT_VERSION,
                    group: (!founds).then_some(group),
                    author,
                    key,
                    grant,
                    edits: records.iter().map(Record::edit).collect(),
                    sig: Signature(*sig),
                });
                let saved = (0..=u8::MAX).zip(&records).filter(|it| it.1.is_saved());
                runs.push(match cursor.precedent {
                    Some(bytes) if records.len() > 1 => {
                        let places = Vec::from_iter(saved.map(|it| it.0));
                        admitted::pick(&run, Some(cbor::decode(bytes)?), &places)
                    }
                    Some(bytes) => admitted::wrap(&run, Some(cbor::decode(bytes)?)),
                    None => run,
                });
            }
        }
        Ok(())
    }
}
