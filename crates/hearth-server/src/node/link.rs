//! One open connection between two nodes. It carries parcels both ways, each after its length.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use hearth_client::count;
use hearth_client::silence::Ear;
use hearth_replica::consensus::MAX_PACKET_BYTES;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::Notify;

use super::Ticks;

/// The largest parcel: a packet, or a reply on its way to a client, with room for a label.
const PARCEL_BYTES: usize = MAX_PACKET_BYTES + (1 << 20);
/// Parcels are refused while this much waits to be written.
const QUEUE_BYTES: usize = 32 << 20;
/// A link is looked at this often, and is sent an empty parcel if it has had nothing to say for half as long.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// The same to a far node, and how long its link may bring nothing.
const FAR_KEEP_ALIVE: Duration = Duration::from_secs(20);
const FAR_SILENCE: Duration = Duration::from_secs(45);
/// How often a parcel that is still arriving counts as a sign of life.
const RECEIVING_PERIOD: Duration = Duration::from_millis(100);
/// Nothing that can do without a node waits for one that has been silent for this long.
pub(super) const QUIET: Duration = Duration::from_millis(350);
/// A quick link is strained for this long after bytes came late. Others' traffic may leave it a packet
/// in a second or two.
const STRAINED: Duration = Duration::from_secs(4);
/// They are late after such a pause, which is two and a half heartbeats.
const LATE: Duration = Duration::from_millis(250);
/// A link that brings nothing for this long is closed, and dialled again.
const SILENCE: Duration = Duration::from_secs(5);

/// Each pair of nodes has two links, so that Raft never waits behind a large read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Raft, proposals and their answers. The consensus thread itself serves this link.
    Quick,
    /// Everything else.
    Bulk,
}

/// Since when a node has been *near*, and so sends heartbeats. The silence of a far one means nothing.
#[derive(Clone)]
pub(super) struct Nearness(Arc<Mutex<Option<Instant>>>);

impl Default for Nearness {
    fn default() -> Self {
        Self(Arc::new(Some(Instant::now()).into()))
    }
}

impl Nearness {
    pub(super) fn set(&self, is_near: bool) {
        *self.0.lock() = is_near.then(Instant::now);
    }

    pub(super) fn since(&self) -> Option<Instant> {
        *self.0.lock()
    }

    pub(super) fn has_lasted(&self, time: Duration) -> bool {
        self.since().is_some_and(|it| it.elapsed() >= time)
    }
}

/// The parcels that wait to be written to one link.
#[derive(Default)]
pub(super) struct Outlet {
    /// Tells it from every other link.
    pub(super) serial: u64,
    pub(super) nearness: Nearness,
    queue: Mutex<(Vec<Bytes>, usize)>,
    filled: Notify,
    closed: Notify,
    /// When the other end last sent anything, and when it last did so late.
    heard: Mutex<[Option<Instant>; 2]>,
    /// Hears the parcels arrive.
    pub(super) ear: Ear,
}

impl Outlet {
    pub(super) fn new(nearness: Nearness) -> Self {
        Self {
            serial: rand::random(),
            nearness,
            ..Self::default()
        }
    }

    /// Queues a parcel, or gives `false` if there is no room. One that `rides` waits for the next
    /// that does not, or for a [flush](Self::flush).
    pub(super) fn push(&self, parcel: Bytes, rides: bool) -> bool {
        {
            let (parcels, size_bytes) = &mut *self.queue.lock();
            if *size_bytes >= QUEUE_BYTES || parcel.len() > PARCEL_BYTES {
                count!("parcels_refused");
                return false;
            }
            *size_bytes += parcel.len();
            parcels.push(parcel);
        }
        if !rides {
            self.filled.notify_one();
        }
        true
    }

    pub(super) fn flush(&self) {
        if self.queued_bytes() > 0 {
            self.filled.notify_one();
        }
    }

    /// How much has been queued and not yet written.
    pub(super) fn queued_bytes(&self) -> usize {
        self.queue.lock().1
    }

    /// Whether the other end of a quick link has missed some heartbeats. The link is given up only
    /// some seconds later.
    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    pub(super) fn is_quiet(&self) -> bool {
        self.heard.lock()[0].is_some_and(|at| at.elapsed() > QUIET)
            && self.nearness.has_lasted(QUIET)
    }

    /// Whether a quick link still brings something, but slowly.
    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    pub(super) fn is_strained(&self) -> bool {
        self.heard.lock()[1].is_some_and(|at| at.elapsed() < STRAINED)
    }

    /// Bytes came, perhaps of a parcel that `is_slow` in coming.
    fn hear(&self, is_slow: bool) -> Instant {
        let ([last, late], now) = (&mut *self.heard.lock(), Instant::now());
        let was_near = |at| self.nearness.since().is_some_and(|since| since <= at);
        let is_late = (last.replace(now)).is_some_and(|at| now - at > LATE && was_near(at));
        *late = (is_slow || is_late).then_some(now).or(*late);
        now
    }

    pub(super) fn close(&self) {
        self.closed.notify_one();
    }

    /// Moves parcels both ways, and says in the end why it stopped. `receiving` is called now and
    /// then while a parcel is long in coming.
    pub(super) async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        receiving: impl Fn(),
        deliver: impl Fn(Bytes),
    ) -> io::Error {
        count!("node_links_opened");
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            Err(error) = self.write(writer) => error,
            Err(error) = self.read(reader, receiving, deliver) => error,
            () = self.closed.notified() => io::Error::other("this node closed it"),
        }
    }

    async fn write(&self, writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(64 << 10, writer);
        let (mut ticks, mut written) = (Ticks::new(KEEP_ALIVE), Instant::now());
        loop {
            tokio::select! {
                biased;
                () = self.filled.notified() => {}
                () = ticks.wait() => {
                    let idle = self.nearness.since().map_or(FAR_KEEP_ALIVE, |_| KEEP_ALIVE / 2);
                    if written.elapsed() < idle {
                        continue;
                    }
                    writer.write_u32_le(0).await?;
                }
            }
            written = Instant::now();
            let (parcels, size_bytes) = std::mem::take(&mut *self.queue.lock());
            count!("bytes_sent.to_nodes", size_bytes);
            count!("sends_to_nodes", usize::from(size_bytes > 0));
            for parcel in parcels {
                writer.write_u32_le(parcel.len() as u32).await?;
                writer.write_all(&parcel).await?;
            }
            writer.flush().await?;
        }
    }

    async fn read(
        &self,
        reader: impl AsyncRead + Unpin,
        receiving: impl Fn(),
        deliver: impl Fn(Bytes),
    ) -> io::Result<()> {
        let mut reader = self.ear.on(reader);
        loop {
            let mut reading = pin!(self.read_parcel(&mut reader, &receiving));
            let mut silent = SILENCE;
            let parcel = loop {
                match self.ear.within(SILENCE, &mut reading).await {
                    Err(_) if silent < FAR_SILENCE && !self.nearness.has_lasted(SILENCE) => {
                        silent += SILENCE;
                    }
                    read => break read??,
                }
            };
            self.ear.rest();
            if !parcel.is_empty() {
                deliver(parcel);
            }
        }
    }

    async fn read_parcel(
        &self,
        mut reader: impl AsyncRead + Unpin,
        receiving: impl Fn(),
    ) -> io::Result<Bytes> {
        let size_bytes = reader.read_u32_le().await? as usize;
        let mut noted = self.hear(false);
        if size_bytes > PARCEL_BYTES {
            return Err(io::Error::other("a parcel is too large"));
        }
        let mut parcel = BytesMut::with_capacity(size_bytes);
        let mut rest = (&mut reader).take(size_bytes as u64);
        while parcel.len() < size_bytes {
            if rest.read_buf(&mut parcel).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if noted.elapsed() >= RECEIVING_PERIOD {
                noted = self.hear(true);
                receiving();
            }
        }
        Ok(parcel.freeze())
    }
}
