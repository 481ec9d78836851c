//! An owner's or moderator's word to a seal, for which a server that lacks their root key takes their phrase.

use hearth_core::Device;

use crate::Error;
use crate::api::{ConfirmOwner, GroupInfo};
use crate::home::Home;
use crate::members::Member;
use crate::views::CONFIRM_PATIENCE;

impl Home {
    /// Reports to a group's seal by the member's root key.
    pub(crate) async fn confirm_owner(
        &self,
        member: &Member,
        request: ConfirmOwner,
    ) -> Result<GroupInfo, Error> {
        let root = Device::root(self.root(member, request.phrase.as_deref())?.key());
        let (group, did) = (self.group_named(member, &request.group).await?, member.did);
        let seal = self
            .current_outlook(member, group, CONFIRM_PATIENCE)
            .await?
            .seal;
        let Some(epoch) = seal.filter(|it| it.awaits_root_of(&did)).map(|it| it.epoch) else {
            return Err(Error::Invalid(
                "this server sees no seal that waits for your root key".into(),
            ));
        };
        let reports = vec![(self.report_of(did, epoch).await?, Vec::new())];
        if !self
            .tell_as(Some(&root), (group, did), Some(epoch), reports)
            .await?
        {
            return Err(Error::Unavailable(
                "the host did not answer; try again".into(),
            ));
        }
        self.show_group(member, &request.group).await
    }
}
