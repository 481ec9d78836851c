//! The coordinator's end of its workers' sockets.
//!
//! Each socket has a thread that writes and one that reads, so no worker can hold up the planner.
//! The reading threads spool the checker's records themselves, and pass on the rest.

use std::collections::BTreeMap;
use std::io::{BufReader, ErrorKind, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::check::History;
use crate::clock::{Clock, Micros};
use crate::control::{CLOCK_PROBES, Command, Notice, socket};

const GREETING_LIMIT: Duration = Duration::from_secs(10);

/// A worker that has said hello and set its clock.
pub(super) struct Recruit {
    writer: TcpStream,
    reader: BufReader<TcpStream>,
    /// The shortest round trip to it, which bounds its clock's error.
    pub(super) round_trip: Micros,
    pub(super) machine: IpAddr,
}

impl Recruit {
    /// The next worker at a non-blocking listener, if one is there. Other callers are turned away.
    pub(super) fn accept(
        listener: &TcpListener,
        token: &str,
        clock: Clock,
    ) -> Result<Option<Self>> {
        let (socket, caller) = match listener.accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            accepted => accepted?,
        };
        Ok(Self::greet(socket, token, clock)
            .inspect_err(|error| eprintln!("turned {caller} away: {error}"))
            .ok())
    }

    fn greet(mut writer: TcpStream, token: &str, clock: Clock) -> Result<Self> {
        writer.set_nonblocking(false)?;
        socket::prepare(&writer)?;
        writer.set_read_timeout(Some(GREETING_LIMIT))?;
        let mut reader = BufReader::with_capacity(1 << 18, writer.try_clone()?);
        ensure!(
            matches!(socket::receive(&mut reader)?, Notice::Hello(theirs) if theirs == token),
            "its token is not this run's"
        );
        let mut asked = Vec::new();
        for _ in 0..CLOCK_PROBES {
            ensure!(
                matches!(socket::receive(&mut reader)?, Notice::AskTime),
                "it is another version of hearth-load"
            );
            asked.push(clock.now());
            socket::send(&mut writer, &Command::Time(clock.now()))?;
        }
        writer.set_read_timeout(None)?;
        let round_trip = asked
            .windows(2)
            .map(|pair| pair[1] - pair[0])
            .min()
            .unwrap_or_default();
        Ok(Self {
            machine: writer.peer_addr()?.ip(),
            writer,
            reader,
            round_trip,
        })
    }
}

/// Orders workers so that any stretch of them has each machine's fair share. They arrive a machine
/// at a time, and a machine with nothing but readers falls behind.
pub(super) fn interleave<T>(workers: Vec<T>, machine: impl Fn(&T) -> IpAddr) -> Vec<T> {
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
    commands: Vec<Sender<Command>>,
    notices: Receiver<Result<Vec<Notice>>>,
    pub(super) home_workers: usize,
}

impl Crew {
    pub(super) fn new(
        recruits: Vec<Recruit>,
        home_workers: usize,
        history: &Arc<Mutex<History>>,
    ) -> Self {
        let (to_planner, notices) = mpsc::channel();
        let mut commands = Vec::new();
        for Recruit {
            mut writer, reader, ..
        } in recruits
        {
            let (sender, to_send) = mpsc::channel::<Command>();
            commands.push(sender);
            thread::spawn(move || {
                let _ = to_send
                    .into_iter()
                    .try_for_each(|command| socket::send(&mut writer, &command));
                // Closing tells the worker that the run is over. A failure shows on the reading side.
                let _ = writer
                    .flush()
                    .and_then(|()| writer.shutdown(std::net::Shutdown::Write));
            });
            let (to_planner, history) = (to_planner.clone(), Arc::clone(history));
            thread::spawn(move || {
                listen(reader, &history, &to_planner)
                    .or_else(|error| to_planner.send(Err(error)))
                    .ok()
            });
        }
        Self {
            commands,
            notices,
            home_workers,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.commands.len()
    }

    pub(super) fn send(&self, worker: usize, command: Command) {
        // A worker that has gone is reported by its reading thread.
        let _ = self.commands[worker].send(command);
    }

    pub(super) fn send_all(&self, command: impl Fn() -> Command) {
        (0..self.len()).for_each(|worker| self.send(worker, command()));
    }

    /// Ends the workers, so that they send the cluster nothing more.
    pub(super) fn dismiss(&mut self) {
        self.commands.clear();
    }

    /// The next notices, if any have come. A worker that goes before it is done is an error.
    pub(super) fn receive(&self) -> Result<Option<Vec<Notice>>> {
        self.notices.try_recv().ok().transpose()
    }
}

/// Reads until the worker is done.
fn listen(
    mut reader: BufReader<TcpStream>,
    history: &Mutex<History>,
    to_planner: &Sender<Result<Vec<Notice>>>,
) -> Result<()> {
    /// Keeps each of the planner's turns short.
    const BATCH: usize = 1000;
    let (mut notices, mut records) = (Vec::new(), Vec::new());
    loop {
        let notice = socket::receive(&mut reader);
        let last = matches!(notice, Ok(Notice::Done(_) | Notice::Unable(_)));
        match notice.context("a worker has gone")? {
            Notice::Record(record) => records.push(record),
            notice => notices.push(notice),
        }
        if last || reader.buffer().is_empty() || notices.len() + records.len() >= BATCH {
            let mut history = history.lock().expect("no holder panics");
            records
                .drain(..)
                .try_for_each(|record| history.add(&record))
                .context("cannot spool the checker's records")?;
            drop(history);
            let has_news = !notices.is_empty();
            if has_news && to_planner.send(Ok(std::mem::take(&mut notices))).is_err() || last {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_machine_gives_half_of_its_workers_to_readers() {
        let arrivals = [[3; 4].as_slice(), &[1; 8], &[2; 2]].concat();
        let mut workers = interleave(arrivals, |&host| [10, 0, 0, host].into());
        let readers = &mut workers[7..];
        readers.sort_unstable();
        assert_eq!(readers, [1, 1, 1, 1, 2, 3, 3]);
    }
}
