//! The bodies that a client has offered to supply, kept so that its next home can be told.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use hearth_core::wire::{ClientMessage, Hold, Pass, Supply, Want};
use hearth_core::{Did, Hash, limits};

/// The passes in one message, which then stays far within the limit.
const MESSAGE_PASSES: usize = 256;
/// The same for digests.
const MESSAGE_DIGESTS: usize = 4096;
/// About what a pass takes.
const PASS_BYTES: usize = 512;
/// The most requests for bodies that are remembered. A node has fewer open.
const WANTS: usize = 1024;

#[derive(Default)]
pub(super) struct Offers {
    passes: HashMap<Did, Box<Pass>>,
    kept: HashSet<Hash>,
    /// The home's token for each that the client was given. Another home's would mean other bodies.
    wants: BTreeMap<u64, u64>,
    last_token: u64,
}

impl Offers {
    pub(super) fn size_bytes(&self) -> usize {
        self.passes.len() * PASS_BYTES + self.kept.len() * size_of::<Hash>()
    }

    /// As at a node, offers past the limit are ignored.
    pub(super) fn keep(&mut self, hold: &Hold) {
        let room = limits::HELD_MEMBERS - self.kept.len();
        self.kept.extend(hold.kept.iter().take(room));
        let renewed = hold.passes.iter().map(|pass| &pass.author);
        for member in hold.dropped.iter().chain(renewed) {
            self.passes.remove(member);
        }
        let passes = hold
            .passes
            .iter()
            .take(limits::HELD_MEMBERS - self.passes.len());
        (self.passes).extend(passes.map(|pass| (pass.author, pass.clone().into())));
    }

    /// What to tell a new home. What the old one asked for is forgotten.
    pub(super) fn renew(&mut self) -> Vec<ClientMessage> {
        self.wants.clear();
        let passes = Vec::from_iter(self.passes.values().map(|it| Pass::clone(it)));
        let passes = passes.chunks(MESSAGE_PASSES).map(|passes| Hold {
            passes: passes.to_vec(),
            ..Hold::default()
        });
        let kept = Vec::from_iter(self.kept.iter().copied());
        let kept = kept.chunks(MESSAGE_DIGESTS).map(|kept| Hold {
            kept: kept.to_vec(),
            ..Hold::default()
        });
        passes.chain(kept).map(ClientMessage::Hold).collect()
    }

    /// The home's request, as the client is to see it.
    pub(super) fn wanted(&mut self, want: Want) -> Want {
        if self.wants.len() >= WANTS {
            self.wants.pop_first();
        }
        self.last_token += 1;
        let token = self.last_token;
        self.wants.insert(token, want.token);
        Want { token, ..want }
    }

    /// The client's answer, if it is to a request of the present home's.
    pub(super) fn supplied(&mut self, supply: Supply) -> Option<Supply> {
        let token = self.wants.remove(&supply.token)?;
        Some(Supply { token, ..supply })
    }
}
