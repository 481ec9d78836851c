//! Only the owner and the holders of its role get anything of a private channel, from a node or a relay.

use std::net::SocketAddr;

use hearth_core::page::Waiver;
use hearth_core::wire::call::{
    BodyRef, FindPosts, GetAttestations, GetBodies, GetGroup, GetLog, GetMembers, GetSummary,
    GetWitnessed,
};
use hearth_core::wire::{Awaits, Outcome, ProblemCode};
use hearth_core::{
    Action, Answer, Cid, EditId, Permission, PostUri, Reason, RoleSpec, Seq, Verdict, Wait, Within,
};
use hearth_server::relay::Relay;

use crate::access::two_devices;
use crate::feeds::founded;
use crate::loss::{end_seal, lose_entries, waive};
use crate::reader::{Reader, after, connect};
use crate::support::{Client, Cluster, Group, Member, eventually};

/// A public group with a private channel.
struct Scene {
    cluster: Cluster,
    writer: Client,
    owner: Member,
    group: Group,
    role: EditId,
    channel: Group,
}

impl Scene {
    async fn start() -> Self {
        let (cluster, mut writer, owner, group) = founded(1).await;
        let (name, permissions) = ("staff".to_owned(), Vec::new());
        let spec = RoleSpec {
            name: name.clone(),
            rank: 1,
            permissions,
        };
        let (role, _) = writer.act(&owner, group, Action::CreateRole { spec }).await;
        let (channel, _) =
            (writer.act(&owner, group, Action::CreatePrivateChannel { name, role })).await;
        let id = Within {
            group: group.id,
            channel,
        }
        .log();
        let channel = Group { id, channel };
        Self {
            cluster,
            writer,
            owner,
            group,
            role,
            channel,
        }
    }

    fn assign(&self, to: &Member, on: bool) -> Action {
        let (role, member) = (self.role, to.device.author);
        Action::AssignRole { role, member, on }
    }

    async fn holder(&mut self) -> Member {
        let member = self.writer.join(self.group).await;
        let giving = self.assign(&member, true);
        self.writer.act(&self.owner, self.group, giving).await;
        member
    }

    fn addresses(&self, relay: &Relay) -> [SocketAddr; 2] {
        [self.cluster.address(1), relay.address()]
    }

    async fn reader(&self, address: SocketAddr, member: &Member, seq: Seq) -> Reader {
        let mut reader = Reader::as_member(address, after(self.channel, 0), member).await;
        reader.reach(seq).await;
        reader
    }

    /// No call and no feed tells of the owner's `post`.
    async fn assert_outside(&self, address: SocketAddr, by: Option<&Member>, post: EditId) {
        let (group, mut client) = (self.channel.id, connect(address).await);
        let uri = PostUri {
            owner: self.owner.device.author,
            post,
        };
        let refs = vec![BodyRef {
            uri,
            cid: Cid::of(b"secret"),
        }];
        let bodies = |group| GetBodies {
            group,
            refs: refs.clone(),
            hidden: false,
        };
        let log = GetLog {
            group,
            after: 0,
            limit: None,
            evidence: true,
        };
        let members = GetMembers {
            group,
            did: None,
            key: None,
            from: 0,
            limit: None,
        };
        let summary = GetSummary {
            group,
            after: 0,
            members: Vec::new(),
            share: 1,
            lot: 0,
        };
        assert!(client.call(GetGroup { group }, by).await.is_err());
        assert!(client.call(log, by).await.is_err());
        assert!(client.call(members, by).await.is_err());
        assert!(client.call(summary, by).await.is_err());
        let seqs = vec![1];
        assert!(client.call(GetWitnessed { group, seqs }, by).await.is_err());
        assert!(
            client
                .call(
                    FindPosts {
                        group,
                        ids: vec![post]
                    },
                    by
                )
                .await
                .is_err()
        );
        assert!(client.call(bodies(group), by).await.is_err());
        let group = self.group.id;
        let through_group = client.call(bodies(group), by).await;
        assert!(through_group.is_ok_and(|it| it.bodies.is_empty()));
        let mut follow = after(self.channel, 0);
        follow.pass = by.map(|it| client.pass(&it.device).into());
        let mut reader = Reader::over(client, follow).await;
        reader.end().await;
        assert_eq!(reader.cursor, 0);
    }
}

#[tokio::test]
async fn whoever_loses_access_is_given_nothing_that_is_posted_later_and_can_still_retract() {
    let mut it = Scene::start().await;
    let relay = it.cluster.relay(&[it.cluster.address(1)]);
    for way in 0..4 {
        let holder = it.holder().await;
        let (own, seq) = it.writer.post(&holder, it.channel, b"mine").await;
        let mut readers = Vec::new();
        for address in it.addresses(&relay) {
            readers.push(it.reader(address, &holder, seq).await);
        }
        let member = holder.device.author;
        let (by, action) = match way {
            0 => (&it.owner, it.assign(&holder, false)),
            1 => (&it.owner, Action::Ban { member, on: true }),
            2 => (&it.owner, Action::Remove { member }),
            _ => (&holder, Action::Leave {}),
        };
        it.writer.act(by, it.group, action).await;
        let (post, later) = it.writer.post(&it.owner, it.channel, b"secret").await;
        for (mut reader, address) in readers.into_iter().zip(it.addresses(&relay)) {
            assert_eq!(reader.end().await.error, ProblemCode::Forbidden);
            assert!(reader.cursor < later);
            it.assert_outside(address, Some(&holder), post).await;
            let owners = it.reader(address, &it.owner, later).await;
            assert_eq!(owners.entries[&later].id, post);
        }
        let (_, run) = holder.edit(it.channel.id, it.channel.post(b"late"));
        assert!(matches!(
            it.writer.decide(&[run]).await[0],
            Verdict::Rejected(_)
        ));
        (it.writer
            .act(&holder, it.channel, Action::Retract { post: own }))
        .await;
    }
}

#[tokio::test]
async fn a_device_that_is_revoked_in_its_group_is_given_nothing_that_is_posted_later() {
    let (mut it, [root, lost]) = (Scene::start().await, two_devices());
    let relay = it.cluster.relay(&[it.cluster.address(1)]);
    let (join, giving) = (Action::Join { invitation: None }, it.assign(&lost, true));
    it.writer.act(&lost, it.group, join).await;
    it.writer.act(&it.owner, it.group, giving).await;
    let (_, seq) = it.writer.post(&lost, it.channel, b"mine").await;
    let mut readers = Vec::new();
    for address in it.addresses(&relay) {
        readers.push(it.reader(address, &lost, seq).await);
    }
    let _keeps_it_at_the_relay = it.reader(relay.address(), &it.owner, seq).await;
    let (key, sig) = (lost.device.key.public(), None);
    (it.writer
        .act(&root, it.group, Action::RevokeKey { key, sig }))
    .await;
    let (post, later) = it.writer.post(&it.owner, it.channel, b"secret").await;
    for (mut reader, address) in readers.into_iter().zip(it.addresses(&relay)).rev() {
        it.assert_outside(address, Some(&lost), post).await;
        reader.end().await;
        assert!(reader.cursor < later);
    }
}

#[tokio::test]
async fn a_member_with_no_role_can_neither_read_it_nor_get_in() {
    let mut it = Scene::start().await;
    let relay = it.cluster.relay(&[it.cluster.address(1)]);
    let (post, seq) = it.writer.post(&it.owner, it.channel, b"secret").await;
    let _keeps_it_at_the_relay = it.reader(relay.address(), &it.owner, seq).await;
    let member = it.writer.join(it.group).await;
    let (did, on) = (member.device.author, true);
    let attempts = [
        (
            &member,
            it.channel.id,
            Action::Join { invitation: None },
            Reason::NotPermitted,
        ),
        (
            &member,
            it.channel.id,
            Action::RequestJoin {},
            Reason::NotPermitted,
        ),
        (
            &member,
            it.channel.id,
            it.channel.post(b"hello"),
            Reason::NotMember,
        ),
        (
            &it.owner,
            it.channel.id,
            Action::Approve { member: did, on },
            Reason::NotPermitted,
        ),
        (
            &it.owner,
            it.group.id,
            it.channel.post(b"astray"),
            Reason::WrongTarget,
        ),
    ];
    for (by, log, action, reason) in attempts {
        let verdicts = it.writer.decide(&[by.edit(log, action).1]).await;
        assert!(matches!(verdicts[0], Verdict::Rejected(it) if it.reason == reason));
    }
    for address in it.addresses(&relay) {
        it.assert_outside(address, Some(&member), post).await;
        it.assert_outside(address, None, post).await;
    }
}

#[tokio::test]
async fn after_a_loss_it_takes_a_post_only_from_a_device_that_its_group_trusts() {
    let mut it = Scene::start().await;
    let holder = it.holder().await;
    lose_entries(&mut it.cluster, &it.owner).await;
    it.writer = it.cluster.connect(1).await;
    let owner = [Waiver::Member(it.owner.device.author)];
    waive(&it.cluster, it.group, owner.into_iter().collect()).await;
    let (_, run) = holder.edit(it.channel.id, it.channel.post(b"by whom?"));
    let outcomes = it.writer.submit(std::slice::from_ref(&run)).await;
    let is_held = |it: &[Answer]| matches!(it, [Answer::Retry(it)] if it.why == Wait::Unvouched);
    assert!(
        matches!(&outcomes[0], Outcome::Answers(it) if is_held(it)),
        "{outcomes:?}"
    );

    let (root, epoch) = (holder.by_root_key(), it.writer.hello.epoch.unwrap());
    let vouch = Action::vouch(&root.device.key, epoch, vec![holder.device.key.public()]);
    it.writer.act(&root, it.group, vouch).await;
    it.writer.save(&[run]).await;
}

#[tokio::test]
async fn after_a_loss_it_is_sealed_for_as_long_as_its_group() {
    let mut it = Scene::start().await;
    let holder = it.holder().await;
    lose_entries(&mut it.cluster, &it.owner).await;
    it.writer = it.cluster.connect(1).await;
    let get = GetGroup {
        group: it.channel.id,
    };
    let refusal = it
        .writer
        .call(get.clone(), Some(&holder.by_root_key()))
        .await;
    assert_eq!(refusal.unwrap_err().awaits, Some(Awaits::Seal));
    let (_, run) = holder.edit(it.channel.id, it.channel.post(b"early"));
    eventually("the post meets the seal", async || {
        let outcomes = it.writer.submit(std::slice::from_ref(&run)).await;
        let Outcome::Answers(answers) = &outcomes[0] else {
            return None;
        };
        assert!(matches!(answers[0], Answer::Retry(it) if it.why == Wait::Sealed));
        Some(())
    })
    .await;

    end_seal(&it.cluster, &it.owner, it.group).await;
    it.writer.save(&[run]).await;
    let core = it.writer.call(get, Some(&holder)).await.unwrap().core;
    assert_eq!(core.seal, None);
}

#[tokio::test]
async fn its_readers_are_given_the_hosts_word_on_each_loss_of_its_role_and_on_no_other_closing() {
    let mut it = Scene::start().await;
    let [stays, dismissed, banned] = [it.holder().await, it.holder().await, it.holder().await];
    let ban = |of: &Member| Action::Ban {
        member: of.device.author,
        on: true,
    };
    let (outsider, mut ids) = (it.writer.join(it.group).await, Vec::new());
    for action in [it.assign(&dismissed, false), ban(&banned), ban(&outsider)] {
        ids.push(it.writer.act(&it.owner, it.group, action).await.0);
    }
    let get = GetAttestations {
        group: it.channel.id,
        ids: Vec::new(),
        closings_after: 0,
    };
    let found = it.writer.call(get, Some(&stays)).await.unwrap();
    let word = found.readers.unwrap().words[0].unverified().unwrap();
    assert_eq!(word.group, it.channel.id);
    assert_eq!(
        Vec::from_iter(word.closings.iter().map(|it| it.id)),
        ids[..2]
    );
}

#[tokio::test]
async fn a_large_role_is_let_in_unasked_and_is_out_of_the_reports_as_soon_as_it_may_not_hide() {
    let mut it = Scene::start().await;
    let relay = it.cluster.relay(&[it.cluster.address(1)]);
    let people = Vec::from_iter((0..600).map(|_| Member::new()));
    for some in people.chunks(100) {
        let join = |by: &Member| by.edit(it.group.id, Action::Join { invitation: None }).1;
        it.writer.save(&Vec::from_iter(some.iter().map(join))).await;
        let give = |to| it.owner.edit(it.group.id, it.assign(to, true)).1;
        let givings = Vec::from_iter(some.iter().map(give));
        it.writer.save(&givings).await;
    }
    let (last, within) = (it.holder().await, Within::reports(it.group.id));
    let reports = Group {
        id: within.log(),
        channel: within.channel,
    };
    let (post, _) = it.writer.post(&it.owner, reports, b"secret").await;
    let role = it.role;
    let change = |replaces, permissions| Action::ChangeRole {
        role,
        replaces,
        spec: RoleSpec {
            name: "staff".into(),
            rank: 1,
            permissions,
        },
    };
    let promotion = change(role, vec![Permission::Hide]);
    let (version, _) = it.writer.act(&it.owner, it.group, promotion).await;
    it.channel = reports;
    let seq = eventually("the last holder is let in", async || {
        let get = GetGroup { group: reports.id };
        let found = it.writer.call(get, Some(&last)).await;
        (found.inspect_err(|it| assert_eq!(it.error, ProblemCode::Unavailable))).ok()
    });
    let (seq, mut readers) = (seq.await.seq, Vec::new());
    for address in it.addresses(&relay) {
        readers.push(it.reader(address, &last, seq).await);
    }

    let demotion = change(version, Vec::new());
    it.writer.act(&it.owner, it.group, demotion).await;
    for (mut reader, address) in readers.into_iter().zip(it.addresses(&relay)) {
        it.assert_outside(address, Some(&last), post).await;
        assert_eq!(reader.end().await.error, ProblemCode::Forbidden);
    }
}
