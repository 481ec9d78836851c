//! Building a rejected change on its object as that is now, and finding whose changes it would replace.

use hearth_core::page::Core;
use hearth_core::{Action, Profile, RoleSpec};

use crate::Error;

/// What an edit that sets a whole object found there. The difference is what its author changed.
pub(super) enum Base {
    None,
    Profile(Profile),
    Role(RoleSpec),
}

/// Builds an action on the present version of its object. Returns the parts where it replaces a
/// change that came after its `base`.
pub(super) fn rebase(
    action: &mut Action,
    base: Base,
    core: &Core,
) -> Result<Vec<&'static str>, Error> {
    let gone = || Error::NotFound("the group does not have what this changes".into());
    let mut merge = Merge::default();
    match (action, base) {
        (
            Action::SetProfile {
                replaces,
                profile,
                shuts,
                ..
            },
            Base::Profile(base),
        ) => {
            let now = &core.profile;
            *replaces = core.profile_version.ok_or_else(gone)?.id;
            merge.part("Name", &mut profile.name, &base.name, &now.name);
            merge.part("About", &mut profile.about, &base.about, &now.about);
            merge.part("Public", &mut profile.public, &base.public, &now.public);
            merge.part("Open", &mut profile.open, &base.open, &now.open);
            *shuts &= !profile.public;
        }
        (
            Action::ChangeRole {
                role,
                replaces,
                spec,
            },
            Base::Role(base),
        ) => {
            let (_, now) = core.role(role).ok_or_else(gone)?;
            *replaces = now.version.id;
            merge.part("Name", &mut spec.name, &base.name, &now.spec.name);
            merge.part("Rank", &mut spec.rank, &base.rank, &now.spec.rank);
            let holds = |it: &_| {
                let [mine, base, now] =
                    [&*spec, &base, &now.spec].map(|of| of.permissions.contains(it));
                if mine == base { now } else { mine }
            };
            spec.permissions = hearth_core::Permission::ALL
                .into_iter()
                .filter(holds)
                .collect();
        }
        (
            Action::RenameChannel {
                channel,
                replaces,
                name,
            },
            _,
        ) => {
            let (_, now) = core.channel(channel).ok_or_else(gone)?;
            if std::mem::replace(replaces, now.version.id) != now.version.id && *name != now.name {
                merge.0.push("Name");
            }
        }
        (
            &mut Action::SetDoor {
                approval,
                joins_per_minute,
                saw,
            },
            _,
        ) => {
            let now = core.entrance();
            merge.given(
                "Needs approval",
                approval,
                saw.map(|it| it.approval),
                now.approval,
            );
            let seen = saw.map(|it| it.joins_per_minute);
            merge.given(
                "Joins a minute",
                joins_per_minute,
                seen,
                now.joins_per_minute,
            );
        }
        (
            &mut Action::LimitChannel {
                channel,
                read_only,
                slow,
                saw,
            },
            _,
        ) => {
            let now = core.channel(&channel).ok_or_else(gone)?.1.limits();
            merge.given(
                "Read-only",
                read_only,
                saw.map(|it| it.read_only),
                now.read_only,
            );
            merge.given("Slow mode", slow, saw.map(|it| it.slow), now.slow);
        }
        _ => return Err(gone()),
    }
    Ok(merge.0)
}

/// The parts that both sides of a merge have changed.
#[derive(Default)]
struct Merge(Vec<&'static str>);

impl Merge {
    /// A part that an edit may leave out. One that does not say what it has seen is taken to have seen no limit.
    fn given<T: Default + PartialEq>(
        &mut self,
        name: &'static str,
        mine: Option<T>,
        seen: Option<T>,
        now: T,
    ) {
        if mine.is_some_and(|it| it != now) && seen.unwrap_or_default() != now {
            self.0.push(name);
        }
    }

    fn part<T: Clone + PartialEq>(&mut self, name: &'static str, mine: &mut T, base: &T, now: &T) {
        if mine == base {
            *mine = now.clone();
        } else if now != base && now != mine {
            self.0.push(name);
        }
    }
}
