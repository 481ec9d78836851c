//! A message on its way to a client.

use bytes::Bytes;

/// An encoded [`ServerMessage`](hearth_core::wire::ServerMessage). Clones share its memory.
#[derive(Clone)]
pub struct Outgoing {
    pub(crate) bytes: Bytes,
}

impl Outgoing {
    /// The same message, which keeps `guard` until the socket has taken it.
    pub(crate) fn guarded(self, guard: impl Send + 'static) -> Self {
        super::guarded(self.bytes, guard).into()
    }
}

impl<T: Into<Bytes>> From<T> for Outgoing {
    fn from(bytes: T) -> Self {
        let bytes = bytes.into();
        Self { bytes }
    }
}
