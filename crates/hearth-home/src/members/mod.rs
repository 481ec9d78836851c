//! The members who live on this server, and how they come to.

mod acting;
mod devices;
mod vouching;

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{Device, Did, Invalid, PublicKey};

pub(crate) use self::devices::GROUPS_AT_ONCE;
use crate::Error;
use crate::api::{AddMember, Identity, Origin, Residents};
use crate::connection::SharedLink;
use crate::keys::{KeyFiles, Seed};
use crate::store::prepared::Prepared;
use crate::store::{Database, members, restored};
use parking_lot::RwLock;

/// Members on one server.
const MEMBERS: usize = hearth_core::limits::HELD_MEMBERS;
/// Bytes in a member's name here.
const NAME_BYTES: usize = 64;
/// The name of the member that a new server makes when it is first used.
const FIRST_NAME: &str = "me";

/// The members who live here.
pub(crate) struct Members {
    pub(crate) db: Database,
    pub(crate) keys: KeyFiles,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) roster: RwLock<Roster>,
    /// Held while the first member is added, or one gets a new device.
    pub(crate) admitting: tokio::sync::Mutex<()>,
}

/// A member who lives here.
pub(crate) struct Member {
    pub(crate) did: Did,
    name: String,
    /// What this server signs with.
    pub(crate) device: Device,
    /// Held from choosing what an edit builds on until it is in the outbox, or is staged here.
    pub(crate) turn: Arc<tokio::sync::Mutex<Vec<Staged>>>,
    /// Held while their edits are fetched from another of their servers.
    pub(crate) intake: tokio::sync::Mutex<()>,
    /// Says that they have had a new edit or verdict.
    pub(crate) news: tokio::sync::watch::Sender<()>,
}

/// An edit that waits to share a sync with its member's next ones.
pub(crate) struct Staged {
    pub(crate) edit: Prepared,
    /// What its member called its channel, if it is a post.
    pub(crate) channel: Option<String>,
    /// Told whether it could be sent once it is stored, or `None` if it was not stored.
    pub(crate) is_stored: tokio::sync::oneshot::Sender<Option<Result<(), Error>>>,
}

impl Member {
    /// Someone who has granted this server a key, and does not live here.
    pub(crate) fn unsettled(device: Device) -> Self {
        Self {
            did: device.author,
            name: String::new(),
            device,
            turn: Default::default(),
            intake: Default::default(),
            news: Default::default(),
        }
    }

    /// Their name on this server.
    pub(crate) fn name(&self) -> &str {
        &self.name
    }
}

/// The members, oldest first.
#[derive(Default)]
pub(crate) struct Roster {
    all: Vec<Arc<Member>>,
    /// Each one's place, under their name and under their DID.
    places: HashMap<String, usize>,
}

impl Roster {
    pub(crate) async fn load(db: &Database, keys: &KeyFiles) -> Result<Self, Error> {
        let mut loaded = Self::default();
        for row in db.read(members::all).await? {
            let seed = keys.load(row.device)?.ok_or_else(|| {
                Error::NotFound(format!(
                    "keys/{}.key, which signs for {}, is missing; restore it from a backup",
                    row.device, row.name
                ))
            })?;
            let device = Device {
                author: row.did,
                key: seed.key(),
                grant: Some(row.grant),
            };
            loaded.put(row.name, device);
        }
        Ok(loaded)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Member>> {
        self.all.iter()
    }

    /// The member whom this key signs for here.
    pub(crate) fn with_key(&self, key: PublicKey) -> Option<Arc<Member>> {
        self.iter()
            .find(|it| it.device.key.public() == key)
            .cloned()
    }

    #[expect(clippy::indexing_slicing, reason = "the places are those of the list")]
    pub(crate) fn get(&self, name_or_did: &str) -> Option<&Arc<Member>> {
        self.places.get(name_or_did).map(|&place| &self.all[place])
    }

    /// Adds a member, or gives one who is here a new device.
    fn put(&mut self, name: String, device: Device) -> Arc<Member> {
        let did = device.author;
        let turn = self.get(did.as_str()).map(|old| old.turn.clone());
        let place = *self.places.entry(did.to_string()).or_insert(self.all.len());
        self.places.insert(name.clone(), place);
        let turn = turn.unwrap_or_default();
        let member = Arc::new(Member {
            name,
            turn,
            ..Member::unsettled(device)
        });
        match self.all.get_mut(place) {
            Some(old) => *old = member.clone(),
            None => self.all.push(member.clone()),
        }
        member
    }
}

/// The refusal for a name that no member here has.
pub(crate) fn unknown(name: &str) -> Error {
    Error::NotFound(format!(
        "no member of this personal server is called {name}; see `hearth account list`"
    ))
}

impl Members {
    /// The member that a request names, or else the first, who is made if need be.
    pub(crate) async fn member(&self, named: Option<&str>) -> Result<Arc<Member>, Error> {
        if let Some(name) = named {
            return self
                .roster
                .read()
                .get(name)
                .cloned()
                .ok_or_else(|| unknown(name));
        }
        let first = || self.roster.read().all.first().cloned();
        if let Some(first) = first() {
            return Ok(first);
        }
        let _admitting = self.admitting.lock().await;
        match first() {
            Some(first) => Ok(first),
            None => self.admit(FIRST_NAME.into(), Origin::New).await,
        }
    }

    pub(crate) async fn add_member(&self, request: AddMember) -> Result<Identity, Error> {
        // New members can share a sync. But one must be first, and a member has one device here.
        let alone = !matches!(request.origin, Origin::New) || self.roster.read().all.is_empty();
        let _admitting = if alone {
            Some(self.admitting.lock().await)
        } else {
            None
        };
        let member = self.admit(request.name, request.origin).await?;
        Ok(self.identity(&member))
    }

    pub(crate) fn residents(&self) -> Residents {
        let all = self.roster.read().all.clone();
        let members = all.iter().map(|member| self.identity(member)).collect();
        Residents { members }
    }

    pub(crate) fn identity(&self, member: &Member) -> Identity {
        Identity {
            did: member.did,
            name: member.name.clone(),
            device: member.device.key.public(),
            root_key_here: member.did.root_key().is_ok_and(|root| self.keys.has(root)),
        }
    }

    async fn admit(&self, name: String, origin: Origin) -> Result<Arc<Member>, Error> {
        let fresh = Seed::random();
        let granted_by = |root: &Seed| Device::granted(&root.key(), fresh.key());
        let (device, secrets) = match origin {
            Origin::New => {
                let root = Seed::random();
                (granted_by(&root), vec![root, fresh])
            }
            Origin::Phrase(phrase) => {
                let root = Seed::from_phrase(&phrase)?;
                let device = granted_by(&root);
                // Their other devices know this server by its key, so one that still works stays.
                let resident = self.with_sound_device(device.author).await?;
                let key = resident
                    .as_ref()
                    .map_or(&device, |it| &it.device)
                    .key
                    .public();
                self.hear_of_epoch().await;
                self.vouch_for(&root.key(), &[key]).await?;
                if let Some(member) = resident {
                    return Ok(member);
                }
                (device, vec![fresh])
            }
            Origin::Grant(grant) => (self.granted_device(&grant)?, Vec::new()),
        };
        self.settle_in(name, device, secrets).await
    }

    /// This member, if they live here and their device is not known to be revoked.
    async fn with_sound_device(&self, did: Did) -> Result<Option<Arc<Member>>, Error> {
        let Some(member) = self.roster.read().get(did.as_str()).cloned() else {
            return Ok(None);
        };
        // A restored server's key that has been refused cannot ask a private group whether it is revoked.
        let unchecked = self.db.read(move |db| restored::groups_of(db, &did));
        if !unchecked.await?.is_empty() {
            return Ok(None);
        }
        let key = member.device.key.public();
        Ok((!self.is_revoked(&member, key).await?).then_some(member))
    }

    /// Keys reach the disk before the member does, so a crash leaves no member without them.
    #[expect(clippy::expect_used, reason = "every device here is granted")]
    pub(crate) async fn settle_in(
        &self,
        name: String,
        device: Device,
        secrets: Vec<Seed>,
    ) -> Result<Arc<Member>, Error> {
        let name = self.name_for(&device.author, name)?;
        self.keys.save(secrets).await?;
        let row = members::Row {
            did: device.author,
            name: name.clone(),
            device: device.key.public(),
            grant: device.grant.expect("every device here is granted"),
        };
        self.db.write(move |db| members::put(db, &row)).await?;
        self.link.lock().add_device(device.clone());
        Ok(self.roster.write().put(name, device))
    }

    /// A member who is here already keeps their name. A newcomer's must be free.
    pub(crate) fn name_for(&self, did: &Did, name: String) -> Result<String, Error> {
        let members = self.roster.read();
        if let Some(member) = members.get(did.as_str()) {
            return Ok(member.name.clone());
        }
        Invalid::within("the number of members", members.all.len() + 1, MEMBERS)?;
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if !(1..=NAME_BYTES).contains(&name.len()) || !name.bytes().all(plain) {
            return Err(Error::Invalid(format!(
                "a member's name here is 1 to {NAME_BYTES} letters, digits, dots, dashes and \
                 underscores; choose another"
            )));
        }
        if members.get(&name).is_some() {
            return Err(members::name_taken(&name));
        }
        Ok(name)
    }
}
