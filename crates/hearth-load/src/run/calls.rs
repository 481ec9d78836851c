//! The first coordinator's end of the stewards' calls.
//!
//! A steward calls again when its call breaks, and so does a new one after its machine has lost its power.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::{Mutex, MutexGuard};

use super::logbook::Logbook;
use super::meeting;
use crate::check::Holdings;
use crate::clock::{Clock, Micros, SECOND};
use crate::cluster::Usage;
use crate::control::socket;
use crate::fleet::steward::{Bulletin, Cue};

/// How long a steward may take over a cue, which may be to wait for a stop.
const ANSWER_LIMIT: Duration = Duration::from_secs(60);

/// A steward speaks ten times a second, so a gap of this length is worth a note.
const SILENCE: Micros = SECOND / 2;

const POLL: Duration = Duration::from_millis(20);

/// The calls of all of a plan's stewards, by place. Dropping this ends them, and so their servers.
pub(super) struct Calls {
    desk: Arc<Desk>,
    answers: Vec<mpsc::Receiver<Result<u64, String>>>,
}

struct Desk {
    token: String,
    clock: Clock,
    logbook: Logbook,
    lines: Vec<Mutex<Line>>,
}

/// What is known of one machine, over all its calls.
pub(super) struct Line {
    /// The present call.
    socket: Option<Arc<TcpStream>>,
    answers: mpsc::Sender<Result<u64, String>>,
    pub(super) latest: Bulletin,
    /// When the latest bulletin came, if any has.
    pub(super) heard: Option<Micros>,
    /// The spans in which none came.
    pub(super) silences: Vec<(Micros, Micros)>,
    /// Those of them after which a new steward spoke.
    pub(super) restarts: Vec<(Micros, Micros)>,
    /// Whether a broken call is no news, because the operator is to strike this machine.
    pub(super) may_break: bool,
    pub(super) deaths: Vec<String>,
    pub(super) holdings: Option<Holdings>,
    /// What the process used under earlier stewards.
    past: Usage,
    /// Time 0, while the gauge runs.
    zero: Option<Micros>,
}

impl Line {
    pub(super) fn is_open(&self) -> bool {
        self.socket.is_some()
    }

    pub(super) fn usage(&self) -> Usage {
        self.past.then(self.latest.usage)
    }

    fn send(&self, cue: Cue) -> Result<()> {
        let socket = self.socket.as_deref();
        let mut socket = socket.with_context(|| format!("{} is lost", self.latest.name))?;
        socket::send(&mut socket, &cue)
    }

    /// A steward's seconds are late by half a round trip. One that fails here shows as a lost machine.
    fn start_gauge(&self, now: Micros) {
        if let Some(zero) = self.zero {
            self.send(Cue::StartGauge(zero - now)).ok();
        }
    }

    fn hear(&mut self, mut bulletin: Bulletin, now: Micros) {
        if let Some(last) = self.heard.replace(now) {
            self.silences
                .extend((now - last >= SILENCE).then_some((last, now)));
            if bulletin.steward != self.latest.steward {
                self.past = self.usage();
                self.restarts.push((last, now));
                self.start_gauge(now);
            }
        }
        self.deaths.extend(bulletin.death.take());
        self.holdings = bulletin.holdings.take().or(self.holdings.take());
        bulletin.answer.take().map(|it| self.answers.send(it));
        self.latest = bulletin;
    }
}

impl Desk {
    /// Takes calls until the desk has gone.
    fn listen(desk: &Weak<Self>, listener: &TcpListener) {
        while let Some(desk) = desk.upgrade() {
            let Ok((socket, caller)) = listener.accept() else {
                thread::sleep(POLL);
                continue;
            };
            thread::spawn(move || {
                if let Err(error) = desk.attend(socket) {
                    eprintln!("turned {caller} away: {error}");
                }
            });
        }
    }

    fn attend(&self, mut socket: TcpStream) -> Result<()> {
        let place = meeting::greet(&mut socket, &self.token)?.wrapping_sub(1);
        let line = self.lines.get(place);
        let (line, socket) = (line.context("it is no server")?, Arc::new(socket));
        if let Some(old) = line.lock().socket.replace(Arc::clone(&socket)) {
            old.shutdown(Shutdown::Both).ok();
        }
        while let Ok(mut bulletin) = socket::receive::<Bulletin>(&mut &*socket) {
            for (second, spent) in std::mem::take(&mut bulletin.readings) {
                self.logbook.spent(second, &bulletin.name, &spent);
            }
            line.lock().hear(bulletin, self.clock.now());
        }
        let mut line = line.lock();
        let is_present = line.socket.take_if(|it| Arc::ptr_eq(it, &socket)).is_some();
        if is_present && !line.may_break {
            let death = format!("the machine of {} was lost", line.latest.name);
            line.deaths.push(death);
        }
        Ok(())
    }
}

impl Calls {
    /// Begins to take the calls of this many stewards.
    pub(super) fn open(
        address: &str,
        places: usize,
        token: &str,
        clock: Clock,
        logbook: &Logbook,
    ) -> Result<Self> {
        let line = |_| {
            let (answers, heard) = mpsc::channel();
            let line = Line {
                socket: None,
                answers,
                latest: Bulletin::default(),
                heard: None,
                silences: Vec::new(),
                restarts: Vec::new(),
                may_break: false,
                deaths: Vec::new(),
                holdings: None,
                past: Usage::default(),
                zero: None,
            };
            (Mutex::new(line), heard)
        };
        let (lines, answers) = (0..places).map(line).unzip();
        let desk = Arc::new(Desk {
            token: token.into(),
            clock,
            logbook: logbook.clone(),
            lines,
        });
        let (listener, weak) = (meeting::listen(address)?, Arc::downgrade(&desk));
        thread::spawn(move || Desk::listen(&weak, &listener));
        Ok(Self { desk, answers })
    }

    pub(super) fn len(&self) -> usize {
        self.answers.len()
    }

    pub(super) fn line(&self, place: usize) -> MutexGuard<'_, Line> {
        self.desk.lines[place].lock()
    }

    pub(super) fn lines(&self) -> impl Iterator<Item = MutexGuard<'_, Line>> {
        self.desk.lines.iter().map(Mutex::lock)
    }

    /// Whether a machine that the operator was to strike is silent now.
    pub(super) fn is_any_awaited(&self) -> bool {
        let lately = Some(self.desk.clock.now() - SILENCE);
        (self.lines()).any(|it| it.may_break && (!it.is_open() || it.heard < lately))
    }

    /// Gives a cue to all these places, and only then waits for their answers.
    pub(super) fn ask(
        &self,
        places: impl IntoIterator<Item = usize>,
        cue: Cue,
    ) -> Vec<Result<u64>> {
        let send = |place: usize| {
            // These came too late for an earlier cue.
            self.answers[place].try_iter().for_each(drop);
            self.line(place).send(cue).map(|()| place)
        };
        let sent = Vec::from_iter(places.into_iter().map(send));
        let deadline = Instant::now() + ANSWER_LIMIT;
        let answer = |place: Result<usize>| {
            let (place, left) = (place?, deadline.saturating_duration_since(Instant::now()));
            let answer = self.answers[place].recv_timeout(left);
            let name = || format!("{} did not answer", self.line(place).latest.name);
            answer.with_context(name)?.map_err(|why| anyhow!(why))
        };
        sent.into_iter().map(answer).collect()
    }

    /// Has each steward, and any that takes its place, read its server at the end of each second.
    pub(super) fn start_gauges(&self, zero: Micros) {
        for mut line in self.lines() {
            line.zero = Some(zero);
            line.start_gauge(self.desk.clock.now());
        }
    }

    /// Returns once the last readings are in the logbook.
    pub(super) fn stop_gauges(&self) {
        self.lines().for_each(|mut line| line.zero = None);
        self.ask(0..self.len(), Cue::StopGauge);
    }
}

impl Drop for Calls {
    fn drop(&mut self) {
        for mut line in self.lines() {
            line.send(Cue::Leave).ok();
            line.socket.take().map(|it| it.shutdown(Shutdown::Both));
        }
    }
}
