//! Listing, exporting and importing all that is a member's.
//!
//! An export holds every edit with its signature, so the server that imports it can check each one,
//! and can carry those that are still pending without the key that signed them.

use futures_util::future::join_all;
use hearth_client::peer::{self, Genuine};
use hearth_core::wire::call::Body;
use hearth_core::{Action, Cid, Did, EditId, FORMAT_VERSION, GroupId, Invalid, PostUri};
use rusqlite::Connection;

use super::Owning;
use super::believing::{frees_texts_unproved, is_believed, is_suspect};
use crate::Error;
use crate::api::{
    Archive, EditState, Export, Import, Imported, Item, KnownDevice, ListRecords, OwnRecord,
    PAGE_ITEMS, Records,
};
use crate::link::{Link, Note};
use crate::members::Member;
use crate::store::directives;
use crate::store::edits::{self, DISOWNED, Fate, Stored};
use crate::store::groups::{self, Membership};
use crate::store::prepared::Prepared;
use crate::store::recovered::{self, Recovered};
use crate::store::{attestations, blocks, closings, offers, returning, uploads};
use crate::store::{guesses, members, records, retractions, settings};
use crate::views::{CONFIRM_PATIENCE, text_of};
use hearth_core::{Attestation, Grounds, PublicKey, Signed};
use std::collections::{BTreeSet, HashSet};

/// A page of an export ends with the edit that takes it past this size.
const PAGE_BYTES: usize = 2 << 20;

impl Owning {
    pub(crate) async fn records(
        &self,
        member: &Member,
        request: ListRecords,
    ) -> Result<Records, Error> {
        let did = member.did;
        let only = match request.group {
            Some(name) => Some(self.views.group_named(member, &name).await?),
            None => None,
        };
        let is_wanted = move |group| only.is_none_or(|only| only.contains_log(&group));
        let wanted = self.db.read(move |db| {
            let (mut recovered, mut all) = (recovered::all(db, &did)?, with_records(db, &did)?);
            recovered.retain(|it| is_wanted(it.group));
            all.retain(|(stored, _)| is_wanted(stored.group));
            let texts = (all.iter()).filter_map(|it| Some((it.0.group, it.1.as_ref()?)));
            for (group, record) in texts.chain(recovered.iter().map(|it| (it.group, &it.record))) {
                directives::ensure_given(db, group, &record.uri)?;
            }
            Ok((recovered, all))
        });
        let (recovered, all) = wanted.await?;
        let recovered = recovered.iter().filter_map(|it| {
            Some(OwnRecord {
                text: text_of(&it.record.bytes)?,
                cid: Cid::of(&it.record.bytes),
                edit: EditState::recovered(it),
            })
        });
        let records = all.into_iter().filter_map(|(stored, record)| {
            Some(OwnRecord {
                text: text_of(&record?.bytes)?,
                cid: stored.edit.action.content()?.cid,
                edit: self.link.lock().state_of(&stored),
            })
        });
        // Those that were fetched or imported have come in any order.
        let mut records = Vec::from_iter(recovered.chain(records));
        records.sort_by_key(|it| it.edit.id);
        Ok(Records { records })
    }

    pub(crate) async fn export(&self, member: &Member, request: Export) -> Result<Archive, Error> {
        let (did, device) = (member.did, member.device.clone());
        let memberships = self.link.lock().memberships(&did);
        let page = self.db.read(move |db| {
            let (mut items, mut place, mut bytes) = (Vec::new(), request.from.unwrap_or(0), 0);
            let mut given = HashSet::new();
            let mut proved_item = |stored: Stored| {
                Ok::<_, Error>(peer::Item {
                    attestations: attestations::not_given(db, stored.id(), &mut given)?,
                    ..whole_item(db, stored, false)?
                })
            };
            if request.from.is_none() {
                let known = settings::host(db)?;
                let (v, host, epoch) = (FORMAT_VERSION, known.key, known.sure_epoch());
                items.push(Item::Member {
                    v,
                    did,
                    host,
                    epoch,
                });
                items.extend(members::devices(db, &did)?.into_iter().map(Item::Device));
                let tombstones = records::tombstones(db, &did)?.into_iter();
                items.extend(tombstones.map(|(group, post)| Item::Tombstone { group, post }));
                items.extend(memberships.iter().map(|it| Item::Group { group: it.group }));
                let blocked = blocks::of(db, &did)?.into_iter();
                items.extend(blocked.map(|member| Item::Block { member }));
                // An import sends each part as it comes, so these go ahead of the edits that they withdraw.
                for stored in edits::unanswered(db)? {
                    if stored.author == did
                        && matches!(
                            stored.edit.action,
                            Action::Abandon { .. } | Action::RevokeKey { .. }
                        )
                    {
                        items.push(exported(proved_item(stored)?));
                    }
                }
            }
            while let Some((at, mut stored)) = edits::next(db, &did, place)? {
                if bytes >= PAGE_BYTES {
                    let next = Some(place);
                    return Ok(Archive { items, next });
                }
                // After a loss a rejected edit with no proof is not sent, and must not be waited for.
                if let Some(after) = stored.edit.after.filter(|_| stored.seq().is_some())
                    && stored.key == device.key.public()
                    && edits::get(db, after)?.is_some_and(|it| !it.stands())
                {
                    stored.unchaining = Some(Grounds::unchaining(&device, stored.id()));
                }
                let item = proved_item(stored.unchainable_by(&device))?;
                (place, bytes) = (at, bytes + item.bytes());
                items.push(exported(item));
            }
            let recovered = recovered::all(db, &did)?.into_iter();
            for it in recovered.filter(|it| place_of(it) > request.from.unwrap_or(0)) {
                if bytes >= PAGE_BYTES && place_of(&it) > place {
                    let next = Some(place);
                    return Ok(Archive { items, next });
                }
                directives::ensure_given(db, it.group, &it.record.uri)?;
                let parts = records::parts(db, it.group, &it.record)?;
                place = place_of(&it);
                bytes += it.record.bytes.len() + parts.iter().map(|it| it.len()).sum::<usize>();
                items.push(Item::Record {
                    group: it.group,
                    post: it.record.uri.post,
                    edit: it.edit,
                    seq: it.seq,
                    cid: Some(Cid::of(&it.record.bytes)),
                    text: text_of(&it.record.bytes),
                    body: it.record.bytes,
                    parts,
                });
            }
            items.push(Item::End {});
            Ok(Archive { items, next: None })
        });
        page.await
    }

    pub(crate) async fn import(
        &self,
        member: &Member,
        Import { items }: Import,
    ) -> Result<Imported, Error> {
        Invalid::within("the number of items", items.len(), PAGE_ITEMS)?;
        let (did, is_last) = (member.did, matches!(items.last(), Some(Item::End {})));
        let host = self.link.lock().host().key;
        let checked = tokio::task::spawn_blocking(move || Checked::of(did, host, items)).await;
        let checked = checked.map_err(std::io::Error::other)??;
        let turn = self.intake.turn(member).await;
        self.link.lock().assume_epoch(checked.epoch);
        self.driver.save(false).await?;
        let edits = checked.edits.iter().map(|it| &it.stored);
        let open = self.link.lock().open_in_import(edits);
        let (checked, imported) = self.take_in(did, checked, &open, false).await?;
        drop(turn);
        // Where the member stands is for the host to say, not the file.
        let groups = (checked.memberships.iter().map(|it| it.group))
            .filter(|&group| !self.link.lock().has_forgotten(group, &did));
        join_all(groups.map(|group| self.views.visit(member, group, CONFIRM_PATIENCE))).await;
        if is_last {
            self.await_sweeps().await;
        }
        Ok(imported)
    }

    /// Stores what another of a member's servers had, and sends what is pending. That one had no verdict
    /// on the edits that are `open`. The caller holds the member's turn.
    pub(crate) async fn take_in(
        &self,
        did: Did,
        mut checked: Checked,
        open: &BTreeSet<EditId>,
        is_urgent: bool,
    ) -> Result<(Checked, Imported), Error> {
        let add_guards = |link: &Link, edits: &mut [Prepared]| {
            (edits.iter_mut()).for_each(|it| link.add_guards(&mut it.stored, open));
        };
        // A failure that is heard of from here on reaches the disk after the texts, and guards them there.
        let has_pending = (checked.edits.iter()).any(|it| it.stored.fate == Fate::Pending);
        let _saving = match has_pending && !is_urgent {
            true => Some(self.driver.saving.lock().await),
            false => None,
        };
        add_guards(&self.link.lock(), &mut checked.edits);
        let is_news = !checked.edits.is_empty();
        let (checked, mut added) = match is_urgent {
            true => {
                (self.db)
                    .write_urgently(move |db| checked.clone().store(db, &did))
                    .await?
            }
            false => self.db.write(move |db| checked.store(db, &did)).await?,
        };
        let imported = {
            let mut link = self.link.lock();
            link.stirred.extend(is_news.then_some(did));
            add_guards(&link, &mut added);
            checked.take_up(&mut link, added)?
        };
        self.link.changed.notify_waiters();
        Ok((checked, imported))
    }
}

/// Refuses an export of another host. One that would raise the epoch is not taken on trust, since the
/// real host would look ever after as if it had gone back in time.
fn check_host(
    ours: Option<PublicKey>,
    named: Option<PublicKey>,
    epoch: Option<u32>,
) -> Result<(), Error> {
    match (ours, named) {
        (Some(ours), Some(named)) if ours != named => Err(Error::Invalid(format!(
            "this export is from the host with the key {named}, and this personal server uses the \
             host {ours}; import it on a personal server of that host"
        ))),
        (None, _) if epoch > Some(1) => Err(Error::Unavailable(format!(
            "this personal server has yet to reach its host, so it cannot tell whether the export \
             is from there; let it connect first, or start it with --host-key {}",
            named.map_or("KEY".into(), |it| it.to_string())
        ))),
        _ => Ok(()),
    }
}

fn with_records(db: &Connection, did: &Did) -> Result<Vec<(Stored, Option<Body>)>, Error> {
    let all = edits::newest(db, did, None, None)?.into_iter();
    all.map(|stored| stored.record(db).map(|record| (stored, record)))
        .collect()
}

/// A recovered record's place in an export: after every edit, by the time at which it was written.
fn place_of(it: &Recovered) -> u64 {
    const FIRST: u64 = 1 << 52;
    FIRST + it.edit.created_us().min(FIRST - 1)
}

fn exported(item: peer::Item) -> Item {
    Item::Edit {
        text: item.body.as_ref().and_then(|body| text_of(body)),
        run: item.run,
        verdict: item.verdict,
        refusal: item.refusal,
        uncached: item.uncached,
        private: item.private,
        unchaining: item.unchaining,
        guards: item.guards,
        proofs: item.attestations,
        body: item.body,
        parts: item.parts,
    }
}

/// What came from an export or from another device, where every edit is the member's own, with the record that it pins.
#[derive(Clone, Default)]
pub(crate) struct Checked {
    /// The host's epoch, as the sender of the verdicts knew it.
    pub(crate) epoch: Option<u32>,
    pub(crate) devices: Vec<KnownDevice>,
    pub(crate) tombstones: Vec<(GroupId, PostUri)>,
    pub(crate) memberships: Vec<Membership>,
    pub(crate) blocked: Vec<Did>,
    /// Each with whether its body is for a private group.
    pub(crate) edits: Vec<Prepared>,
    pub(crate) recovered: Vec<Recovered>,
    /// Whether those have just come from the host. Otherwise it may lack them.
    pub(crate) is_fetched: bool,
    pub(crate) attestations: Vec<Signed<Attestation>>,
    /// The posts that may be retracted, where only the host's word will do.
    pub(crate) doubted: Vec<(GroupId, PostUri)>,
    /// The pending edits that the tombstones have left [textless](crate::store::textless).
    pub(crate) textless: Vec<Stored>,
    /// The verdicts of this epoch on edits that were here already.
    pub(crate) heard: Vec<Stored>,
    /// The groups in which some of those edits have to be brought back after a loss.
    pub(crate) returning: HashSet<(GroupId, Did)>,
}

impl Checked {
    fn of(member: Did, ours: Option<PublicKey>, items: Vec<Item>) -> Result<Self, Error> {
        let Some(&Item::Member {
            v,
            did,
            host,
            epoch,
        }) = items.first()
        else {
            return Err(Error::Invalid(
                "an export begins with its member; this one is cut".into(),
            ));
        };
        Invalid::known_version(v)?;
        if did != member {
            return Err(Error::Invalid(format!(
                "this is an export of {did}, and you act as {member}; bring them here with \
                 `hearth account recover` or `hearth device request`, and name them with --as"
            )));
        }
        check_host(ours, host, epoch)?;
        let (mut checked, mut edits) = (Self::default(), Vec::new());
        checked.epoch = epoch;
        for item in items.into_iter().skip(1) {
            match item {
                Item::End {} => {}
                Item::Member { .. } => {
                    return Err(Invalid::Shape("an export has one member").into());
                }
                Item::Device(device) => checked.devices.push(device),
                Item::Block { member } => checked.blocked.push(member),
                Item::Tombstone { group, post } => {
                    checked.tombstones.push((
                        group,
                        PostUri {
                            owner: member,
                            post,
                        },
                    ));
                }
                Item::Group { group } => {
                    checked.memberships.push(Membership {
                        group,
                        member,
                        standing: None,
                        since: 0,
                    });
                }
                Item::Record {
                    group,
                    post,
                    edit,
                    seq,
                    cid,
                    body,
                    parts,
                    text,
                } => {
                    if !cid.map_or_else(|| text == text_of(&body), |cid| cid == Cid::of(&body)) {
                        return Err(Invalid::Mismatch("a record").into());
                    }
                    let record = Body {
                        uri: PostUri {
                            owner: member,
                            post,
                        },
                        uncached: false,
                        bytes: body,
                    };
                    let recovered = Recovered {
                        group,
                        edit,
                        seq,
                        record,
                        parts,
                    };
                    checked.recovered.push(recovered.checked()?);
                }
                Item::Edit {
                    run,
                    verdict,
                    refusal,
                    body,
                    parts,
                    uncached,
                    private,
                    unchaining,
                    guards,
                    proofs,
                    ..
                } => {
                    let erased = false;
                    edits.push(peer::Item {
                        run,
                        body,
                        parts,
                        uncached,
                        private,
                        erased,
                        verdict,
                        refusal,
                        attestations: proofs,
                        withheld: false,
                        unchaining,
                        guards,
                    });
                }
            }
        }
        for edit in Genuine::check(edits)? {
            if edit.author != member {
                return Err(Invalid::Mismatch("an edit's author").into());
            }
            checked.add(edit.item)?;
        }
        Ok(checked)
    }

    /// Adds an edit whose signatures and record have been checked.
    pub(crate) fn add(&mut self, mut item: peer::Item) -> Result<(), Invalid> {
        self.attestations.append(&mut item.attestations);
        self.edits.push(Prepared::of(item)?);
        Ok(())
    }

    /// Returns the rest, and the edits that are new, each with its record unless that is retracted.
    fn store(mut self, db: &Connection, did: &Did) -> Result<(Self, Vec<Prepared>), Error> {
        self.devices
            .iter()
            .try_for_each(|device| members::note_device(db, did, device))?;
        for Prepared { stored, .. } in &self.edits {
            if let Action::RevokeKey { key, .. } = stored.edit.action {
                members::note_device(db, did, &KnownDevice::revoked(key))?;
            }
        }
        self.memberships
            .iter()
            .try_for_each(|membership| groups::put_membership(db, membership))?;
        blocks::add_all(db, did, &self.blocked)?;
        // What took effect before the host lost data may be gone.
        let epoch = settings::host(db)?.epoch;
        let (is_outdated, mut added) = (self.epoch < epoch, Vec::new());
        self.attestations
            .iter()
            .try_for_each(|it| attestations::put(db, it, true))?;
        for mut edit in self.edits.drain(..) {
            let id = edit.stored.id();
            if frees_texts_unproved(db, &edit.stored)? {
                continue;
            }
            let is_returning = match edit.stored.fate {
                Fate::Decided(_) => is_outdated,
                _ => edit.stored.is_stranded() || !attestations::before(db, id, epoch)?.is_empty(),
            };
            if is_outdated && edit.stored.took_effect() {
                edit.stored.fate = Fate::Pending;
            }
            let (group, is_suspect) = (edit.stored.group, is_suspect(db, &edit.stored)?);
            let is_unsent = edit.stored.fate == Fate::Pending && !is_returning;
            if is_suspect && is_unsent && !edits::exists(db, id)? {
                edit.stored.fate = Fate::Refused(DISOWNED.into());
            }
            let retracted = edit.stored.retracts().map(|uri| (group, uri));
            self.tombstones.extend(retracted);
            // The device that made it may have had to guess its group.
            edit.is_guess = is_unsent && retracted.is_some();
            // A retraction may have been missed while there was no record to erase.
            if edit.record.is_some() && edits::exists(db, id)? && edit.stored.record(db)?.is_none()
            {
                self.doubted
                    .extend(edit.stored.uri().map(|uri| (group, uri)));
            }
            if edit.store_only(db)? {
                let stored = &mut edit.stored;
                stored.withheld = closings::withhold(db, stored.group)?
                    || stored
                        .uri()
                        .map_or(Ok(false), |uri| crate::store::unmet::withholds(db, &uri))?;
                if is_returning {
                    returning::add(db, id)?;
                    offers::add(db, id)?;
                    self.returning.insert((stored.group, stored.author));
                }
                added.push(edit);
            } else if !is_outdated && matches!(edit.stored.fate, Fate::Decided(_)) {
                self.heard.push(edit.stored);
            }
        }
        for it in self.recovered.drain(..) {
            recovered::put(db, &it)?;
            if !self.is_fetched {
                uploads::add(db, it.edit)?;
            }
            // It may have been retracted since it was listed.
            self.doubted.push((it.group, it.record.uri));
        }
        for (group, uri) in std::mem::take(&mut self.tombstones) {
            if records::is_retracted(db, group, &uri)? || is_believed(db, group, &uri)? {
                records::obey(db, group, &uri)?;
                let counts = retractions::counts(db, &(group, uri))?;
                self.tombstones.extend(counts.then_some((group, uri)));
                let versions = edits::of_post(db, &uri)?.into_iter();
                self.textless.extend(versions.filter(|it| it.is_textless));
            } else {
                self.doubted.push((group, uri));
            }
        }
        if added
            .iter()
            .any(|it| it.stored.edit.action.content().is_some())
        {
            guesses::forget_placed(db)?;
        }
        for edit in &mut added {
            let sent = edit.stored.fate == Fate::Pending;
            edit.record = sent.then(|| edit.stored.record(db)).transpose()?.flatten();
        }
        Ok((self, added))
    }

    /// Tells the link of what was stored, and sends those of the `added` edits that are pending.
    fn take_up(&self, link: &mut Link, added: Vec<Prepared>) -> Result<Imported, Error> {
        for membership in &self.memberships {
            link.keep_seat(membership.group, membership.member);
        }
        self.textless.iter().for_each(|it| link.hold_textless(it));
        for &(group, uri) in &self.tombstones {
            link.erase(group, uri);
        }
        for &(group, uri) in &self.doubted {
            link.doubt_records(group, uri.owner, 0);
        }
        for &(group, author) in &self.returning {
            link.resume_return(group, author);
            link.has_new_offers = true;
        }
        // The giver wrote its new texts knowing of these, or has guarded them itself.
        self.heard.iter().for_each(|it| link.heed_hearsay(it));
        let mut imported = Imported::default();
        for edit in added {
            imported.edits += 1;
            let Stored { group, author, .. } = edit.stored;
            link.keep_seat(group, author);
            link.note_stored(&edit.stored);
            // Its sender may not have heard of a retraction. A pending post waits for its verdict.
            match (&edit.stored.edit.action, edit.stored.seq()) {
                (Action::Post { .. }, Some(seq)) => link.doubt_records(group, author, seq),
                (Action::Post { .. }, None) if !edit.stored.stands() => {
                    link.sweeps.due.insert((group, author));
                }
                (Action::Revise { .. }, _) => link.doubt_records(group, author, 0),
                (Action::Found { .. }, None) => link.note(Note::MaybeUnfounded(group, author)),
                _ => {}
            }
            if edit.stored.fate == Fate::Pending {
                imported.pending += 1;
                link.send_edit(&edit.stored, edit.record, edit.backlog)?;
            }
        }
        Ok(imported)
    }
}

/// An edit as it goes to another of its author's servers, or into an export.
pub(crate) fn whole_item(db: &Connection, stored: Stored, bare: bool) -> Result<peer::Item, Error> {
    let pins = stored
        .uri()
        .filter(|_| stored.edit.action.content().is_some());
    let erased = pins.map_or(Ok(false), |uri| {
        records::is_retracted(db, stored.group, &uri)
    })?;
    let record = (!bare).then(|| stored.record(db)).transpose()?.flatten();
    if let Some(record) = &record {
        directives::ensure_given(db, stored.group, &record.uri)?;
    }
    let parts = stored.parts(db, record.as_ref())?;
    let private = stored.is_private && stored.seq().is_none();
    let guards = stored.seq().map_or(stored.guards, |_| Vec::new());
    let (verdict, refusal) = match stored.fate {
        Fate::Pending if !guards.is_empty() => (None, Some(edits::NOT_SENT_PAST_BAN.into())),
        _ if stored.awaits_text || stored.awaits_proof => (None, None),
        fate => fate.parts(),
    };
    Ok(peer::Item {
        attestations: Vec::new(),
        withheld: false,
        private,
        unchaining: stored.unchaining,
        guards,
        parts,
        run: stored.run,
        uncached: record.as_ref().is_some_and(|record| record.uncached),
        body: record.map(|record| record.bytes),
        erased,
        verdict,
        refusal,
    })
}
