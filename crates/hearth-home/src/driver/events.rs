//! What the server does about each of the client's events.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use hearth_client::home::{Duties, standing_after};
use hearth_client::peer::Cargo;
use hearth_client::{Applied, Client, Event, View};
use hearth_core::wire::Want;
use hearth_core::{
    Answer, Did, EditId, Effect, GroupId, PageKey, Place, PostUri, Seq, Standing, Verdict, Wait,
    limits,
};
use tokio::time::Instant;

use super::Driver;
use crate::clock::now_us;
use crate::link::News;
use crate::link::{Link, Note};
use crate::store::records;
use crate::store::retractions::Known;

/// A clock that differs from the host's by less than this is taken to be right.
const SKEW_SLACK_MS: u64 = 10_000;

/// The most wants that wait for the disk. The host asks again for those that get no answer.
const SUPPLIES: usize = 1024;

/// What an event calls for that cannot be done while the link is locked.
enum Chore {
    /// Answers a want that came over the connection with this number.
    Supply(Want, u64),
    /// Reads the texts of edits that are about to be sent, for the request with this token.
    Lend(u64, Vec<EditId>),
    /// Asks about the members who await admission to a group.
    CheckStandings(GroupId),
}

/// Whose messages led to an event.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Host,
    Peer,
}

impl Driver {
    /// Keeps the connection going, for ever.
    pub(crate) async fn run_link(self: Arc<Self>) {
        loop {
            let chores = poll_fn(|cx| self.poll_link(cx)).await;
            self.finish(chores);
            tokio::task::yield_now().await;
        }
    }

    /// Each chore is a task of its own, so that no frame waits for the disk.
    fn finish(self: &Arc<Self>, chores: Vec<Chore>) {
        for chore in chores {
            match chore {
                Chore::Supply(want, connection) => {
                    tokio::spawn(self.clone().supply(want, connection));
                }
                Chore::Lend(token, edits) => {
                    tokio::spawn(self.clone().lend_texts(token, edits));
                }
                Chore::CheckStandings(group) => {
                    tokio::spawn(self.clone().check_standings(group));
                }
            }
        }
        self.link.changed.notify_waiters();
    }

    /// Lends the client and the cargo for a peer's sake, and handles the events that follow. A
    /// member's edit that a peer's frame shows stays pending until its receipt comes: with no proof, a loss
    /// could turn its `saved` into a rejection.
    pub(crate) fn lend<T>(self: &Arc<Self>, work: impl FnOnce(&mut Client, &mut Cargo) -> T) -> T {
        let link = &mut *self.link.lock();
        let result = work(link.connection.client(), &mut link.cargo);
        let Some(event) = link.client().poll_event() else {
            return result;
        };
        let chores = self.handle_all(link, event, Source::Peer);
        self.finish(chores);
        result
    }

    fn poll_link(&self, cx: &mut Context) -> Poll<Vec<Chore>> {
        let mut link = self.link.lock();
        let event = ready!(link.connection.poll_event(cx));
        Poll::Ready(self.handle_all(&mut link, event, Source::Host))
    }

    /// Handles events. It never stops while the client holds one, so a request sees no view that is
    /// ahead of what was learnt from it, such as a ban.
    fn handle_all(&self, link: &mut Link, first: Event, source: Source) -> Vec<Chore> {
        let (mut next, mut chores) = (Some(first), Vec::new());
        while let Some(event) = next {
            if matches!(event, Event::Reply { .. }) {
                link.cargo.set_returning(link.returns.busy_groups());
            }
            link.cargo.observe(link.connection.client(), &event);
            let duties = Duties::of(link.connection.peek(), &event, |did| link.is_home_of(did));
            if matches!(event, Event::Connected { .. }) {
                link.review_provisional_epoch();
            }
            match source {
                Source::Host => link.learn_epoch(duties.epoch),
                Source::Peer => link.learn_epoch_from_peer(duties.epoch),
            }
            chores.extend(link.handle(event, source));
            chores.extend(link.attend(duties));
            next = link.client().poll_event();
        }
        link.cargo.drive(link.connection.client());
        if link.client().serial() > link.host.serial {
            // An attestation by a key that has been replaced will count for nothing.
            link.notes
                .extend((link.host.serial > 0).then_some(Note::NewKey));
            link.host.serial = link.client().serial();
            let grace = link.client().grace();
            link.host.keep_grace(grace, crate::clock::now_us() / 1000);
            link.notes.push(Note::Host(link.host.clone()));
        }
        if !link.notes.is_empty() || link.cargo.has_changes() {
            self.link.unsaved.notify_one();
        }
        chores
    }

    /// Answers the host's request for members' records, and for bodies that are kept for others.
    async fn supply(
        self: Arc<Self>,
        Want {
            token,
            group,
            mut refs,
        }: Want,
        connection: u64,
    ) {
        refs.truncate(limits::CALL_ITEMS);
        let epoch = self.link.lock().host.epoch;
        // Until the disk has heard of a new epoch, it cannot tell which bodies are withheld.
        refs.retain(|_| !self.link.lock().returns.reopening);
        let wanted = refs.clone();
        let found = self
            .db
            .read(move |db| records::get_wanted(db, group, &wanted));
        let found = found.await.inspect_err(|error| tracing::error!("{error}"));
        let (mut bodies, mut link) = (found.unwrap_or_default(), self.link.lock());
        link.supplies -= 1;
        if link.connections != connection {
            return;
        }
        bodies.extend(refs.iter().filter_map(|it| link.cargo.body(group, it)));
        bodies
            .retain(|body| link.host.epoch == epoch && !link.client().is_barred(group, &body.uri));
        link.client().supply(token, bodies);
    }
}

impl Link {
    fn attend(&mut self, duties: Duties) -> Option<Chore> {
        if let Some(group) = duties.doubt {
            self.doubt_all_records(group);
        }
        if let Some(group) = duties.warm {
            self.warm(group);
        }
        let (group, only) = duties.inquire?;
        (self.call_for_inquiry(group, only)).then_some(Chore::CheckStandings(group))
    }

    fn handle(&mut self, event: Event, source: Source) -> Option<Chore> {
        self.returns.carried.hear(&event);
        match event {
            Event::Want(_) if self.supplies == SUPPLIES => {}
            Event::Want(want) => {
                self.supplies += 1;
                return Some(Chore::Supply(want, self.connections));
            }
            Event::Borrow { token, edits } => return Some(Chore::Lend(token, edits)),
            Event::Connected { server } => self.connected(server),
            Event::Relisted => {
                let learned = self.network().learned().iter();
                self.host.learned = learned.map(ToString::to_string).collect();
                self.host.pool = self
                    .network()
                    .pool()
                    .iter()
                    .map(ToString::to_string)
                    .collect();
                self.notes.push(Note::Host(self.host.clone()));
            }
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
            Event::Answers { author, .. } | Event::Refused { author, .. }
                if !self.is_home_of(&author) => {}
            Event::Answers {
                group,
                author,
                answers,
            } => {
                for (id, answer) in answers {
                    self.answered(group, author, id, answer);
                }
            }
            Event::Paid { edits, .. } => self.note(Note::Paid(edits)),
            Event::Attested { group, proof } => self.proved(group, *proof),
            Event::Refused {
                group,
                author,
                edits,
                problem,
            } => self.give_up((group, author), edits, &problem.message),
            Event::Advanced {
                group,
                last,
                entries,
                ..
            } => self.advanced(group, last, entries, source),
            Event::Reset { group, seq, .. } => {
                self.files.forget(group);
                self.client().view(group)?;
                self.review_channels(group, None);
                self.note_names(group, None);
                self.note_closings(group, None);
                self.heed_seal(group);
                self.returns.stir(group, None);
                self.waits.jumped(Instant::now(), group);
                self.followed(group)?.reset(seq);
            }
            Event::Polling => self.review_attention(),
            Event::SetAside { group } => self.set_aside(group)?,
            Event::Summary {
                group,
                entries,
                hints,
            } => {
                self.heed_entries(group, &entries, source);
                self.take_hints(group, *hints);
            }
            Event::Erase { group, posts } => {
                for uri in posts {
                    let (post, signer) = ((group, uri), None);
                    self.heed(Known { post, signer });
                }
                self.followed(group)?.upkeep.change();
            }
            Event::Loaded { group } | Event::Bodies { group, .. } => {
                self.followed(group)?.upkeep.change();
            }
            Event::Fresh { group, .. } => {
                self.heed_seal(group);
                self.client().view(group)?;
                let followed = self.followed(group)?;
                (followed.problem, followed.was_awaited) = (None, false);
                followed.tell(News::Changed);
            }
            Event::Stale { group } => self.followed(group)?.tell(News::Changed),
            Event::Current { group, ticket } => self.followed(group)?.current = ticket,
            Event::Ended { group, problem } => self.ended(group, problem),
            Event::Fault { group, invalid } => {
                tracing::warn!("a server sent something wrong of {group}: {invalid}");
            }
            Event::Reply { token, reply } => drop(self.calls.remove(&token)?.send(reply)),
            // A search index has the words of the texts that the view has just given up, and ends without this.
            Event::Doubt {
                group,
                is_in_doubt: true,
            } => self.followed(group)?.unindexed = None,
            Event::Unchained { .. } | Event::Guarded { .. } | Event::Doubt { .. } => {}
        }
        None
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the client is told of each change to the list of servers"
    )]
    fn connected(&mut self, server: usize) {
        let address = self.network().servers()[server].to_string();
        tracing::info!("connected to {address}");
        self.addresses.reached = Some(address);
        self.connections += 1;
        if self.has_failed_to_connect() {
            (self.groups.values_mut()).for_each(|it| it.was_awaited = false);
        }
        // A move to another server is no outage.
        if self.offline.take().is_some() {
            self.waits.reconnected(Instant::now());
        }
        if self.host.key.is_none() {
            self.host.key = self.client().host();
            self.notes.push(Note::Host(self.host.clone()));
        }
        let vetting = self.network().vetting();
        if vetting != self.host.vetting {
            self.host.vetting = vetting;
            self.notes.push(Note::Host(self.host.clone()));
        }
        let theirs_ms = self.client().greeted_at_ms();
        self.greeting_offset_ms = theirs_ms.map(|ms| ms.saturating_sub(hearth_client::now_ms()));
        let skew_ms = theirs_ms.map_or(0, |ms| (ms as i64).saturating_sub(now_us() as i64 / 1000));
        if skew_ms.abs_diff(self.host.skew_ms) > SKEW_SLACK_MS {
            self.host.skew_ms = skew_ms;
            self.notes.push(Note::Host(self.host.clone()));
        }
    }

    pub(crate) fn answered(&mut self, group: GroupId, author: Did, id: EditId, answer: Answer) {
        self.take_answer(group, author, id, answer);
        self.stop_built_on(group, author, answer);
    }

    fn take_answer(&mut self, group: GroupId, author: Did, id: EditId, answer: Answer) {
        self.keep_order(group, author, id, answer);
        let is_its_own = |why| {
            matches!(
                why,
                Wait::Waiting | Wait::SlowMode | Wait::JoinLimit | Wait::Sealed | Wait::Unvouched
            )
        };
        if !matches!(answer, Answer::Retry(retry) if !is_its_own(retry.why)) {
            self.errands.unanswered.remove(&id);
        }
        if self.retries.get(&id).is_some_and(|it| it.is_doubted()) {
            // This device keeps back its report for as long as the seal doubts the edit.
            match answer {
                Answer::Retry(retry) if retry.is_doubted() => {}
                Answer::Retry(retry) if !is_its_own(retry.why) => return,
                _ => self.returns.hurry((group, author)),
            }
        }
        let verdict = match answer {
            Answer::Saved(seq) => Verdict::Saved(seq),
            Answer::Rejected(rejection) => Verdict::Rejected(rejection),
            Answer::Retry(retry) => {
                let was = self.retries.insert(id, retry).map(|it| it.why);
                if retry.why == Wait::Unvouched && was != Some(retry.why) {
                    let pair = (self.group_around(group), author);
                    self.returns.hurry(pair);
                }
                if retry.why == Wait::GivenUp {
                    self.given_up.insert(group);
                    let is_noted = |it: &Note| matches!(*it, Note::GivenUp(of, by) if (of, by) == (group, author));
                    if !self.notes.last().is_some_and(is_noted) {
                        self.notes.push(Note::GivenUp(group, author));
                    }
                }
                // A host that has never lost anything has no edit that is lost.
                if self.host.epoch > Some(1) {
                    self.waits.hear(Instant::now(), (group, author), id, retry);
                }
                return;
            }
        };
        self.retries.remove(&id);
        self.given_up.remove(&group);
        self.waits.end(Instant::now(), group, id);
        self.returns.decided((group, author), id);
        self.stirred.insert(author);
        if let Verdict::Saved(seq) = verdict {
            self.doubt_records(group, author, seq);
        }
        self.note_verdict_for_disk(id, verdict);
        if let Some((standing, since)) = standing_after(verdict, self.moves.remove(&id).flatten()) {
            self.learn_standing(group, author, standing, since);
        }
    }

    /// Takes in entries that the host has signed, whether or not a view has applied them.
    fn heed_entries(&mut self, group: GroupId, entries: &[Applied], source: Source) {
        let epoch = self.client().view(group).and_then(|view| view.epoch());
        let (epoch, now) = (epoch.unwrap_or_default(), Instant::now());
        self.review_channels_after(group, entries);
        self.note_closings(group, Some(entries));
        if entries.iter().any(|it| it.entry.moves_seal()) {
            self.heed_seal(group);
        }
        self.returns.stir(group, Some(entries));
        // Someone who is shut out keeps the group's name and channels as they last saw them. The view may
        // have gone on by a housemate's pass, and then they lose sight of it first.
        let reshapes = |it: &&Applied| {
            !matches!(it.entry.effect, Effect::Standing { .. })
                && it.entry.touches().contains(&PageKey::Core)
        };
        let reached = self.client().view(group).map_or(0, View::seq);
        let reshaped = match entries.last().is_some_and(|it| it.entry.seq < reached) {
            true => reached,
            false => entries.iter().rfind(reshapes).map_or(0, |it| it.entry.seq),
        };
        for Applied { entry, .. } in entries {
            let (author, seq) = (entry.author, entry.seq);
            // A carrier's copy may be saved though the edit is stopped here, or was rejected before a loss.
            if Some(epoch) == self.host.epoch
                && (self.guarding.stopped.contains(&entry.id)
                    || epoch > 1 && self.is_home_of(&author))
            {
                if source == Source::Host {
                    self.guarding.stopped.remove(&entry.id);
                    self.notes.push(Note::Overruled(author, entry.id, seq));
                } else {
                    self.shown.push(entry.id);
                    self.notes.push(Note::Shown(entry.id));
                }
            }
            self.files.observe(group, entry);
            self.waits.see(now, group, entry);
            self.heed_missing(group, entry, epoch);
            match entry.effect {
                // The entry came on anyone's pass. A ban in advance must not tell a housemate the id.
                Effect::Standing { did, to, .. }
                    if self.seat(group, &did).is_none()
                        && did != author
                        && to != Standing::Active => {}
                Effect::Hide {
                    post, on: false, ..
                } => self.notes.push(Note::Reshown(group, post)),
                Effect::Standing { did, to, .. } if self.is_home_of(&did) => {
                    if to != Standing::Active && seq < reshaped {
                        self.shut_out_at(group, did, Place { epoch, seq });
                    }
                    self.learn_standing(group, did, to, seq);
                    if to != Standing::Active {
                        self.shut_out_at(group, did, Place { epoch, seq });
                    }
                }
                Effect::Retract { post, .. } if self.is_home_of(&author) => {
                    let uri = PostUri {
                        owner: author,
                        post,
                    };
                    self.notes.push(Note::Retracted(group, uri));
                    // The device that made it may have retracted rejected copies, which no entry shows.
                    self.sweeps.due.insert((group, author));
                }
                Effect::Revise(revised) if self.is_home_of(&author) => {
                    self.notes.push(Note::Revised(entry.id, revised.post));
                }
                Effect::RevokeKey { key } if self.is_home_of(&author) => {
                    self.notes.push(Note::Revoked(group, author, key));
                    if self
                        .devices
                        .get(&author)
                        .is_some_and(|it| it.key.public() == key)
                    {
                        if seq < reshaped {
                            self.shut_out(group, author);
                        }
                        self.refuse(group, author);
                        self.shut_out_at(group, author, Place { epoch, seq });
                    }
                }
                Effect::RevokeKey { key } => self.notes.push(Note::PeerRevoked(author, key)),
                _ => {}
            }
        }
    }

    fn advanced(&mut self, group: GroupId, last: Seq, entries: Vec<Applied>, source: Source) {
        self.heed_entries(group, &entries, source);
        if source == Source::Peer {
            self.close_channels_after(group, &entries);
        }
        let core = self.client().view(group).and_then(View::core);
        let is_private = core.is_some_and(|it| !it.is_public());
        if let Some(followed) = self.followed(group) {
            followed.problem = None;
            // After a crash, the view on disk decides who is shown the group and given its members' posts.
            let reshapes = |Applied { entry, .. }: &Applied| {
                matches!(entry.effect, Effect::Channel { .. } | Effect::Role { .. })
                    || is_private && entry.closes().is_some()
                    || entry.moves_seal()
            };
            match entries.iter().any(reshapes) {
                true => followed.upkeep.reshape(),
                false => followed.upkeep.change(),
            }
            followed.tell(News::Entries(entries.into(), last, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_client::Writing;
    use hearth_core::{Action, Device, SecretKey};

    use super::*;
    use crate::store::edits::{Fate, Stored};
    use crate::store::settings::Host;

    #[tokio::test]
    async fn a_saved_leave_puts_its_author_out_unless_it_returned_and_may_be_void() {
        for (is_returning, standing) in [(false, Standing::Left), (true, Standing::Active)] {
            let (host, group) = (Host::default(), GroupId([1; 20]));
            let mut link = Link::new(host.clone(), host.network().unwrap(), Default::default());
            let device = Device::root(SecretKey::from_seed(&[1; 32]));
            let writing = Writing {
                follows_texts: false,
                action: Action::Leave {},
                created_us: now_us(),
                body: None,
                uncached: false,
                chained: false,
                backlog: false,
                nonce: None,
                resends: None,
                after: None,
            };
            let queued = link.client().draft(&device, Some(group), writing).unwrap();
            let run = device.seal(Some(group), [&queued.draft].into_iter());
            let leave = Stored::open(run, Fate::Pending).unwrap();
            link.learn_standing(group, device.author, Standing::Active, 15);
            link.note_move(&leave, is_returning);
            link.answered(group, device.author, leave.id(), Answer::Saved(18));
            let seat = link.seat(group, &device.author).unwrap();
            assert_eq!(seat.standing, Some(standing));
        }
    }
}
