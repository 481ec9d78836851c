//! A reader with a full view of one group, who records what they apply and show.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use hearth_client::{Config, Connection, Event, Following, Network, Reload, Start, Status};
use hearth_core::GroupId;
use hearth_load::check::{Record, ShownPost, Trail, View};
use tokio::runtime::Handle;

use super::Book;
use super::member::Task;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const POSTS_IN_VIEW: u32 = 50;

/// Clones are the same reader.
#[derive(Clone)]
pub(crate) struct Reader {
    state: Arc<Mutex<State>>,
    _task: Arc<Task>,
}

struct State {
    name: u64,
    group: GroupId,
    book: Arc<Book>,
    connection: Connection,
    trail: Trail,
    server: Option<usize>,
    /// What the client found wrong with what it was sent. An honest cluster gives it no cause.
    complaints: Vec<String>,
}

impl Reader {
    pub(super) fn new(
        runtime: &Handle,
        book: &Arc<Book>,
        network: Network,
        first_server: usize,
        group: GroupId,
        start: Start,
    ) -> Self {
        let config = Config {
            first_server: Some(first_server),
            ..Config::default()
        };
        let mut connection = Connection::new(network, config);
        connection.client().connect();
        let following = Following {
            start,
            newest: vec![0],
            bodies: true,
            ..Following::default()
        };
        connection.client().follow(group, following);
        let name = book.new_reader();
        let state = Arc::new(Mutex::new(State {
            name,
            group,
            book: book.clone(),
            connection,
            trail: Trail::new(group, name),
            server: None,
            complaints: Vec::new(),
        }));
        let shared = state.clone();
        let task = runtime.spawn(async move {
            let mut looks = tokio::time::interval(LOOK_EVERY);
            loop {
                let next =
                    std::future::poll_fn(|cx| shared.lock().unwrap().connection.poll_event(cx));
                tokio::select! {
                    event = next => shared.lock().unwrap().take(event),
                    _ = looks.tick() => { shared.lock().unwrap().look(false); }
                }
            }
        });
        Self {
            state,
            _task: Arc::new(Task(task.abort_handle())),
        }
    }

    /// Takes a look now, and records it.
    pub(crate) fn status(&self) -> Status {
        self.state.lock().unwrap().look(false)
    }

    /// The node that it is connected to.
    pub(crate) fn server(&self) -> Option<usize> {
        self.state.lock().unwrap().server
    }

    pub(super) fn group(&self) -> GroupId {
        self.state.lock().unwrap().group
    }

    /// Records its last look and its trail.
    pub(super) fn finish(&self) {
        let mut state = self.state.lock().unwrap();
        assert_eq!(state.complaints, [""; 0]);
        state.look(true);
        let trail = state.trail.take();
        state.book.add(trail);
    }
}

impl State {
    fn take(&mut self, event: Event) {
        match event {
            Event::Connected { server } => self.server = Some(server),
            Event::Disconnected { .. } => self.server = None,
            Event::Advanced { entries, .. } => {
                entries
                    .iter()
                    .for_each(|applied| self.trail.entry(&applied.entry));
            }
            Event::Reset {
                seq,
                why: Reload::Start | Reload::Behind,
                ..
            } => self.trail.jump(seq),
            Event::Reset { .. } | Event::Fault { .. } => self.complaints.push(format!("{event:?}")),
            _ => {}
        }
    }

    fn look(&mut self, settled: bool) -> Status {
        let (group, at_us) = (self.group, self.book.now_us());
        let client = self.connection.client();
        let window = client.posts(group, 0, None, POSTS_IN_VIEW);
        let status = client.status(group).expect("the group is followed");
        let posts = window.iter().flat_map(|window| &window.posts);
        let view = View {
            reader: Some(self.name),
            at_us,
            seq: status.seq,
            stale: !status.fresh,
            posts: posts.map(ShownPost::from).collect(),
            root: client.view(group).and_then(|view| view.log_root()),
            settled,
        };
        self.book.add(Record::viewed(group, view));
        status
    }
}
