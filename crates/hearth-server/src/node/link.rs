//! One open connection between two nodes. It carries parcels both ways, each after its length.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use hearth_client::count;
use hearth_replica::consensus::MAX_PACKET_BYTES;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::Notify;
use tokio::time::timeout;

/// The largest parcel: a packet, or a reply on its way to a client, with room for a label.
const PARCEL_BYTES: usize = MAX_PACKET_BYTES + (1 << 20);
/// Parcels are refused while this much waits to be written.
const QUEUE_BYTES: usize = 32 << 20;
/// An empty parcel is sent after this long with nothing to say.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// A link that brings nothing for this long is closed, and dialled again.
const SILENCE: Duration = Duration::from_secs(5);

/// Each pair of nodes has two links, so that Raft never waits behind a large read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Raft, proposals and their answers. The consensus thread itself serves this link.
    Quick,
    /// Everything else.
    Bulk,
}

/// The parcels that wait to be written to one link.
#[derive(Default)]
pub(super) struct Outlet {
    queue: Mutex<(Vec<Bytes>, usize)>,
    filled: Notify,
    closed: Notify,
    /// When the other end last began a parcel or a keep-alive.
    heard: Mutex<Option<Instant>>,
}

impl Outlet {
    /// Queues a parcel, or gives `false` if there is no room.
    pub(super) fn push(&self, parcel: Bytes) -> bool {
        {
            let (parcels, size_bytes) = &mut *self.queue.lock();
            if *size_bytes >= QUEUE_BYTES || parcel.len() > PARCEL_BYTES {
                count!("parcels_refused");
                return false;
            }
            *size_bytes += parcel.len();
            parcels.push(parcel);
        }
        self.filled.notify_one();
        true
    }

    /// Whether the other end has missed a keep-alive. The link is given up only some seconds later.
    pub(super) fn is_quiet(&self) -> bool {
        let heard = *self.heard.lock();
        heard.is_some_and(|at| at.elapsed() > KEEP_ALIVE * 3 / 2)
    }

    pub(super) fn close(&self) {
        self.closed.notify_one();
    }

    /// Moves parcels both ways, and says in the end why it stopped.
    pub(super) async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        deliver: impl Fn(Bytes),
    ) -> io::Error {
        count!("node_links_opened");
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            Err(error) = self.write(writer) => error,
            Err(error) = read(reader, &self.heard, deliver) => error,
            () = self.closed.notified() => io::Error::other("this node closed it"),
        }
    }

    async fn write(&self, writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(64 << 10, writer);
        loop {
            if timeout(KEEP_ALIVE, self.filled.notified()).await.is_err() {
                writer.write_u32_le(0).await?;
            }
            let (parcels, size_bytes) = std::mem::take(&mut *self.queue.lock());
            count!("bytes_sent.to_nodes", size_bytes);
            for parcel in parcels {
                writer.write_u32_le(parcel.len() as u32).await?;
                writer.write_all(&parcel).await?;
            }
            writer.flush().await?;
        }
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    heard: &Mutex<Option<Instant>>,
    deliver: impl Fn(Bytes),
) -> io::Result<()> {
    loop {
        let size_bytes = timeout(SILENCE, reader.read_u32_le()).await?? as usize;
        *heard.lock() = Some(Instant::now());
        if size_bytes > PARCEL_BYTES {
            return Err(io::Error::other("a parcel is too large"));
        }
        let mut parcel = BytesMut::with_capacity(size_bytes);
        let mut rest = (&mut reader).take(size_bytes as u64);
        while parcel.len() < size_bytes {
            if timeout(SILENCE, rest.read_buf(&mut parcel)).await?? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        if size_bytes > 0 {
            deliver(parcel.freeze());
        }
    }
}
