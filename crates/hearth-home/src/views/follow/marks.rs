//! The one place where a stream is called fresh or stale.
//!
//! A listener only knows what was so when it last looked, and it may since have slept or waited for
//! the disk. So each mark is worked out here as its lines go out, from the view's own clock, and a stale
//! one goes ahead of them. Nothing here waits for a disk.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use hearth_core::Seq;
use tokio::time::{Instant, timeout_at};

use crate::api::{Line, STALE_LAG, Update, now_ms};
use crate::home::Home;

struct Marks {
    /// Whether the member wants a mark that says nothing new.
    beats: bool,
    /// What the member was last told in this epoch.
    said_stale: Option<bool>,
    /// The last entry that the stream accounts for.
    seq: Seq,
    /// The last line's group, epoch and `checked`.
    last: Line,
}

/// Passes on a listener's lines, which begin with `first`, under true marks. The listener must give a line
/// each beat, and its stream is stale while it does not.
#[expect(clippy::indexing_slicing, reason = "a stream begins with a mark")]
pub(super) fn marked(
    home: Arc<Home>,
    first: Vec<Line>,
    rest: impl Stream<Item = Vec<Line>> + Send + 'static,
    beats: bool,
) -> impl Stream<Item = Vec<Line>> {
    let marks = Marks {
        beats,
        said_stale: None,
        seq: 0,
        last: first[0].clone(),
    };
    let listener = stream::iter([first]).chain(rest).boxed();
    stream::unfold(
        (home, marks, listener),
        async |(home, mut marks, mut listener)| {
            let mut deadline = Instant::now() + STALE_LAG;
            loop {
                let lines = match timeout_at(deadline, listener.next()).await {
                    Ok(lines) => lines?,
                    Err(_) => Vec::new(),
                };
                if lines.is_empty() && Instant::now() < deadline {
                    continue;
                }
                deadline = Instant::now() + STALE_LAG;
                // A line is never younger than the look that its mark rests on.
                let sent = now_ms();
                let status = home.link.lock().client().status(marks.last.group);
                let is_fresh = !lines.is_empty() && status.is_some_and(|it| it.fresh);
                let mut lines = marks.mark(lines, is_fresh);
                if !lines.is_empty() {
                    lines
                        .iter_mut()
                        .for_each(|line| line.sent = line.sent.min(sent));
                    return Some((lines, (home, marks, listener)));
                }
            }
        },
    )
}

impl Marks {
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
            match &mut line.update {
                Update::View { seq, stale } => {
                    *stale |= !is_fresh;
                    self.seq = *seq;
                    if self.said_stale.replace(*stale) == Some(*stale) && !is_beat {
                        continue;
                    }
                }
                Update::Entry(entry) => self.seq = entry.seq,
                Update::Skipped { seq } => self.seq = *seq,
                Update::Rewound { seq } => (self.seq, self.said_stale) = (*seq, None),
                Update::Text(_) | Update::Ended { .. } => {}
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
