//! The messages of all the groups that one connection follows, taken in turn.
//!
//! Most messages come from the same group as the last. So that group's stream is kept apart and asked
//! directly, which costs no allocation and touches none of the set's memory. A turn lasts for some kilobytes, so the
//! many small frames that come with the answer to a poll are taken that way too.

use std::pin::Pin;
use std::task::{Context, Poll};

use foldhash::HashMap;
use futures_util::future::{AbortHandle, Abortable, abortable};
use futures_util::stream::{BoxStream, FuturesUnordered, StreamFuture};
use futures_util::{FutureExt, StreamExt};
use hearth_core::GroupId;

/// A stream gives way to the others once it has sent this much.
const TURN_BYTES: usize = 16 << 10;

/// One endless stream for each group.
pub(super) struct Streams<T> {
    /// The one that gave the last message.
    current: Option<(GroupId, BoxStream<'static, T>)>,
    /// What is left of its turn.
    left_bytes: usize,
    /// The rest. One that was removed is here until it is next polled.
    others: FuturesUnordered<Waiting<T>>,
    handles: HashMap<GroupId, AbortHandle>,
}

struct Waiting<T>(GroupId, Abortable<StreamFuture<BoxStream<'static, T>>>);

impl<T> Future for Waiting<T> {
    type Output = Option<(T, GroupId, BoxStream<'static, T>)>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let group = self.0;
        self.1.poll_unpin(cx).map(|next| {
            let (message, stream) = next.ok()?;
            Some((message?, group, stream))
        })
    }
}

impl<T> Streams<T> {
    pub(super) fn new() -> Self {
        Self {
            current: None,
            left_bytes: 0,
            others: FuturesUnordered::new(),
            handles: HashMap::default(),
        }
    }

    /// How many streams take memory.
    pub(super) fn len(&self) -> usize {
        self.others.len() + usize::from(self.current.is_some())
    }

    /// Adds the stream of a group that has none.
    pub(super) fn insert(&mut self, group: GroupId, stream: BoxStream<'static, T>) {
        let (next, handle) = abortable(stream.into_future());
        self.others.push(Waiting(group, next));
        self.handles.insert(group, handle);
    }

    pub(super) fn remove(&mut self, group: &GroupId) {
        self.current.take_if(|(current, _)| current == group);
        if let Some(handle) = self.handles.remove(group) {
            handle.abort();
        }
    }

    /// The next message, whose `size` in bytes counts towards its stream's turn.
    pub(super) fn poll_next(&mut self, cx: &mut Context, size: fn(&T) -> usize) -> Poll<T> {
        let has_turn = self.left_bytes > 0;
        let message = (has_turn.then(|| self.poll_current(cx)).flatten())
            .or_else(|| self.poll_others(cx))
            .or_else(|| (!has_turn).then(|| self.poll_current(cx))?);
        self.left_bytes =
            (message.as_ref()).map_or(0, |it| self.left_bytes.saturating_sub(size(it)));
        message.map_or(Poll::Pending, Poll::Ready)
    }

    /// If another has a message, its turn begins, and the current one joins the back of their line.
    fn poll_others(&mut self, cx: &mut Context) -> Option<T> {
        while !self.others.is_empty()
            && let Poll::Ready(Some(next)) = self.others.poll_next_unpin(cx)
        {
            if let Some((message, group, stream)) = next {
                if let Some((group, stream)) = self.current.replace((group, stream)) {
                    self.insert(group, stream);
                }
                self.left_bytes = TURN_BYTES;
                return Some(message);
            }
        }
        None
    }

    fn poll_current(&mut self, cx: &mut Context) -> Option<T> {
        match self.current.as_mut()?.1.poll_next_unpin(cx) {
            Poll::Ready(message) => message,
            Poll::Pending => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use futures_util::stream;

    use super::*;

    #[test]
    fn small_messages_of_one_group_go_together() {
        let mut streams = Streams::new();
        for number in 1..=2 {
            streams.insert(GroupId([number; 20]), stream::repeat(number).boxed());
        }
        let cx = &mut Context::from_waker(Waker::noop());
        let taken = [(); 5].map(|()| streams.poll_next(cx, |_| TURN_BYTES / 2));
        assert_eq!(taken, [1, 1, 2, 2, 1].map(Poll::Ready));
    }

    #[test]
    fn busy_groups_take_turns_and_a_removed_one_says_no_more() {
        let mut streams = Streams::new();
        for number in 1..=3 {
            streams.insert(GroupId([number; 20]), stream::repeat(number).boxed());
        }
        let take = |streams: &mut Streams<u8>, count| {
            let cx = &mut Context::from_waker(Waker::noop());
            let polls = (0..count).map(|_| match streams.poll_next(cx, |_| TURN_BYTES) {
                Poll::Ready(number) => number,
                Poll::Pending => 0,
            });
            Vec::from_iter(polls)
        };
        assert_eq!(take(&mut streams, 6), [1, 2, 3, 1, 2, 3]);
        streams.remove(&GroupId([1; 20]));
        assert_eq!(take(&mut streams, 2), [2, 3]);
        streams.remove(&GroupId([3; 20]));
        assert_eq!(take(&mut streams, 2), [2, 2]);
        streams.remove(&GroupId([2; 20]));
        assert_eq!((take(&mut streams, 1), streams.len()), (vec![0], 0));
    }
}
