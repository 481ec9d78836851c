//! A post of a group.

use std::collections::HashSet;

use hearth_core::{Action, ChannelNo, Did};
use maud::{Markup, html};

use super::{
    Call, Extract, avatar, counted, files, icon, markdown, office, person, plain, time, unsent,
};
use crate::api::{Change, Status};
use crate::web::gather::{Body, Group, Mentions, OwnEdit, Shown, Subject};
use crate::web::place::Place;

/// Bytes of a post that a list shows. Its dialog shows the rest.
const SHOWN_BYTES: usize = 4000;
/// Bytes of a post that a reply quotes.
const QUOTED_BYTES: usize = 160;
/// A post that comes this soon after its author's last needs no header.
const PAUSE_MS: u64 = 5 * 60_000;

/// Consecutive posts, with what the member can do to them.
pub(in crate::web) struct Posts<'a> {
    group: &'a Group<'a>,
    /// Tells these elements from those of the same posts elsewhere on the page.
    pane: &'a str,
    mentions: Mentions<'a>,
    /// The member's edits that the view does not show.
    unshown: &'a [OwnEdit],
    pinned: HashSet<(ChannelNo, u32)>,
}

impl<'a> Posts<'a> {
    pub(in crate::web) fn new(group: &'a Group, pane: &'a str, unshown: &'a [OwnEdit]) -> Self {
        let pins = group.core.lists.iter().flat_map(|list| list.pinned());
        Self {
            pinned: pins.map(|pin| (pin.at.channel, pin.at.index)).collect(),
            group,
            pane,
            mentions: group.look.mentions(group.id),
            unshown,
        }
    }

    /// `parent` is the post that it answers, if that is to be quoted and is at hand.
    pub(in crate::web) fn post(
        &self,
        shown: &Shown,
        previous: Option<&Shown>,
        parent: Option<&Shown>,
    ) -> Markup {
        let (group, post, me) = (self.group, &shown.post, self.group.look.me.did);
        let id = format!("{}-{}", self.pane, post.uri.post);
        let follows = previous.is_some_and(|previous| {
            (previous.post.author, previous.post.bot) == (post.author, post.bot)
                && post.time.saturating_sub(previous.post.time) < PAUSE_MS
                && parent.is_none()
        });
        let answers_me = parent.is_some_and(|parent| parent.post.author == me);
        let for_me = post.author != me
            && shown.text().is_some_and(|text| {
                answers_me || self.mentions.in_post(post.author, post.cid, text) == Some(true)
            });
        let spotlight = self.pane == "main" && group.look.place.at == Some(post.index);
        let here = Place::channel(group.id, Some(shown.channel));
        let thread = here.clone().thread(post.index).href();
        let state = html! {
            @if post.author == me && shown.stands() {
                @if group.unconfirmed.contains(&post.uri.post) { (unsent::state(Status::Pending, None)) }
                @else { (unsent::state(Status::Saved, Some(post.seq))) }
            }
        };
        let element = html! {
            article.post.follows[follows].mentions[for_me].spotlight[spotlight] id=(id) data-index=(post.index) tabindex="-1" {
                @if let Some(parent) = parent { (quote(group, parent, here)) }
                @if !follows { (avatar(post.author, &group.name(&post.author))) }
                div.content {
                    @if follows {
                        (state)
                        button hidden type="button" aria-keyshortcuts="p" data-adjust={ "dialog=member&member=" (post.author) } {}
                    } @else { (header(group, (&post.author, post.bot), post.time, state)) }
                    (body(group, shown, self.pane))
                    @for edit in self.changes_to(shown) { (unsent::change(group, edit)) }
                    @for action in group.pending(Subject::Made(post.uri.post)) {
                        @if self.changes_to(shown).all(|it| it.action != *action) { (unsent::mark(group, action)) }
                    }
                    div.marks {
                        @if post.revised && shown.stands() { small { "revised" } }
                        @if shown.stands() && self.is_pinned(shown) { small { "pinned" } }
                        @if shown.stands() { (reactions(group, shown)) }
                        @if post.replies > 0 && self.pane == "main" {
                            a.replies href=(thread) { (counted(post.replies, "reply", "replies")) }
                        }
                    }
                }
                (tools(group, shown, &thread))
            }
        };
        group.look.part(&id, element)
    }

    fn is_pinned(&self, shown: &Shown) -> bool {
        let index = shown.post.index;
        (self.group.core.channel(&shown.channel))
            .is_some_and(|(channel, _)| self.pinned.contains(&(channel, index)))
    }

    fn changes_to(&self, shown: &Shown) -> impl Iterator<Item = &OwnEdit> {
        let (id, stands) = (shown.post.uri.post, shown.stands());
        self.unshown.iter().filter(move |edit| {
            matches!(edit.action, Action::Revise { post, .. } | Action::React { post, .. } if post == id)
                && edit.state.status != Status::Saved
                && stands
        })
    }
}

/// A post away from its channel, with a way there and any `more` buttons.
pub(in crate::web) fn excerpt(group: &Group, shown: &Shown, more: Markup) -> Markup {
    let post = &shown.post;
    let channel = group.core.channel(&shown.channel).map(|(_, it)| &*it.name);
    let there = Place::channel(group.id, Some(shown.channel)).at(post.index);
    html! {
        article.post id={ "excerpt-" (post.uri.post) } tabindex="-1" {
            (avatar(post.author, &group.name(&post.author)))
            div.content {
                (header(group, (&post.author, post.bot), post.time, html! {}))
                (body(group, shown, "list"))
                (unsent::marks(group, Subject::Made(post.uri.post)))
                div.marks {
                    a.replies href=(there.href()) aria-keyshortcuts="Enter" {
                        "Show in #" (channel.unwrap_or_default())
                    }
                    (more)
                }
            }
        }
    }
}

fn bot(is_bots: bool) -> Markup {
    html! { @if is_bots { " " span.office.bot title="A program wrote this" { "bot" } } }
}

pub(super) fn header(
    group: &Group,
    (author, is_bots): (&Did, bool),
    time_ms: u64,
    state: Markup,
) -> Markup {
    html! { header { (person(group, author)) (bot(is_bots)) small { (time(time_ms)) } (state) } }
}

/// As much of a text as a list shows.
#[expect(clippy::string_slice, reason = "it is cut between letters")]
pub(super) fn clipped(text: &str) -> Extract<'_> {
    Extract {
        text: &text[..text.floor_char_boundary(SHOWN_BYTES)],
        is_cut: text.len() > SHOWN_BYTES,
    }
}

fn body(group: &Group, shown: &Shown, pane: &str) -> Markup {
    let Some(text) = shown.text().map(clipped) else {
        let (class, symbol, words) = placeholder(&shown.body);
        return html! { p class={ "placeholder " (class) } { (icon(symbol)) (words) } };
    };
    html! {
        div.text dir="auto" { (markdown(group, text)) }
        @if text.is_cut {
            button.replies type="button"
                data-adjust=(dialog_on("post", shown)) { "Read all" }
        }
        (files::all(group.id, shown, pane))
    }
}

/// A class, an icon and words, for a post with no text to show.
fn placeholder(body: &Body) -> (&'static str, &'static str, &'static str) {
    match body {
        Body::Retracted => ("retracted", "erase", "Retracted by its author"),
        Body::Retracting => (
            "pending",
            "clock",
            "Retraction pending: others still see this post",
        ),
        Body::Unretracted => (
            "unavailable",
            "alert",
            "Retraction rejected: others still see this post",
        ),
        Body::Hidden => ("hidden", "shield", "Hidden by a moderator"),
        Body::Blocked => ("blocked", "lock", "You have blocked its author"),
        Body::Withheld => (
            "unavailable",
            "shield",
            "Withheld: the group cannot yet tell who may read it",
        ),
        Body::Unavailable => (
            "unavailable",
            "cloud",
            "Unavailable: no server that has it can be reached",
        ),
        Body::Foreign => (
            "foreign",
            "file",
            "A kind of post that this app cannot show",
        ),
        Body::Loading | Body::Text(_) => ("loading", "clock", "Loading…"),
    }
}

#[expect(clippy::string_slice, reason = "it is cut between letters")]
fn quote(group: &Group, parent: &Shown, here: Place) -> Markup {
    let start = |text: &str| {
        // A spoiler is known only by its end.
        let words = plain(clipped(text));
        words[..words.floor_char_boundary(QUOTED_BYTES)].to_owned()
    };
    html! {
        a.quote href=(here.thread(parent.post.index).href()) tabindex="-1" {
            (icon("reply"))
            b.clip { bdi { (group.name(&parent.post.author)) } }
            (office(group, &parent.post.author))
            (bot(parent.post.bot))
            @match parent.text() {
                Some("") => i.clip { @for file in &parent.post.attachments { bdi { (file.name) } " " } },
                Some(text) => span.clip dir="auto" { (start(text)) },
                None => i.clip { (placeholder(&parent.body).2) },
            }
        }
    }
}

fn reactions(group: &Group, shown: &Shown) -> Markup {
    html! {
        @for reaction in shown.post.reactions.iter().filter(|it| !group.is_blocked_reaction(shown, &it.emoji)) {
            (react(group, shown, &reaction.emoji)
                .button("reaction", html! { bdi { (reaction.emoji) } " " (reaction.count) @if shown.post.uncounted { "+" } }))
        }
    }
}

/// Gives a reaction, or takes it back.
pub(in crate::web) fn react(group: &Group, shown: &Shown, emoji: &str) -> Call {
    let given = shown
        .given
        .iter()
        .any(|given| hearth_core::text::same(given, emoji));
    let (post, emoji, on) = (shown.post.uri, emoji.into(), !given);
    Call::write(group.id, Change::React { post, emoji, on })
        .quiet()
        .pressed(given)
}

/// The passing keys that open a dialog about a post.
pub(super) fn dialog_on(dialog: &str, Shown { post, channel, .. }: &Shown) -> String {
    let (index, id) = (post.index, post.uri.post);
    format!("dialog={dialog}&object={channel}&post={index}&id={id}")
}

fn tools(group: &Group, shown: &Shown, thread: &str) -> Markup {
    let tool = |symbol, label, key, dialog| {
        html! {
            button.tool type="button" title=(label) aria-label=(label) aria-keyshortcuts=(key)
                data-adjust=(dialog_on(dialog, shown)) {
                (icon(symbol))
            }
        }
    };
    html! {
        div.tools {
            @if shown.stands() && group.is_inside() { (tool("smile", "React", "a", "react")) }
            a.tool href=(thread) title="Reply" aria-label="Reply" aria-keyshortcuts="r" { (icon("reply")) }
            @if shown.post.author == group.look.me.did && shown.text().is_some() {
                (tool("pen", "Revise", "e", "revise"))
            }
            (tool("more", "More", "Enter", "post"))
        }
    }
}
