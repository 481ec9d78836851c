//! Replacing the secrets that all nodes share: the signing key, and the admin token.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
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

/// Replaces both, since `node` was removed while it could not be made to erase them.
pub(crate) fn replace_after_removal(record: &OrderArgs, node: NodeId) -> Result<()> {
    let mut client = record.node.client()?;
    let authority = record.authority_of(&client)?.with_context(|| {
        format!(
            "node {node} did not erase the signing key and the admin token, and both are still \
             valid. Run this again with --authority to replace them, or with --keep-secrets if you \
             have erased its folder"
        )
    })?;
    // A later epoch's number is at least the time of its beginning, in seconds.
    let epoch = client.get::<Value>("/status")?["epoch"].as_u64();
    if epoch.is_none_or(|began_s| own_ms() / 1000 >= began_s + RETURNING.as_secs()) {
        return replace(record, client, &authority, true);
    }
    let mut file = KeyFile::load(&authority)?;
    let spread = spread_with_new_token(record, &mut client, &mut file)?;
    file.save(&authority)?;
    println!(
        "The signing key is kept, since lost edits are still returning by its proofs. If node \
         {node} may be in other hands, run `hearth cluster replace-key`."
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
