//! Letting newcomers sign up on this personal server.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Subcommand;
use hearth_home::api::{LimitSignUps, ListSignUps, RemoveSignUp, SetSignUps};

use super::Session;
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Let this group's invites make members here. Its new invite links then open in any browser
    Open {
        /// The group's id or name
        group: String,
        /// How many people may sign up in all [default: as it is while sign-ups are open, or 100]
        #[arg(long)]
        people: Option<u32>,
        /// The room that each of them has [default: as it was, or 200]
        #[arg(long, value_name = "MIB")]
        disk: Option<u32>,
    },
    /// Take no more sign-ups for this group. Those who have signed up stay
    Close {
        /// The group's id or name
        group: String,
    },
    /// Shut out someone who signed up, and free their place. Their records are erased when the server next starts
    Remove {
        /// Their name in `hearth account list`, or their DID
        name: String,
        /// Agree that their records are erased for good, though this may be the only copy
        #[arg(long)]
        erase_records: bool,
    },
    /// Set how many may sign up in any hour, in all groups together. It is 300 at first
    Limit { hourly: u32 },
    /// List the groups, and how many have signed up for each
    List,
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let set = |group, people, mib: Option<u32>| {
            let disk_bytes = mib.map(|mib| u64::from(mib) << 20);
            session.home.call(&SetSignUps {
                group,
                people,
                disk_bytes,
            })
        };
        let all = match self {
            Self::Open {
                group,
                people,
                disk,
            } => set(group, people, disk),
            Self::Close { group } => set(group, Some(0), None),
            Self::Remove {
                name,
                erase_records,
            } => {
                ensure!(
                    erase_records,
                    "this erases what may be the only copy of {name}'s records; let them export first, and then give --erase-records"
                );
                session.home.call(&RemoveSignUp { member: name })
            }
            Self::Limit { hourly } => session.home.call(&LimitSignUps { hourly }),
            Self::List => session.home.call(&ListSignUps {}),
        };
        session.show(&all?, |all| {
            all.groups.iter().try_for_each(|it| {
                output::line(format!(
                    "{}  signed up: {}, places left: {}, {} MiB each{}",
                    it.group,
                    it.signed_up,
                    it.people.saturating_sub(it.signed_up),
                    it.disk_bytes >> 20,
                    match it.suspended {
                        true => "; suspended, since no member here can read the group",
                        false => "",
                    }
                ))
            })?;
            output::line(format!("-- at most {} sign-ups an hour", all.hourly))
        })
    }
}
