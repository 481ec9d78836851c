//! What to follow of a group, and what a follower is told on asking.

use hearth_core::wire::PostView;
use hearth_core::{ChannelNo, Device, Seq};

use crate::View;

/// How to follow a group.
#[derive(Clone, Debug)]
pub struct Following {
    /// Where to begin.
    pub start: Start,
    /// Whether to check only that frames come in order. There is then no view, and no signature is
    /// checked. Missing `bodies` are still asked for, but not kept.
    pub light: bool,
    /// The channels to follow beside the common section; all, if `None`.
    pub channels: Option<Vec<ChannelNo>>,
    /// The channels whose newest posts are loaded along with the core.
    pub newest: Vec<ChannelNo>,
    /// How many of those posts in each channel come with their bodies, if `bodies` is set.
    pub newest_posts: u32,
    /// Whether to be sent frames. If not, the view stands still, and is loaded anew whenever it is
    /// stale, lacks a page or is asked to [`sync`](crate::Client::sync). That suits one look.
    pub frames: bool,
    /// Whether live posts should come with their bodies. Any that does not is then asked for.
    pub bodies: bool,
    /// Whether to ask for compact frames. They are half the size of plain ones, and are checked alike.
    pub compact: bool,
    /// Who is reading. A private group needs a current member.
    pub member: Option<Device>,
    /// Whether the caller has other members to try if this one is refused. The view then keeps its bodies,
    /// and the caller must unfollow the group once nobody is left.
    pub is_shared: bool,
    /// The most pages to hold, of about 10 KB each, beside those that were asked for in the last 15 seconds.
    pub max_pages: usize,
    /// The most bytes of bodies to hold.
    pub max_body_bytes: usize,
    /// The most bytes of the newest frames to hold, for peers that lack them.
    pub max_frame_bytes: usize,
    /// How many entries a jump to the head must save for it to be made.
    pub jump_entries: u64,
    /// What it may cost while nobody [attends](crate::Client::attend) to it.
    pub unattended: super::Unattended,
}

impl Default for Following {
    fn default() -> Self {
        Self {
            start: Start::Head,
            light: false,
            channels: None,
            newest: Vec::new(),
            newest_posts: 50,
            frames: true,
            bodies: true,
            compact: true,
            member: None,
            is_shared: false,
            max_pages: 1024,
            max_body_bytes: 8 << 20,
            max_frame_bytes: 0,
            jump_entries: 100_000,
            unattended: Default::default(),
        }
    }
}

/// Where a follower begins.
#[derive(Clone, Debug, Default)]
pub enum Start {
    /// At the group's head.
    #[default]
    Head,
    /// Before entry 1. It does not jump until it has been fresh.
    Beginning,
    /// After this entry, if the follower is light. A view needs pages, so it starts at the head,
    /// once that has reached this entry.
    After(Seq),
    /// Where this view stopped.
    Saved(Box<View>),
}

/// How far a follower is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The last entry that it accounts for.
    pub seq: Seq,
    /// Whether it has everything that was saved more than ten seconds ago.
    pub fresh: bool,
}

/// Consecutive posts of a channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// The posts, oldest first. The first one's index is the next `before`.
    pub posts: Vec<PostView>,
    /// Whether each missing body has been asked for, as far as there is anyone to ask.
    pub settled: bool,
}
