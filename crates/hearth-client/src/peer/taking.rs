//! A side's turn to take from a fellow member's server. It believes only signatures: the author's
//! on an edit, and the host's on a frame or a verdict. A body must match its hash.

use std::collections::BTreeMap;

use hearth_core::wire::PostStatus;
use hearth_core::wire::call::Body;
use hearth_core::{
    Action, ChannelNo, EditId, Entry, Frame, GroupId, Invalid, PageKey, PostAt, PublicKey, Receipt,
    Signed, Verdict, limits,
};

use super::access::{Access, Clearance, first_members};
use super::cargo::LeftOut;
use super::session::Question;
use super::{Failure, Genuine, Line, Session, Site, Stamp};
use crate::{Client, View};

/// Questions of one kind about one group. What is left waits for the next session.
const ROUNDS: usize = 32;
/// The channels whose newest pages are asked for in one session.
pub(super) const CHANNELS: usize = 64;
/// A view that gains this many entries from one answer may be far enough behind to jump.
const FAR_ENTRIES: u64 = 4096;

impl<L: Line> Session<L> {
    pub(super) async fn take(&mut self, access: &mut Access<'_, impl Site>) -> Result<(), Failure> {
        let (site, taken_before, mut left) = (access.site, self.tally.taken, 0);
        self.take_epoch(access).await?;
        for group in access.shared.clone() {
            if access.cut_off && access.entrusts(access.last_known(group)) {
                self.take_survivors(site, group).await?;
            }
            // An edit that a frame settles still needs its receipt, for the attestation in that.
            let own = access.queued(group).await?;
            // Frames come first: they may show that the peer has joined, or is banned.
            let fresh = site.with(|client, _| client.status(group).is_some_and(|it| it.fresh));
            let behind = access.cut_off || !fresh;
            let logged = match behind {
                true => self.take_frames(site, group, &own).await?,
                false => Vec::new(),
            };
            let clearance = access.clearance(group).await;
            if clearance != Clearance::Outsider {
                left += self
                    .take_edits(access, group, clearance, own, logged)
                    .await?;
                if access.cut_off && access.entrusts(clearance) {
                    self.take_confirmations(site, group).await?;
                }
            } else {
                self.take_verdicts(site, group, &logged, &own).await?;
            }
            if behind {
                self.take_bodies(site, group).await?;
            }
        }
        // A carrier tells even a member who has since been banned what became of their edits.
        for group in access.named.clone() {
            if !access.shared.contains(&group) && access.entrusts(access.last_known(group)) {
                let own = access.queued(group).await?;
                self.take_verdicts(site, group, &own, &own).await?;
            }
        }
        site.save().await?;
        let taken = self.tally.taken - taken_before;
        self.send(&Question::Done { taken, left }).await
    }

    /// Returns those of the member's `own` edits that were in the peer's frames.
    async fn take_frames(
        &mut self,
        site: &impl Site,
        group: GroupId,
        own: &[Stamp],
    ) -> Result<Vec<Stamp>, Failure> {
        let mut unseen: foldhash::HashMap<_, _> = own.iter().map(|it| (it.id, *it)).collect();
        let mut logged = Vec::new();
        let seq = |client: &Client| client.view(group).map_or(0, View::seq);
        let mut asked_for_view = false;
        for _ in 0..ROUNDS {
            let after = site.with(|client, _| seq(client));
            let frames: Vec<Frame> = self.ask(Question::Frames { group, after }).await?;
            let mut entries = 0;
            for frame in frames {
                if !unseen.is_empty() {
                    logged.extend(edits_in(&frame).filter_map(|id| unseen.remove(&id)));
                }
                let gained = site.with(|client, _| {
                    let before = seq(client);
                    client
                        .offer_frame(group, frame)
                        .map(|()| seq(client) - before)
                })?;
                if gained == 0 {
                    break;
                }
                entries += gained;
            }
            let lacking = site.with(|client, _| client.view(group).and_then(lacking_pages));
            let wants_view = !asked_for_view && (entries >= FAR_ENTRIES || lacking.is_some());
            let channels = lacking.unwrap_or_default();
            if wants_view && let Some(view) = self.ask(Question::View { group, channels }).await? {
                entries = site.with(|client, _| {
                    client
                        .offer_view(group, &view)
                        .map(|()| seq(client).saturating_sub(after))
                })?;
            }
            asked_for_view |= wants_view;
            self.tally.entries += entries;
            if entries == 0 && !wants_view {
                break;
            }
        }
        Ok(logged)
    }

    /// Takes the edits that the peer has, and the verdicts on those that it lacks or has shown to be
    /// `logged`. Returns how many edits there was no room for.
    #[expect(
        clippy::indexing_slicing,
        reason = "the ids are the last of those wanted, and there is one"
    )]
    async fn take_edits(
        &mut self,
        access: &mut Access<'_, impl Site>,
        group: GroupId,
        clearance: Clearance,
        own: Vec<Stamp>,
        logged: Vec<Stamp>,
    ) -> Result<u64, Failure> {
        let (site, from) = (access.site, access.peer.did);
        if !access.entrusts(clearance) {
            self.tally.withheld += own.len() as u64;
        }
        // Ranges give away ids, so the set is the one that this peer could take anyway.
        let index = access.offer(group, clearance, &own);
        let mut found = self.compare(Some(group), &index, ROUNDS).await?;
        if clearance == Clearance::Listed && access.entrusts(clearance) {
            found.ours.extend(site.with(|_, cargo| cargo.stamps(group)));
        }
        // The host's frames can be ahead of the carrier who passes them on, and who then still lists
        // the edit as open. It is no longer queued here, so no later session would ask.
        let asked: foldhash::HashSet<_> = found.ours.iter().map(|it| it.id).collect();
        found
            .ours
            .extend(logged.into_iter().filter(|it| !asked.contains(&it.id)));
        self.take_verdicts(site, group, &found.ours, &own).await?;

        site.with(|_, cargo| {
            found.theirs.retain(|stamp| {
                let log = cargo.log_of(group, stamp.id).map_or(group, |it| it.0);
                cargo.lacks(log, *stamp)
            });
        });
        if found.theirs.is_empty() {
            return Ok(0);
        }
        let wanted = site.foreign(found.theirs).await?;
        let ids: Vec<_> = wanted.iter().map(|stamp| stamp.id).collect();
        let (mut ids, mut left, mut left_out) = (&ids[..], 0, LeftOut::default());
        for _ in 0..ROUNDS {
            if ids.is_empty() {
                break;
            }
            let urgent = wanted[wanted.len() - ids.len()].has(Stamp::WITHDRAWS);
            if !site.with(|_, cargo| cargo.has_room(&from, urgent)) {
                break;
            }
            let public = access.is_public(group);
            let question = |ids| Question::Items {
                group: Some(group),
                ids,
                bare: false,
                public,
                marks: true,
                epoch: site.with(|client, _| client.known_epoch()),
                vouch: None,
            };
            let (mut edits, epoch) = self.fetch(&mut ids, question).await?;
            edits.retain(|edit| access.takes(group, edit));
            let retracts = |it: &&Genuine| matches!(it.action, Action::Retract { .. });
            site.heed(&Vec::from_iter(edits.iter().filter(retracts)))
                .await?;
            let (taken, refused) = site.with(|client, cargo| {
                // A giver who has yet to hear of a loss cannot tell which bodies to withhold.
                let is_behind = Some(epoch.unwrap_or(1)) < client.known_epoch();
                let mut by_log = BTreeMap::<_, Vec<_>>::new();
                for mut edit in edits {
                    let log = edit.group;
                    edit.item.private |= !public || log != group;
                    if is_behind || edit.uri().is_some_and(|it| client.is_barred(log, &it)) {
                        edit.item.body = None;
                    }
                    by_log.entry(log).or_default().push(edit);
                }
                let take = |(log, edits)| cargo.take(client, log, from, edits, &mut left_out);
                let counts = by_log.into_iter().map(take);
                counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
            });
            self.tally.taken += taken;
            left += refused;
            if taken == 0 && refused > 0 {
                break;
            }
        }
        Ok(left + ids.len() as u64)
    }

    /// Asks for the verdicts on `asked`, some of which are among the member's `own` edits.
    async fn take_verdicts(
        &mut self,
        site: &impl Site,
        group: GroupId,
        asked: &[Stamp],
        own: &[Stamp],
    ) -> Result<(), Failure> {
        let own: foldhash::HashSet<EditId> = own.iter().map(|stamp| stamp.id).collect();
        let ids = Vec::from_iter(asked.iter().map(|stamp| stamp.id));
        let proven = self.receipts(site, group, &ids).await?;
        self.tally.verdicts += proven.len() as u64;
        let receipts = proven.iter().map(|(receipt, _)| receipt);
        site.settle(&Vec::from_iter(receipts.filter(|it| own.contains(&it.id))));
        site.with(|_, cargo| {
            proven
                .into_iter()
                .for_each(|(receipt, signed)| cargo.prove(&receipt, signed))
        });
        Ok(())
    }

    /// Asks again about the member's texts whose receipts did not say `kept`. The host may only have been slow.
    async fn take_confirmations(
        &mut self,
        site: &impl Site,
        group: GroupId,
    ) -> Result<(), Failure> {
        let mut ids = site.unconfirmed(group).await?;
        ids.truncate(limits::CALL_ITEMS);
        let proven = self.receipts(site, group, &ids).await?;
        let receipts = proven.iter().map(|(receipt, _)| receipt);
        let kept = Vec::from_iter(receipts.filter(|it| it.kept && ids.contains(&it.id)));
        self.tally.verdicts += kept.len() as u64;
        site.settle(&kept);
        Ok(())
    }

    /// The receipts that the peer can get for these edits, if they are of the view's epoch.
    pub(super) async fn receipts(
        &mut self,
        site: &impl Site,
        group: GroupId,
        ids: &[EditId],
    ) -> Result<Vec<(Receipt, Signed<Receipt>)>, Failure> {
        let signer = site.with(|client, _| client.view(group).and_then(|it| it.host.zip(it.epoch)));
        let Some((host, epoch)) = signer else {
            return Ok(Vec::new());
        };
        let (serial, mut proven) = (site.with(|client, _| client.serial()), Vec::new());
        for some in ids.chunks(limits::CALL_ITEMS).take(ROUNDS) {
            let ids = some.into();
            let receipts: Vec<Signed<Receipt>> =
                self.ask(Question::Verdicts { group, ids }).await?;
            Invalid::within("the number of receipts", receipts.len(), some.len())?;
            for signed in receipts {
                let receipt = signed.verify(host)?;
                if group.contains_log(&receipt.group)
                    && receipt.epoch == epoch
                    && signed.serial() >= serial
                    && is_whole(&receipt, host)
                {
                    proven.push((receipt, signed));
                }
            }
        }
        Ok(proven)
    }

    async fn take_bodies(&mut self, site: &impl Site, group: GroupId) -> Result<(), Failure> {
        let missing = site.with(|client, _| all_unavailable(client, group));
        for posts in missing
            .chunks(limits::CALL_ITEMS)
            .take(ROUNDS)
            .map(Vec::from)
        {
            let epoch = site.with(|client, _| client.view(group)?.epoch());
            let bodies: Vec<Body> = self
                .ask(Question::Bodies {
                    group,
                    posts,
                    epoch,
                })
                .await?;
            Invalid::within("the number of bodies", bodies.len(), limits::CALL_ITEMS)?;
            self.tally.bodies += site.with(|client, _| {
                let taken = bodies
                    .into_iter()
                    .map(|it| client.offer_body(group, it.uri, it.bytes));
                taken.map(u64::from).sum::<u64>()
            });
        }
        Ok(())
    }
}

/// The edits that a frame claims to hold, unchecked.
fn edits_in(frame: &Frame) -> impl Iterator<Item = EditId> {
    (frame.sections.iter())
        .flat_map(|section| section.encoded_entries().unwrap_or_default())
        .filter_map(|bytes| Entry::decode(bytes).ok())
        .map(|entry| entry.id)
}

/// Some of the channels whose newest post a view cannot show, open ones first. There is no list if it
/// can show them all, and the first members too.
fn lacking_pages(view: &View) -> Option<Vec<ChannelNo>> {
    let core = view.core()?;
    let lacks = |keys: Vec<PageKey>| keys.into_iter().any(|key| view.page(key).is_err());
    let all = (0..).take(core.channels.len());
    let mut channels = Vec::from_iter(all.filter(|&it| lacks(view.pages_for(it, None, 1))));
    channels.sort_by_key(|&it| {
        core.channels
            .get(usize::from(it))
            .map(|it| it.closed.is_some())
    });
    channels.truncate(CHANNELS);
    (!channels.is_empty() || lacks(first_members(core))).then_some(channels)
}

/// The posts that the view holds without their bodies: the newest of each channel first.
fn all_unavailable(client: &mut Client, group: GroupId) -> Vec<PostAt> {
    let core = client.view(group).and_then(View::core);
    let channels = (0..).take(core.map_or(0, |it| it.channels.len()));
    let ranked = channels.flat_map(|it| unavailable(client, group, it).into_iter().enumerate());
    let mut ranked = Vec::from_iter(ranked);
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, post)| post).collect()
}

/// The newest posts of a channel that the view holds without their bodies, newest first.
fn unavailable(client: &mut Client, group: GroupId, channel: ChannelNo) -> Vec<PostAt> {
    let held = client
        .view(group)
        .map_or(0, |view| view.posts(channel, None, u32::MAX).len());
    let window = (held > 0).then(|| client.posts(group, channel, None, held as u32));
    let posts = window.flatten().into_iter().flat_map(|it| it.posts).rev();
    let missing = posts
        .filter(|it| it.status == PostStatus::Unavailable && !client.is_barred(group, &it.uri));
    missing
        .map(|post| PostAt {
            channel,
            index: post.index,
        })
        .collect()
}

/// A rejection counts only with its attestation. That is kept and names its key, so the rejection can
/// be taken back if the key proves to have been stolen. Without it, it would pass for one that a restore lost.
fn is_whole(receipt: &Receipt, host: PublicKey) -> bool {
    let is_attested = || {
        let said = receipt.attestation.as_ref()?.verify(host).ok()?;
        let edits = said.edits.iter().map(|it| (it.id, it.verdict));
        Some(said.epoch == receipt.epoch && edits.eq([(receipt.id, receipt.verdict)]))
    };
    matches!(receipt.verdict, Verdict::Saved(_)) || is_attested() == Some(true)
}
