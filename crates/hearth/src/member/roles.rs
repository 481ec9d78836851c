//! Roles.

use std::process::ExitCode;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use hearth_core::{Did, Permission, RoleSpec};
use hearth_home::api::{Change, ShowGroup};

use super::Session;
use crate::output;

/// A role and a member.
#[derive(Args)]
pub(crate) struct Holder {
    group: String,
    role: String,
    member: Did,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Define a role
    Create {
        group: String,
        name: String,
        /// Holders act only on members and roles of a lower rank
        #[arg(long, default_value_t = 1)]
        rank: u16,
        /// What holders may do, with commas between
        #[arg(long, value_delimiter = ',', value_parser = permission())]
        permissions: Vec<Permission>,
    },
    /// Change a role
    #[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
    Change {
        group: String,
        role: String,
        #[arg(long, group = "changes")]
        name: Option<String>,
        #[arg(long, group = "changes")]
        rank: Option<u16>,
        /// All that holders may do from now on, with commas between
        #[arg(long, group = "changes", num_args = 0..=1, value_delimiter = ',', value_parser = permission())]
        permissions: Option<Vec<Permission>>,
    },
    /// List the roles
    List { group: String },
    /// Give a member a role
    Give(Holder),
    /// Take a role from a member
    Take(Holder),
}

fn permission() -> impl TypedValueParser<Value = Permission> {
    PossibleValuesParser::new(Permission::ALL.iter().map(output::word))
        .try_map(|name| serde_json::from_value(name.into()))
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let assign =
            |Holder {
                 group,
                 role,
                 member,
             },
             on| { session.write(group, Change::AssignRole { role, member, on }) };
        match self {
            Self::Create {
                group,
                name,
                rank,
                permissions,
            } => {
                let spec = RoleSpec {
                    name,
                    rank,
                    permissions,
                };
                session.write(group, Change::CreateRole { spec })
            }
            Self::Change {
                group,
                role,
                name,
                rank,
                permissions,
            } => session.write(
                group,
                Change::ChangeRole {
                    role,
                    name,
                    rank,
                    permissions,
                    replaces: None,
                },
            ),
            Self::List { group } => {
                let info = session.home.call(&ShowGroup { group })?;
                session.show_rows(info.as_of, "roles", &info.roles, |role| {
                    let RoleSpec {
                        name,
                        rank,
                        permissions,
                    } = &role.spec;
                    let permissions: Vec<_> = permissions.iter().map(output::word).collect();
                    format!("rank {rank:<5}  [{}]  {name}", permissions.join(","))
                })
            }
            Self::Give(holder) => assign(holder, true),
            Self::Take(holder) => assign(holder, false),
        }
    }
}
