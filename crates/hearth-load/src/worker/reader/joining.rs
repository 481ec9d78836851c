//! How each kind of reader gets a current view.

use std::time::Duration;

use hearth_client::replay::{self, Depth, Download, Failure, Request};
use hearth_client::{Event, Following, Start, View};
use hearth_core::Seq;
use hearth_core::wire::ProblemCode;
use tokio::sync::oneshot;

use super::Reader;
use super::missing::MissingBodies;
use crate::clock::{Micros, NEVER};
use crate::control::ShownIn;
use crate::worker::first_view::{self, FirstView};
use crate::workload::Mode;

/// The pause before a replay that the servers could not serve starts again.
const REPLAY_PAUSE: Duration = Duration::from_millis(100);

/// What a reader waits for in order to be current.
pub(super) enum Joining {
    Ticket(u64),
    Cold(FirstView),
    /// The log up to a checkpoint, which other threads replay.
    Replay(oneshot::Receiver<Result<View, Failure>>),
}

/// The end of the replay, if there is one.
pub(super) async fn replayed(joining: &mut Option<Joining>) -> Result<View, Failure> {
    match joining {
        Some(Joining::Replay(replayed)) => replayed.await.expect("a replay does not panic"),
        _ => std::future::pending().await,
    }
}

impl Reader {
    /// Makes a live reader current, before time 0. `head` is its group's.
    pub(in crate::worker) async fn prepare(&mut self, head: Seq) {
        if self.plan.mode != Mode::Live {
            return;
        }
        self.link(true);
        if self.plan.sampled {
            self.follow(Start::Head);
        } else {
            self.follow(Start::After(head));
            self.jump(head, self.shared.clock.now());
        }
        self.joining = Some(self.sync());
        while self.joining.is_some() && !self.trace.shut_out {
            let event = self.connection.next().await;
            self.on_event(event);
        }
    }

    pub(super) fn start(&mut self) {
        self.joining = match self.plan.mode {
            Mode::Live => (self.plan.sampled || self.plan.start > 0).then(|| self.sync()),
            Mode::Replay if self.plan.sampled && self.plan.has_plain_link() => {
                Some(self.begin_replay())
            }
            // The quick replay opens several sockets, which would get round the limits on this one.
            Mode::Replay => {
                self.follow(Start::Beginning);
                Some(self.sync())
            }
            Mode::Cold | Mode::Browse => {
                let (client, member) = (self.connection.client(), self.member.clone());
                let view = FirstView::begin(client, self.group, self.channel, member, true);
                client.set_channels(self.group, self.plan.channels.clone());
                Some(Joining::Cold(view))
            }
        };
        self.trace.joined = (self.plan.sampled || self.plan.mode != Mode::Live).then_some(NEVER);
    }

    fn sync(&mut self) -> Joining {
        Joining::Ticket(self.connection.client().sync(self.group))
    }

    fn follow(&mut self, start: Start) {
        let (light, bodies) = (!self.plan.sampled, self.plan.mode != Mode::Replay);
        let newest = Vec::from_iter((bodies && !light).then_some(self.channel));
        let following = Following {
            start,
            light,
            channels: self.plan.channels.clone(),
            newest,
            bodies,
            ..first_view::following(self.member.clone())
        };
        self.connection.client().follow(self.group, following);
    }

    fn begin_replay(&self) -> Joining {
        let request = Request {
            host: Some(self.shared.briefing.host),
            member: self.member.clone(),
            ..Request::new(self.connection.network().clone(), self.group)
        };
        let replay = move || {
            let mut log = Download::start(request.clone())?;
            replay::check(&mut log, Depth::Replay, &mut |_, _| {})?;
            Ok(log.into_view())
        };
        let (done, replayed) = oneshot::channel();
        std::thread::spawn(move || {
            while !done.is_closed() {
                match replay() {
                    Err(Failure::Refused(problem)) if problem.error == ProblemCode::Unavailable => {
                        std::thread::sleep(REPLAY_PAUSE)
                    }
                    outcome => return drop(done.send(outcome)),
                }
            }
        });
        Joining::Replay(replayed)
    }

    pub(super) fn on_replayed(&mut self, replayed: Result<View, Failure>) {
        self.joining = None;
        match replayed {
            Ok(view) => {
                self.trace.entries = view.seq();
                self.jump(view.seq(), self.shared.clock.now());
                self.follow(Start::Saved(Box::new(view)));
                self.joining = Some(self.sync());
            }
            Err(Failure::Refused(problem)) if problem.error == ProblemCode::Forbidden => {
                self.trace.shut_out = true
            }
            Err(failure) => self.violation(format!("could not replay: {failure}")),
        }
    }

    pub(super) fn advance_joining(&mut self, event: &Event, now: Micros) {
        match (&mut self.joining, event) {
            (Some(Joining::Ticket(mine)), Event::Current { ticket, .. }) if *ticket >= *mine => {}
            (Some(Joining::Cold(view)), _) => {
                let Some(window) = view.advance(self.connection.client(), event) else {
                    return;
                };
                self.show(&window, ShownIn::FirstView, now);
                self.old_posts = window.posts.last().map_or(0, |post| post.index + 1);
                if self.plan.mode == Mode::Cold && !self.plan.sampled {
                    self.missing = MissingBodies::default();
                    self.connection.client().lighten(self.group);
                }
            }
            _ => return,
        }
        (self.joining, self.trace.joined) = (None, self.trace.joined.map(|_| now));
    }
}
