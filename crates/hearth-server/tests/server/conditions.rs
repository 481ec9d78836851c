//! Whose word a node takes about the order of a member's edits.

use hearth_core::wire::{Outcome, Submission};
use hearth_core::{Action, Answer, Condition, Conditions, Edit, EditId, Nonce, Reason};

use crate::access::{Paths, two_devices};
use crate::reader::connect;
use crate::support::{Cluster, Member, eventually};

#[tokio::test]
async fn only_a_live_device_of_its_authors_gets_a_text_rejected_on_every_path() {
    let mut paths = Paths::private().await;
    let (group, writer) = (paths.group, &mut paths.writer);
    let ([kept, lost], stranger) = (two_devices(), Member::new());
    (writer.act(&kept, group, Action::Join { invitation: None })).await;
    let (member, on) = (stranger.device.author, true);
    let (id, ban) = kept.edit(group.id, Action::Ban { member, on });
    writer.decide(&[ban]).await;
    let guarded = |by: Option<&Member>| {
        let (post, mut run) = kept.edit(group.id, group.post(b"text"));
        let mut conditions = Conditions::default();
        conditions.guards.push(Condition { edit: 0, id });
        by.inspect(|it| conditions.sign(&it.device, [&post].into_iter()));
        run.conditions = Some(conditions.into());
        run
    };
    let fate = async |address, by| match &connect(address).await.submit(&[guarded(by)]).await[0] {
        Outcome::Refused(_) => Some("refused"),
        Outcome::Answers(all) => match all[0] {
            Answer::Rejected(it) => Some(it.reason.code()),
            Answer::Retry(it) => (it.edit == Some(id)).then_some("waiting"),
            Answer::Saved(_) => Some("saved"),
        },
        Outcome::Retry(_) => None,
    };
    let expect = async |by, expected| {
        for address in paths.addresses {
            let found = eventually("an answer", async || fate(address, by).await).await;
            assert_eq!(found, expected);
        }
    };
    expect(Some(&lost), Reason::DependencyRejected.code()).await;
    expect(None, "waiting").await;
    expect(Some(&stranger), "refused").await;

    let (own, key) = (writer.found(&kept).await, lost.device.key.public());
    (writer.act(&kept, own, Action::RevokeKey { key, sig: None })).await;
    for address in paths.addresses {
        paths.until_refused(address, &lost).await;
    }
    expect(Some(&lost), "waiting").await;
}

#[tokio::test]
async fn a_client_of_the_first_release_frees_a_chain_with_one_abandonment() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let follower = |after| {
        let edit = Edit {
            created_us: 1,
            nonce: Nonce([0; 8]),
            after: Some(after),
            action: group.post(b"text"),
        };
        let draft = owner.device.draft(Some(group.id), &edit).unwrap();
        let run = owner.device.seal(Some(group.id), [&draft].into_iter());
        (
            draft.id,
            Submission {
                run,
                bodies: Vec::new(),
                ..owner.posts(group, 1).remove(0)
            },
        )
    };
    let (edit, first) = follower(EditId([1; 28]));
    client.act(&owner, group, Action::Abandon { edit }).await;
    client.decide(&[first]).await;
    assert_eq!(client.save(&[follower(edit).1]).await, [4]);
}
