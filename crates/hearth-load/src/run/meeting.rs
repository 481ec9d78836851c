//! Keeps the coordinators of a workload's copies in step, when each has a machine of its own.
//!
//! Copies share nothing but the cluster, so each plans, records and checks alone. They meet only to
//! agree on time 0, to keep the checking out of each other's timed part, and to pool their results.

use std::io::ErrorKind;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::control::socket;

/// How long a coordinator waits for the machines that it cannot do without.
pub(super) const ARRIVAL_LIMIT: Duration = Duration::from_secs(300);
const GREETING_LIMIT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(20);

/// One coordinator's links to the others.
pub(super) enum Meeting {
    /// The first copy's, to each other copy in order. A run in one process has none.
    Chair(Vec<TcpStream>),
    /// Any other copy's, to the first.
    Guest(TcpStream),
}

impl Meeting {
    /// Joins as `copy` of `copies`, from 0. The first listens at `address` until all have called.
    pub(super) fn open(
        address: &str,
        copy: usize,
        copies: usize,
        abandoned: &AtomicBool,
    ) -> Result<Self> {
        let token = socket::token()?;
        if copy > 0 {
            let mut chair = socket::call(address)?;
            socket::send(&mut chair, &(token, copy))?;
            return Ok(Self::Guest(chair));
        }
        admit(address, copies - 1, &token, abandoned).map(Self::Chair)
    }

    /// Waits for every copy to bring something, and gives what each brought. One that has failed
    /// brings nothing, and so spoils no other's results.
    pub(super) fn pool<T: Serialize + DeserializeOwned>(&mut self, own: T) -> Vec<Option<T>> {
        match self {
            Self::Guest(chair) => socket::send(chair, &own)
                .and_then(|()| socket::receive(chair))
                .unwrap_or_else(|_| vec![None]),
            Self::Chair(guests) => {
                let theirs = guests.iter_mut().map(|guest| socket::receive(guest).ok());
                let all: Vec<_> = [Some(own)].into_iter().chain(theirs).collect();
                for guest in guests {
                    socket::send(guest, &all).ok();
                }
                all
            }
        }
    }

    /// Gives the first copy what each brings, if anything, and the others nothing.
    pub(super) fn hand_in<T: Serialize + DeserializeOwned + Send>(
        &mut self,
        own: Option<T>,
    ) -> Vec<Option<T>> {
        // A socket that is kept from sending for a minute fails, so none begins until the first reads them all.
        self.pool(());
        match self {
            Self::Guest(chair) => {
                socket::send(chair, &own).ok();
                Vec::new()
            }
            Self::Chair(guests) => std::thread::scope(|scope| {
                let read = |guest| scope.spawn(move || socket::receive::<Option<T>>(guest).ok()?);
                let readers = Vec::from_iter(guests.iter_mut().map(read));
                let theirs = readers.into_iter().map(|it| it.join().ok()?);
                [own].into_iter().chain(theirs).collect()
            }),
        }
    }
}

/// Listens until each guest has called with the token and its number, from 1. They come in that order.
fn admit(
    address: &str,
    guests: usize,
    token: &str,
    abandoned: &AtomicBool,
) -> Result<Vec<TcpStream>> {
    let listener = listen(address)?;
    let mut seats: Vec<Option<TcpStream>> = (0..guests).map(|_| None).collect();
    let began = Instant::now();
    while let Some(empty) = seats.iter().position(Option::is_none) {
        ensure!(!abandoned.load(Ordering::Relaxed), "the run was given up");
        ensure!(
            began.elapsed() < ARRIVAL_LIMIT,
            "copy {} did not call {address}",
            empty + 2
        );
        match listener.accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(POLL),
            accepted => {
                let (guest, caller) = accepted?;
                if let Err(error) = seat(guest, token, &mut seats) {
                    eprintln!("turned {caller} away: {error}");
                }
            }
        }
    }
    Ok(seats.into_iter().flatten().collect())
}

/// A listener that does not block.
pub(super) fn listen(address: &str) -> Result<TcpListener> {
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot listen for the other machines at {address}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// The number that a caller gives, if it also has the token.
pub(super) fn greet(guest: &mut TcpStream, token: &str) -> Result<usize> {
    guest.set_nonblocking(false)?;
    socket::prepare(guest)?;
    guest.set_read_timeout(Some(GREETING_LIMIT))?;
    let (theirs, number): (String, usize) = socket::receive(guest)?;
    ensure!(theirs == token, "its token is not this run's");
    guest.set_read_timeout(None)?;
    Ok(number)
}

fn seat(mut guest: TcpStream, token: &str, seats: &mut [Option<TcpStream>]) -> Result<()> {
    let copy = greet(&mut guest, token)?;
    let seat = seats.get_mut(copy.wrapping_sub(1));
    let seat = seat.filter(|seat| seat.is_none());
    *seat.context("its number is taken, or is not one of this run's")? = Some(guest);
    Ok(())
}
