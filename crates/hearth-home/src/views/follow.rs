//! Passing a group's entries to a member as they come.
//!
//! Listeners share one short buffer, so a slow one costs nobody else anything: it is told openly
//! that it has skipped ahead. One that lags is marked stale, and gets no text that has been withdrawn
//! in the meantime. It is told of an entry only once the view on disk has that, so no crash takes it back.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use hearth_client::{Applied, View};
use hearth_core::log::frame::follows;
use hearth_core::wire::PostStatus;
use hearth_core::{ChannelNo, Effect, GroupId, Place, PostAt};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, timeout};

use super::deeds::deed;
use super::{CONFIRM_PATIENCE, Visit, late_bodies, text_of};
use crate::Error;
use crate::api::{
    AsOf, FileInfo, Follow, Line, ListWithdrawals, NewEntry, STALE_LAG, Update, Withdrawals, now_ms,
};
use crate::home::Home;
use crate::link::{Link, News};
use crate::members::Member;
use crate::writes::channel_in;

const BEAT: Duration = Duration::from_secs(1);
/// Writing the view is followed by a rest this many times as long, in which updates are gathered.
const REST_FACTOR: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(500);
const GATHER_PAUSE: Duration = Duration::from_millis(2);
const BODY_PAUSE: Duration = Duration::from_millis(25);
/// No frame waits for bodies with this many behind it, so that the wait makes nobody skip.
const MOST_HELD_UP: usize = 128;

struct Listener {
    home: Arc<Home>,
    member: Arc<Member>,
    group: GroupId,
    /// The only channel wanted.
    channel: Option<[ChannelNo; 1]>,
    news: Receiver<News>,
    /// A frame that waits for bodies, ahead of the other news.
    held: Option<News>,
    /// What the member was last told.
    told: AsOf,
    /// The epoch that its number belongs to.
    epoch: Option<u32>,
    /// Whether it is told again after each quiet [`BEAT`].
    beats: bool,
    /// A place that the view on disk is known to have reached.
    saved: Place,
    rest_ends: Instant,
    /// Why it ends, once it has been told what came before that.
    ending: Option<Error>,
}

impl Home {
    pub(crate) async fn follow(
        self: Arc<Self>,
        member: Arc<Member>,
        request: Follow,
    ) -> Result<impl Stream<Item = Vec<Line>>, Error> {
        let group = self.group_named(&member, &request.group).await?;
        let visit = self.visit(&member, group, CONFIRM_PATIENCE).await?;
        let (told, epoch, channel, news) = {
            let mut link = self.link.lock();
            let (view, told) = Visit {
                confirmed: true,
                ..visit
            }
            .view(&mut link)?;
            let core = view.core().expect("a shown view has its core");
            let named = request
                .channel
                .map(|name| channel_in(core, &name))
                .transpose()?;
            let channel = named.and_then(|named| Some([core.channel(&named.id)?.0]));
            (
                told,
                view.epoch(),
                channel,
                link.followed(group)
                    .expect("it has a view")
                    .listen(told.seq),
            )
        };
        self.save_view(group).await;
        let listener = Listener {
            saved: Place {
                epoch: epoch.unwrap_or_default(),
                seq: told.seq,
            },
            rest_ends: Instant::now(),
            ending: None,
            held: None,
            home: self,
            member,
            group,
            channel,
            news,
            told,
            epoch,
            beats: request.beats,
        };
        let first = listener.lines(vec![told.into()]);
        let updates = stream::unfold(Some(listener), async |listener| {
            let mut listener = listener?;
            Some(match listener.next_saved().await {
                Ok(updates) => (listener.lines(updates), Some(listener)),
                Err(error) => {
                    let message = error.to_string();
                    (listener.lines(vec![Update::Ended { message }]), None)
                }
            })
        });
        Ok(stream::iter([first]).chain(updates))
    }

    /// For a listener whose lines have waited.
    pub(crate) fn withdrawals(
        &self,
        member: &Member,
        request: ListWithdrawals,
    ) -> Result<Withdrawals, Error> {
        let (group, epoch, seq) = (request.group, request.epoch, request.after);
        let mut link = self.link.lock();
        Ok(match link.view_for(group, &member.did) {
            Some(_) => withdrawn_after(&mut link, group, Place { epoch, seq }),
            None => Withdrawals::unknown(epoch),
        })
    }
}

fn withdrawn_after(link: &mut Link, group: GroupId, place: Place) -> Withdrawals {
    let is_known = link.client().view(group).and_then(View::epoch) == Some(place.epoch);
    let followed = link.followed(group).filter(|_| is_known);
    let listed = followed.and_then(|it| it.withdrawn_after(place));
    listed.unwrap_or_else(|| Withdrawals::unknown(place.epoch))
}

impl Listener {
    fn lines(&self, updates: Vec<Update>) -> Vec<Line> {
        let (sent, group, epoch) = (now_ms(), self.group, self.epoch.unwrap_or_default());
        let line = |update| Line {
            update,
            sent,
            group,
            epoch,
        };
        updates.into_iter().map(line).collect()
    }

    fn place(&self) -> Place {
        let (epoch, seq) = (self.epoch.unwrap_or_default(), self.told.seq);
        Place { epoch, seq }
    }

    /// Where the view is.
    fn reached(&self) -> Option<Place> {
        self.home.link.lock().client().view(self.group)?.place()
    }

    /// The next updates, once the view that has them is on disk.
    async fn next_saved(&mut self) -> Result<Vec<Update>, Error> {
        self.ending.take().map_or(Ok(()), Err)?;
        let before = self.place();
        let mut updates = self.next().await?;
        if self.place() <= self.saved {
            return Ok(updates);
        }
        while Instant::now() < self.rest_ends
            && self.held.is_none()
            && self.reached().map(|it| it.epoch) == Some(before.epoch)
        {
            match self.news.is_empty() {
                true => sleep(GATHER_PAUSE).await,
                false => match self.next().await {
                    Ok(more) => updates.extend(more),
                    Err(error) => {
                        self.ending = Some(error);
                        break;
                    }
                },
            }
        }
        let (group, began) = (self.group, Instant::now());
        let reached = self.reached();
        self.home.save_view(group).await;
        self.saved = reached.unwrap_or(self.saved);
        self.rest_ends = Instant::now() + (REST_FACTOR * began.elapsed()).min(LONGEST_REST);
        let withdrawn = withdrawn_after(&mut self.home.link.lock(), group, before);
        for update in &mut updates {
            if let Update::Entry(entry) = update {
                withdrawn.apply(entry);
            }
        }
        Ok(updates)
    }

    /// Asks for the bodies that a frame lacks, and returns whether it should wait for any.
    fn awaits_bodies(&self, entries: &[Applied], age: Duration) -> bool {
        let channels = self.channel.as_ref().map(|only| &only[..]);
        let mut link = self.home.link.lock();
        let is_current = link.client().view(self.group).and_then(View::epoch) == self.epoch;
        let awaited = entries.iter().filter(|applied| {
            applied.entry.seq > self.told.seq
                && follows(channels, applied.entry.section())
                && late_bodies::ask(link.client(), self.group, applied, age)
        });
        is_current && self.news.len() < MOST_HELD_UP && awaited.count() > 0
    }

    /// Waits up to a [`BEAT`] for the bodies that a frame lacks. Returns whether the wait is over.
    async fn wait_for_bodies(&self, entries: &[Applied], applied: Instant) -> bool {
        let lacks = |it: &Applied| it.body.is_none() && it.entry.content().is_some();
        let waiting = async {
            while self.awaits_bodies(entries, applied.elapsed()) {
                sleep(BODY_PAUSE).await;
            }
        };
        !entries.iter().any(lacks) || timeout(BEAT, waiting).await.is_ok()
    }

    async fn next(&mut self) -> Result<Vec<Update>, Error> {
        let patience = if self.beats { BEAT } else { Duration::MAX };
        let news = match self.held.take() {
            Some(held) => Ok(Ok(held)),
            None => timeout(patience, self.news.recv()).await,
        };
        let news = match news {
            Err(_) => return Ok(vec![self.told.into()]),
            Ok(Err(RecvError::Closed)) => {
                return Err(Error::NotFound("the group was forgotten".into()));
            }
            Ok(news) => news.unwrap_or(News::Changed),
        };
        if let News::Entries(entries, _, applied) = &news
            && !self.wait_for_bodies(entries, *applied).await
        {
            let turns_stale =
                applied.elapsed() > STALE_LAG && !std::mem::replace(&mut self.told.stale, true);
            self.held = Some(news);
            let is_told = turns_stale || self.beats;
            return Ok(Vec::from_iter(is_told.then_some(self.told.into())));
        }
        let (member, group) = (&*self.member, self.group);
        if matches!(news, News::Changed) {
            self.home.check_standing(&member.device, group).await;
        }
        let mut link = self.home.link.lock();
        let withdrawn = withdrawn_after(&mut link, group, self.place());
        let visit = Visit {
            member,
            group,
            confirmed: true,
        };
        let (view, now) = match visit.view(&mut link) {
            // The view is being loaded anew, and there will be news when it has been.
            Err(Error::Unavailable(_)) => {
                let was_stale = std::mem::replace(&mut self.told.stale, true);
                return Ok(Vec::from_iter((!was_stale).then_some(self.told.into())));
            }
            view => view?,
        };
        if view.epoch() > self.epoch && std::mem::replace(&mut self.epoch, view.epoch()).is_some() {
            (self.told, self.news) = (now, self.news.resubscribe());
            return Ok(vec![Update::Rewound { seq: now.seq }, now.into()]);
        }
        let mut updates = Vec::new();
        let (entries, from, to) = match &news {
            News::Entries(entries, last, applied) => {
                if applied.elapsed() > STALE_LAG && !std::mem::replace(&mut self.told.stale, true) {
                    updates.push(self.told.into());
                }
                let first = entries.first().map_or(*last, |first| first.entry.seq);
                (&entries[..], first - 1, *last)
            }
            News::Changed if self.news.is_empty() => (&[][..], now.seq, now.seq),
            News::Changed => (&[][..], self.told.seq, self.told.seq),
        };
        if from > self.told.seq {
            updates.push(Update::Skipped { seq: from });
        }
        let channels = self.channel.as_ref().map(|only| &only[..]);
        let wanted = entries.iter().filter(|applied| {
            applied.entry.seq > self.told.seq && follows(channels, applied.entry.section())
        });
        updates.extend(
            wanted.map(|applied| Update::Entry(Box::new(shown(view, applied, &withdrawn)))),
        );
        self.told.seq = self.told.seq.max(to);
        // The view's freshness is the listener's only once the listener has caught up.
        if now.stale != self.told.stale && (now.stale || now.seq <= self.told.seq) {
            self.told.stale = now.stale;
            updates.push(self.told.into());
        }
        Ok(updates)
    }
}

/// An entry with its channel's name, and with its text unless that has been withdrawn.
fn shown(view: &View, applied: &Applied, withdrawn: &Withdrawals) -> NewEntry {
    let (Applied { entry, body }, fetched) = (applied, late_bodies::fetched(view, applied));
    let at = match entry.effect {
        Effect::Post(post) => Some(post.at),
        Effect::Revise(revision) => Some(revision.at),
        Effect::React(ref reaction) => Some(reaction.at),
        Effect::Pin { at, .. } | Effect::Hide { at, .. } => Some(at),
        Effect::Retract { at, .. } => at,
        Effect::Channel { channel, .. } | Effect::CloseChannel { channel } => {
            Some(PostAt { channel, index: 0 })
        }
        _ => None,
    };
    let channel = at.and_then(|at| view.core()?.channels.get(usize::from(at.channel)));
    let is_hidden = view
        .core()
        .is_none_or(|core| core.hides(&entry.author).is_some())
        || at
            .and_then(|at| view.post(at))
            .is_some_and(|post| post.status == PostStatus::Hidden);
    let body = (body.as_deref().or(fetched.as_deref())).filter(|_| !is_hidden);
    let mut shown = NewEntry {
        channel: channel.map(|channel| channel.name.clone()),
        text: body.and_then(text_of),
        attachments: FileInfo::all_of(body),
        summary: deed(view, entry, None),
        ..NewEntry::of(entry)
    };
    withdrawn.apply(&mut shown);
    shown
}
