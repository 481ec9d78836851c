//! A client's own link to the nodes, which can go silent or slow to a trickle.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use hearth_client::{Address, Dial, Stream, Tcp};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// A link that is not open is looked at again after this long.
const TICK: Duration = Duration::from_millis(20);
const TRICKLE_BYTES_PER_TICK: usize = 16;

/// What reaches the client. What it sends always gets through.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Flow {
    #[default]
    Open,
    Trickle,
    Silent,
}

#[derive(Clone, Default)]
pub(crate) struct Line(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    flow: Flow,
    /// The one node that can be reached, if not all can.
    only: Option<Address>,
}

impl Line {
    pub(crate) fn set(&self, flow: Flow) {
        self.0.lock().unwrap().flow = flow;
    }

    /// Silences every node but this one.
    pub(crate) fn lead_only_to(&self, node: Address) {
        self.0.lock().unwrap().only = Some(node);
    }

    fn flow_from(&self, node: &Address) -> Flow {
        match &*self.0.lock().unwrap() {
            State {
                only: Some(only), ..
            } if only != node => Flow::Silent,
            state => state.flow,
        }
    }
}

impl Dial for Line {
    fn dial(&self, node: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (line, node) = (self.clone(), node.clone());
        Box::pin(async move {
            let tcp = Tcp::default().connect(&node).await?;
            Ok(Box::new(Wire {
                line,
                node,
                tcp,
                pause: None,
            }) as _)
        })
    }
}

struct Wire {
    line: Line,
    node: Address,
    tcp: TcpStream,
    pause: Option<Pin<Box<Sleep>>>,
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
            }
            let flow = self.line.flow_from(&self.node);
            self.pause = (flow != Flow::Open).then(|| Box::pin(sleep(TICK)));
            match flow {
                Flow::Open => return Pin::new(&mut self.tcp).poll_read(cx, buffer),
                Flow::Silent => {}
                Flow::Trickle => {
                    let mut bytes = [0; TRICKLE_BYTES_PER_TICK];
                    let mut drop =
                        ReadBuf::new(&mut bytes[..buffer.remaining().min(TRICKLE_BYTES_PER_TICK)]);
                    ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut drop))?;
                    buffer.put_slice(drop.filled());
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
