//! Bodies: cached beside the log, fetched from owners, and erased.

use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::wire::call::{Body, BodyRef, GetBodies, GetGroup, GetParts, GetPosts, Method};
use hearth_core::wire::{
    AttachedBody, Beat, CatchUp, ClientMessage, Hold, Pass, PostStatus, ProblemCode, Request,
    ServerMessage, Submission, Supply, Want,
};
use hearth_core::{Action, Attachment, Blob, Cid, Content, EditId, PostUri, Record, Salt};
use hearth_server::relay::RelayCredentials;

use crate::offers::while_supplying;
use crate::reader::{Reader, after};
use crate::support::{Client, Cluster, Group, Member, eventually};

pub(crate) const TEXT: &[u8] = b"the tide table is wrong for Thursday";
const REVISED: &[u8] = b"the tide table is wrong for Friday";
pub(crate) const FILE: &[u8] = b"a chart of the estuary";

/// Three nodes, and a group with its owner connected to the first.
pub(crate) async fn setting() -> (Cluster, Client, Member, Group) {
    let cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    (cluster, client, owner, group)
}

pub(crate) fn attach(mut run: Submission, body: &[u8], uncached: bool) -> Submission {
    run.bodies.push(AttachedBody {
        edit: 0,
        bytes: body.to_vec().into(),
        uncached,
    });
    run
}

/// A post of [`TEXT`], without its body.
pub(crate) fn post(member: &Member, group: Group) -> (BodyRef, Submission) {
    let (post, run) = member.edit(group.id, group.post(TEXT));
    let uri = PostUri {
        owner: member.device.author,
        post,
    };
    (
        BodyRef {
            uri,
            cid: Cid::of(TEXT),
        },
        run,
    )
}

fn retraction(member: &Member, group: Group, reference: BodyRef) -> Submission {
    member
        .edit(
            group.id,
            Action::Retract {
                post: reference.uri.post,
            },
        )
        .1
}

/// Makes a call until its node can answer it.
async fn call<M: Method + Clone>(cluster: &Cluster, node: usize, input: M) -> M::Output {
    eventually("the node answers", async || {
        let mut client = cluster.connect(node).await;
        let request = Request {
            token: 0,
            call: input.clone().into_call(),
            pass: None,
        };
        client.send(ClientMessage::Call(request.into())).await;
        match client.receive().await? {
            ServerMessage::Reply(response) => M::output(response.reply).ok(),
            other => panic!("not a reply: {other:?}"),
        }
    })
    .await
}

/// What a node gives for a body, once it has reached entry `seq`.
pub(crate) async fn body(
    cluster: &Cluster,
    node: usize,
    group: Group,
    seq: u64,
    reference: BodyRef,
) -> Option<Blob> {
    let reached =
        async || (call(cluster, node, GetGroup { group: group.id }).await.seq >= seq).then_some(());
    eventually("the node has the entry", reached).await;
    let input = GetBodies {
        group: group.id,
        refs: vec![reference],
        hidden: false,
    };
    call(cluster, node, input)
        .await
        .bodies
        .pop()
        .map(|body| body.bytes)
}

/// Whether one call gets a body. A server that refuses the call gives none.
pub(crate) async fn is_given(
    client: &mut Client,
    by: &Member,
    group: Group,
    reference: BodyRef,
) -> bool {
    let (group, refs) = (group.id, vec![reference]);
    let reply = client
        .call(
            GetBodies {
                group,
                refs,
                hidden: false,
            },
            Some(by),
        )
        .await;
    reply.is_ok_and(|it| !it.bodies.is_empty())
}

/// How often `text` stands in the files under `path`.
///
/// A text is in a node's journal until just after it is in its cache, so those two count as one.
pub(crate) fn copies(path: &Path, text: &[u8]) -> usize {
    let journal = path.join("journal");
    match std::fs::read_dir(path) {
        Ok(files) => {
            let others = files
                .flatten()
                .map(|it| it.path())
                .filter(|it| *it != journal);
            let cached: usize = others.map(|it| copies(&it, text)).sum();
            cached.max(copies(&journal, text))
        }
        Err(_) => std::fs::read(path)
            .unwrap_or_default()
            .windows(text.len())
            .filter(|window| *window == text)
            .count(),
    }
}

/// Waits until the caches hold so many copies, and the journals none.
pub(crate) async fn until_copies(cluster: &Cluster, text: &[u8], count: usize) {
    let is_journalled =
        |it: &hearth_server::Config| copies(&it.data.join("bodies/journal"), text) > 0;
    let found = async || {
        let is_settled = !cluster.configs.values().any(is_journalled);
        (is_settled && copies(cluster.folder.path(), text) == count).then_some(())
    };
    eventually(&format!("the files hold {count} copies"), found).await;
}

/// Asserts that no disk holds [`TEXT`]. A later body on the disks shows that they have had their turn.
async fn assert_never_cached(cluster: &Cluster, client: &mut Client, owner: &Member, group: Group) {
    let later = owner.edit(group.id, group.post(REVISED)).1;
    client.save(&[attach(later, REVISED, false)]).await;
    until_copies(cluster, REVISED, 3).await;
    assert_eq!(copies(cluster.folder.path(), TEXT), 0);
}

/// Saves a post without its body, and offers to supply that. Gives the post and its number.
pub(crate) async fn post_and_hold(
    client: &mut Client,
    owner: &Member,
    group: Group,
) -> (BodyRef, u64) {
    let (reference, run) = post(owner, group);
    let (seq, own_pass) = (client.save(&[run]).await[0], pass(client, owner));
    hold(client, own_pass).await;
    (reference, seq)
}

pub(crate) async fn hold(client: &mut Client, pass: Pass) {
    client
        .send(ClientMessage::Hold(Hold {
            passes: vec![pass],
            ..Hold::default()
        }))
        .await;
    no_want(client).await;
}

fn pass(client: &Client, member: &Member) -> Pass {
    Pass::new(
        &member.device,
        client.hello.host,
        client.hello.challenge.clone(),
    )
}

pub(crate) async fn no_want(client: &mut Client) {
    client.send(ClientMessage::Ping(Beat { token: 1 })).await;
    assert!(matches!(
        client.receive().await,
        Some(ServerMessage::Pong(_))
    ));
}

pub(crate) async fn want(client: &mut Client) -> Want {
    match client.receive().await {
        Some(ServerMessage::Want(want)) => want,
        other => panic!("not a want: {other:?}"),
    }
}

pub(crate) async fn supply(client: &mut Client, want: Want, bytes: &[u8], uncached: bool) {
    let body = Body {
        uri: want.refs[0].uri,
        bytes: bytes.to_vec().into(),
        uncached,
    };
    client
        .send(ClientMessage::Supply(Supply {
            token: want.token,
            bodies: vec![body],
        }))
        .await;
}

#[tokio::test]
async fn the_last_member_of_the_largest_personal_server_is_asked_too() {
    let (cluster, mut client, owner, group) = setting().await;
    // A pass is checked only when its holder is about to be asked.
    let own = pass(&client, &owner);
    let other = |_| Pass {
        author: hearth_core::Did::of(&hearth_core::PublicKey(rand::random())),
        ..own.clone()
    };
    for passes in Vec::from_iter((1..100_000).map(other)).chunks(1000) {
        let passes = passes.to_vec();
        client
            .send(ClientMessage::Hold(Hold {
                passes,
                ..Hold::default()
            }))
            .await;
    }
    let (reference, seq) = post_and_hold(&mut client, &owner, group).await;
    let (read, ()) = tokio::join!(body(&cluster, 1, group, seq, reference), async {
        let want = want(&mut client).await;
        supply(&mut client, want, TEXT, false).await;
    });
    assert_eq!(read.as_deref(), Some(TEXT));
}

#[tokio::test]
async fn a_retraction_erases_every_version_and_spares_an_equal_post() {
    let (cluster, mut client, owner, group) = setting().await;
    let other = client.join(group).await;
    let ((mine, run), (theirs, their_run)) = (post(&owner, group), post(&other, group));
    client
        .save(&[
            attach(run.clone(), TEXT, false),
            attach(their_run, TEXT, false),
        ])
        .await;
    until_copies(&cluster, TEXT, 6).await;

    let (post, content) = (mine.uri.post, Content::of(REVISED));
    let revision = owner
        .edit(
            group.id,
            Action::Revise {
                post,
                replaces: post,
                content,
            },
        )
        .1;
    client.save(&[attach(revision, REVISED, false)]).await;
    until_copies(&cluster, REVISED, 3).await;
    // A carrier offers the first version again, after the retraction.
    let seq = client.save(&[retraction(&owner, group, mine)]).await[0];
    client.save(&[attach(run, TEXT, false)]).await;

    for node in 1..=3 {
        for cid in [mine.cid, content.cid] {
            assert_eq!(
                body(&cluster, node, group, seq, BodyRef { cid, ..mine }).await,
                None
            );
        }
        assert_eq!(
            &*body(&cluster, node, group, seq, theirs).await.unwrap(),
            TEXT
        );
    }
    until_copies(&cluster, REVISED, 0).await;
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_frame_from_the_log_brings_a_body_only_while_its_entry_is_the_posts_current_version() {
    let (cluster, mut writer, owner, group) = crate::feeds::founded(1).await;
    // A replica gives out bodies only once it has been confirmed, as any call does.
    call(&cluster, 1, GetGroup { group: group.id }).await;
    let mut relay = cluster.connect(1).await;
    let pass = relay.pass(&cluster.operator());
    relay.send(ClientMessage::Vouch(pass.into())).await;
    let mut has_body = async |seq: u64, as_of| {
        let ask = CatchUp {
            token: 0,
            group: group.id,
            after: seq - 1,
            limit: 1,
            bodies_as_of: Some(as_of),
        };
        relay.send(ClientMessage::CatchUp(ask)).await;
        let Some(ServerMessage::Range(range)) = relay.receive().await else {
            panic!("no range came");
        };
        (range.frame.unwrap().sections.iter()).any(|it| it.bodies.is_some())
    };

    // An uncached body stays in memory for some seconds, whatever becomes of its post.
    let (reference, run) = post(&owner, group);
    let posted = writer.save(&[attach(run, TEXT, true)]).await[0];
    assert!(has_body(posted, posted).await);
    let retracted = writer.save(&[retraction(&owner, group, reference)]).await[0];
    assert!(!has_body(posted, retracted).await);

    // The cache holds bytes that match an entry whose version was replaced.
    let (post, posted) = writer.post(&owner, group, TEXT).await;
    let (mut replaces, mut revised) = (post, 0);
    for text in [REVISED, TEXT] {
        let content = Content::of(text);
        let revise = Action::Revise {
            post,
            replaces,
            content,
        };
        let (id, run) = owner.edit(group.id, revise);
        (replaces, revised) = (id, writer.save(&[attach(run, text, false)]).await[0]);
    }
    assert!(has_body(revised, revised).await);
    assert!(!has_body(posted, revised).await);
}

#[tokio::test]
async fn a_node_that_was_away_erases_when_it_returns_and_keeps_the_rest() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let ((gone, run), (kept, kept_run)) = (post(&owner, group), post(&owner, group));
    client
        .save(&[attach(run, TEXT, false), attach(kept_run, TEXT, false)])
        .await;
    until_copies(&cluster, TEXT, 6).await;
    cluster.kill(3);
    let seq = client.save(&[retraction(&owner, group, gone)]).await[0];
    until_copies(&cluster, TEXT, 4).await;

    cluster.start_node(3);
    assert_eq!(body(&cluster, 3, group, seq, gone).await, None);
    until_copies(&cluster, TEXT, 3).await;
    assert!(body(&cluster, 3, group, seq, kept).await.is_some());
}

#[tokio::test]
async fn a_long_body_that_missed_a_replica_follows_when_its_link_is_back() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let is_at_rest = async || (cluster.admin(1, "/cluster").await["atRest"] == true).then_some(());
    eventually("no cache is still being copied", is_at_rest).await;
    // It is kept only for seconds, which a start on a busy machine can outlast.
    eventually("a node that was soon back has the body", async || {
        let name = format!("{:032x}", rand::random::<u128>());
        let text = [name.as_bytes(), &[b'.'; 12_000]].concat();
        cluster.kill(3);
        let run = owner.edit(group.id, group.post(&text)).1;
        client.save(&[attach(run, &text, false)]).await;
        cluster.start_node(3);
        let cached = until_copies(&cluster, name.as_bytes(), 3);
        tokio::time::timeout(Duration::from_secs(10), cached)
            .await
            .ok()
    })
    .await;
}

#[tokio::test]
async fn a_restarted_node_gives_out_no_body_until_it_has_caught_up() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let ((gone, run), (kept, kept_run)) = (post(&owner, group), post(&owner, group));
    let runs = [attach(run, TEXT, false), attach(kept_run, TEXT, false)];
    let posted = client.save(&runs).await[1];
    until_copies(&cluster, TEXT, 6).await;
    cluster.until_checkpoint(3, group, posted).await;
    cluster.kill(3);
    let seq = client.save(&[retraction(&owner, group, gone)]).await[0];
    cluster.kill(1);
    cluster.kill(2);

    cluster.start_node(3);
    // Each call waits in vain for a majority, so the cache's files are read long before the last.
    // Such a node answers only its operator.
    let credentials = RelayCredentials::issue(&cluster.folder.path().join("authority"));
    let operator = Member {
        device: credentials.unwrap().device(),
    };
    let mut asker = cluster.connect(3).await;
    eventually("the node has the entry", async || {
        let found = asker
            .call(GetGroup { group: group.id }, Some(&operator))
            .await;
        found.ok().filter(|it| it.seq >= posted)
    })
    .await;
    assert!(!is_given(&mut asker, &operator, group, gone).await);
    let newest = GetPosts {
        group: group.id,
        channel: 0,
        before: None,
        limit: None,
    };
    let posts = asker.call(newest, Some(&operator)).await.unwrap();
    assert!(posts.stale);
    let statuses: Vec<_> = posts.posts.iter().map(|post| post.status).collect();
    assert_eq!(statuses, [PostStatus::Unavailable; 2]);
    let mut reader =
        Reader::as_member(cluster.configs[&3].listen, after(group, 0), &operator).await;
    reader.reach(posted).await;
    assert!(reader.bodies.is_empty());

    cluster.start_node(1);
    assert_eq!(body(&cluster, 3, group, seq, gone).await, None);
    let is_back = async || body(&cluster, 3, group, seq, kept).await;
    eventually("the other body is served again", is_back).await;
    assert!(is_given(&mut cluster.connect(3).await, &operator, group, kept).await);
}

#[tokio::test]
async fn a_node_that_lags_does_not_call_the_current_version_replaced() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (first, run) = post(&owner, group);
    let posted = client.save(&[attach(run, TEXT, false)]).await[0];
    cluster.until_checkpoint(3, group, posted).await;
    cluster.kill(3);
    let (post, content) = (first.uri.post, Content::of(REVISED));
    let revise = Action::Revise {
        post,
        replaces: post,
        content,
    };
    let run = attach(owner.edit(group.id, revise).1, REVISED, false);
    client.save(&[run]).await;
    cluster.kill(1);
    cluster.kill(2);

    cluster.start_node(3);
    let credentials = RelayCredentials::issue(&cluster.folder.path().join("authority"));
    let operator = Member {
        device: credentials.unwrap().device(),
    };
    let (uri, cid) = (first.uri, content.cid);
    let get = GetBodies {
        group: group.id,
        refs: vec![first, BodyRef { uri, cid }],
        hidden: false,
    };
    let mut asker = cluster.connect(3).await;
    let ask = async || asker.call(get.clone(), Some(&operator)).await.ok();
    let reply = eventually("the node answers", ask).await;
    assert!(reply.stale && reply.absent.is_empty(), "{reply:?}");

    cluster.start_node(1);
    let ask = async || Some(call(&cluster, 3, get.clone()).await).filter(|it| !it.stale);
    let absent = eventually("it has caught up", ask).await.absent;
    assert!(absent.iter().map(|it| it.body).eq([first]));
}

#[tokio::test]
async fn a_feed_that_opens_without_a_majority_sends_no_body_until_it_has_one() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (reference, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, false)]).await[0];
    assert!(body(&cluster, 1, group, seq, reference).await.is_some());
    cluster.kill(2);
    cluster.kill(3);
    let address = cluster.configs[&1].listen;
    let bodies = async || {
        let mut reader = Reader::start(address, after(group, 0)).await;
        reader.reach(seq).await;
        reader.bodies.len()
    };
    assert_eq!(bodies().await, 0);
    cluster.start_node(2);
    eventually("bodies are sent", async || {
        (bodies().await == 1).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_lost_its_cache_refills_it_from_the_others() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (reference, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, false)]).await[0];
    until_copies(&cluster, TEXT, 3).await;
    cluster.kill(3);
    std::fs::remove_dir_all(cluster.configs[&3].data.join("bodies")).unwrap();
    cluster.start_node(3);
    // Until then, node 3 would pass the call on to another.
    cluster.ready().await;
    eventually("the body is fetched", async || {
        body(&cluster, 3, group, seq, reference).await
    })
    .await;
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_body_that_comes_after_its_entry_is_cached() {
    let (cluster, mut client, owner, group) = setting().await;
    let (reference, run) = post(&owner, group);
    let seq = client
        .save(&[attach(run.clone(), b"damaged on the way", false)])
        .await[0];
    assert_eq!(body(&cluster, 2, group, seq, reference).await, None);
    client.save(&[attach(run, TEXT, false)]).await;
    until_copies(&cluster, TEXT, 3).await;
    assert_eq!(copies(cluster.folder.path(), b"damaged on the way"), 0);
}

#[tokio::test]
async fn an_uncached_body_never_reaches_a_disk_and_a_rejected_one_leaves_it() {
    let (cluster, mut client, owner, group) = setting().await;
    let (reference, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, true)]).await[0];
    let (_, strangers) = Member::new().edit(group.id, group.post(FILE));
    client.decide(&[attach(strangers, FILE, false)]).await;
    client.post(&owner, group, b"behind both").await;
    assert_eq!(copies(cluster.folder.path(), TEXT), 0);
    until_copies(&cluster, FILE, 0).await;
    for node in 1..=3 {
        let passed = async || {
            body(&cluster, node, group, seq, reference)
                .await
                .is_none()
                .then_some(())
        };
        eventually("the body has passed through", passed).await;
    }

    let own_pass = pass(&client, &owner);
    hold(&mut client, own_pass).await;
    let read = eventually("the owner supplies it", async || {
        body(&cluster, 2, group, seq, reference).await
    });
    let (read, ()) = tokio::join!(read, async {
        let want = want(&mut client).await;
        supply(&mut client, want, TEXT, true).await;
    });
    assert_eq!(&*read, TEXT);
    assert_never_cached(&cluster, &mut client, &owner, group).await;
}

#[tokio::test]
async fn a_record_that_forbids_caching_is_not_cached_nor_its_parts_though_no_flag_says_so() {
    let (cluster, mut client, owner, group) = setting().await;
    let (attachment, parts) = Attachment::cut("chart".into(), "text/plain".into(), FILE);
    let cids = attachment.parts.clone();
    let record = Blob::of(&Record {
        attachments: vec![attachment],
        uncacheable: true,
        ..Record::post(String::from_utf8(TEXT.into()).unwrap(), Salt([1; 16]))
    });
    let [(_, sent), (post, bare)] = [(); 2].map(|()| owner.edit(group.id, group.post(&record)));
    client.save(&[attach(sent, &record, false), bare]).await;
    let own_pass = pass(&client, &owner);
    hold(&mut client, own_pass).await;
    let uri = PostUri {
        owner: owner.device.author,
        post,
    };
    let warm = GetParts {
        group: group.id,
        post: BodyRef {
            uri,
            cid: Cid::of(&record),
        },
        parts: cids,
        warm: true,
        hidden: false,
    };
    let (had, ()) = tokio::join!(call(&cluster, 2, warm), async {
        for bytes in [&record, &parts[0]] {
            let want = want(&mut client).await;
            supply(&mut client, want, bytes, false).await;
        }
    });
    assert_eq!(had.parts.len(), 1);
    assert_never_cached(&cluster, &mut client, &owner, group).await;
    assert_eq!(copies(cluster.folder.path(), FILE), 0);
}

#[tokio::test]
async fn an_author_who_has_left_can_fill_every_replica_with_their_own_body_and_learns_no_more() {
    let (cluster, mut client, owner, group) = setting().await;
    let author = client.join(group).await;
    let (own, _) = post_and_hold(&mut client, &author, group).await;
    client.close(&owner, group).await;
    let (_, left) = client.act(&author, group, Action::Leave {}).await;
    let (other, run) = post(&owner, group);
    client.save(&[run]).await;
    let get = |refs: &[BodyRef]| GetBodies {
        group: group.id,
        refs: refs.into(),
        hidden: false,
    };
    let mut caller = cluster.connect(1).await;
    for (asker, refs) in [
        (&author, &[own, other][..]),
        (&author, &[]),
        (&Member::new(), &[own]),
    ] {
        let refused = caller.call(get(refs), Some(asker)).await.unwrap_err();
        assert_eq!(refused.error, ProblemCode::Forbidden);
    }
    let (reply, ()) = tokio::join!(caller.call(get(&[own]), Some(&author)), async {
        let want = want(&mut client).await;
        supply(&mut client, want, TEXT, false).await;
    });
    let reply = reply.unwrap();
    assert_eq!((reply.seq, reply.bodies.len()), (left, 1));
    until_copies(&cluster, TEXT, 3).await;

    for post in [own.uri.post, other.uri.post] {
        client
            .act(&owner, group, Action::Hide { post, on: true })
            .await;
    }
    let mut borrowed = other;
    borrowed.uri.owner = own.uri.owner;
    for (asker, absent) in [(&author, vec![]), (&owner, vec![own])] {
        let reply = caller
            .call(get(&[own, borrowed]), Some(asker))
            .await
            .unwrap();
        assert_eq!(
            Vec::from_iter(reply.absent.iter().map(|it| it.body)),
            absent
        );
    }
}

#[tokio::test]
async fn a_read_that_begins_after_the_owner_is_back_is_not_answered_by_an_earlier_miss() {
    let (cluster, mut client, _, group) = setting().await;
    for _ in 0..3 {
        let member = client.join(group).await;
        let (reference, run) = post(&member, group);
        let (seq, mut holder) = (client.save(&[run]).await[0], cluster.connect(2).await);
        assert_eq!(body(&cluster, 1, group, seq, reference).await, None);
        let own_pass = pass(&holder, &member);
        hold(&mut holder, own_pass).await;
        let read = body(&cluster, 1, group, seq, reference);
        tokio::select! {
            biased;
            asked = want(&mut holder) => assert_eq!(asked.refs, [reference]),
            _ = read => panic!("the owner was not asked"),
        }
    }
}

#[tokio::test]
async fn many_misses_make_one_fetch_from_an_owner_on_another_node() {
    let (cluster, mut client, owner, group) = setting().await;
    let (reference, seq) = post_and_hold(&mut client, &owner, group).await;

    let readers = join_all((0..20).map(|_| body(&cluster, 2, group, seq, reference)));
    let (read, ()) = tokio::join!(readers, async {
        let want = want(&mut client).await;
        assert_eq!((want.group, &want.refs[..]), (group.id, &[reference][..]));
        supply(&mut client, want, TEXT, false).await;
    });
    assert!(read.iter().all(|body| body.as_deref() == Some(TEXT)));
    no_want(&mut client).await;
}

#[tokio::test]
async fn an_offer_reaches_every_replica_though_a_reader_has_had_one_fetch_the_body() {
    let (cluster, mut client, owner, group) = setting().await;
    cluster.until_at_rest(1).await;
    let (reference, seq) = post_and_hold(&mut client, &owner, group).await;
    tokio::join!(body(&cluster, 1, group, seq, reference), async {
        let want = want(&mut client).await;
        supply(&mut client, want, TEXT, false).await;
    });
    let is_cached = async || (cluster.copies_on(1, TEXT) == 1).then_some(());
    eventually("the reader's replica has it", is_cached).await;
    let offer = GetBodies {
        group: group.id,
        refs: vec![reference],
        hidden: false,
    };
    eventually("the offer is taken", async || {
        let reply = client.call(offer.clone(), Some(&owner)).await.ok()?;
        (!reply.stale).then_some(())
    })
    .await;
    // Mending would copy it too, but only later.
    assert!(copies(cluster.folder.path(), TEXT) >= 2);
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn wrong_bytes_are_refused_and_a_forged_offer_is_never_asked() {
    let (cluster, mut client, owner, group) = setting().await;
    let (reference, seq) = post_and_hold(&mut client, &owner, group).await;
    let mut forger = cluster.connect(1).await;
    let forged = Pass {
        author: owner.device.author,
        ..pass(&forger, &Member::new())
    };
    hold(&mut forger, forged).await;

    let (read, ()) = tokio::join!(body(&cluster, 1, group, seq, reference), async {
        let want = want(&mut client).await;
        supply(&mut client, want, REVISED, false).await;
    });
    assert_eq!(read, None);
    no_want(&mut forger).await;
}

#[tokio::test]
async fn a_body_in_flight_during_a_retraction_is_neither_served_nor_cached() {
    let (cluster, mut client, owner, group) = setting().await;
    let (reference, seq) = post_and_hold(&mut client, &owner, group).await;

    let (read, ()) = tokio::join!(body(&cluster, 2, group, seq, reference), async {
        let want = want(&mut client).await;
        let seq = client.save(&[retraction(&owner, group, reference)]).await[0];
        assert_eq!(body(&cluster, 2, group, seq, reference).await, None);
        supply(&mut client, want, TEXT, false).await;
    });
    assert_eq!(read, None);
    assert_never_cached(&cluster, &mut client, &owner, group).await;
}

#[tokio::test]
async fn a_body_in_flight_is_not_given_to_a_caller_who_has_lost_access_meanwhile() {
    let (cluster, mut client, owner, group) = setting().await;
    let (reference, _) = post_and_hold(&mut client, &owner, group).await;
    let (mut stranger, mut closer) = (cluster.connect(1).await, cluster.connect(1).await);
    let get = GetBodies {
        group: group.id,
        refs: vec![reference],
        hidden: false,
    };
    let (reply, ()) = tokio::join!(stranger.call(get, None), async {
        let want = want(&mut client).await;
        closer.close(&owner, group).await;
        supply(&mut client, want, TEXT, false).await;
    });
    assert_eq!(reply.unwrap_err().error, ProblemCode::AuthRequired);
}

#[tokio::test]
async fn a_holder_who_pings_is_told_once_its_node_is_cut_off() {
    let (mut cluster, mut client, owner, group) = setting().await;
    post_and_hold(&mut client, &owner, group).await;
    no_want(&mut client).await;
    cluster.kill(2);
    cluster.kill(3);
    eventually("the node says that it is cut off", async || {
        client.send(ClientMessage::Ping(Beat { token: 2 })).await;
        matches!(client.receive().await?, ServerMessage::CutOff(_)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_wrapper_cannot_borrow_another_members_text() {
    let (cluster, mut client, owner, group) = setting().await;
    let thief = client.join(group).await;
    let ((real, run), (borrowed, bare)) = (post(&owner, group), post(&thief, group));
    let seq = *client
        .save(&[attach(run, TEXT, false), bare])
        .await
        .iter()
        .max()
        .unwrap();
    let own_pass = pass(&client, &owner);
    hold(&mut client, own_pass).await;

    let renamed = BodyRef {
        uri: PostUri {
            owner: owner.device.author,
            ..borrowed.uri
        },
        ..real
    };
    assert!(body(&cluster, 2, group, seq, real).await.is_some());
    assert_eq!(body(&cluster, 2, group, seq, borrowed).await, None);
    assert_eq!(body(&cluster, 2, group, seq, renamed).await, None);
    no_want(&mut client).await;
}

/// Saves a post with [`FILE`] attached, and has every replica cache that. Gives the post and its record.
pub(crate) async fn post_with_file(
    cluster: &Cluster,
    client: &mut Client,
    owner: &Member,
    group: Group,
) -> (EditId, Blob) {
    let (attachment, parts) = Attachment::cut("chart".into(), "text/plain".into(), FILE);
    let cids = attachment.parts.clone();
    let record = Blob::of(&Record {
        attachments: vec![attachment],
        ..Record::post(String::new(), Salt([1; 16]))
    });
    let (post, run) = owner.edit(group.id, group.post(&record));
    let seq = client.save(&[attach(run, &record, false)]).await[0];
    let (owner, own_pass) = (owner.device.author, pass(client, owner));
    let (uri, cid) = (PostUri { owner, post }, Cid::of(&record));
    let post = BodyRef { uri, cid };
    for node in 1..=3 {
        eventually("it has the record", async || {
            body(cluster, node, group, seq, post).await
        })
        .await;
    }
    hold(client, own_pass).await;
    let warm = GetParts {
        group: group.id,
        post,
        parts: cids,
        warm: true,
        hidden: false,
    };
    tokio::join!(call(cluster, 2, warm), async {
        let want = want(client).await;
        supply(client, want, &parts[0], false).await;
    });
    until_copies(cluster, FILE, 3).await;
    (uri.post, record)
}

#[tokio::test]
async fn a_file_whose_post_is_revised_during_its_upload_is_cached_by_the_node_that_took_it() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (attachment, parts) = Attachment::cut("chart".into(), "text/plain".into(), FILE);
    let cids = attachment.parts.clone();
    let record = Blob::of(&Record {
        attachments: vec![attachment],
        ..Record::post(String::new(), Salt([1; 16]))
    });
    let (post, _) = client.post(&owner, group, &record).await;
    let own_pass = pass(&client, &owner);
    hold(&mut client, own_pass).await;
    let uri = PostUri {
        owner: owner.device.author,
        post,
    };
    let cid = Cid::of(&record);
    let warm = GetParts {
        group: group.id,
        post: BodyRef { uri, cid },
        parts: cids,
        warm: true,
        hidden: false,
    };
    let upload = async {
        let mut replaces = post;
        // On a busy machine, the node may stop waiting for the part, and want it again.
        loop {
            let want = want(&mut client).await;
            let content = Content::of(&record);
            let revise = Action::Revise {
                post,
                replaces,
                content,
            };
            let (id, run) = owner.edit(group.id, revise);
            replaces = id;
            let run = [attach(run, &record, false)];
            cluster.connect(1).await.save(&run).await;
            supply(&mut client, want, &parts[0], false).await;
        }
    };
    let is_taken = async || call(&cluster, 1, warm.clone()).await.parts.pop();
    tokio::select! {
        _ = eventually("the node says that it has the file", is_taken) => {}
        () = upload => {}
    }
    until_copies(&cluster, FILE, 1).await;
}

/// Offers a post's [`TEXT`] through `node`, until the host says that it has it.
pub(crate) async fn offer(
    cluster: &Cluster,
    node: usize,
    owner: &Member,
    group: Group,
    post: BodyRef,
) {
    let is_taken = async || {
        let (mut caller, group, refs) = (cluster.connect(node).await, group.id, vec![post]);
        let reply = caller
            .call(
                GetBodies {
                    group,
                    refs,
                    hidden: false,
                },
                Some(owner),
            )
            .await
            .ok()?;
        (!reply.stale && reply.bodies.len() == 1).then_some(())
    };
    let tries = eventually("the host has taken it", is_taken);
    while_supplying(cluster, node, owner, TEXT, tries).await;
}

#[tokio::test]
async fn a_text_that_is_offered_again_just_after_a_hiding_and_an_unhiding_is_cached() {
    let cluster = Cluster::start(1).await;
    let (mut writer, owner) = (cluster.connect(1).await, Member::new());
    let group = writer.found(&owner).await;
    let (reference, bare) = post(&owner, group);
    writer.save(&[bare]).await;
    offer(&cluster, 1, &owner, group, reference).await;
    for on in [true, false] {
        let post = reference.uri.post;
        writer.act(&owner, group, Action::Hide { post, on }).await;
    }
    offer(&cluster, 1, &owner, group, reference).await;
    // A later body on the disk shows that the erasure has had its turn.
    writer.post(&owner, group, REVISED).await;
    until_copies(&cluster, REVISED, 1).await;
    until_copies(&cluster, TEXT, 1).await;
}

#[tokio::test]
async fn an_offer_ends_though_one_replica_is_dead_and_the_others_have_no_room() {
    let mut cluster = Cluster::write(3, |_| {});
    for node in 1..=3 {
        cluster.configs.get_mut(&node).unwrap().body_cache_mib = Some(0);
        cluster.start_node(node);
    }
    cluster.ready().await;
    let (mut writer, owner) = (cluster.connect(1).await, Member::new());
    let group = writer.found(&owner).await;
    let (reference, bare) = post(&owner, group);
    writer.save(&[bare]).await;
    cluster.kill(3);
    offer(&cluster, 1, &owner, group, reference).await;
}

#[tokio::test]
async fn bodies_follow_a_shard_until_all_its_nodes_are_new() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let ((kept, first), (gone, second)) = (post(&owner, group), post(&owner, group));
    let runs = [first, second].map(|run| attach(run, TEXT, false));
    client.save(&runs).await;
    let seq = client.save(&[retraction(&owner, group, gone)]).await[0];
    until_copies(&cluster, TEXT, 3).await;
    post_with_file(&cluster, &mut client, &owner, group).await;
    for _ in 0..3 {
        let node = cluster.join(&cluster.token()).await.unwrap();
        cluster.start_node(node);
    }
    (1..=3).for_each(|node| cluster.drain(node));
    for node in 1..=3 {
        cluster.until_drained(node).await;
    }
    until_copies(&cluster, TEXT, 3).await;
    for node in 4..=6 {
        assert_eq!(copies(&cluster.configs[&node].data, TEXT), 1);
        assert_eq!(copies(&cluster.configs[&node].data, FILE), 1);
        assert!(body(&cluster, node, group, seq, kept).await.is_some());
    }
}
