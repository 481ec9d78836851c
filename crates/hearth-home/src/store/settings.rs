//! What the server remembers of its host, and whose recovery phrase it has shown.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_client::{GRACE_MS, Grace, Network, Vetting, now_ms};
use hearth_core::{Action, Did};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{damaged, execute, rows};
use crate::Error;
use crate::fence::Fence;

/// The group servers that this personal server talks to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Host {
    /// Their addresses.
    pub(crate) servers: Vec<String>,
    /// Further addresses, which they have named themselves.
    pub(crate) learned: Vec<String>,
    /// Those of either kind that follow this server's groups, and so are tried first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) pool: Vec<String>,
    /// The certificates to trust for them (PEM), if not the system's.
    pub(crate) roots: Option<String>,
    /// The host's key, once it was given or first seen.
    pub(crate) key: Option<hearth_core::PublicKey>,
    /// The serial of their newest signing key so far.
    pub(crate) serial: u32,
    /// For how long they may use the one before, by this machine's date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) grace: Option<Grace>,
    /// Their highest epoch so far.
    pub(crate) epoch: Option<u32>,
    /// Set while only a peer has shown that epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) provisional: Option<Provisional>,
    /// Whether they have ever lost data while this server was off or asleep.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) slept_through_loss: bool,
    /// The members here who were in no group that this server followed at such a loss, and so none that had their revocations.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) unwatched_at_loss: Vec<Did>,
    /// How far their clock is ahead of this machine's.
    pub(crate) skew_ms: i64,
    /// What their greetings are checked against.
    #[serde(default)]
    pub(crate) vetting: Vetting,
    /// Whether its addresses came from an invite, and so are dialled only through the fence.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_fenced: bool,
    /// This run's fence.
    #[serde(skip)]
    pub(crate) fence: Fence,
}

/// What an epoch rests on that the host itself has yet to state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Provisional {
    /// The serial of the key that signed the peer's view.
    pub(crate) serial: u32,
    /// The highest epoch that was known without any peer's word.
    pub(crate) sure: Option<u32>,
}

impl Host {
    /// Its highest epoch that does not rest on a peer's word.
    pub(crate) fn sure_epoch(&self) -> Option<u32> {
        self.provisional.map_or(self.epoch, |it| it.sure)
    }

    /// Keeps the client's grace, at this date. The client's clock may not outlast a restart.
    pub(crate) fn keep_grace(&mut self, grace: Grace, date_ms: u64) {
        let ends_ms = date_ms + grace.ends_ms.saturating_sub(now_ms());
        self.grace = Some(Grace { ends_ms, ..grace });
    }

    /// What is left of it for a client that starts at this date. A date that has gone back adds nothing.
    pub(crate) fn grace_at(&self, date_ms: u64) -> Option<Grace> {
        let grace = self.grace?;
        let left_ms = grace.ends_ms.checked_sub(date_ms);
        let ends_ms = now_ms() + left_ms.filter(|it| *it <= GRACE_MS)?;
        Some(Grace { ends_ms, ..grace })
    }

    /// How to reach it.
    pub(crate) fn network(&self) -> Result<Network, Error> {
        let servers = self.servers.iter().map(|address| address.parse());
        let learned = self.learned.iter().filter_map(|it| it.parse().ok());
        let network = Network::new(servers.collect::<Result<_, _>>()?).with_learned(learned);
        let network = network.with_pool(self.pool.iter().filter_map(|it| it.parse().ok()));
        let network = network.with_vetting(self.vetting.clone());
        let network = match self.is_fenced {
            true => network.with_dialer(Arc::new(self.fence.clone())),
            false => network,
        };
        match &self.roots {
            Some(pem) => network
                .with_roots(pem.as_bytes())
                .map_err(|error| Error::Invalid(error.to_string())),
            None => Ok(network),
        }
    }
}

/// The host that was last stored.
pub(crate) fn host(db: &Connection) -> Result<Host, Error> {
    let sql = "SELECT value FROM settings WHERE name = 'host'";
    let mut found = rows(db, sql, [], |row| {
        serde_json::from_str(&row.get::<_, String>(0)?).map_err(damaged)
    })?;
    Ok(found.pop().unwrap_or_default())
}

/// Remembers the host.
#[expect(clippy::expect_used, reason = "plain data always encodes")]
pub(crate) fn set_host(db: &Connection, host: &Host) -> Result<(), Error> {
    let value = serde_json::to_string(host).expect("plain data");
    execute(db, "REPLACE INTO settings VALUES ('host', ?)", [value]).map(drop)
}

/// The file whose directives bind this server, if it was ever given one.
pub(crate) fn directives(db: &Connection) -> Result<Option<PathBuf>, Error> {
    let sql = "SELECT value FROM settings WHERE name = 'directives'";
    let mut found = rows(db, sql, [], |row| Ok(OsString::from_vec(row.get(0)?)))?;
    Ok(found.pop().map(PathBuf::from))
}

/// Remembers that file.
pub(crate) fn set_directives(db: &Connection, file: &Path) -> Result<(), Error> {
    let sql = "REPLACE INTO settings VALUES ('directives', ?)";
    execute(db, sql, [file.as_os_str().as_bytes()]).map(drop)
}

/// The root key's word for some of a member's devices that was last stored.
pub(crate) fn vouch(db: &Connection, member: Did) -> Result<Option<Action>, Error> {
    let sql = "SELECT value FROM settings WHERE name = 'vouch of ' || ?";
    let mut found = rows(db, sql, [member.as_str()], |row| {
        serde_json::from_str(&row.get::<_, String>(0)?).map_err(damaged)
    })?;
    Ok(found.pop())
}

/// Remembers that word.
#[expect(clippy::expect_used, reason = "plain data always encodes")]
pub(crate) fn set_vouch(db: &Connection, member: Did, vouch: &Action) -> Result<(), Error> {
    let value = serde_json::to_string(vouch).expect("plain data");
    let sql = "REPLACE INTO settings VALUES ('vouch of ' || ?, ?)";
    execute(db, sql, [member.as_str(), &value]).map(drop)
}

/// Remembers that a member has been shown their recovery phrase.
pub(crate) fn note_phrase_shown(db: &Connection, member: Did) -> Result<(), Error> {
    let sql = "REPLACE INTO settings VALUES ('phrase shown to ' || ?, '')";
    execute(db, sql, [member.as_str()]).map(drop)
}

/// Whether they have.
pub(crate) fn was_phrase_shown(db: &Connection, member: Did) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM settings WHERE name = 'phrase shown to ' || ?";
    Ok(!rows(db, sql, [member.as_str()], |_| Ok(()))?.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_keys_minute_outlasts_a_restart_and_is_never_made_longer() {
        let (mut host, lowest, date_ms) = (Host::default(), 3, 1 << 40);
        let ends_ms = now_ms() + GRACE_MS;
        host.keep_grace(Grace { lowest, ends_ms }, date_ms);
        let host: Host = serde_json::from_str(&serde_json::to_string(&host).unwrap()).unwrap();
        let left = host.grace_at(date_ms + 10_000).unwrap();
        assert!(left.lowest == lowest && left.ends_ms <= now_ms() + GRACE_MS - 10_000);
        assert_eq!(host.grace_at(date_ms + GRACE_MS + 1), None);
        assert_eq!(host.grace_at(date_ms - GRACE_MS), None);
    }
}
