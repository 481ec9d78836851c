//! The local API's view of what is unread. It asks a tab that shows nothing, so it agrees with the web app's badges.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::PageKey;
use hearth_core::page::Channel;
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

/// How long it waits for the pages and texts that it takes to tell, with and without the host, and the pause between looks.
const PATIENCE: Duration = Duration::from_secs(10);
const STALE_PATIENCE: Duration = Duration::from_millis(500);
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
        let id_in = |core| {
            let channel = channel_in(&core, &request.channel);
            channel.map(|it| (it.private_log(group).unwrap_or(group), it.id))
        };
        let channel = match self.views.outlook(member, group).await?.map(id_in) {
            Some(Ok(channel)) => channel,
            _ => id_in(
                self.views
                    .current_outlook(member, group, CONFIRM_PATIENCE)
                    .await?,
            )?,
        };
        let set = move |db: &_| notify_levels::set(db, &did, channel, request.level);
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
        // A role may have been given only just now, and its channels not be open yet.
        let are_open = visit.confirmed && self.views.open_channels(group, member.did).await.is_ok();
        let logs = self.link.lock().followed_logs(group, &member.did);
        let is_seen = |it: &_| self.link.lock().view_for(*it, &member.did).is_some();
        let seen = logs.all().skip(1).filter(is_seen);
        let visits =
            join_all(seen.map(|it| self.views.visit(member, it, visit.patience_within()))).await;
        let is_confirmed = are_open && visits.iter().flatten().all(|it| it.confirmed);
        let (tab, deadline) = (
            Tab::new(self.clone(), member.did),
            Instant::now()
                + if is_confirmed {
                    PATIENCE
                } else {
                    STALE_PATIENCE
                },
        );
        let (unread, mut link, is_partial) = loop {
            tab.reading.refresh().await?;
            let look = Look::new(self, member, &tab, Place::default(), false);
            let unread = block_in_place(|| look.unread_with_private(group));
            {
                // The list of channels is read now, and must be the one that was counted.
                let mut link = self.link.lock();
                let (view, _) = visit.view(&mut link)?;
                let (then, now) = (unread.first().and_then(|it| it.counted_at), view.place());
                let is_whole = !look.is_loading()
                    && then.zip(now).is_none_or(|(then, now)| {
                        then.epoch == now.epoch && view.last_change(PageKey::Core) <= then.seq
                    });
                if is_whole || Instant::now() > deadline {
                    break (unread, link, !is_whole);
                }
            }
            sleep(PAUSE).await;
        };
        let (view, mut as_of) = visit.view(&mut link)?;
        if let Some(place) = unread.first().and_then(|it| it.counted_at) {
            (as_of.epoch, as_of.seq) = (Some(place.epoch), place.seq);
        }
        as_of.stale |= is_partial || !is_confirmed;
        let channels = view
            .core()
            .map(|it| it.channels.clone())
            .unwrap_or_default();
        let is_seen = |(it, _): &(Channel, _)| {
            (it.private_log(group)).is_none_or(|log| link.view_for(log, &member.did).is_some())
        };
        let channels = channels
            .into_iter()
            .zip(unread)
            .filter(is_seen)
            .map(|(channel, it)| UnreadChannel {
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
