//! Calls, on the WebSocket and as plain XRPC.

use hearth_core::proof::{check_pages, check_view};
use hearth_core::wire::call::{
    BodyRef, GetBodies, GetGroup, GetLog, GetMembers, GetPages, GetPosts, GetVerdicts, GetView,
};
use hearth_core::wire::{PostStatus, ProblemCode};
use hearth_core::{Action, GroupId, Page, PageKey, Run, Verdict};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::feeds::founded;
use crate::support::{Group, Member, eventually, http};

pub(crate) fn newest(group: Group) -> GetPosts {
    GetPosts {
        group: group.id,
        channel: 0,
        before: None,
        limit: None,
    }
}

#[tokio::test]
async fn paging_back_through_a_channel_gives_each_post_once() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    client.fill(&owner, group, 1).await;
    let (mut get, mut indexes) = (newest(group), Vec::new());
    get.limit = Some(100);
    while get.before != Some(0) {
        let page = client.call(get.clone(), None).await.unwrap();
        assert_eq!((page.seq, page.stale), (258, false));
        get.before = Some(page.posts[0].index);
        indexes.extend(page.posts.iter().rev().map(|post| post.index));
    }
    assert!(indexes.into_iter().eq((0..256).rev()));
}

#[tokio::test]
async fn any_node_hides_a_post_as_soon_as_its_retraction_is_saved() {
    let (cluster, mut writer, owner, group) = founded(5).await;
    for node in 1..=5 {
        let mut client = cluster.connect(node).await;
        let (post, _) = writer.post(&owner, group, b"regretted").await;
        let shown = eventually("the body is there", async || {
            let shown = client.call(newest(group), None).await.ok()?.posts.pop();
            shown.filter(|shown| shown.body.as_deref() == Some(b"regretted"))
        });
        let shown = shown.await;
        let (uri, cid) = (shown.uri, shown.cid);
        let get = GetBodies {
            group: group.id,
            refs: vec![BodyRef { uri, cid }],
            hidden: false,
        };
        assert_eq!(
            client.call(get.clone(), None).await.unwrap().bodies.len(),
            1
        );

        writer.act(&owner, group, Action::Retract { post }).await;
        let mut page = client.call(newest(group), None).await.unwrap();
        let gone = page.posts.pop().unwrap();
        assert!(page.stale || (gone.status, gone.body) == (PostStatus::Retracted, None));
        let found = client.call(get, None).await.unwrap();
        assert!(found.stale || found.bodies.is_empty());
    }
}

#[tokio::test]
async fn without_a_majority_a_read_is_answered_and_marked_stale() {
    let (mut cluster, _, _, group) = founded(3).await;
    let leader = cluster.leader(group.id).await;
    let mut client = cluster.connect(leader).await;
    let is_fresh = async || (!client.call(newest(group), None).await.ok()?.stale).then_some(());
    eventually("the leader is fresh", is_fresh).await;
    let others = (1..=3).filter(|node| *node != leader);
    others.for_each(|node| cluster.kill(node));

    let page = client.call(newest(group), None).await.unwrap();
    assert_eq!((page.seq, page.stale), (2, true));
    let group = GroupId([7; 20]);
    let unknown = client.call(GetGroup { group }, None).await.unwrap_err();
    assert_eq!(unknown.error, ProblemCode::Unavailable);
}

#[tokio::test]
async fn members_are_found_by_number_and_by_did() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    let member = client.join(group).await;
    let mut dids = async |did, from| {
        let (group, limit) = (group.id, None);
        let get = GetMembers {
            group,
            did,
            key: None,
            from,
            limit,
        };
        let found = client.call(get, None).await.unwrap();
        Vec::from_iter(found.members.iter().map(|member| member.did))
    };
    let both = [owner.device.author, member.device.author];
    assert_eq!(dids(None, 0).await, both);
    assert_eq!(dids(None, 1).await, both[1..]);
    assert_eq!(dids(Some(both[0]), 0).await, both[..1]);
    assert_eq!(dids(None, u32::MAX).await, []);
}

#[tokio::test]
async fn a_view_is_as_of_the_head_and_brings_the_bodies_that_may_be_shown() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    let mut posts = Vec::new();
    for text in [&b"too old"[..], b"shown", b"retracted"] {
        posts.push(client.post(&owner, group, text).await.0);
    }
    let retract = Action::Retract { post: posts[2] };
    let (_, seq) = client.act(&owner, group, retract).await;
    let get = GetView {
        group: group.id,
        keys: vec![PageKey::Core],
        newest: vec![0],
        bodies: 2,
        nonce: None,
    };
    let view = client.call(get, None).await.unwrap();
    let proven = check_view(&view, group.id, client.hello.host).unwrap();
    assert_eq!((proven.log.seq(), view.stale), (seq, false));
    assert!(proven.pages.contains(&(PageKey::Count(0), Page::Count(3))));
    let bodies = view.bodies.iter().map(|it| (it.at.index, &it.bytes[..]));
    assert_eq!(Vec::from_iter(bodies), [(1, &b"shown"[..])]);

    // The next checkpoint proves the same pages and log.
    let keys = Vec::from_iter(proven.pages.iter().map(|(key, _)| *key));
    let later = eventually("a checkpoint covers the view", async || {
        let get = GetPages {
            group: group.id,
            keys: keys.clone(),
            newest: Vec::new(),
        };
        let pages = client.call(get, None).await.unwrap();
        let later = check_pages(&pages, group.id, client.hello.host).unwrap();
        Some(later).filter(|it| it.log.seq() == seq)
    });
    let later = later.await;
    assert_eq!((later.log, later.pages), (proven.log, proven.pages));
}

#[tokio::test]
async fn pages_come_with_a_proof_and_the_log_with_its_evidence() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    let (post, seq) = client.post(&owner, group, b"hello").await;
    let (group, host) = (group.id, client.hello.host);
    let proven = eventually("a checkpoint covers the post", async || {
        let (keys, newest) = (vec![PageKey::Core], vec![0]);
        let pages = client
            .call(
                GetPages {
                    group,
                    keys,
                    newest,
                },
                None,
            )
            .await;
        Some(check_pages(&pages.unwrap(), group, host).unwrap()).filter(|it| it.log.seq() == seq)
    });
    let keys = Vec::from_iter(proven.await.pages.into_iter().map(|(key, _)| key));
    assert!(keys.contains(&PageKey::Core) && keys.contains(&PageKey::Timeline(0, 0)));

    let get = GetLog {
        group,
        after: seq - 1,
        limit: None,
        evidence: true,
    };
    let log = client.call(get, None).await.unwrap();
    assert_eq!(log.frame.unwrap().header.verify(host).unwrap().first, seq);
    let mut runs = log.evidence.iter().map(|run| Run::open(run).unwrap());
    assert!(runs.any(|run| run.edits[0].0 == post));
}

#[tokio::test]
async fn whoever_holds_a_signed_run_may_ask_for_its_verdict() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    client.close(&owner, group).await;
    let (id, run) = owner.edit(group.id, group.post(b"hello"));
    client.save(std::slice::from_ref(&run)).await;
    let (group, host) = (group.id, client.hello.host);
    let mut ask = async |ids, runs| {
        client
            .call(
                GetVerdicts {
                    group,
                    ids,
                    runs,
                    signed: true,
                },
                None,
            )
            .await
    };

    let found = ask(vec![], vec![run.run.clone()]).await.unwrap();
    assert_eq!(found.verdicts[0].verdict, Verdict::Saved(4));
    let receipt = found.receipts[0].verify(host).unwrap();
    assert_eq!((receipt.id, receipt.verdict), (id, Verdict::Saved(4)));
    let by_id = ask(vec![id], vec![run.run.clone()]).await.unwrap_err();
    assert_eq!(by_id.error, ProblemCode::AuthRequired);
    let forged = ask(vec![], vec![crate::support::forged(&run).run]).await;
    assert_eq!(forged.unwrap_err().error, ProblemCode::InvalidRequest);
}

#[tokio::test]
async fn showing_a_run_does_not_tell_a_private_groups_head() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    client.close(&owner, group).await;
    let (stranger, saved) = (Member::new(), owner.posts(group, 3));
    assert_eq!(client.save(&saved).await, [4, 5, 6]);
    let unsent = &stranger.posts(group, 1)[0];
    for (run, asker, seq) in [
        (unsent, None, 0),
        (unsent, Some(&stranger), 0),
        (&saved[0], Some(&stranger), 4),
        (unsent, Some(&owner), 6),
    ] {
        let get = GetVerdicts {
            group: group.id,
            ids: Vec::new(),
            runs: vec![run.run.clone()],
            signed: false,
        };
        assert_eq!(client.call(get, asker).await.unwrap().seq, seq);
    }
}

#[tokio::test]
async fn every_call_is_an_xrpc_method() {
    let (cluster, mut client, owner, group) = founded(1).await;
    let (post, _) = client.post(&owner, group, b"hello").await;
    let (address, id) = (cluster.address(1), group.id);
    let queries = [
        ("getGroup", "", "/core/channels/0/name", json!("general")),
        (
            "getMembers",
            "&limit=1",
            "/members/0/standing",
            json!("active"),
        ),
        (
            "getPosts",
            "&channel=0",
            "/posts/0/body/$bytes",
            json!("aGVsbG8"),
        ),
        ("getLog", "&after=3&evidence=true", "/evidence", json!([])),
    ];
    for (method, more, place, expected) in queries {
        let path = format!("/xrpc/example.hearth.{method}?group={id}{more}");
        let (status, reply) = http(address, "GET", &path, "").await;
        assert_eq!((status, reply.pointer(place)), (200, Some(&expected)));
    }
    let procedures = [
        ("getPages", json!({"group": id, "newest": [0]})),
        ("getBodies", json!({"group": id, "refs": []})),
        ("getVerdicts", json!({"group": id, "ids": [post]})),
    ];
    for (method, input) in procedures {
        let path = format!("/xrpc/example.hearth.{method}");
        let (status, reply) = http(address, "POST", &path, &input.to_string()).await;
        assert_eq!((status, &reply["seq"]), (200, &json!(3)), "{reply}");
    }
}

#[tokio::test]
async fn a_bad_query_is_refused_with_its_cause() {
    let (cluster, _, _, Group { id, .. }) = founded(1).await;
    let refusals = [
        (format!("group={id}"), 400, "missing field `channel`"),
        ("group=x&channel=0".into(), 400, "a group id"),
        (
            format!("group={id}&channel=0&limit=1001"),
            400,
            "limit is 1000",
        ),
        (format!("group={id}&channel=1"), 404, "no channel 1"),
    ];
    for (query, expected, cause) in refusals {
        let path = format!("/xrpc/example.hearth.getPosts?{query}");
        let (status, reply) = http(cluster.address(1), "GET", &path, "").await;
        assert_eq!(status, expected, "{reply}");
        assert!(
            reply["message"].as_str().unwrap().contains(cause),
            "{reply}"
        );
    }
}

#[tokio::test]
async fn no_http_reply_may_be_stored() {
    let (cluster, _, _, group) = founded(1).await;
    let (node, admin) = (cluster.address(1), cluster.configs[&1].admin_listen);
    let relay = cluster.relay(&[node]);
    let read = format!("/xrpc/example.hearth.getPosts?group={}&channel=0", group.id);
    for (address, path) in [
        (node, &*read),
        (node, "/xrpc/example.hearth.describeServer"),
        (node, "/missing"),
        (relay.address(), &read),
        (admin, "/status"),
        (admin, "/metrics"),
    ] {
        let (mut stream, mut reply) = (TcpStream::connect(address).await.unwrap(), String::new());
        let request = format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut reply).await.unwrap();
        assert!(reply.contains("\r\ncache-control: no-store\r\n"), "{reply}");
    }
}

/// An author can always retract, and any bytes pass for an id.
#[tokio::test]
async fn a_banned_members_retraction_is_saved_and_proved_whatever_bytes_they_put_into_it() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    let banned = client.join(group).await;
    let (post, _) = client.post(&banned, group, b"spam").await;
    let (member, words) = (banned.device.author, "words that nobody can refuse");
    let (_, after) = (client.act(&owner, group, Action::Ban { member, on: true })).await;
    let retraction = hearth_core::Edit {
        created_us: post.created_us(),
        nonce: hearth_core::Nonce(rand::random()),
        after: Some(hearth_core::EditId(words.as_bytes().try_into().unwrap())),
        action: Action::Retract { post },
    };
    let draft = banned.device.draft(Some(group.id), &retraction).unwrap();
    let (_, mut submission) = banned.edit(group.id, retraction.action);
    submission.run = banned.device.seal(Some(group.id), [draft].iter());
    client.save(&[submission]).await;
    let get = GetLog {
        group: group.id,
        after,
        limit: None,
        evidence: true,
    };
    let runs = client.call(get, None).await.unwrap().evidence;
    assert!(String::from_utf8_lossy(&runs[0]).contains(words));
    hearth_core::Run::open(&runs[0]).unwrap().verify().unwrap();
}

/// A witness sends such a run again, so only an export leaves the rejected edit out.
#[tokio::test]
async fn the_evidence_for_an_entry_is_its_whole_run() {
    let (_cluster, mut client, owner, group) = founded(1).await;
    let banned = client.join(group).await;
    let (post, _) = client.post(&banned, group, b"spam").await;
    let (member, name) = (banned.device.author, "refused words".into());
    let (_, after) = client
        .act(&owner, group, Action::Ban { member, on: true })
        .await;
    let actions = [Action::Retract { post }, Action::SetName { name }];
    client
        .submit(&[banned.run(Some(group.id), actions).1])
        .await;
    let get = GetLog {
        group: group.id,
        after,
        limit: None,
        evidence: true,
    };
    let runs = client.call(get, None).await.unwrap().evidence;
    let run = hearth_core::Run::open(&runs[0]).unwrap();
    run.verify().unwrap();
    assert_eq!(run.edits.len(), 2);
}
