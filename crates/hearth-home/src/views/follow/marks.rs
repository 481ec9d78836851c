//! The one place where a stream is called fresh or stale.
//!
//! A listener only knows what was so when it last looked, and it may since have slept or waited for
//! the disk. So each mark is worked out here as its lines go out, from the view's own clock, and a stale
//! one goes ahead of them. Nothing here waits for a disk.
//!
//! A stream can be behind its view. So it is fresh only by the confirmations whose entries it has passed on, and its
//! delay never adds to the ten seconds that they last.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use hearth_core::{Place, Seq};
use tokio::time::{Instant, timeout_at};

use crate::api::{Line, STALE_LAG, Update, now_ms};

/// How a fresh view stands. Both times are on its client's clock.
pub(super) struct Look {
    pub(super) place: Place,
    pub(super) now_ms: u64,
    pub(super) fresh_until_ms: u64,
}

struct Marks {
    /// Whether the member wants a mark that says nothing new.
    beats: bool,
    /// What the member was last told in this epoch.
    said_stale: Option<bool>,
    /// The last entry that the stream accounts for.
    seq: Seq,
    /// The last line's group, epoch and `checked`.
    last: Line,
    /// Until when the stream is fresh.
    fresh_until_ms: u64,
    /// The places that the view was seen at and the stream has yet to reach, and until when each is fresh.
    ahead: VecDeque<(Place, u64)>,
    /// When to look again, though no line has come.
    expiry: Option<Instant>,
}

/// Passes on a listener's lines under true marks. They start with `first`, from when the view stood as it `began`. The
/// listener must give a line each beat, and its stream is stale while it does not. `look` gives nothing while the view is stale.
#[expect(clippy::indexing_slicing, reason = "a stream begins with a mark")]
pub(super) fn marked(
    look: impl Fn() -> Option<Look>,
    (first, began): (Vec<Line>, Option<Look>),
    rest: impl Stream<Item = Vec<Line>> + Send + 'static,
    beats: bool,
) -> impl Stream<Item = Vec<Line>> {
    let marks = Marks {
        beats,
        said_stale: None,
        seq: 0,
        last: first[0].clone(),
        fresh_until_ms: 0,
        ahead: VecDeque::from_iter(began.map(|it| (it.place, it.fresh_until_ms))),
        expiry: None,
    };
    let listener = stream::iter([first]).chain(rest).boxed();
    stream::unfold(
        (look, marks, listener),
        async |(look, mut marks, mut listener)| {
            let mut deadline = Instant::now() + STALE_LAG;
            loop {
                let wake = marks.expiry.map_or(deadline, |it| it.min(deadline));
                let lines = match timeout_at(wake, listener.next()).await {
                    Ok(lines) => lines?,
                    Err(_) => Vec::new(),
                };
                let now = Instant::now();
                if lines.is_empty() && now < wake {
                    continue;
                }
                let is_silent = lines.is_empty() && now >= deadline;
                if is_silent || !lines.is_empty() {
                    deadline = now + STALE_LAG;
                }
                // A line is never younger than the look that its mark rests on.
                let sent = now_ms();
                let left = look().and_then(|it| marks.fresh_for(&lines, it));
                marks.expiry = left.map(|it| now + it);
                let is_fresh = left.is_some() && !is_silent;
                let mut lines = marks.mark(lines, is_fresh);
                if !lines.is_empty() {
                    lines
                        .iter_mut()
                        .for_each(|line| line.sent = line.sent.min(sent));
                    return Some((lines, (look, marks, listener)));
                }
            }
        },
    )
}

/// The last entry that a line accounts for, if it moves the stream.
fn seq_of(line: &Line) -> Option<Seq> {
    match &line.update {
        Update::View { seq, .. } | Update::Skipped { seq } | Update::Rewound { seq } => Some(*seq),
        Update::Entry(entry) => Some(entry.seq),
        Update::Text(_) | Update::Ended { .. } => None,
    }
}

impl Marks {
    /// For how much longer the stream is fresh once it has passed `lines` on, if it is.
    fn fresh_for(&mut self, lines: &[Line], look: Look) -> Option<Duration> {
        let told = Place {
            epoch: lines.last().unwrap_or(&self.last).epoch,
            seq: lines.iter().rev().find_map(seq_of).unwrap_or(self.seq),
        };
        if (self.ahead.back()).is_none_or(|it| it.1 < look.fresh_until_ms) {
            self.ahead.push_back((look.place, look.fresh_until_ms));
        }
        let is_done = |it: &mut (Place, u64)| it.0 <= told || it.1 <= look.now_ms;
        while let Some((_, until_ms)) = self.ahead.pop_front_if(is_done) {
            self.fresh_until_ms = until_ms;
        }
        let left_ms = self.fresh_until_ms.saturating_sub(look.now_ms);
        (left_ms > 0).then(|| Duration::from_millis(left_ms))
    }

    fn mark(&mut self, lines: Vec<Line>, is_fresh: bool) -> Vec<Line> {
        let mut marked = Vec::with_capacity(lines.len() + 1);
        let only_ends = matches!(
            lines[..],
            [Line {
                update: Update::Ended { .. },
                ..
            }]
        );
        if !is_fresh && !only_ends && self.said_stale == Some(false) {
            self.said_stale = Some(true);
            marked.push(self.stale_mark(&self.last));
        }
        let is_beat = self.beats && lines.len() == 1;
        for mut line in lines {
            self.last = self.stale_mark(&line);
            self.seq = seq_of(&line).unwrap_or(self.seq);
            match &mut line.update {
                Update::View { stale, .. } => {
                    *stale |= !is_fresh;
                    if self.said_stale.replace(*stale) == Some(*stale) && !is_beat {
                        continue;
                    }
                }
                Update::Rewound { .. } => self.said_stale = None,
                _ => {}
            }
            marked.push(line);
        }
        marked
    }

    fn stale_mark(&self, like: &Line) -> Line {
        let (seq, stale) = (self.seq, true);
        Line {
            update: Update::View { seq, stale },
            sent: now_ms(),
            ..*like
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::GroupId;
    use tokio::time::sleep;

    use super::*;

    /// After how many milliseconds a stream first says that it is stale, if it does within a minute. Its listener is at
    /// entry 5, and gives a beat each second until `stuck_ms`. `view` gives the view's number and when it was confirmed.
    async fn stale_after(stuck_ms: u64, view: fn(u64) -> (Seq, u64)) -> Option<u64> {
        let began = Instant::now();
        let now_ms = move || began.elapsed().as_millis() as u64;
        let beat = || Line {
            update: Update::View {
                seq: 5,
                stale: false,
            },
            sent: 0,
            group: GroupId([1; 20]),
            epoch: 1,
            checked: 5,
        };
        let beats = stream::repeat(()).then(move |()| async move {
            sleep(Duration::from_secs(if now_ms() < stuck_ms {
                1
            } else {
                100
            }))
            .await;
            vec![beat()]
        });
        let look = move || {
            let (now_ms, (seq, confirmed_ms)) = (now_ms(), view(now_ms()));
            let (place, fresh_until_ms) = (Place { epoch: 1, seq }, confirmed_ms + 10_000);
            (now_ms < fresh_until_ms).then_some(Look {
                place,
                now_ms,
                fresh_until_ms,
            })
        };
        let mut lines =
            Box::pin(marked(look, (vec![beat()], None), beats, false).flat_map(stream::iter));
        let is_stale = async {
            while !matches!(
                lines.next().await.unwrap().update,
                Update::View { stale: true, .. }
            ) {}
        };
        let end = began + Duration::from_secs(60);
        timeout_at(end, is_stale).await.ok().map(|()| now_ms())
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_keeps_up_with_a_polled_view_stays_fresh() {
        let polled = |now_ms: u64| (5, now_ms.saturating_sub(2_400) / 7_500 * 7_500);
        assert_eq!(stale_after(u64::MAX, polled).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_listeners_delay_does_not_add_to_the_ten_seconds_of_its_view() {
        // The listener is stuck just before its view turns stale.
        assert_eq!(stale_after(8_000, |_| (5, 0)).await, Some(10_000));
        // An entry reaches the view late, with a new confirmation, and then waits for the listener's disk.
        let late = |now_ms| if now_ms < 8_000 { (5, 0) } else { (6, now_ms) };
        assert_eq!(stale_after(8_000, late).await, Some(10_000));
    }
}
