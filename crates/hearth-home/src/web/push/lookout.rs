//! Watching one member's groups for posts that are for them. It is a tab that shows nothing, so what
//! calls for attention, and what counts as read, is the same as for a badge.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_client::View;
use hearth_core::{ChannelNo, Did, GroupId, Seq};
use serde::Serialize;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::retry::{self, Delivery};
use super::sealing::Sender;
use super::service;
use crate::Error;
use crate::store::pushes::{self, Alerts, Browser, Notified};
use crate::web::App;
use crate::web::gather::Look;
use crate::web::place::Place;
use crate::web::sessions::now_ms;
use crate::web::tab::Tab;

/// The pause between looks: the least, and else so many times their cost.
const REST: (Duration, u32) = (Duration::from_secs(1), 20);
/// How long a post stays unread first. An open page has stored its read mark by then.
const GRACE: Duration = Duration::from_secs(4);
/// How long a group is looked at after it has changed, since texts and names can come late.
const LINGER: Duration = Duration::from_secs(30);

/// What a browser is sent.
#[derive(Serialize)]
struct Notice {
    title: String,
    body: String,
    /// A notice replaces the one before it that has the same tag.
    tag: String,
    address: String,
}

struct Lookout {
    tab: Tab,
    /// Each group's number, and when its view reached that or last lacked something.
    changed: HashMap<GroupId, (Seq, Instant)>,
    /// Since when each channel has had a post to tell of, and which post that was.
    waiting: HashMap<(GroupId, ChannelNo), (Instant, (u32, u32))>,
}

/// It ends when the disk fails. The next one finds again what was not told.
pub(super) async fn keep(app: Arc<App>, did: Did) -> Result<(), Error> {
    let mut lookout = Lookout {
        tab: Tab::new(app.clone(), did),
        changed: HashMap::new(),
        waiting: HashMap::new(),
    };
    loop {
        let (member, groups) = (
            app.members.member(Some(did.as_str())).await?,
            lookout.stirring(&app),
        );
        let mut rest = REST.0;
        if !groups.is_empty() {
            lookout.tab.reading.refresh().await?;
            let (look, began) = (
                Look::new(&app, &member, &lookout.tab, Place::default(), false),
                Instant::now(),
            );
            let alerts = block_in_place(|| alerts(&look, &groups));
            rest = rest.max(began.elapsed() * REST.1);
            if look.is_loading() {
                let unsettled = lookout
                    .changed
                    .iter_mut()
                    .filter(|it| groups.contains(it.0));
                unsettled.for_each(|(_, last)| last.1 = Instant::now() + rest);
            }
            let all = match alerts.is_empty() {
                true => Vec::new(),
                false => browsers(&look).await?,
            };
            let mut due =
                HashMap::<_, _>::from_iter(alerts.into_iter().filter_map(|(channel, alerts)| {
                    let news = all
                        .iter()
                        .filter_map(|it| alerts.news(it.notified.get(&channel)));
                    Some((channel, ((alerts.epoch, news.max()?), alerts)))
                }));
            // A busy channel always has a newer post, even for a member who is keeping up with it.
            lookout.waiting.retain(|channel, (_, post)| {
                due.contains_key(channel) && !lookout.tab.reading.has_read(*channel, *post)
            });
            due.retain(|channel, (post, _)| {
                let (since, _) = lookout.waiting.entry(*channel).or_insert((began, *post));
                since.elapsed() > GRACE
            });
            for (channel, (_, alerts)) in due {
                if tell(&look, channel, &alerts).await? {
                    lookout.waiting.remove(&channel);
                }
            }
        }
        sleep(rest).await;
    }
}

impl Lookout {
    /// The member's groups that have changed lately, or have a post to tell of.
    fn stirring(&mut self, app: &App) -> Vec<GroupId> {
        let mut link = app.link.lock();
        let mut groups = link.visible(&self.tab.did);
        groups.retain(|&group| {
            if link.has_forgotten(group, &self.tab.did) {
                return false;
            }
            // Only a text tells whom it mentions.
            link.client().attend(group);
            let now = (
                link.view_for(group, &self.tab.did).map_or(0, View::seq),
                Instant::now(),
            );
            let last = self.changed.entry(group).or_insert(now);
            if last.0 != now.0 {
                *last = now;
            }
            last.1.elapsed() < LINGER || self.waiting.keys().any(|it| it.0 == group)
        });
        groups
    }
}

fn alerts(look: &Look, groups: &[GroupId]) -> Notified {
    let mut found = Notified::new();
    for &group in groups {
        let channels = look.unread(group);
        let epoch = (look.app.link.lock().view_for(group, &look.me.did)).and_then(View::epoch);
        found.extend((0..).zip(channels).filter_map(|(number, unread)| {
            let (newest, channel) = (unread.newest_alert?, (group, number));
            let mentions = look.tab.reading.mentions(channel).into_iter().rev();
            let alerts = Alerts {
                epoch: epoch?,
                newest,
                mentions: Some(mentions.take(pushes::MENTIONS).collect()),
            };
            Some((channel, alerts))
        }));
    }
    found
}

impl Notice {
    fn of(look: &Look, (group, channel): (GroupId, ChannelNo), index: u32) -> Option<Self> {
        let news = match look.tab.reading.mentions((group, channel)).contains(&index) {
            true => "You were mentioned or answered",
            false => "There are new posts",
        };
        let mut link = look.app.link.lock();
        let around = link.group_around(group);
        let title = link
            .view_for(around, &look.me.did)?
            .core()?
            .profile
            .name
            .clone();
        let core = link.view_for(group, &look.me.did)?.core()?;
        let channel = core.channels.get(usize::from(channel))?;
        Some(Self {
            title,
            body: format!("{news} in #{}", channel.name),
            tag: channel.id.to_string(),
            address: Place::channel(group, Some(channel.id)).at(index).href(),
        })
    }
}

async fn browsers(look: &Look<'_>) -> Result<Vec<Browser>, Error> {
    let did = look.me.did;
    (look.app.db)
        .read(move |db| pushes::of(db, &did, now_ms()))
        .await
}

/// Tells each browser that has yet to hear of a post, unless its service wants a rest. Says whether none is left.
#[expect(clippy::expect_used, reason = "plain data always encodes")]
async fn tell(
    look: &Look<'_>,
    channel: (GroupId, ChannelNo),
    alerts: &Alerts,
) -> Result<bool, Error> {
    let (app, sender) = (look.app, Sender::of(look.me));
    let (mut ready, mut is_done) = (Vec::new(), true);
    for browser in browsers(look).await? {
        let Some(index) = alerts.news(browser.notified.get(&channel)) else {
            continue;
        };
        match Notice::of(look, channel, index) {
            Some(notice) if !retry::is_resting(browser.rests_until_ms, now_ms()) => {
                ready.push((browser, serde_json::to_vec(&notice).expect("plain data")));
            }
            _ => is_done = false,
        }
    }
    let deliveries =
        (ready.iter()).map(|(to, text)| service::deliver(app, &sender, &to.subscription, text));
    let outcomes = join_all(deliveries).await;
    for ((browser, _), outcome) in ready.into_iter().zip(outcomes) {
        let told = alerts.clone().and(browser.notified.get(&channel));
        is_done &= !matches!(outcome, Delivery::PutOff(_));
        let (session, failures) = (browser.session, browser.failures);
        let endpoint = browser.subscription.endpoint;
        let noted = app.db.write(move |db| match outcome {
            Delivery::Taken => pushes::put_notified(db, session, channel, &told),
            Delivery::Refused => pushes::forget(db, &endpoint),
            Delivery::PutOff(asked) => {
                pushes::put_off(db, &endpoint, now_ms() + retry::rest_ms(asked, failures))
            }
        });
        noted.await?;
    }
    Ok(is_done)
}
