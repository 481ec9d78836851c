//! What is left to a revoked device, and to a revoked relay.

use hearth_core::wire::call::{GetBodies, GetGroup, GetMembers, Method};
use hearth_core::wire::{ClientMessage, Pass, Problem, ProblemCode, Request, ServerMessage};
use hearth_core::{Action, GroupId, Reason, Rejection, Verdict, limits};
use hearth_replica::catalog::Order;
use serde_json::Value;

use crate::access::{Paths, two_devices};
use crate::bodies::{TEXT, attach, hold, no_want, post, supply, want};
use crate::feeds::founded;
use crate::lines::Lines;
use crate::reader::{Reader, after, connect};
use crate::support::{Client, Cluster, Member, eventually};
use crate::wire::Wire;

#[tokio::test]
async fn a_revoked_device_is_asked_for_no_body_and_displaces_no_holder() {
    let mut paths = Paths::private().await;
    let group = paths.group;
    for address in paths.addresses {
        let ([kept, lost], writer) = (two_devices(), &mut paths.writer);
        (writer.act(&kept, group, Action::Join { invitation: None })).await;
        let key = lost.device.key.public();
        (writer.act(&kept, group, Action::RevokeKey { key, sig: None })).await;
        let mut holders = Vec::new();
        for member in [&kept, &lost, &lost, &lost, &lost] {
            let mut holder = connect(address).await;
            let pass = holder.pass(&member.device);
            hold(&mut holder, pass).await;
            // A relay answers pings itself, and this comes back only after the offer has arrived.
            holder.submit(&member.posts(group, 1)).await;
            holders.push(holder);
        }
        let (reference, run) = post(&kept, group);
        writer.save(&[run]).await;

        let get = GetBodies {
            group: group.id,
            refs: vec![reference],
            hidden: false,
        };
        let (found, ()) = tokio::join!(writer.call(get, Some(&kept)), async {
            let asked = want(&mut holders[0]).await;
            supply(&mut holders[0], asked, TEXT, true).await;
        });
        assert_eq!(&found.unwrap().bodies[0].bytes[..], TEXT);
        for thief in &mut holders[1..] {
            no_want(thief).await;
        }
    }
}

#[tokio::test]
async fn a_hidden_text_goes_only_to_a_live_key_of_its_owners_that_asks_for_it() {
    let mut paths = Paths::public().await;
    let ([kept, lost], group) = (paths.join_with_device().await, paths.group);
    let ((reference, run), key) = (post(&kept, group), lost.device.key.public());
    let (writer, owner, post) = (&mut paths.writer, &paths.owner, reference.uri.post);
    writer.save(&[attach(run, TEXT, false)]).await;
    (writer.act(&kept, group, Action::RevokeKey { key, sig: None })).await;
    let steps = [
        (owner, Action::Hide { post, on: true }, true),
        (&kept, Action::Retract { post }, false),
    ];
    for (actor, action, is_given) in steps {
        writer.act(actor, group, action).await;
        for address in paths.addresses {
            let gets = async |asker, hidden| {
                let (group, refs) = (group.id, vec![reference]);
                let get = GetBodies {
                    group,
                    refs,
                    hidden,
                };
                let found = connect(address).await.call(get, asker).await;
                found.is_ok_and(|it| !it.bodies.is_empty())
            };
            let is_right = async || (gets(Some(&kept), true).await == is_given).then_some(());
            eventually("its owner gets it unless it is retracted", is_right).await;
            assert!(!gets(Some(&kept), false).await);
            for asker in [None, Some(owner), Some(&lost)] {
                assert!(!gets(asker, true).await);
            }
        }
    }
}

impl Paths {
    /// A member of the group, by their root key and by a device.
    pub(crate) async fn join_with_device(&mut self) -> [Member; 2] {
        let (devices, join) = (two_devices(), Action::Join { invitation: None });
        self.writer.act(&devices[0], self.group, join).await;
        devices
    }

    /// Has `kept` revoke `lost` in a group of their own.
    pub(crate) async fn revoke_elsewhere(&mut self, [kept, lost]: &[Member; 2]) {
        let (own, key) = (self.writer.found(kept).await, lost.device.key.public());
        (self
            .writer
            .act(kept, own, Action::RevokeKey { key, sig: None }))
        .await;
    }

    pub(crate) async fn until_refused(&self, address: std::net::SocketAddr, lost: &Member) {
        let is_refused = async || {
            let mut client = connect(address).await;
            let pass = client.pass(&lost.device);
            let tried = client.try_pass(self.group.id, &pass).await;
            (tried == Err(ProblemCode::Forbidden)).then_some(())
        };
        eventually("the device is refused", is_refused).await;
    }
}

#[tokio::test]
async fn a_revocation_in_one_group_holds_in_another_on_every_path() {
    let mut paths = Paths::private().await;
    let devices = paths.join_with_device().await;
    paths.revoke_elsewhere(&devices).await;
    for address in paths.addresses {
        paths.until_refused(address, &devices[1]).await;
    }
    for address in &paths.addresses[..2] {
        let run = devices[1].posts(paths.group, 1);
        let verdicts = connect(*address).await.decide(&run).await;
        assert_eq!(
            verdicts,
            [Verdict::Rejected(Rejection {
                reason: Reason::KeyRevoked,
                cause: None
            })]
        );
    }
}

#[tokio::test]
async fn a_node_that_was_down_at_a_revocation_takes_no_edit_of_that_device() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    let mut writer = cluster.connect(1).await;
    let [first, second] = [writer.found(&owner).await, writer.found(&owner).await];
    for _ in 0..3 {
        let [kept, lost] = two_devices();
        for group in [first, second] {
            (writer.act(&kept, group, Action::Join { invitation: None })).await;
        }
        cluster.stop(3);
        let key = lost.device.key.public();
        (writer.act(&kept, first, Action::RevokeKey { key, sig: None })).await;
        for node in [1, 2] {
            let is_refused = async || {
                let mut client = cluster.connect(node).await;
                let verdicts = client.decide(&lost.posts(second, 1)).await;
                matches!(verdicts[..], [Verdict::Rejected(_)]).then_some(())
            };
            eventually("the others have heard", is_refused).await;
        }
        cluster.start_node(3);
        let mut thief = cluster.connect(3).await;
        let verdicts = thief.decide(&lost.posts(second, 1)).await;
        assert!(matches!(verdicts[..], [Verdict::Rejected(it)] if it.reason == Reason::KeyRevoked));
        cluster.ready().await;
    }
}

/// After a power cut, other shards may serve before the revocation's own has replayed it.
#[tokio::test]
async fn a_revocation_is_on_a_disk_apart_from_its_log_before_it_is_acknowledged() {
    let cluster = Cluster::start(1).await;
    let mut writer = cluster.connect(1).await;
    let group = writer.found(&Member::new()).await;
    for _ in 0..8 {
        let [kept, lost] = two_devices();
        (writer.act(&kept, group, Action::Join { invitation: None })).await;
        let key = lost.device.key.public();
        (writer.act(&kept, group, Action::RevokeKey { key, sig: None })).await;
        let list = std::fs::read_to_string(cluster.configs[&1].data.join("revoked-devices"));
        assert!(list.unwrap().contains(&key.to_string()));
    }
}

#[tokio::test]
async fn a_peer_who_asks_is_told_of_a_revocation_in_another_group() {
    let mut paths = Paths::private().await;
    let devices = paths.join_with_device().await;
    paths.revoke_elsewhere(&devices).await;
    for address in paths.addresses {
        paths.until_refused(address, &devices[1]).await;
    }
    for (member, rows) in devices.iter().zip([1, 0]) {
        let get = GetMembers {
            group: paths.group.id,
            did: Some(member.device.author),
            key: Some(member.device.key.public()),
            from: 0,
            limit: Some(1),
        };
        let reply = paths.writer.call(get, Some(&paths.owner)).await;
        assert_eq!(reply.unwrap().members.len(), rows);
    }
}

#[tokio::test]
async fn a_revocation_in_another_group_ends_a_feed_that_is_open_at_a_relay() {
    let mut paths = Paths::private().await;
    let (devices, relay) = (paths.join_with_device().await, paths.addresses[2]);
    let mut reader = Reader::as_member(relay, after(paths.group, 0), &devices[1]).await;
    let mut other = Reader::as_member(relay, after(paths.group, 0), &devices[0]).await;
    reader.reach(1).await;
    other.reach(1).await;
    paths.revoke_elsewhere(&devices).await;
    for address in paths.addresses {
        paths.until_refused(address, &devices[1]).await;
    }
    let (_, seq) = paths.writer.post(&paths.owner, paths.group, TEXT).await;
    other.reach(seq).await;
    assert_eq!(reader.end().await.error, ProblemCode::Forbidden);
    assert!(reader.cursor < seq);
}

#[tokio::test]
async fn a_device_that_is_revoked_elsewhere_gets_no_further_post_in_any_crowd() {
    let mut paths = Paths::private().await;
    let devices = paths.join_with_device().await;
    let readers = paths.readers(&devices[1]).await;
    paths.revoke_elsewhere(&devices).await;
    let (_, seq) = paths.writer.post(&paths.owner, paths.group, TEXT).await;
    for mut reader in readers {
        assert!(!reader.is_fed(seq).await);
        assert_eq!(reader.end().await.error, ProblemCode::Forbidden);
    }
}

#[tokio::test]
async fn a_device_that_is_revoked_while_a_relay_dials_for_frames_is_not_fed() {
    let ((cluster, mut writer, owner, group), [kept, lost]) = (founded(1).await, two_devices());
    let own = writer.found(&kept).await;
    (writer.act(&kept, group, Action::Join { invitation: None })).await;
    let head = writer.close(&owner, group).await;
    let (wire, held) = tokio::join!(Wire::to(cluster.address(1)), Wire::to(cluster.address(1)));
    let (relay, get) = (cluster.relay(&[wire.address]), GetGroup { group: group.id });
    let mut caller = connect(relay.address()).await;
    let mut call = async || caller.call(get.clone(), Some(&kept)).await.ok();
    eventually("the link for calls is open", &mut call).await;

    held.carries.send_replace(false);
    wire.server.send_replace(held.address);
    let mut thief = Reader::as_member(relay.address(), after(group, head), &lost).await;
    // To let a reader in takes two calls on that link.
    for _ in 0..8 {
        eventually("a call is answered", &mut call).await;
    }
    writer.act(&kept, own, revocation_of(&lost)).await;
    held.carries.send_replace(true);
    let (_, secret) = writer.post(&owner, group, TEXT).await;
    assert!(!thief.is_fed(secret).await);
}

#[tokio::test]
async fn a_relay_whose_calls_go_to_a_cut_off_node_feeds_no_revoked_device() {
    let (lines, [kept, lost]) = (Lines::start(3, |_| {}).await, two_devices());
    let (cluster, mut writer) = (&lines.cluster, lines.cluster.connect(2).await);
    let [group, other] = [writer.found(&kept).await, writer.found(&kept).await];
    let head = writer.close(&kept, group).await;
    let balancer = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[balancer.address]);
    let (mut caller, get) = (connect(relay.address()).await, GetGroup { group: other.id });
    let call = async || caller.call(get.clone(), None).await.ok();
    eventually("the link for calls is open", call).await;
    balancer.server.send_replace(cluster.address(2));
    let mut thief = Reader::as_member(relay.address(), after(group, head), &lost).await;
    thief.head().await;

    balancer.server.send_replace(cluster.address(1));
    lines.cut(1, 2);
    lines.cut(1, 3);
    writer.act(&kept, other, revocation_of(&lost)).await;
    let (_, secret) = writer.post(&kept, group, TEXT).await;
    assert!(!thief.is_fed(secret).await);
}

#[tokio::test]
async fn a_cut_off_node_shuts_nobody_out_of_a_group_that_has_turned_public() {
    let (lines, [kept, lost]) = (Lines::start(3, |_| {}).await, two_devices());
    let (cluster, mut writer) = (&lines.cluster, lines.cluster.connect(2).await);
    let group = writer.found(&kept).await;
    writer.close(&kept, group).await;
    writer.act(&kept, group, revocation_of(&lost)).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let addresses = [cluster.address(1), relay.address()];
    let refusal = async |address, asker: Option<&Member>| {
        let get = GetGroup { group: group.id };
        let reply = connect(address).await.call(get, asker).await;
        reply.unwrap_err().error
    };
    for address in addresses {
        let is_refused =
            async || (refusal(address, Some(&lost)).await == ProblemCode::Forbidden).then_some(());
        eventually("the device is refused", is_refused).await;
    }

    lines.cut(1, 2);
    lines.cut(1, 3);
    writer.set_public(&kept, group, true).await;
    for address in addresses {
        for asker in [Some(&lost), Some(&Member::new()), None] {
            assert_eq!(refusal(address, asker).await, ProblemCode::Unavailable);
        }
    }
}

#[tokio::test]
async fn a_relay_that_does_not_ask_for_the_revoked_devices_is_not_fed() {
    let (cluster, _, _, group) = founded(1).await;
    let mut relay = cluster.connect(1).await;
    let pass = relay.pass(&cluster.operator());
    relay.send(ClientMessage::Vouch(pass.into())).await;
    assert!(!Reader::over(relay, after(group, 0)).await.is_fed(1).await);
}

/// A phone is revoked elsewhere. The group then saves `posts` together with the `ending` of its access.
async fn nothing_follows_a_revocation_elsewhere(posts: usize, ending: impl Fn(&Member) -> Action) {
    let mut paths = Paths::private().await;
    let (group, devices) = (paths.group, paths.join_with_device().await);
    let readers = paths.readers(&devices[1]).await;
    let staying = paths.readers(&paths.owner).await;
    let head = readers[0].cursor;
    paths.revoke_elsewhere(&devices).await;
    let mut actions = vec![group.post(TEXT); posts];
    actions.push(ending(&devices[1]));
    let run = |actions: &[Action]| devices[0].run(Some(group.id), actions.to_vec()).1;
    let runs = Vec::from_iter(actions.chunks(limits::RUN_EDITS).map(run));
    paths.writer.save(&runs).await;
    for mut reader in readers {
        assert_eq!(reader.end().await.error, ProblemCode::Forbidden);
        assert_eq!(reader.cursor, head);
    }
    for mut reader in staying {
        reader.reach(head + actions.len() as u64).await;
    }
}

fn revocation_of(lost: &Member) -> Action {
    let key = lost.device.key.public();
    Action::RevokeKey { key, sig: None }
}

#[tokio::test]
async fn a_device_that_is_revoked_elsewhere_gets_no_last_frame() {
    nothing_follows_a_revocation_elsewhere(20, revocation_of).await;
    nothing_follows_a_revocation_elsewhere(20, |_| Action::Leave {}).await;
}

/// The replica may have the ending already while the feed is a frame short of it.
#[tokio::test]
async fn a_device_that_is_revoked_elsewhere_gets_no_frame_of_a_burst_that_ends_its_access() {
    for _ in 0..4 {
        nothing_follows_a_revocation_elsewhere(5 * limits::RUN_EDITS - 1, revocation_of).await;
    }
}

impl Client {
    /// Whether `pass` opens `group` on this connection.
    pub(crate) async fn try_pass(
        &mut self,
        group: GroupId,
        pass: &Pass,
    ) -> Result<(), ProblemCode> {
        let (token, call, pass) = (0, GetGroup { group }.into_call(), Some(pass.clone()));
        let request = Request { token, call, pass };
        self.send(ClientMessage::Call(request.into())).await;
        let outcome = match self.receive().await.expect("still open") {
            ServerMessage::Reply(response) => GetGroup::output(response.reply).map(drop),
            ServerMessage::Error(problem) => Err(problem),
            other => panic!("not a reply: {other:?}"),
        };
        outcome.map_err(|problem: Problem| problem.error)
    }
}

#[tokio::test]
async fn revoking_a_relay_ends_every_pass_that_it_may_have_seen() {
    let mut paths = Paths::private().await;
    let (group, member) = (paths.group, paths.writer.join(paths.group).await);
    let other_relay = paths.cluster.operator();
    // A relay can give its clients the challenge of a connection that it keeps open upstream.
    let mut seen = Vec::new();
    for address in paths.addresses {
        for device in [&member.device, &other_relay] {
            let mut kept_open = connect(address).await;
            let pass = kept_open.pass(device);
            assert_eq!(kept_open.try_pass(group.id, &pass).await, Ok(()));
            seen.push((address, kept_open, pass));
        }
    }

    let order = Order::RevokeRelay(paths.cluster.operator().key.public());
    let admin = paths.cluster.admin_client(1);
    admin.post::<Value>("/orders", &order).unwrap();
    for (address, mut kept_open, pass) in seen {
        let has_heard = async || (!connect(address).await.hello.revoked.is_empty()).then_some(());
        eventually("the server has heard", has_heard).await;
        let on_its_own = kept_open.try_pass(group.id, &pass).await;
        assert_eq!(on_its_own, Err(ProblemCode::Unavailable));
        let on_a_new_one = connect(address).await.try_pass(group.id, &pass).await;
        assert_eq!(on_a_new_one, Err(ProblemCode::AuthRequired));
    }

    let seq = paths.writer.post(&member, group, b"afterwards").await.1;
    let pass = connect(paths.addresses[2]).await.pass(&member.device);
    for address in paths.addresses {
        let works = async || connect(address).await.try_pass(group.id, &pass).await.ok();
        eventually("a new pass works everywhere", works).await;
        let mut reader = Reader::as_member(address, after(group, 0), &member).await;
        reader.reach(seq).await;
    }
}
