//! The socket that keeps one browser tab current.
//!
//! The tab asks, and gets one answer: when its page looks different, or else after a short while. It
//! asks again when it has drawn that. So nothing queues up, a busy group costs a bounded number of
//! renderings, and a tab can tell from its own clock that it has lost its server.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::WebSocketUpgrade;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until};

use super::gather::Look;
use super::html::Drawn;
use super::pages;
use super::place::{Page, Place};
use super::resuming::Secret;
use super::socket::Socket;
use super::tab::Tab;
use crate::api::STALE_LAG;
use crate::members::Member;
use crate::web::App;

/// When an unchanged page is confirmed.
const HEARTBEAT: Duration = Duration::from_secs(2);
/// How long a new place is held back while its posts load, so that it does not flicker.
const LOADING: Duration = Duration::from_millis(300);
/// The pause between renderings: the least, the most, and in between so many times their cost.
const REST: (Duration, Duration, u32) = (Duration::from_millis(100), Duration::from_secs(1), 8);
/// The pause is also at least this many times as long as writing the view took.
const SAVING_REST: u32 = 3;

/// A socket begins with a question, or with the secret of a page that needs this run's token.
#[derive(Deserialize)]
#[serde(untagged)]
enum Greeting {
    Resume { secret: Secret },
    Ask(Question),
}

#[derive(Deserialize)]
struct Question {
    ask: u64,
    token: String,
    place: String,
    /// Whether the tab can be seen, so that what it shows counts as read.
    watching: bool,
    /// Whether the tab has dropped the answers that were on their way, and so needs a whole page.
    #[serde(default)]
    afresh: bool,
    /// Whether a long answer may come in pieces.
    #[serde(default)]
    pieces: bool,
}

impl Question {
    fn place(&self) -> Place {
        serde_urlencoded::from_str(&self.place).unwrap_or_default()
    }
}

#[derive(Serialize)]
struct Answer {
    ask: u64,
    title: String,
    address: String,
    html: Option<String>,
}

pub(super) async fn open(State(app): State<Arc<App>>, upgrade: WebSocketUpgrade) -> Response {
    Socket::accept(upgrade, |socket| converse(app, socket))
}

async fn converse(app: Arc<App>, mut socket: Socket) -> Option<()> {
    let mut question = match socket.greeting().await? {
        Greeting::Ask(question) => question,
        Greeting::Resume { secret } => {
            let Some(resumed) = app.resume(secret).await.ok()? else {
                return socket.sign_out().await;
            };
            socket.send(&resumed).await?;
            socket.next().await?
        }
    };
    let mut screen: Option<Screen> = None;
    loop {
        let member = app.signed_in(question.token.as_bytes()).await.ok()?;
        let same = |member: &Arc<Member>| screen.as_ref().is_none_or(|it| it.tab.did == member.did);
        let Some(member) = member.filter(same) else {
            return socket.sign_out().await;
        };
        let screen = screen.get_or_insert_with(|| Screen {
            tab: Tab::new(app.clone(), member.did),
            drawn: Drawn::default(),
            place: None,
            rested: Instant::now(),
            took: Duration::ZERO,
        });
        let session = app.site.tokens.session(question.token.as_bytes());
        screen.tab.session = session.map(|it| it.id());
        if question.afresh {
            (screen.drawn, screen.place) = (Drawn::default(), None);
        }
        // Even a place that is left before it is rendered ends the stay in a forgotten group.
        screen
            .tab
            .has_forgotten(&mut app.link.lock(), question.place().group);
        screen.tab.reading.hear(&question.place());
        let answer = tokio::select! {
            biased;
            newer = socket.next() => { question = newer?; continue }
            answer = screen.answer(&app, &member, &question) => answer,
        };
        match question.pieces {
            true => socket.send_in_pieces(&answer).await?,
            false => socket.send(&answer).await?,
        }
        question = socket.next().await?;
    }
}

/// Runs work whose cost other members choose, while another thread takes over this one's tasks.
async fn aside<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| block_in_place(|| work.as_mut().poll(context))).await
}

/// What one tab shows.
struct Screen {
    tab: Tab,
    drawn: Drawn,
    place: Option<Place>,
    /// When it may be rendered again.
    rested: Instant,
    /// How long the last rendering took.
    took: Duration,
}

impl Screen {
    /// It may be dropped at any wait, for a newer question.
    async fn answer(&mut self, app: &Arc<App>, member: &Arc<Member>, asked: &Question) -> Answer {
        let place = asked.place();
        let (began, moved) = (Instant::now(), self.place.as_ref() != Some(&place));
        let mut may_repeat = true;
        loop {
            if !moved {
                sleep_until(self.rested).await;
            }
            let (changed, settled) = (app.link.changed.notified(), app.link.settled.notified());
            let started = Instant::now();
            let shown = match self.tab.has_forgotten(&mut app.link.lock(), place.group) {
                true => Place::page(None, Page::Groups),
                false => place.clone(),
            };
            let look = Look::new(app, member, &self.tab, shown, asked.watching);
            let page = aside(pages::render(&look)).await;
            // One slow rendering may only have waited for the disk.
            let cost = started
                .elapsed()
                .min(std::mem::replace(&mut self.took, started.elapsed()));
            self.rested = Instant::now() + (cost * REST.2).clamp(REST.0, REST.1);
            if let Some(group) = page.place.group {
                // No crash may take back what a page has shown.
                let saving = Instant::now();
                app.driver.save_view(group).await;
                let rest = (saving.elapsed() * SAVING_REST).min(REST.1);
                self.rested = self.rested.max(Instant::now() + rest);
            }
            // It has waited so long for the disk that it may show what was retracted since.
            if started.elapsed() > STALE_LAG && std::mem::take(&mut may_repeat) {
                continue;
            }
            let patience = if moved { LOADING } else { HEARTBEAT };
            let overdue = began.elapsed() >= patience;
            if overdue || !(moved && look.is_loading()) {
                let html = self.drawn.update(page.body, look.take_parts());
                if html.is_some() || overdue || moved {
                    self.place = Some(place);
                    return Answer {
                        ask: asked.ask,
                        title: page.title,
                        address: page.place.href(),
                        html,
                    };
                }
            }
            tokio::select! {
                () = changed => {}
                () = settled => {}
                () = self.tab.news() => {}
                () = sleep(patience.saturating_sub(began.elapsed()).min(REST.1)) => {}
            }
        }
    }
}
