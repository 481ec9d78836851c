//! The tasks that one connection's follows and summaries start.
//!
//! Those stand still while the socket is full, so whatever others may be waiting on runs in a task of
//! its own: an *errand*. A connection has a few places for errands, and each keeps its place until
//! it is over. So a client that takes its requests back, and makes new ones, gains no room by that.

use std::sync::Arc;

use hearth_core::wire::Problem;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use crate::turns::stopping;

/// The checks of access, and the openings of feeds, that a client may have under way.
const QUESTIONS: usize = 64;
/// The frames that may be on their way to it from the log.
const FRAMES: usize = 16;

/// What an errand is for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// To check a reader's access, or to open a feed.
    Question,
    /// To read a frame from the log.
    Frame,
}

/// One connection's places.
pub(super) struct Errands {
    places: [Arc<Semaphore>; 2],
    connection: watch::Sender<()>,
}

/// The connection lasts for as long as one of these does.
pub(crate) type Presence = watch::Receiver<()>;

/// One place, which is free again when this and its clones are dropped.
#[derive(Clone)]
pub(crate) struct Errand {
    _place: Option<Arc<OwnedSemaphorePermit>>,
    connection: watch::Sender<()>,
}

impl Errands {
    pub(super) fn new() -> Self {
        Self {
            places: [QUESTIONS, FRAMES].map(|count| Arc::new(Semaphore::new(count))),
            connection: watch::Sender::new(()),
        }
    }

    pub(super) fn presence(&self) -> Presence {
        self.connection.subscribe()
    }

    /// Waits for a place.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) async fn begin(&self, purpose: Purpose) -> Errand {
        let place = self.places[purpose as usize].clone().acquire_owned().await;
        Errand {
            _place: place.ok().map(Arc::new),
            ..self.unlimited()
        }
    }

    /// An errand for a relay or another node, which has held its own clients to their places.
    pub(super) fn unlimited(&self) -> Errand {
        Errand {
            _place: None,
            connection: self.connection.clone(),
        }
    }
}

impl Errand {
    /// Runs `work` whether or not this is polled. It is cut short only once the connection has ended and
    /// nobody waits for it, since a call upstream cannot be taken back and must go on counting.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        runtime: &Handle,
        work: impl Future<Output = Result<T, Problem>> + Send + 'static,
    ) -> Result<T, Problem> {
        let (mut sender, result) = oneshot::channel();
        runtime.spawn(async move {
            let errand = self;
            tokio::select! {
                result = work => drop(sender.send(result)),
                _ = async { (sender.closed().await, errand.connection.closed().await) } => {}
            }
        });
        result.await.map_err(stopping)?
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_errand_that_was_taken_back_keeps_its_place_until_its_connection_ends() {
        let (errands, runtime) = (Errands::new(), Handle::current());
        let presence = errands.presence();
        for _ in 0..QUESTIONS {
            let errand = errands.begin(Purpose::Question).await;
            assert!((errand.run::<()>(&runtime, pending()).now_or_never()).is_none());
        }
        let next = || timeout(Duration::from_secs(60), errands.begin(Purpose::Question));
        assert!(next().await.is_err());
        drop(presence);
        assert!(next().await.is_ok());
    }
}
