//! A peer that says whatever a test wants, in the words of docs/protocol/peers.md.

use hearth_client::peer::{Card, Failure, Session, Tls, TlsLine};
use hearth_core::{Blob, Device, EditId, GroupId, PostAt, Seq};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::Cli;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Question {
    Ranges {
        group: GroupId,
        ranges: Blob,
    },
    Items {
        group: GroupId,
        ids: Vec<EditId>,
        bare: bool,
        public: bool,
    },
    Verdicts {
        group: GroupId,
        ids: Vec<EditId>,
    },
    Frames {
        group: GroupId,
        after: Seq,
    },
    View {
        group: GroupId,
    },
    Bodies {
        group: GroupId,
        posts: Vec<PostAt>,
    },
    Done {
        taken: u64,
        left: u64,
    },
}

/// One connection to a personal server that a test started.
pub(crate) struct MockPeer {
    session: Session<TlsLine>,
    runtime: Runtime,
    /// The groups that the server named.
    pub(crate) named: Vec<GroupId>,
}

impl MockPeer {
    /// Dials `server` as `device`, and names `groups`. It is then this side's turn to ask.
    pub(crate) fn dial(server: &Cli, device: &Device, groups: &[GroupId]) -> Result<Self, Failure> {
        let Card { key, endpoint } = server.peer_address().parse().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (session, named) = runtime.block_on(async {
            let line = Tls::new()?
                .dial(vec![endpoint.to_string().parse().unwrap()])
                .await?;
            let mut session = Session::new(line, true);
            session.knock(device, key).await?;
            let named = session.swap(&groups.to_vec()).await?;
            Ok::<_, Failure>((session, named))
        })?;
        Ok(Self {
            session,
            runtime,
            named,
        })
    }

    pub(crate) fn send(&mut self, message: &(impl Serialize + Sync)) {
        self.runtime.block_on(self.session.send(message)).unwrap();
    }

    pub(crate) fn ask<T: DeserializeOwned>(&mut self, question: Question) -> T {
        self.send(&question);
        self.runtime.block_on(self.session.receive_long()).unwrap()
    }

    /// Ends this side's turn, and has `answer` answer the server's questions. Returns whether the
    /// server went on to the end, and did not hang up.
    pub(crate) fn serve(mut self, mut answer: impl FnMut(&mut Self, Question)) -> bool {
        self.send(&Question::Done { taken: 0, left: 0 });
        loop {
            match self.runtime.block_on(self.session.receive()) {
                Ok(Question::Done { .. }) => return true,
                Ok(question) => answer(&mut self, question),
                Err(_) => return false,
            }
        }
    }
}
