//! A member with an outbox of their own, who records all that they send and get.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use hearth_client::{Config, Connection, Event, Network, Queued, Writing};
use hearth_core::wire::Submission;
use hearth_core::wire::call::Proof;
use hearth_core::{
    Action, Answer, Blob, Content, Device, EditId, GroupId, Salt, SecretKey, Seq, Verdict, Wait,
};
use hearth_load::check::Record;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::{Book, Group, wait_for};

/// Clones are the same member.
#[derive(Clone)]
pub(crate) struct Member {
    pub(crate) device: Device,
    book: Arc<Book>,
    state: Arc<Mutex<State>>,
    _task: Arc<Task>,
}

struct State {
    connection: Connection,
    verdicts: HashMap<EditId, Verdict>,
    /// Why each edit was last told to retry.
    waits: HashMap<EditId, Wait>,
    /// The highest number that was acknowledged in each group.
    saved: HashMap<GroupId, Seq>,
    refusal: Option<String>,
    proof: Option<Box<Proof>>,
}

/// Ends a task when it is dropped.
pub(super) struct Task(pub(super) AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Member {
    pub(super) fn new(
        runtime: &Handle,
        book: &Arc<Book>,
        network: Network,
        first_server: usize,
    ) -> Self {
        let root = SecretKey::from_seed(&rand::random());
        let config = Config {
            first_server: Some(first_server),
            ..Config::default()
        };
        let mut connection = Connection::new(network, config);
        connection.client().connect();
        let state = Arc::new(Mutex::new(State {
            connection,
            verdicts: HashMap::new(),
            waits: HashMap::new(),
            saved: HashMap::new(),
            refusal: None,
            proof: None,
        }));
        let (shared, its_book) = (state.clone(), book.clone());
        let task = runtime.spawn(async move {
            loop {
                let event =
                    std::future::poll_fn(|cx| shared.lock().unwrap().connection.poll_event(cx))
                        .await;
                shared.lock().unwrap().take(event, &its_book);
            }
        });
        Self {
            device: Device::granted(&root, SecretKey::from_seed(&rand::random())),
            book: book.clone(),
            state,
            _task: Arc::new(Task(task.abort_handle())),
        }
    }

    /// Puts an edit in the outbox.
    pub(crate) fn write(
        &self,
        group: Option<GroupId>,
        action: Action,
        body: Option<Blob>,
    ) -> Queued {
        let created_us = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        let writing = Writing {
            body,
            ..Writing::new(action, created_us)
        };
        let (device, mut state) = (&self.device, self.state.lock().unwrap());
        let client = state.connection.client();
        let queued = client.draft(device, group, writing).unwrap();
        let (key, now_us) = (device.key.public(), self.book.now_us());
        self.book.add(Record::sent(
            queued.group,
            &device.author,
            &key,
            &queued.draft,
            now_us,
        ));
        client.push(device, queued.clone()).unwrap();
        queued
    }

    /// Saves a post, and connects anew. It then shows the host's proof of that post.
    pub(crate) fn return_with_a_proof(&self, group: Group) {
        let state = || self.state.lock().unwrap();
        state().connection.client().set_epoch(Some(1));
        self.await_saved(&self.post(group));
        let proof = wait_for("a proof", || state().proof.take());
        let mut state = state();
        let client = state.connection.client();
        proof.attestations.iter().for_each(|it| client.remember(it));
        client.disconnect();
        client.connect();
    }

    /// Puts a post in the outbox.
    pub(crate) fn post(&self, group: Group) -> Queued {
        let (content, body) = new_body();
        let action = Action::Post {
            channel: group.channel,
            content,
            parent: None,
        };
        self.write(Some(group.id), action, Some(body))
    }

    /// Sends another member's edit too.
    pub(crate) fn carry(&self, author: &Member, edit: &Queued) {
        let run = author
            .device
            .seal(Some(edit.group), [&edit.draft].into_iter());
        let submission = Submission {
            token: 0,
            run,
            bodies: Vec::new(),
            backlog: false,
            owes: false,
            grounds: None,
            conditions: None,
        };
        self.state
            .lock()
            .unwrap()
            .connection
            .client()
            .carry(submission)
            .unwrap();
    }

    /// Writes an edit, and waits until it is saved.
    #[track_caller]
    pub(crate) fn save(&self, group: GroupId, action: Action) -> Seq {
        self.await_saved(&self.write(Some(group), action, None))
    }

    #[track_caller]
    pub(crate) fn await_saved(&self, edit: &Queued) -> Seq {
        match wait_for("a verdict", || self.verdict(edit.draft.id)) {
            Verdict::Saved(seq) => seq,
            Verdict::Rejected(rejection) => panic!("{rejection:?}"),
        }
    }

    /// Asserts that an edit has no verdict after a while, and that a server has said why.
    #[track_caller]
    pub(crate) fn assert_refused(&self, edit: &Queued, reasons: &[Wait]) {
        let id = edit.draft.id;
        wait_for("a refusal", || {
            assert_eq!(self.verdict(id), None, "the edit should have been refused");
            let state = self.state.lock().unwrap();
            state
                .waits
                .get(&id)
                .filter(|why| reasons.contains(why))
                .copied()
        });
        std::thread::sleep(Duration::from_secs(5));
        assert_eq!(self.verdict(id), None, "the edit should have been refused");
    }

    pub(crate) fn verdict(&self, id: EditId) -> Option<Verdict> {
        let state = self.state.lock().unwrap();
        assert_eq!(state.refusal, None);
        state.verdicts.get(&id).copied()
    }

    pub(super) fn decided(&self) -> Vec<EditId> {
        self.state
            .lock()
            .unwrap()
            .verdicts
            .keys()
            .copied()
            .collect()
    }

    pub(super) fn highest_saved(&self, group: GroupId) -> Seq {
        self.state
            .lock()
            .unwrap()
            .saved
            .get(&group)
            .copied()
            .unwrap_or(0)
    }

    pub(super) fn pending(&self) -> usize {
        self.state.lock().unwrap().connection.client().pending()
    }
}

impl State {
    fn take(&mut self, event: Event, book: &Book) {
        match event {
            Event::Answers { group, answers, .. } => {
                for (id, answer) in answers {
                    match answer {
                        Answer::Retry(retry) => {
                            self.waits.insert(id, retry.why);
                        }
                        Answer::Saved(seq) => {
                            let highest = self.saved.entry(group).or_default();
                            *highest = seq.max(*highest);
                        }
                        Answer::Rejected(_) => {}
                    }
                    if let Some(verdict) = answer.verdict() {
                        book.add(Record::answered(group, id, verdict, book.now_us()));
                        self.verdicts.insert(id, verdict);
                    }
                }
            }
            Event::Attested { proof, .. } => self.proof = Some(proof),
            Event::Guarded {
                group,
                text,
                guards,
            } => book.add(Record::guarded(group, text, &guards)),
            Event::Unchained { group, edit } => book.add(Record::unchained(group, edit)),
            Event::Refused { problem, .. } => self.refusal = Some(problem.to_string()),
            _ => {}
        }
    }
}

/// A record that no other is like, and what pins it.
pub(super) fn new_body() -> (Content, Blob) {
    let text = format!("{:032x}", rand::random::<u128>());
    let body = Blob::of(&hearth_core::Record::post(text, Salt(rand::random())));
    (Content::of(&body), body)
}
