//! What the server does about each of the client's events.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use hearth_client::{Applied, Event};
use hearth_core::wire::Want;
use hearth_core::{
    Answer, Did, EditId, Effect, GroupId, PostUri, Reason, Rejection, Seq, Standing, Verdict,
    limits,
};
use tokio::time::Instant;

use super::{Link, News, Note};
use crate::home::Home;
use crate::store::edits::Fate;
use crate::store::records;

/// Events that are handled before requests get the link again.
const EVENT_BATCH: usize = 64;

impl Home {
    /// Keeps the connection going, for ever.
    pub(crate) async fn run_link(self: Arc<Self>) {
        loop {
            let wants = poll_fn(|cx| {
                let mut link = self.link.lock();
                let (mut wants, mut handled) = (Vec::new(), 0);
                while handled < EVENT_BATCH
                    && let Poll::Ready(event) = link.connection.poll_event(cx)
                {
                    wants.extend(link.handle(event));
                    handled += 1;
                }
                if !link.notes.is_empty() {
                    self.unsaved.notify_one();
                }
                if handled == 0 {
                    Poll::Pending
                } else {
                    Poll::Ready(wants)
                }
            });
            for want in wants.await {
                self.supply(want).await;
            }
            self.changed.notify_waiters();
            tokio::task::yield_now().await;
        }
    }

    /// Answers the host's request for records.
    async fn supply(&self, Want { token, group, refs }: Want) {
        let found = self.db.read(move |db| {
            let wanted = refs.iter().take(limits::CALL_ITEMS);
            let found = wanted.filter_map(|wanted| records::get(db, group, wanted).transpose());
            found.collect::<Result<Vec<_>, _>>()
        });
        let bodies = found.await.inspect_err(|error| tracing::error!("{error}"));
        self.link
            .lock()
            .client()
            .supply(token, bodies.unwrap_or_default());
    }
}

impl Link {
    /// Handles an event, or hands back one that needs the disk.
    fn handle(&mut self, event: Event) -> Option<Want> {
        match event {
            Event::Want(want) => return Some(want),
            Event::Connected { server } => self.connected(server),
            Event::Disconnected { why } => {
                if self.offline.is_none() {
                    tracing::info!("offline: {why}");
                }
                let since = self
                    .offline
                    .take()
                    .map_or_else(Instant::now, |(since, _)| since);
                self.offline = Some((since, why));
            }
            Event::Answers {
                group,
                author,
                answers,
            } => {
                for (id, answer) in answers {
                    self.answered(group, author, id, answer);
                }
            }
            Event::Refused {
                group,
                author,
                edits,
                problem,
            } => {
                for id in edits {
                    self.cancel(group, &author, id);
                    self.notes
                        .push(Note::Settled(id, Fate::Refused(problem.to_string())));
                    if id.founded_group() == group {
                        self.notes
                            .push(Note::NoSuchGroup(group, author, problem.to_string()));
                    }
                }
            }
            Event::Advanced {
                group,
                last,
                entries,
                ..
            } => self.advanced(group, last, entries),
            Event::Reset { group, .. } => {
                let followed = self.followed(group)?;
                followed
                    .seats
                    .values_mut()
                    .for_each(|seat| seat.checked = false);
                (followed.unsaved, followed.warming, followed.problem) = (true, true, None);
                followed.tell(News::Changed);
                self.warm(group);
            }
            Event::Loaded { group } | Event::Bodies { group, .. } | Event::Erase { group, .. } => {
                self.followed(group)?.unsaved = true;
                self.warm(group);
            }
            Event::Fresh { group, .. } => {
                let followed = self.followed(group)?;
                followed.problem = None;
                followed.tell(News::Changed);
            }
            Event::Stale { group } => self.followed(group)?.tell(News::Changed),
            Event::Current { group, ticket } => self.followed(group)?.current = ticket,
            Event::Ended { group, problem } => self.ended(group, problem),
            Event::Fault { group, invalid } => {
                tracing::warn!("a server sent something wrong of {group}: {invalid}");
            }
            Event::Reply { token, reply } => drop(self.calls.remove(&token)?.send(reply)),
        }
        None
    }

    fn connected(&mut self, server: usize) {
        tracing::info!("connected to {}", self.host.servers[server]);
        self.offline = None;
        if self.host.key.is_none() {
            self.host.key = self.client().host();
            self.notes.push(Note::Host(self.host.clone()));
        }
    }

    fn answered(&mut self, group: GroupId, author: Did, id: EditId, answer: Answer) {
        let verdict = match answer {
            Answer::Saved(seq) => Verdict::Saved(seq),
            Answer::Rejected(rejection) => Verdict::Rejected(rejection),
            Answer::Retry(retry) => {
                self.retries.insert(id, retry);
                return;
            }
        };
        self.retries.remove(&id);
        self.notes.push(Note::Settled(id, Fate::Decided(verdict)));
        let (standing, since) = match (verdict, self.moves.remove(&id)) {
            (Verdict::Saved(seq), Some(to)) => (to, seq),
            (
                Verdict::Rejected(Rejection {
                    reason,
                    cause: Some(seq),
                }),
                to,
            ) => match (reason, to) {
                (Reason::Banned, _) => (Standing::Banned, seq),
                (Reason::NoChange, Some(to)) => (to, seq),
                _ => return,
            },
            _ => return,
        };
        self.learn_standing(group, author, standing, since);
    }

    fn advanced(&mut self, group: GroupId, last: Seq, entries: Vec<Applied>) {
        for Applied { entry, .. } in &entries {
            let author = entry.author;
            match entry.effect {
                Effect::Standing { did, to, .. } if self.is_home_of(&did) => {
                    self.learn_standing(group, did, to, entry.seq);
                }
                Effect::Retract { post, .. } if self.is_home_of(&author) => {
                    let uri = PostUri {
                        owner: author,
                        post,
                    };
                    self.notes.push(Note::Retracted(group, uri));
                }
                Effect::RevokeKey { key } if self.is_home_of(&author) => {
                    self.notes.push(Note::Revoked(author, key));
                    self.keep_seat(group, author).checked = false;
                }
                _ => {}
            }
        }
        if let Some(followed) = self.followed(group) {
            (followed.unsaved, followed.problem) = (true, None);
            followed.tell(News::Entries(entries.into(), last));
        }
        self.warm(group);
    }
}
