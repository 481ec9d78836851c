//! Relays in front of a `hearth dev`.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use super::{Dev, HEARTH};

/// A running relay. Dropping it ends it.
pub(crate) struct Relay {
    process: Child,
    pub(crate) address: String,
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

impl Dev {
    /// Runs `hearth relay` in the cluster's folder.
    pub(crate) fn relay(&self, args: &[&str]) -> Command {
        let mut command = Command::new(HEARTH);
        command.current_dir(self.dir()).arg("relay").args(args);
        command.env("HEARTH_ORDERS", self.dir().join("orders"));
        command
    }

    pub(crate) fn relay_command(&self, name: &str, upstream: &str, listen: &str) -> Command {
        let mut command = self.relay(&["run", "--credentials", name]);
        command.args(["--upstream", upstream, "--listen", listen]);
        command
    }

    /// Starts a relay with credentials of its own, in the file `name`.
    pub(crate) fn add_relay(&self, name: &str, upstream: &str) -> Relay {
        let mut issue = self.relay(&["credentials", "--authority", "authority", "--out", name]);
        assert!(issue.output().unwrap().status.success());
        self.start_relay(name, upstream)
    }

    /// Starts a relay with the credentials in the file `name`.
    pub(crate) fn start_relay(&self, name: &str, upstream: &str) -> Relay {
        self.start_relay_with(name, self.relay_command(name, upstream, "127.0.0.1:0"))
    }

    /// Starts a relay with this command.
    pub(crate) fn start_relay_with(&self, name: &str, mut start: Command) -> Relay {
        let start = start.stdout(Stdio::piped()).stderr(self.log(name));
        let (mut process, mut ready) = (start.spawn().unwrap(), String::new());
        let mut output = BufReader::new(process.stdout.take().unwrap());
        output.read_line(&mut ready).unwrap();
        let address = ready.trim().replace("ready: relaying on ", "");
        Relay { process, address }
    }
}
