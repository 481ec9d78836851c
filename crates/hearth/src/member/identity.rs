//! Members, their root keys and their devices. A recovery phrase is read from standard input, never
//! from an argument, which other users and the shell's history could see.

use std::io::{self, BufRead, IsTerminal, Read};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Subcommand;
use hearth_core::PublicKey;
use hearth_home::api::{
    AddMember, CheckPhrase, DecideRetractions, Devices, EditState, FindDevices, GetStatus,
    GrantDevice, Identity, ListDevices, ListResidents, ListRetractions, Origin, RemoveRootKey,
    RequestDevice, RevokeDevice, ServerStatus, ShowPhrase, Status, WhoAmI,
};
use serde::Serialize;

use super::outbox::exit_code;
use super::{Session, recovery};
use crate::output;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show your DID
    Whoami,
    /// Add and list the members who live on this personal server
    #[command(subcommand)]
    Account(Account),
    /// Keep your root key away from the server, as a recovery phrase
    #[command(subcommand)]
    Key(Key),
    /// Add, list and revoke the personal servers that sign for you
    #[command(subcommand)]
    Device(Device),
}

#[derive(Subcommand)]
pub(crate) enum Account {
    /// Add a new member. Act as them with --as NAME
    Add { name: String },
    /// Bring an existing member here, from the recovery phrase on standard input, with their groups and posts
    Recover {
        #[arg(default_value = "me")]
        name: String,
        /// Fetch no group or post, as on a machine that should not hold them
        #[arg(long)]
        no_fetch: bool,
    },
    /// List the members here
    List,
}

#[derive(Subcommand)]
pub(crate) enum Key {
    /// Show your recovery phrase. Whoever has it is you
    Phrase,
    /// Erase the root key from this server, given its phrase on standard input
    Remove,
}

#[derive(Subcommand)]
pub(crate) enum Device {
    /// Step 1, on the new server: make its key
    Request,
    /// Step 2, on a server of yours: let that key sign for you
    Grant {
        key: PublicKey,
        /// What to call the device
        #[arg(long, default_value = "", hide_default_value = true)]
        name: String,
    },
    /// Step 3, on the new server: take the grant
    Accept {
        grant: String,
        /// Your name on this server
        #[arg(long, default_value = "me")]
        name: String,
    },
    /// List your devices that this server knows of
    List,
    /// Search your groups for devices that signed for you, such as a lost one
    Find,
    /// Revoke a device for good, in all your groups on this server's host
    Revoke { key: PublicKey },
    /// List the retractions that a revoked device could not make
    Retractions {
        /// Sign them all again, here
        #[arg(long)]
        sign: bool,
        /// Keep the posts, and stop asking
        #[arg(long, conflicts_with = "sign")]
        dismiss: bool,
    },
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let home = &session.home;
        let add = |name, origin| {
            Ok(session.show_done(&home.call(&AddMember { name, origin })?, show_did))
        };
        match self {
            Self::Whoami => session.show(&home.call(&WhoAmI {})?, show_did),
            Self::Account(Account::Add { name }) => add(name, Origin::New),
            Self::Account(Account::Recover { name, no_fetch }) => {
                let origin = Origin::Phrase(read_phrase()?);
                let member = home.call(&AddMember { name, origin })?;
                let added = session.show_done(&member, show_did);
                if no_fetch {
                    return Ok(added);
                }
                let home = home.clone().acting_as(Some(member.did.to_string()));
                let fetched = recovery::fetch(&Session { home, ..*session });
                match &fetched {
                    Ok(_) if session.json => {}
                    Ok(fetched) => output::note(fetched.to_string()),
                    Err(error) => output::note(format!(
                        "warning: your groups and posts are not all here ({error}); to go on, run `hearth fetch-records`"
                    )),
                }
                Ok(match fetched {
                    Ok(fetched) if fetched.withheld == 0 => added,
                    _ => super::outbox::exit_code(hearth_home::api::Status::Pending),
                })
            }
            Self::Account(Account::List) => session.show(&home.call(&ListResidents {})?, |all| {
                let mut members = all.members.iter();
                members
                    .try_for_each(|member| output::line(format!("{}  {}", member.did, member.name)))
            }),
            Self::Key(Key::Phrase) => session.show(&home.call(&ShowPhrase {})?, |root| {
                output::line(&root.phrase)
            }),
            Self::Key(Key::Remove) => {
                let phrase = read_phrase()?;
                Ok(
                    session.show_done(&home.call(&RemoveRootKey { phrase })?, |_| {
                        output::line(
                            "The root key is erased. Keep the phrase: it is the only way back.",
                        )
                    }),
                )
            }
            Self::Device(Device::Request) => session.show(&home.call(&RequestDevice {})?, |new| {
                output::line(format!(
                    "On a server of yours, run: hearth device grant {}",
                    new.key
                ))
            }),
            Self::Device(Device::Grant { key, name }) => {
                let phrase = phrase_if_needed(session)?;
                session.show(&home.call(&GrantDevice { key, name, phrase })?, |given| {
                    let grant = &given.grant;
                    output::line(format!(
                        "On the new server, run: hearth device accept {grant}"
                    ))
                })
            }
            Self::Device(Device::Accept { grant, name }) => add(name, Origin::Grant(grant)),
            Self::Device(Device::List) => {
                let all = home.call(&ListDevices {})?;
                if !session.json && all.devices.iter().any(|it| it.revoked) {
                    output::note(unreached(&home.call(&GetStatus {})?, "KEY"));
                }
                session.show(&all, show_devices)
            }
            Self::Device(Device::Find) => session.show(&home.call(&FindDevices {})?, show_devices),
            Self::Device(Device::Retractions {
                sign: sign @ true, ..
            }) => session.hand_over(
                |home| home.call(&DecideRetractions { sign, only: None }),
                |session, signed| session.report_all(signed.edits),
            ),
            Self::Device(Device::Retractions { dismiss, .. }) => {
                let offered = match dismiss {
                    true => home.call(&DecideRetractions {
                        sign: false,
                        only: None,
                    })?,
                    false => home.call(&ListRetractions {})?,
                };
                session.show(&offered, |offered| {
                    for (edit, uri) in offered.edits.iter().filter_map(|it| Some((it, it.uri?))) {
                        output::line(format!("{}  {uri}", edit.id))?;
                    }
                    output::line(match offered.edits.len() {
                        0 => "No retraction waits to be signed again.",
                        _ => {
                            "A revoked device tried to retract these posts. If that was you, add \
                              --sign, or `hearth resend` some by id; if not, add --dismiss."
                        }
                    })
                })
            }
            Self::Device(Device::Revoke { key }) => {
                let phrase = phrase_if_needed(session)?;
                let status = home.call(&GetStatus {})?;
                let (host, unreached) = (status.host, unreached(&status, &key.to_string()));
                let report = |session: &Session, edits| {
                    output::note(&unreached);
                    let deadline = Instant::now() + session.wait;
                    let code = session.report_all_as(edits, |edits| Revoked {
                        edits,
                        host,
                        unreached,
                    })?;
                    Ok(match are_enforced(session, deadline, |it| *it == key) {
                        // A group that the member never joined rejects it, and keeps the device out all the same.
                        Ok(true) if code != exit_code(Status::Pending) => ExitCode::SUCCESS,
                        _ => exit_code(Status::Pending),
                    })
                };
                session.hand_over(
                    |home| Ok(home.call(&RevokeDevice { key, phrase })?.edits),
                    report,
                )
            }
        }
    }
}

/// Waits for the host to keep out the revoked devices that are `meant`, and names those that it does not.
pub(super) fn are_enforced(
    session: &Session,
    deadline: Instant,
    meant: impl Fn(&PublicKey) -> bool,
) -> Result<bool> {
    loop {
        let mut pending = session.home.call(&ListDevices {})?.pending;
        pending.retain(&meant);
        if pending.is_empty() || Instant::now() >= deadline {
            for key in &pending {
                output::note(format!(
                    "The host has not confirmed the revocation of {key} yet, so that device can still act as \
                     you. Keep your personal server running. If you are in no group on this host, the \
                     revocation takes effect when you join or found one."
                ));
            }
            return Ok(pending.is_empty());
        }
        std::thread::sleep(LOOK_PERIOD);
    }
}

/// What `device revoke` prints.
#[derive(Serialize)]
struct Revoked {
    edits: Vec<EditState>,
    /// The only host that they go to.
    host: Option<PublicKey>,
    unreached: String,
}

/// Where a revocation from this server does not go, and how to send it there.
fn unreached(status: &ServerStatus, key: &str) -> String {
    let at = status.reached.as_ref().map(|it| format!(" ({it})"));
    let at = at.unwrap_or_default();
    let reach = match status.host {
        Some(host) => format!("only the host {host}{at}, in the groups that this server knows"),
        None => "no host, since this server has never met one".into(),
    };
    format!(
        "A revocation from here reaches {reach}. On every other host the device can still act as you. \
         For each one that you use, run `hearth --home FOLDER device revoke {key}` on your personal \
         server for that host. If you have none, start one with `hearth --home FOLDER home --server \
         ADDRESS`, and before revoking run `account recover` there."
    )
}

pub(super) fn phrase_if_needed(session: &Session) -> Result<Option<String>> {
    let here = session.home.call(&WhoAmI {})?.root_key_here;
    (!here).then(read_phrase).transpose()
}

/// Reminds a person of their recovery phrase, until they have seen it.
pub(super) fn mention_phrase(session: &Session) {
    if !session.json
        && session
            .home
            .call(&CheckPhrase {})
            .is_ok_and(|it| it.only_here)
    {
        output::note(
            "note: if this computer is lost, so is your identity; run `hearth key phrase` and write the words down",
        );
    }
}

/// Tells a person of retractions that wait for their word.
pub(super) fn mention_retractions(session: &Session) -> Result<()> {
    if !session.json
        && let count @ 1.. = session.home.call(&ListRetractions {})?.edits.len()
    {
        output::note(format!(
            "note: a revoked device of yours could not retract {count} of your posts; to sign that \
             again here, see `hearth device retractions`"
        ));
    }
    Ok(())
}

fn read_phrase() -> Result<String> {
    const PHRASE_BYTES: u64 = 1024;
    let (mut phrase, input) = (String::new(), io::stdin());
    if input.is_terminal() {
        output::note("Type your recovery phrase on one line:");
        input.lock().take(PHRASE_BYTES).read_line(&mut phrase)?;
        return Ok(phrase);
    }
    super::read_input(PHRASE_BYTES as usize)
}

fn show_did(identity: &Identity) -> io::Result<()> {
    output::line(identity.did.as_str())
}

fn show_devices(all: &Devices) -> io::Result<()> {
    all.devices.iter().try_for_each(|device| {
        let state = match (device.revoked, device.key == all.this) {
            (true, _) if all.pending.contains(&device.key) => "pending",
            (true, _) => "revoked",
            (false, true) => "this one",
            (false, false) => "granted",
        };
        output::line(format!("{}  {state:<8}  {}", device.key, device.name))
    })
}
