//! What an operator does to the nodes.

use std::path::PathBuf;

use rustix::process::Signal;

use super::cli::Ran;
use super::{Cli, Dev, agent, eventually, is_ours};

impl Dev {
    pub(crate) fn config(&self, node: &str) -> PathBuf {
        self.process(node).dir.join("config.toml")
    }

    /// Runs `hearth cluster` against a node.
    pub(crate) fn operate(&self, node: &str, args: &[&str]) -> Ran {
        let config = format!("--config={}", self.config(node).display());
        Cli::new(self.dir()).run(&[&["cluster"], args, &[&config]].concat())
    }

    /// The same, for a command that must succeed.
    #[track_caller]
    pub(crate) fn order(&self, node: &str, args: &[&str]) {
        let ran = self.operate(node, args);
        assert_eq!(ran.code, 0, "{ran:?}");
    }

    /// Says that the data folders were moved, as soon as `node` reaches all the others.
    pub(crate) fn say_moved(&self, node: &str) {
        eventually("all hear of the move", || {
            self.operate(node, &["moved"]).code == 0
        });
    }

    /// Removes what a stopped node has left in memory, as a reboot of its machine would.
    pub(crate) fn empty_memory(&self, node: &str) {
        let credentials = self.process(node).dir.join("credentials").canonicalize();
        let folder = format!("/dev/shm/hearth-{}", rustix::process::geteuid().as_raw());
        for link in std::fs::read_dir(folder).into_iter().flatten().flatten() {
            if link.path().read_link().ok().as_ref() == Some(credentials.as_ref().unwrap()) {
                std::fs::remove_file(link.path().with_extension("")).ok();
            }
        }
    }

    /// What a node's admin port answers, if that is a success.
    pub(crate) fn look(&self, node: &str, path: &str) -> Option<String> {
        let url = format!("http://{}{path}", self.process(node).admin.as_ref()?);
        let reply = agent().get(url).call().ok()?;
        reply.into_body().read_to_string().ok()
    }

    /// SIGTERM to a node that `hearth dev` started, and waits until it has gone.
    pub(crate) fn stop(&mut self, node: &str) {
        let pid = self.pid(node);
        self.signal(node, Signal::TERM);
        eventually("it stops", || !is_ours(pid));
        self.running.remove(node);
    }

    #[track_caller]
    pub(crate) fn until_ready(&self, node: &str) {
        eventually("the node is ready", || self.look(node, "/ready").is_some());
    }
}
