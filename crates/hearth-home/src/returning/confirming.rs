//! The report by an owner's root key. A seal waits for it, since any device may be a stolen one.

use hearth_core::{Action, Device};

use super::Pair;
use crate::Error;
use crate::home::Home;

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
}
