//! Becoming a member of this server, and of a group, with an invite.
//!
//! The browser makes the root key, and sends only its grant of a key that this server made. Each step
//! can be repeated, so a sign-up that was cut short is finished by trying it again.
//!
//! This lets people join with only a browser. It is off by default, since the operator then stores strangers'
//! records and can act as them. Open it for a community that trusts them (journal/joining-by-a-link.md).

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use hearth_core::page::Invite;
use hearth_core::{Action, Did, Edit, EditId, Invalid, Nonce, Profile, Reason, limits, text};
use serde::{Deserialize, Serialize};

use super::phrase::Proof;
use crate::Error;
use crate::api::{Change, SetSignUps, Settle, SignUpTerms, SignUps, Status, WriteOnce};
use crate::members::Member;
use crate::store::{edits, removals, sign_ups};
use crate::views::CONFIRM_PATIENCE;
use crate::web::App;
use crate::web::gather::Group;
use crate::web::sessions::{Begun, now_ms};
use crate::writes::InviteCode;

/// Each newcomer's room, unless the operator says otherwise, and the most that they can say.
const DISK_BYTES: u64 = 200 << 20;
/// How many may sign up, unless the operator says.
const PEOPLE: u32 = 100;
const MOST_DISK_MIB: usize = 1 << 20;
/// How long the reply waits for the join's verdict, so that the newcomer's first page is the group.
const JOINING_MS: u32 = 5000;

#[derive(Deserialize)]
pub(super) struct Invited {
    invite: String,
    /// The display name that they mean to take.
    name: Option<String>,
}

#[derive(Serialize)]
pub(super) struct Described {
    #[serde(flatten)]
    profile: Profile,
    /// Whether someone has signed up with this invite and that name, and so may be the one who asks.
    has_namesake: bool,
}

#[derive(Deserialize)]
pub(super) struct Newcomer {
    invite: String,
    /// Their display name.
    name: String,
    proof: Proof,
    /// The root key's signature over the challenge's device key.
    grant: Vec<u8>,
}

/// Tells the holder of an invite what it is to, or else why they cannot sign up with it.
pub(super) async fn describe(
    State(app): State<Arc<App>>,
    Json(asked): Json<Invited>,
) -> Result<Json<Described>, Error> {
    let code = read_code(&asked.invite)?;
    asked.name.as_deref().map(naming).transpose()?;
    let (profile, invite) = app.invite_in_force(&code).await?;
    app.db
        .read(move |db| sign_ups::vacancy(db, code.group, &invite, now_ms()))
        .await?;
    let has_namesake = match &asked.name {
        Some(name) => app.has_namesake(code.invite, name).await?,
        None => false,
    };
    Ok(Json(Described {
        profile,
        has_namesake,
    }))
}

/// It runs as a task of its own, so a browser that hangs up cannot stop it half way.
pub(super) async fn sign_up(
    State(app): State<Arc<App>>,
    Json(newcomer): Json<Newcomer>,
) -> Result<Json<Begun>, Error> {
    let done = tokio::spawn(async move { app.sign_up(newcomer).await }).await;
    done.map_err(|error| Error::Unavailable(error.to_string()))?
        .map(Json)
}

/// The action that gives a newcomer their name.
fn naming(name: &str) -> Result<Action, Error> {
    let naming = Action::SetName { name: name.into() };
    match name.is_empty() || naming.is_blank() || name.len() > limits::DISPLAY_NAME_BYTES {
        true => Err(Error::Invalid(
            "That name is empty or too long. Choose another.".into(),
        )),
        false => Ok(naming),
    }
}

fn read_code(text: &str) -> Result<InviteCode, Error> {
    InviteCode::parse(text).ok_or_else(InviteCode::damaged)
}

fn spent_invite() -> Error {
    Error::Forbidden("This invite is used up, too old, or revoked. Ask for a new one.".into())
}

/// What this server calls a newcomer: as much of their display name as such a name can hold, and their tag.
pub(super) fn local_name(name: &str, did: &Did) -> String {
    let mut plain = String::from_iter(name.chars().filter(char::is_ascii_alphanumeric).take(24));
    plain.extend((!plain.is_empty()).then_some('-'));
    plain + Group::tag(did)
}

impl App {
    /// What to call a member outside any group. A newcomer's local name may have lost their name's letters,
    /// which their second edit still has.
    pub(in crate::web) async fn spoken_name(&self, member: &Member) -> Result<String, Error> {
        let (did, tag) = (member.did, Group::tag(&member.did));
        if !member.name().ends_with(tag) {
            return Ok(member.name().into());
        }
        Ok(match self.first_name(did).await? {
            Some(name) if !name.is_ascii() => Group::with_tag(name, &did),
            _ => member.name().into(),
        })
    }

    /// The display name that a newcomer signed up with.
    async fn first_name(&self, did: Did) -> Result<Option<String>, Error> {
        let second = self.db.read(move |db| match edits::next(db, &did, 0)? {
            Some((first, _)) => edits::next(db, &did, first),
            None => Ok(None),
        });
        let Some(Action::SetName { name }) = second.await?.map(|(_, it)| it.edit.action) else {
            return Ok(None);
        };
        Ok(Some(name))
    }

    async fn has_namesake(&self, invite: EditId, name: &str) -> Result<bool, Error> {
        let users = self.db.read(move |db| sign_ups::with_invite(db, invite));
        for did in users.await? {
            if (self.first_name(did).await?).is_some_and(|it| text::same(&it, name)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) async fn set_sign_ups(
        &self,
        member: &Member,
        request: SetSignUps,
    ) -> Result<SignUps, Error> {
        let group = self.views.group_named(member, &request.group).await?;
        let mib = request.disk_bytes.unwrap_or(0) >> 20;
        Invalid::within("a member's room in MiB", mib as usize, MOST_DISK_MIB)?;
        if request.people != Some(0) {
            self.views
                .current_outlook(member, group, CONFIRM_PATIENCE)
                .await?;
        }
        let sponsor = member.did;
        let set = move |db: &_| {
            let old = sign_ups::terms(db, group)?;
            let (people, disk_bytes) = old.map(|it| (it.people, it.disk_bytes)).unzip();
            let people = request
                .people
                .or(people.filter(|it| *it > 0))
                .unwrap_or(PEOPLE);
            let disk_bytes = request.disk_bytes.or(disk_bytes).unwrap_or(DISK_BYTES);
            sign_ups::set_terms(
                db,
                &SignUpTerms {
                    group,
                    sponsor,
                    people,
                    disk_bytes,
                    signed_up: 0,
                    suspended: false,
                },
            )
        };
        self.db.write(set).await?;
        self.sign_ups().await
    }

    pub(crate) async fn sign_ups(&self) -> Result<SignUps, Error> {
        let mut groups = self.db.read(sign_ups::all_terms).await?;
        for terms in &mut groups {
            terms.suspended = self.reader_for(terms).is_none();
        }
        let hourly = self.db.read(sign_ups::hourly).await?;
        Ok(SignUps { groups, hourly })
    }

    pub(crate) async fn limit_sign_ups(&self, hourly: u32) -> Result<SignUps, Error> {
        self.db
            .write(move |db| sign_ups::set_hourly(db, hourly))
            .await?;
        self.sign_ups().await
    }

    /// A member here whose view tells which of a group's invites are in force. Members come and go, so it is
    /// whoever can read the group now.
    pub(super) fn reader_for(&self, terms: &SignUpTerms) -> Option<Did> {
        let mut link = self.link.lock();
        let mut all = Vec::from_iter(link.acting_in(terms.group));
        let inside = all.first().copied();
        all.extend(link.seated(terms.group));
        let reads = |did: &Did| {
            !link.has_forgotten(terms.group, did) && link.view_for(terms.group, did).is_some()
        };
        all.into_iter().find(reads).or(inside)
    }

    pub(crate) async fn remove_sign_up(&self, name: &str) -> Result<SignUps, Error> {
        let did = self.members.member(Some(name)).await?.did;
        let begin = move |db: &_| removals::begin(db, &did);
        if !self.db.write_urgently(begin).await? {
            return Err(Error::Invalid(format!(
                "{name} did not sign up from a link, and so cannot be removed"
            )));
        }
        self.sign_ups().await
    }

    /// A code's group and its invite, if the operator has named that group and the host confirms the invite.
    #[expect(clippy::expect_used, reason = "a shown view has its core")]
    async fn invite_in_force(&self, code: &InviteCode) -> Result<(Profile, Invite), Error> {
        let group = code.group;
        let closed = || {
            Error::Forbidden(
                "This server takes no sign-ups for that group. Tell whoever invited you.".into(),
            )
        };
        let terms = self.db.read(move |db| sign_ups::terms(db, group)).await?;
        let terms = terms.filter(|it| it.people > 0).ok_or_else(closed)?;
        let reader = self.reader_for(&terms).ok_or_else(closed)?;
        let reader = self.members.member(Some(reader.as_str())).await?;
        let visit = self.views.visit(&reader, group, CONFIRM_PATIENCE).await;
        let mut link = self.link.lock();
        let now_ms = link.host_time_ms();
        let core = match visit.and_then(|visit| visit.view(&mut link)) {
            Ok((view, as_of)) if !as_of.stale => view.core().expect("a shown view has its core"),
            Err(Error::Forbidden(_)) => return Err(closed()),
            _ => {
                return Err(Error::Unavailable(
                    "The group cannot be reached now. Try again in a while.".into(),
                ));
            }
        };
        let key = code.secret.key().public();
        let is_it = |it: &&Invite| (it.id, it.key) == (code.invite, key) && it.expires > now_ms;
        let invite = core.invites.iter().find(is_it).ok_or_else(spent_invite)?;
        Ok((core.profile.clone(), invite.clone()))
    }

    #[expect(clippy::indexing_slicing, reason = "a write has an edit")]
    async fn sign_up(&self, newcomer: Newcomer) -> Result<Begun, Error> {
        let (member, is_new) = self.take_newcomer(&newcomer).await?;
        let Newcomer { invite, name, .. } = newcomer;
        let code = read_code(&invite)?;
        let steps = [
            (invite, Change::Join {}),
            (code.group.to_string(), Change::SetName { name }),
        ];
        let mut edits = Vec::new();
        for (step, (group, change)) in steps.into_iter().enumerate() {
            let (group, once) = (
                Some(group),
                Some(format!("sign-up {} {} {step}", member.did, code.invite)),
            );
            edits.push(
                self.writes
                    .write(
                        &member,
                        WriteOnce {
                            group,
                            change,
                            once,
                            first: false,
                        },
                    )
                    .await?
                    .edits[0]
                    .id,
            );
        }
        let settled = self
            .writes
            .settle(
                &member,
                Settle {
                    edits,
                    wait_ms: JOINING_MS,
                },
            )
            .await?;
        // The invite's last use may have gone to someone on another server. This account has nothing in it yet.
        let (did, join) = (member.did, &settled.edits[0]);
        if is_new
            && join.status == Status::Rejected
            && join.reason.as_deref() != Some(Reason::NoChange.code())
        {
            self.db
                .write_urgently(move |db| removals::begin(db, &did))
                .await?;
            return Err(spent_invite());
        }
        self.begin_session(did).await
    }

    /// Everything is checked before the newcomer takes a vacancy. It also says whether their account is new.
    async fn take_newcomer(&self, newcomer: &Newcomer) -> Result<(Arc<Member>, bool), Error> {
        let Newcomer {
            invite,
            name,
            proof,
            grant,
        } = newcomer;
        let ((device, seed), code) = (proof.granted_device(&self.site, grant)?, read_code(invite)?);
        let did = device.author;
        let trial = Edit {
            created_us: 0,
            nonce: Nonce(rand::random()),
            after: None,
            action: naming(name)?,
        };
        device.draft(Some(code.group), &trial)?;
        let has_vacancy = || self.db.read(move |db| sign_ups::has_signed_up(db, &did));
        let invite = match has_vacancy().await? {
            true => None,
            false => Some(self.invite_in_force(&code).await?.1),
        };
        let _admitting = self.members.admitting.lock().await;
        let here = self.members.roster.read().get(did.as_str()).cloned();
        self.site
            .challenges
            .spend(&proof.challenge, hearth_client::now_ms())?;
        if let Some(member) = here {
            return Ok((member, false));
        }
        if let Some(invite) = invite
            && !has_vacancy().await?
        {
            self.db
                .write(move |db| sign_ups::add(db, &did, code.group, &invite, now_ms()))
                .await?;
        }
        let settled = self
            .members
            .settle_in(local_name(name, &did), device, vec![seed])
            .await;
        if settled.is_err() {
            self.db.write_urgently(removals::drop_unfinished).await?;
        }
        Ok((settled?, true))
    }
}
