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
use crate::store::pushes::{self, Browser, Notified};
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
            let mut due = block_in_place(|| newest_alerts(&look, &groups));
            rest = rest.max(began.elapsed() * REST.1);
            if look.is_loading() {
                let unsettled = lookout
                    .changed
                    .iter_mut()
                    .filter(|it| groups.contains(it.0));
                unsettled.for_each(|(_, last)| last.1 = Instant::now() + rest);
            }
            if !due.is_empty() {
                let all = browsers(&look).await?;
                due.retain(|channel, post| {
                    all.iter().any(|it| it.notified.get(channel) < Some(post))
                });
            }
            // A busy channel always has a newer post, even for a member who is keeping up with it.
            lookout.waiting.retain(|channel, (_, post)| {
                due.contains_key(channel) && !lookout.tab.reading.has_read(*channel, *post)
            });
            due.retain(|channel, post| {
                let (since, _) = lookout.waiting.entry(*channel).or_insert((began, *post));
                since.elapsed() > GRACE
            });
            for (channel, post) in due {
                if tell(&look, channel, post).await? {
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

fn newest_alerts(look: &Look, groups: &[GroupId]) -> Notified {
    let mut found = Notified::new();
    for &group in groups {
        let channels = look.unread(group);
        let epoch = (look.app.link.lock().view_for(group, &look.me.did)).and_then(View::epoch);
        found.extend((0..).zip(channels).filter_map(|(number, unread)| {
            Some(((group, number), (epoch?, unread.newest_alert?)))
        }));
    }
    found
}

impl Notice {
    fn of(look: &Look, (group, channel): (GroupId, ChannelNo), index: u32) -> Option<Self> {
        let news = match look.tab.reading.last_mention((group, channel)) == Some(index) {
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
    post: (u32, u32),
) -> Result<bool, Error> {
    let Some(notice) = Notice::of(look, channel, post.1) else {
        return Ok(false);
    };
    let (app, sender) = (look.app, Sender::of(look.me));
    let all = browsers(look).await?.into_iter();
    let owed = all.filter(|it| it.notified.get(&channel) < Some(&post));
    let (resting, ready): (Vec<_>, Vec<_>) =
        owed.partition(|it| retry::is_resting(it.rests_until_ms, now_ms()));
    let text = serde_json::to_vec(&notice).expect("plain data");
    let deliver = |to| service::deliver(app, &sender, to, &text);
    let outcomes = join_all(ready.iter().map(|it| &it.subscription).map(deliver)).await;
    let mut is_done = resting.is_empty();
    for (browser, outcome) in ready.into_iter().zip(outcomes) {
        is_done &= !matches!(outcome, Delivery::PutOff(_));
        let (session, failures) = (browser.session, browser.failures);
        let endpoint = browser.subscription.endpoint;
        let noted = app.db.write(move |db| match outcome {
            Delivery::Taken => pushes::put_notified(db, session, channel, post),
            Delivery::Refused => pushes::forget(db, &endpoint),
            Delivery::PutOff(asked) => {
                pushes::put_off(db, &endpoint, now_ms() + retry::rest_ms(asked, failures))
            }
        });
        noted.await?;
    }
    Ok(is_done)
}
