//! An owner is told that a text is stored only once a majority has it on disk.

use hearth_core::wire::call::{GetOwnPosts, KeepTexts, Keeping, Method, OwnText, Paid, PaidTexts};
use hearth_core::wire::{
    ClientMessage, Outcome, Problem, ProblemCode, Request, ServerMessage, Submission,
};
use hearth_core::{Action, Answer, Content, EditId, Wait};

use crate::bodies::{TEXT, attach, setting, until_copies};
use crate::offers::while_supplying;
use crate::support::{Client, Cluster, Group, Member, eventually};

/// Saves a post, with its text unless it is `bare`.
pub(crate) async fn save(
    client: &mut Client,
    owner: &Member,
    group: Group,
    text: &[u8],
    bare: bool,
) -> OwnText {
    let (edit, run) = owner.edit(group.id, group.post(text));
    let run = if bare { run } else { attach(run, text, false) };
    let (seq, revises) = (client.save(&[run]).await[0], None);
    OwnText { edit, seq, revises }
}

/// Keeps a node whose journal has no file open from making one, until the file that this gives is removed.
fn block_journal(cluster: &Cluster, node: usize) -> std::path::PathBuf {
    let journal = cluster.configs[&node].data.join("bodies/journal");
    std::fs::remove_dir_all(&journal).ok();
    std::fs::write(&journal, "").unwrap();
    journal
}

/// Asks the first node, until it can answer.
pub(crate) async fn keep(
    cluster: &Cluster,
    asker: &Member,
    group: Group,
    texts: &[OwnText],
) -> Result<Vec<Keeping>, Problem> {
    eventually("the node answers", async || {
        let mut client = cluster.connect(1).await;
        let (group, texts) = (group.id, texts.to_vec());
        let (call, pass) = (
            KeepTexts { group, texts }.into_call(),
            Some(client.pass(&asker.device)),
        );
        client
            .send(ClientMessage::Call(
                Request {
                    token: 0,
                    call,
                    pass,
                }
                .into(),
            ))
            .await;
        let ServerMessage::Reply(response) = client.receive().await? else {
            return None;
        };
        match KeepTexts::output(response.reply) {
            Ok(kept) => (!kept.stale).then_some(Ok(kept.texts)),
            Err(problem) => (problem.error != ProblemCode::Unavailable).then_some(Err(problem)),
        }
    })
    .await
}

pub(crate) async fn until_kept(
    cluster: &Cluster,
    owner: &Member,
    group: Group,
    texts: &[OwnText],
    states: &[Keeping],
) {
    let is_so =
        async || (keep(cluster, owner, group, texts).await.unwrap() == states).then_some(());
    eventually(&format!("the texts are {states:?}"), is_so).await;
}

#[tokio::test]
async fn a_text_that_came_bare_is_owed_until_its_owner_has_supplied_it_to_a_majority() {
    let (cluster, mut client, owner, group) = setting().await;
    let texts = [
        save(&mut client, &owner, group, b"came with its edit", false).await,
        save(&mut client, &owner, group, TEXT, true).await,
    ];
    until_kept(
        &cluster,
        &owner,
        group,
        &texts,
        &[Keeping::Stored, Keeping::Owed],
    )
    .await;
    let paid = until_kept(&cluster, &owner, group, &texts, &[Keeping::Stored; 2]);
    while_supplying(&cluster, 2, &owner, TEXT, paid).await;
    assert!(
        (1..=3)
            .filter(|it| cluster.copies_on(*it, TEXT) > 0)
            .count()
            >= 2
    );

    let stranger = keep(&cluster, &Member::new(), group, &texts).await;
    assert_eq!(stranger.unwrap_err().error, ProblemCode::NotFound);
    let too_many = keep(&cluster, &owner, group, &[texts[0]; 1001]).await;
    assert_eq!(too_many.unwrap_err().error, ProblemCode::InvalidRequest);
}

#[tokio::test]
async fn a_text_that_is_withdrawn_or_replaced_is_needless_and_a_call_takes_in_only_so_much() {
    let (cluster, mut client, owner, group) = setting().await;
    let (long, mut texts) = (vec![b'x'; 20_000], Vec::new());
    for _ in 0..6 {
        texts.push(save(&mut client, &owner, group, &long, true).await);
    }
    let [first, second, post] = [0, 1, 2].map(|it| texts[it].edit);
    let hiding = Action::Hide {
        post: second,
        on: true,
    };
    client.act(&owner, group, hiding).await;
    for post in [first, second] {
        client.act(&owner, group, Action::Retract { post }).await;
    }
    let content = Content::of(TEXT);
    let (edit, run) = owner.edit(
        group.id,
        Action::Revise {
            post,
            replaces: post,
            content,
        },
    );
    let (seq, revises) = (
        client.save(&[attach(run, TEXT, false)]).await[0],
        Some(post),
    );
    texts.insert(0, OwnText { edit, seq, revises });

    use Keeping::{Needless, Owed, Stored};
    let all_but_the_last = [Stored, Needless, Needless, Needless, Owed, Owed];
    until_kept(&cluster, &owner, group, &texts, &all_but_the_last).await;
}

#[tokio::test]
async fn a_text_that_only_one_replica_can_write_is_not_saved_and_still_owed() {
    let mut cluster = Cluster::write(3, |layout| layout.shards = 1);
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    let (mut client, owner) = (cluster.connect(3).await, Member::new());
    let group = client.found(&owner).await;
    (1..=2).for_each(|node| _ = block_journal(&cluster, node));
    // A file cannot be made where a folder is.
    for (node, file) in (1..=2).flat_map(|node| (0..500).map(move |file| (node, file))) {
        std::fs::create_dir_all(cluster.configs[&node].data.join(format!("bodies/0/{file}")))
            .unwrap();
    }
    let (edit, bare) = owner.edit(group.id, group.post(TEXT));
    let run = attach(bare.clone(), TEXT, false);
    until_put_off(&mut client, &run).await;
    let seq = client.save(&[bare]).await[0];
    let text = OwnText::of(edit, edit, seq);
    until_copies(&cluster, TEXT, 1).await;
    // A repeated submission gets no more than the first.
    until_put_off(&mut client, &run).await;
    assert_eq!(
        keep(&cluster, &owner, group, &[text]).await.unwrap(),
        [Keeping::Owed]
    );
    for file in 0..500 {
        std::fs::remove_dir(cluster.configs[&1].data.join(format!("bodies/0/{file}"))).ok();
    }
    assert_eq!(client.save(&[run]).await, [seq]);
    assert_eq!(cluster.copies_on(1, TEXT), 1);
}

/// Submits a run until its first edit is put off for its text, and gives the answers. That must never be saved.
async fn until_put_off(client: &mut Client, run: &Submission) -> Vec<Answer> {
    eventually("the text is what holds it up", async || {
        let Outcome::Answers(answers) = client.submit(std::slice::from_ref(run)).await.pop()?
        else {
            return None;
        };
        assert_eq!(answers[0].verdict(), None);
        matches!(answers[0], Answer::Retry(it) if it.why == Wait::Text).then_some(answers)
    })
    .await
}

/// Saves a post whose sender wants word of its text.
async fn save_owing(client: &mut Client, owner: &Member, group: Group, uncached: bool) -> EditId {
    let (edit, run) = owner.edit(group.id, group.post(TEXT));
    let run = attach(run, TEXT, uncached);
    client.save(&[Submission { owes: true, ..run }]).await;
    edit
}

async fn next_word(client: &mut Client) -> Vec<PaidTexts> {
    loop {
        if let ServerMessage::Paid(Paid { epoch, texts }) = client.receive().await.unwrap()
            && !texts.is_empty()
        {
            assert_eq!(epoch, 1);
            return texts;
        }
    }
}

#[tokio::test]
async fn a_sender_who_owes_a_text_is_told_unasked_once_a_majority_has_it_on_disk() {
    let (mut cluster, mut client, owner, group) = setting().await;
    save(&mut client, &owner, group, b"not owed", false).await;
    save_owing(&mut client, &owner, group, true).await;
    let paid = PaidTexts {
        group: group.id,
        author: owner.device.author,
        edits: vec![save_owing(&mut client, &owner, group, false).await],
    };
    assert_eq!(next_word(&mut client).await, [paid]);
    let holders = (1..=3).filter(|it| cluster.copies_on(*it, TEXT) > 0);
    assert!(holders.count() >= 2);

    cluster.kill(3);
    let edit = save_owing(&mut client, &owner, group, false).await;
    assert_eq!(next_word(&mut client).await[0].edits, [edit]);
}

#[tokio::test]
async fn a_text_that_only_one_replica_can_write_is_not_called_paid_and_holds_up_nothing_else() {
    let cluster = Cluster::start_with(3, |layout| layout.shards = 2).await;
    let (mut client, owner) = (cluster.connect(3).await, Member::new());
    let mut groups = [None; 2];
    while groups.iter().any(Option::is_none) {
        let group = client.found(&owner).await;
        let place = cluster.admin(3, &format!("/groups/{}", group.id)).await;
        groups[usize::from(place["shard"] != "0")] = Some(group);
    }
    for (node, file) in (1..=2).flat_map(|node| (0..500).map(move |file| (node, file))) {
        let path = cluster.configs[&node].data.join(format!("bodies/0/{file}"));
        std::fs::create_dir_all(path).unwrap();
    }
    (1..=2).for_each(|node| _ = block_journal(&cluster, node));
    let [broken, sound] = groups.map(Option::unwrap);
    let post = save(&mut client, &owner, broken, b"bare", true).await.edit;
    let both = vec![broken.post(TEXT), Action::Retract { post }];
    let run = attach(owner.run(Some(broken.id), both).1, TEXT, false);
    let answers = until_put_off(&mut client, &Submission { owes: true, ..run }).await;
    assert!(matches!(answers[1], Answer::Saved(_)));
    for _ in 0..2 {
        let edit = save_owing(&mut client, &owner, sound, false).await;
        let word = next_word(&mut client).await;
        assert_eq!((word.len(), &word[0].edits[..]), (1, &[edit][..]));
    }
}

#[tokio::test]
async fn a_former_member_is_asked_for_a_missing_text_though_no_recent_unhiding_names_it() {
    let (cluster, mut client, owner, group) = setting().await;
    let member = client.join(group).await;
    save(&mut client, &member, group, TEXT, true).await;
    client.act(&member, group, Action::Leave {}).await;
    for _ in 0..70_000 / 250 {
        let (ids, chat) = owner.run(Some(group.id), (0..249).map(|_| group.post(b"chat")));
        client.save(&[chat]).await;
        client
            .act(
                &owner,
                group,
                Action::Hide {
                    post: ids[0],
                    on: true,
                },
            )
            .await;
    }
    let has_listed_and_supplied = async || {
        let mut asker = cluster.connect(1).await;
        let request = Request {
            token: 0,
            call: GetOwnPosts::after(group.id, 0).into_call(),
            pass: Some(asker.pass(&member.device)),
        };
        asker.send(ClientMessage::Call(request.into())).await;
        asker.receive().await?;
        (1..=3)
            .all(|node| cluster.copies_on(node, TEXT) == 1)
            .then_some(())
    };
    let recalled = eventually("it is recalled", has_listed_and_supplied);
    while_supplying(&cluster, 1, &member, TEXT, recalled).await;
}

/// A lone node saves a post, and can then make no file in its cache, and perhaps no journal. It is sent a revision to [`TEXT`],
/// crashes, and starts with a sound disk. Gives the text that it then has for the post.
async fn text_after_a_crash_while_revising(has_journal: bool) -> Option<Vec<u8>> {
    let mut cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (post, _) = client.post(&owner, group, b"as it was").await;
    cluster.stop(1);
    let data = &cluster.configs[&1].data;
    let names = (0..500).map(|file| data.join(format!("bodies/0/{file}")));
    let blocks = Vec::from_iter(names.filter(|it| !it.exists()));
    (blocks.iter()).for_each(|it| std::fs::create_dir_all(it).unwrap());
    let journal = (!has_journal).then(|| block_journal(&cluster, 1));
    cluster.start_node(1);
    cluster.ready().await;
    let (replaces, content) = (post, Content::of(TEXT));
    let (_, run) = owner.edit(
        group.id,
        Action::Revise {
            post,
            replaces,
            content,
        },
    );
    let (mut client, runs) = (cluster.connect(1).await, [attach(run, TEXT, false)]);
    if has_journal {
        client.save(&runs).await;
        // The cache has had its turn, and has lost the text.
        let has_failed = async || (cluster.copies_on(1, b"as it was") == 0).then_some(());
        eventually("the first version is erased", has_failed).await;
    } else {
        eventually("the text is what holds it up", async || {
            let Outcome::Retry(retry) = client.submit(&runs).await.pop()? else {
                panic!("it was proposed");
            };
            (retry.why == Wait::Text).then_some(())
        })
        .await;
    }
    cluster.kill(1);
    (blocks.iter()).for_each(|it| _ = std::fs::remove_dir(it));
    journal.inspect(|it| std::fs::remove_file(it).unwrap());
    cluster.start_node(1);
    cluster.ready().await;
    let fresh = eventually("a read is fresh", async || {
        let mut reader = cluster.connect(1).await;
        let posts = reader.call(crate::calls::newest(group), None).await;
        posts.ok().filter(|it| !it.stale)
    });
    Some(fresh.await.posts.pop()?.body?.to_vec())
}

#[tokio::test]
async fn a_revision_gets_no_number_while_its_text_cannot_be_synced() {
    let text = text_after_a_crash_while_revising(false).await;
    assert_eq!(text.as_deref(), Some(&b"as it was"[..]));
}

#[tokio::test]
async fn the_text_of_a_revision_that_has_its_number_outlasts_a_crash_before_it_is_cached() {
    let text = text_after_a_crash_while_revising(true).await;
    assert_eq!(text.as_deref(), Some(TEXT));
}

#[tokio::test]
async fn a_text_that_its_cache_keeps_losing_leaves_the_journal_once_it_is_retracted() {
    let cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let bodies = cluster.configs[&1].data.join("bodies");
    let blocks = Vec::from_iter((0..500).map(|file| bodies.join(format!("0/{file}"))));
    (blocks.iter()).for_each(|it| std::fs::create_dir_all(it).unwrap());
    let (post, _) = client.post(&owner, group, TEXT).await;
    client.post(&owner, group, b"it stands").await;
    client.act(&owner, group, Action::Retract { post }).await;
    until_copies(&cluster, TEXT, 0).await;
    assert_eq!(cluster.copies_on(1, b"it stands"), 1);
    (blocks.iter()).for_each(|it| _ = std::fs::remove_dir(it));
    until_copies(&cluster, b"it stands", 1).await;
}

#[tokio::test]
async fn runs_keep_their_order_behind_a_revision_and_a_rejected_one_leaves_no_text() {
    let (cluster, mut client, owner, group) = setting().await;
    let revise = |member: &Member, post, text| {
        let (replaces, content) = (post, Content::of(text));
        let (_, run) = member.edit(
            group.id,
            Action::Revise {
                post,
                replaces,
                content,
            },
        );
        attach(run, text, false)
    };
    let mut rounds = 0;
    // Runs that are put off lose their turn.
    let (seq, verdicts) = eventually("no run of a round is put off", async || {
        let (post, seq) = client.post(&owner, group, b"as it was").await;
        let runs = [
            revise(&Member::new(), post, b"a stranger's"),
            revise(&owner, post, TEXT),
            owner.edit(group.id, group.post(b"next")).1,
        ];
        let outcomes = client.submit(&runs).await;
        client.decide(&runs).await;
        rounds += 1;
        Some((seq, crate::support::verdicts(&outcomes)?))
    })
    .await;
    assert_eq!(
        crate::support::numbers(verdicts[1..].into()),
        [seq + 1, seq + 2]
    );
    until_copies(&cluster, b"a stranger's", 0).await;
    until_copies(&cluster, TEXT, 3 * rounds).await;
}

#[tokio::test]
async fn a_post_keeps_some_text_while_that_of_its_revision_is_pending() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    let (later, _) = client.post(&owner, group, b"regretted").await;
    let revise = |post| Action::Revise {
        post,
        replaces: post,
        content: Content::of(b"corrected"),
    };
    let [bare, doomed] = [post, later].map(|it| owner.edit(group.id, revise(it)).1);
    let mut unsigned = bare.clone();
    unsigned.conditions.get_or_insert_default().textless = vec![0];
    let damaged = attach(bare.clone(), b"another text", false);
    let flagged = attach(bare.clone(), b"corrected", true);
    for run in [bare.clone(), unsigned, damaged, flagged, doomed.clone()] {
        eventually("it waits", async || {
            let Outcome::Answers(all) = client.submit(std::slice::from_ref(&run)).await.pop()?
            else {
                return None;
            };
            assert_eq!(all[0].verdict(), None);
            matches!(all[0], Answer::Retry(it) if it.why == Wait::Waiting).then_some(())
        })
        .await;
    }
    // A later erasure shows that any of the first post has had its turn.
    let retraction = Action::Retract { post: later };
    client.act(&owner, group, retraction).await;
    until_copies(&cluster, b"regretted", 0).await;
    until_copies(&cluster, TEXT, 3).await;
    assert!(matches!(
        client.decide(&[doomed]).await[0],
        hearth_core::Verdict::Rejected(_)
    ));
    client.save(&[attach(bare, b"corrected", false)]).await;
    until_copies(&cluster, TEXT, 0).await;
}

#[tokio::test]
async fn a_waiver_for_one_revision_covers_no_other_of_its_run() {
    let (cluster, mut client, owner, group) = setting().await;
    let (first, _) = client.post(&owner, group, b"replaced").await;
    let (second, _) = client.post(&owner, group, TEXT).await;
    let revise = |post| Action::Revise {
        post,
        replaces: post,
        content: Content::of(b"corrected"),
    };
    let (edits, mut run) = owner.run(Some(group.id), [first, second].map(revise));
    let conditions = run.conditions.get_or_insert_default();
    conditions.textless = vec![0];
    conditions.sign(&owner.device, edits.iter());
    let answers = eventually("the first is saved", async || {
        match client.submit(std::slice::from_ref(&run)).await.pop()? {
            Outcome::Answers(all) if all[0].verdict().is_some() => Some(all),
            _ => None,
        }
    });
    assert!(matches!(answers.await[1], Answer::Retry(it) if it.why == Wait::Waiting));
    until_copies(&cluster, b"replaced", 0).await;
    until_copies(&cluster, TEXT, 3).await;

    run.conditions.as_mut().unwrap().textless.push(1);
    let outcome = client.submit(&[run]).await.pop().unwrap();
    assert!(!matches!(outcome, Outcome::Answers(all) if all[1].verdict().is_some()));
}
