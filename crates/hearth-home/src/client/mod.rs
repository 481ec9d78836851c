//! A blocking client of the local API.

mod follower;

use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use hearth_client::replay::Request;
use hearth_core::EditId;
use serde::de::DeserializeOwned;
use ureq::SendBody;

pub use self::follower::Follower;
use crate::Error;
use crate::api::{
    BEHIND_HEADER, BackUp, EditState, Follow, GetStatus, LocateLog, MEMBER_HEADER, Method, Resend,
    Settle, Status, Write, WriteOnce, Written,
};
use crate::folder::{Contact, Folder};
use crate::keys::KeyFiles;

/// How long to wait for a server that may be starting.
const START_PATIENCE: Duration = Duration::from_secs(2);
/// How long to wait for one that stopped before it had answered a write.
const RESTART_PATIENCE: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_millis(20);
/// While a reply has not begun, the server is asked this often whether it is alive.
const CHECK_PERIOD: Duration = Duration::from_secs(30);
/// How long it may take to say so.
const CHECK_PATIENCE: Duration = Duration::from_secs(90);

/// What is said of a write that is known to have come to nothing.
const UNSTORED: &str = "the personal server stopped before it had stored the edit; start it, and repeat \
    the command";

type Reply = ureq::http::Response<Box<dyn BufRead + Send>>;

/// Talks to the personal server that runs in one folder.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    folder: Folder,
    contact: Contact,
    member: Option<String>,
}

impl Client {
    /// Finds the server that runs in `path`.
    pub fn find(path: &Path) -> Result<Self, Error> {
        let (folder, started, shown) = (Folder::at(path), Instant::now(), path.display());
        loop {
            let contact = folder.contact().map_err(|error| {
                let remedy = match error.kind() {
                    io::ErrorKind::PermissionDenied => "run as its owner, as `sudo -u USER` does",
                    _ => "name the personal server's folder with --home",
                };
                Error::Unauthorized(format!("cannot read {shown}: {error}; {remedy}"))
            })?;
            if let Some(contact) = contact {
                return Ok(Self::new(folder, contact));
            }
            if started.elapsed() > START_PATIENCE {
                // Not sooner, since a server that starts for the first time has yet to make its folder.
                if !folder.exists() {
                    return Err(Error::NotFound(format!(
                        "there is no personal server in {shown}; name its folder with --home, or \
                         start one with `hearth dev` or `hearth home`"
                    )));
                }
                return Err(Error::Unavailable(match folder.is_claimed() {
                    true => format!(
                        "the personal server in {shown} is not running yet, or is of an earlier \
                         release; try again, and if this goes on, restart it with this program"
                    ),
                    false => format!(
                        "the personal server in {shown} is not running; start it with \
                         `hearth --home {shown} home`"
                    ),
                }));
            }
            std::thread::sleep(LOOK_PERIOD);
        }
    }

    fn new(folder: Folder, contact: Contact) -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false);
        Self {
            agent: config.build().into(),
            folder,
            contact,
            member: None,
        }
    }

    /// Acts as the member with this name or DID, and not as the server's first.
    pub fn acting_as(self, member: Option<String>) -> Self {
        Self { member, ..self }
    }

    /// Makes one request.
    pub fn call<M: Method>(&self, request: &M) -> Result<M::Output, Error> {
        decode(self.send(request)?)
    }

    /// Makes an edit once, even if the server restarts before it has answered. The client then goes
    /// on with the new one. If none starts, the server's folder tells whether the edit was stored.
    pub fn write(&mut self, Write { group, change }: Write) -> Result<Written, Error> {
        let once = rand::random::<u128>().to_string();
        let request = WriteOnce {
            group,
            change,
            once: Some(once.clone()),
            first: true,
        };
        let ask = |it: &Self, is_repeat| match is_repeat {
            true => it.call(&WriteOnce {
                first: false,
                ..request.clone()
            }),
            false => it.call(&request),
        };
        self.outlast(ask, |it| it.written_for(&once))
    }

    /// The same for a rejected edit that is sent again.
    pub fn resend(&mut self, request: Resend) -> Result<Written, Error> {
        let ask = |this: &Self, is_repeat| match is_repeat {
            true if let Some(copy) = this.standing_copy(request.edit)? => Ok(vec![copy].into()),
            _ => this.call(&request),
        };
        self.outlast(ask, |it| it.copy_of(request.edit))
    }

    /// The last edit that was sent in place of a rejected one, unless that is rejected too.
    fn standing_copy(&self, edit: EditId) -> Result<Option<EditState>, Error> {
        let (edits, wait_ms) = (vec![edit], 0);
        match self.call(&Settle { edits, wait_ms })?.edits.pop() {
            Some(it) if let Some(again) = it.resent => self.standing_copy(again),
            last => Ok(last.filter(|it| matches!(it.status, Status::Pending | Status::Saved))),
        }
    }

    /// Asks each run of the server in turn, saying whether that is a repeat, and at last its folder.
    fn outlast(
        &mut self,
        ask: impl Fn(&Self, bool) -> Result<Written, Error>,
        find: impl Fn(&Folder) -> Result<Option<Written>, Error>,
    ) -> Result<Written, Error> {
        let mut answer = ask(self, false);
        let mut since = Instant::now();
        while let Err(Error::Unavailable(_) | Error::Unanswered(_)) = answer {
            // A process that is ending may close its connections before it lets go of its folder.
            std::thread::sleep(LOOK_PERIOD);
            match self.folder.contact() {
                Ok(Some(contact)) if contact != self.contact => {
                    self.contact = contact;
                    (answer, since) = (ask(self, true), Instant::now());
                }
                Ok(None) if since.elapsed() < RESTART_PATIENCE => {}
                // A server that is still stopping, or is starting, holds the database.
                Ok(None) if self.folder.is_claimed() && since.elapsed() < CHECK_PATIENCE => {}
                Ok(None) => match find(&self.folder) {
                    Ok(found) => return found.ok_or_else(|| Error::Unavailable(UNSTORED.into())),
                    Err(Error::Storage(_))
                        if self.folder.is_claimed() && since.elapsed() < CHECK_PATIENCE => {}
                    Err(_) => break,
                },
                _ => break,
            }
        }
        answer
    }

    /// One request, which fails after `patience` if that is given.
    pub(super) fn call_within<M: Method>(
        &self,
        patience: Option<Duration>,
        request: &M,
    ) -> Result<M::Output, Error> {
        match patience {
            Some(_) => decode(self.post(M::NAME, &encode(request), patience)?),
            None => self.call(request),
        }
    }

    /// Follows a group until the stream ends.
    pub fn follow(&self, request: &Follow) -> Result<Follower, Error> {
        Follower::new(self.clone(), self.send(request)?.into_body(), request)
    }

    /// Writes a backup of the whole server to `out`, and fails unless that is whole. Returns the number of members
    /// who could not yet fetch their posts from the host, and whose texts it may lack.
    pub fn back_up(&self, out: impl io::Write) -> Result<u64, Error> {
        let reply = self.send(&BackUp {})?;
        let behind = reply.headers().get(BEHIND_HEADER);
        let behind = behind.and_then(|it| it.to_str().ok()?.parse().ok());
        let copied = crate::backup::copy_checked(reply.into_body(), out);
        copied.map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok(behind.unwrap_or(0))
    }

    /// What it takes to download a group's whole log straight from its host, as the member.
    pub fn log_request(&self, group: &str) -> Result<Request, Error> {
        let group = group.into();
        (self.call(&LocateLog { group })?).request(&KeyFiles(self.folder.keys()))
    }

    /// A reply may wait for a transfer of any length, so only the server's silence ends the wait.
    fn send<M: Method>(&self, request: &M) -> Result<Reply, Error> {
        let (this, body, (sender, reply)) = (self.clone(), encode(request), mpsc::channel());
        let post = move || drop(sender.send(this.post(M::NAME, &body, None)));
        std::thread::Builder::new().spawn(post).map_err(lost)?;
        loop {
            match reply.recv_timeout(CHECK_PERIOD) {
                Err(RecvTimeoutError::Timeout) => {
                    self.post(
                        GetStatus::NAME,
                        &encode(&GetStatus {}),
                        Some(CHECK_PATIENCE),
                    )?;
                }
                reply => return reply.map_err(lost)?,
            }
        }
    }

    fn post(&self, name: &str, body: &[u8], patience: Option<Duration>) -> Result<Reply, Error> {
        let limit = crate::api::REQUEST_BYTES;
        hearth_core::Invalid::within("the request's size in bytes", body.len(), limit)?;
        let mut call = (self.agent)
            .post(format!("http://{}/api/{}", self.contact.address, name))
            .header("authorization", format!("Bearer {}", self.contact.token))
            .header("content-length", body.len())
            .content_type("application/json")
            .config()
            .timeout_global(patience)
            .build();
        if let Some(member) = &self.member {
            if !member.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(crate::members::unknown(member));
            }
            call = call.header(MEMBER_HEADER, member);
        }
        let mut body = StillThere(self).chain(body);
        let response = call.send(SendBody::from_reader(&mut body)).map_err(lost)?;
        let reply: Reply = response.map(|it| Box::new(BufReader::new(it.into_reader())) as _);
        if !reply.status().is_success() {
            return Err(serde_json::from_reader(reply.into_body()).unwrap_or_else(lost));
        }
        Ok(reply)
    }
}

#[expect(clippy::expect_used, reason = "plain data always encodes")]
fn encode(request: &impl Method) -> Vec<u8> {
    serde_json::to_vec(request).expect("plain data")
}

fn decode<T: DeserializeOwned>(reply: Reply) -> Result<T, Error> {
    let mut bytes = Vec::new();
    reply.into_body().read_to_end(&mut bytes).map_err(lost)?;
    serde_json::from_slice(&bytes).map_err(lost)
}

/// The empty start of a request's body, which fails unless the server that was found still listens.
/// It is read once the connection is made, so no body goes to a program that has taken the port.
/// The token has gone by then, but it ended with its server.
struct StillThere<'a>(&'a Client);

impl Read for StillThere<'_> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        match self.0.folder.contact()? {
            Some(contact) if contact == self.0.contact => Ok(0),
            _ => Err(io::Error::other("it has stopped or restarted")),
        }
    }
}

pub(super) fn lost(cause: impl std::fmt::Display) -> Error {
    Error::Unanswered(format!(
        "the personal server did not answer ({cause}); check that it is running, and look at \
         `hearth outbox` before you repeat a write"
    ))
}
