//! Checking that whoever answers at an address is one of the host's own servers.

use std::collections::BTreeSet;
use std::io;

use hearth_core::wire::{ENDORSES_SINCE_RULES, Hello};
use hearth_core::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::{Address, Probation};

const UNPROVED: &str = "it does not show that it is one of the host's servers; if the host runs an earlier \
    release, its operator must upgrade it";

/// What a client has learnt from its host's greetings. It should outlast a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vetting {
    /// The keys of the relays that the host has revoked.
    revoked: BTreeSet<PublicKey>,
    /// The serial of the newest signing key that a greeting has shown. A removed node may keep an older one.
    #[serde(default)]
    serial: u32,
}

impl Vetting {
    /// Judges the greeting that came from `address` in a TLS session with these names. Without TLS, anyone on the
    /// way can read the connection, whoever is at its end.
    pub(super) fn check(
        &self,
        address: &Address,
        sessions: Option<[Hash; 2]>,
        hello: &Hello,
    ) -> io::Result<Option<Probation>> {
        let refuse = |why: &str| Err(io::Error::other(why));
        let is_older = hello.rules < Some(ENDORSES_SINCE_RULES);
        let identity = match &hello.identity {
            _ if sessions.is_none() => return Ok(None),
            None => return refuse(UNPROVED),
            Some(identity) => identity,
        };
        identity.verify(hello).map_err(io::Error::other)?;
        let approach = &identity.approach;
        let is_ours = sessions
            .zip(approach.session)
            .is_some_and(|(ours, it)| ours.contains(&it));
        let is_named = approach.urls.contains(&address.to_string());
        if (identity.relay).is_some_and(|(key, _)| self.revoked.contains(&key)) {
            return refuse("the host has revoked this relay");
        } else if identity.relay.is_none()
            && hello.warrant.is_some_and(|it| it.serial < self.serial)
        {
            return refuse("it is a trial restore, or signs with a key that the host has replaced");
        } else if !is_ours && !is_named {
            return refuse(
                "something that the host does not name ends TLS at this address; if that is the \
                 operator's proxy, they must give its URL to the server with --proxy-url",
            );
        }
        match is_ours && identity.relay.is_none() {
            true => Ok(None),
            false if is_older => refuse(UNPROVED),
            false => Ok(Some(Probation::of(hello, self.serial))),
        }
    }

    /// Takes note of a greeting that has passed the check, and is from the right host.
    pub(super) fn learn(&mut self, hello: &Hello) {
        let newer = hello.warrant.filter(|it| it.serial > self.serial);
        if let Some(warrant) = newer.filter(|it| it.verify(hello.host).is_ok()) {
            self.serial = warrant.serial;
        }
        let signed = hello.revocations.as_ref();
        let revoked = signed.and_then(|it| it.verify(hello.host).ok());
        (self.revoked).extend(revoked.into_iter().flat_map(|it| it.keys));
    }
}
