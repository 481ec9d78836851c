//! Writing a new cluster whose first node holds a backup.
//!
//! The cluster has the old host key, a new signing key and a new authority, so no node of the old
//! one can link to it. Its first node founds it, as it would an empty one, and the others
//! catch up by snapshot.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hearth_core::Warrant;
use hearth_replica::catalog::{Catalog, Given, OrderBook};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::Disk;
use hearth_store::state::{Import, Store};

use super::file::{DAMAGED, Reader, Record};
use super::purpose::{Purpose, Sites};
use super::reach::{self, Reach};
use super::roster::Roster;
use super::survivors;
use crate::credentials::shares::nodes_from;
use crate::credentials::signing::KeyFile;
use crate::credentials::{FIRST_EPOCH, HostKey, succession, write_all};
use crate::format::FORMAT;
use crate::node::clock::own_ms;
use crate::node::orders::book;
use crate::node::restored::{NOTE, Restored};
use crate::node::{Folder, Node, epoch_after};
use crate::ops::cluster::Layout;
use crate::ops::orders::reached::Reached;
use crate::ops::orders::trials::{EarlierRestores, INHERITED, Origin};
use crate::ops::replaced::{self, Fate, Note, Replacements};
use crate::{Config, files};

/// Nodes of this format and later ones take only [marked](hearth_core::format::trust::is_marked) signing keys.
const MARKS_KEYS: u32 = 7;

const NO_ORDERS: &str = "no record of your orders is here that has been in use since this backup, so any later \
    purge, suspension, removal, revocation or replacement of the key would be undone. Name such a record with \
    --orders, or give the host.key in the authority that you have been using. If you have given no order since, \
    or will give them again, add --without-orders";

/// Stops a node of a restored cluster whose data folder is still that of the cluster before it.
/// It must be called inside the server's runtime.
pub(crate) fn refuse_older_data(node: &Arc<Node>) -> Result<()> {
    let (node, first_epoch) = (node.clone(), node.credentials.first_epoch);
    let is_older = move |catalog: &Arc<Catalog>| (1..first_epoch).contains(&catalog.epoch());
    let why = format!(
        "{} holds data from before this cluster was restored; move it away, and put the data \
         folder that the restore wrote in its place",
        node.data_path().display()
    );
    ensure!(!is_older(&node.catalog()), why);
    // A catalog that was never flushed shows its epoch only once its log is replayed.
    tokio::spawn(async move {
        if node.watch_catalog().wait_for(is_older).await.is_ok() {
            node.fail(why);
        }
    });
    Ok(())
}

/// Writes the cluster into `draft`. It keeps the old policy, but for the `replicas` that the operator names.
#[expect(
    clippy::indexing_slicing,
    clippy::string_slice,
    reason = "a cluster has a node"
)]
pub(crate) fn restore(
    backup: &Path,
    host_key: &Path,
    purpose: &Purpose,
    earlier: &EarlierRestores,
    fate: Option<Fate>,
    (mut layout, replicas): (Layout, Option<usize>),
    draft: &Path,
) -> Result<()> {
    let (mut next, recency, format): (Box<dyn FnMut() -> Result<Record>>, _, _) = if backup.is_dir()
    {
        crate::files::raise_descriptor_limit();
        let folder = super::folder::Folder(backup.into());
        let format = folder.older_format()?.unwrap_or(FORMAT);
        let (next, recency) = folder.records()?;
        (Box::new(next), Some(recency), format)
    } else {
        let mut reader = Reader::new(BufReader::new(File::open(backup)?))?;
        let format = reader.format;
        (Box::new(move || reader.next()), None, format)
    };
    let Record::Start {
        host,
        serial: backed_up,
        shards,
    } = next()?
    else {
        bail!(DAMAGED);
    };
    let key = HostKey::load(host_key)?;
    ensure!(
        key.key().public() == host,
        "{} is another cluster's key; give the host.key of the one that was backed up, whose \
         public key is {host}",
        host_key.display()
    );
    // A backup of an earlier release does not say where its nodes were.
    let (mut old, mut ahead) = (Roster::default(), None);
    match next()? {
        Record::Roster(roster) => old = roster,
        Record::Sites(sites) => old.sites = sites,
        other => ahead = Some(other),
    }
    let next = move || ahead.take().map_or_else(&mut next, Ok);
    let sites = Sites::of(layout.plan()?.nodes.values());
    let is_trial = purpose.is_trial(&sites, &old.sites)?;
    // Of two restores at once, the second reads what the first has noted.
    let turn = File::open(host_key)?;
    turn.lock()?;
    let old_authority = files::folder_of(host_key)?;
    let record = &earlier.record;
    // A damaged record is found before the backup is read.
    record.read(host, 0, Some(&old_authority))?;
    layout.shards = shards;
    let paths = layout.write(draft)?;
    let configs = paths.iter().map(|path| Config::load(path));
    let configs = configs.collect::<Result<Vec<_>>>()?;
    let holders = configs.iter().map(|config| config.credentials.clone());
    // The old authority's folder knows of keys that were issued after the backup.
    let last = KeyFile::load(&old_authority)
        .ok()
        .filter(|it| it.host == host);
    let noted = last.as_ref().map_or(0, |it| it.warrant.serial);
    let reached = record.reached(host, Some(&old_authority))?;

    let data = Folder::lock(&configs[0].data)?;
    let (store, _) = Store::open(data.disk.folder("state")?)?;
    let mut orders = OrderBook::default();
    let mut restored = import(next, &store, &mut orders)?;
    restored.policy = old.policy;
    if let Some(policy) = &mut restored.policy {
        policy.replicas = match replicas {
            Some(given) if layout.nodes.len() >= 3 => given,
            // Too few nodes for the old number is no wish for fewer.
            _ => policy.replicas.max(3),
        };
    }
    if restored.heritage.epoch == 1 {
        // Only a restore makes a key that replaces none, and 0.1.0 gave no order with a new key.
        orders.merge([Given::replacing_keys(backed_up)]);
    }
    let origin = Origin {
        epoch: restored.heritage.epoch,
        serial: backed_up,
    };
    let backed_up_orders = orders.clone();
    earlier.add_orders(host, &old_authority, origin, is_trial, &mut orders)?;
    let reach = Reach {
        epoch: origin.epoch,
        indexes: Vec::from_iter(restored.indexes.clone()),
    };
    // A backup that follows the cluster is such a record itself.
    let has_record = recency.is_some()
        || reach.is_noted_in_use(record, host, &old_authority)
        || reach::is_restored_since(&old_authority, origin.epoch)
        || (record.given_here(host)?.iter()).any(|it| backed_up_orders.lacks(it));
    ensure!(has_record || is_trial || earlier.without_orders, NO_ORDERS);
    let serials = [backed_up, noted, reached.serial];
    let serial = serials.into_iter().fold(orders.last_serial(), u32::max);
    let mut signing_key = match is_trial {
        true => KeyFile::with_serial(&key.key(), Warrant::TRIAL_SERIAL),
        false => KeyFile::issue(&key, serial, nodes_from(NodeId(1))),
    };
    let spared = record.spared_by(host, orders.last_serial());
    let is_forgotten = spared.is_none() && noted < orders.last_serial();
    signing_key.spared = succession::inherit(&key, last, spared, orders.last_serial(), &serials);
    let mut notes = Replacements::load(&record.of_host(host, Some(&old_authority), replaced::NOTE));
    // A trial believes every key.
    if !is_trial {
        let falls_short = |Note { reach, .. }: &Note| {
            let lacks = |(shard, index): &(_, _)| restored.indexes.get(shard) < Some(index);
            restored.heritage.epoch < reach.epoch || reach.indexes.iter().any(lacks)
        };
        if format >= MARKS_KEYS && backed_up != Warrant::TRIAL_SERIAL {
            // There may have been keys since, of which no record is left.
            let since = backed_up.max(orders.last_serial()).saturating_add(1);
            signing_key
                .spared
                .unmarked
                .push(since..signing_key.warrant.serial);
        }
        let mut if_safe = signing_key.clone();
        // A file has all that was saved before its key. A folder's copies may lag behind that.
        let may_fall_short = backed_up < orders.last_serial() || recency.is_some();
        if is_forgotten && (may_fall_short || fate.is_some()) {
            let known = orders.replaced_keys().map(|it| it.start).chain(serials);
            let lone = old.sites.is_lone().then_some(backed_up);
            succession::presume(&mut if_safe.spared, &key, known, lone);
            notes.forget_answers();
        }
        let ruled = notes.rule(&orders, &if_safe, falls_short, fate);
        if fate == Some(Fate::Safe) {
            signing_key = if_safe;
        }
        orders.merge(ruled.map_err(anyhow::Error::msg)?);
        let in_use = orders.last_serial()..signing_key.warrant.serial;
        orders.merge([Given::on_lost_proofs(in_use, true)]);
        survivors::ensure_none(host, &old.sites, purpose.old_nodes_stopped)?;
        if !purpose.old_nodes_stopped {
            survivors::ensure_none_joined(&old_authority, old.last_node, &orders)?;
        }
    }
    for (holder, node) in holders.clone().zip(nodes_from(NodeId(1))) {
        write_all(&holder, signing_key.share_file(node).into_iter().collect())?;
    }
    let (authority, mut shared) = (draft.join("authority"), key.for_nodes(&signing_key));
    write_all(&authority, [key.file()].into())?;
    // The epoch is chosen here and not at the founding, so that the note below is exact.
    let last = restored.heritage.epoch.max(orders.last_epoch());
    let epoch = epoch_after(last.max(reached.epoch) as u32, own_ms()).into();
    (restored.heritage.epoch, restored.has_new_epoch) = (epoch, true);
    shared.insert(FIRST_EPOCH.into(), format!("{epoch}\n"));
    for holder in holders.chain([authority.clone()]) {
        write_all(&holder, shared.clone())?;
        book::add(&holder.join(book::FILE), host, &orders)?;
    }
    if is_trial && ![backed_up, noted].contains(&Warrant::TRIAL_SERIAL) {
        book::add(&authority.join(INHERITED), host, &orders)?;
    }
    if !is_trial && fate == Some(Fate::Stolen) {
        // The next restore may go on from the old authority again.
        record.write(host, epoch, Some(&authority), &orders)?;
    }
    let serial = signing_key.warrant.serial;
    // The old authority may be read-only. The new one takes its place, and has just been written.
    (record.note(host, Some(&old_authority), Reached { serial, epoch })).ok();
    record.note(host, Some(&authority), Reached { serial, epoch })?;
    if !is_trial {
        reach::note_restored(&authority)?;
        record.note_restore(host, &old_authority, epoch);
    }
    // A later restore that has none of those notes goes by its clock, and must not be in this second.
    std::thread::sleep(Duration::from_millis(1000 - own_ms() % 1000));
    files::write_private(&data.path.join(NOTE), &serde_json::to_vec(&restored)?)?;

    if let Some(super::folder::Recency { as_of, given_up }) = recency {
        let as_of = humantime::format_rfc3339_seconds(as_of);
        match &Vec::from_iter(given_up.iter().map(u16::to_string)).join(", ")[..] {
            "" => println!("The backup holds every edit that was saved before {as_of}."),
            shards => println!(
                "These shards were given up, so the backup has only an older copy of them, or none, \
                 and their disks may hold more: {shards}. Of the others, it holds every edit that \
                 was saved before {as_of}."
            ),
        }
    }
    if is_trial {
        println!(
            "This is a trial. Only personal servers that never met the real host will use it."
        );
    }
    Ok(())
}

fn import(
    mut next: impl FnMut() -> Result<Record>,
    store: &Store,
    orders: &mut OrderBook,
) -> Result<Restored> {
    let (mut indexes, mut current) = (BTreeMap::new(), None::<(ShardId, u64, Import)>);
    let mut groups = BTreeMap::new();
    loop {
        match (next()?, current.take()) {
            (Record::Shard(shard, index), unfinished) => {
                unfinished.map_or(Ok(()), |(.., import)| import.abandon())?;
                current = Some((shard, index, Import::new(store, shard)));
            }
            (Record::Chunk { bytes, last: false }, Some((shard, index, mut import))) => {
                import.take(index, &bytes)?;
                current = Some((shard, index, import));
            }
            (Record::Chunk { bytes, last: true }, Some((shard, index, mut import))) => {
                import.end(index, &bytes)?;
                let state = import.finish(store, index)?;
                state.review_dead_ends()?;
                // With blocks that no node could read, the catalog's word has to do.
                groups.insert(shard, state.groups().unwrap_or_default());
                indexes.insert(shard, index);
            }
            (Record::Unreadable(shard), None) => {
                tracing::warn!(%shard, "the backup has blocks of this shard that cannot be read");
            }
            (Record::Orders(book), None) => drop(orders.merge(book.iter())),
            (Record::End(mut heritage), None) => {
                // The copy of a shard that was given up is older than a catalog that was recovered without it.
                for (shard, groups) in groups {
                    heritage.list_groups(shard, groups);
                }
                return Ok(Restored {
                    heritage,
                    indexes,
                    has_new_epoch: false,
                    policy: None,
                });
            }
            _ => bail!(DAMAGED),
        }
    }
}
