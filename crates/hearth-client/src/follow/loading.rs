//! Pages from checkpoints: to place a view, to add to it, and to check it.
//!
//! A page comes as of its checkpoint, and enters the view only as of the view's own number. If the
//! checkpoint is ahead, the page waits for the view. If it is behind, the entries between are
//! applied first: from the view's tail, or else from the server's log. So an older page never shows
//! a post that the view has seen retracted. One call is out at a time, and wishes gather meanwhile.

use hearth_core::log::frame::follows;
use hearth_core::proof::{Proven, check_pages};
use hearth_core::wire::call::{GetLog, GetPages, Log, Pages};
use hearth_core::wire::{Call, Reply};
use hearth_core::{Invalid, Page, PageKey, Seq};

use super::Follower;
use crate::session::Session;
use crate::{Event, Reload};

/// Pages in one call.
const CALL_PAGES: usize = 48;
/// The most pages that wait to be asked for. The oldest wishes give way.
const WANTED_PAGES: usize = 1024;
/// How long to wait for a server to reach a number that it has not reached yet.
const BEHIND_MS: u64 = 250;
/// How often held pages are checked against a checkpoint, at most, and how many each time.
const CHECK_MS: u64 = 30_000;
const CHECK_PAGES: usize = 8;

/// What the call that is out is for.
enum Purpose {
    Place(Reload),
    Add(Vec<PageKey>),
    Check(Vec<PageKey>),
    CatchUp,
}

#[derive(Default)]
pub(super) struct Loading {
    /// Why the view must begin anew from a checkpoint.
    reload: Option<Reload>,
    wanted: Vec<PageKey>,
    /// Pages as of a number, which are not yet in the view.
    arrived: Option<(Seq, Vec<(PageKey, Page)>)>,
    call: Option<(u64, Purpose)>,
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

    pub(super) fn want(&mut self, key: PageKey) {
        if !self.wanted.contains(&key) {
            if self.wanted.len() == WANTED_PAGES {
                self.wanted.remove(0);
            }
            self.wanted.push(key);
        }
    }

    pub(super) fn awaits(&self, token: u64) -> bool {
        self.call.as_ref().is_some_and(|call| call.0 == token)
    }

    /// The call that is out will get no reply.
    pub(super) fn restart(&mut self) {
        (self.call, self.again_ms) = (None, 0);
    }
}

impl Follower {
    pub(super) fn reload(&mut self, session: &mut Session, why: Reload) {
        if why == Reload::Behind {
            self.loading.reload.get_or_insert(why);
            return;
        }
        self.unsubscribe(session);
        self.freshness.revoke();
        self.view.clear();
        self.missing = Default::default();
        (self.loading.reload, self.loading.arrived) = (Some(why), None);
        self.loading.restart();
    }

    pub(super) fn passed_checkpoint(&mut self, session: &mut Session, seq: Seq) {
        // A reply that is on its way may still be from the checkpoint before this one.
        let previous = std::mem::replace(&mut self.loading.checkpoint, seq);
        self.view.pages.raise_floor(previous.min(seq));
        let due = self.loading.check_ms.map(|at_ms| at_ms <= session.now_ms);
        if due != Some(false) {
            self.loading.check_due = due.is_some();
            self.loading.check_ms = Some(session.now_ms + session.jitter(CHECK_MS));
        }
    }

    /// Moves pages that have arrived into the view, if they can be brought to its number.
    pub(super) fn install(&mut self, session: &mut Session) {
        let reach = self.view.pages.floor()..=self.view.seq;
        if let Some((seq, pages)) = self.loading.arrived.take_if(|it| reach.contains(&it.0)) {
            let channels = self.view.channels.as_deref();
            for (key, page) in pages {
                if follows(channels, key.channel()) {
                    self.view.pages.install(key, page, seq);
                }
            }
            self.view.pages.trim(self.options.max_pages);
            let group = self.view.group;
            session.events.push_back(Event::Loaded { group });
        }
    }

    pub(super) fn ask_for_pages(&mut self, session: &mut Session) {
        let (loading, view) = (&mut self.loading, &self.view);
        if loading.call.is_some() || session.now_ms < loading.again_ms {
            return;
        }
        let (group, channels) = (view.group, view.channels.as_deref());
        let wanted = loading.wanted.len();
        (loading.wanted)
            .retain(|&key| view.page(key).is_none() && follows(channels, key.channel()));
        if loading.wanted.len() < wanted && loading.wanted.is_empty() {
            // An entry may have opened the page that the caller waits for.
            session.events.push_back(Event::Loaded { group });
        }
        let get_pages = |keys, newest| {
            Call::GetPages(GetPages {
                group,
                keys,
                newest,
            })
        };
        let (purpose, call) = if let Some(why) = loading.reload {
            let newest = self.options.newest.iter().copied();
            let newest = newest.filter(|&channel| follows(channels, Some(channel)));
            let call = get_pages(vec![PageKey::Core], newest.take(CALL_PAGES).collect());
            (Purpose::Place(why), call)
        } else if let Some((after, _)) = loading.arrived {
            let Some(gap @ 1..) = view.pages.floor().checked_sub(after) else {
                return;
            };
            let call = Call::GetLog(GetLog {
                group,
                after,
                limit: gap.try_into().ok(),
                evidence: false,
            });
            (Purpose::CatchUp, call)
        } else if !loading.wanted.is_empty() {
            let keys: Vec<_> = loading.wanted.iter().copied().take(CALL_PAGES).collect();
            // Whoever lacks a channel's count is about to want its newest posts.
            let counts = keys.iter().filter(|key| matches!(key, PageKey::Count(_)));
            let newest = counts.filter_map(|key| key.channel()).collect();
            (Purpose::Add(keys.clone()), get_pages(keys, newest))
        } else if std::mem::take(&mut loading.check_due) {
            let keys = view.pages().map(|(key, _)| key);
            let settled = |key: &PageKey| view.pages.as_of(*key, loading.checkpoint).is_some();
            let mut keys: Vec<_> = keys.filter(settled).collect();
            keys.sort_unstable_by_key(|key| key.path().wrapping_sub(loading.checked_path));
            keys.truncate(CHECK_PAGES);
            let Some(last) = keys.last() else { return };
            loading.checked_path = last.path() + 1;
            (Purpose::Check(keys.clone()), get_pages(keys, Vec::new()))
        } else {
            return;
        };
        let token = session.token();
        loading.call = Some((token, purpose));
        self.call(session, token, call);
    }

    /// Takes in the reply to the call that is out.
    pub(super) fn loaded(&mut self, session: &mut Session, reply: Reply) {
        let (_, purpose) = self.loading.call.take().expect("a call is out");
        let taken = match (purpose, reply) {
            (_, Reply::Problem(problem)) => return self.refused(session, problem),
            (Purpose::Place(why), Reply::GetPages(reply)) => self.place(session, why, &reply),
            (Purpose::Add(keys), Reply::GetPages(reply)) => self.add(session, &keys, &reply),
            (Purpose::Check(keys), Reply::GetPages(reply)) => self.check(session, &keys, &reply),
            (Purpose::CatchUp, Reply::GetLog(reply)) => self.catch_up(session, &reply),
            _ => Err(Invalid::Shape("the reply is for another kind of call")),
        };
        if let Err(invalid) = taken {
            self.fault(session, invalid);
        }
    }

    fn prove(&self, session: &Session, keys: &[PageKey], reply: &Pages) -> Result<Proven, Invalid> {
        let proven = check_pages(reply, self.view.group, self.host(session))?;
        let came = |key: &PageKey| proven.pages.iter().any(|(came, _)| came == key);
        if !keys.iter().all(came) {
            return Err(Invalid::Shape("a page that was asked for is missing"));
        }
        Ok(proven)
    }

    /// [`Follower::prove`], for pages that are of use only in the view's own epoch.
    fn prove_in_epoch(
        &mut self,
        session: &mut Session,
        keys: &[PageKey],
        reply: &Pages,
    ) -> Result<Option<Proven>, Invalid> {
        let proven = self.prove(session, keys, reply)?;
        let current = match &proven.checkpoint {
            Some(checkpoint) => self.in_epoch(session, checkpoint.epoch)?,
            None => true,
        };
        Ok(current.then_some(proven))
    }

    fn place(&mut self, session: &mut Session, why: Reload, reply: &Pages) -> Result<(), Invalid> {
        let mut proven = self.prove(session, &[PageKey::Core], reply)?;
        let (group, seq) = (self.view.group, proven.log.seq());
        let core = proven.pages.iter().find_map(|(_, page)| page.core());
        if seq > 0 && core.and_then(|core| core.host) != Some(self.host(session)) {
            return Err(Invalid::Mismatch("the host that the group names"));
        }
        // Heads are not signed, so only a checkpoint's word lets the number fall.
        let epoch = proven.checkpoint.as_ref().map(|it| it.epoch);
        let why = match (epoch, self.view.epoch) {
            (Some(epoch), Some(ours)) if epoch > ours => Reload::Epoch,
            (Some(epoch), Some(ours)) if epoch < ours => {
                return Err(Invalid::Shape("the server is in an epoch that has ended"));
            }
            _ if why == Reload::Behind && seq <= self.view.seq + self.options.jump_entries => {
                self.loading.reload = None;
                return Ok(());
            }
            _ if seq < self.view.seq => {
                self.loading.again_ms = session.now_ms + BEHIND_MS;
                return Ok(());
            }
            _ => why,
        };
        let channels = self.view.channels.as_deref();
        (proven.pages).retain(|(key, _)| !self.options.light && follows(channels, key.channel()));
        self.view.rebase(proven);
        if why == Reload::Epoch {
            self.freshness.revoke();
        }
        (self.subscribed, self.live_after, self.missing) = (false, None, Default::default());
        self.loading = Loading {
            wanted: std::mem::take(&mut self.loading.wanted),
            ..Loading::default()
        };
        session.link.progressed(session.now_ms);
        session.events.push_back(Event::Reset { group, seq, why });
        Ok(())
    }

    fn add(
        &mut self,
        session: &mut Session,
        keys: &[PageKey],
        reply: &Pages,
    ) -> Result<(), Invalid> {
        if let Some(proven) = self.prove_in_epoch(session, keys, reply)? {
            self.loading.wanted.retain(|key| !keys.contains(key));
            self.loading.arrived = Some((proven.log.seq(), proven.pages));
        }
        Ok(())
    }

    fn check(
        &mut self,
        session: &mut Session,
        keys: &[PageKey],
        reply: &Pages,
    ) -> Result<(), Invalid> {
        let Some(proven) = self.prove_in_epoch(session, keys, reply)? else {
            return Ok(());
        };
        let seq = proven.log.seq();
        let differs = |(key, page): &(PageKey, Page)| {
            (self.view.pages.as_of(*key, seq)).is_some_and(|held| held != page)
        };
        if seq <= self.view.seq && proven.pages.iter().any(differs) {
            self.reload(session, Reload::Drift);
        }
        Ok(())
    }

    fn catch_up(&mut self, session: &mut Session, reply: &Log) -> Result<(), Invalid> {
        let Some(frame) = &reply.frame else {
            self.loading.again_ms = session.now_ms + BEHIND_MS;
            return Ok(());
        };
        let header = frame.header.verify(self.host(session))?;
        let current = self.in_epoch(session, header.epoch)?;
        let Some((seq, pages)) = self.loading.arrived.as_mut().filter(|_| current) else {
            return Ok(());
        };
        if header.group != self.view.group || !(header.first..=header.last).contains(&(*seq + 1)) {
            return Err(Invalid::Shape("the log that came is not the one asked for"));
        }
        for incoming in frame.entries(&header, None)? {
            let (entry, touched) = (&incoming.entry, incoming.entry.touches());
            for (key, page) in pages.iter_mut().filter(|_| entry.seq > *seq) {
                if touched.contains(key) {
                    page.apply(*key, entry);
                }
            }
        }
        *seq = header.last;
        Ok(())
    }
}
