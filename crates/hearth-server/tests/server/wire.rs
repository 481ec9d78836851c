//! A proxy that stands for a network, a load balancer or a machine that freezes.

use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// A way to a server that counts the bytes coming back, and can fall silent without closing.
#[derive(Clone)]
pub(crate) struct Wire {
    pub(crate) address: SocketAddr,
    /// Where new connections go.
    pub(crate) server: watch::Sender<SocketAddr>,
    pub(crate) carries: watch::Sender<bool>,
    /// A connection falls silent for good when these bytes are about to come back on it.
    pub(crate) trap: watch::Sender<Option<&'static [u8]>>,
    /// The same when more than this many bytes are about to go to the server at once.
    pub(crate) most_up_bytes: watch::Sender<usize>,
    /// A connection waits while it is about to carry more than this many bytes at once. Others go on.
    pub(crate) holds_over_bytes: watch::Sender<usize>,
    pub(crate) down_bytes: Arc<AtomicUsize>,
    /// The bytes that have come back on each connection.
    connections: Arc<Mutex<Vec<Weak<AtomicUsize>>>>,
}

impl Wire {
    pub(crate) async fn to(server: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let wire = Self {
            address: listener.local_addr().unwrap(),
            server: watch::Sender::new(server),
            carries: watch::Sender::new(true),
            trap: watch::Sender::new(None),
            most_up_bytes: watch::Sender::new(usize::MAX),
            holds_over_bytes: watch::Sender::new(usize::MAX),
            down_bytes: Arc::default(),
            connections: Arc::default(),
        };
        let this = wire.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(this.clone().connect(near));
            }
        });
        wire
    }

    /// The count of bytes that have come back, for each connection that is still open.
    pub(crate) fn connections(&self) -> Vec<Weak<AtomicUsize>> {
        self.connections.lock().unwrap().clone()
    }

    async fn connect(self, near: TcpStream) -> Option<()> {
        let server = *self.server.borrow();
        let far = TcpStream::connect(server).await.ok()?;
        near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
        let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
        let own_bytes = Arc::new(AtomicUsize::new(0));
        (self.connections.lock().unwrap()).push(Arc::downgrade(&own_bytes));
        let down = |bytes: &[u8]| {
            let is_trap = |trap: &[u8]| bytes.windows(trap.len()).any(|it| it == trap);
            own_bytes.fetch_add(bytes.len(), Relaxed);
            self.down_bytes.fetch_add(bytes.len(), Relaxed);
            !self.trap.borrow().is_some_and(is_trap)
        };
        let up = self.carry(from_near, to_far, |bytes| {
            bytes.len() <= *self.most_up_bytes.borrow()
        });
        tokio::join!(up, self.carry(from_far, to_near, down)).0
    }

    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        passes: impl Fn(&[u8]) -> bool,
    ) -> Option<()> {
        let (mut buffer, mut carries) = (vec![0; 64 << 10], self.carries.subscribe());
        let mut holds_over = self.holds_over_bytes.subscribe();
        loop {
            let count = from.read(&mut buffer).await.ok()?;
            holds_over.wait_for(|most| count <= *most).await.ok()?;
            carries.wait_for(|carries| *carries).await.ok()?;
            (count > 0).then_some(())?;
            if !passes(&buffer[..count]) {
                return std::future::pending().await;
            }
            to.write_all(&buffer[..count]).await.ok()?;
        }
    }
}
