//! One socket of an unsampled reader, with the workload's delay on what it sends.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read};
use std::rc::Rc;
use std::sync::Arc;

use hearth_client::{Address, Socket, count};
use mio::net::TcpStream;
use rustls::ClientConfig;
use tokio::time::Instant;

use super::copies::{Copies, Learned};
use super::inbox::{Arrival, Inbox};
use super::tls::Tls;
use super::turns::Turns;
use super::upward::{Upward, Wire};
use super::websocket::{self, BINARY, Decoder, PING, PONG};

pub(super) struct Line {
    pub(super) wire: Arc<Wire>,
    upward: Upward,
    /// Its client's name for it.
    socket: Socket,
    tls: Option<Tls>,
    /// The start of a TLS record.
    unread: Vec<u8>,
    decoder: Decoder,
    learned: Learned,
    inbox: Rc<RefCell<Inbox>>,
    /// What waits for the TLS handshake.
    unsent: Vec<u8>,
    /// Whether the server has closed it, so that it must be read to its end.
    pub(super) is_closing: bool,
    has_ended: bool,
    pub(super) turns: Turns,
}

impl Line {
    pub(super) fn open(
        stream: tokio::net::TcpStream,
        (socket, address): (Socket, &Address),
        tls: Option<Arc<ClientConfig>>,
        inbox: Rc<RefCell<Inbox>>,
        upward: Upward,
    ) -> io::Result<Self> {
        crate::worker::transit::set_window(&stream);
        let tls = tls.filter(|_| address.tls);
        let due = Instant::now() + inbox.borrow().one_way;
        let mut line = Self {
            wire: Wire::new(TcpStream::from_std(stream.into_std()?)),
            upward,
            socket,
            tls: tls.map(|it| Tls::new(it, &address.host)).transpose()?,
            unread: Vec::new(),
            decoder: Decoder::default(),
            learned: Learned::default(),
            inbox,
            unsent: websocket::upgrade(address),
            is_closing: false,
            has_ended: false,
            turns: Turns::new(Instant::now()),
        };
        line.seal(due)?;
        Ok(line)
    }

    /// Moves what has come into the inbox, as far as `buffer` allows. Returns whether there may be more,
    /// and the time by which all that had come.
    pub(super) fn read(&mut self, buffer: &mut [u8], copies: &mut Copies) -> (bool, Instant) {
        let start = self.unread.len();
        let (read, now) = (
            (&self.wire.stream).read(&mut buffer[start..]),
            Instant::now(),
        );
        let (end, taken) = match read {
            _ if self.has_ended => return (false, now),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return (false, now),
            Err(error) => (start, Err(error)),
            Ok(0) => (start, Err(ErrorKind::UnexpectedEof.into())),
            Ok(length) => {
                self.turns.got_bytes(now);
                self.inbox.borrow().meter.add(length);
                buffer[..start].copy_from_slice(&self.unread);
                let end = start + length;
                (end, self.take(&mut buffer[..end], copies, now))
            }
        };
        self.end_on(taken);
        (end == buffer.len() || self.is_closing, now)
    }

    fn take(&mut self, received: &mut [u8], copies: &mut Copies, now: Instant) -> io::Result<()> {
        let (mut inbox, mut pongs) = (self.inbox.borrow_mut(), Vec::new());
        let (socket, learned, mut messages) = (self.socket, &mut self.learned, 0);
        let mut take_message = |opcode, payload: &[u8]| {
            messages += 1;
            match opcode {
                BINARY => inbox.take(socket, payload, learned, copies, now),
                PING => websocket::encode(PONG, payload, &mut pongs),
                PONG => inbox.push(socket, Arrival::Life(0), now),
                _ => return Err(io::Error::other("the server closed the connection")),
            }
            Ok(())
        };
        let mut take = |plain: &[u8]| self.decoder.feed(plain, &mut take_message);
        let mut sealed = Vec::new();
        let used = match &mut self.tls {
            Some(tls) => tls.advance(received, take, &mut self.unsent, &mut sealed)?,
            None => take(received).map(|()| received.len())?,
        };
        if messages == 0 {
            inbox.push(
                socket,
                Arrival::Life(received.len() - self.unread.len()),
                now,
            );
        }
        self.unread = received[used..].to_vec();
        if sealed.is_empty() && pongs.is_empty() {
            return Ok(());
        }
        // What these answer has yet to be delayed itself.
        let due = now + 2 * inbox.one_way;
        drop(inbox);
        self.upward.send(&self.wire, due, sealed);
        self.unsent.extend(pongs);
        self.seal(due)
    }

    /// Queues a message, to be written at `due`.
    pub(super) fn send(&mut self, message: &[u8], due: Instant) {
        websocket::encode(BINARY, message, &mut self.unsent);
        self.turns.will_send(due);
        count!("bytes_sent.to_servers", message.len());
        let sealed = self.seal(due);
        self.end_on(sealed);
    }

    fn seal(&mut self, due: Instant) -> io::Result<()> {
        let (unread, unsent, mut sealed) = (&mut self.unread, &mut self.unsent, Vec::new());
        match &mut self.tls {
            // No whole record is ever left unread.
            Some(tls) => _ = tls.advance(unread, |_| Ok(()), unsent, &mut sealed)?,
            None => sealed = std::mem::take(unsent),
        }
        self.upward.send(&self.wire, due, sealed);
        Ok(())
    }

    fn end_on(&mut self, outcome: io::Result<()>) {
        if let Err(error) = outcome {
            self.has_ended = true;
            let end = Arrival::End(error.to_string());
            (self.inbox.borrow_mut()).push(self.socket, end, Instant::now());
        }
    }
}
