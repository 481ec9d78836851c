//! What a member must agree to before an edit is made. A question follows from the edit, and not
//! from the button, so it is the same the first time and when the edit is sent again.

use std::collections::HashMap;

use hearth_core::page::Core;
use hearth_core::{Action, Did, GroupId, Profile};

use super::gather::Group;
use crate::Error;
use crate::api::{Change, Intended, Questions, Weigh};
use crate::home::Home;
use crate::members::Member;
use crate::views::{CONFIRM_PATIENCE, Visit};

/// Requests that are weighed together.
const REQUESTS: usize = 8;

impl Home {
    pub(crate) async fn weigh(&self, member: &Member, request: Weigh) -> Result<Questions, Error> {
        hearth_core::Invalid::within("the number of requests", request.requests.len(), REQUESTS)?;
        let (mut questions, mut changes) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for intended in request.requests {
            let (group, access) = match intended {
                Intended::Write(ref write) if let Change::Found { profile } = &write.change => {
                    questions.extend(Access::question_on_founding(profile));
                    continue;
                }
                Intended::Write(write) => {
                    let group = write.group.unwrap_or_default();
                    (
                        self.group_named(member, &group).await?,
                        Access::set_by(&write.change),
                    )
                }
                Intended::Resend(resend) => {
                    let again = self.again(member, resend).await?;
                    questions.extend(again.overwrites.iter().map(|part| {
                        format!("“{part}” was changed elsewhere after you wrote this. Replace that with yours?")
                    }));
                    questions.extend(self.question(member, again.group, again.action()).await?);
                    (again.group, Access::set_in(again.action()))
                }
            };
            if access != Access::default() {
                changes.entry(group).or_default().push(access);
            }
        }
        for (group, changes) in changes {
            let core = self.current_outlook(member, group, CONFIRM_PATIENCE);
            questions.extend(Access::question_on_all(&changes, &core.await?));
        }
        Ok(Questions { questions })
    }

    async fn question(
        &self,
        member: &Member,
        group: GroupId,
        action: &Action,
    ) -> Result<Option<String>, Error> {
        let mut names = Default::default();
        if let Action::HandOver { member: did }
        | Action::Remove { member: did }
        | Action::Ban { member: did, .. }
        | Action::BanAndHide { member: did } = action
        {
            let confirmed = false;
            names = self
                .names(
                    Visit {
                        member,
                        group,
                        confirmed,
                    },
                    &[*did],
                )
                .await;
        }
        let core = self.outlook(member, group).await?.unwrap_or_default();
        let name = |did: &Did| {
            names
                .get(did)
                .cloned()
                .unwrap_or_else(|| Group::tag(did).into())
        };
        Ok(on(action, &core, name))
    }
}

/// The question before an action that is hard to undo.
pub(super) fn on(action: &Action, core: &Core, name: impl Fn(&Did) -> String) -> Option<String> {
    let fate = |did, fate| format!("{} {fate}", Group::with_tag(name(did), did));
    Some(match action {
        Action::Remove { member } => fate(member, "will be out of the group, but may join again."),
        Action::Ban { member, on: true } => {
            fate(member, "will be out of the group, and cannot join again.")
        }
        Action::BanAndHide { member } => fate(
            member,
            "will be banned, and all their posts and reactions hidden until the ban is lifted.",
        ),
        Action::HandOver { member } => fate(
            member,
            "will own the group, which ends their timeout if they have one. Only they can hand it back. Your invites end, unless a role lets you invite.",
        ),
        Action::Leave {} => format!(
            "Leave “{}”? Your posts stay until you retract them.",
            core.profile.name
        ),
        Action::CloseChannel { channel } => format!(
            "Close #{} for good? Its posts can still be read.",
            core.channel(channel).map_or("", |(_, it)| &it.name)
        ),
        Action::ClearReaction { emoji, .. } => {
            format!("Clear the reaction {emoji} from this post, whoever gave it?")
        }
        Action::Retract { .. } => RETRACT.into(),
        _ => return None,
    })
}

pub(super) const RETRACT: &str = "Retract this post? Every version of it is erased for good.";

/// Changes to the three settings that together decide who can read a group.
#[derive(Clone, Copy, Default, PartialEq)]
struct Access {
    public: Option<bool>,
    open: Option<bool>,
    approval: Option<bool>,
}

impl Access {
    fn set_by(change: &Change) -> Self {
        match *change {
            Change::SetProfile { public, open, .. } => Self {
                public,
                open,
                approval: None,
            },
            Change::SetDoor { approval, .. } => Self {
                approval,
                ..Self::default()
            },
            _ => Self::default(),
        }
    }

    fn set_in(action: &Action) -> Self {
        match action {
            Action::SetProfile { profile, .. } => Self {
                public: Some(profile.public),
                open: Some(profile.open),
                approval: None,
            },
            &Action::SetDoor { approval, .. } => Self {
                approval,
                ..Self::default()
            },
            _ => Self::default(),
        }
    }

    fn over(self, earlier: Self) -> Self {
        Self {
            public: self.public.or(earlier.public),
            open: self.open.or(earlier.open),
            approval: self.approval.or(earlier.approval),
        }
    }

    /// A new group has no past to disclose, so it is weighed as one that is only now opened.
    fn question_on_founding(profile: &Profile) -> Option<String> {
        let (mut core, open) = (Core::default(), Some(profile.open));
        core.profile = Profile {
            open: false,
            ..profile.clone()
        };
        Self {
            open,
            ..Self::default()
        }
        .question(&core)
    }

    /// Each change is an edit of its own, so one may be saved while another is not.
    fn question_on_all(changes: &[Self], core: &Core) -> Option<String> {
        let together = (changes.iter()).fold(Self::default(), |earlier, it| it.over(earlier));
        together.question(core).or_else(|| {
            let alone = changes.iter().find_map(|it| it.question(core))?;
            Some(format!(
                "One of these changes may be saved without the other. {alone}"
            ))
        })
    }

    /// It asks whenever strangers could read afterwards in a way that they do not now.
    fn question(self, core: &Core) -> Option<String> {
        let (name, was) = (&core.profile.name, &core.profile);
        let (public, open) = (
            self.public.unwrap_or(was.public),
            self.open.unwrap_or(was.open),
        );
        let approval = self.approval.unwrap_or(core.door.approval);
        let anyone = "anyone who has its id will be able to join, and to read all that was ever posted in it";
        Some(match (public, open, approval) {
            (true, ..) if !was.public => format!(
                "Make “{name}” public? Anyone will be able to find it, and to read all that was ever posted in it."
            ),
            (true, ..) | (_, false, _) => return None,
            (.., false) if !was.open || core.door.approval => {
                format!("Open “{name}”? With no invite or approval, {anyone}.")
            }
            (.., false) if was.public => {
                format!("Leave “{name}” open? Though it is private, {anyone}.")
            }
            (.., true) if !was.open => {
                format!("Open “{name}”? Whenever approval is turned off, {anyone}.")
            }
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_safe_only_with_another_is_asked_about() {
        let mut core = Core::default();
        (core.profile.open, core.door.approval) = (true, true);
        let (none, off) = (Access::default(), Some(false));
        let changes = [
            Access { open: off, ..none },
            Access {
                approval: off,
                ..none
            },
        ];
        assert!(Access::question_on_all(&changes, &core).is_some());
        assert!(Access::question_on_all(&changes[..1], &core).is_none());
    }

    #[test]
    fn every_way_to_let_strangers_read_is_asked_about() {
        let states = || (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0));
        let walks_in = |[public, open, approval]: [bool; 3]| !public && open && !approval;
        for (old, new) in states().flat_map(|old| states().map(move |new| (old, new))) {
            let mut core = Core::default();
            [core.profile.public, core.profile.open, core.door.approval] = old;
            let [public, open, approval] = new.map(Some);
            let asks = Access {
                public,
                open,
                approval,
            }
            .question(&core)
            .is_some();
            if new[0] && !old[0] || walks_in(new) && !walks_in(old) {
                assert!(asks, "{old:?} to {new:?}");
            } else if old == new || !(new[0] || new[1]) {
                assert!(!asks, "{old:?} to {new:?}");
            }
        }
    }
}
