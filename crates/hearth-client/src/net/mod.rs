//! Sockets and a clock for a [`Client`](crate::Client), on tokio.

mod address;
mod buffered;
mod ciphers;
mod connection;
mod dial;
mod names;
mod network;
pub(crate) mod peer;
mod pem;
mod probation;
mod roots;
mod vetting;

use rustix::time::{ClockId, clock_gettime};

pub use self::address::Address;
pub use self::ciphers::tls_provider;
pub use self::connection::Connection;
pub use self::dial::{Patience, connect, first_to_answer};
pub use self::names::{addresses_at, addresses_of};
pub use self::network::{Dial, Network, Stream, Tcp, Watched, WebSocket};
pub use self::pem::certificates_in;
pub use self::probation::Probation;
pub use self::roots::SystemRoots;
pub use self::vetting::Vetting;

/// Milliseconds on a clock that never falls and counts time asleep, so that a laptop's views are
/// stale when it wakes.
pub fn now_ms() -> u64 {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let now = clock_gettime(ClockId::Boottime);
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}
