//! What a relay learns of a group from its feed, so that a node's work does not grow with the relay's clients.
//!
//! | A client asks | The relay answers from |
//! |---|---|
//! | To be let in, or for its own row | The [`Roster`], after the [`admission`] has been confirmed |
//! | Whose a post is, and where | The newest posts |
//! | Whether the host has lost an entry | The [`headers`] that the host has sent, or has been shown |
//! | For the entries that a summary names | A read of the log that waits for no majority |
//! | For the run of a retraction | One call for all the [`witnesses`] |
//! | For a signed summary | One of the [`batches`] that a node signs |
//! | For a view, being too far behind | One call for all the [`jumps`] |
//!
//! Whatever the mirror is not sure of goes to a node.

mod admission;
mod answers;
mod batches;
mod headers;
mod jumps;
mod recent;
mod witnesses;

use hearth_core::log::seen::Seen;
use hearth_core::wire::call::FoundPost;
use hearth_core::{EditId, Effect, Entry, Seq};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;

use self::headers::Headers;
use self::recent::Recent;
use crate::door::Roster;
use crate::read::Rounds;

/// How many posts of a summarised group are remembered at least.
const POSTS: usize = 128 << 10;

pub(super) struct Mirror {
    roster: RwLock<Roster>,
    /// The members are fetched by a task of their own, since a reader whose socket is full stands still.
    fetches: Rounds<()>,
    posts: RwLock<Recent<EditId, FoundPost, POSTS>>,
    headers: Mutex<Headers>,
    summaries: batches::Batches,
    jumps: jumps::Jumps,
    witnesses: Rounds<witnesses::Round, Vec<Seq>>,
}

impl Mirror {
    pub(super) fn new(runtime: Handle) -> Self {
        Self {
            roster: RwLock::default(),
            fetches: Rounds::new(runtime.clone()),
            jumps: Rounds::new(runtime.clone()),
            witnesses: Rounds::new(runtime),
            posts: RwLock::default(),
            headers: Mutex::default(),
            summaries: Default::default(),
        }
    }

    /// Takes entries that the feed is about to pass on. Only readers of summaries have no view to find posts in.
    pub(super) fn note<'a>(&self, entries: impl Iterator<Item = &'a Entry>, is_summarised: bool) {
        let (mut roster, mut posts) = (self.roster.write(), self.posts.write());
        for entry in entries {
            roster.note(entry);
            if let (Effect::Post(posted), true) = (&entry.effect, is_summarised) {
                let (id, owner, at) = (entry.id, entry.author, posted.at);
                posts.insert(id, FoundPost { id, owner, at });
            }
        }
    }

    pub(super) fn note_header(&self, header: &Seen) {
        Headers::note_sent(&self.headers, header);
    }

    pub(super) fn note_checkpoint(&self, checkpoint: &Seen) {
        Headers::note_checkpoint(&self.headers, checkpoint);
    }

    /// The host may have been put back from images before the next supplier is found.
    pub(super) fn lose_supplier(&self) {
        *self.headers.lock() = Headers::default();
    }
}
