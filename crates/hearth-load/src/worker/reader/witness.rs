//! Tells the checker what one reader applied, and what its view showed.

use std::rc::Rc;

use hearth_client::{Applied, Client};
use hearth_core::wire::PostView;
use hearth_core::{ChannelNo, Effect, GroupId, Hash, Seq, cbor};

use crate::check::{Record, ShownPost, Trail, View};
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::ReaderPlan;
use crate::worker::shared::Shared;

/// How many of its channel's newest posts a look takes in.
const LOOK_POSTS: u32 = 10;

pub(super) struct Witness {
    shared: Rc<Shared>,
    group: GroupId,
    name: u64,
    trail: Trail,
    /// Whether it gets only some of the entries.
    filters: bool,
    pub(super) next_look: Micros,
    /// Whether the next retraction is looked at. One is after each look, so that it costs little.
    watches_retraction: bool,
}

impl Witness {
    pub(super) fn new(shared: &Rc<Shared>, plan: &ReaderPlan) -> Self {
        let (group, name) = (
            shared.group_id(plan.group),
            u64::from(shared.briefing.earlier_runs) << 32 | u64::from(plan.id + 1),
        );
        // Readers take their looks at different moments.
        let first_look = shared.clock.now() + Micros::from(plan.id) * 7919 % SECOND;
        let next_look = if plan.sampled { first_look } else { NEVER };
        Self {
            shared: Rc::clone(shared),
            group,
            name,
            trail: Trail::new(group, name),
            filters: plan.channels.is_some(),
            next_look,
            watches_retraction: false,
        }
    }

    pub(super) fn jumped(&mut self, to: Seq) {
        self.trail.jump(to);
    }

    pub(super) fn advanced(&mut self, client: &Client, first: Seq, last: Seq, entries: &[Applied]) {
        if entries.is_empty() || self.filters {
            self.trail.range(first - 1, last);
        }
        for Applied { entry, .. } in entries {
            if !self.filters {
                self.trail.entry(entry);
            }
            if let Effect::Retract { at: Some(at), .. } = entry.effect
                && std::mem::take(&mut self.watches_retraction)
            {
                self.saw(
                    client,
                    &self.held_posts(client, at.channel, Some(at.index + 1), 1),
                    self.shared.clock.now(),
                );
            }
        }
    }

    /// Records the view's number, its freshness, and the newest posts of one channel.
    pub(super) fn look(&mut self, client: &Client, channel: ChannelNo, now: Micros) {
        self.saw(
            client,
            &self.held_posts(client, channel, None, LOOK_POSTS),
            now,
        );
        (self.next_look, self.watches_retraction) = (now + SECOND, true);
    }

    fn held_posts(
        &self,
        client: &Client,
        channel: ChannelNo,
        before: Option<u32>,
        limit: u32,
    ) -> Vec<PostView> {
        client
            .view(self.group)
            .map_or(Vec::new(), |view| view.posts(channel, before, limit))
    }

    /// Records posts that the view shows now.
    pub(super) fn saw(&self, client: &Client, posts: &[PostView], at_us: Micros) {
        let (Some(status), Some(view)) = (client.status(self.group), client.view(self.group))
        else {
            return;
        };
        // A partial view has no state root, but all views at one number share their log and core.
        let root = view
            .log_root()
            .map(|log_root| Hash::of(&[&log_root.0, &cbor::encode(&view.core())]));
        let posts = posts.iter().map(ShownPost::from).collect();
        let view = View {
            reader: Some(self.name),
            at_us,
            seq: status.seq,
            stale: !status.fresh,
            posts,
            root,
            settled: false,
        };
        self.shared.record(Record::viewed(self.group, view));
    }

    pub(super) fn finish(&mut self, client: &Client, channel: ChannelNo) {
        self.look(client, channel, self.shared.clock.now());
        self.shared.record(self.trail.take());
    }
}
