//! The local API's view of what is unread. It asks a tab that shows nothing, so it agrees with the web app's badges.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::gather::Look;
use super::place::Place;
use super::tab::Tab;
use crate::Error;
use crate::api::{Done, ListUnread, SetNotify, UnreadChannel, UnreadChannels};
use crate::members::Member;
use crate::store::notify_levels;
use crate::views::{CONFIRM_PATIENCE, channel_in};
use crate::web::App;

/// How long it waits for the pages and texts that it takes to tell, and the pause between looks.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

impl App {
    pub(crate) async fn set_notify(
        &self,
        member: &Member,
        request: SetNotify,
    ) -> Result<Done, Error> {
        let (did, group) = (
            member.did,
            self.views.group_named(member, &request.group).await?,
        );
        // The host is waited for only if the channel is not known here.
        let id_in = |core| channel_in(&core, &request.channel).map(|it| it.id);
        let channel = match self.views.outlook(member, group).await?.map(id_in) {
            Some(Ok(channel)) => channel,
            _ => id_in(
                self.views
                    .current_outlook(member, group, CONFIRM_PATIENCE)
                    .await?,
            )?,
        };
        let set = move |db: &_| notify_levels::set(db, &did, (group, channel), request.level);
        self.db.write(set).await?;
        Ok(Done {})
    }

    pub(crate) async fn list_unread(
        self: &Arc<Self>,
        member: &Arc<Member>,
        request: ListUnread,
    ) -> Result<UnreadChannels, Error> {
        let group = self.views.group_named(member, &request.group).await?;
        let visit = self.views.visit(member, group, CONFIRM_PATIENCE).await?;
        let (tab, deadline) = (
            Tab::new(self.clone(), member.did),
            Instant::now() + PATIENCE,
        );
        let (unread, is_partial) = loop {
            tab.reading.refresh().await?;
            let look = Look::new(self, member, &tab, Place::default(), false);
            let unread = block_in_place(|| look.unread(group));
            if !look.is_loading() || Instant::now() > deadline {
                break (unread, look.is_loading());
            }
            sleep(PAUSE).await;
        };
        let mut link = self.link.lock();
        let (view, mut as_of) = visit.view(&mut link)?;
        as_of.stale |= is_partial;
        let channels = view.core().into_iter().flat_map(|core| &core.channels);
        let channels = channels.zip(unread).map(|(channel, it)| UnreadChannel {
            id: channel.id,
            name: channel.name.clone(),
            level: it.level,
            posts: it.posts,
            mentions: it.mentions,
            alerts: it.alerts(),
        });
        let channels = channels.collect();
        Ok(UnreadChannels { as_of, channels })
    }
}
