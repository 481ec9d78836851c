//! Taking up where the server left off.

use crate::Error;
use crate::link::{Link, Note};
use crate::members::Roster;
use crate::store::{
    Database, attestations, edits, forgotten, groups, members, parcels, records, restored,
    retractions, returning, sweeps, views,
};

/// Gives a new link what the disk has: the members, their views and their pending edits.
pub(crate) async fn restore(link: &mut Link, db: &Database, members: &Roster) -> Result<(), Error> {
    for parcel in db.read(parcels::all).await? {
        link.cargo.restore(parcel)?;
    }
    for member in members.iter() {
        link.add_device(member.device.clone());
    }
    if db.read(records::any_uncached).await? {
        link.client().hold_uncached();
    }
    for (membership, admitted) in db.read(groups::memberships).await? {
        link.restore_seat(membership, admitted);
    }
    for (group, member) in db.read(forgotten::all).await? {
        link.keep_seat(group, member).forgotten = true;
    }
    for (group, member, swept) in db.read(sweeps::all).await? {
        link.restore_sweep(group, &member, swept);
    }
    for group in link.group_ids() {
        link.follow(group, db.read(move |db| views::load(db, group)).await?);
        link.note_names(group, None);
        link.bound_memory();
    }
    // No retraction would ever reach a view that nothing follows.
    for group in db.read(views::groups).await? {
        if link.followed(group).is_none_or(|it| it.reader.is_none()) {
            link.note(Note::ViewLost(group));
        }
    }
    let forgetful = db.read(restored::catching_up).await?.into_iter();
    link.forgetful.extend(forgetful.map(|it| (it, None)));
    link.departed.extend(db.read(members::departed).await?);
    for (group, uri) in db.read(retractions::all).await? {
        link.erase(group, uri);
    }
    for (group, seq) in db.read(crate::store::witnessed::owed).await? {
        link.unfetched.entry(group).or_default().insert(seq);
    }
    for signed in db.read(attestations::newest).await? {
        link.client().remember(&signed);
    }
    for (group, author) in db.read(returning::due).await? {
        link.resume_return(group, author);
    }
    for stored in db.read(edits::failed_deeds_and_stopped).await? {
        link.note_stored(&stored);
        let (pair, id) = ((stored.group, stored.author), stored.id());
        if link.guarding.unnamed.contains(&(pair, id))
            && db
                .read(move |db| crate::store::guards::has_later_text(db, pair, id))
                .await?
        {
            link.guarding.unnamed.remove(&(pair, id));
        }
    }
    for stored in db.read(edits::unanswered).await? {
        link.send_edit(&stored, None, true)?;
    }
    Ok(())
}
