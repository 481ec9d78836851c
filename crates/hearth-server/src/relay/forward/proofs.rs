//! What a client has shown in `#seen`, kept so that it goes ahead of its runs on every way upstream.

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_core::log::seen::Seen;
use hearth_core::wire::ClientMessage;

/// The most that is kept for one client. A node has room for no more.
const MOST_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Proofs {
    by_group: HashMap<GroupId, Vec<Seen>>,
    size_bytes: usize,
}

impl Proofs {
    pub(super) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(super) fn keep(&mut self, seen: &Seen) {
        if self.size_bytes < MOST_BYTES
            && let Ok(statement) = seen.unverified()
        {
            self.size_bytes += size_of::<Seen>() + seen.size_bytes();
            let own = self.by_group.entry(statement.reach().0).or_default();
            own.reserve_exact(usize::from(own.is_empty()));
            own.push(seen.clone());
        }
    }

    /// Those of one group, oldest first.
    pub(super) fn of(&self, group: &GroupId) -> &[Seen] {
        self.by_group.get(group).map_or(&[], Vec::as_slice)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = ClientMessage> {
        (self.by_group.values().flatten().cloned()).map(ClientMessage::Seen)
    }
}
