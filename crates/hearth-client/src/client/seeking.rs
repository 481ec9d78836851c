//! Telling a body that nobody has from one that has only not come yet.

use hearth_core::{Content, GroupId, PostUri};

use super::Client;

impl Client {
    /// A ticket for [`Client::seek`], which stands for this moment.
    pub fn ticket(&mut self) -> u64 {
        self.session.token()
    }

    /// Asks for bodies that a view lacks, from the first, as far as it has room for them. Returns for
    /// each whether the host was asked after `ticket`, and confirmed that it could not get it.
    pub fn seek(
        &mut self,
        group: GroupId,
        ticket: u64,
        bodies: &[(PostUri, Content)],
    ) -> Vec<bool> {
        let sought = self.with_follower(group, |it, session| it.seek(session, ticket, bodies));
        sought.unwrap_or_else(|| vec![false; bodies.len()])
    }
}
