//! Replacing the secrets that all nodes share: the signing key, and the admin token.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hearth_core::Warrant;
use hearth_replica::NodeId;
use hearth_replica::catalog::Order;
use serde_json::Value;

use super::AdminClient;
use crate::credentials::{HOST_KEY, HostKey, new_admin_token};
use crate::node::clock::own_ms;
use crate::orders::operator::OrderArgs;
use crate::signing::{KeyFile, Spread};
use crate::{files, trust};

/// For this long after a disaster, members may still return with proofs that a new key would void.
const RETURNING: Duration = Duration::from_secs(30 * 86_400);

/// The command `hearth cluster replace-key`.
pub(super) fn replace_key(record: &OrderArgs, with_token: bool) -> Result<()> {
    let authority = record.authority.as_deref().context("give --authority")?;
    replace(record, record.node.client()?, authority, with_token)
}

/// Replaces both, since `node` was removed while it could not be made to erase them.
pub(crate) fn replace_after_removal(record: &OrderArgs, node: NodeId) -> Result<()> {
    let client = record.node.client()?;
    // A later epoch's number is at least the time of its beginning, in seconds.
    let epoch = client.get::<Value>("/status")?["epoch"].as_u64();
    if epoch.is_some_and(|began_s| own_ms() / 1000 < began_s + RETURNING.as_secs()) {
        println!(
            "The signing key is kept, since lost edits are still returning by its proofs. If node \
             {node} may be in other hands, run `hearth cluster replace-key --with-token`."
        );
        return Ok(());
    }
    let authority = record.authority_of(&client)?.with_context(|| {
        format!(
            "node {node} did not erase the signing key and the admin token, and both are still \
             valid. Run this again with --authority to replace them, or with --keep-secrets if you \
             have erased its folder"
        )
    })?;
    replace(record, client, &authority, true)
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
    let last = KeyFile::load(authority).map_or(last, |it| it.warrant.serial.max(last));
    let mut file = KeyFile::issue(&host, last);
    file.admin_token = with_token.then(|| new_admin_token().trim().into());
    let Spread { away, failed } = client.post("/signing-key", &file)?;
    if let Some(token) = file.admin_token.take() {
        client.use_token(&token);
        println!(
            "The admin token is new. Give credentials/admin.token to `hearth cluster follow`, and \
             the new view token to Prometheus."
        );
        if let Some(path) = &record.node.token_file
            && let Err(error) = files::write_private(path, format!("{token}\n").as_bytes())
        {
            eprintln!("warning: cannot write it to {}: {error}", path.display());
        }
    }
    let Warrant { serial, key, .. } = file.warrant;
    if record.has_authority(&client)? {
        file.save(authority)?;
    }
    let done = format!("The signing key is now {key}, serial {serial}.");
    record.give(&client, Order::ReplaceKey(serial), &done)?;
    if !away.is_empty() {
        // By then a node that is cut off believes no attestation.
        std::thread::sleep(trust::LEASE);
    }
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
         its credentials",
        authority.display()
    );
    Ok(())
}
