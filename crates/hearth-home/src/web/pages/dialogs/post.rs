//! The dialogs about one post.

use hearth_core::{Action, EditId, Permission, PostAt, Standing, limits};
use maud::{Markup, html};

use super::{Content, submit};
use crate::Error;
use crate::api::Change;
use crate::web::gather::{Body, Group, Look, Shown};
use crate::web::html::post::react;
use crate::web::html::{Call, Extract, field, files, icon, markdown, time, unsent};
use crate::web::place::{Dialog, Place};
use crate::web::questions::RETRACT;
use crate::writes::reports::REASON_LETTERS;

const EMOJIS: [&str; 24] = [
    "👍", "❤️", "😂", "🎉", "🔥", "👀", "🙏", "✅", "😊", "😮", "😢", "🤔", "👏", "🙌", "💯", "🚀",
    "👋", "💡", "⭐", "☕", "🌱", "❓", "👎", "❌",
];
/// The list that is offered while a group has none.
const FIRST_LIST: &str = "pinned";
/// The newest versions of one's own post that are listed.
const VERSIONS: usize = 20;

pub(super) async fn dialog(group: &Group<'_>, kind: Dialog) -> Result<Option<Content>, Error> {
    let place = &group.look.place;
    let channel = place.object.and_then(|id| group.extent(id));
    let at = channel
        .zip(place.post)
        .map(|((channel, _), index)| PostAt { channel, index });
    let shown = group.posts_at(at).await?.pop();
    let Some(shown) = shown.filter(|it| Some(it.post.uri.post) == place.id) else {
        return Ok(None);
    };
    Ok(match kind {
        Dialog::React => shown.stands().then(|| reactions(group, &shown)),
        Dialog::Report => Some(report(group, &shown)),
        Dialog::Image => image(group, &shown),
        Dialog::Revise => revise(group, &shown).await?,
        _ => Some(menu(group, &shown).await?),
    })
}

fn reactions(group: &Group, shown: &Shown) -> Content {
    let (post, emoji, on) = (shown.post.uri, String::new(), true);
    let other = html! {
        (field("Any other", html! { input name="change/react/emoji" required maxlength=(limits::EMOJI_BYTES); }))
        button.button { "React" }
    };
    let content = html! {
        div.emojis { @for emoji in EMOJIS { (react(group, shown, emoji).button("", emoji)) } }
        (Call::write(group.id, Change::React { post, emoji, on }).quiet().form("row fields", other))
    };
    ("React".into(), content)
}

fn report(group: &Group, shown: &Shown) -> Content {
    let fields = html! {
        (field("What is wrong with it?", html! { textarea name="change/report/reason" required maxlength=(REASON_LETTERS) dir="auto" {} }))
        small {
            "Your name, your reason and the post's address go only to the group's owner and to those who may hide posts"
            @if group.core.within.is_some() { ", even if they are not in this channel" }
            ". You can take the report back under My records."
        }
        (submit("Send the report"))
    };
    let change = Change::Report {
        post: shown.post.uri,
        reason: String::new(),
    };
    let call = Call::write(group.id, change).quiet().says("Reported");
    ("Report this post".into(), call.form("stack", fields))
}

fn image(group: &Group, shown: &Shown) -> Option<Content> {
    let file = group.look.place.file;
    let info = shown.post.attachments.get(usize::from(file))?;
    let content = html! {
        (files::preview(group.id, shown, file, "dialog"))
        div.row { (files::download(group.id, shown.post.uri, file, info)) }
    };
    Some((info.name.clone(), content))
}

/// It starts from the member's newest text, which the view may not show yet.
async fn revise(group: &Group<'_>, shown: &Shown) -> Result<Option<Content>, Error> {
    let (post, text) = (shown.post.uri, String::new());
    let Some(in_view) = shown.text() else {
        return Ok(None);
    };
    let newer = group.unshown_version(shown).await?;
    let fields = html! {
        // A parser drops a line break that follows the tag.
        textarea name="change/revise/text" required[shown.post.attachments.is_empty()] data-enter data-keep=(post.post) data-group=(group.id) data-about="A revision" dir="auto" aria-label="Text" {
            "\n" (newer.as_deref().unwrap_or(in_view))
        }
        (submit("Save"))
    };
    let form = Call::write(
        group.id,
        Change::Revise {
            post,
            text,
            bot: false,
        },
    )
    .quiet()
    .if_changed()
    .form("stack", fields);
    Ok(Some(("Revise your post".into(), form)))
}

/// The whole text of one of the member's own edits.
pub(super) async fn own_text(look: &Look<'_>, id: EditId) -> Result<Option<Content>, Error> {
    let text = look.own_text(id).await?;
    Ok(text.map(|text| {
        let content = html! { p.plain.whole dir="auto" { (text) } };
        ("What you wrote".into(), content)
    }))
}

async fn menu(group: &Group<'_>, shown: &Shown) -> Result<Content, Error> {
    let (post, own) = (shown.post.uri, shown.post.author == group.look.me.did);
    let mut versions = Vec::new();
    if own && shown.stands() {
        versions = group.look.versions(post).await?;
    }
    let hidden = shown.body == Body::Hidden;
    let content = html! {
        small { "Entry " (shown.post.seq) " of the group's log, " (time(shown.post.time)) }
        @if let Some(text) = shown.text() { div.text dir="auto" { (markdown(group, Extract::whole(text))) } }
        div {
            button.item type="button" data-copy=(post) autofocus { (icon("link")) "Copy its address" }
            button.item type="button" data-link=(Place::channel(group.id, Some(shown.channel)).at(shown.post.index).href()) {
                (icon("link")) "Copy a link to it"
            }
            button.item type="button" data-adjust={ "dialog=member&member=" (post.owner) } { (icon("people")) "Show its author" }
            @if hidden && group.core.hides(&post.owner).is_some() {
                p.muted { "Its author was banned with all their posts hidden. It cannot be shown until that ban is lifted." }
            } @else if group.may(Permission::Hide) && (shown.stands() || hidden) {
                (Call::write(group.id, Change::Hide { post, on: !hidden })
                    .button("item", html! { (icon("shield")) @if hidden { "Show it again" } @else { "Hide it" } }))
            }
            @if group.may(Permission::Hide) && shown.stands() { (clearings(group, shown)) }
            @if group.may(Permission::Pin) { (unpinnings(group, shown)) }
            @if !own && shown.stands() && group.standing == Some(Standing::Active) {
                button.item type="button" data-adjust="dialog=report" { (icon("alert")) "Report it" }
            }
            @if own && (shown.stands() || hidden) {
                (Call::write(group.id, Change::Retract { post })
                    .confirm(RETRACT).quiet()
                    .button("item danger", html! { (icon("erase")) "Retract" }))
            }
        }
        @if group.may(Permission::Pin) && shown.stands() { (pin(group, shown)) }
        @if versions.len() > 1 {
            h3 { "Your versions" }
            div { @for version in versions.iter().rev().take(VERSIONS) { (unsent::record(version, "", html! {})) } }
        }
    };
    Ok((format!("Post by {}", group.name(&post.owner)), content))
}

/// A button for each of a post's reactions, which takes it away whoever gave it.
fn clearings(group: &Group, shown: &Shown) -> Markup {
    html! {
        @for reaction in &shown.post.reactions {
            @let (post, emoji) = (shown.post.uri, reaction.emoji.to_string());
            @let action = Action::ClearReaction { post: post.post, emoji: emoji.clone() };
            div id={ "clear-" (emoji) } {
                (Call::write(group.id, Change::ClearReaction { post, emoji: emoji.clone() }).confirm_as(group, &action)
                    .button("item", html! { (icon("close")) span { "Clear the reaction " bdi { (emoji) } } }))
            }
        }
    }
}

/// A button for each list that has the post.
fn unpinnings(group: &Group, shown: &Shown) -> Markup {
    let (post, index) = (shown.post.uri, shown.post.index);
    let at = (group.core.channel(&shown.channel)).map(|(channel, _)| PostAt { channel, index });
    html! {
        @for list in group.core.lists.iter().filter(|it| it.pinned().any(|pin| Some(pin.at) == at)) {
            div id={ "unpin-" (list.name) } {
                (Call::write(group.id, Change::Unpin { list: list.name.clone(), post })
                    .button("item", html! { (icon("pin")) span { "Unpin it from " bdi { (list.name) } } }))
            }
        }
    }
}

fn pin(group: &Group, shown: &Shown) -> Markup {
    let (list, post, below) = (String::new(), shown.post.uri, None);
    let first = group
        .core
        .lists
        .first()
        .map_or(FIRST_LIST, |list| &list.name);
    let name = html! {
        input name="change/pin/list" required list="lists" value=(first) maxlength=(limits::NAME_BYTES);
        datalist #lists { @for list in &group.core.lists { option value=(list.name) {} } }
    };
    let fields = html! { (field("Pin it to the list", name)) button.button { "Pin" } };
    Call::write(group.id, Change::Pin { list, post, below }).form("row fields", fields)
}
