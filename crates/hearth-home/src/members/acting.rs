//! Keeping up with which residents have departed, and with who owns each group.

use super::Members;
use crate::Error;
use crate::following::owner_of;
use crate::store::members;
use hearth_core::GroupId;
use hearth_core::wire::call::GetMembers;
use std::collections::HashSet;

impl Members {
    /// Works out anew who has departed.
    pub(crate) async fn review_residents(&self) -> Result<(), Error> {
        let departed = self.db.read(members::departed).await?;
        self.link.lock().departed = HashSet::from_iter(departed);
        Ok(())
    }

    /// Asks the host for the owners whose rows no view holds. One that it does not tell is asked for
    /// again when it is next needed.
    pub(crate) async fn find_owners(&self) {
        let groups = std::mem::take(&mut self.link.lock().unknown_owners);
        for group in groups {
            self.find_owner(group).await;
        }
    }

    async fn find_owner(&self, group: GroupId) -> Option<()> {
        let (device, owner) = {
            let link = self.link.lock();
            (
                link.member_in(group)?,
                owner_of(link.connection.peek().view(group)?)?,
            )
        };
        let question = GetMembers {
            group,
            did: None,
            key: None,
            from: owner.1,
            limit: Some(1),
        };
        let found = self
            .link
            .call(&device, question)
            .await
            .ok()
            .filter(|it| !it.stale)?;
        let row = found.members.first().filter(|it| it.number == owner.1)?;
        self.link.lock().followed(group)?.owner = Some((owner, row.did));
        Some(())
    }
}
