//! A running `hearth host` at `localhost`.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Cli, Dev, HEARTH, Ran, Visitor, eventually, trusting};

pub(super) const GROUP: &str = "Choir";

pub(super) struct Community {
    pub(super) dev: Dev,
    pub(super) port: u16,
    /// The node's three addresses.
    pub(super) node: [SocketAddr; 3],
    /// The options that say where the certificate comes from.
    pub(super) certificate: Vec<String>,
    /// What browsers trust (PEM).
    pub(super) trusted: String,
    /// The path that it is started by.
    pub(super) program: PathBuf,
}

impl Community {
    /// One that has yet to start, with a certificate of its own.
    pub(super) fn new() -> Self {
        let mut dev = Dev::empty();
        let (port, node) = (
            dev.reserve_port().port(),
            [(); 3].map(|()| dev.reserve_port()),
        );
        let mut community = Self {
            dev,
            port,
            node,
            certificate: Vec::new(),
            trusted: String::new(),
            program: HEARTH.into(),
        };
        community.make_certificate();
        community.certificate = community.tls_options();
        community
    }

    pub(super) fn make_certificate(&mut self) {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        self.trusted = made.cert.pem();
        fs::write(self.path("chain.pem"), &self.trusted).unwrap();
        fs::write(self.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    }

    pub(super) fn tls_options(&self) -> Vec<String> {
        vec![
            format!("--tls-certificate={}", self.path("chain.pem").display()),
            format!("--tls-key={}", self.path("key.pem").display()),
        ]
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.dev.dir().join(name)
    }

    pub(super) fn origin(&self) -> String {
        format!("https://localhost:{}", self.port)
    }

    pub(super) fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        let node = self.node.map(|it| it.to_string()).join(",");
        command.args(["host", &self.origin(), "--name", GROUP, "--node", &node]);
        command.arg("--dir").arg(self.path("community"));
        command.args(&self.certificate);
        command.env("XDG_STATE_HOME", self.path("state"));
        command
    }

    /// Starts it, with an empty log.
    pub(super) fn launch(&mut self) {
        fs::remove_file(self.path("logs/host.log")).ok();
        let mut command = self.command();
        self.dev.keep_running("host", &mut command);
    }

    /// Starts it, and waits until it is ready.
    pub(super) fn start(&mut self) {
        self.launch();
        self.until_said("web` prints a new link");
    }

    pub(super) fn stop(&mut self) {
        assert!(self.dev.terminate("host").success());
    }

    /// All that this run has printed and logged.
    pub(super) fn said(&self) -> String {
        fs::read_to_string(self.path("logs/host.log")).unwrap()
    }

    #[track_caller]
    pub(super) fn until_said(&self, words: &str) {
        eventually(words, || self.said().contains(words));
    }

    /// The link that this run has printed, whose path begins so.
    pub(super) fn link(&self, path: &str) -> Option<String> {
        let (said, start) = (self.said(), self.origin() + path);
        let link = said.split_whitespace().find(|it| it.starts_with(&start));
        link.map(Into::into)
    }

    pub(super) fn owner(&self) -> Cli {
        Cli::new(&self.path("community/home"))
    }

    pub(super) fn visitor(&self) -> Visitor {
        Visitor::new(&trusting(&self.trusted), &self.origin())
    }

    /// Someone who has signed up with the printed invite.
    pub(super) fn newcomer(&self, name: &str) -> Visitor {
        let mut visitor = self.visitor();
        visitor.sign_up(&self.link("/join").unwrap(), name).unwrap();
        visitor
    }

    /// The status of a request through the HTTPS port, if its certificate is trusted.
    pub(super) fn status_of(&self, path: &str) -> Option<u16> {
        let reply = trusting(&self.trusted).get(self.origin() + path).call();
        reply.ok().map(|it| it.status().as_u16())
    }

    /// Runs `hearth cluster` against its node.
    pub(super) fn operate(&self, args: &[&str]) -> Ran {
        let config = self.path("community/node-1/config.toml");
        let config = format!("--config={}", config.display());
        Cli::new(self.dev.dir()).run(&[&["cluster"], args, &[&config]].concat())
    }

    /// What its node's admin port answers.
    pub(super) fn look(&self, path: &str) -> Option<Value> {
        let url = format!("http://{}{path}", self.node[2]);
        let reply = crate::harness::agent().get(url).call().ok()?;
        serde_json::from_reader(reply.into_body().into_reader()).ok()
    }
}

impl Drop for Community {
    /// The children of a host that is killed stop by themselves, and would write into the folder meanwhile.
    fn drop(&mut self) {
        if self.dev.is_running("host") {
            self.dev.terminate("host");
        }
    }
}
