//! Showing the host its own word on the caller's edits, in case it has lost them.
//!
//! A follower shows what its view rests on. But a verdict can come before its frame, or be stored
//! before its view, and a writer need not follow at all.

use hearth_core::log::seen::Statement;
use hearth_core::wire::ClientMessage;
use hearth_core::{Attestation, Signed};

use super::Client;

impl Client {
    /// Has each new connection shown this attestation, until one reaches further in its group, or
    /// the group's view does. Pass each that comes, and after a restart the newest that were stored.
    pub fn remember(&mut self, signed: &Signed<Attestation>) {
        let Ok(said) = signed.unverified() else {
            return;
        };
        let (group, epoch, seq) = Statement::Attestation(said).reach();
        let known = self.session.attested.get(&group);
        if seq > 0 && known.is_none_or(|(reach, _)| *reach < (epoch, seq)) {
            (self.session.attested).insert(group, ((epoch, seq), signed.clone().into()));
        }
    }

    /// Forgets all attestations but these, and shows them to the server in use.
    pub fn remember_only(&mut self, all: &[Signed<Attestation>]) {
        self.session.attested.clear();
        all.iter().for_each(|signed| self.remember(signed));
        self.show_attestations();
    }

    pub(super) fn show_attestations(&mut self) {
        self.session.attested.retain(|group, ((epoch, seq), _)| {
            let view = self.followers.get(group).map(|it| &it.view);
            // A group that is set aside may show a checkpoint beyond its view.
            let reach = view.and_then(|it| {
                let (_, _, shown) = it.seen.as_ref()?.unverified().ok()?.reach();
                Some((it.epoch(), it.seq().max(shown)))
            });
            reach < Some((Some(*epoch), *seq))
        });
        for (_, seen) in self.session.attested.clone().into_values() {
            self.session.send(ClientMessage::Seen(seen));
        }
    }
}
