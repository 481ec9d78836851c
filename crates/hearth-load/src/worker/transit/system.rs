//! What makes a delay exact: when bytes came to a socket, and a timer that is finer than the runtime's.
//!
//! Only Linux offers these. Elsewhere a delay is a few milliseconds longer.

use tokio::net::TcpStream;

pub(super) use self::exact::{Alarm, receive, stamp_arrivals};

/// The bytes in flight, as far as the system allows. Thousands of readers share this machine's
/// memory for sockets with the servers, as they would not in life, so it is no more than they need.
pub(super) const WINDOW_BYTES: usize = 512 << 10;

pub(in crate::worker) fn set_window(socket: &TcpStream) {
    // A smaller window only makes the link slower.
    let _ = rustix::net::sockopt::set_socket_recv_buffer_size(socket, WINDOW_BYTES);
}

#[cfg(target_os = "linux")]
mod exact {
    use std::io;
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::time::{Duration, SystemTime};

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    /// The one control message that a read brings.
    #[repr(C)]
    struct Stamp {
        head: libc::cmsghdr,
        came: libc::timespec,
    }

    #[expect(unsafe_code, reason = "neither rustix nor socket2 has this option")]
    pub(in super::super) fn stamp_arrivals(socket: &tokio::net::TcpStream) -> io::Result<()> {
        let (socket, on) = (socket.as_raw_fd(), 1_i32);
        let (level, name) = (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
        // SAFETY: the call only reads the four bytes of `on`.
        match unsafe { libc::setsockopt(socket, level, name, (&raw const on).cast(), 4) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Reads, and also gives how long ago the last of those bytes came.
    #[expect(unsafe_code, reason = "neither rustix nor socket2 reads this message")]
    pub(in super::super) fn receive(
        socket: &mio::net::TcpStream,
        buffer: &mut [u8],
    ) -> io::Result<(usize, Duration)> {
        let mut part = libc::iovec {
            iov_base: buffer.as_mut_ptr().cast(),
            iov_len: buffer.len(),
        };
        // SAFETY: both have only numbers and pointers, which may be zero.
        let (mut message, mut stamp): (libc::msghdr, Stamp) = unsafe { std::mem::zeroed() };
        (message.msg_iov, message.msg_iovlen) = (&raw mut part, 1);
        message.msg_control = (&raw mut stamp).cast();
        message.msg_controllen = size_of::<Stamp>() as _;
        // SAFETY: the call writes only to `message`, `buffer` and `stamp`, within the lengths given.
        let length = unsafe { libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0) };
        let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
        let came = Duration::new(stamp.came.tv_sec as u64, stamp.came.tv_nsec as u32);
        let age = match stamp.head.cmsg_type {
            libc::SCM_TIMESTAMPNS => (SystemTime::UNIX_EPOCH + came).elapsed().ok(),
            _ => None,
        };
        Ok((length, age.unwrap_or_default()))
    }

    pub(in super::super) struct Alarm(AsyncFd<OwnedFd>);

    impl Alarm {
        #[expect(
            unsafe_code,
            reason = "the runtime has no safe way to wait for a descriptor"
        )]
        pub(in super::super) fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            // SAFETY: an `OwnedFd` is one open descriptor for as long as it lives.
            let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) };
            Ok(Self(timer?))
        }

        /// `wait` must not be zero.
        pub(in super::super) async fn sleep(&mut self, wait: Duration) {
            let time = Itimerspec {
                it_interval: Default::default(),
                it_value: wait.try_into().expect("it is short"),
            };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &time).expect("it is a timer");
            // This fails only while the runtime is ending, and its tasks with it.
            if let Ok(mut rung) = self.0.readable().await {
                rung.clear_ready();
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod exact {
    use std::io::{self, Read};
    use std::time::Duration;

    pub(in super::super) fn stamp_arrivals(_: &tokio::net::TcpStream) -> io::Result<()> {
        Ok(())
    }

    pub(in super::super) fn receive(
        mut socket: &mio::net::TcpStream,
        buffer: &mut [u8],
    ) -> io::Result<(usize, Duration)> {
        Ok((socket.read(buffer)?, Duration::ZERO))
    }

    pub(in super::super) struct Alarm;

    impl Alarm {
        pub(in super::super) fn new() -> io::Result<Self> {
            Ok(Self)
        }

        pub(in super::super) async fn sleep(&mut self, wait: Duration) {
            tokio::time::sleep(wait).await;
        }
    }
}
