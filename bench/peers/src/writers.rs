//! The hot group's writers. As in Hearth, live entries go ahead of the group's backlog.

use std::convert::Infallible;
use std::ops::RangeFrom;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, sleep_until};

use crate::samples::Shared;
use crate::{Entry, HOT_GROUP, Peer};

/// The most backlog that goes with one batch of live entries, and so delays them.
const BACKLOG_IN_BATCH: usize = 250;
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// An entry of the storm, with a token that is dropped once it is saved.
pub type Backlog = (Bytes, mpsc::Sender<Infallible>);

pub struct Writers {
    pub live: mpsc::UnboundedSender<Bytes>,
    pub backlog: mpsc::UnboundedSender<Backlog>,
    pub saved: Shared,
}

impl Writers {
    /// A batch has at most `limit` live entries, and begins `linger` after the last at the soonest.
    pub async fn start<P: Peer>(
        peer: &P,
        limit: usize,
        linger: Duration,
        start: Instant,
    ) -> Result<Self> {
        let (live, backlog) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let queues = Arc::new(Mutex::new(Queues {
            live: live.1,
            backlog: backlog.1,
            seqs: 1..,
            not_before: start,
        }));
        let saved = Shared::default();
        for _ in 0..P::PIPELINE {
            let (mut writer, queues, saved) =
                (peer.writer(0).await?, queues.clone(), saved.clone());
            tokio::spawn(async move {
                loop {
                    let Some((batch, _tokens)) = queues.lock().await.take(limit, linger).await
                    else {
                        return;
                    };
                    save::<P>(&mut writer, &batch).await;
                    let (now, mut saved) = (Some(start.elapsed()), saved.lock());
                    batch.iter().for_each(|entry| saved.note(&entry.bytes, now));
                }
            });
        }
        Ok(Self {
            live: live.0,
            backlog: backlog.0,
            saved,
        })
    }
}

struct Queues {
    live: mpsc::UnboundedReceiver<Bytes>,
    backlog: mpsc::UnboundedReceiver<Backlog>,
    seqs: RangeFrom<u64>,
    not_before: Instant,
}

impl Queues {
    /// The next batch, with its backlog's tokens. Backlog waits for a live entry to go with.
    async fn take(&mut self, limit: usize, linger: Duration) -> Option<(Vec<Entry>, Vec<Backlog>)> {
        if self.not_before > Instant::now() {
            sleep_until(self.not_before.into()).await;
        }
        let mut live = Vec::new();
        if self.live.recv_many(&mut live, limit).await == 0 {
            return None;
        }
        self.not_before = Instant::now() + linger;
        let waiting = std::iter::from_fn(|| self.backlog.try_recv().ok());
        let backlog: Vec<_> = waiting.take(BACKLOG_IN_BATCH).collect();
        live.extend(backlog.iter().map(|(bytes, _)| bytes.clone()));
        let entry = |(bytes, seq)| Entry {
            group: HOT_GROUP,
            seq,
            bytes,
        };
        Some((
            live.into_iter().zip(&mut self.seqs).map(entry).collect(),
            backlog,
        ))
    }
}

/// Appends a batch. A refusal is retried with the clock running, as Hearth's are.
pub async fn save<P: Peer>(writer: &mut P::Writer, batch: &[Entry]) {
    static SAID: Once = Once::new();
    while let Err(error) = P::append(writer, batch).await {
        SAID.call_once(|| eprintln!("the first write that was retried: {error:#}"));
        sleep(RETRY_AFTER).await;
    }
}
