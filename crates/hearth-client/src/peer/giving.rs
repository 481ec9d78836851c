//! Answering a fellow member's server in its turn. A question that it has no right to ask gets the
//! same answer as one about a group that this server has never heard of: nothing.

use std::collections::BTreeMap;

use foldhash::HashSet;
use hearth_core::wire::PostStatus;
use hearth_core::wire::call::{self, Body, BodyRef, GetBodies, GetLog, GetVerdicts, GetView};
use hearth_core::{
    Blob, ChannelNo, EditId, Frame, GroupId, Invalid, PageKey, PostAt, Receipt, Record, Run, Seq,
    Signed, Within,
};

use super::access::{Access, Clearance, first_members};
use super::session::Question;
use super::taking::CHANNELS;
use super::{BATCH_BYTES, Batch, Failure, Index, Item, Line, Session, Site, Stamp};
use crate::View;

/// The questions that a peer may ask in one turn, for each group that this side named.
const QUESTIONS: usize = 256;
/// The bytes that it may be sent in one turn. It is then told that there is no more.
const TURN_BYTES: u64 = 64 << 20;

/// The edits that a peer may take. It lasts for many questions, during which an edit may gain its text.
struct Offer {
    group: GroupId,
    clearance: Clearance,
    index: Index,
    /// Whether the member has banned or removed the peer, and the view does not show that.
    is_shut_out: bool,
}

/// What a taker [says of itself](Question::Items).
struct Taker {
    public: bool,
    marks: bool,
}

impl<L: Line> Session<L> {
    #[expect(clippy::unreachable, reason = "it ends the turn")]
    pub(super) async fn give(&mut self, access: &mut Access<'_, impl Site>) -> Result<(), Failure> {
        let (mut asked, last_byte) = (0, self.tally.bytes + TURN_BYTES);
        let mut offered = None;
        while let Some(question) = self.question().await? {
            asked += 1;
            let most = QUESTIONS * (access.named.len() + 1);
            Invalid::within("the number of its questions", asked, most)?;
            let (Question::Ranges {
                group: Some(group), ..
            }
            | Question::Items {
                group: Some(group), ..
            }
            | Question::Verdicts { group, .. }
            | Question::Frames { group, .. }
            | Question::View { group, .. }
            | Question::Bodies { group, .. }) = question
            else {
                return Err(Invalid::Shape("its question names no group").into());
            };
            let clearance = match self.tally.bytes < last_byte {
                true => access.clearance(group).await,
                false => Clearance::Outsider,
            };
            match question {
                Question::Ranges { ranges, .. } => {
                    let offer = access.offered(&mut offered, group, clearance).await?;
                    self.send(&Blob::from(offer.index.answer(&ranges)?)).await?;
                }
                Question::Items {
                    ids,
                    public,
                    marks,
                    epoch,
                    vouch,
                    ..
                } => {
                    if let Some(run) = vouch {
                        access.carry_vouch(group, run)?;
                    }
                    // After a loss its view may never catch up with this one, so the edits go, bare.
                    let is_ahead = epoch
                        > access
                            .site
                            .with(|client, _| client.known_epoch().or(Some(1)));
                    let offer = access.offered(&mut offered, group, clearance).await?;
                    let mut batch = access.items(offer, &ids).await?;
                    if is_ahead {
                        // A listener's own turn is still to come, and may bring it to that epoch.
                        let may_catch_up = !self.dialled && access.chosen;
                        batch.items.retain(|it| it.body.is_none() || !may_catch_up);
                        batch.items.iter_mut().for_each(|item| item.body = None);
                    }
                    access
                        .keep_private(group, &mut batch, Taker { public, marks })
                        .await?;
                    self.send(&batch).await?;
                }
                Question::Verdicts { ids, .. } => {
                    self.send(&access.receipts(group, clearance, ids).await)
                        .await?
                }
                Question::Frames { after, .. } => {
                    self.send(&access.frames(group, clearance, after).await)
                        .await?
                }
                Question::Bodies { posts, epoch, .. } => {
                    self.send(&access.bodies(group, clearance, &posts, epoch).await?)
                        .await?
                }
                Question::View { channels, .. } => {
                    self.send(&access.view(group, clearance, channels).await)
                        .await?
                }
                Question::Done { .. } => unreachable!("it ends the turn"),
            }
        }
        Ok(())
    }
}

impl<S: Site> Access<'_, S> {
    /// The edits that the peer may take, of the member's `own` and the cargo.
    pub(super) fn offer(&self, group: GroupId, clearance: Clearance, own: &[Stamp]) -> Index {
        let mut index = Index::default();
        if let Clearance::Reader(_) = clearance {
            index.update(self.site.with(|_, cargo| cargo.stamps(group)));
        }
        if self.entrusts(clearance) {
            let author = self.site.device().author;
            self.site.with(|client, _| {
                let logs = [group, Within::reports(group).log()];
                let may_go = |it: &Stamp| {
                    it.has(Stamp::WITHDRAWS)
                        || logs
                            .iter()
                            .any(|log| client.may_entrust(*log, author, it.id))
                };
                index.update(own.iter().copied().filter(may_go));
            });
        }
        index
    }

    /// [`Access::offer`], made anew only if the `last` was for another group or kind of clearance.
    #[expect(clippy::expect_used, reason = "it was just made")]
    async fn offered<'i>(
        &self,
        last: &'i mut Option<Offer>,
        group: GroupId,
        clearance: Clearance,
    ) -> Result<&'i Offer, Failure> {
        let kind = std::mem::discriminant;
        last.take_if(|it| (it.group, kind(&it.clearance)) != (group, kind(&clearance)));
        if last.is_none() {
            let mut own = match self.entrusts(clearance) {
                true => self.queued(group).await?,
                false => Vec::new(),
            };
            let is_shut_out = !own.is_empty() && self.site.shuts_out(group, self.peer.did).await?;
            own.retain(|it| !(is_shut_out && it.has(Stamp::BODY)));
            *last = Some(Offer {
                group,
                clearance,
                index: self.offer(group, clearance, &own),
                is_shut_out,
            });
        }
        Ok(last.as_ref().expect("just made"))
    }

    /// For each item, whether it has a text that is private by the view or by a change of the member's.
    ///
    /// A change to private is first pending, then decided, and then in the view. It is looked for in that
    /// order, and after the texts were read, so it cannot slip between two looks.
    async fn private_texts(&self, group: GroupId, items: &[Item]) -> Result<Vec<bool>, Failure> {
        let changes = match items.iter().any(|it| it.body.is_some()) {
            true => self.site.changes_to_private(group).await?,
            false => Vec::new(),
        };
        let (is_public, author) = (self.is_public(group), self.site.device().author);
        Ok(self.site.with(|client, _| {
            // A pending change may wait for the texts that come before it.
            let mut comes_first = |item: &Item, change: EditId| {
                let text = Run::open(&item.run).ok().and_then(|mut it| it.edits.pop());
                text.is_some_and(|(id, _)| client.comes_before(group, author, id, change))
            };
            let is_private = |item: &Item| {
                item.body.is_some()
                    && !(is_public && changes.iter().all(|it| comes_first(item, *it)))
            };
            items.iter().map(is_private).collect()
        }))
    }

    /// Takes out of a batch what is private and may not go to this peer, whatever either's view says now.
    async fn keep_private(
        &self,
        group: GroupId,
        batch: &mut Batch,
        taker: Taker,
    ) -> Result<(), Failure> {
        let mut texts = self.private_texts(group, &batch.items).await?.into_iter();
        let (is_confirmed, author) = (self.is_confirmed(group), self.site.device().author);
        let is_own = |it: &Item| Run::open(&it.run).is_ok_and(|it| it.run.author == author);
        batch.items.retain_mut(|item| {
            let is_private_now = texts.next().unwrap_or(true);
            item.private |= is_private_now;
            let may_pass_it_on =
                taker.public && item.body.is_some() && (is_private_now || !taker.marks);
            !item.private || !may_pass_it_on && (is_confirmed || self.chosen && is_own(item))
        });
        Ok(())
    }

    /// Those of the first of `ids` that are on offer.
    async fn items(&self, offer: &Offer, ids: &[EditId]) -> Result<Batch, Failure> {
        let (mut carried, mut own, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut answered = ids.len();
        let group = offer.group;
        self.site.with(|client, cargo| {
            let is_suspended = client.directives().suspend(group);
            for (place, &id) in ids
                .iter()
                .enumerate()
                .filter(|(_, id)| offer.index.get(**id).is_some())
            {
                if bytes >= BATCH_BYTES {
                    answered = place;
                    break;
                }
                match cargo.item(group, id) {
                    Some(item) if is_suspended && item.body.is_some() => {}
                    Some(item) => {
                        bytes += item.bytes();
                        carried.push((place, item));
                    }
                    None => own.push((place, id)),
                }
            }
        });
        let batch = self
            .site
            .items(own.iter().map(|(_, id)| *id).collect(), false)
            .await?;
        answered = own
            .get(batch.answered)
            .map_or(answered, |(place, _)| *place);
        carried.retain(|(place, _)| *place < answered);
        let plain = |Item {
                         run,
                         body,
                         uncached,
                         withheld,
                         private,
                         ..
                     }| Item {
            run,
            body: body.filter(|_| !uncached && !withheld),
            private,
            ..Item::default()
        };
        let own = batch.items.into_iter().map(plain);
        let items = own
            .filter(|it| it.body.is_none() || !offer.is_shut_out)
            .chain(carried.into_iter().map(|(_, item)| item))
            .collect();
        Ok(Batch {
            answered,
            items,
            epoch: batch.epoch,
        })
    }

    /// The receipts that may be given. Those of the peer's own edits include the ones for the group's private logs.
    async fn receipts(
        &self,
        group: GroupId,
        clearance: Clearance,
        ids: Vec<EditId>,
    ) -> Vec<Signed<Receipt>> {
        let mut by_log = BTreeMap::<_, Vec<_>>::new();
        self.site.with(|_, cargo| {
            for id in ids {
                let own = cargo.log_of(group, id).filter(|it| it.1 == self.peer.did);
                by_log
                    .entry(own.map_or(group, |it| it.0))
                    .or_default()
                    .push(id);
            }
        });
        let mut receipts = Vec::new();
        for (log, ids) in by_log {
            let is_open = log == group || self.site.reads(log);
            let clearance = if is_open {
                clearance
            } else {
                Clearance::Outsider
            };
            receipts.extend(self.receipts_in(log, clearance, ids).await);
        }
        receipts
    }

    async fn receipts_in(
        &self,
        group: GroupId,
        clearance: Clearance,
        mut ids: Vec<EditId>,
    ) -> Vec<Signed<Receipt>> {
        let reads = matches!(clearance, Clearance::Reader(_));
        let (mut receipts, mut unkept) = (Vec::new(), Vec::new());
        self.site.with(|client, cargo| {
            ids.retain(|&id| {
                let held = cargo.receipt(group, id);
                // One under a replaced key is asked for anew, if it can be.
                let renews = reads && !self.cut_off;
                let held = held.filter(|(_, it)| !renews || it.serial() >= client.serial());
                let held = held.filter(|(author, _)| reads || *author == self.peer.did);
                match held {
                    // So is one that says nothing of its text, but that is still better than none.
                    Some((_, it)) if renews && cargo.is_unkept(group, id) => unkept.push((id, it)),
                    Some((_, it)) => {
                        receipts.push(it);
                        return false;
                    }
                    None => {}
                }
                true
            });
        });
        if reads && !self.cut_off && !ids.is_empty() {
            let (runs, signed) = (Vec::new(), true);
            let found = self
                .site
                .call(GetVerdicts {
                    group,
                    ids,
                    runs,
                    signed,
                })
                .await;
            let found = Vec::from_iter(found.into_iter().flat_map(|found| found.receipts));
            let renewed = found.iter().filter_map(|it| Some(it.unverified().ok()?.id));
            let renewed = HashSet::from_iter(renewed);
            unkept.retain(|it| !renewed.contains(&it.0));
            receipts.extend(found.into_iter().chain(unkept.into_iter().map(|it| it.1)));
        }
        receipts
    }

    /// Frames that go on from `after`: the host's, or if it is away, those that the view holds.
    async fn frames(&self, group: GroupId, clearance: Clearance, after: Seq) -> Vec<Frame> {
        let Clearance::Reader(last) = clearance else {
            return Vec::new();
        };
        if after < last && !self.cut_off {
            let (limit, evidence) = ((last - after).try_into().ok(), false);
            if let Ok(log) = self
                .site
                .call(GetLog {
                    group,
                    after,
                    limit,
                    evidence,
                })
                .await
            {
                return log.frame.into_iter().collect();
            }
        }
        let due = |frame: &&Frame| {
            frame
                .header
                .unverified()
                .is_ok_and(|it| after < it.last && it.last <= last)
        };
        self.site.with(|client, _| {
            let held = client
                .view(group)
                .into_iter()
                .flat_map(|view| &view.recent.frames);
            let mut frames = held.filter(due).peekable();
            let first = frames
                .peek()
                .and_then(|frame| frame.header.unverified().ok());
            match first.is_some_and(|header| header.first - 1 <= after) {
                true => frames.cloned().collect(),
                false => Vec::new(),
            }
        })
    }

    /// The host's own answer, with no bodies. It may be newer than the host's word on the peer, so
    /// that is asked for again.
    async fn view(
        &mut self,
        group: GroupId,
        clearance: Clearance,
        mut newest: Vec<ChannelNo>,
    ) -> Option<call::View> {
        let core = self
            .site
            .with(|client, _| client.view(group)?.core().cloned());
        let core = core.filter(|_| matches!(clearance, Clearance::Reader(_)) && !self.cut_off)?;
        let keys = [PageKey::Core]
            .into_iter()
            .chain(first_members(&core))
            .collect();
        if newest.is_empty() {
            newest = (0..).take(core.channels.len()).collect();
        }
        newest.truncate(CHANNELS);
        let view = self
            .site
            .call(GetView {
                group,
                keys,
                newest,
                bodies: 0,
                nonce: None,
            })
            .await
            .ok()?;
        self.ask_host(&[group]).await;
        matches!(self.last_known(group), Clearance::Reader(last) if view.seq <= last)
            .then_some(view)
    }

    /// The bodies of those posts that this view would show, where their owners allow it. None goes to
    /// a view of another `epoch`: this one may have missed a retraction that the host has since lost.
    async fn bodies(
        &self,
        group: GroupId,
        clearance: Clearance,
        posts: &[PostAt],
        epoch: Option<u32>,
    ) -> Result<Vec<Body>, Failure> {
        let Clearance::Reader(last) = clearance else {
            return Ok(Vec::new());
        };
        let (mut refs, mut held) = (Vec::new(), Vec::new());
        self.site.with(|client, cargo| {
            let is_alike = |view: &&View| epoch.is_none() || view.epoch() == epoch;
            let Some(view) = client.view(group).filter(is_alike) else {
                return;
            };
            for post in posts.iter().filter_map(|&at| view.post(at).ok()?) {
                if post.seq <= last
                    && !view.barred.contains(&post.uri)
                    && matches!(post.status, PostStatus::Available | PostStatus::Unavailable)
                {
                    let (uri, cid, uncached) = (
                        post.uri,
                        post.cid,
                        !view.bodies.is_cacheable(&post.uri.post),
                    );
                    refs.push(BodyRef { uri, cid });
                    let shown = post.body.map(|bytes| Body {
                        uri,
                        bytes,
                        uncached,
                    });
                    held.extend(cargo.body(group, &BodyRef { uri, cid }).or(shown));
                }
            }
        });
        // The owner's own record comes first, since it knows best whether others may keep it.
        let mut bodies = self.site.records(group, refs.clone()).await?;
        let mut found: HashSet<_> = bodies.iter().map(|body| body.uri).collect();
        bodies.extend(held.into_iter().filter(|body| found.insert(body.uri)));
        refs.retain(|wanted| !found.contains(&wanted.uri));
        if !refs.is_empty() && !self.cut_off {
            let fetched = self
                .site
                .call(GetBodies {
                    group,
                    refs,
                    hidden: false,
                })
                .await;
            bodies.extend(fetched.into_iter().flat_map(|reply| reply.bodies));
        }
        let mut bytes = 0;
        bodies.retain(|body| {
            bytes += body.bytes.len();
            !body.uncached && !Record::forbids_caching(&body.bytes) && bytes <= BATCH_BYTES
        });
        Ok(bodies)
    }
}
