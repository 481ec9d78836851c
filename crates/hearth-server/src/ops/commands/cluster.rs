//! The commands that change a running cluster.

use std::io::Write;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::NodeId;
use hearth_replica::catalog::{Duty, Order, USUAL_PERCENT};
use serde_json::Value;

use crate::Config;
use crate::credentials::signing::UNFINISHED_UPGRADE;
use crate::ops::admin::{AdminArgs, secrets};
use crate::ops::cluster::admin::{Lack, Member, NodeChange, Overview, PolicyChange};
use crate::ops::cluster::{Addresses, Token};
use crate::ops::commands::TlsArgs;
use crate::ops::orders::OrderArgs;
use crate::ops::removals::Removals;
use crate::ops::replaced::{Fate, FateArg};

const POLL: Duration = Duration::from_millis(300);
const ONLY_COPIES: &str = " It is away, and may have the only copies of some texts and files. Start it, or \
    give those up with `hearth cluster remove --without-texts`.";

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Shows the nodes, and how the shards stand.
    Status {
        #[command(flatten)]
        record: OrderArgs,
    },
    /// Prints a token with which one new node can join.
    Token {
        /// The authority/ folder that `hearth cluster init` wrote.
        #[arg(long, value_name = "FOLDER")]
        authority: PathBuf,
        /// How long it is good for, up to a day.
        #[arg(long, value_name = "TIME", default_value = "15m", value_parser = seconds)]
        valid: u32,
        #[command(flatten)]
        admin: AdminArgs,
    },
    /// Joins a cluster, and writes the new node's configuration and credentials.
    Join {
        /// What `hearth cluster token` printed.
        #[arg(long, env = "HEARTH_JOIN_TOKEN", hide_env_values = true)]
        token: Token,
        /// The folder to write the node into.
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
        /// Its addresses, as for `hearth cluster init`.
        #[arg(long, value_name = "CLIENT,PEER,ADMIN")]
        node: Addresses,
        #[command(flatten)]
        tls: TlsArgs,
    },
    /// Moves a node's shards to others, and keeps it empty.
    Drain {
        #[command(flatten)]
        emptying: Emptying,
        #[command(flatten)]
        admin: AdminArgs,
    },
    /// Lets a node take shards again, after a drain or an unfinished removal.
    Undrain {
        /// The node's number.
        node: u16,
        #[command(flatten)]
        admin: AdminArgs,
    },
    /// Makes the data folder that a node runs on its own, when its former disk will not return.
    Adopt {
        /// The node's number.
        node: u16,
        #[command(flatten)]
        admin: AdminArgs,
    },
    /// Moves a node's shards to others, and shuts it out for good. It may be dead already.
    Remove(Removal),
    /// Changes a node's zone, or the address that clients are told.
    Label {
        /// The node's number.
        node: u16,
        /// Nodes that may fail together share a zone.
        #[arg(long, required_unless_present = "url")]
        zone: Option<String>,
        /// Such as wss://one.example.org:7700. An empty one takes it away.
        #[arg(long)]
        url: Option<String>,
        #[command(flatten)]
        admin: AdminArgs,
    },
    /// Changes how shards are kept.
    Policy {
        /// How many nodes hold each group, once there are as many: 1, 3 or 5.
        #[arg(long, required_unless_present = "replace_after")]
        replicas: Option<usize>,
        /// How long a node may be away before others take its shards, such as 10m.
        #[arg(long, value_name = "TIME", value_parser = seconds)]
        replace_after: Option<u32>,
        #[command(flatten)]
        admin: AdminArgs,
    },
}

#[derive(Debug, Args)]
pub(crate) struct Emptying {
    /// The node's number.
    node: u16,
    /// Returns at once. The cluster goes on by itself either way.
    #[arg(long)]
    no_wait: bool,
}

#[derive(Debug, Args)]
pub(crate) struct Removal {
    #[command(flatten)]
    emptying: Emptying,
    /// Keeps the signing key and the admin token, since no thief can have had the node or its disk.
    #[arg(long)]
    keep_secrets: bool,
    /// Gives up the texts and files that only the node has, if it is away.
    #[arg(long, conflicts_with = "no_wait")]
    without_texts: bool,
    #[command(flatten)]
    fate: FateArg,
    #[command(flatten)]
    record: OrderArgs,
}

fn seconds(text: &str) -> Result<u32> {
    let seconds = humantime::parse_duration(text)?.as_secs();
    ensure!(seconds > 0, "it must be at least a second");
    Ok(seconds.try_into()?)
}

fn span(seconds: u32) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(seconds.into()))
}

impl Command {
    pub(crate) fn run(self) -> Result<()> {
        let out = &mut crate::ops::output::Output;
        match self {
            Self::Status { record } => {
                let client = record.node.client()?;
                let overview: Overview = client.get("/cluster")?;
                show(&overview, out)?;
                // Whoever only looks may be unable to read the authority.
                let removals = Removals::load(&record, &client).ok();
                if let Some(node) = removals.and_then(|it| it.unfinished()) {
                    bail!(
                        "the removal of node {node} was cut short, so the signing key and the admin \
                         token that it had are still valid; run `hearth cluster remove {node}` again"
                    );
                }
                ensure!(!overview.lacks_proof_key, UNFINISHED_UPGRADE);
            }
            Self::Token {
                authority,
                valid: valid_s,
                admin,
            } => {
                let token = crate::ops::cluster::make_token(&admin.client()?, &authority, valid_s)?;
                writeln!(out, "{token}")?;
            }
            Self::Join {
                token,
                dir,
                node,
                tls,
            } => {
                let mut settings = Config::default();
                tls.apply(&mut settings)?;
                let mut runtime = tokio::runtime::Builder::new_current_thread();
                let joining = crate::ops::cluster::join(&token, &node, &settings, &dir);
                let (node, path) = runtime.enable_all().build()?.block_on(joining)?;
                writeln!(
                    out,
                    "Joined as node {node}. It takes its share once started with:"
                )?;
                writeln!(out, "  hearth server --config {}", path.display())?;
            }
            Self::Drain { emptying, admin } => {
                assign(&admin, emptying.node, Duty::Draining)?;
                emptying.see_through(&admin, Duty::Draining, false, out)?;
            }
            Self::Remove(removal) => removal.run(out)?,
            Self::Undrain { node, admin } => assign(&admin, node, Duty::Serving)?,
            Self::Adopt { node, admin } => {
                admin.client()?.post::<()>("/cluster/adopt", &node)?;
                writeln!(
                    out,
                    "Node {node} takes shards again. Never put its former disk back."
                )?;
            }
            Self::Label {
                node,
                zone,
                url,
                admin,
            } => {
                let change = NodeChange {
                    node,
                    duty: None,
                    zone,
                    url,
                };
                admin.client()?.post::<()>("/cluster/node", &change)?;
            }
            Self::Policy {
                replicas,
                replace_after,
                admin,
            } => {
                let change = PolicyChange {
                    replicas,
                    replace_after_s: replace_after,
                };
                admin.client()?.post::<()>("/cluster/policy", &change)?;
            }
        }
        Ok(())
    }
}

fn assign(admin: &AdminArgs, node: u16, duty: Duty) -> Result<()> {
    let change = NodeChange {
        node,
        duty: Some(duty),
        ..NodeChange::default()
    };
    admin.client()?.post("/cluster/node", &change)
}

fn has_code(error: &anyhow::Error, code: ProblemCode) -> bool {
    (error.downcast_ref::<Problem>()).is_some_and(|it| it.error == code)
}

impl Removal {
    /// A node that is not listed has no shards to move. It is removed already, or a recovery has
    /// missed its joining, and the order alone shuts it out.
    #[expect(clippy::indexing_slicing, reason = "the value is a JSON object")]
    fn run(self, out: &mut impl Write) -> Result<()> {
        let (node, admin) = (NodeId(self.emptying.node), self.record.node.client()?);
        let overview: Overview = admin.get("/cluster")?;
        let is_listed = overview.nodes.iter().any(|it| it.node == node);
        ensure!(
            !is_listed || overview.node != node,
            "node {node} cannot see its own removal through; ask another node"
        );
        let mut removals = Removals::load(&self.record, &admin)?;
        let noted = removals.intent(node).cloned();
        let mut intent = noted.clone().unwrap_or_default();
        let passes: Vec<_> = admin.get("/backup/passes")?;
        match is_listed && removals.unfinished().is_none() {
            true => intent.backups = passes,
            // The thief of a node that is not listed can report a pass while all the others are heard.
            false => intent.backups.retain(|it| passes.contains(it)),
        }
        intent.is_stolen |= self.fate.replaced_keys == Some(Fate::Stolen);
        let theft = (intent.is_stolen || removals.has_theft()).then_some(Fate::Stolen);
        let fate = theft.or(self.fate.replaced_keys);
        let keeps_secrets = self.keep_secrets && !intent.is_stolen;
        ensure!(
            keeps_secrets || !self.emptying.no_wait,
            "the secrets of node {node} can be replaced only once it is removed. Leave out --no-wait, \
             or add --keep-secrets if no thief can have had it"
        );
        let backups = intent.backups.clone();
        removals.set(node, (!keeps_secrets).then_some(intent))?;
        if is_listed && let Err(error) = assign(&self.record.node, node.0, Duty::Leaving) {
            // After any other failure the cluster may yet remove it.
            if has_code(&error, ProblemCode::InvalidRequest) {
                removals.set(node, noted)?;
            }
            return Err(error);
        }
        let ending = match is_listed {
            true => self.emptying.see_through(
                &self.record.node,
                Duty::Leaving,
                self.without_texts,
                out,
            )?,
            false => Ending::Unseen,
        };
        if ending == Ending::Stays {
            return Ok(());
        }
        if !is_listed {
            writeln!(out, "The cluster does not list node {node}.")?;
        }
        let cluster = serde_json::from_value(admin.get::<Value>("/status")?["cluster"].take())?;
        let mut done = format!("Node {node} is removed. Erase its folder.");
        if ending == Ending::Unseen {
            done += " It has not said that it erased its texts and secrets, so destroy its disk if you cannot.";
        }
        if let Err(error) = (self.record).give(&admin, Order::RemoveNode(cluster, node), &done) {
            if has_code(&error, ProblemCode::NotFound) {
                removals.set(node, None)?;
            }
            return Err(error);
        }
        // An earlier removal that was cut short is finished too.
        match (removals.unfinished(), keeps_secrets) {
            (None, true) => secrets::deal_after_removal(&self.record, fate)?,
            (None, false) => secrets::replace_after_removal(
                &self.record,
                node,
                ending == Ending::Left,
                fate,
                backups,
            )?,
            (Some(earlier), _) => {
                secrets::replace_after_removal(&self.record, earlier, false, fate, backups)?
            }
        }
        removals.set(node, None)?;
        removals.finish()
    }
}

/// What became of a node that was emptied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Stays,
    /// It was removed, and has said that it has erased its secrets.
    Left,
    /// It was removed, and may never hear of that.
    Unseen,
}

impl Emptying {
    /// Waits until the node, which has been given `duty`, is empty.
    fn see_through(
        &self,
        args: &AdminArgs,
        duty: Duty,
        without_texts: bool,
        out: &mut impl Write,
    ) -> Result<Ending> {
        let (node, admin) = (self.node, args.client()?);
        if self.no_wait {
            return Ok(Ending::Stays);
        }
        let (mut said, mut was_away) = (String::new(), false);
        loop {
            let overview: Overview = admin.get("/cluster")?;
            let Some(member) = overview.nodes.iter().find(|it| it.node.0 == node) else {
                ensure!(duty == Duty::Leaving, "node {node} was removed");
                let has_erased = !was_away && admin.post("/cluster/erased", &node)?;
                return Ok(if has_erased {
                    Ending::Left
                } else {
                    Ending::Unseen
                });
            };
            was_away = member.away_s > Some(0);
            ensure!(member.duty == duty, "node {node} was given another duty");
            if duty == Duty::Draining
                && member.shards + overview.moving + overview.leaderless == overview.given_up
                && admin.post("/cluster/drained", &node)?
            {
                writeln!(out, "Node {node} is drained, and can be stopped.")?;
                return Ok(Ending::Stays);
            }
            let (shards, others) = (member.shards, troubles(&overview));
            let mut news = format!("Node {node} has {shards} shard(s) left. {others}");
            match (was_away && member.lends > 0, without_texts) {
                (true, true) => admin.post::<()>("/cluster/forsake", &node)?,
                (true, false) if member.has_only_copies => news += ONLY_COPIES,
                (false, _) if shards == 0 && !was_away => news += " It has yet to erase its texts.",
                _ => {}
            }
            for warning in member.erasing.warnings() {
                news += &format!("\nNode {node} {warning}");
            }
            if news != said {
                writeln!(out, "{news}")?;
                said = news;
            }
            sleep(POLL);
        }
    }
}

fn troubles(overview: &Overview) -> String {
    let counts = [
        (overview.leaderless - overview.given_up, "without a leader"),
        (overview.given_up, "given up"),
        (
            overview.disputed,
            "waiting, since no majority of their replicas has reached the same results",
        ),
        // A lone node has all the replicas that it can.
        (
            overview.short * usize::from(overview.nodes.len() > 1),
            "short of replicas",
        ),
        (overview.moving, "moving"),
    ];
    let counts = counts.iter().filter(|(count, _)| *count > 0);
    let counts: Vec<_> = counts
        .map(|(count, are)| format!("{count} {are}"))
        .collect();
    let emptying = overview.nodes.iter().filter(|it| it.duty != Duty::Serving);
    let waiting: usize = emptying.map(|it| it.shards).sum();
    match counts.is_empty() {
        true if overview.at_rest && waiting > 0 => {
            format!("Shards: {waiting} waiting to move, since no node can take them.")
        }
        true if overview.at_rest => "All shards are in place.".into(),
        true => "Shards or their leads are due to move.".into(),
        false => format!("Shards: {}.", counts.join(", ")),
    }
}

fn state(member: &Member) -> String {
    let health = match member.away_s {
        Some(away_s) => format!("away {}", span(away_s)),
        None if member.full => "low on disk".into(),
        None if member.stalled => "disk stalled".into(),
        None if member.stands_in => "awaits its own disk".into(),
        None if member.lacks.contains_key(&Lack::Loss) => "lost data".into(),
        None if member.lacks.contains_key(&Lack::Copy) => "copied folder".into(),
        None if member.empty || member.lacks.get(&Lack::Empty) == Some(&member.shards) => {
            "empty folder".into()
        }
        None if member.slowness_percent > USUAL_PERCENT => "up, slow".into(),
        None => "up".into(),
    };
    match member.duty {
        Duty::Serving => health,
        Duty::Draining if member.shards == 0 => health + ", drained",
        Duty::Draining => health + ", draining",
        Duty::Leaving | Duty::Removed => health + ", leaving",
    }
}

/// Why `node` cannot help so many shards to a leader, and what to do.
fn lack_of(node: NodeId, lack: Lack, shards: usize) -> String {
    const RETURN: &str = "Start the absent or emptied nodes on their own latest data folders. If a \
        majority of those is gone, see `hearth cluster recover`.";
    let (cause, advice) = match lack {
        Lack::Empty => ("it has no copy of them, as on an empty data folder", RETURN),
        Lack::Loss => ("its data folder is an old image, or is damaged", RETURN),
        Lack::Copy => (
            "its data folder is a copy",
            "Start any absent nodes. If most folders are copies, run `hearth cluster moved` if they \
             were moved with all that they held, or else `hearth cluster recover`.",
        ),
    };
    format!(
        "Node {node} cannot vote in {shards} shard(s) without a leader, since {cause}. {advice}"
    )
}

/// Whom `member` waits for, and why any of those that are running will not do.
fn wait_of(member: &Member, overview: &Overview) -> String {
    let (node, absent) = (member.node, crate::ops::list(&member.awaits));
    let awaited = (overview.nodes.iter()).filter(|it| member.awaits.contains(&it.node));
    let running = awaited.filter(|it| it.away_s.is_none());
    let reasons = String::from_iter(running.map(|Member { node, empty, .. }| match empty {
        true => format!(" Node {node} runs on an empty data folder, so it counts as away."),
        false => format!(" Node {node} runs, but has not been heard there."),
    }));
    format!(
        "Node {node} has restarted or lost data, and holds up writes until these nodes are back: \
         {absent}.{reasons} If they cannot be started on their own data folders, see `hearth cluster go-on`."
    )
}

#[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
fn show(overview: &Overview, out: &mut impl Write) -> Result<()> {
    ensure!(
        overview.shards > 0,
        "node {} has not heard from a cluster yet; start the other nodes. If they run, then this \
         node's data folder is empty and no majority can fill it, so ask one of them",
        overview.node
    );
    let row = |member: &Member| {
        [
            member.node.to_string(),
            state(member),
            member.shards.to_string(),
            member.leads.to_string(),
            member.load.to_string(),
            member.info.zone.escape_debug().to_string(),
            member.info.address.escape_debug().to_string(),
            member.info.url.clone().unwrap_or_default(),
        ]
    };
    let head = [
        "NODE", "STATE", "SHARDS", "LEADS", "EDITS/S", "ZONE", "PEER", "URL",
    ];
    let mut rows = vec![head.map(String::from)];
    rows.extend(overview.nodes.iter().map(row));
    for row in &rows {
        let cells = row.iter().enumerate().map(|(column, cell)| {
            let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
            format!("{cell:width$}  ")
        });
        writeln!(out, "{}", cells.collect::<String>().trim_end())?;
    }
    writeln!(
        out,
        "\n{} groups in {} shards, with {} replica(s) wanted. A node is replaced after {} away.\n{}",
        overview.groups,
        overview.shards,
        overview.policy.replicas,
        span(overview.policy.replace_after_s),
        troubles(overview),
    )?;
    if overview.halted {
        writeln!(
            out,
            "The host is halted, since a client has proved that it lost saved edits. It takes no writes \
             until `hearth cluster recover`."
        )?;
    }
    for zone in &overview.vital_zones {
        let nodes = match zone.is_empty() {
            true => "the nodes with no zone".into(),
            false => format!("the zone {zone:?}"),
        };
        writeln!(
            out,
            "Losing {nodes} would stop some shards. With three replicas in three zones, any one can be lost."
        )?;
    }
    for member in &overview.nodes {
        if !member.awaits.is_empty() {
            writeln!(out, "{}", wait_of(member, overview))?;
        }
        // For a node that is awaited, the advice is already given.
        for (lack, shards) in member.lacks.iter().filter(|_| !member.empty) {
            writeln!(out, "{}", lack_of(member.node, *lack, *shards))?;
        }
        for warning in member.erasing.warnings() {
            writeln!(out, "Node {} {warning}", member.node)?;
        }
    }
    Ok(())
}

#[test]
fn shards_are_not_said_to_be_in_place_while_a_drain_waits() {
    let said = |duty, shards| {
        let overview = serde_json::json!({
            "node": 1, "nextNode": 2, "policy": {"replicas": 1, "replaceAfterS": 600}, "groups": 0,
            "shards": 3, "leaderless": 0, "moving": 0, "short": 0, "atRest": true,
            "nodes": [{"node": 1, "address": "", "zone": "", "duty": duty, "full": false,
                       "shards": shards, "leads": 0, "load": 0}],
        });
        troubles(&serde_json::from_value(overview).unwrap())
    };
    assert!(said("draining", 3).contains("3 waiting") && said("leaving", 2).contains("2 waiting"));
    assert!(said("draining", 0).contains("in place") && said("serving", 3).contains("in place"));
}

#[test]
fn the_status_says_that_the_host_is_halted() {
    let overview = serde_json::json!({
        "node": 1, "nextNode": 2, "policy": {"replicas": 1, "replaceAfterS": 600}, "groups": 0, "nodes": [],
        "shards": 3, "leaderless": 0, "moving": 0, "short": 0, "atRest": true, "halted": true,
    });
    let mut said = Vec::new();
    show(&serde_json::from_value(overview).unwrap(), &mut said).unwrap();
    assert!(String::from_utf8(said).unwrap().contains("is halted"));
}
