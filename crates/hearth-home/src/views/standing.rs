//! Making the [`Inquiry`](hearth_client::home::Inquiry) into where a member stands.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hearth_client::home::{Finding, INQUIRIES_AT_ONCE};
use hearth_core::{Device, GroupId};

use crate::home::Home;

impl Home {
    /// Asks for those who await admission to a group, so that they can read offline.
    pub(crate) async fn check_standings(self: Arc<Self>, group: GroupId) {
        let next = || self.link.lock().next_inquiries(group);
        while let Some(waiting) = next() {
            let check = |device| self.check_standing(device, group);
            stream::iter(&waiting)
                .for_each_concurrent(INQUIRIES_AT_ONCE, check)
                .await;
        }
    }

    /// Asks for one member, if their standing is in doubt.
    pub(super) async fn check_standing(&self, device: &Device, group: GroupId) {
        let did = device.author;
        let Some(inquiry) = self.link.lock().inquiry(group, device) else {
            return;
        };
        let mut finding = Finding::Incomplete(inquiry);
        while let Finding::Incomplete(inquiry) = finding {
            finding = inquiry.hear(self.call(device, inquiry.question()).await);
        }
        let mut link = self.link.lock();
        match finding {
            Finding::Confirmed {
                place,
                row,
                admitted,
            } => link.hear_standing(group, did, place, row.as_ref(), admitted),
            Finding::Refused(problem) => link.hear_refusal(group, did, &problem),
            Finding::Incomplete(_) | Finding::Nothing => return,
        }
        self.unsaved.notify_one();
        self.changed.notify_waiters();
    }
}
