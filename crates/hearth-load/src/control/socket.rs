//! Messages on the socket between the coordinator and a worker: a length, then postcard bytes.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};

use super::TOKEN_VARIABLE;

const MESSAGE_BYTES: usize = 1 << 30;

/// How long a caller waits for a coordinator to start, and between its tries.
const CALL_LIMIT: Duration = Duration::from_secs(300);
const CALL_PAUSE: Duration = Duration::from_millis(100);

/// A call that meets these may succeed later: the network of a new machine can be slow to come up.
const PASSING: [ErrorKind; 3] = [
    ErrorKind::TimedOut,
    ErrorKind::HostUnreachable,
    ErrorKind::NetworkUnreachable,
];

/// How often a silent machine is probed. It is given up after about a minute.
const PROBE_PERIOD: Duration = Duration::from_secs(5);

/// The word that all the processes of a run on several machines were given.
pub(crate) fn token() -> Result<String> {
    std::env::var(TOKEN_VARIABLE)
        .with_context(|| format!("set {TOKEN_VARIABLE} to one secret word on all the machines"))
}

/// Connects to a coordinator, which may not have started yet.
pub(crate) fn call(address: &str) -> Result<TcpStream> {
    call_despite(address, |it| {
        it == ErrorKind::ConnectionRefused || PASSING.contains(&it)
    })
}

/// Connects to a coordinator again, unless it has ended.
pub(crate) fn call_again(address: &str) -> Result<TcpStream> {
    call_despite(address, |it| PASSING.contains(&it))
}

fn call_despite(address: &str, may_pass: impl Fn(ErrorKind) -> bool) -> Result<TcpStream> {
    let began = Instant::now();
    let socket = loop {
        match TcpStream::connect(address) {
            Err(error) if may_pass(error.kind()) && began.elapsed() < CALL_LIMIT => {
                std::thread::sleep(CALL_PAUSE)
            }
            connected => break connected,
        }
    };
    let socket = socket.with_context(|| format!("cannot reach the coordinator at {address}"))?;
    prepare(&socket)?;
    Ok(socket)
}

/// Has a socket send at once, and fail if the other machine goes silent without closing it.
pub(crate) fn prepare(socket: &TcpStream) -> std::io::Result<()> {
    let probes = TcpKeepalive::new().with_time(PROBE_PERIOD);
    SockRef::from(socket).set_tcp_keepalive(&probes.with_interval(PROBE_PERIOD))?;
    // Probes are sent only while nothing else waits to be acknowledged.
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_user_timeout(Some(12 * PROBE_PERIOD))?;
    socket.set_nodelay(true)
}

/// Appends one message to `buffer`.
pub(crate) fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend([0; 4]);
    *buffer =
        postcard::to_extend(message, std::mem::take(buffer)).expect("messages are plain data");
    let length = (buffer.len() - start - 4) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

pub(crate) fn send(socket: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let mut buffer = Vec::new();
    encode(message, &mut buffer);
    Ok(socket.write_all(&buffer)?)
}

/// Takes the first message off `bytes`, if all of it is there.
pub(crate) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Option<T>> {
    let whole = bytes
        .split_first_chunk()
        .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize));
    let Some((message, rest)) = whole else {
        return Ok(None);
    };
    *bytes = rest;
    Ok(Some(postcard::from_bytes(message)?))
}

pub(crate) fn receive<T: DeserializeOwned>(socket: &mut impl Read) -> Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    ensure!(
        length <= MESSAGE_BYTES,
        "a message of {length} bytes is not from hearth-load"
    );
    let mut bytes = Vec::with_capacity(length.min(1 << 16));
    socket.take(length as u64).read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
