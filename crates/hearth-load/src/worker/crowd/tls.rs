//! A TLS session that decrypts in its caller's buffer, and so keeps none of its own.

use std::io;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};

/// Room for a client's handshake message, or for what TLS adds to its data.
const SPARE_BYTES: usize = 4 << 10;

pub(super) struct Tls(Box<UnbufferedClientConnection>);

impl Tls {
    pub(super) fn new(config: Arc<ClientConfig>, host: &str) -> io::Result<Self> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let session = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok(Self(Box::new(session)))
    }

    /// Gives `take` all that can be decrypted of `received`, and returns how much of that was used.
    /// Adds to `sealed` what must be sent: the handshake, and after it all that is `unsent`.
    pub(super) fn advance(
        &mut self,
        received: &mut [u8],
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
        unsent: &mut Vec<u8>,
        sealed: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let mut used = 0;
        loop {
            let UnbufferedStatus { mut discard, state } =
                self.0.process_tls_records(&mut received[used..]);
            match state.map_err(io::Error::other)? {
                ConnectionState::ReadTraffic(mut records) => {
                    while let Some(record) = records.next_record() {
                        let record = record.map_err(io::Error::other)?;
                        discard += record.discard;
                        take(record.payload)?;
                    }
                }
                ConnectionState::EncodeTlsData(mut data) => {
                    append(sealed, 0, |room| data.encode(room))?;
                }
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::WriteTraffic(mut writer) if !unsent.is_empty() => {
                    let plain = std::mem::take(unsent);
                    append(sealed, plain.len(), |room| writer.encrypt(&plain, room))?;
                }
                ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake => {
                    return Ok(used + discard);
                }
                _ => return Err(io::Error::other("the server ended the TLS session")),
            }
            used += discard;
        }
    }
}

fn append<E: std::error::Error + Send + Sync + 'static>(
    sealed: &mut Vec<u8>,
    plain_bytes: usize,
    write: impl FnOnce(&mut [u8]) -> Result<usize, E>,
) -> io::Result<()> {
    let mut room = vec![0; plain_bytes + SPARE_BYTES];
    let length = write(&mut room).map_err(io::Error::other)?;
    sealed.extend_from_slice(&room[..length]);
    Ok(())
}
