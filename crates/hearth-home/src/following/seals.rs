//! What a loss and a group's seal mean for the members here: who may be shown what, and who must report.

use hearth_core::wire::Awaits;
use hearth_core::{Did, Entry, GroupId, Place, Seq};

use crate::link::Link;

/// Whether it is certain who a group's members are, so that a member's new posts may be handed to them.
#[derive(PartialEq, Eq)]
pub(crate) enum ReadersKnown {
    Yes,
    No,
    /// The host is out of reach, so it is if a peer has shown that the member's own edits all survived.
    IfNoneLost,
}

impl Link {
    pub(crate) fn readers_known(&mut self, group: GroupId, member: Did) -> ReadersKnown {
        let (epoch, is_returning) = (self.host.epoch, self.returns.holds((group, member)));
        let view = self.client().view(group).filter(|it| it.epoch() >= epoch);
        let is_open = view
            .and_then(|it| it.core())
            .is_some_and(|it| it.seal.is_none());
        match is_returning {
            _ if epoch > Some(1) && !is_open => ReadersKnown::No,
            true if self.returns_by_peers() => ReadersKnown::IfNoneLost,
            true => ReadersKnown::No,
            false => ReadersKnown::Yes,
        }
    }

    /// Whether only peers can tell what a loss has left, and the disk lists what is in doubt.
    pub(crate) fn returns_by_peers(&self) -> bool {
        self.trouble().is_some() && !self.returns.reopening
    }

    pub(crate) fn has_one_member(&self) -> bool {
        self.devices.len() == 1
    }

    /// What a group waits for after a loss, if the host last refused a member only for that.
    pub(crate) fn awaits(&self, (group, member): (GroupId, Did)) -> Option<Awaits> {
        self.groups.get(&group)?.seats.get(&member)?.awaits
    }

    /// Whether a log that wants the root key's word for a member's device may yet get it from this server.
    pub(crate) fn may_yet_vouch(&mut self, log: GroupId, member: Did) -> bool {
        let logs = [log, self.group_around(log)];
        !self.returns.wordless.contains(&member)
            || logs.iter().any(|it| self.returns.is_busy((*it, member)))
    }

    /// Whether a group's seal withholds the body that entry `seq` pins. One that refuses readers withholds all.
    pub(crate) fn seal_withholds(&self, group: GroupId, seq: Seq) -> bool {
        let mut seats = self.groups.get(&group).into_iter().flat_map(|it| &it.seats);
        match self.connection.peek().view(group).and_then(|it| it.core()) {
            Some(core) => core.withholds(seq),
            None => seats.any(|(_, it)| it.awaits == Some(Awaits::Seal)),
        }
    }

    /// Whether a member's records may stand in for the texts that the host has not given. After a loss, only
    /// the host can tell who may have them, until the seal that their return brings about is over.
    pub(crate) fn shows_records(&self, group: GroupId, member: Did) -> bool {
        let view = self.connection.peek().view(group);
        match view.and_then(|it| it.core()?.seal.as_ref()) {
            Some(seal) => !seal.withholds_all(),
            None => !self.returns.holds((group, member)) || self.returns_by_peers(),
        }
    }

    /// Has the members here report whom a group's seal waits for. They may have finished their
    /// return before the role that makes them matter was back.
    pub(crate) fn heed_seal(&mut self, group: GroupId) -> Option<()> {
        let seal = self.connection.peek().view(group)?.core()?.seal.as_ref()?;
        for awaited in &seal.awaited {
            if let Some(device) = self.devices.get(&awaited.did)
                && (awaited.is_root() || awaited.key.is_none_or(|key| key == device.key.public()))
            {
                self.returns.hurry((group, awaited.did));
            }
        }
        Some(())
    }

    /// A member who is put out of a sealed group will not see it if the seal comes to wait for them.
    pub(crate) fn report_on_parting(&mut self, group: GroupId, member: Did) {
        if self.host.epoch > Some(1) && self.readers_known(group, member) != ReadersKnown::Yes {
            self.returns.hurry((group, member));
        }
    }

    /// Ends the admission of the members here whom an entry lists as put out or revoked, or may put in doubt.
    pub(crate) fn heed_missing(&mut self, group: GroupId, entry: &Entry, epoch: u32) {
        let core = self.connection.peek().view(group).and_then(|it| it.core());
        if entry.may_raise_doubt() && core.is_some_and(|it| it.seal.is_some()) {
            for (did, seq) in self.seated(group).into_iter().map(|it| (it, entry.seq)) {
                self.shut_out_at(group, did, Place { epoch, seq });
            }
        }
        for (did, key) in entry.lists_as_out() {
            let device = self.devices.get(&did);
            if device.is_some_and(|it| key.is_none_or(|key| key == it.key.public())) {
                let seq = entry.seq;
                self.shut_out_at(group, did, Place { epoch, seq });
            }
        }
    }

    /// Takes up the edits of a pair that the disk lists as returning.
    pub(crate) fn resume_return(&mut self, group: GroupId, author: Did) {
        self.keep_seat(group, author);
        self.returns.begin((group, author));
    }
}
