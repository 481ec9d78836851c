//! Addresses that members publish in a group.
//!
//! An address is a post, whose record is of its own kind. So it is in no log, only members who can
//! read the group learn it, its owner can retract it, and a moderator can hide it.

use hearth_client::View;
use hearth_client::peer::{Card, warm_members};
use hearth_core::{Did, GroupId, Record, cbor};

use crate::link::Link;
use crate::views::{CARD_CHANNEL, card_channel};

/// How many of that channel's newest posts are looked at.
const POSTS: u32 = 200;

/// The newest address of each member who published one, newest first.
pub(super) fn cards(view: &View) -> Vec<(Did, Card)> {
    let channel = view.core().and_then(card_channel);
    let posts = channel.map(|(number, _)| view.posts(number, None, POSTS));
    let mut cards: Vec<(Did, Card)> = Vec::new();
    for post in posts.into_iter().flatten().rev() {
        if let Some(Ok(record)) = post.body.as_deref().map(cbor::decode::<Record>)
            && record.kind == Card::KIND
            && let Ok(card) = record.text.parse()
            && cards.iter().all(|(owner, _)| *owner != post.uri.owner)
        {
            cards.push((post.uri.owner, card));
        }
    }
    cards
}

impl Link {
    /// Fetches what a view needs to find and know its peers once the host is out of reach.
    pub(super) fn prepare_for_peers(&mut self, group: GroupId) {
        let client = self.client();
        let Some(view) = client.view(group) else {
            return;
        };
        let channel = view.core().and_then(card_channel);
        let is_named =
            channel.is_some_and(|(_, it)| hearth_core::text::same(&it.name, CARD_CHANNEL));
        let (number, is_used) = (channel.map(|it| it.0), is_named || !cards(view).is_empty());
        if let Some(number) = number.filter(|_| !client.is_aside(group)) {
            client.posts(group, number, None, POSTS);
            warm_members(client, group);
        }
        if let Some(followed) = self.followed(group) {
            followed.has_published_peers = is_used;
        }
    }
}
