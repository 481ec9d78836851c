//! Counts what a client and its host say to each other over plain WebSockets.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

/// What has passed a tap. Each pair is towards the host, and then from it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub(crate) bytes: [usize; 2],
    pub(crate) messages: [usize; 2],
    pub(crate) connections: usize,
}

/// An address that leads to a group server.
pub(crate) struct Tap {
    pub(crate) address: SocketAddr,
    traffic: Arc<Mutex<Traffic>>,
    /// What the clients' frames held.
    sent: Arc<Mutex<Vec<u8>>>,
    /// The clients' sockets, unless the way is cut.
    open: Arc<Mutex<Option<Vec<TcpStream>>>>,
}

impl Tap {
    pub(crate) fn to(target: SocketAddr) -> Self {
        Self::changing(target, |_| {})
    }

    /// The same, and `change` is done to each frame from the host.
    pub(crate) fn changing(target: SocketAddr, change: fn(&mut [u8])) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, traffic) = (
            listener.local_addr().unwrap(),
            Arc::<Mutex<Traffic>>::default(),
        );
        let open = Arc::new(Mutex::new(Some(Vec::new())));
        let sent = Arc::<Mutex<Vec<u8>>>::default();
        let (shared, listed, noted) = (traffic.clone(), open.clone(), sent.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let mut listed = listed.lock().unwrap();
                let (Some(listed), Ok(far)) = (listed.as_mut(), TcpStream::connect(target)) else {
                    continue;
                };
                listed.push(near.try_clone().unwrap());
                shared.lock().unwrap().connections += 1;
                for (way, ends) in [[&near, &far], [&far, &near]].into_iter().enumerate() {
                    let ([from, to], traffic) =
                        (ends.map(|it| it.try_clone().unwrap()), shared.clone());
                    let noted = noted.clone();
                    let look = move |frame: &mut [u8]| match way {
                        0 => noted.lock().unwrap().extend(unmasked(frame)),
                        _ => change(frame),
                    };
                    thread::spawn(move || {
                        let _ = pass_on(from, &to, way, &traffic, look);
                        to.shutdown(Shutdown::Both)
                    });
                }
            }
        });
        Self {
            address,
            traffic,
            sent,
            open,
        }
    }

    /// Ends every connection, and lets no more through.
    pub(crate) fn cut(&self) {
        for socket in self.open.lock().unwrap().take().into_iter().flatten() {
            socket.shutdown(Shutdown::Both).ok();
        }
    }

    /// Undoes that, and waits for a connection.
    pub(crate) fn mend(&self) {
        *self.open.lock().unwrap() = Some(Vec::new());
        super::eventually("the client is back", || {
            self.open.lock().unwrap().iter().flatten().count() > 0
        });
    }

    /// Whether any client has sent `bytes`.
    pub(crate) fn has_sent(&self, bytes: &[u8]) -> bool {
        memchr::memmem::find(&self.sent.lock().unwrap(), bytes).is_some()
    }

    /// What has passed since the last call.
    pub(crate) fn take(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock().unwrap())
    }
}

fn pass_on(
    from: TcpStream,
    mut to: &TcpStream,
    way: usize,
    traffic: &Mutex<Traffic>,
    look: impl Fn(&mut [u8]),
) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (mut from, mut bytes) = (BufReader::new(from), Vec::new());
    while !bytes.ends_with(b"\r\n\r\n") && from.read_until(b'\n', &mut bytes)? > 0 {}
    loop {
        to.write_all(&bytes)?;
        traffic.lock().unwrap().bytes[way] += bytes.len();
        bytes = frame(&mut from)?;
        look(&mut bytes);
        let is_last_part = bytes[0] & 0x80 != 0;
        traffic.lock().unwrap().messages[way] += usize::from(is_last_part);
    }
}

/// What a client's frame holds.
fn unmasked(frame: &[u8]) -> impl Iterator<Item = u8> {
    let heading = match frame[1] & 0x7f {
        126 => 4,
        127 => 10,
        _ => 2,
    };
    let (mask, masked) = frame[heading..].split_at(4);
    masked.iter().zip(mask.iter().cycle()).map(|(a, b)| a ^ b)
}

/// The next WebSocket frame, with its heading.
fn frame(from: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut read = |count| {
        let mut bytes = vec![0; count];
        from.read_exact(&mut bytes).map(|()| bytes)
    };
    let start = read(2)?;
    let (long, length) = match start[1] & 0x7f {
        126 => (read(2)?, 0),
        127 => (read(8)?, 0),
        short => (Vec::new(), usize::from(short)),
    };
    let length = long
        .iter()
        .fold(length, |sum, &byte| sum << 8 | usize::from(byte));
    let mask = if start[1] & 0x80 == 0 { 0 } else { 4 };
    Ok([start, long, read(mask + length)?].concat())
}
