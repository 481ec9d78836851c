//! Keeping a returning edit ahead of its member's earlier ones that another device has sent with no proof.
//!
//! The host would rank those as new. So if one is back, the host is shown both proofs, and gives an
//! attestation that [places the edit after it](Overtaken). That one is used once, and is not kept.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures_util::future::try_join_all;
use hearth_core::rules::MemoKey;
use hearth_core::rules::overtaken::{Contest, Overtaken};
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{Attestations, GetAttestations, Returning};
use hearth_core::{
    Attestation, Attested, Device, EditId, Grounds, GroupId, Precedent, Signed, Verdict, limits,
};
use rusqlite::Connection;

use super::returning::{Pair, Parcel};
use crate::Error;
use crate::home::Home;
use crate::store::{attestations, returning};

/// How many edits the host is asked to place at once.
const AT_ONCE: usize = 8;

/// An edit that was saved before a loss, and that a later one may be ranked against.
pub(super) struct Rival {
    id: EditId,
    precedent: Precedent,
    proofs: Vec<Signed<Attestation>>,
}

impl Rival {
    /// Its first entry. Any other came after a loss.
    fn first(&self) -> (Verdict, u64) {
        let it = &self.precedent;
        (Verdict::Saved(it.first_seq), it.first_time)
    }
}

/// Gives each parcel its member's nearest earlier edits that set the same thing.
pub(super) fn find_rivals<'a>(
    db: &Connection,
    (group, author): Pair,
    epoch: Option<u32>,
    parcels: impl Iterator<Item = &'a mut Parcel>,
) -> Result<(), Error> {
    let contested = Vec::from_iter(parcels.filter_map(|parcel| {
        let Some(Grounds::Attested(own)) = &parcel.grounds else {
            return None;
        };
        let things = Contest::of(&parcel.stored.edit.action, author)?.things();
        Some((things, precedent(group, parcel.stored.id(), own)?, parcel))
    }));
    let wanted = contested.iter().flat_map(|it| &it.0);
    let mut setters: HashMap<MemoKey, Vec<Arc<Rival>>> =
        wanted.map(|it| (*it, Vec::new())).collect();
    if setters.is_empty() {
        return Ok(());
    }
    for stored in returning::settings(db, group, &author)? {
        let contest = Contest::of(&stored.edit.action, author);
        let mut things = contest.map_or(Vec::new(), |it| it.things());
        things.retain(|it| setters.contains_key(it));
        if things.is_empty() {
            continue;
        }
        let (id, proofs) = (stored.id(), attestations::before(db, stored.id(), epoch)?);
        if let Some(precedent) = precedent(group, id, &proofs) {
            let rival = Arc::new(Rival {
                id,
                precedent,
                proofs,
            });
            for thing in things {
                setters.entry(thing).or_default().push(rival.clone());
            }
        }
    }
    let most = Overtaken::ATTESTATIONS / Grounds::ATTESTATIONS - 1;
    for (things, own, parcel) in contested {
        let all = things.iter().flat_map(|it| &setters[it]);
        let earlier = all.filter(|it| it.precedent.precedes(&own));
        parcel.rivals = earlier.take(most).cloned().collect();
    }
    Ok(())
}

fn precedent(group: GroupId, id: EditId, proofs: &[Signed<Attestation>]) -> Option<Precedent> {
    let said = Vec::from_iter(proofs.iter().flat_map(Signed::unverified));
    Precedent::of(group, id, &said)
}

impl Home {
    /// Has the host place those parcels whose rivals are back.
    pub(super) async fn place_after_rivals(
        &self,
        (group, author): Pair,
        epoch: Option<u32>,
        wave: &mut [(Parcel, u64)],
    ) -> Result<(), Error> {
        let device = {
            let link = self.link_in(epoch)?;
            let device = link.devices.get(&author);
            device.filter(|_| !link.lacks_attestations(group)).cloned()
        };
        let Some(device) = device else { return Ok(()) };
        let rivals = wave.iter().flat_map(|it| &it.0.rivals);
        let firsts: HashMap<_, _> = rivals.map(|it| (it.id, it.first())).collect();
        let (ids, mut back) = (Vec::from_iter(firsts.keys().copied()), HashSet::new());
        for ids in ids.chunks(limits::CALL_ITEMS) {
            let reply = self.ask_of_rivals(&device, group, ids.into(), None).await?;
            let signed = reply.into_iter().flat_map(|it| it.attestations);
            let rows = signed
                .flat_map(|it| it.unverified())
                .flat_map(|it| it.edits);
            let is_back = |it: &Attested| firsts.get(&it.id) != Some(&(it.verdict, it.time_ms));
            back.extend(rows.filter(is_back).map(|it| it.id));
        }
        let is_overtaken = |it: &&mut Parcel| it.rivals.iter().any(|it| back.contains(&it.id));
        let mut parcels = Vec::from_iter(wave.iter_mut().map(|it| &mut it.0).filter(is_overtaken));
        for some in parcels.chunks_mut(AT_ONCE) {
            let asks = Vec::from_iter(some.iter_mut().map(|it| self.place(&device, it)));
            try_join_all(asks).await?;
        }
        Ok(())
    }

    async fn place(&self, device: &Device, parcel: &mut Parcel) -> Result<(), Error> {
        let Some(Grounds::Attested(own)) = &mut parcel.grounds else {
            return Ok(());
        };
        let theirs = parcel.rivals.iter().flat_map(|it| &it.proofs);
        let returning = Returning {
            run: parcel.stored.run.clone(),
            attestations: own.iter().chain(theirs).cloned().collect(),
        };
        let (group, ids) = (parcel.stored.group, vec![parcel.stored.id()]);
        let reply = self.ask_of_rivals(device, group, ids, Some(returning));
        if let Some(placed) = reply.await?.and_then(|it| it.placed) {
            let epoch_of = |it: &Signed<Attestation>| it.unverified().ok().map(|it| it.epoch);
            own.retain(|it| epoch_of(it) < epoch_of(&placed));
            own.truncate(Grounds::ATTESTATIONS - 1);
            own.push(placed);
        }
        Ok(())
    }

    /// The host's confirmed reply, unless it has nothing to say to this device.
    async fn ask_of_rivals(
        &self,
        device: &Device,
        group: GroupId,
        ids: Vec<EditId>,
        returning: Option<Returning>,
    ) -> Result<Option<Attestations>, Error> {
        let question = GetAttestations {
            group,
            ids,
            closings_after: 0,
            returning: returning.map(Box::new),
        };
        match self.call(device, question).await {
            Ok(reply) if reply.stale => Err(Error::Unavailable(
                "the host could not confirm its answer".into(),
            )),
            Ok(reply) => Ok(Some(reply)),
            Err(problem) => match problem.error {
                ProblemCode::NotFound | ProblemCode::InvalidRequest => Ok(None),
                _ => Err(Error::Unavailable(problem.to_string())),
            },
        }
    }
}
