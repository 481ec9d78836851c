//! A post with its replies, beside its channel.

use hearth_core::page::Channel;
use hearth_core::{Action, PostAt};
use maud::{Markup, html};

use super::{composer, stale_banner};
use crate::Error;
use crate::web::gather::{Body, Group, OwnEdit, Replies, Shown};
use crate::web::html::post::Posts;
use crate::web::html::{counted, icon, unsent};
use crate::web::place::Place;

/// Replies shown at most: the newest.
const REPLIES: usize = 200;

#[expect(
    clippy::indexing_slicing,
    reason = "no more are left out than were found"
)]
pub(super) async fn pane(
    group: &Group<'_>,
    channel: &Channel,
    root: PostAt,
    replies: Replies,
    unshown: &[OwnEdit],
) -> Result<Markup, Error> {
    let newest = replies.found.iter().rev().take(REPLIES).copied();
    let left_out = replies.found.len().saturating_sub(group.room_at(newest));
    let shown = group
        .posts_at(replies.found[left_out..].iter().copied())
        .await?;
    let head = group.posts_at([root]).await?.pop();
    let loaded = (head.iter().chain(&shown)).filter(|it| it.body != Body::Loading);
    let indexes = loaded.map(|it| it.post.index);
    let unseen = (group.look.tab.reading).unseen((group.id, root.channel), indexes);
    let unseen = Vec::from_iter(unseen.iter().map(u32::to_string)).join(",");
    let above = head.as_ref().and_then(|head| head.post.parent);
    let above = group
        .posts_at(above.map(|index| PostAt { index, ..root }))
        .await?;
    let parent_of = |reply: &Shown| {
        shown
            .iter()
            .find(|it| Some(it.post.index) == reply.post.parent)
    };
    let is_waiting = |edit: &&OwnEdit| {
        let ids = || head.iter().chain(&shown).map(|it| it.post.uri.post);
        matches!(edit.action, Action::Post { parent: Some(parent), .. } if ids().any(|id| id == parent))
            && ids().all(|id| id != edit.state.id)
    };
    let (posts, here) = (
        Posts::new(group, "thread", unshown),
        Place::channel(group.id, Some(channel.id)),
    );
    Ok(html! {
        aside.pane #thread aria-label="Thread" {
            header.bar {
                h2 { "Thread" }
                a.clip.grow.muted href=(here.clone().at(root.index).href()) { "in #" bdi { (channel.name) } }
                a.tool #close-thread href=(here.href()) aria-label="Close the thread" { (icon("close")) }
            }
            (stale_banner(group))
            div.timeline id={ "replies-" (channel.id) "-" (root.index) } role="log" aria-label="Replies"
                data-unseen=[group.look.sees_thread().then_some(unseen)] {
                div.start {}
                @if let Some(head) = &head { (posts.post(head, None, above.first())) }
                div.divider {
                    (counted(replies.total(), "reply", "replies"))
                    @if left_out > 0 { "; the first " (left_out) " are shown only in the channel" }
                }
                @for (at, reply) in shown.iter().enumerate() { (posts.post(reply, shown[..at].last(), parent_of(reply))) }
                @if replies.missing > 0 {
                    div.divider {
                        (replies.missing) " not found yet"
                        @if replies.further {
                            button.replies type="button" data-adjust={ "further=" (group.look.place.further + 1) } { "Look further" }
                        }
                    }
                }
                @for edit in unshown.iter().filter(is_waiting) { (unsent::post(group, "thread", edit)) }
            }
            div.foot { @if let Some(head) = &head { (composer::composer(group, channel, Some(head.post.uri))) } }
        }
    })
}
