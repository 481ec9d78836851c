//! A post's attachments. The browser fetches one when it comes into sight or is asked for, and never
//! trusts its type: see `inertUrl` in `saving.js`.

use hearth_core::{GroupId, PostUri};
use maud::{Markup, html};

use super::icon;
use crate::api::{FileInfo, GetAttachment};
use crate::web::gather::{OwnEdit, Shown};

/// The types that get a preview.
const IMAGES: [&str; 5] = [
    "image/png",
    "image/jpeg",
    "image/gif",
    "image/webp",
    "image/avif",
];

/// All of a post's attachments. `pane` tells them from the same ones elsewhere on the page.
pub(super) fn all(group: GroupId, shown: &Shown, pane: &str) -> Markup {
    html! {
        div.files {
            @for (file, info) in (0..).zip(&shown.post.attachments) {
                @if IMAGES.contains(&&*info.kind) {
                    button.thumb type="button" aria-label=(info.name)
                        data-adjust={ (super::post::dialog_on("image", shown)) "&file=" (file) } {
                        (preview(group, shown, file, pane))
                    }
                } @else { (download(group, shown.post.uri, file, info)) }
            }
        }
    }
}

/// The id makes sure that the browser never reuses the element for another image.
pub(in crate::web) fn preview(group: GroupId, shown: &Shown, file: u8, pane: &str) -> Markup {
    html! {
        span.preview id={ "file-" (pane) "-" (shown.post.uri.post) "-" (shown.post.cid) "-" (file) } data-own
            data-input=(request(group, shown.post.uri, file)) {}
    }
}

pub(in crate::web) fn download(group: GroupId, post: PostUri, file: u8, info: &FileInfo) -> Markup {
    html! {
        button.file type="button" title="Download" data-file=(info.name) data-input=(request(group, post, file)) {
            (label(info))
        }
    }
}

/// The files of one of the member's own edits, which can be saved whatever became of it.
pub(super) fn listed(edit: &OwnEdit) -> Markup {
    html! {
        div.files {
            @for (file, info) in (0..).zip(&edit.files) {
                @if let Some(post) = edit.state.uri { (download(edit.state.group, post, file, info)) }
            }
        }
    }
}

fn label(info: &FileInfo) -> Markup {
    html! { (icon("file")) span.clip { bdi { (info.name) } } small { (info.size.div_ceil(1024)) " KiB" } }
}

#[expect(clippy::expect_used, reason = "plain data always encodes")]
fn request(group: GroupId, post: PostUri, file: u8) -> String {
    let group = Some(group.to_string());
    serde_json::to_string(&GetAttachment { group, post, file }).expect("plain data")
}
