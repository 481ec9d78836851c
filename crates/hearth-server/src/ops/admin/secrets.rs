//! Replacing the secrets that all nodes share: the signing key, and the admin token.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use hearth_core::Warrant;
use hearth_replica::NodeId;
use hearth_replica::catalog::Order;
use serde_json::Value;

use super::AdminClient;
use crate::credentials::signing::KeyFile;
use crate::credentials::{HOST_KEY, HostKey};
use crate::files;
use crate::node::clock::own_ms;
use crate::node::signing::Spread;
use crate::node::trust;
use crate::ops::orders::OrderArgs;

/// For this long after a disaster, members may still return with proofs that a new key would void.
const RETURNING: Duration = Duration::from_secs(30 * 86_400);

/// The command `hearth cluster replace-key`.
pub(crate) fn replace_key(record: &OrderArgs, with_token: bool) -> Result<()> {
    let authority = record.authority.as_deref().context("give --authority")?;
    replace(record, record.node.client()?, authority, with_token)
}

/// What is to become of the secrets of a node that is removed while it cannot be made to erase them.
#[derive(Debug, Args)]
#[group(multiple = false)]
pub(crate) struct Disposal {
    /// Replaces the signing key and the admin token if the node is away, even just after a restore or a
    /// recovery. Lost edits that have yet to return are then checked as new ones.
    #[arg(long)]
    replace_key: bool,
    /// Replaces only the admin token if the node is away. Whoever has its disk can still sign for the host.
    #[arg(long)]
    keep_key: bool,
    /// Keeps the signing key and the admin token, though the node is away and cannot erase them.
    #[arg(long)]
    pub(crate) keep_secrets: bool,
}

impl Disposal {
    /// Fails if lost edits may still be returning, and the operator has not chosen. A thief's forgery has
    /// the same bytes as a true proof by the old key, so only they can tell which is the greater risk.
    pub(crate) fn check(&self, client: &AdminClient, node: NodeId) -> Result<()> {
        if self.replace_key || self.keep_key || self.keep_secrets {
            return Ok(());
        }
        // A later epoch's number is at least the time of its beginning, in seconds.
        let began_s: u64 = serde_json::from_value(client.get::<Value>("/status")?["epoch"].take())?;
        ensure!(
            own_ms() / 1000 >= began_s + RETURNING.as_secs(),
            "node {node} cannot be made to erase the signing key, and edits that were lost in the \
             last restore or recovery may still return by that key's proofs. Run this again with \
             one of these:\n  \
             --replace-key   if its disk may be in other hands. Lost edits that have yet to return \
             are then checked as new ones, and some can be rejected\n  \
             --keep-key      if it is not. Only the admin token is replaced\n  \
             --keep-secrets  if you have erased it"
        );
        Ok(())
    }
}

/// Replaces them as `disposal` says, since `node` was removed while it could not be made to erase them.
pub(crate) fn replace_after_removal(
    record: &OrderArgs,
    node: NodeId,
    disposal: &Disposal,
) -> Result<()> {
    let mut client = record.node.client()?;
    // It may have gone away only while it was being emptied.
    disposal.check(&client, node)?;
    let authority = record.authority_of(&client)?.with_context(|| {
        format!(
            "node {node} did not erase the signing key and the admin token, and both are still \
             valid. Run this again with --authority to replace them, or with --keep-secrets if you \
             have erased its folder"
        )
    })?;
    if !disposal.keep_key {
        return replace(record, client, &authority, true);
    }
    let mut file = KeyFile::load(&authority)?;
    let spread = spread_with_new_token(record, &mut client, &mut file)?;
    file.save(&authority)?;
    println!(
        "The signing key is kept. Should node {node} come into other hands, run `hearth cluster \
         replace-key`."
    );
    report(spread, &authority)
}

/// Gives the nodes `file` with a new admin token, which `client` shows from then on.
fn spread_with_new_token(
    record: &OrderArgs,
    client: &mut AdminClient,
    file: &mut KeyFile,
) -> Result<Spread> {
    file.draw_admin_token();
    let spread = client.post("/signing-key", file)?;
    let token = file.admin_token().expect("it was just drawn");
    client.use_token(token);
    (client.get::<Value>("/orders/book")).context(
        "the node did not take the new admin token; run `hearth cluster replace-key --with-token`",
    )?;
    println!(
        "The admin token is new. Give credentials/admin.token to `hearth cluster follow`, and the \
         new view token to Prometheus."
    );
    if let Some(path) = &record.node.token_file
        && let Err(error) = files::write_private(path, format!("{token}\n").as_bytes())
    {
        eprintln!("warning: cannot write it to {}: {error}", path.display());
    }
    Ok(spread)
}

fn replace(
    record: &OrderArgs,
    mut client: AdminClient,
    authority: &Path,
    with_token: bool,
) -> Result<()> {
    let host = HostKey::load(&authority.join(HOST_KEY))?.key();
    let status: Value = client.get("/status")?;
    ensure!(
        status["host"] == host.public().to_string(),
        "{} is another cluster's authority",
        authority.display()
    );
    // The node that is asked may have missed the last key, which the authority's folder has.
    let last = serde_json::from_value::<u32>(status["serial"].clone())?;
    ensure!(
        last != Warrant::TRIAL_SERIAL,
        "this cluster is a trial, and with a new key it would pass for the real host"
    );
    let mut file = match KeyFile::load(authority) {
        Ok(old) => KeyFile::issue(&host, old.warrant.serial.max(last)).with_token_of(&old),
        Err(_) => KeyFile::issue(&host, last),
    };
    let spread = match with_token {
        true => spread_with_new_token(record, &mut client, &mut file)?,
        false => client.post("/signing-key", &file)?,
    };
    let Warrant { serial, key, .. } = file.warrant;
    if record.has_authority(&client)? {
        file.save(authority)?;
    }
    let done = format!("The signing key is now {key}, serial {serial}.");
    record.give(&client, Order::ReplaceKey(serial), &done)?;
    if !spread.away.is_empty() {
        // By then a node that is cut off believes no attestation.
        std::thread::sleep(trust::LEASE);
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
