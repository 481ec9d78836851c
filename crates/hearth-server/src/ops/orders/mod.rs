//! The operator's own record of their orders, which is on none of the cluster's disks.
//!
//! A command that gives an order writes it down before it reports success, and `restore` and
//! `recover` read the same places: the authority's folder, and a folder of the user's own, since
//! the authority is often kept offline.
//!
//! A restore may be only a trial, whose orders must not bind the real cluster. So the user's folder
//! has a file for each of a host's clusters, named by the epoch that it began in. A restore or a
//! recovery takes another restore's orders only on the operator's [word](crate::ops::orders::trials).
//! A command that finds a cluster still in use sets aside those of later restores with `--trial`.
//! An authority's folder has the orders of its own cluster, and serves no other.

pub(crate) mod reached;
mod reigns;
pub(crate) mod trials;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use hearth_core::format::trust::Spared;
use hearth_core::{Hash, PublicKey, Warrant};
use hearth_replica::catalog::{Order, OrderBook};
use serde::Deserialize;

use self::reached::Reached;
use self::trials::{Origin, Word};
use crate::credentials::signing::KeyFile;
use crate::node::orders::Extent;
use crate::node::orders::book::{self, Addressed};
use crate::ops::admin::{AdminArgs, AdminClient};
use crate::{credentials, files};

/// The extension of a file of orders that is set aside.
const TRIAL: &str = "trial";
/// That of an empty file, which says that its cluster was restored with `--trial`.
const REHEARSAL: &str = "rehearsal";

/// The user's own record, which has a file for each cluster.
#[derive(Debug, Args)]
pub(crate) struct OwnRecord {
    /// Where this user's orders are written down [default: ~/.hearth-orders]
    #[arg(long = "orders", value_name = "FOLDER", env = "HEARTH_ORDERS")]
    folder: Option<PathBuf>,
}

/// Which cluster a node is of.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Cluster {
    host: PublicKey,
    /// That of its signing key.
    #[serde(default)]
    serial: u32,
    /// The epoch that a restore began it in, or 0.
    #[serde(default)]
    first_epoch: u64,
    /// What its authority names it. A node of an earlier release does not say.
    cluster: Option<Hash>,
}

impl Cluster {
    /// Whether it has the authority in `folder`. Each restore makes another, with the same host key.
    fn has_authority(&self, folder: &Path) -> bool {
        let certificate = files::read_text(&folder.join(credentials::AUTHORITY));
        let its = certificate.map(|it| credentials::cluster_with(&it));
        self.cluster
            .is_none_or(|own| its.is_ok_and(|its| its == own))
    }
}

impl OwnRecord {
    fn folder(&self) -> Option<PathBuf> {
        let usual = || Some(std::env::home_dir()?.join(".hearth-orders"));
        self.folder.clone().or_else(usual)
    }

    /// The files for the cluster of `host` that began in `first_epoch`, here and in `authority`.
    pub(crate) fn paths(
        &self,
        host: PublicKey,
        first_epoch: u64,
        authority: Option<&Path>,
    ) -> Vec<PathBuf> {
        let own = self.folder().map(|folder| match first_epoch {
            0 => folder.join(format!("{host}.json")),
            _ => folder.join(format!("{host}.{first_epoch}.json")),
        });
        let beside_key = authority.map(|folder| folder.join(book::FILE));
        beside_key.into_iter().chain(own).collect()
    }

    /// The files of the host's restored clusters, by the epochs that those began in.
    pub(crate) fn of_restored(&self, host: PublicKey) -> BTreeMap<u64, PathBuf> {
        let prefix = format!("{host}.");
        let named = |item: fs::DirEntry| {
            let name = item.file_name().into_string().ok()?;
            let epoch = name
                .strip_prefix(&prefix)?
                .strip_suffix(".json")?
                .parse()
                .ok()?;
            Some((epoch, item.path()))
        };
        let items = self.folder().and_then(|folder| fs::read_dir(folder).ok());
        items
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(named)
            .collect()
    }

    /// All that is written down for the host's first cluster, and for the one that began in `first_epoch`.
    pub(crate) fn read(
        &self,
        host: PublicKey,
        first_epoch: u64,
        authority: Option<&Path>,
    ) -> Result<OrderBook> {
        let (mut all, mut paths) = (OrderBook::default(), self.paths(host, 0, authority));
        let own = self.paths(host, first_epoch, None);
        paths.extend(own.iter().map(|it| it.with_extension(TRIAL)));
        paths.extend(own);
        // A folder that this user cannot enter has none of their orders.
        for path in paths.iter().filter(|it| it.exists()) {
            all.merge(book::upgrade(path, host)?.iter());
        }
        Ok(all)
    }

    /// The orders in the user's own folder, for any of the host's clusters that is not known to be a trial.
    pub(crate) fn given_here(&self, host: PublicKey) -> Result<OrderBook> {
        let mut all = self.read(host, 0, None)?;
        for path in self
            .of_restored(host)
            .values()
            .filter(|it| !is_rehearsal(it))
        {
            all.merge(book::load(path, host)?.iter());
        }
        Ok(all)
    }

    /// Adds `book` to the files of a cluster, and names those that took it. It fails if none did.
    pub(crate) fn write(
        &self,
        host: PublicKey,
        first_epoch: u64,
        authority: Option<&Path>,
        book: &OrderBook,
    ) -> Result<String> {
        let mut written = Vec::new();
        for path in self.paths(host, first_epoch, authority) {
            match make_room(&path).and_then(|()| book::add(&path, host, book)) {
                Ok(()) => written.push(path.display().to_string()),
                Err(error) => eprintln!("warning: {error:#}"),
            }
        }
        ensure!(
            !written.is_empty(),
            "the cluster has the order, but it could not be written down, so a restore could undo it; \
             give it again with --authority or --orders"
        );
        Ok(written.join(" and "))
    }

    /// Sets aside the orders of the trials that were restored after `cluster`, which is in use.
    /// Its own count again, if it was taken for a trial itself.
    fn end_trials(&self, cluster: &Cluster) {
        self.upgrade(cluster.host, None);
        for own in self.paths(cluster.host, cluster.first_epoch, None) {
            if cluster.serial == Warrant::TRIAL_SERIAL && make_room(&own).is_ok() {
                // Without it, the operator is asked.
                files::write_private(&own.with_extension(REHEARSAL), &[]).ok();
            }
            let aside = own.with_extension(TRIAL);
            let take_back = || {
                book::add(&own, cluster.host, &book::load(&aside, cluster.host)?)?;
                anyhow::Ok(fs::remove_file(&aside)?)
            };
            if aside.exists()
                && let Err(error) = take_back()
            {
                eprintln!("warning: {error:#}");
            }
        }
        for path in self
            .of_restored(cluster.host)
            .split_off(&(cluster.first_epoch + 1))
            .values()
            .filter(|it| is_rehearsal(it))
        {
            match set_aside(path, cluster.host) {
                Ok(aside) => eprintln!(
                    "This cluster is still in use, and a later restore of it was a trial. The orders \
                     given there are set aside in {}.",
                    aside.display()
                ),
                Err(error) => eprintln!("warning: {error:#}"),
            }
        }
    }

    /// The notes of how high the host's serials and epochs have been, in any of its clusters.
    fn notes(&self, host: PublicKey, authority: Option<&Path>) -> impl Iterator<Item = PathBuf> {
        self.of_host(host, authority, "reached").into_iter()
    }

    /// The files with this extension that all of the host's clusters share.
    pub(crate) fn of_host(
        &self,
        host: PublicKey,
        authority: Option<&Path>,
        extension: &str,
    ) -> Vec<PathBuf> {
        let paths = self.paths(host, 0, authority).into_iter();
        paths.map(|path| path.with_extension(extension)).collect()
    }

    /// The highest that those notes know of.
    pub(crate) fn reached(&self, host: PublicKey, authority: Option<&Path>) -> Result<Reached> {
        let mut notes = self.notes(host, authority).filter(|it| it.exists());
        notes.try_fold(Reached::default(), |all, path| {
            Ok(all.max(Reached::load(&path)?))
        })
    }

    /// Where the last replacement of the host's signing key has noted what it spared.
    fn spared_note(&self, host: PublicKey) -> Option<PathBuf> {
        Some(self.folder()?.join(format!("{host}.spared")))
    }

    /// What the replacement by the key with this serial spared, if that was noted.
    pub(crate) fn spared_by(&self, host: PublicKey, serial: u32) -> Option<Spared> {
        let noted = serde_json::from_slice::<Spared>(&fs::read(self.spared_note(host)?).ok()?);
        noted.ok().filter(|it| it.as_of == serial)
    }

    /// Gives each file of an earlier release its digest. A damaged one is reported when it is needed.
    fn upgrade(&self, host: PublicKey, authority: Option<&Path>) {
        let restored = self.of_restored(host).into_values();
        for path in restored.chain(self.paths(host, 0, authority)) {
            for path in [path.with_extension(TRIAL), path] {
                book::upgrade(&path, host).ok();
            }
        }
    }

    /// Raises those notes where it can, and fails if it can nowhere.
    pub(crate) fn note(
        &self,
        host: PublicKey,
        authority: Option<&Path>,
        reached: Reached,
    ) -> Result<()> {
        self.upgrade(host, authority);
        let raise = |path: PathBuf| {
            let raised = make_room(&path).and_then(|()| reached.raise(&path));
            raised.with_context(|| format!("cannot write {}", path.display()))
        };
        let raised = self.notes(host, authority).map(raise).reduce(Result::or);
        raised.context("there is no folder for the note")?
    }

    /// Notes a real restore, for a recovery of the cluster that it replaces.
    pub(crate) fn note_restore(&self, host: PublicKey, old_authority: &Path, epoch: u64) {
        reigns::note(
            &self.of_host(host, Some(old_authority), reigns::NOTE),
            epoch,
            epoch,
        );
    }
}

/// Whether the orders at `path` are known to be a trial's.
fn is_rehearsal(path: &Path) -> bool {
    path.with_extension(REHEARSAL).exists()
}

/// Moves a trial's orders from `path` to where no other cluster reads them, and gives that place.
pub(crate) fn set_aside(path: &Path, host: PublicKey) -> Result<PathBuf> {
    let aside = path.with_extension(TRIAL);
    let set_aside = || {
        book::add(&aside, host, &book::load(path, host)?)?;
        fs::remove_file(path)?;
        anyhow::Ok(files::sync_name(&aside)?)
    };
    set_aside().with_context(|| format!("cannot set aside {}", path.display()))?;
    Ok(aside)
}

/// Makes the folder of a file of the record.
pub(super) fn make_room(path: &Path) -> Result<()> {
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
    /// Has the cluster carry out `order`, and writes it down. It prints `done` only once that is so on every node.
    pub(crate) fn give(&self, client: &AdminClient, order: Order, done: &str) -> Result<()> {
        let cluster @ Cluster {
            host, first_epoch, ..
        } = client.get("/status")?;
        let authority = self.own_authority(&cluster)?.map(|(folder, _)| folder);
        let extent: Extent = client.post("/orders", &order)?;
        self.end_trials(client)?;
        let book = exchange(client, host, &OrderBook::default())?;
        let written = (self.own).write(host, first_epoch, authority.as_deref(), &book)?;
        extent.until_in_force()?;
        ensure!(
            !extent.lacks_subject,
            "the host has no such post or group now, so check what you named. If it was lost and returns, \
             the order holds for it, and is written down in {written}"
        );
        println!("{done}");
        if let Some(exceptions) = extent.exceptions() {
            println!(
                "Not every node has confirmed that: {exceptions}. The others will pass it on."
            );
        }
        println!("For a restore or a recovery, that is written down in {written}.");
        Ok(())
    }

    /// Writes down the orders that the cluster has, as when a recovery has made some.
    pub(crate) fn write_down(&self, client: &AdminClient) -> Result<()> {
        let Cluster {
            host, first_epoch, ..
        } = client.get("/status")?;
        let book = exchange(client, host, &OrderBook::default())?;
        let authority = self.authority_of(client)?;
        (self.own).write(host, first_epoch, authority.as_deref(), &book)?;
        Ok(())
    }

    /// Takes it that the node's cluster is the one in use, since a command on it has just succeeded.
    pub(crate) fn end_trials(&self, client: &AdminClient) -> Result<()> {
        self.own.end_trials(&client.get("/status")?);
        Ok(())
    }

    /// Notes the cluster's present serial and epoch, and an `epoch` that it is about to use.
    pub(crate) fn note_reached(&self, client: &AdminClient, epoch: u64) -> Result<()> {
        let host = host_of(client)?;
        let authority = self.authority(host)?.map(|(folder, _)| folder);
        let reached = Reached { serial: 0, epoch }.max(client.get("/status")?);
        self.own.note(host, authority.as_deref(), reached)
    }

    /// Notes what a new key spares, for a restore that has these orders but an older authority's folder.
    pub(crate) fn note_spared(&self, key: &KeyFile) {
        let write = |path: PathBuf| {
            make_room(&path)?;
            files::write_private(&path, &serde_json::to_vec(&key.spared)?)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        if let Some(Err(error)) = self.own.spared_note(key.host).map(write) {
            eprintln!("warning: {error:#}");
        }
    }

    /// The highest serial and epoch that have been noted for the cluster.
    pub(crate) fn reached(&self, client: &AdminClient) -> Result<Reached> {
        let host = host_of(client)?;
        let authority = self.authority(host)?.map(|(folder, _)| folder);
        self.own.reached(host, authority.as_deref())
    }

    /// Notes that a recovery has begun `epoch`, unless the cluster is a trial.
    pub(crate) fn note_recovery(&self, client: &AdminClient, epoch: u64) -> Result<()> {
        let cluster: Cluster = client.get("/status")?;
        let authority = self.authority(cluster.host)?.map(|(folder, _)| folder);
        if cluster.serial != Warrant::TRIAL_SERIAL {
            let paths = (self.own).of_host(cluster.host, authority.as_deref(), reigns::NOTE);
            reigns::note(&paths, cluster.first_epoch, epoch);
        }
        Ok(())
    }

    /// The last epoch of any other cluster of the host that is not known to be a trial, or 0. It also says
    /// whether the operator has called that cluster real.
    pub(crate) fn last_elsewhere(&self, client: &AdminClient, word: &Word) -> Result<(u64, bool)> {
        let Cluster {
            host, first_epoch, ..
        } = client.get("/status")?;
        let authority = self.authority(host)?.map(|(folder, _)| folder);
        let with_orders = self.own.of_restored(host).into_iter();
        let mut all = Vec::from_iter(
            with_orders
                .filter(|it| !is_rehearsal(&it.1))
                .map(|it| (it.0, it.0)),
        );
        for path in self.own.of_host(host, authority.as_deref(), reigns::NOTE) {
            all.extend(reigns::load(&path)?);
        }
        let origin = authority.map(|it| Origin::of_authority(&it));
        all.extend(
            origin
                .filter(|it| it.serial != Warrant::TRIAL_SERIAL)
                .map(|it| (it.epoch, it.epoch)),
        );
        // The operator may name a cluster by its first epoch or its last.
        let names = |epochs: &[u64], began| {
            epochs.contains(&began) || all.iter().any(|it| it.0 == began && epochs.contains(&it.1))
        };
        let others = all
            .iter()
            .filter(|it| it.0 != first_epoch && !names(&word.was_trial, it.0));
        let last = others.max_by_key(|it| it.1);
        Ok(last.map_or((0, false), |it| (it.1, names(&word.was_real, it.0))))
    }

    /// Hands the node all that is written down for it. Returns the authority's newest signing key.
    pub(crate) fn remind(&self, client: &AdminClient, word: &Word) -> Result<Option<KeyFile>> {
        let cluster @ Cluster {
            host, first_epoch, ..
        } = client.get("/status")?;
        let (authority, key) = self.own_authority(&cluster)?.unzip();
        let mut orders = exchange(client, host, &OrderBook::default())?;
        orders.merge(
            self.own
                .read(host, first_epoch, authority.as_deref())?
                .iter(),
        );
        let mut others = self.own.of_restored(host);
        others.retain(|&began, path| {
            began < first_epoch || began > first_epoch && !is_rehearsal(path)
        });
        word.add_orders(&self.own, host, others, |_, _| false, &mut orders)?;
        exchange(client, host, &orders)?;
        Ok(key)
    }

    /// The folder of the node's own authority, if it is in reach.
    pub(crate) fn authority_of(&self, client: &AdminClient) -> Result<Option<PathBuf>> {
        let cluster: Cluster = client.get("/status")?;
        let found = self.authority(cluster.host)?.map(|(folder, _)| folder);
        Ok(found.filter(|it| cluster.has_authority(it)))
    }

    /// The files with this extension beside those that have the orders of the node's cluster.
    pub(crate) fn beside_orders(
        &self,
        client: &AdminClient,
        extension: &str,
    ) -> Result<Vec<PathBuf>> {
        let Cluster {
            host, first_epoch, ..
        } = client.get("/status")?;
        let paths = self
            .own
            .paths(host, first_epoch, self.authority_of(client)?.as_deref());
        Ok(paths
            .iter()
            .map(|it| it.with_extension(extension))
            .collect())
    }

    /// The same, for those that all of the host's clusters share.
    pub(crate) fn of_host(&self, client: &AdminClient, extension: &str) -> Result<Vec<PathBuf>> {
        let authority = self.authority_of(client)?;
        Ok((self.own).of_host(host_of(client)?, authority.as_deref(), extension))
    }

    /// The authority of this very cluster, and its newest signing key.
    fn own_authority(&self, cluster: &Cluster) -> Result<Option<(PathBuf, KeyFile)>> {
        let mut found = self.authority(cluster.host)?;
        if let Some((folder, _)) = found.take_if(|(folder, _)| !cluster.has_authority(folder)) {
            eprintln!(
                "warning: {} is not used, since it is the authority of another cluster of this \
                 host; each restore writes a new one",
                folder.display()
            );
        }
        Ok(found)
    }

    /// The authority of any cluster of `host`, and its newest signing key.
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

/// Whether the authority in `folder` is that of the node's own cluster.
pub(crate) fn is_authority_of(client: &AdminClient, folder: &Path) -> Result<bool> {
    Ok(client.get::<Cluster>("/status")?.has_authority(folder))
}

fn host_of(client: &AdminClient) -> Result<PublicKey> {
    Ok(client.get::<Cluster>("/status")?.host)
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
