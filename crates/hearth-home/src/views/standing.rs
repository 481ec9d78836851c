//! Asking the host where a member stands, when a view may have missed a change: it began from a
//! checkpoint, or the member is new to the group or to this server.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Device, Did, GroupId, Place, Standing};

use crate::home::Home;

const CALLS_AT_ONCE: usize = 16;

impl Home {
    /// Asks for those who await admission to a group, or `only` for one, so that they can read offline.
    pub(crate) async fn check_standings(self: Arc<Self>, group: GroupId, only: Option<Did>) {
        let mut waiting = self.link.lock().awaiting_admission(group);
        waiting.retain(|device| only.is_none_or(|only| only == device.author));
        let check = |device| self.check_standing(device, group);
        stream::iter(&waiting)
            .for_each_concurrent(CALLS_AT_ONCE, check)
            .await;
    }

    /// Asks for one member, if their standing is in doubt.
    pub(super) async fn check_standing(&self, device: &Device, group: GroupId) {
        let did = device.author;
        let Some(epoch) = self.link.lock().standing_in_doubt(group, &did) else {
            return;
        };
        let own_row = |key| {
            let request = GetMembers {
                group,
                did: Some(did),
                key,
                from: 0,
                limit: Some(1),
            };
            self.call(device, request)
        };
        let mut reply = own_row(Some(device.key.public())).await;
        // A public group shows the row of someone who is not in it, or whose device is revoked.
        let is_outside = reply.as_ref().is_ok_and(|it| it.members.is_empty());
        if is_outside {
            reply = own_row(None).await;
        }
        let mut link = self.link.lock();
        match reply {
            Ok(reply) if !reply.stale => {
                let row = reply.members.iter().find(|row| row.did == did);
                let admitted = !is_outside && row.is_some_and(|it| it.standing == Standing::Active);
                let seq = reply.seq;
                link.hear_standing(group, did, Place { epoch, seq }, row, admitted);
            }
            Err(problem) if problem.error == ProblemCode::Forbidden => {
                link.hear_refusal(group, did, &problem)
            }
            _ => return,
        }
        self.unsaved.notify_one();
        self.changed.notify_waiters();
    }
}
