//! A message on its way to a client.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

/// A shorter message is as cheap to copy as to send from a file.
const FILED_BYTES: usize = 32 << 10;
/// The most descriptors that all filed messages may take.
const FILES: usize = 256;
static OPEN_FILES: AtomicUsize = AtomicUsize::new(0);

/// An encoded [`ServerMessage`](hearth_core::wire::ServerMessage). Clones share its memory.
#[derive(Clone)]
pub struct Outgoing {
    pub(crate) bytes: Bytes,
    pub(super) filed: Option<Arc<Filed>>,
}

/// A message in a file that is only in memory, after its WebSocket header. The kernel can give the
/// same pages to every socket, where a write would clear and fill new ones for each.
pub(super) struct Filed {
    pub(super) file: File,
    pub(super) header: Bytes,
}

impl Outgoing {
    /// A message that many sockets will get. It is filed if that pays, and can be done.
    pub(crate) fn for_crowd(bytes: Bytes) -> Self {
        let pays = bytes.len() >= FILED_BYTES && OPEN_FILES.load(Relaxed) < FILES;
        let filed = pays.then(|| Filed::new(&bytes).ok()).flatten();
        Self {
            bytes,
            filed: filed.map(Arc::new),
        }
    }

    /// The same message, which keeps `guard` until the socket has taken it.
    pub(crate) fn guarded(self, guard: impl Send + 'static) -> Self {
        Self {
            bytes: super::guarded(self.bytes, guard),
            ..self
        }
    }

    /// Lets go of the file, once most of the crowd has had it.
    pub(crate) fn unfile(&mut self) {
        self.filed = None;
    }
}

impl<T: Into<Bytes>> From<T> for Outgoing {
    fn from(bytes: T) -> Self {
        Self {
            bytes: bytes.into(),
            filed: None,
        }
    }
}

impl Filed {
    #[cfg(target_os = "linux")]
    fn new(payload: &[u8]) -> std::io::Result<Self> {
        use std::io::Write;

        use rustix::fs::{MemfdFlags, memfd_create};

        // RFC 6455: a whole binary message, unmasked, with a length of 16 or of 64 bits.
        let header = match u16::try_from(payload.len()) {
            Ok(length) => [&[0x82, 126][..], &length.to_be_bytes()].concat(),
            Err(_) => [&[0x82, 127][..], &(payload.len() as u64).to_be_bytes()].concat(),
        };
        let mut file = File::from(memfd_create("frame", MemfdFlags::CLOEXEC)?);
        file.write_all(&header)?;
        file.write_all(payload)?;
        OPEN_FILES.fetch_add(1, Relaxed);
        let header = header.into();
        Ok(Self { file, header })
    }

    #[cfg(not(target_os = "linux"))]
    fn new(_: &[u8]) -> std::io::Result<Self> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

impl Drop for Filed {
    fn drop(&mut self) {
        OPEN_FILES.fetch_sub(1, Relaxed);
    }
}
