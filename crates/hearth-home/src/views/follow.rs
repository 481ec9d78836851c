//! Passing a group's entries to a member as they come.
//!
//! Listeners share one short buffer, so a slow one costs nobody else anything: it is told openly
//! that it has skipped ahead.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use hearth_client::{Applied, View};
use hearth_core::log::frame::follows;
use hearth_core::wire::PostStatus;
use hearth_core::{ChannelNo, Effect, GroupId, PostAt};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;

use super::deeds::deed;
use super::{CONFIRM_PATIENCE, Visit, text_of};
use crate::Error;
use crate::api::{AsOf, FileInfo, Follow, NewEntry, Update};
use crate::home::Home;
use crate::link::News;
use crate::members::Member;
use crate::writes::channel_in;

struct Listener {
    home: Arc<Home>,
    member: Arc<Member>,
    group: GroupId,
    /// The only channel wanted.
    channel: Option<[ChannelNo; 1]>,
    news: Receiver<News>,
    /// What the member was last told.
    told: AsOf,
    /// The epoch that its number belongs to.
    epoch: Option<u32>,
}

impl Home {
    pub(crate) async fn follow(
        self: Arc<Self>,
        member: Arc<Member>,
        request: Follow,
    ) -> Result<impl Stream<Item = Vec<Update>>, Error> {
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
                link.followed(group).expect("it has a view").listen(),
            )
        };
        let listener = Listener {
            home: self,
            member,
            group,
            channel,
            news,
            told,
            epoch,
        };
        let updates = stream::unfold(Some(listener), async |listener| {
            let mut listener = listener?;
            Some(match listener.next().await {
                Ok(updates) => (updates, Some(listener)),
                Err(error) => (
                    vec![Update::Ended {
                        message: error.to_string(),
                    }],
                    None,
                ),
            })
        });
        Ok(stream::iter([vec![Update::View(told)]]).chain(updates))
    }
}

impl Listener {
    async fn next(&mut self) -> Result<Vec<Update>, Error> {
        let news = match self.news.recv().await {
            Err(RecvError::Closed) => {
                return Err(Error::NotFound("the group was forgotten".into()));
            }
            news => news.unwrap_or(News::Changed),
        };
        let (member, group) = (&*self.member, self.group);
        if matches!(news, News::Changed) {
            self.home.check_standing(&member.device, group).await;
        }
        let mut link = self.home.link.lock();
        let visit = Visit {
            member,
            group,
            confirmed: true,
        };
        let (view, now) = match visit.view(&mut link) {
            // The view is being loaded anew, and there will be news when it has been.
            Err(Error::Unavailable(_)) => {
                let was_stale = std::mem::replace(&mut self.told.stale, true);
                return Ok(Vec::from_iter(
                    (!was_stale).then_some(Update::View(self.told)),
                ));
            }
            view => view?,
        };
        if view.epoch() > self.epoch && std::mem::replace(&mut self.epoch, view.epoch()).is_some() {
            (self.told, self.news) = (now, self.news.resubscribe());
            return Ok(vec![Update::Rewound { seq: now.seq }, Update::View(now)]);
        }
        let mut updates = Vec::new();
        let (entries, from, to) = match &news {
            News::Entries(entries, last) => {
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
        updates.extend(wanted.map(|applied| Update::Entry(Box::new(shown(view, applied)))));
        self.told.seq = self.told.seq.max(to);
        // The view's freshness is the listener's only once the listener has caught up.
        if now.stale != self.told.stale && (now.stale || now.seq <= self.told.seq) {
            self.told.stale = now.stale;
            updates.push(Update::View(self.told));
        }
        Ok(updates)
    }
}

/// An entry with its channel's name, and with its text unless the view now bars that.
fn shown(view: &View, Applied { entry, body }: &Applied) -> NewEntry {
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
    let body = body.as_deref().filter(|_| {
        let status = at.and_then(|at| view.post(at)).map(|post| post.status);
        let banned = view.core().and_then(|core| core.hides(&entry.author));
        banned.is_none() && !matches!(status, Some(PostStatus::Retracted | PostStatus::Hidden))
    });
    NewEntry {
        channel: channel.map(|channel| channel.name.clone()),
        text: body.and_then(text_of),
        attachments: FileInfo::all_of(body),
        summary: deed(view, entry),
        ..NewEntry::of(entry)
    }
}
