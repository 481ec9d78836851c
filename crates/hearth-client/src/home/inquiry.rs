//! Asking the host where a member stands, when a view may have missed a change: it began from a
//! checkpoint, or the member is new to the group or to this server.

use hearth_core::wire::call::{GetMembers, MemberView, Members};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Device, Did, GroupId, Place, PublicKey, Standing};

use super::Seat;
use crate::View;

/// How many of one group's inquiries are out at once.
pub const INQUIRIES_AT_ONCE: usize = 16;

/// A member's question about their own row.
#[derive(Clone, Copy, Debug)]
pub struct Inquiry {
    group: GroupId,
    did: Did,
    /// The device that must not be revoked. Absent once it is known that they are not in with it.
    key: Option<PublicKey>,
    epoch: u32,
}

/// What an inquiry has found.
#[derive(Debug)]
pub enum Finding {
    /// It has another question.
    Incomplete(Inquiry),
    /// The host's confirmed answer.
    Confirmed {
        /// The last entry that it accounts for.
        place: Place,
        /// The member's row, if the group has one.
        row: Option<MemberView>,
        /// Whether they are in the group with this server's device.
        admitted: bool,
    },
    /// The host does not take the member's pass.
    Refused(Problem),
    /// The host could not say.
    Nothing,
}

impl Inquiry {
    /// Begins one, if the host may know something of the member's standing that the view missed.
    pub fn begin(seat: &Seat, view: &View, device: &Device) -> Option<Self> {
        let known = match seat.standing {
            Some(Standing::Active) => seat.is_admitted(view),
            _ => !seat.refused && view.is_unbroken_since(seat.admission.answered),
        };
        Self::anew(view, device).filter(|_| !known)
    }

    /// Begins one whatever the view shows, since a revocation in another group leaves no entry in it.
    pub fn anew(view: &View, device: &Device) -> Option<Self> {
        Some(Self {
            epoch: view.epoch()?,
            group: view.group,
            did: device.author,
            key: Some(device.key.public()),
        })
    }

    /// The call to make, with the member's pass.
    pub fn question(&self) -> GetMembers {
        GetMembers {
            group: self.group,
            did: Some(self.did),
            key: self.key,
            from: 0,
            limit: Some(1),
        }
    }

    /// Takes that call's reply.
    pub fn hear(self, reply: Result<Members, Problem>) -> Finding {
        match reply {
            // A public group shows the row of someone who is not in it, or whose device is revoked.
            Ok(reply) if reply.members.is_empty() && self.key.is_some() => {
                Finding::Incomplete(Self { key: None, ..self })
            }
            Ok(reply) if !reply.stale => {
                let (epoch, seq) = (self.epoch, reply.seq);
                let row = reply.members.into_iter().find(|row| row.did == self.did);
                let active = row
                    .as_ref()
                    .is_some_and(|it| it.standing == Standing::Active);
                Finding::Confirmed {
                    place: Place { epoch, seq },
                    row,
                    admitted: active && self.key.is_some(),
                }
            }
            Err(problem) if problem.error == ProblemCode::Forbidden => Finding::Refused(problem),
            _ => Finding::Nothing,
        }
    }
}
