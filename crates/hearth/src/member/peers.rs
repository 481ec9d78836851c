//! Pairing a member's own servers, and syncing with fellow members'.

use std::collections::BTreeSet;
use std::io;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use hearth_client::peer::Card;
use hearth_core::PublicKey;
use hearth_home::api::{
    AcceptPairing, AddPeer, AwaitDevices, Change, GetPeerAddress, ListDevices, ListPeers, Meeting,
    OfferPairing, PeerInfo, PeerKind, PeerList, RemovePeer, SyncPeers,
};

use super::identity::{mention_retractions, phrase_if_needed};
use super::{Session, duration};
use crate::output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make another personal server yours too: run it here for a code, then there with the code
    Pair {
        /// What `hearth pair` printed on your other server
        code: Option<String>,
        /// Without a code, what to call the new device. With one, your name on this server
        #[arg(long)]
        name: Option<String>,
        /// How long the code is good
        #[arg(long, default_value = "10m", value_parser = duration, conflicts_with = "code")]
        expires: Duration,
    },
    /// Sync with fellow members' personal servers, for when the host is out of reach
    #[command(subcommand)]
    Peer(Peer),
}

#[derive(Subcommand)]
pub(crate) enum Peer {
    /// Show the address that a fellow member can add
    Address,
    /// Sync with a server from now on, and trust it with your queued edits
    Add {
        /// What `hearth peer address` printed there
        address: String,
    },
    /// Stop dialling a server, and have `flush` no longer wait for it
    Remove {
        /// Its address, or only its key
        #[arg(value_parser = key_of)]
        address: PublicKey,
    },
    /// Post this server's address in a group. Retract the post to take it back
    Publish {
        /// The group's id or name
        group: String,
    },
    /// List your peers, and how the last sync with each went
    List,
    /// Sync with your peers now. It fails if none could be reached
    Sync,
}

fn key_of(address: &str) -> Result<PublicKey, hearth_core::Invalid> {
    address
        .split_once('@')
        .map_or(address, |(key, _)| key)
        .parse()
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let home = &session.home;
        match self {
            Self::Pair {
                code: None,
                name,
                expires,
            } => {
                let (name, phrase) = (name.unwrap_or_default(), phrase_if_needed(session)?);
                let lasts_ms = expires.as_millis() as u64;
                session.show(
                    &home.call(&OfferPairing {
                        lasts_ms,
                        name,
                        phrase,
                    })?,
                    |it| {
                        output::line(format!("On the new server, run: hearth pair {}", it.code))?;
                        let lasts = humantime::format_duration(expires);
                        output::line(format!(
                            "The code works once, for {lasts}. Whoever uses it can act as you."
                        ))
                    },
                )
            }
            Self::Pair {
                code: Some(code),
                name,
                ..
            } => {
                let name = name.unwrap_or_else(|| "me".into());
                let paired = home.call(&AcceptPairing { code, name })?;
                session.show_done(&paired, |paired| {
                    let (did, name) = (paired.identity.did, &paired.identity.name);
                    output::line(format!("This server now signs for {did}, as {name}."))?;
                    show_peer(&paired.peer)
                });
                let is_broken = paired.peer.last.is_none_or(|it| it.error.is_some());
                if is_broken {
                    output::note(
                        "The first sync broke off, so some of your records may be missing here. \
                         Keep the other server until `hearth flush` succeeds on this one.",
                    );
                }
                Ok(ExitCode::from(u8::from(is_broken)))
            }
            Self::Peer(Peer::Address) => session.show(&home.call(&GetPeerAddress {})?, |it| {
                output::line(&it.address)
            }),
            Self::Peer(Peer::Add { address }) => {
                Ok(session.show_done(&home.call(&AddPeer { address })?, show_peer))
            }
            Self::Peer(Peer::Remove { address: key }) => {
                Ok(session.show_done(&home.call(&RemovePeer { key })?, show_peers))
            }
            Self::Peer(Peer::Publish { group }) => session.write(group, Change::Publish {}),
            Self::Peer(Peer::List) => session.show(&home.call(&ListPeers {})?, show_peers),
            Self::Peer(Peer::Sync) => {
                let list = home.call(&SyncPeers {})?;
                session.show(&list, show_peers)?;
                mention_retractions(session)?;
                let mut meetings = list.peers.iter().flat_map(|peer| &peer.last);
                Ok(ExitCode::from(u8::from(
                    meetings.all(|it| it.error.is_some()),
                )))
            }
        }
    }
}

/// Takes what the member's other servers have. Says whether each sync ended well, and names those that did not.
pub(super) fn catch_up(session: &Session) -> Result<bool> {
    let mut list = session.home.call(&ListPeers {})?;
    if !list.unfinished.is_empty() || list.peers.iter().any(|it| it.kind == PeerKind::Own) {
        list = session.home.call(&SyncPeers {})?;
    }
    let has_failed = |it: &&PeerInfo| {
        it.kind == PeerKind::Own && it.last.as_ref().is_none_or(|it| it.error.is_some())
    };
    let mut unsynced = BTreeSet::from_iter(list.unfinished);
    for peer in list.peers.iter().filter(has_failed) {
        unsynced.insert(peer.address.parse::<Card>()?.key);
    }
    let wait_ms = session.wait.as_millis().try_into().unwrap_or(u32::MAX);
    unsynced.extend(session.home.call(&AwaitDevices { wait_ms })?.unsynced);
    let devices = session.home.call(&ListDevices {})?.devices;
    unsynced.retain(|key| !devices.iter().any(|it| it.key == *key && it.revoked));
    for key in &unsynced {
        output::note(format!(
            "The sync with your device {key} has not reached its end, so it may hold records and edits \
             that this server lacks. Start it and try again, or give it up with `hearth peer \
             remove {key}`."
        ));
    }
    Ok(unsynced.is_empty())
}

fn show_peers(list: &PeerList) -> io::Result<()> {
    list.peers.iter().try_for_each(show_peer)?;
    if list.peers.is_empty() {
        output::line("You have no peer to dial; see `hearth pair` and `hearth peer add`.")?;
    }
    match list.carrying {
        0 => Ok(()),
        count => output::line(format!("-- carrying {count} edits for others")),
    }
}

fn show_peer(peer: &PeerInfo) -> io::Result<()> {
    let owner = peer.did.map(|did| format!("  {did}")).unwrap_or_default();
    output::line(format!(
        "{}  {}{owner}",
        peer.address,
        output::word(&peer.kind)
    ))?;
    let Some(Meeting {
        time, tally, error, ..
    }) = &peer.last
    else {
        return Ok(());
    };
    let counts = [
        ("edits given", tally.given),
        ("edits taken", tally.taken),
        ("verdicts learnt", tally.verdicts),
        ("entries gained", tally.entries),
        ("texts gained", tally.bodies),
        ("edits that it has no room for", tally.left),
        (
            "edits to private groups held back until you `hearth peer add` it",
            tally.withheld,
        ),
    ];
    let news = counts.iter().filter(|(_, count)| *count > 0);
    let mut news: Vec<_> = news
        .map(|(what, count)| format!("{what}: {count}"))
        .collect();
    news.extend(error.iter().map(|error| format!("failed: {error}")));
    if news.is_empty() {
        news.push(match (tally.groups, peer.kind) {
            (0, PeerKind::Added | PeerKind::Published) => "no group in common".into(),
            _ => "nothing new".into(),
        });
    }
    output::line(format!("  {}  {}", output::time(*time), news.join("; ")))
}
