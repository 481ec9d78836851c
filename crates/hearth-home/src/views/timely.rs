//! The one place where a read's answer is judged as it goes out.
//!
//! A read looks at the view, and then waits for the disk. That can take any time, and so can a pause of the
//! whole server. An answer that has grown old meanwhile is taken again, and is stale if that happens twice.

use hearth_client::now_ms;
use hearth_core::limits;

use crate::Error;
use crate::api::{
    AsOf, Audit, Fetched, GroupInfo, Groups, Members, Pins, Requests, ServerStatus, Timeline,
};
use crate::api::{FoundPosts, OnePost, Reports, Thread};

/// How long after its look a slow read may answer.
const DELAY_MS: u64 = 2_000;

/// An answer that says how current it is.
pub(crate) trait Dated {
    fn dates(&mut self) -> Vec<&mut AsOf>;
}

macro_rules! dated {
    ($($answer:ty),*) => {$(
        impl Dated for $answer {
            fn dates(&mut self) -> Vec<&mut AsOf> {
                vec![&mut self.as_of]
            }
        }
    )*};
}

dated!(
    Audit,
    Fetched,
    FoundPosts,
    Reports,
    GroupInfo,
    Members,
    OnePost,
    Pins,
    Requests,
    Thread,
    Timeline,
    crate::api::UnreadChannels
);

impl Dated for Groups {
    fn dates(&mut self) -> Vec<&mut AsOf> {
        self.groups.iter_mut().map(|it| &mut it.as_of).collect()
    }
}

impl Dated for ServerStatus {
    fn dates(&mut self) -> Vec<&mut AsOf> {
        self.groups.iter_mut().map(|it| &mut it.as_of).collect()
    }
}

/// What `read` answers, under marks that are true now.
pub(crate) async fn answer<T: Dated, F>(read: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut is_first = true;
    loop {
        let (began_ms, mut is_old) = (now_ms(), false);
        let mut answer = read().await?;
        for as_of in answer.dates().into_iter().filter(|it| it.seq > 0) {
            // A view that is not stale was confirmed after the read began.
            if now_ms() > (began_ms + limits::FRESH_MS).max(as_of.looked_ms + DELAY_MS) {
                (as_of.stale, is_old) = (true, true);
            }
        }
        if !(is_old && std::mem::take(&mut is_first)) {
            return Ok(answer);
        }
    }
}
