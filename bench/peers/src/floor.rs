//! The floor: TLS sockets that send each entry to each reader, with no log and no checks.
//!
//! Each core has one thread, which goes round its readers without a pause and sends each whatever
//! is new in one write. A round grows with the work, so there is no interval to choose.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Result;
use tokio::io::AsyncReadExt;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{
    ClientConfig, RootCertStore, ServerConfig, ServerConnection, StreamOwned, crypto::aws_lc_rs,
};

use crate::{Entry, Peer, cores, tls};

/// The most that one TLS record holds.
const RECORD_BYTES: usize = 16 << 10;

type Socket = StreamOwned<ServerConnection, TcpStream>;

pub enum Work {
    Reader(Box<Socket>),
    Entries(Vec<u8>),
}

pub struct Floor {
    addresses: Vec<SocketAddr>,
    senders: Vec<mpsc::Sender<Work>>,
    connector: TlsConnector,
    entry_bytes: usize,
}

impl Floor {
    pub fn start(cores: &[usize], entry_bytes: usize) -> Result<Self> {
        let made = tls::certificate()?;
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone())?;
        let provider = Arc::new(aws_lc_rs::default_provider());
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.into()], made.signing_key.into())?;
        let (server, mut addresses, mut senders) = (Arc::new(server), Vec::new(), Vec::new());
        for &core in cores {
            let (listener, (sender, work)) = (TcpListener::bind((tls::HOST, 0))?, mpsc::channel());
            addresses.push(listener.local_addr()?);
            senders.push(sender.clone());
            let server = server.clone();
            thread::spawn(move || accept(&listener, &server, &sender).expect("readers connect"));
            thread::spawn(move || {
                cores::pin(&[core]).expect("the core is ours");
                send_in_rounds(&work);
            });
        }
        Ok(Self {
            addresses,
            senders,
            connector: Arc::new(client).into(),
            entry_bytes,
        })
    }
}

fn accept(listener: &TcpListener, tls: &Arc<ServerConfig>, to: &mpsc::Sender<Work>) -> Result<()> {
    loop {
        let (mut socket, _) = listener.accept()?;
        socket.set_nodelay(true)?;
        let mut connection = ServerConnection::new(tls.clone())?;
        connection.set_buffer_limit(None);
        connection.complete_io(&mut socket)?;
        to.send(Work::Reader(Box::new(StreamOwned::new(connection, socket))))?;
    }
}

fn send_in_rounds(work: &mpsc::Receiver<Work>) {
    // Each reader, with how much of `bytes` it has been sent.
    let (mut readers, mut bytes) = (Vec::<(Box<Socket>, usize)>::new(), Vec::new());
    let mut turn = 0;
    loop {
        // Readers take turns, so if the next one has everything, all have.
        let is_idle = (readers.get(turn)).is_none_or(|&(_, sent)| sent == bytes.len());
        let awaited = is_idle.then(|| work.recv().ok()).flatten();
        if is_idle && awaited.is_none() {
            return;
        }
        for next in awaited.into_iter().chain(work.try_iter()) {
            match next {
                Work::Reader(socket) => readers.push((socket, 0)),
                Work::Entries(more) => bytes.extend(more),
            }
        }
        if let Some((socket, sent)) = readers.get_mut(turn) {
            // What a failed write loses shows as its reader's unfinished samples.
            let _ = (socket.write_all(&bytes[*sent..])).and_then(|()| socket.flush());
            *sent = bytes.len();
            turn = (turn + 1) % readers.len();
        }
    }
}

impl Peer for Floor {
    type Writer = Vec<mpsc::Sender<Work>>;
    const PIPELINE: usize = 1;

    async fn writer(&self, _: usize) -> Result<Self::Writer> {
        Ok(self.senders.clone())
    }

    async fn append(senders: &mut Self::Writer, batch: &[Entry]) -> Result<()> {
        let entries: Vec<_> = batch.iter().map(|entry| &entry.bytes[..]).collect();
        for sender in senders {
            sender.send(Work::Entries(entries.concat()))?;
        }
        Ok(())
    }

    async fn follow(
        &self,
        reader: usize,
        ready: impl FnOnce() + Send,
        mut got: impl FnMut(&[u8]) + Send,
    ) -> Result<()> {
        let address = self.addresses[reader % self.addresses.len()];
        let socket = tokio::net::TcpStream::connect(address).await?;
        // Without this, TLS would read a few KiB with each system call.
        let socket = tokio::io::BufReader::with_capacity(4 * RECORD_BYTES, socket);
        let mut socket = self.connector.connect(address.ip().into(), socket).await?;
        let mut entry = vec![0; self.entry_bytes];
        ready();
        loop {
            socket.read_exact(&mut entry).await?;
            got(&entry);
        }
    }
}
