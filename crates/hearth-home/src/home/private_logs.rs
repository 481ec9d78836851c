//! Writes to a group and its private logs, on a server that never connects. The tests give the verdicts.

use std::sync::Arc;

use futures_util::future::join;
use hearth_core::{Answer, Did, EditId, GroupId, PostUri, PublicKey, Reason, Rejection, Within};
use serde_json::{Value, json};

use crate::Error;
use crate::api::{EditState, WriteOnce};
use crate::home::Home;
use crate::members::Member;
use crate::store::{removals, rooms};

/// The founder of a private group, which has the role `staff` and the private channel `back`.
struct Founder {
    home: Home,
    member: Arc<Member>,
    group: GroupId,
    _folder: tempfile::TempDir,
}

impl Founder {
    async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::unconnected(folder.path()).await;
        let mut it = Self {
            member: home.members.member(None).await.unwrap(),
            home,
            group: GroupId([0; 20]),
            _folder: folder,
        };
        let profile = json!({"name": "Club", "about": "", "public": false, "open": false});
        let mut seq = 0;
        for change in [
            json!({"found": {"profile": profile}}),
            role("staff"),
            json!({"create_channel": {"name": "back", "role": "staff"}}),
        ] {
            for edit in it.write(change).await.unwrap() {
                (it.group, seq) = (edit.group, seq + 1);
                it.answer(edit.id, Answer::Saved(seq)).await;
            }
        }
        it
    }

    async fn write(&self, change: Value) -> Result<Vec<EditState>, Error> {
        self.write_to(self.group, change, None).await
    }

    async fn write_to(
        &self,
        log: GroupId,
        change: Value,
        once: Option<&str>,
    ) -> Result<Vec<EditState>, Error> {
        let request = WriteOnce {
            group: Some(log.to_string()),
            change: serde_json::from_value(change).unwrap(),
            once: once.map(Into::into),
            first: false,
        };
        let written = self.home.writes.write(&self.member, request).await;
        written.map(|it| it.edits)
    }

    async fn answer(&self, id: EditId, answer: Answer) {
        (self.home.link.lock()).answered(self.group, self.member.did, id, answer);
        self.home.driver.save(false).await.unwrap();
    }

    /// Makes them someone who has signed up for another group, with this room.
    async fn sign_up(&self, room_mib: u64) {
        let (did, bytes) = (self.member.did, room_mib << 20);
        let sql = format!(
            "INSERT INTO sign_up_terms VALUES (zeroblob(20), '{did}', 1, {bytes});
             INSERT INTO sign_ups (member, grp, invite, uses_left, time_ms)
             VALUES ('{did}', zeroblob(20), zeroblob(28), 0, 0)"
        );
        let signing = self.home.db.write(move |db| Ok(db.execute_batch(&sql)?));
        signing.await.unwrap();
    }
}

fn role(name: &str) -> Value {
    json!({"create_role": {"spec": {"name": name, "rank": 1, "permissions": []}}})
}

fn post(channel: &str) -> Value {
    json!({"post": {"channel": channel, "text": "secret plans"}})
}

fn eve() -> Did {
    Did::of(&PublicKey([7; 32]))
}

#[tokio::test]
async fn a_text_is_refused_if_an_edit_that_it_counts_on_fails_while_it_waits() {
    let ban = json!({"ban": {"member": eve(), "on": true}});
    let taking = json!({"assign_role": {"role": "staff", "member": eve(), "on": false}});
    let creation = json!({"create_channel": {"name": "general", "role": "staff"}});
    let (failure, needless) = (Reason::NotPermitted, Reason::NoChange);
    for (premise, channel, reason, is_taken) in [
        (&ban, "back", failure, false),
        (&ban, "general", failure, false),
        (&ban, "back", needless, true),
        (&taking, "back", failure, false),
        (&taking, "general", failure, true),
        (&creation, "general", failure, false),
    ] {
        let it = Founder::new().await;
        let id = it.write(premise.clone()).await.unwrap()[0].id;
        let turn = it.home.intake.turn(&it.member).await;
        let rejection = async {
            let cause = None;
            (it.answer(id, Answer::Rejected(Rejection { reason, cause }))).await;
            drop(turn);
        };
        let (written, ()) = join(it.write(post(channel)), rejection).await;
        assert_eq!(written.is_ok(), is_taken, "{premise} {channel} {reason:?}");
        // Whoever writes after the verdict knows it.
        assert!(it.write(post(channel)).await.is_ok());
    }
}

#[tokio::test]
async fn a_name_that_a_pending_edit_gives_never_means_another_thing() {
    let channel_for = |role| json!({"create_channel": {"name": "plans", "role": role}});
    let limit = json!({"limit_channel": {"channel": "general", "slow_seconds": 5}});
    let creation = json!({"create_channel": {"name": "General", "role": "staff"}});
    let renaming = json!({"rename_channel": {"channel": "back", "name": "general"}});
    for (pending, change) in [
        (creation.clone(), post("general")),
        (creation, limit),
        (renaming, post("general")),
        (role("staff"), channel_for("staff")),
    ] {
        let it = Founder::new().await;
        it.write(pending.clone()).await.unwrap();
        let written = it.write(change).await;
        assert!(matches!(written, Err(Error::NotFound(_))), "{pending}");
    }
}

#[tokio::test]
async fn a_private_logs_id_never_stands_for_its_group() {
    let it = Founder::new().await;
    let log = it.write(post("back")).await.unwrap()[0].group;
    for change in [
        json!({"set_profile": {"public": true}}),
        json!({"leave": {}}),
        json!({"remove": {"member": eve()}}),
        json!({"create_invite": {"uses": 1, "lasts_ms": 1000}}),
        json!({"create_channel": {"name": "plans"}}),
    ] {
        let written = it.write_to(log, change.clone(), None).await;
        assert!(matches!(written, Err(Error::Invalid(_))), "{change}");
    }
}

#[tokio::test]
async fn asking_for_private_shuts_the_group_even_if_the_view_says_that_it_is() {
    let it = Founder::new().await;
    let change = json!({"set_profile": {"name": "Circle", "public": false}});
    let id = it.write(change).await.unwrap()[0].id;
    let first = it.home.writes.own_edit(&it.member, id).await.unwrap();
    let hearth_core::Action::SetProfile { shuts, saw, .. } = first.edit.action else {
        panic!("it is another kind of edit");
    };
    assert!(shuts && saw.is_some_and(|it| !it.public));
}

#[tokio::test]
async fn a_repeated_ban_returns_the_edit_that_gives_its_reason_too() {
    let it = Founder::new().await;
    let ban = json!({"ban": {"member": eve(), "on": true, "reason": "adverts"}});
    let write = async || {
        let edits = it.write_to(it.group, ban.clone(), Some("key")).await;
        Vec::from_iter(edits.unwrap().iter().map(|it| it.id))
    };
    let first = write().await;
    assert_eq!((first.len(), &write().await), (2, &first));
}

#[tokio::test]
async fn private_logs_take_no_room_from_writing_or_from_other_groups() {
    let it = Founder::new().await;
    it.sign_up(40).await;
    let (group, did) = (it.group, it.member.did);
    let log = |number| {
        let channel = EditId([number; 28]);
        Within { group, channel }.log()
    };
    for number in 0..13 {
        let active = hearth_core::Standing::Active;
        (it.home.link.lock()).learn_standing(log(number), did, active, 1);
    }
    it.home.driver.save(false).await.unwrap();
    assert!(it.write(post("general")).await.is_ok());
    let room = it
        .home
        .db
        .read(move |db| rooms::of(db, &did))
        .await
        .unwrap();
    let fits = |log| it.home.link.lock().has_room_for(log, &did, room.as_ref());
    assert!(fits(GroupId([9; 20])) && !fits(log(13)));
}

#[tokio::test]
async fn a_removed_account_stays_until_the_retraction_of_its_report_has_a_verdict() {
    let it = Founder::new().await;
    it.sign_up(200).await;
    let (owner, post) = (eve(), EditId([1; 28]));
    let report = json!({"report": {"post": PostUri { owner, post }, "reason": "rude"}});
    let report = it.write(report).await.unwrap().remove(0);
    let retraction = it.write(json!({"retract": {"post": report.uri}})).await;
    assert_eq!(retraction.unwrap()[0].group, report.group);
    let did = it.member.did;
    let remove = move |db: &_| removals::begin(db, &did).and_then(|_| removals::finish(db));
    assert_eq!(it.home.db.write(remove).await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_post_that_the_host_cannot_be_asked_about_is_not_said_to_be_absent() {
    let it = Founder::new().await;
    let (owner, post) = (eve(), EditId([1; 28]));
    let uri = PostUri { owner, post };
    for named in [None, Some(it.group)] {
        let log = it.home.views.log_with(&it.member, named, uri).await;
        assert!(matches!(log, Err(Error::Unavailable(_))), "{log:?}");
    }
    let found = it.home.views.find_post(&it.member, it.group, post).await;
    assert_eq!(found, crate::views::Sought::Unknown);
}

#[tokio::test]
async fn retracting_everywhere_fails_if_neither_this_server_nor_the_host_names_a_group() {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::unconnected(folder.path()).await;
    let member = home.members.member(None).await.unwrap();
    let everywhere = crate::api::RetractAll { group: None };
    let outcome = home.owning.retract_all(&member, everywhere).await;
    assert!(matches!(outcome, Err(Error::Unavailable(_))));
}
