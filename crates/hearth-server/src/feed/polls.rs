//! Confirms each feed once for all the polls that came before a round began.
//!
//! Nobody waits for a poll, so polls gather for a while. A round then asks for all its feeds' heads at
//! the same moment, which lets a node confirm each shard once.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Feed;
use crate::upstream::Confirmed;

/// How long polls gather.
const GATHER: Duration = Duration::from_millis(500);
/// How long a round waits for a majority. A shard that has none holds up the others' heads no longer.
const WAIT: Duration = Duration::from_secs(1);

/// The round that has yet to begin, if anyone waits for one.
#[derive(Clone, Default)]
pub(crate) struct Polls(Arc<Mutex<Option<Gathering>>>);

struct Gathering {
    feeds: HashMap<usize, Arc<Feed>>,
    done: watch::Sender<Option<Arc<Round>>>,
}

/// What one round has confirmed.
#[derive(Default)]
pub(crate) struct Round {
    /// It holds the feeds, so no other can come to have one's address.
    heads: HashMap<usize, (Arc<Feed>, Confirmed)>,
}

/// A group gets a new feed in a new epoch, so feeds are told apart by their addresses.
fn key_of(feed: &Arc<Feed>) -> usize {
    Arc::as_ptr(feed).addr()
}

impl Round {
    pub(crate) fn head_of(&self, feed: &Arc<Feed>) -> Option<Confirmed> {
        self.heads.get(&key_of(feed)).map(|(_, head)| *head)
    }
}

impl Polls {
    /// Has these feeds confirmed by a round that begins after this call.
    pub(crate) fn join<'a>(
        &self,
        feeds: impl Iterator<Item = &'a Arc<Feed>>,
        runtime: &Handle,
    ) -> BoxFuture<'static, Arc<Round>> {
        let mut next = self.0.lock();
        let next = next.get_or_insert_with(|| {
            runtime.spawn(self.clone().run());
            Gathering {
                feeds: HashMap::default(),
                done: watch::Sender::new(None),
            }
        });
        for feed in feeds {
            (next.feeds.entry(key_of(feed))).or_insert_with(|| feed.clone());
        }
        let mut done = next.done.subscribe();
        Box::pin(async move {
            let round = done.wait_for(Option::is_some).await;
            round.ok().and_then(|it| it.clone()).unwrap_or_default()
        })
    }

    async fn run(self) {
        sleep(GATHER).await;
        let Gathering { feeds, done } = self.0.lock().take().expect("only this task takes it");
        let probe = async |(key, feed): (usize, Arc<Feed>)| {
            let head = feed.probe().await?;
            Some((key, (feed, head)))
        };
        let mut probes = FuturesUnordered::from_iter(feeds.into_iter().map(probe));
        let mut round = Round::default();
        let all = async {
            while let Some(confirmed) = probes.next().await {
                round.heads.extend(confirmed);
            }
        };
        timeout(WAIT, all).await.ok();
        done.send_replace(Some(Arc::new(round)));
    }
}
