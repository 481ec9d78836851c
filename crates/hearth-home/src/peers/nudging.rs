//! Telling a paired server that cannot be dialled that there is news.
//!
//! After a meeting such a server keeps the line open, and asks again and again. The listener answers
//! as soon as their member has a new edit or verdict, or else after a while that it has none.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::peer::{Failure, Session, TlsLine};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use super::Peers;
use super::contacts::Contact;

/// How long a question is kept. That is also how long a line outlasts its dialler's interest.
const PATIENCE: Duration = Duration::from_secs(5);
/// The lines that a listener keeps open. A server that gets none comes back every second.
static LINES: Semaphore = Semaphore::const_new(256);

/// The listener's side. `news` was subscribed to before the meeting began.
pub(super) async fn nudge(
    mut session: Session<TlsLine>,
    mut news: watch::Receiver<()>,
) -> Result<(), Failure> {
    let Ok(_line) = LINES.try_acquire() else {
        return Ok(());
    };
    loop {
        session.receive::<()>().await?;
        let has_news = timeout(PATIENCE, news.changed()).await.is_ok();
        session.send(&has_news).await?;
        if has_news {
            return Ok(());
        }
    }
}

impl Peers {
    /// The dialler's side. A line that breaks is taken for news, since only a meeting makes another.
    pub(super) async fn await_nudge(self: Arc<Self>, mut session: Session<TlsLine>, from: Contact) {
        while session.send(&()).await.is_ok() && matches!(session.receive().await, Ok(false)) {}
        self.schedule.lock().stir(&from);
    }
}
