//! What a personal server asks of its host while nobody is looking.
//!
//! `hearth home` and the load tool's simulated servers both run this, so a host gets the same
//! traffic from either. It has no disk, socket or clock. A server does six things:
//!
//! - It [holds](Client::hold) every member's records, and [names](Client::set_epoch) the host's epoch.
//! - It keeps one [`Subscription`] for each group of its members, and a [`Seat`] for each of them in it.
//!   The group is [rationed](crate::Unattended), so one poll covers them all, and a busy one is set aside.
//! - It makes an [`Inquiry`] for a member of a private group whom the view cannot vouch for.
//! - It makes a [`Sweep`] for a member whose retractions the view may have skipped.
//! - It makes a [`Lookup`] for a post that an edit names, if the view does not hold it.
//! - It asks whether the host has its saved texts safely, by [`Client::owe`] or from a list on its disk.
//!
//! [`Duties`] says which of these each of the client's events calls for. Resuming needs no more:
//! the client subscribes again from where each view stopped, and a jump is an event like any other.

mod inquiry;
mod lookup;
mod seat;
mod subscription;
mod sweep;

use hearth_core::{Did, Effect, GroupId, Standing};

pub use self::inquiry::{Finding, INQUIRIES_AT_ONCE, Inquiry};
pub use self::lookup::Lookup;
pub use self::seat::{Admission, Seat, standing_after};
pub use self::subscription::{Room, Subscription};
pub use self::sweep::{SWEEP_PAUSE, SWEEPS_AT_ONCE, Sweep, Swept, next_sweep_pause};
pub use crate::follow::{BUDGET_BYTES_S, ENTRY_BYTES, WITNESSES};
use crate::{Applied, Client, Event};

/// The longest that a server waits before it asks whether a saved text is safe. By then the host has
/// synced it anyway, and one call covers a burst of posts.
pub const LINGER_MS: u64 = 10_000;
/// However often the host says that its [word](crate::Client::awaits_word) is still to come, a call is
/// put off by no more than this.
pub const LONGEST_PATIENCE_MS: u64 = 45_000;
/// The most texts that it asks about in one call.
pub const TEXTS_AT_ONCE: usize = 256;

/// What one event calls for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Duties {
    /// The host's epoch, if the event shows it. Deal with it first, and then [name](Client::set_epoch) it.
    pub epoch: Option<u32>,
    /// The group whose view may have skipped entries, so that its members' records need a [`Sweep`].
    pub doubt: Option<GroupId>,
    /// The group that should go on [warming](Subscription::warm).
    pub warm: Option<GroupId>,
    /// The group in which one member, or else all, need an [`Inquiry`] if they await admission.
    pub inquire: Option<(GroupId, Option<Did>)>,
}

impl Duties {
    /// The duties that follow an event, for a server whose members `lives_here` knows.
    pub fn of(client: &Client, event: &Event, lives_here: impl Fn(&Did) -> bool) -> Self {
        let mut duties = Self::default();
        match *event {
            Event::Connected { .. } => duties.epoch = client.epoch(),
            Event::Answers { group, author, .. } if lives_here(&author) => {
                duties.inquire = Some((group, Some(author)));
            }
            Event::Advanced {
                group, ref entries, ..
            } => {
                let core = client.view(group).and_then(|it| it.core());
                let is_sealed = core.is_some_and(|it| it.seal.is_some());
                let moves_door = |Applied { entry, .. }: &Applied| match entry.effect {
                    Effect::Standing { did, to, .. } => to == Standing::Active && lives_here(&did),
                    Effect::Found { .. } | Effect::Profile { .. } => true,
                    _ => is_sealed && entry.may_raise_doubt() || entry.lists_as_private(),
                };
                duties.warm = Some(group);
                duties.inquire = entries.iter().any(moves_door).then_some((group, None));
            }
            Event::Summary {
                group, ref hints, ..
            } if hints.has_gap => duties.doubt = Some(group),
            Event::SetAside { group } | Event::Loaded { group } | Event::Bodies { group, .. } => {
                duties.warm = Some(group)
            }
            Event::Reset { group, .. } | Event::Fresh { group, .. } => {
                if let Some(view) = client.view(group) {
                    duties = Self {
                        epoch: view.epoch(),
                        doubt: Some(group),
                        warm: matches!(event, Event::Reset { .. }).then_some(group),
                        inquire: Some((group, None)),
                    };
                }
            }
            _ => {}
        }
        duties
    }
}
