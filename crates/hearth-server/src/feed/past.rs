//! Frames from the log, shared by readers who are behind together.
//!
//! After an outage a whole crowd is behind its feed, and a read for each would take longer than the
//! outage did. So a reader takes any frame that covers its cursor, even one that is still being
//! read. Readers who began at different numbers thus fall into step.
//!
//! Safety: a frame's bodies are as of the newest entry that was [noted](Past::note) before its read
//! began. Every later withdrawal is taken out before the frame is given to anyone. A reader may stall
//! for any length of time while it waits, so that goes on for as long as anyone holds the read.
//! An operator's purge is no entry, so a frame that is older than any in a buffer loses all its bodies.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashSet;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use hearth_core::wire::{CatchUp, Problem};
use hearth_core::{ChannelNo, Did, EditId, Entry, Frame, Seq};
use parking_lot::Mutex;

use super::keeping::KEEP_AT_MOST;
use super::shared::SharedFrame;
use crate::door::{Cleared, Withdrawal};

/// How long a frame is shared. A body that was missing from it may have come by then.
const STAY: Duration = Duration::from_secs(2);
/// The same for a short one at a relay. After its start, all who connect lack the same few entries of each group.
const RELAY_STAY: Duration = Duration::from_secs(20);
const SHORT_BYTES: usize = 32 << 10;
/// One frame is kept for every so many readers, within limits.
const READERS_PER_FRAME: usize = 4;
const LEAST_FRAMES: usize = 2;
const MOST_FRAMES: usize = 64;
/// The withdrawals that are listed for a frame which nobody takes.
const MOST_WITHDRAWALS: usize = 4096;

#[derive(Default)]
pub(super) struct Past(Mutex<Spans>);

#[derive(Default)]
struct Spans {
    /// The newest entry that has been noted.
    head: Seq,
    /// Those that further readers may join, oldest first.
    spans: Vec<Arc<Span>>,
    /// All that bring bodies, whether or not they may be joined.
    held: Vec<Weak<Span>>,
}

/// One read of the log.
struct Span {
    ask: CatchUp,
    began: Instant,
    read: Shared<BoxFuture<'static, Result<Arc<Read>, Problem>>>,
    /// What is yet to be taken out of the frame.
    withdrawn: Mutex<Withdrawn>,
}

#[derive(Default)]
struct Withdrawn {
    listed: HashSet<Withdrawal>,
    /// Whether there were too many to list, so that every body goes.
    all: bool,
}

struct Read {
    frame: Arc<SharedFrame>,
    /// Where each body is, and whose.
    bodies: Vec<(ChannelNo, Seq, EditId, Did)>,
}

impl Past {
    /// Takes entries that the feed is about to pass on, and lets go of old frames.
    pub(super) fn note<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
        is_relay: bool,
        now: Instant,
    ) {
        let Spans { head, spans, held } = &mut *self.0.lock();
        spans.retain(|span| now.saturating_duration_since(span.began) < span.stay(is_relay));
        held.retain(|span| span.strong_count() > 0);
        let mut new = Vec::new();
        for entry in entries {
            *head = entry.seq.max(*head);
            new.extend(Withdrawal::by(entry));
        }
        if new.is_empty() {
            return;
        }
        for span in held.iter().filter_map(Weak::upgrade) {
            let withdrawn = &mut *span.withdrawn.lock();
            withdrawn.all |= withdrawn.listed.len() > MOST_WITHDRAWALS;
            if !withdrawn.all {
                withdrawn.listed.extend(&new);
            }
        }
    }

    /// Lets go of every frame that nobody is waiting for.
    pub(super) fn forget(&self) {
        self.0.lock().spans.clear();
    }

    /// A frame that holds the entry after `ask.after`, and none past `allowed`. If no other of the
    /// feed's `readers` has asked for one, it is had from `read`.
    pub(super) async fn frame<F>(
        &self,
        ask: CatchUp,
        allowed: Seq,
        readers: usize,
        read: impl Fn(CatchUp) -> F,
    ) -> Result<Arc<SharedFrame>, Problem>
    where
        F: Future<Output = Result<Cleared<Frame>, Problem>> + Send + 'static,
    {
        let most_frames = (readers / READERS_PER_FRAME).clamp(LEAST_FRAMES, MOST_FRAMES);
        loop {
            let span = {
                let Spans { head, spans, held } = &mut *self.0.lock();
                let fits = |span: &&Arc<Span>| span.serves(ask, allowed);
                spans.iter().find(fits).cloned().unwrap_or_else(|| {
                    let bodies_as_of = ask.bodies_as_of.map(|seq| seq.max(*head));
                    let ask = CatchUp {
                        bodies_as_of,
                        ..ask
                    };
                    let span = Arc::new(Span::new(ask, read(ask)));
                    held.extend(bodies_as_of.map(|_| Arc::downgrade(&span)));
                    spans.push(span.clone());
                    spans.drain(..spans.len().saturating_sub(most_frames));
                    span
                })
            };
            let frame = span.take().await?;
            // Long bodies can end a frame early.
            if frame.last > ask.after {
                return Ok(frame);
            }
        }
    }
}

impl Span {
    fn new(
        ask: CatchUp,
        read: impl Future<Output = Result<Cleared<Frame>, Problem>> + Send + 'static,
    ) -> Self {
        let open = async move {
            let frame = read.await?;
            let header = frame.header.unverified()?;
            let mut bodies = Vec::new();
            if ask.bodies_as_of.is_some() {
                let entries = frame.entries(&header, None)?.into_iter();
                let entries = entries.filter(|it| it.body.is_some()).map(|it| it.entry);
                let place = |it: Entry| Some((it.section()?, it.seq, it.content()?.0, it.author));
                bodies.extend(entries.filter_map(place));
            }
            let frame = Arc::new(SharedFrame::new(frame, None, header.last, Instant::now()));
            Ok(Arc::new(Read { frame, bodies }))
        };
        Self {
            ask,
            began: Instant::now(),
            read: open.boxed().shared(),
            withdrawn: Mutex::default(),
        }
    }

    fn stay(&self, is_relay: bool) -> Duration {
        match self.read.peek() {
            Some(Ok(read)) if is_relay && read.frame.size_bytes <= SHORT_BYTES => RELAY_STAY,
            _ => STAY,
        }
    }

    fn serves(&self, ask: CatchUp, allowed: Seq) -> bool {
        let last = match self.read.peek() {
            None => self.ask.after + Seq::from(self.ask.limit),
            Some(Ok(read)) => read.frame.last,
            Some(Err(_)) => return false,
        };
        (self.ask.after..last).contains(&ask.after)
            && last <= allowed
            && self.ask.bodies_as_of.is_some() == ask.bodies_as_of.is_some()
    }

    async fn take(&self) -> Result<Arc<SharedFrame>, Problem> {
        let read = self.read.clone().await?;
        // The lock is held until the bodies are gone, so that nobody else takes the frame sooner.
        let mut withdrawn = self.withdrawn.lock();
        let Withdrawn { listed, all } = std::mem::take(&mut *withdrawn);
        let all = all || self.began.elapsed() > KEEP_AT_MOST;
        let any = all || !listed.is_empty();
        for (channel, seq, post, owner) in read.bodies.iter().take_while(|_| any) {
            if all || Withdrawal::of(*post, *owner).any(|it| listed.contains(&it)) {
                read.frame.drop_body(*channel, *seq);
            }
        }
        Ok(read.frame.clone())
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::GroupId;
    use tokio::task::yield_now;

    use super::*;
    use crate::feed::buffer::tests::{bodies_of, entry, post, retraction, sealed};

    /// Ten posts, and where each read of them began. A frame ends after three.
    #[derive(Default)]
    struct Log(Past, Mutex<Vec<Seq>>);

    impl Log {
        /// The numbers of the bodies that a reader at `after` is sent.
        async fn bodies(&self, after: Seq, allowed: Seq) -> Vec<Seq> {
            let ask = CatchUp {
                token: 0,
                group: GroupId([1; 20]),
                after,
                limit: (allowed - after).min(5) as u32,
                bodies_as_of: Some(10),
            };
            let read = |ask: CatchUp| {
                self.1.lock().push(ask.after);
                let range = ask.after + 1..=ask.after + Seq::from(ask.limit).min(3);
                yield_now().map(|()| Ok(sealed(&vec![post(); 10], range)))
            };
            bodies_of(&self.0.frame(ask, allowed, 100, read).await.unwrap())
        }
    }

    #[tokio::test]
    async fn readers_share_a_frame_that_covers_their_cursors_and_that_they_may_read() {
        let log = Log::default();
        let got = tokio::join!(log.bodies(0, 10), log.bodies(2, 10), log.bodies(4, 10));
        assert_eq!(got, (vec![1, 2, 3], vec![1, 2, 3], vec![5, 6, 7]));
        assert_eq!(log.bodies(1, 2).await, [2]);
        assert_eq!(*log.1.lock(), [0, 4, 1]);
    }

    #[tokio::test]
    async fn a_retraction_reaches_a_frame_that_is_being_read_or_is_kept() {
        let log = Log::default();
        let retract = |of| {
            log.0.note(
                [&entry(11, retraction(of))].into_iter(),
                false,
                Instant::now(),
            )
        };
        let (first, ()) = tokio::join!(log.bodies(0, 10), async { retract(2) });
        assert_eq!(first, [1, 3]);
        retract(1);
        assert_eq!(log.bodies(0, 10).await, [3]);
        assert_eq!(*log.1.lock(), [0]);
    }
}
