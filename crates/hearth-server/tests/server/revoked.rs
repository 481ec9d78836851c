//! What is left to a revoked device, and to a revoked relay.

use hearth_core::wire::call::{GetBodies, GetGroup, Method};
use hearth_core::wire::{ClientMessage, Pass, Problem, ProblemCode, Request, ServerMessage};
use hearth_core::{Action, GroupId};
use hearth_replica::catalog::Order;
use serde_json::Value;

use crate::access::{Paths, two_devices};
use crate::bodies::{TEXT, hold, no_want, post, supply, want};
use crate::reader::{Reader, after, connect};
use crate::support::{Client, eventually};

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

impl Client {
    /// Whether `pass` opens `group` on this connection.
    async fn try_pass(&mut self, group: GroupId, pass: &Pass) -> Result<(), ProblemCode> {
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
