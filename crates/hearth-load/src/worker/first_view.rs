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
    ticket: u64,
    current: bool,
    /// Once it only skims: whether the reply about its bodies has come.
    has_bodies: Option<bool>,
}

impl FirstView {
    pub(super) fn begin(
        client: &mut Client,
        group: GroupId,
        channel: ChannelNo,
        member: Option<Device>,
    ) -> Self {
        client.follow(
            group,
            Following {
                newest: vec![channel],
                ..following(member)
            },
        );
        Self {
            group,
            channel,
            ticket: client.sync(group),
            current: false,
            has_bodies: None,
        }
    }

    /// Whether the event says that this member may not read the group.
    pub(super) fn is_forbidden(&self, event: &Event) -> bool {
        matches!(event, Event::Ended { group, problem } if *group == self.group && problem.error == ProblemCode::Forbidden)
    }

    /// Takes note of an event. Once the view is current and its bodies have been asked for,
    /// returns its posts.
    pub(super) fn advance(&mut self, client: &mut Client, event: &Event) -> Option<Window> {
        let window = self.note(event).then(|| self.posts(client))??;
        (window.settled && self.current).then_some(window)
    }

    /// The same for a client that is not sampled, which asks for as much and receives every byte,
    /// but applies no entry once it has its pages. Returns whether it is done.
    pub(super) fn skim(&mut self, client: &mut Client, event: &Event) -> bool {
        if !self.note(event) {
            return false;
        }
        if let Some(has_bodies) = &mut self.has_bodies {
            *has_bodies |= matches!(event, Event::Bodies { .. });
        } else if let Some(window) = self.posts(client) {
            self.has_bodies = Some(window.settled);
            client.lighten(self.group);
        }
        self.current && self.has_bodies == Some(true)
    }

    /// Returns whether the event may have changed the view.
    fn note(&mut self, event: &Event) -> bool {
        match *event {
            Event::Current { group, ticket } if group == self.group => {
                self.current |= ticket >= self.ticket;
                true
            }
            Event::Loaded { group }
            | Event::Bodies { group, .. }
            | Event::Advanced { group, .. }
            | Event::Reset { group, .. } => group == self.group,
            _ => false,
        }
    }

    /// Asking before the view is current sets the bodies on their way.
    fn posts(&self, client: &mut Client) -> Option<Window> {
        client.posts(self.group, self.channel, None, PAGE_POSTS)
    }
}
