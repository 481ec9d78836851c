//! A member's word to a group after a loss, for which a server that lacks their root key takes their phrase.

use hearth_core::Device;

use super::Writes;
use crate::Error;
use crate::api::{ConfirmOwner, GroupInfo};
use crate::members::Member;
use crate::store::gaps::{self, Subject};

impl Writes {
    /// Has the member's root key vouch for this device, and report to the group's seal if that waits for it.
    /// On a restored server it is also their word that they have repeated the bans which that [lacks](gaps).
    /// It needs no phrase if they have given that here since the loss.
    pub(crate) async fn confirm_owner(
        &self,
        member: &Member,
        request: ConfirmOwner,
    ) -> Result<GroupInfo, Error> {
        let (epoch, key) = (self.link.lock().host.epoch, member.device.key.public());
        let named = self
            .members
            .vouched_for(member.did, epoch.unwrap_or(1))
            .await?;
        let root = match self.members.root(member, request.phrase.as_deref()) {
            Err(Error::NotFound(_)) if named.contains(&key) => None,
            seed => Some(Device::root(seed?.key())),
        };
        let (group, did) = (
            self.views.group_named(member, &request.group).await?,
            member.did,
        );
        let group = self.link.lock().group_around(group);
        let ((), is_wanted) = self
            .returner
            .ask_about(group, did, Vec::new(), |_, _| ())
            .await?;
        let Some(of) = (self.link.lock().host.epoch).filter(|it| *it > 1) else {
            return Err(Error::Invalid(
                "the host has lost no data, so nothing waits for your root key".into(),
            ));
        };
        let (pair, epoch) = ((group, did), Some(of));
        let confirm = move |db: &_| gaps::confirm(db, &did, Subject::Group(group));
        self.db.write(confirm).await?;
        self.link.lock().returns.unconfirmed.remove(&pair);
        let Some(root) = root else {
            self.members.tell_groups_again(did);
            return self.views.show_group(member, &request.group).await;
        };
        self.members.vouch_for(&root.key, &[key]).await?;
        let report = (self.returner.report_of(did, of).await?, Vec::new());
        let reports = Vec::from_iter((is_wanted == Some(true)).then_some(report));
        if !(self.returner.send_vouch(pair, epoch).await?
            && self
                .returner
                .tell_as(Some(&root), pair, epoch, reports)
                .await?)
        {
            return Err(Error::Unavailable(
                "the host did not answer; try again".into(),
            ));
        }
        self.views.show_group(member, &request.group).await
    }
}
