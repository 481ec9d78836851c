//! Checking that whoever answers at an address is one of the host's own servers.

use std::collections::BTreeSet;
use std::io;

use hearth_core::wire::{ANY_PROXY, CHALLENGE_BYTES, ENDORSES_SINCE_RULES, Hello};
use hearth_core::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::{Address, Probation};

const UNPROVED: &str = "it does not show that it is one of the host's servers; if the operator says that the \
    host runs an earlier release, start `hearth home` once with --older-host";

/// What a client has learnt from its host's greetings, and from its member. It should outlast a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vetting {
    /// Whether a server of an earlier release need prove only what that could. Any stranger can pose as one.
    #[serde(default)]
    allows_older: bool,
    /// The keys of the relays that the host has revoked.
    revoked: BTreeSet<PublicKey>,
    /// The serial of the newest signing key that a greeting has shown. A removed node may keep an older one.
    #[serde(default)]
    serial: u32,
}

impl Vetting {
    /// Takes an earlier release's greetings, until one of this release has come.
    pub fn allow_older_host(&mut self) {
        self.allows_older = true;
    }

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
        let is_excused = is_older && self.allows_older;
        let identity = match &hello.identity {
            _ if sessions.is_none() => return Ok(None),
            // A stranger can take the identity out of a greeting, but cannot shorten a challenge that works.
            None if is_excused && hello.challenge.len() < CHALLENGE_BYTES => return Ok(None),
            None => return refuse(UNPROVED),
            Some(identity) => identity,
        };
        identity.verify(hello).map_err(io::Error::other)?;
        let approach = &identity.approach;
        let is_ours = sessions
            .zip(approach.session)
            .is_some_and(|(ours, it)| ours.contains(&it));
        let names = |url: &str| approach.urls.iter().any(|it| it == url);
        let is_named = names(&address.to_string())
            || is_excused && self.revoked.is_empty() && names(ANY_PROXY);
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
        match is_excused || is_ours && identity.relay.is_none() {
            true => Ok(None),
            false if is_older => refuse(UNPROVED),
            false => Ok(Some(Probation::of(hello, self.serial))),
        }
    }

    /// Takes note of a greeting that has passed the check, and is from the right host.
    pub(super) fn learn(&mut self, hello: &Hello) {
        self.allows_older &= hello.rules < Some(ENDORSES_SINCE_RULES);
        let newer = hello.warrant.filter(|it| it.serial > self.serial);
        if let Some(warrant) = newer.filter(|it| it.verify(hello.host).is_ok()) {
            self.serial = warrant.serial;
        }
        let signed = hello.revocations.as_ref();
        let revoked = signed.and_then(|it| it.verify(hello.host).ok());
        (self.revoked).extend(revoked.into_iter().flat_map(|it| it.keys));
    }
}
