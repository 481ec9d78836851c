//! A log from its servers, over several connections at once.
//!
//! The log is cut into stretches that the connections take in turn, so reading from each in turn
//! gives it in order, and none can run far ahead.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use hearth_core::proof::{Proven, check_pages};
use hearth_core::wire::call::{GetLog, GetPages, Method};
use hearth_core::wire::{Problem, ProblemCode, Reply};
use hearth_core::{Device, GroupId, Invalid, PageKey, PublicKey, Seq};
use tokio::runtime::Runtime;

use super::{Failure, Heading, Part, Source};
use crate::{Config, Connection, Event, Network, View, now_ms};

const STRETCH_ENTRIES: u64 = 16_384;
const CONNECTIONS: u64 = 9;
/// How many parts each connection fetches ahead: together, about as many as are checked at a time.
const PARTS_AHEAD: usize = 4;
/// How long every server may refuse to connect.
const CONNECT_MS: u64 = 2_000;
/// How long the servers may stay unavailable, or behind.
const PATIENCE_MS: u64 = 10_000;
/// How long a download that has begun outlasts a break.
const BREAK_MS: u64 = 60_000;
const PAUSE: Duration = Duration::from_millis(100);

/// Which log to download.
#[derive(Clone)]
pub struct Request {
    /// Where from.
    pub network: Network,
    /// The key that the servers must present, if it is known.
    pub host: Option<PublicKey>,
    /// No signing key older than this is believed.
    pub serial: u32,
    /// The group.
    pub group: GroupId,
    /// Who is reading. A private group needs a current member.
    pub member: Option<Device>,
    /// Whether to fetch the signed edits, which an audit needs.
    pub evidence: bool,
    /// Whether to wait, a few seconds at most, for a checkpoint that covers all that is saved now.
    pub newest: bool,
}

impl Request {
    /// A public group's entries up to its latest checkpoint, without evidence.
    pub fn new(network: Network, group: GroupId) -> Self {
        Self {
            network,
            host: None,
            serial: 0,
            group,
            member: None,
            evidence: false,
            newest: false,
        }
    }
}

/// A log on its way from the servers. Dropping it ends the download.
pub struct Download {
    heading: Heading,
    proven: Proven,
    stale: bool,
    /// The next entry comes from the fetcher whose stretch it is in.
    fetchers: Vec<Receiver<Result<(Seq, Part), Failure>>>,
    after: Seq,
}

impl Download {
    /// Gets the group's checkpoint, and starts fetching the entries up to it.
    pub fn start(mut request: Request) -> Result<Self, Failure> {
        let mut fetcher = Fetcher::new(request.clone(), None)?;
        let (heading, proven, stale) = fetcher.checkpoint()?;
        request.host = Some(heading.host);
        let (last, checkpoint) = (proven.log.seq(), heading.checkpoint.unverified());
        let epoch = checkpoint.map_err(|why| Failure::at(1, why))?.epoch;
        let count = last.div_ceil(STRETCH_ENTRIES).min(CONNECTIONS);
        let mut first = Some(fetcher);
        let mut fetchers = Vec::new();
        for turn in 0..count {
            let other = || Fetcher::new(request.clone(), Some(turn as usize));
            let fetcher = first.take().map_or_else(other, Ok)?;
            let (sender, receiver) = sync_channel(PARTS_AHEAD);
            let starts = (turn * STRETCH_ENTRIES..last).step_by((count * STRETCH_ENTRIES) as usize);
            std::thread::Builder::new().spawn(move || fetcher.run(epoch, starts, last, &sender))?;
            fetchers.push(receiver);
        }
        Ok(Self {
            heading,
            proven,
            stale,
            fetchers,
            after: 0,
        })
    }

    /// Whether more may have been saved, before the download began, than its checkpoint covers.
    pub fn is_stale(&self) -> bool {
        self.stale
    }

    /// A view at the checkpoint, to go on [following](crate::Start::Saved) from.
    pub fn into_view(self) -> View {
        let mut view = View::new(self.heading.group);
        view.rebase(self.proven);
        view
    }
}

impl Source for Download {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    #[expect(clippy::indexing_slicing, reason = "the turns go round the fetchers")]
    fn next_part(&mut self) -> Result<Option<Part>, Failure> {
        if self.after == self.proven.log.seq() {
            return Ok(None);
        }
        let turn = (self.after / STRETCH_ENTRIES) as usize % self.fetchers.len();
        let stopped = |_| ProblemCode::Unavailable.because("the download has stopped");
        let (last, part) = self.fetchers[turn].recv().map_err(stopped)??;
        self.after = last;
        Ok(Some(part))
    }
}

/// One connection, used by one thread.
struct Fetcher {
    connection: Connection,
    runtime: Runtime,
    request: Request,
}

impl Fetcher {
    fn new(request: Request, first_server: Option<usize>) -> Result<Self, Failure> {
        let config = Config {
            host: request.host,
            first_server,
            ..Config::default()
        };
        let mut connection = Connection::new(request.network.clone(), config);
        connection.client().connect();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        Ok(Self {
            connection,
            runtime: builder.enable_all().build()?,
            request,
        })
    }

    #[expect(clippy::expect_used, reason = "a server replied")]
    fn checkpoint(&mut self) -> Result<(Heading, Proven, bool), Failure> {
        let Request { group, newest, .. } = self.request;
        let ask = GetPages {
            group,
            keys: vec![PageKey::Core],
            newest: Vec::new(),
        };
        let (until_ms, mut head) = (now_ms() + PATIENCE_MS, None);
        loop {
            let reply = self.call(&ask, CONNECT_MS, PATIENCE_MS)?;
            let host = self.connection.client().host().expect("a server replied");
            let proven = check_pages(&reply, group, host).map_err(|why| Failure::at(1, why))?;
            if (reply.checkpoint.as_ref()).is_some_and(|it| it.serial() < self.request.serial) {
                return Err(unavailable(
                    "the server signs with a key that the host has replaced",
                ));
            }
            let (head, stale) = *head.get_or_insert((reply.seq, reply.stale));
            let (behind, late) = (proven.log.seq() < head, now_ms() >= until_ms);
            match reply.checkpoint {
                Some(checkpoint) if !(newest && behind) || late => {
                    let heading = Heading {
                        blanks: reply.blanks,
                        ..Heading::new(group, host, checkpoint)
                    };
                    return Ok((heading, proven, stale || behind));
                }
                None if late => return Err(unavailable("the group has no checkpoint yet")),
                _ => std::thread::sleep(PAUSE),
            }
        }
    }

    fn run(
        mut self,
        epoch: u32,
        starts: impl Iterator<Item = Seq>,
        last: Seq,
        parts: &SyncSender<Result<(Seq, Part), Failure>>,
    ) {
        for mut after in starts {
            let end = (after + STRETCH_ENTRIES).min(last);
            while after < end {
                let fetched = self.part(epoch, after, end);
                let reached = fetched.as_ref().ok().map(|(reached, _)| *reached);
                match (parts.send(fetched), reached) {
                    (Ok(()), Some(reached)) => after = reached,
                    _ => return,
                }
            }
        }
    }

    /// Some of the entries after `after`, up to `end`, with the number of the last.
    fn part(&mut self, epoch: u32, after: Seq, end: Seq) -> Result<(Seq, Part), Failure> {
        let ask = GetLog {
            group: self.request.group,
            after,
            limit: Some((end - after) as u32),
            evidence: self.request.evidence,
        };
        let until_ms = now_ms() + PATIENCE_MS;
        while now_ms() < until_ms {
            let reply = self.call(&ask, BREAK_MS, BREAK_MS)?;
            let (Some(frame), evidence) = (reply.frame, reply.evidence) else {
                std::thread::sleep(PAUSE);
                continue;
            };
            let wrong = |invalid| Failure::at(after + 1, invalid);
            let header = frame.header.unverified().map_err(wrong)?;
            if header.epoch != epoch {
                // Its log may have other entries under the same numbers.
                return Err(unavailable("the host was restored or recovered meanwhile"));
            }
            if header.first != after + 1 || !(header.first..=end).contains(&header.last) {
                return Err(wrong(Invalid::Shape("the server sent another range")));
            }
            return Ok((
                header.last,
                Part {
                    frame,
                    evidence,
                    precedents: reply.precedents,
                },
            ));
        }
        Err(unavailable("the server is behind the group's checkpoint"))
    }

    /// Makes a call, and makes it again while the servers are unavailable, for `patience_ms` after
    /// the first failure. They may refuse to connect for `connect_ms`.
    fn call<M: Method + Clone>(
        &mut self,
        input: &M,
        connect_ms: u64,
        patience_ms: u64,
    ) -> Result<M::Output, Problem> {
        let mut failed_ms = None;
        loop {
            let (call, member) = (input.clone().into_call(), self.request.member.as_ref());
            self.connection.client().call(call, member);
            match M::output(
                self.runtime
                    .block_on(reply(&mut self.connection, connect_ms))?,
            ) {
                Err(it)
                    if it.error == ProblemCode::Unavailable
                        && now_ms() < *failed_ms.get_or_insert(now_ms()) + patience_ms =>
                {
                    std::thread::sleep(PAUSE);
                }
                output => return output,
            }
        }
    }
}

/// The reply to the one call that is out.
async fn reply(connection: &mut Connection, connect_ms: u64) -> Result<Reply, Problem> {
    let mut lost_ms = None;
    loop {
        match connection.next().await {
            Event::Reply { reply, .. } => return Ok(reply),
            Event::Connected { .. } => lost_ms = None,
            Event::Disconnected { why }
                if *lost_ms.get_or_insert(now_ms()) + connect_ms < now_ms() =>
            {
                return Err(ProblemCode::Unavailable.because(why));
            }
            _ => {}
        }
    }
}

fn unavailable(why: &str) -> Failure {
    let advice = format!("{why}; try again in a few seconds");
    ProblemCode::Unavailable.because(advice).into()
}
