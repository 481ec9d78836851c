//! Many members who write to one group through the client library, without personal servers.

use std::collections::HashMap;
use std::time::{SystemTime, UNIX_EPOCH};

use hearth_client::{Config, Connection, Event, Network, Writing};
use hearth_core::wire::call::{Body, GetLog};
use hearth_core::wire::{Call, Reply};
use hearth_core::{
    Action, Answer, Blob, Content, Device, EditId, Entry, GroupId, Record, Salt, SecretKey, Seq,
};
use tokio::runtime::Runtime;

use super::{Cli, Dev, Fields, PATIENCE};

pub(crate) struct Writer {
    connection: Connection,
    runtime: Runtime,
    group: GroupId,
    /// Where its posts go.
    pub(crate) channel: EditId,
    saved: HashMap<EditId, Seq>,
}

impl Writer {
    /// For the first channel of a public group that `reader` can see.
    pub(crate) fn new(dev: &Dev, reader: &Cli, group: &str) -> Self {
        let channel = reader.fresh(&["group", "show", group])["channels"][0].text("id");
        let network = Network::new(vec![dev.process("node-1").address.parse().unwrap()]);
        let runtime = Runtime::new().unwrap();
        let connection = runtime.block_on(async { Connection::new(network, Config::default()) });
        Self {
            connection,
            runtime,
            group: group.parse().unwrap(),
            channel: channel.parse().unwrap(),
            saved: HashMap::new(),
        }
    }

    /// Queues a new member's joining.
    pub(crate) fn join(&mut self) -> Device {
        let member = Device::root(SecretKey::from_seed(&rand::random()));
        self.write(&member, Action::Join { invitation: None });
        member
    }

    /// Queues an edit.
    pub(crate) fn write(&mut self, member: &Device, action: Action) -> EditId {
        self.queue(member, action, None)
    }

    /// The same with this nonce.
    pub(crate) fn write_with_nonce(
        &mut self,
        member: &Device,
        action: Action,
        nonce: hearth_core::Nonce,
    ) -> EditId {
        let writing = Writing {
            nonce: Some(nonce),
            ..Writing::new(action, now_us())
        };
        let client = self.connection.client();
        client.write(member, Some(self.group), writing).unwrap()
    }

    /// Queues a post.
    pub(crate) fn post(&mut self, member: &Device, text: &str, parent: Option<EditId>) -> EditId {
        let body = record(text);
        self.queue(member, self.posting(&body, parent), Some(body))
    }

    /// Queues a post whose body is not sent, and returns that.
    pub(crate) fn post_bare(&mut self, member: &Device, text: &str) -> Blob {
        let body = record(text);
        self.queue(member, self.posting(&body, None), None);
        body
    }

    fn posting(&self, body: &Blob, parent: Option<EditId>) -> Action {
        let (channel, content) = (self.channel, Content::of(body));
        Action::Post {
            channel,
            content,
            parent,
        }
    }

    fn queue(&mut self, member: &Device, action: Action, body: Option<Blob>) -> EditId {
        let writing = Writing {
            body,
            ..Writing::new(action, now_us())
        };
        let client = self.connection.client();
        client.write(member, Some(self.group), writing).unwrap()
    }

    fn next_event(&mut self) -> Event {
        let next = async { tokio::time::timeout(PATIENCE, self.connection.next()).await };
        self.runtime.block_on(next).expect("the host answers")
    }

    /// Sends what is queued, all of which must be saved.
    pub(crate) fn flush(&mut self) {
        self.connection.client().connect();
        while self.connection.client().pending() > 0 {
            let event = self.next_event();
            self.note(event);
        }
        while let Some(event) = self.connection.client().poll_event() {
            self.note(event);
        }
    }

    fn note(&mut self, event: Event) {
        let Event::Answers { answers, .. } = event else {
            return;
        };
        for (id, answer) in answers {
            assert!(!matches!(answer, Answer::Rejected(_)), "{answer:?}");
            if let Answer::Saved(seq) = answer {
                self.saved.insert(id, seq);
            }
        }
    }

    /// Every entry of the group, as the host gives them.
    pub(crate) fn log(&mut self) -> Vec<Entry> {
        let (mut entries, last) = (Vec::new(), *self.saved.values().max().unwrap());
        while (entries.len() as Seq) < last {
            let question = GetLog {
                group: self.group,
                after: entries.len() as Seq,
                limit: Some(1000),
                evidence: false,
            };
            self.connection.client().call(Call::GetLog(question), None);
            let reply = loop {
                if let Event::Reply { reply, .. } = self.next_event() {
                    break reply;
                }
            };
            if let Reply::GetLog(log) = reply
                && let Some(frame) = log.frame
            {
                let opened = frame.entries(&frame.header.unverified().unwrap(), None);
                entries.extend(opened.unwrap().into_iter().map(|it| it.entry));
            }
        }
        entries
    }

    /// The number of an edit that has been flushed.
    pub(crate) fn seq(&self, edit: EditId) -> Seq {
        self.saved[&edit]
    }

    /// Offers a member's bodies, and gives this one whenever the host asks, until `is_done`.
    pub(crate) fn supply(&mut self, member: &Device, bytes: &Blob, is_done: impl Fn() -> bool) {
        self.connection.client().hold(member.clone());
        super::eventually("the body has arrived", || {
            let pause = std::time::Duration::from_millis(200);
            let next = async { tokio::time::timeout(pause, self.connection.next()).await };
            if let Ok(Event::Want(want)) = self.runtime.block_on(next) {
                let (uri, bytes, uncached) = (want.refs[0].uri, bytes.clone(), false);
                let body = Body {
                    uri,
                    bytes,
                    uncached,
                };
                self.connection.client().supply(want.token, vec![body]);
            }
            is_done()
        });
    }
}

fn record(text: &str) -> Blob {
    Blob::of(&Record::post(text.to_owned(), Salt(rand::random())))
}

fn now_us() -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    now.as_micros() as u64
}
