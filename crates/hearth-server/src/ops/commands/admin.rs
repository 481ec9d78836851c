//! The commands of `hearth cluster` for disasters and for the operator's orders.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use hearth_core::{GroupId, PostUri};
use hearth_replica::NodeId;
use hearth_replica::catalog::Order;

use crate::bodies::Blanks;
use crate::credentials;
use crate::credentials::signing::{KeyFile, UNFINISHED_UPGRADE};
use crate::node::orders::book;
use crate::ops::admin::AdminArgs;
use crate::ops::admin::secrets::{self, Replacement};
use crate::ops::admin::short_id::whole_id;
use crate::ops::admin::unsealing::{SealsArgs, UnsealArgs};
use crate::ops::backup::{self, Summary};
use crate::ops::cluster::admin::Overview;
use crate::ops::cluster::ensure_empty;
use crate::ops::commands::InitArgs;
use crate::ops::drafting;
use crate::ops::orders::OrderArgs;
use crate::ops::orders::trials::EarlierRestores;
use crate::ops::recovery::command::RecoverArgs;
use crate::ops::replaced::{FateArg, Replacements};

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Prints a link to the status page. Whoever has the link can look, but change nothing.
    Page(AdminArgs),
    /// Saves every group of a running cluster to one file, which holds no posts' text, no files and no keys.
    Backup {
        /// The file to write. An older backup of this cluster is replaced, once the new one is whole.
        file: PathBuf,
        #[command(flatten)]
        record: OrderArgs,
    },
    /// Keeps a backup in a folder, seconds behind the cluster, until it is stopped.
    Follow(backup::FollowArgs),
    /// Writes a new cluster, as `init` does, that goes on from a backup in a new epoch.
    Restore(Box<RestoreArgs>),
    /// Goes on in a new epoch from the replicas that are left, after a majority's disks are lost.
    Recover(RecoverArgs),
    /// Founds a new cluster without the nodes that have not started. Never use it if any of those has run.
    Found(AdminArgs),
    /// Goes on after most nodes' data folders were moved with all that they held. Never use it after old images.
    Moved(AdminArgs),
    /// Lets nodes that have rebooted vote, without waiting for those that are away. It first says what may be lost.
    GoOn(crate::ops::going_on::GoOnArgs),
    /// Restarts all nodes together with the programs that are installed, once each has checked its own.
    Upgrade(crate::ops::upgrading::UpgradeArgs),
    /// Lets foundings and backups go on without shards of which no copy is left.
    GiveUp(crate::ops::admin::giving_up::GiveUpArgs),
    /// Lists the damaged or outdated copies that the nodes have set aside, or frees their space.
    SetAside(crate::ops::admin::set_aside::SetAsideArgs),
    /// Lists the groups that are sealed after a restore or a recovery, and what each waits for.
    Seals(SealsArgs),
    /// Reopens a sealed group, or all of them, to writes. That shows the posts that survived, and no lost one.
    Unseal(UnsealArgs),
    /// Counts the posts that the host has no text for, as after a disaster until their owners are back.
    Blank(AdminArgs),
    /// Writes credentials for a node whose own were lost with its machine.
    Reissue {
        /// The node's number. The machine that had it must never run it again.
        node: u16,
        /// The authority/ folder that `hearth cluster init` wrote.
        #[arg(long, value_name = "FOLDER")]
        authority: PathBuf,
        /// The folder to write, which becomes the node's credentials/.
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Gives every node a new key to sign with. Readers then refuse the old one.
    #[command(mut_arg("authority", |it| it.required(true).help("The cluster's authority/ folder")))]
    ReplaceKey {
        #[command(flatten)]
        terms: Replacement,
        #[command(flatten)]
        record: OrderArgs,
    },
    /// Stops a group's writes, but for retractions and moderation, and serves none of its bodies.
    Suspend(GroupArgs),
    /// Ends a group's suspension.
    Resume(GroupArgs),
    /// Erases a post's body from every node, and never caches or serves it again.
    Purge {
        #[command(flatten)]
        group: GroupArgs,
        /// The post's at:// address.
        post: PostUri,
    },
}

#[derive(Debug, Args)]
pub(crate) struct GroupArgs {
    /// The group's id, or the short form that the status page shows.
    group: String,
    #[command(flatten)]
    record: OrderArgs,
}

#[derive(Debug, Args)]
#[command(mut_arg("shards", |shards| shards.hide(true).conflicts_with("file")))]
pub(crate) struct RestoreArgs {
    /// The file that `hearth cluster backup` wrote, or the folder that `hearth cluster follow` keeps.
    file: PathBuf,
    /// The old cluster's host.key, in its authority/ folder. The orders beside it are kept in force.
    #[arg(long, value_name = "FILE")]
    host_key: PathBuf,
    #[command(flatten)]
    purpose: backup::Purpose,
    #[command(flatten)]
    earlier: EarlierRestores,
    #[command(flatten)]
    fate: FateArg,
    #[command(flatten)]
    cluster: InitArgs,
}

impl RestoreArgs {
    fn run(&self) -> Result<()> {
        self.cluster.write(|layout, folder| {
            let (file, key, fate) = (&self.file, &self.host_key, self.fate.replaced_keys);
            let layout = (layout, self.cluster.replicas);
            // Nothing is founded without the first node, and its folder comes last.
            drafting::fill(folder, "authority", ensure_empty, |draft| {
                backup::restore(file, key, &self.purpose, &self.earlier, fate, layout, draft)
            })
            .with_context(|| format!("cannot restore {}", file.display()))
        })?;
        if self.cluster.nodes.len() == 1 {
            println!(
                "If this is a community's node, start `hearth host` instead, which also names the founder."
            );
        }
        Ok(())
    }
}

impl Command {
    pub(crate) fn run(self) -> Result<()> {
        match self {
            Self::Page(node) => {
                let client = node.client()?;
                let _ = client.download("/page")?;
                println!("{}", client.page());
                Ok(())
            }
            Self::Backup { file, record } => back_up(&record, &file),
            Self::Follow(args) => args.run(),
            Self::Restore(args) => args.run(),
            Self::Recover(args) => args.run(),
            Self::Upgrade(args) => args.run(),
            Self::Found(node) => crate::ops::founding::run(&node),
            Self::Moved(node) => crate::ops::moved::run(&node),
            Self::GoOn(args) => args.run(),
            Self::GiveUp(args) => args.run(),
            Self::SetAside(args) => args.run(),
            Self::Seals(args) => args.run(),
            Self::Unseal(args) => args.run(),
            Self::Blank(node) => {
                print!("{}", node.client()?.get::<Blanks>("/blank")?);
                Ok(())
            }
            Self::Reissue {
                node,
                authority,
                out,
            } => reissue(NodeId(node), &authority, &out),
            Self::ReplaceKey { terms, record } => secrets::replace_key(&record, &terms),
            Self::Suspend(args) => args.order(Order::Suspend, "The group is suspended."),
            Self::Resume(args) => args.order(Order::Resume, "The group is not suspended."),
            Self::Purge { group, post } => group.order(
                |group| Order::Purge(group, post.post),
                "The body is purged.",
            ),
        }
    }
}

impl GroupArgs {
    fn order(&self, order: impl FnOnce(GroupId) -> Order, done: &str) -> Result<()> {
        let client = self.record.node.client()?;
        let group = whole_id(&client, &self.group)?;
        self.record.give(&client, order(group), done)
    }
}

fn back_up(record: &OrderArgs, file: &Path) -> Result<()> {
    let client = record.node.client()?;
    if let Err(error) = record.note_reached(&client, 0) {
        tracing::debug!("cannot note the serial and the epoch: {error:#}");
    }
    if let Err(error) = Replacements::close(record, &client) {
        tracing::debug!("cannot note that every node has the signing key: {error:#}");
    }
    // The nodes would not keep their snapshots while a long file is read.
    let saved = backup::Older::read(file)
        .and_then(|older| backup::save(client.download("/backup")?, file, older));
    let Summary {
        groups,
        size_bytes,
        reach,
        given_up,
        unreadable,
        set_aside,
    } = saved.with_context(|| format!("no backup was written to {}", file.display()))?;
    let noted = reach.note(record, &client);
    if let Err(error) = record.end_trials(&client) {
        tracing::debug!("cannot look for trials: {error:#}");
    }
    println!(
        "Wrote {}: {groups} groups in {size_bytes} bytes.",
        file.display()
    );
    for shard in unreadable {
        println!("Shard {shard} has blocks that no node can read. The file has the rest of it.");
    }
    if let Some(aside) = set_aside {
        println!(
            "The older backup has what this one lacks, so it is kept as {}. Delete it \
             once it is not needed.",
            aside.display()
        );
    }
    for (shard, is_kept) in given_up {
        match is_kept {
            true => println!("Shard {shard} is given up. The file keeps its last copy of that."),
            false => println!("Shard {shard} is given up. The file has no copy of its groups."),
        }
    }
    println!(
        "It holds no posts' text or files. After a restore, those come back from their owners."
    );
    println!("To restore it you will also need authority/host.key. Keep that apart.");
    if (client.get::<Overview>("/cluster")).is_ok_and(|it| it.lacks_proof_key) {
        eprintln!("{UNFINISHED_UPGRADE}");
    }
    noted.context(
        "the backup has failed, since `recover` would not know of it and could give up what it holds; \
         run this again with --orders and a folder that you can write to",
    )
}

fn reissue(node: NodeId, authority: &Path, out: &Path) -> Result<()> {
    let mut files = credentials::certify(authority, node)?;
    files.extend(credentials::read_shared(authority)?);
    let key = KeyFile::load(authority)?;
    let token = key.admin_token().map(|it| format!("{it}\n"));
    files.extend(token.map(|it| (credentials::ADMIN_TOKEN.into(), it)));
    let host = key.host;
    let orders = book::load(&authority.join(book::FILE), host)?;
    drafting::fill(out, book::FILE, ensure_empty, |draft| {
        credentials::write_all(draft, files)?;
        book::add(&draft.join(book::FILE), host, &orders)
    })?;
    println!(
        "Wrote the credentials of node {node} into {}.",
        out.display()
    );
    if !out.join(credentials::ADMIN_TOKEN).exists() {
        println!(
            "Copy admin.token there from another node. Without it the node makes a token of its \
             own, and refuses the one that your backup and Prometheus have."
        );
    }
    Ok(())
}
