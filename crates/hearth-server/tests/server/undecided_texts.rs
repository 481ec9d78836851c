//! A text whose edit has no verdict is kept for as long as that can be saved, and no longer.

use std::time::Duration;

use hearth_core::wire::{Outcome, Submission};
use hearth_core::{Action, Content, Edit, EditId, Nonce, Wait};

use crate::bodies::{TEXT, attach, copies, setting, until_copies};
use crate::calls::newest;
use crate::handover::{long_text, with_an_outsider};
use crate::lines::BULK;
use crate::support::{Client, Cluster, Group, Member, eventually, verdicts};

const FIRST: &[u8] = b"the first version";

/// Replaces the first version of `post`.
pub(crate) fn revision(post: EditId, text: &[u8]) -> Action {
    Action::Revise {
        post,
        replaces: post,
        content: Content::of(text),
    }
}

#[tokio::test]
async fn a_revision_that_reaches_its_leader_after_its_text_has_gone_is_not_saved() {
    let (owner, text) = (Member::new(), long_text());
    let (lines, group, outsider, _) = with_an_outsider(&owner).await;
    let (cluster, mut posts) = (&lines.cluster, Vec::new());
    let mut client = cluster.connect(outsider).await;
    for _ in 0..3 {
        posts.push(client.post(&owner, group, FIRST).await.0);
    }
    let urgent = [
        revision(posts[1], &text),
        Action::Retract { post: posts[2] },
    ];
    let runs = [
        owner.edit(group.id, revision(posts[0], &text)).1,
        owner.run(Some(group.id), urgent).1,
    ];
    let leader = cluster.leader(group.id).await;
    lines.close(outsider, leader, BULK);
    (lines.slow_down(&[outsider], &[leader], Duration::from_secs(32))).await;
    let runs = runs.map(|it| attach(it, &text, false));
    assert_eq!(verdicts(&client.submit(&runs).await), None);
    assert!(copies(cluster.folder.path(), TEXT) > 0);

    // This follows them on the slow line.
    let last = owner.posts(group, 1);
    lines.speed_up();
    client.save(&last).await;
    until_copies(cluster, TEXT, 0).await;
    let mut reader = cluster.connect(leader).await;
    let shown = reader.call(newest(group), None).await.unwrap().posts;
    for post in &shown[..2] {
        assert_eq!(post.body.as_deref(), Some(FIRST));
    }
}

/// An edit of [`TEXT`] that waits for one that never comes.
fn waiting(owner: &Member, group: Group, action: Action) -> (EditId, Submission) {
    let edit = Edit {
        created_us: std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64,
        nonce: Nonce(rand::random()),
        after: Some(owner.edit(group.id, group.post(FIRST)).0),
        action,
    };
    let draft = owner.device.draft(Some(group.id), &edit).unwrap();
    let run = Submission {
        run: owner.device.seal(Some(group.id), [&draft].into_iter()),
        ..owner.posts(group, 1).remove(0)
    };
    (draft.id, attach(run, TEXT, false))
}

/// Sends a run that gets no verdict, and so keeps its text from lapsing, until the nodes have `count` copies.
async fn resend_until(cluster: &Cluster, client: &mut Client, run: &Submission, count: usize) {
    eventually(&format!("the nodes have {count} copies"), async || {
        let outcomes = client.submit(std::slice::from_ref(run)).await;
        assert_eq!(verdicts(&outcomes), None);
        (copies(cluster.folder.path(), TEXT) == count).then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_text_of_a_post_that_waits_goes_with_its_owners_retraction_and_nobody_elses() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, run) = waiting(&owner, group, group.post(TEXT));
    let (stranger, elsewhere) = (client.join(group).await, client.found(&owner).await);
    client.act(&stranger, group, Action::Retract { post }).await;
    (client.act(&owner, elsewhere, Action::Retract { post })).await;
    resend_until(&cluster, &mut client, &run, 3).await;
    client.act(&owner, group, Action::Retract { post }).await;
    resend_until(&cluster, &mut client, &run, 0).await;
}

#[tokio::test]
async fn the_text_of_a_revision_that_waits_is_not_kept_once_its_post_is_retracted() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, FIRST).await;
    let (_, run) = waiting(&owner, group, revision(post, TEXT));
    resend_until(&cluster, &mut client, &run, 3).await;
    client.act(&owner, group, Action::Retract { post }).await;
    resend_until(&cluster, &mut client, &run, 0).await;

    // After a restart only its state knows.
    cluster.stop(3);
    cluster.start_node(3);
    cluster.ready().await;
    let mut client = cluster.connect(3).await;
    client.submit(std::slice::from_ref(&run)).await;
    client.post(&owner, group, FIRST).await;
    resend_until(&cluster, &mut client, &run, 0).await;
}

#[tokio::test]
async fn a_node_with_no_room_for_a_revision_still_says_that_its_shard_has_no_majority() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, FIRST).await;
    (2..=3).for_each(|node| cluster.kill(node));
    eventually("the others are gone", async || {
        let status = cluster.admin(1, "/status").await;
        status["linked"].as_array()?.is_empty().then_some(())
    })
    .await;
    let (mut client, text) = (cluster.connect(1).await, vec![b'x'; 60_000]);
    // Together they are more than a node keeps of texts that have no verdict.
    for _ in 0..500 {
        let run = owner.edit(group.id, revision(post, &text)).1;
        let outcomes = client.submit(&[attach(run, &text, false)]).await;
        let Outcome::Retry(retry) = &outcomes[0] else {
            panic!("it was answered with {outcomes:?}");
        };
        assert_eq!(retry.why, Wait::NoMajority);
    }
}
