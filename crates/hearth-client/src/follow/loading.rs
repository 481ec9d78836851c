//! Pages: to place a view, to add to it, and to check it.
//!
//! A view is placed at the head, with pages that the host signs. Later pages come from a checkpoint,
//! with proofs, if the view's tail reaches back that far, and else from the head too. A page enters
//! the view only as of the view's own number. If it is ahead, it waits for the view. If it is behind,
//! the tail's entries are applied first. So an older page never shows a post that the view has seen
//! retracted. One call is out at a time, and wishes gather meanwhile.

use hearth_core::log::frame::follows;
use hearth_core::proof::{PAGES_BYTES, Proven, check_pages, check_view};
use hearth_core::wire::call::{self, GetPages, GetView};
use hearth_core::wire::{Call, Reply};
use hearth_core::{ChannelNo, Invalid, Page, PageKey, Seq, limits};

use super::Follower;
use super::regaining::Regaining;
use crate::session::Session;
use crate::{Event, Reload, count};

/// Pages in one call.
const CALL_PAGES: usize = 48;
/// How many channels' newest posts a personal server fetches unasked, so that they can be read offline.
pub(crate) const WARM_CHANNELS: usize = 16;
/// The most pages that wait to be asked for. The oldest wishes give way.
const WANTED_PAGES: usize = 1024;
/// How long to wait for a server to reach a number that it has not reached yet.
const BEHIND_MS: u64 = 250;
/// The same, if its core was older than a summary had said.
const OLD_CORE_MS: u64 = 1_000;
/// How often held pages are checked against a checkpoint, at most, and how many each time.
const CHECK_MS: u64 = 30_000;
const CHECK_PAGES: usize = 8;
/// The same for a group that nobody is looking at.
const UNATTENDED_CHECK_MS: u64 = 3_600_000;

/// What the call that is out is for.
enum Purpose {
    Place(Reload),
    Add,
    Check,
}

/// The call that is out.
struct Asked {
    token: u64,
    sent_ms: u64,
    purpose: Purpose,
    /// The pages that must come, as far as a reply holds them.
    keys: Vec<PageKey>,
}

impl Asked {
    fn is_for_view(&self) -> bool {
        matches!(self.purpose, Purpose::Place(_))
    }
}

#[derive(Default)]
pub(super) struct Loading {
    /// Why the view must begin anew.
    reload: Option<Reload>,
    wanted: Vec<PageKey>,
    /// Pages as of a number, which are not yet in the view.
    pub(super) arrived: Option<(Seq, Vec<(PageKey, Page)>)>,
    /// Those of them that were wanted.
    granted: Vec<PageKey>,
    /// What an earlier release's view held, and this one does not yet.
    pub(super) regaining: Option<Regaining>,
    call: Option<Asked>,
    /// Whether the group waits in the connection's line for views.
    is_in_line: bool,
    /// No call is made before this.
    pub(super) again_ms: u64,
    /// The number of the last checkpoint that came with the frames.
    checkpoint: Seq,
    /// When the next checkpoint may start a check; `None` before the first.
    check_ms: Option<u64>,
    check_due: bool,
    /// Checks go round the pages by path, and have come this far.
    checked_path: u64,
}

impl Loading {
    pub(super) fn new(reload: Option<Reload>) -> Self {
        Self {
            reload,
            ..Self::default()
        }
    }

    /// Whether the view has a place in the log that frames can go on from.
    pub(super) fn is_placed(&self) -> bool {
        matches!(self.reload, None | Some(Reload::Behind))
    }

    /// Whether it has no jump to make either.
    pub(super) fn is_settled(&self) -> bool {
        self.reload.is_none()
    }

    /// Has a group that is set aside fetch its core, once any pause is over.
    pub(super) fn renew_core(&mut self) {
        self.reload = Some(Reload::Skipped);
    }

    pub(super) fn want(&mut self, key: PageKey) {
        if !self.wanted.contains(&key) {
            if self.wanted.len() == WANTED_PAGES {
                self.wanted.remove(0);
            }
            self.wanted.push(key);
        }
    }

    pub(super) fn has_wishes(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub(super) fn awaits(&self, token: u64) -> bool {
        self.call.as_ref().is_some_and(|call| call.token == token)
    }

    /// The call that is out will get no reply.
    pub(super) fn restart(&mut self) {
        if self.call.as_ref().is_some_and(Asked::is_for_view) {
            count!("views_wasted.connection_ended");
        }
        (self.call, self.again_ms) = (None, 0);
    }
}

impl Follower {
    pub(super) fn reload(&mut self, session: &mut Session, why: Reload) {
        if why == Reload::Behind {
            // A call for more pages may be waiting with a storm's views.
            if self.options.frames && self.loading.is_settled() {
                self.loading.call = None;
            }
            self.loading.reload.get_or_insert(why);
            return;
        }
        if why == Reload::Skipped {
            // A reply that is on its way may be from before the reason for this, and has no posts.
            self.loading.restart();
            self.loading.reload = Some(why);
            return;
        }
        self.summaries = None;
        self.unsubscribe(session);
        self.freshness.revoke();
        self.view.clear();
        (self.missing, self.loading.regaining) = Default::default();
        (self.loading.reload, self.loading.arrived) = (Some(why), None);
        self.loading.restart();
    }

    pub(super) fn passed_checkpoint(&mut self, session: &mut Session, seq: Seq) {
        // A reply that is on its way may still be from the checkpoint before this one.
        let previous = std::mem::replace(&mut self.loading.checkpoint, seq);
        self.view.pages.raise_floor(previous.min(seq));
        let is_absent = self.attention.is_absent(session.now_ms);
        let more_ms = u64::from(is_absent) * (UNATTENDED_CHECK_MS - CHECK_MS);
        let due = (self.loading.check_ms).map(|at_ms| at_ms + more_ms <= session.now_ms);
        if due != Some(false) {
            self.loading.check_due = due.is_some();
            self.loading.check_ms = Some(session.now_ms + session.jitter(CHECK_MS));
        }
    }

    /// Moves pages that have arrived into the view, once it has reached their number.
    pub(super) fn install(&mut self, session: &mut Session) {
        let Some((seq, pages)) = self.loading.arrived.take_if(|it| it.0 <= self.view.seq) else {
            return;
        };
        if seq < self.view.pages.floor() {
            return pages.iter().for_each(|(key, _)| self.loading.want(*key));
        }
        let channels = self.view.channels.as_deref();
        for (key, page) in pages {
            if follows(channels, key.channel()) {
                self.view.pages.install(key, page, seq);
            }
        }
        for key in self.loading.granted.drain(..) {
            self.view.pages.need(key, session.now_ms);
        }
        self.view.pages.trim(self.options.max_pages, session.now_ms);
        self.give_bodies_back();
        let group = self.view.group;
        session.events.push_back(Event::Loaded { group });
    }

    fn give_bodies_back(&mut self) {
        if let Some(regaining) = &mut self.loading.regaining {
            regaining.give_back(&mut self.view, self.options.max_body_bytes);
        }
    }

    /// Whether the view is to jump past frames. It then asks for nothing of its own, so that a relay can give one reply
    /// to all who jump, and a probe makes it fresh.
    fn is_jumping(&self) -> bool {
        self.options.frames && self.loading.reload == Some(Reload::Behind)
    }

    /// The group has left the line for views.
    pub(crate) fn take_turn(&mut self) {
        self.loading.is_in_line = false;
    }

    pub(super) fn ask_for_pages(&mut self, session: &mut Session) {
        if self.loading.call.is_some() || session.now_ms < self.loading.again_ms {
            return;
        }
        let is_awaited = self.freshness.is_requested()
            || self.loading.has_wishes()
            || self.is_too_late(session.now_ms);
        if self.loading.reload.is_some() && !is_awaited && !session.views.has_room(session.now_ms) {
            if !std::mem::replace(&mut self.loading.is_in_line, true) {
                session.views.join(self.view.group);
            }
            return;
        }
        self.review_wishes(session);
        let Some((purpose, keys)) = self.next_pages(session.now_ms) else {
            return;
        };
        let (group, channels) = (self.view.group, self.view.channels.as_deref());
        // Whoever lacks a channel's count is about to want its newest posts.
        let counts = keys.iter().filter(|key| matches!(key, PageKey::Count(_)));
        let mut newest: Vec<_> = counts.filter_map(|key| key.channel()).collect();
        let (mut bodies, mut at_head) = (0, self.loading.checkpoint < self.view.pages.floor());
        match purpose {
            Purpose::Place(_) if self.is_aside() => (newest, at_head) = (Vec::new(), true),
            Purpose::Place(_) => {
                count!("views_asked");
                let core = self.view.core().filter(|_| self.summaries.is_some());
                let woken = 0..core.map_or(0, |it| it.channels.len().min(WARM_CHANNELS));
                let opened = self.options.newest.iter().copied();
                let opened = opened.chain(woken.map(|it| it as ChannelNo));
                newest.extend(
                    opened
                        .filter(|&it| follows(channels, Some(it)))
                        .take(CALL_PAGES),
                );
                newest.sort_unstable();
                newest.dedup();
                if self.options.bodies && !self.options.light {
                    let most = limits::CALL_ITEMS / newest.len().max(1);
                    bodies = self.options.newest_posts.min(most as u32);
                }
                at_head = true;
            }
            Purpose::Add => {}
            Purpose::Check => (newest, at_head) = (Vec::new(), false),
        }
        let token = session.token();
        let mut nonce = None;
        if let Purpose::Place(_) = purpose {
            session.views.note_asked(token);
            nonce = (!self.is_jumping()).then(|| session.nonces.for_views(token, session.now_ms));
        }
        // With frames, a view that comes stale is made fresh by a probe.
        if nonce.is_some() && !self.options.frames {
            session.nonces.keep_fresh(token);
        }
        self.loading.call = Some(Asked {
            token,
            sent_ms: session.now_ms,
            purpose,
            keys: keys.clone(),
        });
        let call = match at_head {
            true => Call::GetView(GetView {
                group,
                keys,
                newest,
                bodies,
                nonce,
            }),
            false => Call::GetPages(GetPages {
                group,
                keys,
                newest,
            }),
        };
        self.call(session, token, call);
    }

    /// Drops the wishes for pages that are held by now, or are no longer followed.
    fn review_wishes(&mut self, session: &mut Session) {
        let (wanted, view) = (&mut self.loading.wanted, &self.view);
        let lacks = |key| !self.options.frames || view.page(key).is_err();
        let had_some = !wanted.is_empty();
        wanted.retain(|&key| lacks(key) && follows(view.channels.as_deref(), key.channel()));
        if had_some && wanted.is_empty() {
            // An entry may have opened the page that the caller waits for.
            let group = view.group;
            session.events.push_back(Event::Loaded { group });
        }
    }

    /// The pages to ask for now, if any.
    fn next_pages(&mut self, now_ms: u64) -> Option<(Purpose, Vec<PageKey>)> {
        let loading = &self.loading;
        let is_idle =
            loading.reload.is_none() && loading.arrived.is_none() && !loading.has_wishes();
        if is_idle && !self.view.to_regain.is_empty() && !self.options.light {
            self.loading.wanted = self.regain(now_ms, CALL_PAGES);
        }
        if self.is_aside() && !self.loading.is_settled() {
            let channels = self.view.core().map_or(0, |it| it.channels.len());
            self.loading.wanted = Vec::from_iter((0..channels as ChannelNo).map(PageKey::Count));
        }
        if self.is_jumping() {
            return Some((Purpose::Place(Reload::Behind), vec![PageKey::Core]));
        }
        let (loading, view) = (&mut self.loading, &self.view);
        let wanted = loading.wanted.iter().copied().take(CALL_PAGES);
        if let Some(why) = loading.reload {
            let keys = [PageKey::Core].into_iter().chain(wanted);
            return Some((Purpose::Place(why), keys.collect()));
        }
        if loading.arrived.is_some() {
            return None;
        }
        if loading.has_wishes() {
            return Some((Purpose::Add, wanted.collect()));
        }
        if !std::mem::take(&mut loading.check_due) {
            return None;
        }
        let keys = view.pages().map(|(key, _)| key);
        let settled = |key: &PageKey| view.pages.as_of(*key, loading.checkpoint).is_some();
        let mut keys: Vec<_> = keys.filter(settled).collect();
        keys.sort_unstable_by_key(|key| key.path().wrapping_sub(loading.checked_path));
        keys.truncate(CHECK_PAGES);
        loading.checked_path = keys.last()?.path() + 1;
        Some((Purpose::Check, keys))
    }

    /// Takes in the reply to the call that is out.
    pub(super) fn loaded(&mut self, session: &mut Session, reply: Reply) {
        let Some(asked) = self.loading.call.take() else {
            return;
        };
        if let Reply::Problem(problem) = reply {
            count!("views_wasted.refused_or_late", asked.is_for_view().into());
            return self.refused(session, problem);
        }
        if let Err(invalid) = self.take_pages(session, asked, reply) {
            self.fault(session, invalid);
        }
    }

    fn take_pages(
        &mut self,
        session: &mut Session,
        mut asked: Asked,
        reply: Reply,
    ) -> Result<(), Invalid> {
        let (group, host) = (self.view.group, self.host(session));
        let (proven, serial) = match (&asked.purpose, &reply) {
            (Purpose::Place(_) | Purpose::Add, Reply::GetView(it)) => {
                (check_view(it, group, host)?, Some(it.header.serial()))
            }
            (Purpose::Add | Purpose::Check, Reply::GetPages(it)) => (
                check_pages(it, group, host)?,
                it.checkpoint.as_ref().map(|it| it.serial()),
            ),
            _ => return Err(Invalid::Shape("the reply is for another kind of call")),
        };
        serial.map_or(Ok(()), |serial| session.signed_by(host, serial))?;
        let came = |key: &PageKey| proven.pages.iter().any(|(came, _)| came == key);
        let answered = asked.keys.iter().take_while(|key| came(key)).count();
        if answered < asked.keys.len() && (answered == 0 || pages_bytes(&reply) <= PAGES_BYTES) {
            return Err(Invalid::Shape("a page that was asked for is missing"));
        }
        // A full reply leaves out the last pages, which stay wanted.
        asked.keys.truncate(answered);
        if let (&Purpose::Place(why), Reply::GetView(reply)) = (&asked.purpose, reply) {
            return self.place(session, why, &asked, proven, *reply);
        }
        if let Some(epoch) = proven.epoch
            && !self.in_epoch(session, epoch)?
        {
            return Ok(());
        }
        let seq = proven.log.seq();
        let differs = |(key, page): &(PageKey, Page)| {
            (self.view.pages.as_of(*key, seq)).is_some_and(|held| held != page)
        };
        if let Purpose::Check = asked.purpose {
            if seq <= self.view.seq && proven.pages.iter().any(differs) {
                self.reload(session, Reload::Drift);
            }
        } else if seq >= self.view.pages.floor() {
            self.loading.wanted.retain(|key| !asked.keys.contains(key));
            self.loading.arrived = Some((seq, proven.pages));
            self.loading.granted = asked.keys;
        } else if proven.checkpoint.is_some() || seq == 0 {
            // This server's checkpoint is too old, so the head is asked for next.
            self.loading.checkpoint = seq;
        } else {
            self.loading.again_ms = session.now_ms + BEHIND_MS;
        }
        Ok(())
    }

    fn place(
        &mut self,
        session: &mut Session,
        why: Reload,
        asked: &Asked,
        mut proven: Proven,
        reply: call::View,
    ) -> Result<(), Invalid> {
        let (group, seq) = (self.view.group, proven.log.seq());
        let core = proven.pages.iter().find_map(|(_, page)| page.core());
        if core.and_then(|core| core.host) != Some(self.host(session)) {
            return Err(Invalid::Mismatch("the host that the group names"));
        }
        let is_worth_it =
            self.is_too_late(session.now_ms) || seq > self.view.seq + self.options.jump_entries;
        let is_near = self.options.frames && !is_worth_it;
        // Only this reply's word lets the number fall.
        let why = match (proven.epoch, self.view.epoch) {
            (Some(epoch), Some(ours)) if epoch > ours => Reload::Epoch,
            (Some(epoch), Some(ours)) if epoch < ours => {
                return Err(Invalid::Shape("the server is in an epoch that has ended"));
            }
            _ if why == Reload::Behind && is_near => {
                count!("views_wasted.not_needed");
                self.loading.reload = None;
                return Ok(());
            }
            _ if seq < self.view.seq + Seq::from(self.is_jumping()) => {
                count!("views_wasted.behind");
                self.loading.again_ms = session.now_ms + BEHIND_MS;
                self.unavailable |= !self.options.frames;
                return Ok(());
            }
            _ => why,
        };
        let channels = self.view.channels.as_deref();
        (proven.pages).retain(|(key, _)| !self.options.light && follows(channels, key.channel()));
        let regains = self.view.is_suspect && why == Reload::Start && self.options.frames;
        let regaining = (regains && !self.options.light).then(|| Regaining::from(&mut self.view));
        let heard_since = (self.cover_jump(session, why, seq)).then_some(self.view.heard_since);
        self.view.rebase(proven);
        self.view.heard_since = heard_since.unwrap_or(seq);
        let confirmed = match reply.header.unverified()?.nonce {
            _ if reply.stale => None,
            Some(nonce) => session.nonces.origin(nonce),
            None => (!self.needs_proof()).then_some((asked.token, asked.sent_ms)),
        };
        self.view.seen = Some(reply.header.into());
        // Oldest first, since those give way first.
        for body in reply.bodies.into_iter().rev() {
            self.view.take_body(body);
        }
        self.view.bodies.trim(self.options.max_body_bytes);
        if why == Reload::Epoch {
            self.freshness.revoke();
        }
        (self.subscribed, self.live_after, self.missing) = (false, None, Default::default());
        let mut wanted = std::mem::take(&mut self.loading.wanted);
        wanted.retain(|key| !asked.keys.contains(key));
        self.loading = Loading {
            wanted,
            regaining,
            ..Loading::default()
        };
        self.give_bodies_back();
        if self.is_aside() {
            self.keep_only_counts();
            if self.has_old_channels() {
                self.loading.again_ms = session.now_ms + OLD_CORE_MS;
            }
        }
        if let Some((token, sent_ms)) = confirmed.filter(|_| !self.is_aside()) {
            self.freshness.confirmed(token, sent_ms, seq);
            (self.live_after, self.unavailable) = (Some(seq), false);
            if !self.options.frames {
                self.setbacks = 0;
            }
        }
        if confirmed.is_none() && !self.options.frames {
            count!("views_wasted.stale");
            self.pause(session, true);
        } else {
            count!("views_taken");
            session.link.progressed(session.now_ms);
        }
        self.heed_seal(session);
        session.events.push_back(Event::Reset { group, seq, why });
        Ok(())
    }
}

fn pages_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::GetView(it) => it.pages.iter().map(|page| page.bytes.len()).sum(),
        Reply::GetPages(it) => {
            let pages = it.pages.iter().filter_map(|page| page.bytes.as_ref());
            pages.map(|bytes| bytes.len()).sum()
        }
        _ => 0,
    }
}
