//! Reading a `follow` stream without showing late what has since been withdrawn.
//!
//! Lines can wait in a socket for as long as their reader stalls. [`Follower`] holds a late one against what
//! has been withdrawn since, and marks the stream stale while it is far behind, or the server is silent.

use super::{Client, lost};
use crate::Error;
use crate::api::{
    AsOf, Dated, Follow, Line, ListWithdrawals, STALE_LAG, Update, Withdrawals, now_ms,
};
use hearth_core::{GroupId, Seq};
use std::io::{self, BufRead};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

/// For how long a line, or a list of withdrawals, is taken to be current.
const CURRENT_MS: u64 = 200;

/// Lines that are read ahead.
const READ_AHEAD: usize = 16;

/// The updates of a followed group, each as it may be shown at the moment when it is taken.
pub struct Follower {
    client: Client,
    lines: Receiver<io::Result<String>>,
    /// Whether the server writes a line each second, so that its silence means something.
    beats: bool,
    /// Whether the stream was asked to begin after an entry.
    resumes: bool,
    /// A `skipped` that is due, since a text was left out in doubt.
    skipped: Option<Dated>,
    /// Where the list of withdrawals began that last caused one. One is enough for each.
    doubted: Seq,
    /// A line that waits behind a stale mark.
    held: Option<Line>,
    /// What the server last said of the stream, and whether the caller was told that it is stale.
    said: AsOf,
    told_stale: Option<bool>,
    /// The last list of withdrawals, and when it was asked for.
    withdrawals: Option<(u64, Withdrawals)>,
}

impl Follower {
    pub(super) fn new(
        client: Client,
        stream: Box<dyn BufRead + Send>,
        request: &Follow,
    ) -> Result<Self, Error> {
        let (sender, lines) = mpsc::sync_channel(READ_AHEAD);
        let read = move || stream.lines().try_for_each(|line| sender.send(line));
        std::thread::Builder::new().spawn(read).map_err(lost)?;
        Ok(Self {
            client,
            lines,
            beats: request.beats,
            resumes: request.after.is_some(),
            skipped: None,
            doubted: 0,
            held: None,
            said: AsOf::NOTHING,
            told_stale: None,
            withdrawals: None,
        })
    }

    /// How long the server may take over anything before the caller must hear that it is stale.
    fn patience(&self) -> Option<Duration> {
        (self.told_stale == Some(false)).then_some(STALE_LAG)
    }

    fn turn_stale(&mut self) -> Dated {
        self.told_stale = Some(true);
        Dated {
            update: AsOf {
                stale: true,
                ..self.said
            }
            .into(),
            epoch: self.said.epoch.unwrap_or_default(),
        }
    }

    fn next_update(&mut self) -> Result<Option<Dated>, Error> {
        loop {
            if let Some(skipped) = self.skipped.take() {
                return Ok(Some(skipped));
            }
            let patience = self.patience().filter(|_| self.beats);
            let mut line: Line = match self.held.take() {
                Some(line) => line,
                None => match self.lines.recv_timeout(patience.unwrap_or(Duration::MAX)) {
                    Ok(text) => serde_json::from_str(&text.map_err(lost)?).map_err(lost)?,
                    Err(RecvTimeoutError::Disconnected) => return Ok(None),
                    Err(RecvTimeoutError::Timeout) => return Ok(Some(self.turn_stale())),
                },
            };
            if self.resumes && line.checked == 0 {
                return Err(Error::Unavailable(
                    "the personal server is of an earlier release, which cannot resume a stream; \
                     restart it with this program"
                        .into(),
                ));
            }
            let age_ms = now_ms().abs_diff(line.sent);
            if let Update::View { seq, stale } = line.update {
                (self.said.seq, self.said.stale) = (seq, stale);
            }
            let stale = self.said.stale || Duration::from_millis(age_ms) > STALE_LAG;
            let is_news = self.told_stale.replace(stale) != Some(stale);
            let epoch = line.epoch;
            // A mark that goes ahead of a `rewound` still has a number of the epoch before.
            let is_rewound = matches!(line.update, Update::Rewound { .. });
            let mark = Dated {
                update: AsOf { stale, ..self.said }.into(),
                epoch: self.said.epoch.filter(|_| is_rewound).unwrap_or(epoch),
            };
            self.said.epoch = Some(mark.epoch);
            match &mut line.update {
                Update::View { .. } if is_news => return Ok(Some(mark)),
                Update::View { .. } => continue,
                _ if is_news => {
                    self.held = Some(line);
                    return Ok(Some(mark));
                }
                Update::Entry(entry) | Update::Text(entry) => {
                    let seq = self.said.seq.max(entry.seq);
                    if age_ms > CURRENT_MS && entry.text.is_some() {
                        let (patience, asked) = (self.patience(), Instant::now());
                        let checked = seq.max(line.checked);
                        match self.withdrawn_after(line.group, epoch, checked) {
                            Ok(list) => {
                                let (skips, after) =
                                    (list.skips(&line.update, checked), list.after);
                                let tells = list.apply_to(&mut line.update, checked);
                                if skips && std::mem::replace(&mut self.doubted, after) != after {
                                    let update = Update::Skipped { seq };
                                    self.skipped = Some(Dated { update, epoch });
                                }
                                if !tells {
                                    continue;
                                }
                            }
                            Err(_) if patience.is_some_and(|it| asked.elapsed() >= it) => {
                                self.held = Some(line);
                                return Ok(Some(self.turn_stale()));
                            }
                            Err(error) => return Err(error),
                        }
                    }
                    self.said.seq = seq;
                }
                Update::Skipped { seq } => self.said.seq = *seq,
                Update::Rewound { .. } => self.told_stale = None,
                Update::Ended { .. } => {}
            }
            let update = line.update;
            return Ok(Some(Dated { update, epoch }));
        }
    }

    fn withdrawn_after(
        &mut self,
        group: GroupId,
        epoch: u32,
        after: Seq,
    ) -> Result<&Withdrawals, Error> {
        let asked_ms = now_ms();
        let last = (self.withdrawals.take())
            .filter(|(at_ms, list)| asked_ms.abs_diff(*at_ms) <= CURRENT_MS && list.epoch == epoch);
        let request = ListWithdrawals {
            group,
            epoch,
            after,
        };
        let ask = || {
            Ok::<_, Error>((
                asked_ms,
                self.client.call_within(self.patience(), &request)?,
            ))
        };
        Ok(&self.withdrawals.insert(last.map_or_else(ask, Ok)?).1)
    }
}

impl Iterator for Follower {
    type Item = Result<Dated, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_update().transpose()
    }
}
