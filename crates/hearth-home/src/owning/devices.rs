//! A member's root key and devices.
//!
//! Each personal server signs with a device key that it made itself, so no secret ever travels: a
//! new server shows its public key, and gets back the root key's signature over it.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{GetOwnPosts, GetVerdicts};
use hearth_core::{Device, Invalid, PublicKey, limits};

use super::Owning;
use super::search::Traces;
use crate::Error;
use crate::api::{
    DeviceGrant, DeviceRequest, Devices, GrantDevice, Identity, KnownDevice, Phrase, PhraseState,
};
use crate::keys::Seed;
use crate::members::GROUPS_AT_ONCE;
use crate::members::Member;
use crate::store::gaps::{self, Subject};
use crate::store::{edits, members, settings};

impl Owning {
    pub(crate) async fn phrase(&self, member: &Member) -> Result<Phrase, Error> {
        let (did, phrase) = (member.did, self.members.root(member, None)?.phrase());
        // A full or failing disk is when the phrase is needed most, so it is shown even if that cannot be noted.
        let _ = self
            .db
            .write(move |db| settings::note_phrase_shown(db, did))
            .await;
        Ok(Phrase { phrase })
    }

    pub(crate) async fn phrase_state(&self, member: &Member) -> Result<PhraseState, Error> {
        let did = member.did;
        let shown = self
            .db
            .read(move |db| settings::was_phrase_shown(db, did))
            .await?;
        let only_here = !shown && self.members.identity(member).root_key_here;
        Ok(PhraseState { only_here })
    }

    pub(crate) async fn remove_root_key(
        &self,
        member: &Member,
        phrase: &str,
    ) -> Result<Identity, Error> {
        let root = self.members.root(member, Some(phrase))?.key().public();
        if self.keys.has(root) {
            self.keys.erase(root).await?;
        }
        Ok(self.members.identity(member))
    }

    pub(crate) async fn request_device(&self) -> Result<DeviceRequest, Error> {
        let seed = Seed::random();
        let key = seed.key().public();
        self.keys.save(vec![seed]).await?;
        Ok(DeviceRequest { key })
    }

    pub(crate) async fn grant_device(
        &self,
        member: &Member,
        request: GrantDevice,
    ) -> Result<DeviceGrant, Error> {
        let (did, GrantDevice { key, name, phrase }) = (member.did, request);
        Invalid::within("a device's name in bytes", name.len(), limits::NAME_BYTES)?;
        let root = self.members.root(member, phrase.as_deref())?.key();
        let known = self.devices(member).await?.devices;
        if key.is_weak()
            || key == root.public()
            || known.iter().any(|it| it.key == key && it.revoked)
        {
            return Err(Error::Invalid(
                "this key is revoked, or is no device key; make one with `hearth device request`"
                    .into(),
            ));
        }
        let device = KnownDevice {
            key,
            name,
            revoked: false,
        };
        let note = move |db: &_| {
            gaps::confirm(db, &did, Subject::Device(key))?;
            members::note_device(db, &did, &device)
        };
        self.db.write(note).await?;
        self.members.vouch_for(&root, &[key]).await?;
        let grant = format!("{did}-{key}-{}", Device::grant(&root, key));
        Ok(DeviceGrant { grant })
    }

    pub(crate) async fn devices(&self, member: &Member) -> Result<Devices, Error> {
        let (did, this) = (member.did, member.device.key.public());
        let list = move |db: &_| {
            let (devices, pending) = (members::devices(db, &did)?, members::unenforced(db, &did)?);
            Ok(Devices {
                this,
                devices,
                pending,
            })
        };
        self.db.read(list).await
    }

    /// The same, once the host has been asked about the revocations that it is not known to enforce.
    pub(crate) async fn list_devices(&self, member: &Member) -> Result<Devices, Error> {
        for key in self.devices(member).await?.pending {
            let is_online = self.link.lock().trouble().is_none();
            if is_online && !self.host_confirms_revocation(member, key).await? {
                self.members.host_says_revoked(member, key).await?;
            }
        }
        self.devices(member).await
    }

    /// Whether a fresh reply is about a group whose log has the revocation. That takes no membership.
    async fn host_confirms_revocation(
        &self,
        member: &Member,
        key: PublicKey,
    ) -> Result<bool, Error> {
        let did = member.did;
        let made = self.db.read(move |db| edits::revocations(db, &did)).await?;
        let logged = made
            .iter()
            .filter(|it| it.revokes() == Some(key) && it.is_logged());
        let questions = Vec::from_iter(logged.map(|it| GetVerdicts {
            group: it.group,
            ids: Vec::new(),
            runs: vec![it.run.clone()],
            signed: false,
        }));
        let mut is_confirmed = stream::iter(questions)
            .map(|it| self.link.call(&member.device, it))
            .buffer_unordered(GROUPS_AT_ONCE)
            .any(|reply| {
                std::future::ready(reply.is_ok_and(|it| !it.stale && !it.verdicts.is_empty()))
            })
            .await;
        let logged_in = self.db.read(move |db| members::logged_in(db, &did, key));
        if let Some(group) = logged_in.await?.filter(|_| !is_confirmed) {
            is_confirmed = self
                .views
                .own_posts(member, GetOwnPosts::after(group, 0))
                .await
                .is_ok();
        }
        if is_confirmed {
            let note = move |db: &_| members::note_enforced(db, &did, key);
            self.db.write(note).await?;
        }
        Ok(is_confirmed)
    }

    /// Learns of the member's other devices, lost ones included, from what they signed.
    pub(crate) async fn find_devices(&self, member: &Member) -> Result<Devices, Error> {
        let (did, mut traces, mut searched) = (member.did, Traces::default(), Ok(()));
        let memberships = self.link.lock().memberships(&did);
        let listed = self.groups_at_host(member, usize::MAX).await;
        if listed.is_none() {
            searched = Err(Error::Unavailable(
                "the host cannot list your groups now; try again later".into(),
            ));
        }
        let known = memberships.iter().map(|it| it.group);
        for group in BTreeSet::from_iter(known.chain(listed.unwrap_or_default())) {
            traces.reached = 0;
            if let Err(problem) = self.search(member, group, true, &mut traces).await
                && problem.error == ProblemCode::Unavailable
            {
                searched = Err(Error::Unavailable(format!(
                    "{group} could not be searched ({problem}); try again later"
                )));
            }
        }
        let noted = self.db.write(move |db| {
            for key in traces.devices {
                let (name, revoked) = (String::new(), false);
                members::note_device(db, &did, &KnownDevice { key, name, revoked })?;
            }
            (traces.revoked.into_iter()).try_for_each(|key| members::note_enforced(db, &did, key))
        });
        noted.await.and(searched)?;
        self.devices(member).await
    }
}
