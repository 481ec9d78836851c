//! `hearth cluster upgrade`, which restarts all nodes together with the programs that are installed beside them.
//!
//! Each node first runs its own command line with `--check-upgrade`. Only if all answer with one release are they
//! told to restart. Each passes that on before it goes, so the loss of one link or node leaves no other behind.
//! A node then executes its command line in place of itself, so its supervisor sees no exit. That loses no more
//! than a crash does, which is nothing that was saved.
//!
//! The operator's program, the running one and the installed one may be of three releases. So that flag, its
//! output and the JSON here may gain fields, and must never lose one.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::Json;
use axum::extract::State;
use clap::Args;
use futures_util::future::join_all;
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::node::{Node, Request};
use crate::ops::admin::{Admin, AdminArgs, AdminClient};
use crate::ops::list;
use crate::{Config, api};

/// A variable that tells a node to exit with [`UPGRADE_CODE`] when it is to restart. Its parent then becomes the
/// installed program, so that all which that runs is of one release. It holds the parent's arguments, as JSON.
pub const PARENT_UPGRADES: &str = "HEARTH_PARENT_UPGRADES";
/// A variable that tells the installed program only to check that it could run as that parent.
pub const PARENT_CHECKS: &str = "HEARTH_PARENT_CHECKS";
/// The exit code of such a node.
pub const UPGRADE_CODE: i32 = 75;
/// How long the installed program gets to check itself.
const CHECK_WAIT: Duration = Duration::from_secs(30);
/// How long a node gets to answer, beside that.
const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// How long a node tries to pass the restart on.
const PASS_ON_WAIT: Duration = Duration::from_secs(1);
/// How long it then goes on, so that its answers leave.
const LAST_ANSWERS_WAIT: Duration = Duration::from_millis(50);
/// How long the command waits for the nodes to be back.
const RETURN_WAIT: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(100);

/// What a program is. New rules or links always come with a new format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Release {
    version: String,
    format: u32,
}

impl Release {
    fn own() -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            format: crate::format::FORMAT,
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (format {})", self.version, self.format)
    }
}

/// What `--check-upgrade` prints.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checked {
    #[serde(flatten)]
    release: Release,
    /// Where the node would listen. Releases up to 0.3.0 do not say.
    #[serde(default)]
    listens: Vec<SocketAddr>,
}

impl Checked {
    pub(crate) fn of(config: &Config) -> Self {
        Self {
            release: Release::own(),
            listens: vec![config.listen, config.peer_listen, config.admin_listen],
        }
    }
}

/// The command line of a node that has a process to itself.
pub(crate) struct Program {
    /// As it was given, so that a link is followed anew.
    path: OsString,
    args: Vec<OsString>,
    /// The ports that it holds until it restarts.
    ports: Vec<u16>,
    /// Told when the node is to restart.
    pub(crate) restart: Notify,
}

impl Program {
    pub(crate) fn own(config: &Config) -> Self {
        let mut args = std::env::args_os();
        Self {
            path: args.next().unwrap_or_default(),
            args: args.collect(),
            ports: Vec::from_iter(Checked::of(config).listens.iter().map(SocketAddr::port)),
            restart: Notify::new(),
        }
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.path);
        command.args(&self.args);
        command
    }

    /// What one of the installed program's checks prints, if it passes.
    async fn passed(&self, command: Command) -> Result<Output> {
        let (mut command, path) = (tokio::process::Command::from(command), self.path.display());
        // A node under `hearth host` stops once its input closes, and so would this.
        command.stdin(Stdio::inherit()).kill_on_drop(true);
        let output = (timeout(CHECK_WAIT, command.output()).await)
            .map_err(|_| anyhow!("{path} did not finish its check"))?
            .with_context(|| format!("cannot run {path}"))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "{path} failed its check ({}): {}",
            output.status,
            said.trim()
        );
        Ok(output)
    }

    /// The release that is installed, if that could run this node, and any parent that restarts with it.
    async fn check(&self) -> Result<Release> {
        let (mut command, path) = (self.command(), self.path.display());
        command.arg("--check-upgrade");
        let output = self.passed(command).await?;
        let Checked { release, listens } = serde_json::from_slice(&output.stdout)
            .with_context(|| format!("{path} does not say which release it is"))?;
        ensure!(
            release.format >= crate::format::FORMAT,
            "{path} is {release}, which cannot read this node's data"
        );
        if let Ok(args) = std::env::var(PARENT_UPGRADES) {
            let mut parent = Command::new(&self.path);
            parent.args(serde_json::from_str::<Vec<OsString>>(&args)?);
            parent.env(PARENT_CHECKS, "1");
            self.passed(parent).await?;
        }
        for mut address in listens {
            if self.ports.contains(&address.port()) {
                address.set_port(0);
            }
            api::bind(address)?;
        }
        Ok(release)
    }

    /// Becomes the installed program, or has its parent do so. It returns only if that cannot be run.
    pub(crate) fn execute(&self) -> anyhow::Error {
        if std::env::var_os(PARENT_UPGRADES).is_some() {
            std::process::exit(UPGRADE_CODE);
        }
        let error = anyhow::Error::from(self.command().exec());
        error.context(format!("cannot restart as {}", self.path.display()))
    }
}

/// Asks how a node stands.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey {
    /// Whether it is to check the installed program.
    checks: bool,
}

impl Request for Survey {
    const NAME: &str = "survey programs";
    type Reply = Standing;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The random name of this start of the node.
    start: u32,
    running: Release,
    is_ready: bool,
    /// The installed release, or what is wrong with it, if it was checked.
    installed: Option<Result<Release, String>>,
}

/// Every node, with its answer if it gave one.
type Standings = Vec<(NodeId, Option<Standing>)>;

/// Restarts these starts, and no later ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct Restart(Vec<(NodeId, u32)>);

impl Request for Restart {
    const NAME: &str = "restart";
    type Reply = ();
}

/// Has this node take part in upgrades. Without a `program` it refuses them.
pub(crate) fn listen(node: &Arc<Node>, program: Option<Arc<Program>>) {
    let (start, is_restarting) = (rand::random(), AtomicBool::new(false));
    let (this, own) = (node.clone(), program.clone());
    node.peers().on_request(move |_, Survey { checks }| {
        let (node, program) = (this.clone(), own.clone());
        async move {
            let installed = match program {
                _ if !checks => None,
                Some(program) => Some(program.check().await.map_err(|it| format!("{it:#}"))),
                None => Some(Err("it runs inside another program".into())),
            };
            Standing {
                start,
                running: Release::own(),
                is_ready: node.status().await.ready,
                installed,
            }
        }
    });
    let this = node.clone();
    node.peers().on_request(move |_, request: Restart| {
        let is_due = request.0.contains(&(this.id(), start)) && !is_restarting.swap(true, Relaxed);
        let (node, program) = (this.clone(), program.clone().filter(|_| is_due));
        async move {
            if let Some(program) = program {
                tokio::spawn(restart(node, program, request));
            }
        }
    });
}

async fn restart(node: Arc<Node>, program: Arc<Program>, request: Restart) {
    tracing::info!("restarting with the installed program, as the operator asks");
    let told = request.0.iter().map(|it| node.peers().ask(it.0, &request));
    timeout(PASS_ON_WAIT, join_all(told)).await.ok();
    sleep(LAST_ANSWERS_WAIT).await;
    program.restart.notify_one();
}

/// Asks every node.
pub(crate) async fn survey(
    State(Admin { node, .. }): State<Admin>,
    Json(request): Json<Survey>,
) -> Json<Standings> {
    let wait = ANSWER_WAIT + CHECK_WAIT * request.checks.into();
    let ask = async |peer| {
        let reply = timeout(wait, node.peers().ask(peer, &request)).await;
        (peer, reply.ok().and_then(Result::ok))
    };
    Json(join_all(node.all_known().into_iter().map(ask)).await)
}

/// Has this node restart, which passes that on.
pub(crate) async fn begin(
    State(Admin { node, .. }): State<Admin>,
    Json(request): Json<Restart>,
) -> Json<()> {
    node.peers().ask(node.id(), &request).await.ok();
    Json(())
}

#[derive(Debug, Args)]
pub(crate) struct UpgradeArgs {
    /// Only checks the installed programs, and restarts nothing.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    node: AdminArgs,
}

impl UpgradeArgs {
    /// The command `hearth cluster upgrade`.
    pub(crate) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let (release, starts) = agreed(client.post("/upgrade/survey", &Survey { checks: true })?)?;
        println!("Every node has {release} installed, and can run it.");
        if self.check {
            return Ok(());
        }
        // The node may go before its answer does. What counts is who comes back.
        let begun = client.post::<()>("/upgrade/restart", &Restart(Vec::from_iter(starts.clone())));
        begun.inspect_err(|error| tracing::warn!("{error:#}")).ok();
        let deadline = Instant::now() + RETURN_WAIT;
        while let Err(error) = check_return(&client, &release, &starts) {
            if Instant::now() >= deadline {
                return Err(error.context("the upgrade has begun, and has not finished"));
            }
            std::thread::sleep(PAUSE);
        }
        println!(
            "Every node has restarted with it, and is ready. Now restart the relays and `hearth cluster follow`."
        );
        Ok(())
    }
}

/// The one release that all nodes have installed, and their present starts.
fn agreed(standings: Standings) -> Result<(Release, BTreeMap<NodeId, u32>)> {
    let (mut starts, mut releases, mut faults) = (BTreeMap::new(), Vec::new(), String::new());
    for (node, standing) in standings {
        match standing.and_then(|it| Some((it.start, it.installed?))) {
            Some((start, Ok(release))) => {
                starts.insert(node, start);
                releases.push((node, release));
            }
            Some((_, Err(why))) => faults += &format!("\nNode {node}: {why}"),
            None => faults += &format!("\nNode {node} did not answer. Start it, or remove it."),
        }
    }
    ensure!(faults.is_empty(), "nothing was changed.{faults}");
    match releases.first() {
        Some((_, first)) if releases.iter().all(|it| it.1 == *first) => Ok((first.clone(), starts)),
        _ => bail!(
            "nothing was changed, since the nodes have different releases installed: {}",
            list(
                releases
                    .iter()
                    .map(|(node, release)| format!("node {node} has {release}"))
            )
        ),
    }
}

/// Fails unless each of the nodes that had these `starts` has restarted with `release`, and is ready.
fn check_return(
    client: &AdminClient,
    release: &Release,
    starts: &BTreeMap<NodeId, u32>,
) -> Result<()> {
    let standings: Standings = client.post("/upgrade/survey", &Survey { checks: false })?;
    let mut standings = BTreeMap::from_iter(standings);
    let mut faults = String::new();
    for (node, start) in starts {
        let fault = match standings.remove(node).flatten() {
            None => {
                "does not answer. Read its log, and restart it if it still runs the old program"
            }
            Some(it) if it.start == *start || it.running != *release => {
                "still runs the old program. Restart it"
            }
            Some(it) if !it.is_ready => {
                "has restarted, and is not ready yet. See `hearth cluster status`"
            }
            Some(_) => continue,
        };
        faults += &format!("\nNode {node} {fault}.");
    }
    ensure!(faults.is_empty(), "{faults}");
    Ok(())
}
