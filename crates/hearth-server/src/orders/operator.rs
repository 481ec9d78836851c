//! The operator's own record of their orders, which is on none of the cluster's disks.
//!
//! A command that gives an order writes it down before it reports success, and `restore` and
//! `recover` read the same places: the authority's folder, and a folder of the user's own, since
//! the authority is often kept offline.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use hearth_core::PublicKey;
use hearth_replica::catalog::{Order, OrderBook};
use serde_json::Value;

use super::book::{self, Addressed};
use super::reached::Reached;
use crate::admin::{AdminArgs, AdminClient};
use crate::files;
use crate::signing::KeyFile;

/// The user's own record, which has a file for each cluster.
#[derive(Debug, Args)]
pub(crate) struct OwnRecord {
    /// Where this user's orders are written down [default: ~/.hearth-orders]
    #[arg(long = "orders", value_name = "FOLDER", env = "HEARTH_ORDERS")]
    folder: Option<PathBuf>,
}

impl OwnRecord {
    fn path(&self, host: PublicKey) -> Option<PathBuf> {
        let usual = || Some(std::env::home_dir()?.join(".hearth-orders"));
        let folder = self.folder.clone().or_else(usual)?;
        Some(folder.join(format!("{host}.json")))
    }

    /// The files with the orders for `host`, here and in the folder `authority`.
    fn paths(&self, host: PublicKey, authority: Option<&Path>) -> Vec<PathBuf> {
        let beside_key = authority.map(|folder| folder.join(book::FILE));
        beside_key.into_iter().chain(self.path(host)).collect()
    }

    /// All that is written down in those files.
    pub(crate) fn read(&self, host: PublicKey, authority: Option<&Path>) -> Result<OrderBook> {
        let mut all = OrderBook::default();
        // A folder that this user cannot enter has none of their orders.
        for path in self.paths(host, authority).iter().filter(|it| it.exists()) {
            all.merge(book::load(path, host)?.iter());
        }
        Ok(all)
    }

    /// The notes beside those files of how high the host's serials and epochs have been.
    fn notes(&self, host: PublicKey, authority: Option<&Path>) -> impl Iterator<Item = PathBuf> {
        let paths = self.paths(host, authority).into_iter();
        paths.map(|path| path.with_extension("reached"))
    }

    /// The highest that those notes know of.
    pub(crate) fn reached(&self, host: PublicKey, authority: Option<&Path>) -> Result<Reached> {
        let mut notes = self.notes(host, authority).filter(|it| it.exists());
        notes.try_fold(Reached::default(), |all, path| {
            Ok(all.max(Reached::load(&path)?))
        })
    }

    /// Raises those notes where it can, and fails if it can nowhere.
    pub(crate) fn note(
        &self,
        host: PublicKey,
        authority: Option<&Path>,
        reached: Reached,
    ) -> Result<()> {
        let raise = |path: PathBuf| {
            let raised = make_room(&path).and_then(|()| reached.raise(&path));
            raised.with_context(|| format!("cannot write {}", path.display()))
        };
        let raised = self.notes(host, authority).map(raise).reduce(Result::or);
        raised.context("there is no folder for the note")?
    }
}

/// Makes the folder of a file of the record.
fn make_room(path: &Path) -> Result<()> {
    let mut folder = DirBuilder::new();
    (folder.recursive(true).mode(0o700))
        .create(files::folder_of(path)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The node that a command asks, and where the command's orders are written down.
#[derive(Debug, Args)]
pub(crate) struct OrderArgs {
    /// The cluster's authority/ folder [default: the one beside the node's folder, if it is there]
    #[arg(long, value_name = "FOLDER", env = "HEARTH_AUTHORITY")]
    pub(crate) authority: Option<PathBuf>,
    #[command(flatten)]
    own: OwnRecord,
    #[command(flatten)]
    pub(crate) node: AdminArgs,
}

impl OrderArgs {
    /// Has the cluster carry out `order`, writes it down, and then prints `done`.
    pub(crate) fn give(&self, client: &AdminClient, order: Order, done: &str) -> Result<()> {
        let host = host_of(client)?;
        let authority = self.authority(host)?.map(|(folder, _)| folder);
        client.post::<Value>("/orders", &order)?;
        let book = exchange(client, host, &OrderBook::default())?;
        let mut written = Vec::new();
        for path in self.own.paths(host, authority.as_deref()) {
            match make_room(&path).and_then(|()| book::add(&path, host, &book)) {
                Ok(()) => written.push(path.display().to_string()),
                Err(error) => eprintln!("warning: {error:#}"),
            }
        }
        ensure!(
            !written.is_empty(),
            "the order is in force, but could not be written down, so a restore could undo it; \
             give it again with --authority or --orders"
        );
        println!("{done}");
        let written = written.join(" and ");
        println!("For a restore or a recovery, that is written down in {written}.");
        Ok(())
    }

    /// Notes the cluster's present serial and epoch, and an `epoch` that it is about to use.
    pub(crate) fn note_reached(&self, client: &AdminClient, epoch: u64) -> Result<()> {
        let host = host_of(client)?;
        let authority = self.authority(host)?.map(|(folder, _)| folder);
        let reached = Reached { serial: 0, epoch }.max(client.get("/status")?);
        self.own.note(host, authority.as_deref(), reached)
    }

    /// The highest serial and epoch that have been noted for the cluster.
    pub(crate) fn reached(&self, client: &AdminClient) -> Result<Reached> {
        let host = host_of(client)?;
        let authority = self.authority(host)?.map(|(folder, _)| folder);
        self.own.reached(host, authority.as_deref())
    }

    /// Hands the node all that is written down. Returns the authority's newest signing key.
    pub(crate) fn remind(&self, client: &AdminClient) -> Result<Option<KeyFile>> {
        let host = host_of(client)?;
        let (authority, key) = self.authority(host)?.unzip();
        exchange(client, host, &self.own.read(host, authority.as_deref())?)?;
        Ok(key)
    }

    /// The authority of `host`, and its newest signing key.
    fn authority(&self, host: PublicKey) -> Result<Option<(PathBuf, KeyFile)>> {
        if let Some(folder) = &self.authority {
            let unusable = || format!("cannot use the authority in {}", folder.display());
            let key = KeyFile::load(folder).with_context(unusable)?;
            if key.host != host {
                bail!("{} is another cluster's authority", folder.display());
            }
            return Ok(Some((folder.clone(), key)));
        }
        let beside = || {
            let config = self.node.config.as_ref()?.canonicalize().ok()?;
            let folder = config.parent()?.parent()?.join("authority");
            let key = KeyFile::load(&folder).ok()?;
            (key.host == host).then_some((folder, key))
        };
        Ok(beside())
    }
}

fn host_of(client: &AdminClient) -> Result<PublicKey> {
    let mut status: Value = client.get("/status")?;
    Ok(serde_json::from_value(status["host"].take())?)
}

/// Gives the node whatever of `ours` it lacks, and returns the orders of both.
pub(crate) fn exchange(
    client: &AdminClient,
    host: PublicKey,
    ours: &OrderBook,
) -> Result<OrderBook> {
    let mut theirs = client.get::<Addressed>("/orders/book")?.open(host)?;
    for part in book::parts(ours.iter().filter(|it| theirs.lacks(*it))) {
        client.post::<()>("/orders/book", &Addressed::new(host, part.into()))?;
    }
    theirs.merge(ours.iter());
    Ok(theirs)
}
