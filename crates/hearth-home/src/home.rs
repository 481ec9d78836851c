//! Putting the server's parts together. Each is given only the parts that it uses.

#[cfg(test)]
mod private_logs;

use std::sync::Arc;

use futures_util::future::try_join_all;
use hearth_client::peer::Tls;

use crate::accepting::Intake;
use crate::connection::SharedLink;
use crate::driver::{self, Driver};
use crate::keys::KeyFiles;
use crate::link::Link;
use crate::members::{Members, Roster};
use crate::owning::Owning;
use crate::peers::Peers;
use crate::reach::Reach;
use crate::returning::Returner;
use crate::search::{Room, Search};
use crate::store::{Database, removals};
use crate::views::Views;
use crate::writes::Writes;

/// A personal server's parts, from the bottom up.
pub(crate) struct Home {
    pub(crate) db: Database,
    pub(crate) reach: Arc<Reach>,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    pub(crate) driver: Arc<Driver>,
    #[cfg(test)]
    pub(crate) intake: Arc<Intake>,
    pub(crate) views: Arc<Views>,
    pub(crate) search: Arc<Search>,
    pub(crate) returner: Arc<Returner>,
    pub(crate) writes: Arc<Writes>,
    pub(crate) owning: Arc<Owning>,
    pub(crate) peers: Arc<Peers>,
}

impl Home {
    /// Takes up where the server left off: its members, its views and its pending edits.
    pub(crate) async fn open(
        db: Database,
        keys: KeyFiles,
        mut link: Link,
        reach: Reach,
        index_room: Room,
    ) -> anyhow::Result<Self> {
        match db.write(removals::finish).await {
            Ok(devices) => drop(try_join_all(devices.into_iter().map(|it| keys.erase(it))).await?),
            Err(error) => tracing::warn!("removed accounts are left for the next start: {error}"),
        }
        let roster = Roster::load(&db, &keys).await?;
        driver::restore(&mut link, &db, &roster).await?;

        let (link, reach) = (Arc::new(SharedLink::new(link)), Arc::new(reach));
        let members = Arc::new(Members {
            db: db.clone(),
            keys: keys.clone(),
            link: link.clone(),
            roster: roster.into(),
            admitting: Default::default(),
        });
        let driver = Arc::new_cyclic(|itself| Driver {
            itself: itself.clone(),
            db: db.clone(),
            link: link.clone(),
            saving: Default::default(),
        });
        let intake = Arc::new_cyclic(|itself| Intake {
            itself: itself.clone(),
            db: db.clone(),
            link: link.clone(),
            members: members.clone(),
        });
        let views = Arc::new(Views {
            db: db.clone(),
            link: link.clone(),
            members: members.clone(),
            driver: driver.clone(),
            intake: intake.clone(),
        });
        let search = Search::open(&db, link.clone(), views.clone(), index_room).await?;
        let returner = Arc::new(Returner {
            db: db.clone(),
            keys: keys.clone(),
            link: link.clone(),
            members: members.clone(),
            driver: driver.clone(),
            intake: intake.clone(),
        });
        let writes = Arc::new(Writes {
            db: db.clone(),
            reach: reach.clone(),
            link: link.clone(),
            members: members.clone(),
            driver: driver.clone(),
            intake: intake.clone(),
            views: views.clone(),
            returner: returner.clone(),
            flushing: Default::default(),
        });
        let owning = Arc::new(Owning {
            db: db.clone(),
            keys: keys.clone(),
            link: link.clone(),
            members: members.clone(),
            driver: driver.clone(),
            intake: intake.clone(),
            views: views.clone(),
            writes: writes.clone(),
        });
        let peers = Arc::new(Peers {
            db: db.clone(),
            keys: keys.clone(),
            reach: reach.clone(),
            link: link.clone(),
            members: members.clone(),
            driver: driver.clone(),
            intake: intake.clone(),
            views: views.clone(),
            writes: writes.clone(),
            owning: owning.clone(),
            tls: Tls::new()?,
            offers: Default::default(),
            schedule: Default::default(),
            calls: Default::default(),
            indexes: Default::default(),
        });

        Ok(Self {
            db,
            reach,
            link,
            members,
            driver,
            #[cfg(test)]
            intake,
            views,
            search,
            returner,
            writes,
            owning,
            peers,
        })
    }
}

#[cfg(test)]
impl Home {
    /// A server that never connects.
    pub(crate) async fn unconnected(folder: &std::path::Path) -> Self {
        let db = Database::open(&folder.join("home.db")).unwrap();
        let host = crate::store::settings::Host {
            key: Some(hearth_core::SecretKey::from_seed(&[1; 32]).public()),
            ..Default::default()
        };
        let (keys, network) = (KeyFiles(folder.into()), host.network().unwrap());
        let link = Link::new(host, network, Default::default());
        let room = Room {
            folder: folder.join("search"),
            size_bytes: 0,
        };
        Self::open(db, keys, link, Reach::default(), room)
            .await
            .unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::views;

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
        home.driver.save(false).await.unwrap();
        assert_eq!(home.db.read(views::groups).await, Ok(Vec::new()));
    }
}
