//! Reading what a page shows. What the server lacks is asked for, and shown by a later rendering.

mod group;
mod mentions;
mod own;
mod posts;
mod search;
mod subject;
mod tally;
mod thread;
mod unread;
mod watch;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use maud::Markup;
use parking_lot::Mutex;

pub(super) use self::group::{Group, Office, Seated};
pub(super) use self::mentions::{Found, Mentions};
pub(super) use self::own::{LISTED, OwnEdit};
pub(super) use self::posts::{Body, Shown};
pub(super) use self::search::{FOUND, Results};
pub(super) use self::subject::Subject;
pub(super) use self::thread::Replies;
pub(super) use self::unread::{Reading, Unread};
use super::html::stand_in;
use super::place::Place;
use super::tab::Tab;
use crate::Error;
use crate::members::Member;
use crate::web::App;

/// One rendering, for one member.
pub(super) struct Look<'a> {
    pub(super) app: &'a Arc<App>,
    pub(super) me: &'a Arc<Member>,
    pub(super) tab: &'a Tab,
    pub(super) place: Place,
    /// Whether the tab can be seen.
    pub(super) watching: bool,
    parts: Mutex<HashMap<String, String>>,
    loading: AtomicBool,
}

impl<'a> Look<'a> {
    pub(super) fn new(
        app: &'a Arc<App>,
        me: &'a Arc<Member>,
        tab: &'a Tab,
        place: Place,
        watching: bool,
    ) -> Self {
        Self {
            app,
            me,
            tab,
            place,
            watching,
            parts: Mutex::default(),
            loading: AtomicBool::new(false),
        }
    }

    /// Marks an element with this id as a part, which is sent only when it has changed. Parts do
    /// not nest.
    pub(super) fn part(&self, id: &str, element: Markup) -> Markup {
        self.parts.lock().insert(id.into(), element.0);
        stand_in(id)
    }

    pub(super) fn take_parts(&self) -> HashMap<String, String> {
        std::mem::take(&mut self.parts.lock())
    }

    /// Whether the member can see a thread that is open. On a narrow screen the menu or a dialog covers it.
    pub(super) fn sees_thread(&self) -> bool {
        let place = &self.place;
        self.watching && (place.wide || !place.menu && place.dialog.is_none())
    }

    /// The same for the channel, which a thread covers too.
    pub(super) fn sees_channel(&self) -> bool {
        self.sees_thread() && (self.place.wide || self.place.thread.is_none())
    }

    /// Whether something on the page is still on its way.
    pub(super) fn is_loading(&self) -> bool {
        self.loading.load(Ordering::Relaxed)
    }

    fn note_loading(&self, loading: bool) {
        self.loading.fetch_or(loading, Ordering::Relaxed);
    }

    /// [`Tab::fetch`], of something that the page waits for.
    pub(super) fn fetch<T: Clone + Send + 'static, F>(
        &self,
        name: String,
        version: u64,
        work: impl FnOnce(Arc<App>, Arc<Member>) -> F,
    ) -> Option<Result<T, Error>>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let work = work(self.app.clone(), self.me.clone());
        let result = self.tab.fetch(name, version, work);
        self.note_loading(result.is_none());
        result
    }
}
