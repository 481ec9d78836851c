//! The coordinator's end of its workers' sockets.
//!
//! No worker can hold up the planner. It sends what fits at once, and a thread for each socket sends the rest.
//! One thread reads them all, spools the checker's records itself, and passes on the rest.
//! So few threads wake, which on a busy host can take a virtual machine tens of milliseconds each time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use mio::unix::SourceFd;
use mio::{Events, Interest, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};

use crate::check::History;
use crate::clock::{Clock, Micros};
use crate::control::{CLOCK_PROBES, Command, Notice, Order, socket};

const GREETING_LIMIT: Duration = Duration::from_secs(30);

/// The planner encodes and sends up to this many orders itself.
const SHORT_ORDERS: usize = 256;

/// The most that is read from one worker before the others have a turn. It also keeps each of the planner's turns short.
const READ_BYTES: usize = 64 << 10;

/// Notices gather for this long between reads. They carry their own times.
const LISTENING_PAUSE: Duration = Duration::from_millis(2);

/// A worker that has said hello and set its clock.
pub(super) struct Recruit {
    socket: TcpStream,
    /// The shortest round trip to it, which bounds its clock's error.
    pub(super) round_trip: Micros,
    /// The name of its machine.
    pub(super) machine: String,
}

impl Recruit {
    /// Fails if the caller is no worker of this run.
    pub(super) fn greet(mut link: TcpStream, token: &str, clock: Clock) -> Result<Self> {
        link.set_nonblocking(false)?;
        socket::prepare(&link)?;
        link.set_read_timeout(Some(GREETING_LIMIT))?;
        let machine = match socket::receive(&mut link)? {
            Notice::Hello(theirs, machine) if theirs == token => machine,
            _ => bail!("its token is not this run's"),
        };
        let mut asked = Vec::new();
        for _ in 0..CLOCK_PROBES {
            ensure!(
                matches!(socket::receive(&mut link)?, Notice::AskTime),
                "it is another version of hearth-load"
            );
            asked.push(clock.now());
            socket::send(&mut link, &Command::Time(clock.now()))?;
        }
        link.set_read_timeout(None)?;
        let round_trip = asked
            .windows(2)
            .map(|pair| pair[1] - pair[0])
            .min()
            .unwrap_or_default();
        Ok(Self {
            machine: machine.unwrap_or(link.peer_addr()?.ip().to_string()),
            socket: link,
            round_trip,
        })
    }
}

/// Orders workers so that any stretch of them has each machine's fair share. They arrive a machine
/// at a time, and a machine with nothing but readers falls behind.
pub(super) fn interleave<T, M: Ord>(workers: Vec<T>, machine: impl Fn(&T) -> M) -> Vec<T> {
    let mut machines = BTreeMap::<_, Vec<T>>::new();
    for worker in workers {
        machines.entry(machine(&worker)).or_default().push(worker);
    }
    let placed = machines.into_values().flat_map(|workers| {
        let count = workers.len() as f64;
        let places = (0..).map(move |place| (f64::from(place) + 0.5) / count);
        places.zip(workers)
    });
    let mut placed: Vec<_> = placed.collect();
    placed.sort_by(|one, other| one.0.total_cmp(&other.0));
    placed.into_iter().map(|(_, worker)| worker).collect()
}

/// The workers of one copy of a workload. The first host personal servers, and the rest readers.
pub(super) struct Crew {
    outlets: Vec<Outlet>,
    notices: Receiver<(usize, Result<Vec<Notice>>)>,
    /// The name of each one's machine.
    pub(super) machines: Vec<String>,
    pub(super) home_workers: usize,
}

/// The way to one worker. Dropping it tells the worker that the run is over, once all has been sent.
struct Outlet {
    socket: Arc<TcpStream>,
    to_writer: Sender<Unsent>,
    /// How many things the writing thread has yet to finish. Nothing may pass them.
    waiting: Arc<AtomicUsize>,
}

enum Unsent {
    Command(Command),
    Rest(Vec<u8>),
}

impl Outlet {
    fn new(socket: Arc<TcpStream>) -> Self {
        let ((to_writer, unsent), waiting) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
        let (writer, left) = (Arc::clone(&socket), Arc::clone(&waiting));
        // A failure shows on the reading side.
        thread::spawn(move || {
            let _ = unsent.into_iter().try_for_each(|unsent| {
                match unsent {
                    Unsent::Command(command) => socket::send(&mut &*writer, &command)?,
                    Unsent::Rest(bytes) => (&*writer).write_all(&bytes)?,
                }
                left.fetch_sub(1, Ordering::Release);
                anyhow::Ok(())
            });
            let _ = writer.shutdown(Shutdown::Write);
        });
        Self {
            socket,
            to_writer,
            waiting,
        }
    }

    fn send(&self, command: Command) {
        let is_short = matches!(&command, Command::Orders(orders)
            if orders.len() <= SHORT_ORDERS && !orders.iter().any(|it| matches!(it.2, Order::Queue(_))));
        if !is_short || self.waiting.load(Ordering::Acquire) > 0 {
            return self.leave(Unsent::Command(command));
        }
        let mut bytes = Vec::new();
        socket::encode(&command, &mut bytes);
        let sent = rustix::net::send(&*self.socket, &bytes, SendFlags::DONTWAIT).unwrap_or(0);
        if sent < bytes.len() {
            self.leave(Unsent::Rest(bytes.split_off(sent)));
        }
    }

    fn leave(&self, unsent: Unsent) {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let _ = self.to_writer.send(unsent);
    }
}

impl Crew {
    pub(super) fn new(
        recruits: Vec<Recruit>,
        home_workers: usize,
        history: &Arc<Mutex<History>>,
    ) -> Result<Self> {
        let (to_planner, notices) = mpsc::channel();
        let (machines, sockets): (_, Vec<_>) = (recruits.into_iter())
            .map(|it| (it.machine, Arc::new(it.socket)))
            .unzip();
        let mut ear = Ear::new(&sockets, Arc::clone(history))?;
        thread::spawn(move || ear.listen(|worker, news| to_planner.send((worker, news)).is_ok()));
        Ok(Self {
            outlets: sockets.into_iter().map(Outlet::new).collect(),
            notices,
            machines,
            home_workers,
        })
    }

    pub(super) fn len(&self) -> usize {
        self.outlets.len()
    }

    pub(super) fn send(&self, worker: usize, command: Command) {
        self.outlets[worker].send(command);
    }

    pub(super) fn send_all(&self, command: impl Fn() -> Command) {
        (0..self.len()).for_each(|worker| self.send(worker, command()));
    }

    /// Ends the workers, so that they send the cluster nothing more.
    pub(super) fn dismiss(&mut self) {
        self.outlets.clear();
    }

    /// The next notices and their worker, if any have come. A worker that goes before it is done is an error.
    pub(super) fn receive(&self) -> Result<Option<(usize, Vec<Notice>)>> {
        let Ok((worker, notices)) = self.notices.try_recv() else {
            return Ok(None);
        };
        let notices = notices.with_context(|| format!("on {}", self.machines[worker]))?;
        Ok(Some((worker, notices)))
    }
}

/// Reads the sockets of all of a crew's workers.
struct Ear {
    poll: mio::Poll,
    /// For each worker that is not done: its socket, and the start of a message whose end has not come.
    inlets: BTreeMap<usize, (Arc<TcpStream>, Vec<u8>)>,
    history: Arc<Mutex<History>>,
    buffer: Vec<u8>,
}

impl Ear {
    fn new(sockets: &[Arc<TcpStream>], history: Arc<Mutex<History>>) -> Result<Self> {
        let (poll, mut inlets) = (mio::Poll::new()?, BTreeMap::new());
        for (worker, socket) in sockets.iter().enumerate() {
            let source = &mut SourceFd(&socket.as_raw_fd());
            (poll.registry()).register(source, Token(worker), Interest::READABLE)?;
            inlets.insert(worker, (Arc::clone(socket), Vec::new()));
        }
        Ok(Self {
            poll,
            inlets,
            history,
            buffer: vec![0; READ_BYTES],
        })
    }

    /// Reads until every worker is done, or `tell` finds that the planner has gone.
    fn listen(&mut self, tell: impl Fn(usize, Result<Vec<Notice>>) -> bool) {
        let (mut events, mut unread) = (Events::with_capacity(1024), BTreeSet::new());
        while !self.inlets.is_empty() {
            if unread.is_empty() {
                thread::sleep(LISTENING_PAUSE);
            }
            let wait = (!unread.is_empty()).then_some(Duration::ZERO);
            match self.poll.poll(&mut events, wait) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                polled => polled.expect("its arguments are sound"),
            }
            unread.extend(events.iter().map(|it| it.token().0));
            for worker in std::mem::take(&mut unread) {
                let Some(news) = self.read(worker).transpose() else {
                    continue;
                };
                let is_last = |it: &Notice| matches!(it, Notice::Done(_) | Notice::Unable(_));
                match &news {
                    Ok(notices) if !notices.iter().any(is_last) => _ = unread.insert(worker),
                    _ => _ = self.inlets.remove(&worker),
                }
                if !news.as_ref().is_ok_and(Vec::is_empty) && !tell(worker, news) {
                    return;
                }
            }
        }
    }

    /// Reads once. Gives the notices that are then whole, unless nothing had come.
    fn read(&mut self, worker: usize) -> Result<Option<Vec<Notice>>> {
        let Some((socket, bytes)) = self.inlets.get_mut(&worker) else {
            return Ok(None);
        };
        let length = match rustix::net::recv(&**socket, &mut self.buffer[..], RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => return Ok(None),
            Err(Errno::INTR) => return Ok(Some(Vec::new())),
            received => received.context("a worker has gone")?.0,
        };
        ensure!(length > 0, "a worker has gone");
        bytes.extend_from_slice(&self.buffer[..length]);
        let (mut rest, mut notices) = (&bytes[..], Vec::new());
        let mut history = self.history.lock().expect("no holder panics");
        while let Some(notice) = socket::take(&mut rest)? {
            match notice {
                Notice::Record(record) => {
                    (history.add(&record)).context("cannot spool the checker's records")?
                }
                notice => notices.push(notice),
            }
        }
        let taken = bytes.len() - rest.len();
        bytes.drain(..taken);
        Ok(Some(notices))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Presence;
    use crate::population::Home;

    #[test]
    fn orders_keep_their_order_and_never_block_when_a_worker_does_not_read() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let outlet = Outlet::new(Arc::new(socket));
        // Together they are more than the sockets hold.
        let batches = 0..8000;
        for at in batches.clone() {
            let order = |_| (at << 40, Home::MAX, Order::Presence(Presence::Offline));
            outlet.send(Command::Orders((0..SHORT_ORDERS).map(order).collect()));
        }
        drop(outlet);
        let mut worker = listener.accept().unwrap().0;
        let times = std::iter::from_fn(|| match socket::receive(&mut worker).ok()? {
            Command::Orders(orders) => Some(orders[0].0 >> 40),
            _ => None,
        });
        assert!(times.eq(batches));
    }

    #[test]
    fn each_machine_gives_half_of_its_workers_to_readers() {
        let arrivals = [[3; 4].as_slice(), &[1; 8], &[2; 2]].concat();
        let mut workers = interleave(arrivals, |&host| host);
        let readers = &mut workers[7..];
        readers.sort_unstable();
        assert_eq!(readers, [1, 1, 1, 1, 2, 3, 3]);
    }
}
