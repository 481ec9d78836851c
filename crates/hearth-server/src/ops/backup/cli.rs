//! The command `hearth cluster follow`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use hearth_client::Address;

use super::folder::Folder;
use super::follow::Follower;
use crate::ops::admin::AdminArgs;

#[derive(Debug, Args)]
pub(crate) struct FollowArgs {
    /// The backup's folder. It is made if it is missing.
    folder: PathBuf,
    /// A node's configuration, which gives its admin address and the token. Repeat it for others.
    #[arg(long, value_name = "FILE", env = "HEARTH_CONFIG")]
    config: Vec<PathBuf>,
    /// Admin addresses, such as https://one.example.org:7702. Any one of them is enough to go on.
    #[arg(long, value_name = "URL,...", env = "HEARTH_ADMIN")]
    #[arg(value_delimiter = ',')]
    admin: Vec<Address>,
    /// A copy of the nodes' credentials/admin.token. It is read again whenever a node fails.
    #[arg(long, value_name = "FILE", env = "HEARTH_ADMIN_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Trusts only this PEM file's certificates, and not the system's.
    #[arg(long, value_name = "FILE", env = "HEARTH_ADMIN_CA")]
    admin_ca: Option<PathBuf>,
}

impl FollowArgs {
    /// Follows until the process is ended, which is safe at any moment.
    pub(crate) fn run(self) -> Result<()> {
        let mut nodes = self.nodes();
        if !self.admin.is_empty() && self.token_file.is_some() && !self.config.is_empty() {
            // The configuration only says which cluster is meant, and any one node can confirm that.
            let confirmed = nodes.iter().map(|node| node.client().map(drop));
            confirmed.reduce(Result::or).transpose()?;
            nodes.iter_mut().for_each(|node| node.config = None);
        }
        nodes.iter().try_for_each(|node| node.client().map(drop))?;
        // systemd copies a unit's credentials there as it starts the unit.
        let copies = std::env::var_os("CREDENTIALS_DIRECTORY");
        let is_a_copy =
            (self.token_file.as_ref().zip(copies)).is_some_and(|(it, at)| it.starts_with(at));
        let follow = || Follower::open(Folder(self.folder.clone()))?.follow(&nodes, is_a_copy);
        follow().with_context(|| format!("cannot keep a backup in {}", self.folder.display()))
    }

    fn nodes(&self) -> Vec<AdminArgs> {
        let node = |config: Option<&PathBuf>, admin: Option<&Address>| AdminArgs {
            config: config.cloned(),
            admin: admin.cloned(),
            token_file: self.token_file.clone(),
            admin_ca: self.admin_ca.clone(),
        };
        match (&self.config[..], &self.admin[..]) {
            ([], []) => vec![node(None, None)],
            (configs, []) => configs.iter().map(|it| node(Some(it), None)).collect(),
            (configs, all) => (all.iter().map(|it| node(configs.first(), Some(it)))).collect(),
        }
    }
}
