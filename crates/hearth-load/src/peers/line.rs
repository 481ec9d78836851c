//! A meeting of two simulated servers, over a line in memory.

use std::io;
use std::sync::Arc;

use hearth_client::peer::{Failure, Line, Session, Site, Tally};
use hearth_core::{Hash, Invalid};
use tokio::sync::mpsc;

use super::server::Server;

struct Pipe {
    binding: Hash,
    out: mpsc::Sender<Vec<u8>>,
    incoming: mpsc::Receiver<Vec<u8>>,
}

impl Line for Pipe {
    fn binding(&self) -> Hash {
        self.binding
    }

    async fn send(&mut self, message: Vec<u8>) -> io::Result<()> {
        self.out.send(message).await.map_err(io::Error::other)
    }

    async fn receive(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let message = self
            .incoming
            .recv()
            .await
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        Invalid::within("a message in bytes", message.len(), max_bytes)
            .map_err(io::Error::other)?;
        Ok(message)
    }
}

/// `from` has chosen `to` as a peer, and dials it.
pub(super) async fn meet(from: Arc<Server>, to: Arc<Server>) -> Result<Tally, Failure> {
    let (binding, forth, back) = (Hash(rand::random()), mpsc::channel(1), mpsc::channel(1));
    let session = |out, incoming, dialled| {
        Session::new(
            Pipe {
                binding,
                out,
                incoming,
            },
            dialled,
        )
    };
    let (mut dialler, mut listener) = (
        session(forth.0, back.1, true),
        session(back.0, forth.1, false),
    );
    let dial = async {
        let peer = dialler
            .knock(from.device(), to.device().key.public())
            .await?;
        dialler.sync_groups(&*from, peer, true).await
    };
    let listen = async {
        listener.knocked().await?;
        listener.greet(to.device()).await?;
        let peer = listener.greeted().await?;
        listener.sync_groups(&*to, peer, false).await
    };
    tokio::try_join!(dial, listen)?;
    Ok(dialler.tally)
}
