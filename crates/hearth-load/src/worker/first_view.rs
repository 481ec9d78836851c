//! A cold start: the group's state and one channel's latest posts, current as of now.

use hearth_client::{Client, Event, Following, Window};
use hearth_core::wire::ProblemCode;
use hearth_core::{ChannelNo, Device, GroupId};

/// The posts in a first view, and in a page.
pub(super) const PAGE_POSTS: u32 = 50;

/// How simulated clients follow. Thousands share a process, so each holds less than an app would.
pub(super) fn following(member: Option<Device>) -> Following {
    Following {
        member,
        max_pages: 256,
        max_body_bytes: 1 << 20,
        ..Following::default()
    }
}

/// A view that is being loaded.
pub(super) struct FirstView {
    group: GroupId,
    channel: ChannelNo,
    current: bool,
}

impl FirstView {
    /// Without `frames`, the view is not kept up.
    pub(super) fn begin(
        client: &mut Client,
        group: GroupId,
        channel: ChannelNo,
        member: Option<Device>,
        frames: bool,
    ) -> Self {
        let following = Following {
            newest: vec![channel],
            newest_posts: PAGE_POSTS,
            frames,
            ..following(member)
        };
        client.follow(group, following);
        Self {
            group,
            channel,
            current: false,
        }
    }

    /// Whether the event says that this member may not read the group.
    pub(super) fn is_forbidden(&self, event: &Event) -> bool {
        matches!(event, Event::Ended { group, problem } if *group == self.group && problem.error == ProblemCode::Forbidden)
    }

    /// Takes note of an event. Once the view is current and its bodies have been asked for,
    /// returns its posts.
    pub(super) fn advance(&mut self, client: &mut Client, event: &Event) -> Option<Window> {
        match *event {
            // A new view is first fresh by a head that was confirmed after it was asked for.
            Event::Fresh { group, .. } if group == self.group => self.current = true,
            Event::Loaded { group }
            | Event::Bodies { group, .. }
            | Event::Advanced { group, .. }
            | Event::Reset { group, .. }
                if group == self.group => {}
            _ => return None,
        }
        // Asking before the view is current sets the bodies on their way.
        let window = client.posts(self.group, self.channel, None, PAGE_POSTS)?;
        (window.settled && self.current).then_some(window)
    }
}
