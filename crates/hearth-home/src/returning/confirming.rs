//! The report by an owner's root key. A seal waits for it, since any device may be a stolen one.

use hearth_core::{Action, Device};

use super::Pair;
use crate::Error;
use crate::api::{ConfirmOwner, GroupInfo};
use crate::home::Home;
use crate::members::Member;
use crate::views::CONFIRM_PATIENCE;

impl Home {
    /// Repeats this device's report with the member's root key, if that is here and the seal still wants one.
    pub(super) async fn report_by_root(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        report: Action,
    ) -> Result<bool, Error> {
        let (group, author) = pair;
        let Some(seed) = self.keys.load(author.root_key()?)? else {
            return Ok(true);
        };
        let ((), is_wanted) = self.ask_about(group, author, Vec::new(), |_, _| ()).await?;
        let reports = Vec::from_iter((is_wanted == Some(true)).then_some((report, Vec::new())));
        self.tell_as(Some(&Device::root(seed.key())), pair, epoch, reports)
            .await
    }

    /// Makes that report at the member's request, with their phrase if need be.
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
