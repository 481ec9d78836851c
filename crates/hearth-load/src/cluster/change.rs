//! Changing a running cluster with the operator's own commands.

use std::process::Command;

use anyhow::{Result, anyhow};

use super::process::run_to_end;
use super::{Cluster, Node, layout};

impl Cluster {
    /// Runs `hearth cluster` with these words against the node at `place`, and gives its output.
    pub fn operate(&self, place: usize, words: &str) -> Result<String> {
        let home = self.spec.folder.join(&self.nodes[place].process.name);
        let mut command = Command::new(&self.spec.hearth);
        command.arg("cluster").args(words.split(' '));
        command.arg("--config").arg(home.join("config.toml"));
        command.env("HEARTH_ORDERS", self.spec.folder.join("orders"));
        run_to_end(command.current_dir(&self.spec.folder))
    }

    /// Has a new, unpinned node join by the node at `inviter`, starts it, and gives its place.
    pub fn grow(&mut self, inviter: usize, zone: &str) -> Result<usize> {
        let token = self.operate(inviter, "token --authority authority")?;
        let (spec, number) = (&mut self.spec, self.layout.nodes.len() + 1);
        let addresses = self.layout.add_node(spec)?;
        let mut command = Command::new(&spec.hearth);
        command.args(["cluster", "join", "--token", token.trim(), "--node"]);
        command.arg(format!("{addresses},zone={zone}"));
        (command.arg("--dir")).arg(spec.folder.join(format!("node-{number}")));
        if spec.tls {
            command.args(layout::tls_arguments(&spec.folder));
        }
        run_to_end(&mut command)?;
        spec.node_cores.push(Vec::new());
        let no_library = Err(anyhow!(
            "a node that joined has no library that slows syncs"
        ));
        let network = self.network.clone();
        let mut node = Node::new(spec, number - 1, addresses, network, &no_library)?;
        node.process.start()?;
        self.nodes.push(node);
        Ok(self.nodes.len() - 1)
    }
}
