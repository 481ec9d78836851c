//! Replacing the secrets that all nodes share: the signing key, and the admin token.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use hearth_core::format::trust::Spared;
use hearth_core::{Hash, Warrant};
use hearth_replica::NodeId;
use hearth_replica::catalog::{Given, Order};
use serde_json::Value;

use super::{AdminClient, new_tokens};
use crate::credentials::signing::KeyFile;
use crate::credentials::succession::{Exposed, Succession};
use crate::credentials::{HOST_KEY, HostKey, lone};
use crate::node::signing::Spread;
use crate::node::trust;
use crate::ops::cluster::numbers;
use crate::ops::orders::{self, OrderArgs};
use crate::ops::removals::Removals;
use crate::ops::replaced::{self, Fate, Note, Replacements};

/// Why the key is replaced, and what goes with it.
#[derive(Clone, Debug, Args)]
pub(crate) struct Replacement {
    /// Also gives every node a new admin token.
    #[arg(long)]
    with_token: bool,
    /// What may be in other hands. The proofs that a thief of that could forge become void. If a lost
    /// edit may depend on the answer, the command asks [default: one-disk; if that would void every proof, a disaster asks]
    #[arg(long, value_name = "WHAT")]
    exposed: Option<Exposed>,
    /// The nodes whose disks may be in other hands, if they are several.
    #[arg(
        long,
        value_name = "NODES",
        value_delimiter = ',',
        conflicts_with = "exposed"
    )]
    disks: Vec<u16>,
    /// For a removal, whether the node's copy of the key is known to be gone.
    #[arg(skip)]
    is_erased: Option<bool>,
    /// For a removal, the passes of the backups that were following before it.
    #[arg(skip)]
    backups: Vec<Hash>,
}

impl Replacement {
    fn after_removal(is_erased: bool, fate: Option<Fate>) -> Self {
        Self {
            with_token: !is_erased,
            exposed: fate.map(|fate| match fate {
                Fate::Safe => Exposed::AbsentDisks,
                Fate::Stolen => Exposed::All,
            }),
            is_erased: Some(is_erased),
            backups: Vec::new(),
            disks: Vec::new(),
        }
    }

    fn is_answered(&self) -> bool {
        self.exposed.is_some() || !self.disks.is_empty()
    }

    /// What is taken to be exposed. Nothing is assumed where lost edits depend on it.
    fn exposed(&self, succession: &Succession, authority: &Path) -> Result<Exposed> {
        let signs_proofs = succession.is_lone()
            || lone::noted(authority) == Some(succession.serial)
            || succession.is_released();
        let (usual, safe, stolen) = match self.is_erased.is_some() {
            true => (
                Exposed::AbsentDisks,
                "--replaced-keys safe",
                "--replaced-keys stolen",
            ),
            // One disk gives every proof. They stay void unless the operator calls them safe.
            false if signs_proofs && self.disks.is_empty() => {
                (Exposed::Nothing, "--exposed nothing", "--exposed all")
            }
            false => (Exposed::OneDisk, "--exposed one-disk", "--exposed all"),
        };
        let exposed = match self.exposed.unwrap_or(usual) {
            // The operator's "safe" covers every disk of such a host, and its proofs stay void without that.
            Exposed::AbsentDisks if signs_proofs => Exposed::Nothing,
            exposed => exposed,
        };
        ensure!(
            self.is_answered() || !succession.is_in_doubt(exposed),
            "the old secrets are still valid, so run this again. The host has had a disaster, and \
             some of what it lost may have yet to return. {}",
            replaced::question(safe, stolen)
        );
        Ok(exposed)
    }

    /// The next key. A lone node's old key is on no disk that is only assumed to be stolen, so it stays spared.
    fn issue(
        &self,
        succession: Succession,
        host: &HostKey,
        exposed: Exposed,
        authority: &Path,
    ) -> KeyFile {
        let spares = |all: &Spared, serial: &u32| all.serials.iter().any(|it| it.contains(serial));
        let lone = lone::noted(authority).filter(|it| spares(&succession.spared, it));
        let mut file = succession.issue(host, exposed, &self.disks);
        let kept = lone.filter(|it| !self.is_answered() && !spares(&file.spared, it));
        file.spared.serials.extend(kept.map(|it| it..it + 1));
        file
    }
}

/// The command `hearth cluster replace-key`.
pub(crate) fn replace_key(record: &OrderArgs, terms: &Replacement) -> Result<()> {
    let authority = record.authority.as_deref().context("give --authority")?;
    let client = record.node.client()?;
    host_key(&client, authority)?;
    // An authority may have only the host's key. Any note then stays until the next replacement.
    let removals = Removals::load(record, &client).ok();
    let theft = removals.iter().any(Removals::has_theft);
    let terms = Replacement {
        with_token: terms.with_token || removals.iter().any(|it| it.unfinished().is_some()),
        exposed: theft.then_some(Exposed::All).or(terms.exposed),
        ..terms.clone()
    };
    replace(record, client, authority, &terms)?;
    removals.map_or(Ok(()), Removals::finish)
}

/// Replaces the key, since whoever ran `node` may have a copy. The token goes too, unless the node
/// `has_erased` it.
pub(crate) fn replace_after_removal(
    record: &OrderArgs,
    node: NodeId,
    has_erased: bool,
    fate: Option<Fate>,
    mut backups: Vec<Hash>,
) -> Result<()> {
    let client = record.node.client()?;
    let authority = record.authority_of(&client)?.with_context(|| {
        format!(
            "the signing key and the admin token that node {node} had are still valid. Run this \
             again with --authority to replace them, or with --keep-secrets if its folder is erased \
             and no thief can have had the node"
        )
    })?;
    backups.retain(|_| fate != Some(Fate::Stolen));
    let terms = Replacement {
        backups,
        ..Replacement::after_removal(has_erased, fate)
    };
    replace(record, client, &authority, &terms)
}

/// Deals new shares, if too few of the nodes that a removal has left hold one.
pub(crate) fn deal_after_removal(record: &OrderArgs, fate: Option<Fate>) -> Result<()> {
    let client = record.node.client()?;
    if client.get::<Succession>("/signing-key")?.lacks_holders() {
        let authority = record.authority_of(&client)?.context(
            "too few of the nodes that are left hold a share of the keys that sign proofs. Run \
             `hearth cluster replace-key` to deal new ones",
        )?;
        replace(
            record,
            client,
            &authority,
            &Replacement::after_removal(true, fate),
        )?;
    }
    Ok(())
}

/// Makes a new key, if a recovery has taken on the orders of a restore that replaced the one in use.
#[expect(clippy::indexing_slicing, reason = "a missing key of JSON gives null")]
pub(crate) fn replace_if_ordered(record: &OrderArgs, fate: Option<Fate>) -> Result<()> {
    let client = record.node.client()?;
    let status: Value = client.get("/status")?;
    if status["leastSerial"].as_u64() <= status["serial"].as_u64() {
        return Ok(());
    }
    let authority = record.authority_of(&client)?.context(
        "the nodes sign with a key that another restore has replaced, so its edits cannot return. Run \
         `hearth cluster replace-key` with this cluster's --authority",
    )?;
    replace(
        record,
        client,
        &authority,
        &Replacement::after_removal(true, fate),
    )
}

/// Gives the nodes `file` with a new admin token, which `client` shows from then on.
#[expect(clippy::expect_used, reason = "it was just drawn")]
fn spread_with_new_token(
    record: &OrderArgs,
    client: &mut AdminClient,
    path: &str,
    file: &mut KeyFile,
    backups: &[Hash],
) -> Result<Spread> {
    file.draw_admin_token(backups.into());
    let token = file.admin_token().expect("it was just drawn");
    let write = |step: fn(&Path, &str) -> io::Result<()>| {
        if let Some(path) = &record.node.token_file
            && let Err(error) = step(path, token)
        {
            eprintln!(
                "warning: cannot write the new token to {} ({error}); take it from a node's \
                 credentials/admin.token",
                path.display()
            );
        }
    };
    write(new_tokens::note);
    let spread = client.post(path, file)?;
    client.use_token(token);
    (client.get::<Value>("/orders/book")).context(
        "the node did not take the new admin token; run `hearth cluster replace-key --with-token`",
    )?;
    write(new_tokens::settle);
    println!(
        "The admin token is new. Give credentials/admin.token to `hearth cluster follow`, and the \
         new view token to Prometheus."
    );
    if !backups.is_empty() {
        println!("A backup that was following while every node was up goes on without it.");
    }
    Ok(spread)
}

/// The host key in `authority`, which must be that of the node's host.
#[expect(clippy::indexing_slicing, reason = "a missing key of JSON gives null")]
fn host_key(client: &AdminClient, authority: &Path) -> Result<HostKey> {
    let host = HostKey::load(&authority.join(HOST_KEY))?;
    let status: Value = client.get("/status")?;
    ensure!(
        status["host"] == host.key().public().to_string(),
        "{} is another cluster's authority",
        authority.display()
    );
    Ok(host)
}

fn replace(
    record: &OrderArgs,
    mut client: AdminClient,
    authority: &Path,
    terms: &Replacement,
) -> Result<()> {
    let host = host_key(&client, authority)?;
    // Of two commands at once, the second goes on from the first one's key.
    let turn = File::open(authority.join(HOST_KEY))?;
    turn.lock()?;
    let mut succession: Succession = client.get("/signing-key")?;
    ensure!(
        succession.serial != Warrant::TRIAL_SERIAL,
        "this cluster is a trial, and with a new key it would pass for the real host"
    );
    if let (Some(Exposed::Nothing), Some(node)) = (terms.exposed, succession.away.first()) {
        bail!("node {node} is away, and would keep the old key; start it, or remove it");
    }
    // The node that is asked may have missed the last key, which the authority's folder has.
    // That of another of the host's clusters has a key and a token that were never this one's.
    let is_own = orders::is_authority_of(&client, authority)?;
    let old = KeyFile::load(authority).ok().filter(|_| is_own);
    old.iter().for_each(|it| succession.catch_up(it));
    let exposed = terms.exposed(&succession, authority)?;
    let is_alone = succession.present.len() == 1;
    if let Some(keys) = succession.needed_since_upgrade() {
        client.post::<Value>("/orders", &Given::on_lost_proofs(keys, true).order)?;
    }
    let unused = NodeId(numbers::last(authority)?.0.saturating_add(1));
    succession.next_node = succession.next_node.max(unused);
    let path = format!("/signing-key?after={}", succession.serial);
    let mut file = (old.iter()).fold(
        terms.issue(succession, &host, exposed, authority),
        KeyFile::with_token_of,
    );
    let Warrant { serial, key, .. } = file.warrant;
    if exposed == Exposed::All {
        // A restore may have the orders, and no record of what was spared.
        client.post::<Value>("/orders", &Given::on_lost_proofs(0..serial, false).order)?;
    }
    record.note_spared(&file);
    let is_begun = (record.node.token_file.iter()).any(|it| !new_tokens::noted(it).is_empty());
    let spread = match terms.with_token || is_begun || exposed == Exposed::All {
        true => spread_with_new_token(record, &mut client, &path, &mut file, &terms.backups)?,
        false => client.post(&path, &file)?,
    };
    if is_own && let Err(error) = file.save(authority) {
        eprintln!("warning: {error:#}; copy signing.key there from a node's credentials");
    }
    // The second node may have its token already.
    if is_own
        && is_alone
        && let Err(error) = lone::note(authority, serial)
    {
        eprintln!("warning: {error:#}");
    }
    let done = format!("The signing key is now {key}, serial {serial}.");
    record.give(&client, Order::ReplaceKey(serial), &done)?;
    if !spread.away.is_empty() {
        // By then a node that is cut off believes no attestation.
        std::thread::sleep(trust::LEASE);
    }
    let (reach, shards_terms) = client.get("/reach")?;
    let note = Note {
        reach,
        terms: shards_terms,
        is_answered: terms.is_answered(),
        is_open: !spread.away.is_empty() || !spread.failed.is_empty(),
    };
    if let Err(error) = Replacements::add(&record.of_host(&client, replaced::NOTE)?, serial, note) {
        eprintln!("warning: {error:#}");
    }
    report(spread, authority)
}

fn report(Spread { away, failed }: Spread, authority: &Path) -> Result<()> {
    for node in away {
        println!("Node {node} cannot be reached. It takes the key when it is back.");
    }
    let failed = failed
        .iter()
        .map(|(node, why)| format!("node {node}: {why}"));
    let failed = failed.collect::<Vec<_>>().join("; ");
    ensure!(
        failed.is_empty(),
        "a node signs with the key but could not keep it ({failed}); copy signing.key from {} into \
         its credentials, and admin.token from another node",
        authority.display()
    );
    Ok(())
}

#[test]
fn a_plain_replacement_on_one_node_leaves_its_proofs_to_the_operators_word() {
    use crate::credentials::shares::{ProofKeys, nodes_from};

    let (host, authority) = (HostKey::generate(), tempfile::tempdir().unwrap());
    let dealt = &ProofKeys::issue(&host, 7, nodes_from(NodeId(1)));
    let safe = Some(Exposed::AbsentDisks);
    for (nodes, proof_keys, exposed, is_erased, is_spared) in [
        (&[1][..], dealt, None, None, true),
        (&[1], dealt, Some(Exposed::OneDisk), None, false),
        (&[1, 2, 3], dealt, None, None, false),
        (&[1, 2, 3], &ProofKeys::default(), None, None, true),
        // A dead node has been removed from a host that has an earlier release's key.
        (&[1, 2], &ProofKeys::default(), None, Some(false), true),
        // The only node has been removed, after another had joined.
        (&[2], dealt, None, Some(true), true),
        (&[2], dealt, safe, Some(false), true),
        (&[2], dealt, None, Some(false), true),
        (&[2], dealt, Some(Exposed::All), Some(true), false),
        (&[2, 3, 4], dealt, safe, Some(true), false),
    ] {
        let succession = Succession {
            serial: 7,
            least_serial: 7,
            proof_keys: proof_keys.clone(),
            spared: Default::default(),
            needed: Vec::new(),
            epoch: 1,
            present: nodes.iter().copied().map(NodeId).collect(),
            away: Vec::new(),
            next_node: NodeId(4),
        };
        let terms = Replacement {
            with_token: false,
            exposed,
            disks: Vec::new(),
            is_erased,
            backups: Vec::new(),
        };
        let exposed = terms.exposed(&succession, authority.path()).unwrap();
        let file = succession.issue(&host, exposed, &[]);
        assert_eq!(file.spared.serials.contains(&(7..8)), is_spared);
    }
}

#[test]
fn a_grown_host_spares_its_lone_key_until_the_operator_calls_a_disk_stolen() {
    use crate::credentials::shares::{ProofKeys, nodes_from};

    let (host, authority) = (HostKey::generate(), tempfile::tempdir().unwrap());
    lone::note(authority.path(), 7).unwrap();
    let (mut serial, mut spared) = (7, Spared::default());
    for (exposed, is_erased, is_spared) in [
        (None, Some(false), true),
        (None, None, true),
        (Some(Exposed::OneDisk), None, false),
        (None, None, false),
    ] {
        let succession = Succession {
            serial,
            least_serial: serial,
            proof_keys: ProofKeys::issue(&host, serial, nodes_from(NodeId(1))),
            spared,
            needed: Vec::new(),
            epoch: 1,
            present: [1, 2, 3].map(NodeId).into(),
            away: Vec::new(),
            next_node: NodeId(4),
        };
        let terms = Replacement {
            exposed,
            is_erased,
            ..Replacement::after_removal(true, None)
        };
        let exposed = terms.exposed(&succession, authority.path()).unwrap();
        let file = terms.issue(succession, &host, exposed, authority.path());
        assert_eq!(file.spared.serials.contains(&(7..8)), is_spared);
        (serial, spared) = (file.warrant.serial, file.spared);
    }
}
