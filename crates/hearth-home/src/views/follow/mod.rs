//! Passing a group's entries to a member as they come.
//!
//! Listeners share one short buffer, so a slow one costs nobody else anything: it is told openly
//! that it has skipped ahead. One that lags is marked stale, and gets no text that has been withdrawn
//! in the meantime. It is told of an entry only once the view on disk has that, so no crash takes it back.

mod marks;
mod resuming;
mod subjects;

use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, stream};
use hearth_client::{Applied, View};
use hearth_core::log::frame::follows;
use hearth_core::wire::PostStatus;
use hearth_core::{Blob, ChannelNo, EditId, Effect, Entry, GroupId, Place, PostAt, Seq};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, timeout};

use self::subjects::Subjects;
use super::deeds::deed;
use super::late_bodies::{self, LOOK_PERIOD, Late, Owed};
use super::{CONFIRM_PATIENCE, Visit, text_of};
use crate::Error;
use crate::api::{
    AsOf, FileInfo, Follow, Line, ListWithdrawals, NewEntry, STALE_LAG, Update, Withdrawals, now_ms,
};
use crate::link::Link;
use crate::link::News;
use crate::members::Member;
use crate::views::Views;
use crate::views::channel_in;

const BEAT: Duration = Duration::from_secs(1);
/// Writing the view is followed by a rest this many times as long, in which updates are gathered.
const REST_FACTOR: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(500);
const GATHER_PAUSE: Duration = Duration::from_millis(2);
const BODY_PAUSE: Duration = Duration::from_millis(25);
/// No frame waits for bodies with this many behind it, so that the wait makes nobody skip.
const MOST_HELD_UP: usize = 128;

struct Listener {
    views: Arc<Views>,
    member: Arc<Member>,
    group: GroupId,
    /// The only channel wanted, and its number if the stream's epoch has given it one.
    channel: Option<(EditId, Option<ChannelNo>)>,
    news: Receiver<News>,
    /// A frame that waits for bodies, ahead of the other news.
    held: Option<News>,
    owed: Owed,
    subjects: Subjects,
    /// Whether entries from before `news` began are still to be fetched from the host.
    is_resuming: bool,
    /// Where the view was when `news` began. Texts of earlier entries are taken from the view, so
    /// only later withdrawals can concern them.
    checked: Seq,
    /// The ticket that the host has yet to confirm, if it did not confirm the stream's beginning.
    unconfirmed: Option<u64>,
    /// What the member was last told, and when they were last given a mark.
    told: AsOf,
    heard: Instant,
    /// When it was last given updates to take.
    given: Instant,
    /// The epoch that its number belongs to.
    epoch: Option<u32>,
    /// Whether it has asked for [`Update::Text`].
    late_texts: bool,
    /// A place that the view on disk is known to have reached.
    saved: Place,
    rest_ends: Instant,
    /// Why it ends, once it has been told what came before that.
    ending: Option<Error>,
}

impl Views {
    #[expect(
        clippy::expect_used,
        reason = "a shown view has its core; it has a view"
    )]
    pub(crate) async fn follow(
        self: Arc<Self>,
        member: Arc<Member>,
        request: Follow,
    ) -> Result<impl Stream<Item = Vec<Line>>, Error> {
        let mut group = self.group_named(&member, &request.group).await?;
        let mut visit = self.visit(&member, group, CONFIRM_PATIENCE).await?;
        if let Some(channel) = &request.channel {
            group = self.log_of(&member, group, channel).await?;
        }
        if group != visit.group {
            visit = self.visit(&member, group, CONFIRM_PATIENCE).await?;
        }
        let (now, epoch, channel, news, began) = {
            let mut link = self.link.lock();
            let (view, now) = visit.view(&mut link)?;
            let core = view.core().expect("a shown view has its core");
            let named = request
                .channel
                .as_ref()
                .map(|name| channel_in(core, name))
                .transpose()?;
            let channel = named.map(|named| (named.id, core.channel(&named.id).map(|it| it.0)));
            (
                now,
                view.epoch(),
                channel,
                link.followed(group).expect("it has a view").listen(now.seq),
                look_at(&mut link, group),
            )
        };
        let (rewound, told) = resuming::beginning(&request, now)?;
        let unconfirmed = (!visit.confirmed).then(|| self.link.lock().client().sync(group));
        self.driver.save_view(group).await;
        let listener = Listener {
            saved: Place {
                epoch: epoch.unwrap_or_default(),
                seq: now.seq,
            },
            rest_ends: Instant::now(),
            ending: None,
            held: None,
            owed: Owed::default(),
            subjects: Subjects::default(),
            is_resuming: told.seq < now.seq,
            checked: now.seq,
            unconfirmed,
            heard: Instant::now(),
            given: Instant::now(),
            views: self.clone(),
            member,
            group,
            channel,
            news,
            told,
            epoch,
            late_texts: request.late_texts,
        };
        let first = listener.lines(Vec::from_iter(rewound.into_iter().chain([told.into()])));
        let updates = stream::unfold(Some(listener), async |listener| {
            let mut listener = listener?;
            listener.discount_stall();
            let updates = listener.next_saved().await;
            listener.given = Instant::now();
            Some(match updates {
                Ok(updates) => (listener.lines(updates), Some(listener)),
                Err(error) => {
                    let message = error.to_string();
                    (listener.lines(vec![Update::Ended { message }]), None)
                }
            })
        });
        let look = move || look_at(&mut self.link.lock(), group);
        Ok(marks::marked(look, (first, began), updates, request.beats))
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

/// How a group's view stands, unless it is stale.
fn look_at(link: &mut Link, group: GroupId) -> Option<marks::Look> {
    let client = link.client();
    Some(marks::Look {
        place: client.view(group)?.place()?,
        now_ms: hearth_client::now_ms(),
        fresh_until_ms: client.fresh_until_ms(group)?,
    })
}

fn withdrawn_after(link: &mut Link, group: GroupId, place: Place) -> Withdrawals {
    let is_known = link.client().view(group).and_then(View::epoch) == Some(place.epoch);
    let directives = link.client().directives().clone();
    let followed = (link.followed(group)).filter(|_| is_known && !directives.suspend(group));
    let mut listed = followed.and_then(|it| it.withdrawn_after(place));
    if let Some(listed) = &mut listed {
        let purged = directives.purged_in(group);
        (listed.withdrawn).extend(purged.map(crate::api::Withdrawal::Hidden));
    }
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
            checked: self.checked,
        };
        updates.into_iter().map(line).collect()
    }

    fn place(&self) -> Place {
        let (epoch, seq) = (self.epoch.unwrap_or_default(), self.told.seq);
        Place { epoch, seq }
    }

    /// The place after which a withdrawal can concern a text that is yet to be told.
    fn checked_place(&self) -> Place {
        let seq = self.told.seq.max(self.checked);
        Place {
            seq,
            ..self.place()
        }
    }

    /// Where the view is.
    fn reached(&self) -> Option<Place> {
        self.views.link.lock().client().view(self.group)?.place()
    }

    /// The next updates, once the view that has them is on disk.
    async fn next_saved(&mut self) -> Result<Vec<Update>, Error> {
        self.ending.take().map_or(Ok(()), Err)?;
        let before = self.checked_place();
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
        self.views.driver.save_view(group).await;
        self.saved = reached.unwrap_or(self.saved);
        self.rest_ends = Instant::now() + (REST_FACTOR * began.elapsed()).min(LONGEST_REST);
        let withdrawn = withdrawn_after(&mut self.views.link.lock(), group, before);
        let skips = updates.iter().any(|it| withdrawn.skips(it, before.seq));
        updates.retain_mut(|update| withdrawn.apply_to(update, before.seq));
        updates.extend(skips.then_some(Update::Skipped { seq: self.told.seq }));
        Ok(updates)
    }

    /// A new epoch may have lost the channel, and gives it another number when it returns.
    fn find_channel(&mut self) {
        if let Some((id, number @ None)) = &mut self.channel {
            let mut link = self.views.link.lock();
            let view = link
                .client()
                .view(self.group)
                .filter(|it| it.epoch() == self.epoch);
            *number = view.and_then(|it| Some(it.core()?.channel(id)?.0));
        }
    }

    /// Whether the member is to be told of an entry.
    fn wants(&self, entry: &Entry) -> bool {
        let channels = self.channel.as_ref().map(|only| only.1.as_slice());
        entry.seq > self.told.seq && follows(channels, entry.section())
    }

    /// Those of a frame's entries that are wanted, and came without their bodies.
    fn bare<'e>(&self, entries: &'e [Applied]) -> Vec<&'e Entry> {
        let bare = entries
            .iter()
            .filter(|it| is_bare(it) && self.wants(&it.entry));
        bare.map(|it| &it.entry).collect()
    }

    /// Asks for the bodies that a frame lacks. Returns the first entry that should wait for its own.
    fn first_waiting(&mut self, entries: &[Applied], age: Duration) -> Option<Seq> {
        let may_wait = self.may_wait();
        let bare = Some(self.bare(entries)).filter(|bare| !bare.is_empty())?;
        let mut link = self.views.link.lock();
        let is_current = link.client().view(self.group).and_then(View::epoch) == self.epoch;
        let late = late_bodies::look_for(link.client(), self.group, &bare);
        let waiting = bare.iter().zip(late).find(|it| it.1.is_awaited(age));
        let waiting = waiting.filter(|_| is_current && may_wait);
        waiting.map(|(entry, _)| entry.seq)
    }

    /// The next updates, and a beat if one is due. There may be none.
    async fn next(&mut self) -> Result<Vec<Update>, Error> {
        let mut updates = self.take_news().await?;
        // A beat can end a stale mark that [`marks`] has given, so it passes no news that waits.
        let is_level = self.held.is_none() && self.news.is_empty();
        if (self.told.stale || is_level) && self.heard.elapsed() >= BEAT {
            updates.push(self.told.into());
            self.heard = Instant::now();
        }
        Ok(updates)
    }

    /// The mark that the stream is stale, unless it has been told so.
    fn turn_stale(&mut self) -> Option<Update> {
        (!std::mem::replace(&mut self.told.stale, true)).then_some(self.told.into())
    }

    async fn take_news(&mut self) -> Result<Vec<Update>, Error> {
        if self.is_resuming && self.held.is_none() {
            self.held = self.missed().await;
            if self.held.is_none() {
                return Ok(Vec::new());
            }
        }
        // No news tells of a body or of a confirmation.
        let looks = !self.owed.is_empty() || self.unconfirmed.is_some();
        let patience = match looks {
            true => LOOK_PERIOD,
            false => BEAT.saturating_sub(self.heard.elapsed()),
        };
        let news = match self.held.take() {
            Some(held) => Ok(Ok(held)),
            None => timeout(patience, self.news.recv()).await,
        };
        let news = match news {
            Err(_) if looks => News::Entries([].into(), self.told.seq, Instant::now()),
            Err(_) => return Ok(Vec::new()),
            Ok(Err(RecvError::Closed)) => return Err(forgotten()),
            Ok(news) => news.unwrap_or(News::Changed),
        };
        self.find_channel();
        if let News::Entries(entries, ..) = &news {
            self.look_up_subjects(entries).await;
        }
        if let News::Entries(entries, _, applied) = &news
            && let Some(waiting) = self.first_waiting(entries, applied.elapsed())
        {
            // A view may be unable to hold all of a frame's bodies, so each goes as soon as it can.
            let ready = entries.iter().filter(|it| self.told.seq < it.entry.seq);
            let ready =
                Arc::<[_]>::from_iter(ready.take_while(|it| it.entry.seq < waiting).cloned());
            let (applied, before) = (*applied, self.told.seq);
            self.held = Some(news);
            let updates = match ready.last().map(|it| it.entry.seq) {
                Some(last) => self.tell(&News::Entries(ready, last, applied))?,
                None if applied.elapsed() > STALE_LAG => Vec::from_iter(self.turn_stale()),
                None => Vec::new(),
            };
            if self.told.seq == before {
                sleep(BODY_PAUSE).await;
            }
            return Ok(updates);
        }
        if matches!(news, News::Changed) {
            self.views
                .driver
                .check_standing(&self.member.device, self.group)
                .await;
        }
        self.tell(&news)
    }

    /// What the member is to be told of some news, now that it waits no longer.
    fn tell(&mut self, news: &News) -> Result<Vec<Update>, Error> {
        let (views, member, group) = (self.views.clone(), self.member.clone(), self.group);
        let mut link = views.link.lock();
        if link.has_forgotten(group, &member.did) {
            return Err(forgotten());
        }
        let withdrawn = withdrawn_after(&mut link, group, self.checked_place());
        let current = link.followed(group).map_or(0, |it| it.current);
        self.unconfirmed.take_if(|ticket| current >= *ticket);
        if self.unconfirmed.is_some() && matches!(news, News::Changed) {
            // A subscription that has begun anew knows nothing of the ticket.
            link.client().sync(group);
        }
        let visit = Visit {
            member: &member,
            group,
            confirmed: self.unconfirmed.is_none(),
        };
        let now = match visit.view(&mut link) {
            // The view is being loaded anew, and there will be news when it has been.
            Err(Error::Unavailable(_)) => return Ok(Vec::from_iter(self.turn_stale())),
            view => view?.1,
        };
        if now.epoch.is_some()
            && now.epoch != self.epoch
            && std::mem::replace(&mut self.epoch, now.epoch).is_some()
        {
            (self.told, self.news) = (now, self.news.resubscribe());
            (self.owed, self.held) = (Owed::default(), None);
            (self.is_resuming, self.checked) = (false, now.seq);
            self.subjects.clear();
            self.channel = self.channel.map(|(id, _)| (id, None));
            return Ok(vec![Update::Rewound { seq: now.seq }, now.into()]);
        }
        let (entries, from, to, is_behind) = match news {
            News::Entries(entries, last, applied) => {
                let first = entries.first().map_or(*last, |first| first.entry.seq);
                (
                    &entries[..],
                    first - 1,
                    *last,
                    applied.elapsed() > STALE_LAG,
                )
            }
            News::Changed if self.news.is_empty() => (&[][..], now.seq, now.seq, false),
            News::Changed | News::Erased(..) => (&[][..], self.told.seq, self.told.seq, false),
        };
        let came = self.owed.collect(link.client(), group);
        let late = late_bodies::look_for(link.client(), group, &self.bare(entries));
        let view = visit.view(&mut link)?.0;

        let mut updates = Vec::new();
        if now.stale || is_behind || late.contains(&Late::Asked) {
            updates.extend(self.turn_stale());
        }
        let text = |(entry, parent, body): &(Entry, _, Blob)| {
            let mut shown = shown(view, entry, Some(body));
            shown.parent = *parent;
            Update::Text(shown)
        };
        updates.extend(came.iter().filter(|_| self.late_texts).map(text));
        if from > self.told.seq {
            updates.push(Update::Skipped { seq: from });
        }
        let (mut late, mut is_whole) = (late.into_iter(), true);
        for applied @ Applied { entry, body } in entries {
            if !self.wants(entry) {
                continue;
            }
            let named = self.subjects.remove(&entry.seq).flatten();
            let (parent, subject) = match entry.effect {
                Effect::Post(_) => (named, None),
                _ => (None, named),
            };
            let late = is_bare(applied).then(|| late.next()).flatten();
            let is_owed = matches!(late, Some(Late::Asked | Late::Nowhere));
            let body = match late {
                None => body.clone(),
                Some(Late::Here(body)) => Some(body),
                Some(Late::Gone) => None,
                Some(late) => {
                    is_whole &= self.owed.add(entry, parent, &late);
                    None
                }
            };
            let mut shown = shown(view, entry, body.as_ref());
            (shown.parent, shown.subject) = (parent, subject);
            shown.text_missing = is_owed;
            if subjects::is_unnamed(view, entry, named) {
                updates.extend(self.turn_stale());
            }
            let mut update = Update::Entry(shown);
            is_whole &= !withdrawn.skips(&update, self.checked);
            withdrawn.apply_to(&mut update, self.checked);
            updates.push(update);
        }
        self.told.seq = self.told.seq.max(to);
        updates.extend((!is_whole).then_some(Update::Skipped { seq: self.told.seq }));
        // The view's freshness is the listener's only once the listener has caught up.
        let stale = now.stale || self.owed.is_in_doubt;
        if stale != self.told.stale && (stale || now.seq <= self.told.seq) {
            self.told.stale = stale;
            updates.push(self.told.into());
        }
        Ok(updates)
    }
}

fn forgotten() -> Error {
    Error::NotFound("the group was forgotten".into())
}

/// Whether an entry has a body, and came without it.
fn is_bare(applied: &Applied) -> bool {
    applied.body.is_none() && applied.entry.content().is_some()
}

/// An entry with its channel's name, and with its text unless the view hides that.
fn shown(view: &View, entry: &Entry, body: Option<&Blob>) -> Box<NewEntry> {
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
    let is_shown = view.core().is_some_and(|core| {
        // Without its pages the text came in a frame, when it was not hidden, and later hidings are listed apart.
        let marked = at.and_then(|at| view.marked(at).ok()?);
        let status = marked.map(|(wrapper, mark)| PostStatus::without_body(wrapper, mark, core));
        core.hides(&entry.author).is_none() && status != Some(PostStatus::Hidden)
    });
    let body = body.filter(|_| is_shown).map(|body| &body[..]);
    Box::new(NewEntry {
        channel: channel.map(|channel| channel.name.clone()),
        channel_id: channel.map(|channel| channel.id),
        text: body.and_then(text_of),
        attachments: FileInfo::all_of(body),
        bot: body.is_some_and(hearth_core::Record::is_bots),
        summary: deed(view, entry, None),
        ..NewEntry::of(entry)
    })
}
