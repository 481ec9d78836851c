//! Keeping a returning edit ahead of its member's earlier ones that another device has sent with no proof.
//!
//! The host would rank those as new. So once they have verdicts, it is shown both proofs, and gives an
//! attestation that [places the edit after them](Overtaken). That one is used once, and is not kept.

use hearth_core::rules::overtaken::{Contest, Overtaken};
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{GetAttestations, Returning};
use hearth_core::{Attestation, EditId, Grounds, GroupId, Precedent, Signed};
use rusqlite::Connection;

use super::returning::{Pair, Parcel};
use crate::Error;
use crate::home::Home;
use crate::store::{attestations, returning};

/// Gives each parcel the proofs of its member's nearest earlier edits that set the same thing.
pub(super) fn find_rivals<'a>(
    db: &Connection,
    (group, author): Pair,
    epoch: Option<u32>,
    parcels: impl Iterator<Item = &'a mut Parcel>,
) -> Result<(), Error> {
    let contested = parcels.filter_map(|parcel| {
        let Some(Grounds::Attested(own)) = &parcel.grounds else {
            return None;
        };
        let contest = Contest::of(&parcel.stored.edit.action, author)?;
        Some((contest, precedent(group, parcel.stored.id(), own)?, parcel))
    });
    let contested = Vec::from_iter(contested);
    if contested.is_empty() {
        return Ok(());
    }
    let edits = returning::settings(db, group, &author)?;
    for (contest, own, parcel) in contested {
        let entrants = (edits.iter()).filter(|it| contest.is_entered_by(&it.edit.action, author));
        for rival in entrants {
            let proofs = attestations::before(db, rival.id(), epoch)?;
            if parcel.rivals.len() + proofs.len() > Overtaken::ATTESTATIONS - Grounds::ATTESTATIONS
            {
                break;
            }
            if precedent(group, rival.id(), &proofs).is_some_and(|it| it.precedes(&own)) {
                parcel.rivals.extend(proofs);
            }
        }
    }
    Ok(())
}

fn precedent(group: GroupId, id: EditId, proofs: &[Signed<Attestation>]) -> Option<Precedent> {
    let said = Vec::from_iter(proofs.iter().flat_map(Signed::unverified));
    Precedent::of(group, id, &said)
}

impl Home {
    /// Has the host place a parcel after its rivals, if they have overtaken it.
    pub(super) async fn place_after_rivals(
        &self,
        (group, author): Pair,
        epoch: Option<u32>,
        parcel: &mut Parcel,
    ) -> Result<(), Error> {
        let device = {
            let link = self.link_in(epoch)?;
            let is_asked = !parcel.rivals.is_empty() && !link.lacks_attestations(group);
            link.devices.get(&author).filter(|_| is_asked).cloned()
        };
        let (Some(device), Some(Grounds::Attested(own))) = (device, &mut parcel.grounds) else {
            return Ok(());
        };
        let returning = Returning {
            run: parcel.stored.run.clone(),
            attestations: [&own[..], &parcel.rivals].concat(),
        };
        let question = GetAttestations {
            group,
            ids: vec![parcel.stored.id()],
            closings_after: 0,
            returning: Some(returning.into()),
        };
        let placed = match self.call(&device, question).await {
            Ok(reply) => reply.placed,
            Err(it)
                if matches!(
                    it.error,
                    ProblemCode::NotFound | ProblemCode::InvalidRequest
                ) =>
            {
                None
            }
            Err(problem) => return Err(Error::Unavailable(problem.to_string())),
        };
        if let Some(placed) = placed {
            let epoch_of = |it: &Signed<Attestation>| it.unverified().ok().map(|it| it.epoch);
            own.retain(|it| epoch_of(it) < epoch_of(&placed));
            own.truncate(Grounds::ATTESTATIONS - 1);
            own.push(placed);
        }
        Ok(())
    }
}
