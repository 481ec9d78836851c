//! The running server: what every request shares.

use std::sync::{Arc, Weak};
use std::time::{SystemTime, UNIX_EPOCH};

use futures_util::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::Error;
use crate::connection::{Link, Note};
use crate::keys::KeyFiles;
use crate::members::Members;
use crate::peers::Peers;
use crate::store::members;
use crate::store::{
    Database, attestations, edits, forgotten, groups, parcels, records, removals, retractions,
    returning, sweeps, views,
};
use crate::web::Site;

/// A personal server.
pub(crate) struct Home {
    /// For work that must outlast its caller.
    pub(crate) itself: Weak<Self>,
    pub(crate) db: Database,
    pub(crate) keys: KeyFiles,
    pub(crate) members: RwLock<Members>,
    /// Held while the first member is added, or one gets a new device.
    pub(crate) admitting: tokio::sync::Mutex<()>,
    /// Never held across a wait, nor together with `members`.
    pub(crate) link: Mutex<Link>,
    /// Told whenever the link has handled events.
    pub(crate) changed: Notify,
    /// Held while what the link learnt is written, so that writes keep their order.
    pub(crate) saving: tokio::sync::Mutex<()>,
    /// Told when there is something to write at once.
    pub(crate) unsaved: Notify,
    /// Told whenever verdicts have reached the disk.
    pub(crate) settled: Notify,
    /// Told when a request waits for that.
    pub(crate) settling: Notify,
    /// Told when someone has waited in vain for the texts that are owed.
    pub(crate) flushing: Notify,
    pub(crate) peers: Peers,
    /// Where browsers reach this server.
    pub(crate) site: Site,
}

impl Home {
    /// Takes up where the server left off: its members, its views and its pending edits.
    pub(crate) async fn open(
        db: Database,
        keys: KeyFiles,
        mut link: Link,
        peers: Peers,
        site: Site,
    ) -> Result<Arc<Self>, Error> {
        match db.write(removals::finish).await {
            Ok(devices) => drop(try_join_all(devices.into_iter().map(|it| keys.erase(it))).await?),
            Err(error) => tracing::warn!("removed accounts are left for the next start: {error}"),
        }
        let members = Members::load(&db, &keys).await?;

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
            link.restore(membership, admitted);
        }
        for (group, member) in db.read(forgotten::all).await? {
            link.keep_seat(group, member).forgotten = true;
        }
        for (group, member, swept) in db.read(sweeps::all).await? {
            link.restore_sweep(group, &member, swept);
        }
        for group in link.group_ids() {
            link.follow(group, db.read(move |db| views::load(db, group)).await?);
            link.bound_memory();
        }
        // No retraction would ever reach a view that nothing follows.
        for group in db.read(views::groups).await? {
            if link.followed(group).is_none_or(|it| it.reader.is_none()) {
                link.note(Note::ViewLost(group));
            }
        }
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
        let pending = db.read(|db| {
            let with_record = |stored: edits::Stored| Ok((stored.record(db)?, stored));
            let pending = edits::unanswered(db)?.into_iter();
            pending.map(with_record).collect::<Result<Vec<_>, _>>()
        });
        for (record, stored) in pending.await? {
            link.send(&stored, record, true)?;
        }
        Ok(Arc::new_cyclic(|itself| Self {
            itself: itself.clone(),
            db,
            keys,
            members: RwLock::new(members),
            admitting: Default::default(),
            link: Mutex::new(link),
            changed: Notify::new(),
            saving: Default::default(),
            unsaved: Notify::new(),
            settled: Notify::new(),
            settling: Notify::new(),
            flushing: Notify::new(),
            peers,
            site,
        }))
    }
}

/// Runs work as a task of its own, so that a caller who hangs up cannot stop it half way, with an edit
/// stored and not sent, or an erasure taken up and not written.
pub(crate) async fn to_its_end<T: Send + 'static>(
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let output = tokio::spawn(work).await;
    if output.as_ref().is_err_and(|error| error.is_cancelled()) {
        // The server is stopping. A refusal would say that nothing was done.
        std::future::pending::<()>().await;
    }
    output.map_err(|error| Error::Unavailable(error.to_string()))?
}

/// This machine's clock, in microseconds since 1970. It decides no order and no verdict.
pub(crate) fn now_us() -> u64 {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    since.map_or(0, |since| since.as_micros() as u64)
}

#[cfg(test)]
impl Home {
    /// A server that never connects.
    pub(crate) async fn unconnected(folder: &std::path::Path) -> Arc<Self> {
        use clap::{Args, Command, FromArgMatches};

        use crate::peers::PeerArgs;

        let db = Database::open(&folder.join("home.db")).unwrap();
        let defaults = PeerArgs::augment_args(Command::new("home")).get_matches_from(["home"]);
        let peers = Peers::open(PeerArgs::from_arg_matches(&defaults).unwrap());
        let (peers, mut host) = (
            peers.await.unwrap().0,
            crate::store::settings::Host::default(),
        );
        host.key = Some(hearth_core::SecretKey::from_seed(&[1; 32]).public());
        let (keys, network) = (KeyFiles(folder.into()), host.network().unwrap());
        let site = Site::new(([127, 0, 0, 1], 0).into(), 0, None, None);
        (Self::open(
            db,
            keys,
            Link::new(host, network, peers.quota()),
            peers,
            site,
        )
        .await)
            .unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_start_erases_a_stored_view_that_nothing_follows() {
        let (folder, group) = (tempfile::tempdir().unwrap(), hearth_core::GroupId([1; 20]));
        let db = Database::open(&folder.path().join("home.db")).unwrap();
        let changes = hearth_client::Changes {
            parts: [(vec![1], Some(b"a text".to_vec()))].into(),
            ..Default::default()
        };
        db.write(move |db| views::change(db, group, &changes))
            .await
            .unwrap();
        drop(db);
        let home = Home::unconnected(folder.path()).await;
        home.save(false).await.unwrap();
        assert_eq!(home.db.read(views::groups).await, Ok(Vec::new()));
    }
}
