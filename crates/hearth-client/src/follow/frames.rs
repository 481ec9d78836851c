//! Frames, checkpoints and heads, as they arrive.
//!
//! A frame is checked whole before any of it is applied. It may begin before the view's number, and
//! that part is skipped; it may never begin after it.

use std::rc::Rc;

use bytes::BytesMut;
use hearth_core::log::frame::{Incoming, follows};
use hearth_core::wire::call::BodyRef;
use hearth_core::wire::{GroupHead, Head};
use hearth_core::{
    Checkpoint, Effect, Entry, Frame, FrameHeader, GroupId, Invalid, PostUri, PublicKey, Signed,
};

use super::Follower;
use super::skim::{Gist, Outline};
use crate::session::Session;
use crate::{Applied, Event, Reload};

impl Follower {
    /// Has the edits that wait for a seal tried again, if the view has none that holds them.
    pub(super) fn heed_seal(&self, session: &mut Session) {
        let seal = self.view.core().and_then(|it| it.seal.as_ref());
        if self.view.epoch() > Some(1) && seal.is_none_or(|it| it.ended.is_some()) {
            session.outbox.unseal(self.view.group);
        }
    }

    /// Takes in a frame that was `bytes` long. `frame` is absent for a light follower.
    pub(crate) fn frame(
        &mut self,
        session: &mut Session,
        header: FrameHeader,
        frame: Option<Frame>,
        bytes: usize,
    ) {
        if !self.subscribed {
            return;
        }
        let frame = frame.filter(|_| !self.options.light);
        if let Err(invalid) = self.advance(session, header, frame, None, bytes) {
            self.fault(session, invalid);
        }
    }

    /// Takes in a frame for a light follower, and asks for the bodies that a view would ask for.
    pub(crate) fn skim(
        &mut self,
        session: &mut Session,
        header: FrameHeader,
        frame: &Outline,
        bytes: usize,
    ) {
        let is_read = self.options.bodies || self.view.channels.is_some();
        let gists = is_read.then(|| frame.gists(&header));
        let entries = (gists.as_ref()).map(|all| all.iter().map(|it| it.entries as u64).sum());
        let (entries, gists) = (entries.unwrap_or(u64::MAX), gists.unwrap_or_default());
        self.take_lightly(session, header, entries, &gists, bytes);
    }

    /// Goes on by a frame that has at most this many entries, and these gists.
    pub(super) fn take_lightly(
        &mut self,
        session: &mut Session,
        header: FrameHeader,
        entries: u64,
        gists: &[Rc<Gist>],
        bytes: usize,
    ) {
        let before = self.view.seq;
        self.frame(session, header, None, bytes);
        let taken = self.view.seq.saturating_sub(before);
        if taken == 0 {
            return;
        }
        // Of a frame that overlaps the last, no more than the new numbers can be new entries.
        self.entries_taken += entries.min(taken);
        let live_after = self.live_after.filter(|_| self.options.bodies);
        let live_after = live_after.map_or(u64::MAX, |head| head.max(before));
        let lacking = gists.iter().flat_map(|gist| &gist.lacking);
        let lacking = lacking.filter(|(seq, _)| *seq > live_after);
        let mut changes: Vec<_> = lacking.map(|&(seq, body)| (seq, Ok(body))).collect();
        if changes.is_empty() && self.missing.is_empty() {
            return;
        }
        let outdated = gists.iter().flat_map(|gist| &gist.outdated);
        let outdated = outdated.filter(|(seq, _)| *seq > before);
        changes.extend(outdated.map(|&(seq, post)| (seq, Err(post))));
        changes.sort_unstable_by_key(|(seq, change)| (*seq, change.is_ok()));
        for (_, change) in changes {
            match change {
                Ok((body, size)) => self.missing.notice(session.now_ms, body, size),
                Err(post) => self.missing.forget(&post),
            }
        }
    }

    /// A frame that came compact has its entries `rebuilt` beside it, and the host whose signature on it has been
    /// checked already, if any.
    pub(super) fn advance(
        &mut self,
        session: &mut Session,
        header: FrameHeader,
        mut frame: Option<Frame>,
        rebuilt: Option<(Vec<Incoming>, Option<PublicKey>)>,
        bytes: usize,
    ) -> Result<(), Invalid> {
        let (group, first, last) = (self.view.group, self.view.seq + 1, header.last);
        let (host, (mut rebuilt, signer)) = (self.host(session), rebuilt.unzip());
        if let Some(frame) = &frame {
            if signer.flatten() != Some(host) {
                frame.header.check(host)?;
            }
            session.signed_by(host, frame.header.serial())?;
        }
        if !self.in_epoch(session, header.epoch)? || last < first {
            return Ok(());
        }
        let channels = self.view.channels.as_deref();
        let mut fits = header.first <= first;
        if let (Some(frame), Some(_)) = (&mut frame, self.fence) {
            frame.sections.retain(|it| follows(channels, it.channel));
            if let Some(rebuilt) = &mut rebuilt {
                rebuilt.retain(|it| follows(channels, it.entry.section()));
            }
            let due = header.sections.iter();
            fits &= frame.sections.len() == due.filter(|it| follows(channels, it.channel)).count();
        }
        match (fits, self.fence) {
            (true, _) => {}
            (false, Some(_)) => return Ok(()),
            (false, None) => return Err(Invalid::Shape("a frame leaves a gap in the log")),
        }
        let mut entries = Vec::new();
        if let Some(frame) = &frame {
            let mut incoming = match rebuilt {
                Some(all) => frame.check_rebuilt(&header, &all, channels).map(|()| all)?,
                None => frame.entries(&header, channels)?,
            };
            incoming.retain(|incoming| incoming.entry.seq >= first);
            if first == 1
                && !incoming
                    .first()
                    .is_some_and(|it| founds(&it.entry, group, host))
            {
                return Err(Invalid::Mismatch("the group's founding entry"));
            }
            entries.reserve_exact(incoming.len());
            let bodies = incoming.iter().filter_map(|it| it.body);
            let room = &mut BytesMut::with_capacity(bodies.map(<[u8]>::len).sum());
            entries.extend(incoming.into_iter().map(|it| self.view.apply(it, room)));
            self.view.pages.trim(self.options.max_pages, session.now_ms);
            self.view.bodies.trim(self.options.max_body_bytes);
        }
        (self.view.seq, self.view.epoch) = (last, Some(header.epoch));
        if let Some(frame) = frame.as_ref().filter(|_| self.options.max_frame_bytes > 0) {
            (self.view.recent).push(frame, self.options.max_frame_bytes);
        }
        self.view.seen = frame.map(|frame| frame.header.into());
        if self.live_after.is_some_and(|head| first > head) {
            self.attention.note_frame(bytes as u64);
        }
        // A burst of frames that have waited for a poll is no stream whose end would be a bad sign.
        match self.is_unwatched(session) {
            true => session.link.progressed(session.now_ms),
            false => session.link.framed(session.now_ms),
        }
        self.entries_taken += entries.len() as u64;
        let posts = self.track_bodies(session, &mut entries);
        session.events.push_back(Event::Advanced {
            group,
            first,
            last,
            bytes,
            entries,
        });
        if !posts.is_empty() {
            session.events.push_back(Event::Erase { group, posts });
        }
        Ok(())
    }

    /// Notes which bodies are now missing, and which no longer are. Returns the retracted posts.
    pub(super) fn track_bodies(
        &mut self,
        session: &mut Session,
        entries: &mut [Applied],
    ) -> Vec<PostUri> {
        let mut retracted = Vec::new();
        for Applied { entry, body } in &*entries {
            let owner = entry.author;
            match (&entry.effect, entry.content()) {
                (_, Some((post, content))) => {
                    self.missing.forget(&post);
                    let live = self.live_after.is_some_and(|head| entry.seq > head);
                    let is_wanted = body.is_none() && live && self.options.bodies;
                    if is_wanted && !self.view.is_barred(owner, post) {
                        self.attention.note_frame(content.size.into());
                        let (uri, cid) = (PostUri { owner, post }, content.cid);
                        self.missing
                            .notice(session.now_ms, BodyRef { uri, cid }, content.size);
                    }
                }
                (Effect::Hide { post, on: true, .. }, _) => self.missing.forget(post),
                (&Effect::Retract { post, at }, _) => {
                    // Without a place, it may name a post that is someone else's.
                    if at.is_some() {
                        self.missing.forget(&post);
                    }
                    session
                        .outbox
                        .erase(self.view.group, PostUri { owner, post });
                    retracted.push(PostUri { owner, post });
                }
                _ => {}
            }
            session.outbox.wake(entry.id);
            if entry.moves_seal() {
                self.heed_seal(session);
            }
        }
        retracted.sort_unstable_by_key(|uri| uri.post);
        for Applied { entry, body } in entries.iter_mut().filter(|it| it.body.is_some()) {
            let Some((post, _)) = entry.content() else {
                continue;
            };
            let from = retracted.partition_point(|uri| uri.post < post);
            let mut same = retracted
                .iter()
                .skip(from)
                .take_while(|uri| uri.post == post);
            body.take_if(|_| same.any(|uri| uri.owner == entry.author));
        }
        retracted
    }

    /// Holds the view against a checkpoint that the frames have reached. A group that is set aside keeps it to show.
    pub(crate) fn checkpoint(&mut self, session: &mut Session, signed: &Signed<Checkpoint>) {
        if !self.subscribed && !self.is_aside() || self.options.light {
            return;
        }
        let host = self.host(session);
        let checked = signed.verify(host).and_then(|checkpoint| {
            session.signed_by(host, signed.serial())?;
            let current = self.in_epoch(session, checkpoint.epoch)?;
            Ok(current.then_some(checkpoint))
        });
        match checked {
            Err(invalid) => self.fault(session, invalid),
            Ok(Some(checkpoint)) if self.is_aside() => {
                let held = self.view.seen.as_ref().and_then(|it| it.unverified().ok());
                let reach = (self.view.group, checkpoint.epoch, checkpoint.seq);
                if checkpoint.seq >= self.view.seq && held.is_none_or(|it| it.reach() <= reach) {
                    self.view.seen = Some(signed.clone().into());
                }
            }
            Ok(Some(checkpoint)) if checkpoint.seq <= self.view.seq => {
                let history = self.view.history.as_mut();
                let root = history.and_then(|history| history.root_at(checkpoint.seq));
                if root.is_some_and(|root| root != checkpoint.log_root) {
                    return self.reload(session, Reload::Drift);
                }
                self.passed_checkpoint(session, checkpoint.seq);
            }
            Ok(_) => {}
        }
    }

    /// Whether a head counts only under the host's signature.
    pub(super) fn needs_proof(&self) -> bool {
        !self.options.light
    }

    pub(crate) fn head(&mut self, session: &mut Session, head: Head) {
        let Head {
            group,
            token,
            epoch,
            seq,
            proof,
        } = head;
        let Some(sent_ms) = self.freshness.sent_ms(token).filter(|_| self.subscribed) else {
            return;
        };
        session.link.took(session.now_ms - sent_ms);
        let unsigned = Invalid::Shape("the host has not signed this head");
        let head = match self.needs_proof() {
            true => (session.proven_heads(token, proof))
                .and_then(|heads| heads.get(&group).copied().ok_or(unsigned)),
            false => Ok(GroupHead { group, epoch, seq }),
        };
        match head {
            Ok(head) => self.take_head(session, token, head),
            Err(invalid) => self.fault(session, invalid),
        }
    }

    pub(super) fn take_head(&mut self, session: &mut Session, token: u64, head: GroupHead) {
        let (pause_ms, was_behind) = (self.probe_pause_ms(session), self.freshness.is_behind());
        let answered = self
            .in_epoch(session, head.epoch)
            .and_then(|current| Ok(current && self.freshness.answered(token, head.seq, pause_ms)?));
        match answered {
            Err(invalid) => self.fault(session, invalid),
            Ok(false) => {}
            Ok(true) => {
                // Otherwise a server that sends heads and no frames could be kept for ever.
                if !was_behind {
                    session.link.progressed(session.now_ms);
                }
                self.fence.take_if(|fence| token > *fence);
                self.live_after.get_or_insert(head.seq);
                self.unavailable = false;
                let members = self.view.core().map_or(0, |it| it.active);
                self.attention.note_head(session.now_ms, head.seq, members);
                if self.view.seq >= head.seq {
                    self.setbacks = 0;
                    return;
                }
                self.freshness.behind_ms.get_or_insert(session.now_ms);
                if !self.replaying && head.seq - self.view.seq > self.options.jump_entries {
                    self.reload(session, Reload::Behind);
                }
            }
        }
    }

    /// Whether `epoch` is the view's. A later one starts a reload.
    pub(super) fn in_epoch(&mut self, session: &mut Session, epoch: u32) -> Result<bool, Invalid> {
        let ours = self.view.epoch.unwrap_or(epoch);
        if epoch < ours {
            return Err(Invalid::Shape("the server is in an epoch that has ended"));
        }
        if epoch > ours {
            self.reload(session, Reload::Epoch);
        }
        Ok(epoch == ours)
    }
}

/// Whether `entry` founds `group`, with `host` as the key that signs for it.
pub(crate) fn founds(entry: &Entry, group: GroupId, host: PublicKey) -> bool {
    let Effect::Found {
        host: named,
        within,
        ..
    } = entry.effect
    else {
        return false;
    };
    let founded = within.map_or(entry.id.founded_group(), |it| it.log());
    named == host && entry.seq == 1 && founded == group
}
