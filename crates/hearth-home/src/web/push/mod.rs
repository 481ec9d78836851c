//! Telling a browser of the posts that call for attention while its page is closed, by Web Push (RFC 8030).
//!
//! A `lookout` finds them as an open tab would. A notice names only a group and a channel, so a retraction
//! leaves nothing to erase. It is encrypted for the browser (`sealing`), and handed to that browser's push
//! `service`, whose answer says whether to `retry`.

mod dialled;
mod lookout;
mod retry;
mod sealing;
mod service;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinHandle;

pub(super) use self::sealing::Sender;
use super::sessions::now_ms;
use crate::Error;
use crate::api::{Done, SetPush};
use crate::store::pushes;
use crate::web::App;

/// How often it is checked who still wants notices, and how soon a lookout that has failed starts again.
const ROLL_CALL: Duration = Duration::from_secs(60);

impl App {
    pub(crate) async fn set_push(&self, request: SetPush) -> Result<Done, Error> {
        let SetPush {
            token,
            subscription,
        } = request;
        let out = || Error::Unauthorized("this browser is signed out".into());
        let session = self
            .site
            .tokens
            .session(token.as_bytes())
            .ok_or_else(out)?
            .id();
        self.session(session).await?.ok_or_else(out)?;
        if let Some(subscription) = &subscription {
            sealing::seal(subscription, b"").ok_or_else(|| {
                Error::Invalid("these are not the keys of a push subscription".into())
            })?;
            service::check(&subscription.endpoint, &self.reach.fence).await?;
        }
        self.db
            .write(move |db| pushes::set(db, session, subscription.as_ref()))
            .await?;
        self.site.subscribed.notify_one();
        Ok(Done {})
    }

    /// Keeps a lookout for each member who has a browser to notify, for ever.
    pub(crate) async fn keep_notifying(self: Arc<Self>) {
        let mut lookouts = HashMap::<_, JoinHandle<_>>::new();
        loop {
            if let Ok(members) = self.db.read(|db| pushes::subscribers(db, now_ms())).await {
                let mut old = std::mem::take(&mut lookouts);
                for did in members {
                    let running = old.remove(&did).filter(|it| !it.is_finished());
                    let start = || tokio::spawn(lookout::keep(self.clone(), did));
                    lookouts.insert(did, running.unwrap_or_else(start));
                }
                old.values().for_each(JoinHandle::abort);
            }
            tokio::time::timeout(ROLL_CALL, self.site.subscribed.notified())
                .await
                .ok();
        }
    }
}
