//! Where a member is in the app. A page is a function of this and of what the server holds.

use hearth_core::{Did, EditId, GroupId};
use serde::{Deserialize, Serialize};

/// It is written like a URL's query. The first fields are the page's address, after the `#`. The
/// others pass, and stay out of the browser's history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Place {
    pub(super) group: Option<GroupId>,
    /// Without one, it is a channel.
    pub(super) page: Option<Page>,
    pub(super) channel: Option<EditId>,
    /// The index of the post whose replies are open.
    pub(super) thread: Option<u32>,
    /// The index of a post to scroll to.
    pub(super) at: Option<u32>,
    /// An invite link that was followed.
    pub(super) invite: Option<String>,

    /// Where a long list begins. `end` is a timeline's end, even if `at` is set.
    #[serde(skip_serializing)]
    pub(super) from: Option<String>,
    /// What is being searched for.
    #[serde(skip_serializing)]
    pub(super) q: String,
    /// The mention that the member is typing, from its `@` on.
    #[serde(skip_serializing)]
    pub(super) mention: String,
    /// How many times the member has asked to look further for replies.
    #[serde(skip_serializing)]
    pub(super) further: u32,
    /// The member has gone through the channel's posts before this index, or has marked them as read.
    #[serde(skip_serializing)]
    pub(super) read: Option<u32>,
    /// The indexes of the posts of a thread that have been in sight, between commas.
    #[serde(skip_serializing)]
    pub(super) seen: String,
    /// Whether a phone shows the menu.
    #[serde(skip_serializing)]
    pub(super) menu: bool,
    /// Whether the screen has room for a thread beside its channel.
    #[serde(skip_serializing)]
    pub(super) wide: bool,
    #[serde(skip_serializing)]
    pub(super) dialog: Option<Dialog>,
    /// The index of the post that the dialog is about.
    #[serde(skip_serializing)]
    pub(super) post: Option<u32>,
    /// Its id, since another post may have that index after a restore.
    #[serde(skip_serializing)]
    pub(super) id: Option<EditId>,
    /// Which of its attachments.
    #[serde(skip_serializing)]
    pub(super) file: u8,
    /// The member that it is about.
    #[serde(skip_serializing)]
    pub(super) member: Option<Did>,
    /// The channel, role or own edit that it is about.
    #[serde(skip_serializing)]
    pub(super) object: Option<EditId>,
    /// The posts of which the tab holds an unsaved revision, each as `GROUP.POST`, between commas.
    #[serde(skip_serializing)]
    pub(super) kept: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Page {
    Groups,
    Outbox,
    Data,
    Records,
    Search,
    Pins,
    Members,
    Settings,
    Audit,
    Reports,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Dialog {
    Keys,
    Post,
    React,
    Revise,
    Report,
    Text,
    Image,
    Member,
    Channel,
    Role,
    Invite,
    Notify,
    Name,
}

impl Place {
    pub(super) fn page(group: Option<GroupId>, page: Page) -> Self {
        let page = Some(page);
        Self {
            group,
            page,
            ..Self::default()
        }
    }

    /// A group's channel, or its first.
    pub(super) fn channel(group: GroupId, channel: Option<EditId>) -> Self {
        Self {
            group: Some(group),
            channel,
            ..Self::default()
        }
    }

    pub(super) fn at(self, index: u32) -> Self {
        let at = Some(index);
        Self { at, ..self }
    }

    pub(super) fn thread(self, index: u32) -> Self {
        let thread = Some(index);
        Self { thread, ..self }
    }

    /// `from`, if it is a number.
    pub(super) fn start<T: std::str::FromStr>(&self) -> Option<T> {
        self.from.as_ref()?.parse().ok()
    }

    #[expect(clippy::expect_used, reason = "plain data always encodes")]
    pub(super) fn href(&self) -> String {
        let query = serde_urlencoded::to_string(self).expect("plain data");
        format!("#{query}")
    }
}
