//! `hearth cluster recover`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use hearth_replica::NodeId;

use super::sparing::Images;
use super::{Notes, Report, advice, epoch_after};
use crate::node::clock::own_ms;
use crate::ops::admin::secrets;
use crate::ops::backup::Reach;
use crate::ops::cluster::numbers;
use crate::ops::orders::OrderArgs;
use crate::ops::orders::trials::Word;
use crate::ops::replaced::{self, Fate, FateArg, Replacements};

#[derive(Debug, Args)]
pub(crate) struct RecoverArgs {
    /// Accepts that saved edits may be gone, and that their numbers will be given again.
    #[arg(long, required = true)]
    accept_loss: bool,
    /// Goes on though these nodes are away, and gives up whatever only they hold. Of a
    /// shard with two histories, it gives up the one on these nodes.
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    without: Vec<u16>,
    /// Goes on though the copies that are left have nothing of some groups.
    #[arg(long)]
    without_groups: bool,
    /// Goes on though a backup has more than the copies that are left.
    #[arg(long)]
    without_backup: bool,
    /// Goes on though a purge or another order may have no copy in reach.
    #[arg(long)]
    without_orders: bool,
    /// Whether images of the nodes were put back. If so, any shard may lack a retraction, and all texts
    /// and files are erased. The command asks if it cannot tell.
    #[arg(long, value_name = "WORD")]
    images: Option<Images>,
    /// Goes above this epoch, which members have seen though no note or node remembers it.
    #[arg(
        long,
        value_name = "EPOCH",
        default_value_t = 0,
        hide_default_value = true
    )]
    above: u32,
    #[command(flatten)]
    record: OrderArgs,
    #[command(flatten)]
    word: Word,
    #[command(flatten)]
    fate: FateArg,
}

impl RecoverArgs {
    pub(crate) fn run(self) -> Result<()> {
        let (record, client) = (&self.record, self.record.node.client()?);
        let key = record.remind(&client, &self.word)?;
        let noted = record.reached(&client)?.epoch as u32;
        let last = client.get::<u32>("/epoch")?.max(noted).max(self.above);
        let epoch = epoch_after(last, own_ms());
        ensure!(epoch > last, "there is no epoch above {last}");
        record.note_reached(&client, epoch.into()).context(
            "no epoch has begun, because it could not be noted; name a folder that you can write \
             to with --orders",
        )?;
        let without = Vec::from_iter(self.without.iter().map(u16::to_string)).join(",");
        let authority = record.authority_of(&client)?;
        let records = record.beside_orders(&client, "json")?;
        let has_record = authority.is_some() || records.iter().any(|it| it.exists());
        let last_node = authority.map_or(Ok(NodeId(0)), |it| numbers::last(&it))?;
        let path = format!(
            "/epoch?epoch={epoch}&without={without}&withoutGroups={}&withoutBackup={}&lastNode={last_node}",
            self.without_groups, self.without_backup
        );
        let (last_elsewhere, was_real) = record.last_elsewhere(&client, &self.word)?;
        let notes = Notes {
            last_elsewhere,
            was_real,
            key,
            backups: Reach::noted(record, &client)?,
            replacements: Replacements::load(&record.of_host(&client, replaced::NOTE)?),
            fate: self.fate.replaced_keys,
            images: self.images,
            lacks_orders: !has_record && !self.without_orders,
        };
        let Report {
            epoch,
            has_new_catalog,
            lost,
            lost_groups,
            has_given_up,
            late,
            caches: (kept, emptied),
            unreadable,
        } = client.post(&path, &notes)?;
        println!("Epoch {epoch} has begun.");
        record.note_recovery(&client, epoch.into())?;
        if notes.fate == Some(Fate::Stolen) {
            record.write_down(&client)?;
        }
        record.end_trials(&client)?;
        if emptied > 0 {
            println!(
                "{emptied} shard(s) may have lost a retraction, so their posts are blank until their \
                 owners return. {kept} have kept their texts and files."
            );
        }
        if has_new_catalog {
            println!(
                "No node had the catalog, so it lists only the groups that the disks still hold. A \
                 backup may have more. Set the policy, the zones and the URLs again."
            );
        }
        for part in unreadable {
            println!("This cannot be read in {part}.");
        }
        ensure!(
            late.is_empty(),
            "these shards did not resume: {}; no group can be founded until they have, so check \
             that all nodes are running and try again",
            late.join(", ")
        );
        ensure!(
            lost.is_empty(),
            "these shards did not resume: {}; no running node has a copy of them, so bring back a \
             disk of each and try again, restore a backup, or run `hearth cluster give-up`. Their \
             groups are out of reach: {}",
            lost.join(", "),
            advice::name_groups(&lost_groups)
        );
        secrets::replace_if_ordered(record, notes.fate)?;
        let which = if has_given_up {
            " that is not given up"
        } else {
            ""
        };
        println!("Every shard{which} has a leader. Writes resume as the empty nodes catch up.");
        Ok(())
    }
}
