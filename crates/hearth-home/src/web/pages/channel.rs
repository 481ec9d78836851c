//! A channel's timeline: a window of bounded size, which the browser moves as the member scrolls.

use std::collections::BTreeSet;
use std::ops::Range;

use hearth_core::page::Channel;
use hearth_core::{Action, ChannelNo, PageKey, Permission, PostAt};
use maud::{Markup, html};

use super::{Pane, composer, thread};
use crate::Error;
use crate::api::NotifyLevel;
use crate::web::gather::{Body, Group, OwnEdit, Shown};
use crate::web::html::post::Posts;
use crate::web::html::{empty, icon, tool, unsent};
use crate::web::place::{Page, Place};

/// Posts shown at a channel's end, and added by scrolling.
const STEP: u32 = 50;
/// Posts shown at most.
const WINDOW: u32 = 3 * STEP;

/// Only a private channel has a padlock.
pub(super) fn symbol(channel: &Channel) -> &'static str {
    match (channel.closed, channel.read_only) {
        _ if channel.private.is_some() => "lock",
        (Some(_), _) => "archive",
        (_, Some(_)) => "megaphone",
        _ => "hash",
    }
}

#[expect(
    clippy::indexing_slicing,
    reason = "the place comes from the same list"
)]
pub(super) async fn pane(group: &Group<'_>, place: &mut Place) -> Result<Pane, Error> {
    let (look, channels) = (group.look, &group.core.channels);
    let named = place
        .channel
        .and_then(|id| Some(group.core.channel(&id)?.1))
        .filter(|channel| channel.private.is_none());
    let first = channels
        .iter()
        .filter(|channel| channel.private.is_none())
        .min_by_key(|channel| channel.closed.is_some());
    let Some(channel) = named.or(first) else {
        let content = empty("hash", "No channels yet", "A moderator can open one.");
        return Ok(Pane::sheet("hash", "Channels", content));
    };
    place.channel = Some(channel.id);

    // The outbox is read first, so a post that is saved meanwhile is in one list or the other.
    let mut unshown = group.unshown().await?;
    let extent = group.extent(channel.id);
    let (number, count) = extent.unwrap_or_default();
    let (window, step) = window(place, count, |it| group.room_for(number, it));
    let at_end = window.end == count;
    // Until the browser says where that has left it, it shows the post that it was sent to.
    let spotlit = place.at.filter(|_| place.from.is_none());
    let follows = at_end && spotlit.or(place.start()).is_none();
    let mut shown = Vec::new();
    let mut backlog = None;
    if extent.is_some() {
        shown = group.posts(number, window.clone()).await?;
        group.count_replies(number, &mut shown, count);
        if place.thread.is_some() && !place.wide {
            // What arrives while it is covered is new when it comes back.
            look.tab.reading.close();
        }
        let reads = look.sees_channel() && follows;
        let reading = &look.tab.reading;
        backlog = reading.open((group.id, number), count, reads, group.as_of.stale);
        let sought = shown.iter().filter(|it| Some(it.post.index) == place.at);
        let seen = sought.filter(|it| look.sees_channel() && it.text().is_some());
        reading.see((group.id, number), seen.map(|it| it.post.index));
    }
    let backlog = backlog.unwrap_or_default();
    let thread = place.thread.filter(|&index| index < count).map(|index| {
        let root = PostAt {
            channel: number,
            index,
        };
        let replies = group.replies(root, count);
        // The view may have moved on since the post was read.
        if let Some(it) = shown.iter_mut().find(|it| it.post.index == index) {
            it.post.replies = replies.total();
        }
        (root, replies)
    });
    unshown.retain(|edit| shown.iter().all(|it| it.post.uri.post != edit.state.id));
    let first = shown.first().map_or(window.end, |it| it.post.index);
    let earlier = shown
        .iter()
        .filter_map(|it| it.post.parent)
        .filter(|&index| index < first);
    let earlier = earlier.collect::<BTreeSet<_>>().into_iter();
    let earlier = group
        .quoted(earlier.map(|index| PostAt {
            channel: number,
            index,
        }))
        .await?;
    let parent_of = |reply: &Shown| {
        let mut all = earlier.iter().chain(&shown);
        all.find(|it| Some(it.post.index) == reply.post.parent)
    };

    let posts = Posts::new(group, "main", &unshown);
    let older = (first == window.start && first > 0).then(|| older(group, number, first, step));
    let newer = (!at_end).then_some(window.start + step);
    let first_new = backlog
        .first_new
        .and_then(|mark| first_new(group, &shown, mark));
    let is_short = step < STEP / 3;
    let content = html! {
        @if let Some(first) = backlog.unread { (ways_to_unread(group, channel, number, first..count)) }
        div.timeline id={ "timeline-" (channel.id) } role="log" aria-label="Posts" data-first=(window.start)
            data-older=[older] data-newer=[newer] data-short[is_short]
            data-unread=[backlog.unread.filter(|_| look.sees_channel())] {
            div.start { (start(group, channel, first, older)) }
            @for (at, post) in shown.iter().enumerate() {
                @let is_new = first_new == Some(post.post.index);
                @if is_new { div.divider.new #new { "New" } }
                (posts.post(post, shown[..at].last().filter(|_| !is_new), parent_of(post)))
            }
            @if let Some(newer) = newer.filter(|_| is_short) {
                button.replies type="button" data-adjust={ "from=" (newer) } { "Later posts" }
            }
            @if at_end { (unsent::earlier(&unshown)) }
            @for edit in unshown.iter().filter(|edit| at_end && is_post_to(edit, channel)) {
                (unsent::post(group, "main", edit))
            }
        }
        div.foot {
            @if !follows { button.button.to-newest type="button" { (icon("down")) "Newest posts" } }
            (composer::composer(group, channel, None))
        }
    };
    let beside = match thread {
        Some((root, replies)) => thread::pane(group, channel, root, replies, &unshown).await?,
        None => html! {},
    };
    Ok(Pane {
        symbol: symbol(channel),
        title: channel.name.clone(),
        tools: tools(group, channel),
        content,
        beside,
    })
}

/// The first post from a read `mark` on that is news to the member, if the mark is among those `shown`.
fn first_new(group: &Group, shown: &[Shown], mark: u32) -> Option<u32> {
    let is_news = |it: &&Shown| {
        it.stands() && it.body != Body::Blocked && it.post.author != group.look.me.did
    };
    let mut unread = shown.iter().skip_while(|it| it.post.index != mark);
    Some(unread.find(is_news)?.post.index)
}

/// The indexes to show, and how far scrolling moves them. Both are less if the view lacks the room.
#[expect(clippy::indexing_slicing, reason = "the empty window always fits")]
fn window(place: &Place, count: u32, room_for: impl Fn(&Range<u32>) -> u32) -> (Range<u32>, u32) {
    let around = place.at.filter(|_| place.from.is_none());
    let last = count.saturating_sub(STEP)..count;
    let newest = count - room_for(&last).min(count);
    let beginning_at = |start: u32| {
        let ends = Vec::from_iter(start..=count.min(start.saturating_add(WINDOW)));
        let fitting = ends.partition_point(|&end| room_for(&(start..end)) >= end - start);
        start..ends[fitting - 1]
    };
    let start = place.start().or(around.map(|at| at.saturating_sub(STEP)));
    let mut window = beginning_at(start.unwrap_or(newest).min(newest));
    if let Some(at) = around.filter(|at| *at >= window.end) {
        window = beginning_at(at.min(newest));
    }
    let is_cut = window.end < count.min(window.start + WINDOW) || newest > last.start;
    let step = if is_cut {
        window.len() as u32 / 3
    } else {
        STEP
    };
    (window, step.clamp(1, STEP))
}

/// Where the window before the post `first` begins: up to `step` earlier, as long as it still reaches that post.
fn older(group: &Group, channel: ChannelNo, first: u32, step: u32) -> u32 {
    let before = first.saturating_sub(step)..first;
    let ends = [before.start, first - 1].map(|index| PostAt { channel, index });
    group.load(
        ends.map(|at| [PageKey::timeline(at), PageKey::marks(at)])
            .as_flattened(),
    );
    first - group.room_for(channel, &before)
}

/// Leads to the first of the `unread` posts, and to the first that mentions the member.
fn ways_to_unread(
    group: &Group,
    channel: &Channel,
    number: ChannelNo,
    unread: Range<u32>,
) -> Markup {
    let to = |index| Place::channel(group.id, Some(channel.id)).at(index).href();
    let mention = (group.look.tab.reading.mentions((group.id, number)).first()).copied();
    html! {
        nav #backlog .row data-end=(unread.end) aria-label="Unread posts" {
            a.replies href=(to(unread.start)) { "First unread" }
            @if let Some(index) = mention { a.replies href=(to(index)) { "Next mention" } }
            span.grow {}
            button.replies type="button" data-adjust={ "read=" (unread.end) } data-newest { "Mark all read" }
        }
    }
}

fn is_post_to(edit: &OwnEdit, to: &Channel) -> bool {
    matches!(edit.action, Action::Post { channel, .. } if channel == to.id)
}

/// What stands above the post with the index `first`.
fn start(group: &Group, channel: &Channel, first: u32, older: Option<u32>) -> Markup {
    html! {
        @if let Some(older) = older {
            button.replies type="button" data-adjust={ "from=" (older) } { "Earlier posts" }
        } @else if group.look.is_loading() && first > 0 {
            p.muted { "Loading earlier posts…" }
        } @else if first > 0 {
            p.muted { "Earlier posts are not on your server, and cannot be fetched now." }
        } @else {
            h2 { "#" bdi { (channel.name) } }
            p.muted { "This is the start of the channel." }
        }
    }
}

fn tools(group: &Group, channel: &Channel) -> Markup {
    let link = |page, symbol, label: &str| {
        html! { a.tool href=(Place::page(Some(group.id), page).href()) title=(label) aria-label=(label) { (icon(symbol)) } }
    };
    let is_muted = group.look.tab.reading.level(group.id, channel.id) == NotifyLevel::Muted;
    let bell = if is_muted { "bell-off" } else { "bell" };
    html! {
        (tool(bell, "Notifications", &format!("dialog=notify&object={}", channel.id)))
        (link(Page::Search, "search", "Search this group"))
        (link(Page::Pins, "pin", "Pinned posts"))
        @if group.may(Permission::Channels) && channel.closed.is_none() {
            (tool("settings", "Channel settings", &format!("dialog=channel&object={}", channel.id)))
        }
    }
}
