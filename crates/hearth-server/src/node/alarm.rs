//! A wait of less than a millisecond, which is as short as Tokio's own timers get.

use std::io;
use std::time::Instant;

/// A timer of the system's, on the runtime in which it was made.
pub(super) struct Alarm {
    #[cfg(target_os = "linux")]
    timer: tokio::net::unix::pipe::Receiver,
    at: Option<Instant>,
}

#[cfg(target_os = "linux")]
impl Alarm {
    pub(super) fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // It is read as a pipe is.
        let timer = tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(timer)?;
        Ok(Self { timer, at: None })
    }

    /// Has it ring at this time, or not at all.
    pub(super) fn set(&mut self, at: Option<Instant>) -> io::Result<()> {
        use std::time::Duration;

        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};
        // A time that is worked out anew from the wall clock differs a little.
        const SAME: Duration = Duration::from_micros(20);
        let is_near = |(old, new): (Instant, Instant)| old.max(new) - old.min(new) < SAME;
        if self.at == at || self.at.zip(at).is_some_and(is_near) {
            return Ok(());
        }
        self.at = at;
        // A wait of nothing turns it off.
        let left = |at: Instant| at.saturating_duration_since(Instant::now()) + SAME;
        let once = Itimerspec {
            it_interval: Default::default(),
            it_value: (at.map_or(Duration::ZERO, left).try_into()).map_err(io::Error::other)?,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }

    pub(super) async fn rung(&mut self) -> io::Result<()> {
        // A read that leaves room in its buffer tells Tokio that no other is needed.
        tokio::io::AsyncReadExt::read(&mut self.timer, &mut [0; 16]).await?;
        self.at = None;
        Ok(())
    }
}

/// Other systems wait for whole milliseconds.
#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self { at: None })
    }

    pub(super) fn set(&mut self, at: Option<Instant>) -> io::Result<()> {
        self.at = at;
        Ok(())
    }

    pub(super) async fn rung(&mut self) -> io::Result<()> {
        match self.at {
            Some(at) => tokio::time::sleep_until(at.into()).await,
            None => std::future::pending().await,
        }
        Ok(())
    }
}
