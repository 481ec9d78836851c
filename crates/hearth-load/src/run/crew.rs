//! The coordinator's end of its workers' sockets.
//!
//! Each socket has a thread that writes and one that reads, so no worker can hold up the planner.
//! The reading threads spool the checker's records themselves, and pass on the rest.

use std::collections::BTreeMap;
use std::io::{BufReader, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use crate::check::History;
use crate::clock::{Clock, Micros};
use crate::control::{CLOCK_PROBES, Command, Notice, socket};

const GREETING_LIMIT: Duration = Duration::from_secs(30);

/// A worker that has said hello and set its clock.
pub(super) struct Recruit {
    writer: TcpStream,
    reader: BufReader<TcpStream>,
    /// The shortest round trip to it, which bounds its clock's error.
    pub(super) round_trip: Micros,
    /// The name of its machine.
    pub(super) machine: String,
}

impl Recruit {
    /// Fails if the caller is no worker of this run.
    pub(super) fn greet(mut writer: TcpStream, token: &str, clock: Clock) -> Result<Self> {
        writer.set_nonblocking(false)?;
        socket::prepare(&writer)?;
        writer.set_read_timeout(Some(GREETING_LIMIT))?;
        let mut reader = BufReader::with_capacity(1 << 18, writer.try_clone()?);
        let machine = match socket::receive(&mut reader)? {
            Notice::Hello(theirs, machine) if theirs == token => machine,
            _ => bail!("its token is not this run's"),
        };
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
            machine: machine.unwrap_or(writer.peer_addr()?.ip().to_string()),
            writer,
            reader,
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
    commands: Vec<Sender<Command>>,
    notices: Receiver<(usize, Result<Vec<Notice>>)>,
    /// The name of each one's machine.
    pub(super) machines: Vec<String>,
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
        let machines = recruits.iter().map(|it| it.machine.clone()).collect();
        for (worker, recruit) in recruits.into_iter().enumerate() {
            let (mut writer, reader) = (recruit.writer, recruit.reader);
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
                let tell = |news| to_planner.send((worker, news)).is_ok();
                listen(reader, &history, |notices| tell(Ok(notices))).map_err(|it| tell(Err(it)))
            });
        }
        Self {
            commands,
            notices,
            machines,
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

    /// The next notices and their worker, if any have come. A worker that goes before it is done is an error.
    pub(super) fn receive(&self) -> Result<Option<(usize, Vec<Notice>)>> {
        let Ok((worker, notices)) = self.notices.try_recv() else {
            return Ok(None);
        };
        let notices = notices.with_context(|| format!("on {}", self.machines[worker]))?;
        Ok(Some((worker, notices)))
    }
}

/// Reads until the worker is done, or `tell` finds that the planner has gone.
fn listen(
    mut reader: BufReader<TcpStream>,
    history: &Mutex<History>,
    tell: impl Fn(Vec<Notice>) -> bool,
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
            if has_news && !tell(std::mem::take(&mut notices)) || last {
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
        let mut workers = interleave(arrivals, |&host| host);
        let readers = &mut workers[7..];
        readers.sort_unstable();
        assert_eq!(readers, [1, 1, 1, 1, 2, 3, 3]);
    }
}
