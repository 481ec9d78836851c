//! What a relay answers by itself, and that nobody gets past a closing by asking a relay that has yet to hear of it.

use std::time::{Duration, Instant};

use hearth_core::page::{Waiver, Waivers};
use hearth_core::wire::call::{
    BodyRef, FindPosts, GetAttestations, GetBodies, GetLog, GetMembers, GetSummary, GetWitnessed,
    SummaryFor,
};
use hearth_core::wire::{Awaits, Problem, ProblemCode};
use hearth_core::{
    Action, Cid, Closes, Closings, Device, EditId, FORMAT_VERSION, NamedClosing, PostUri, Run,
    SecretKey, Seq, Signed, Standing, Verdict,
};
use hearth_server::relay::Relay;
use tokio::time::timeout;

use crate::access::two_devices;
use crate::behind::jump;
use crate::feeds::founded;
use crate::loss::{key_with_serial, lose_entries, start_epoch, waive};
use crate::reader::{QUIET, Reader, after, connect};
use crate::support::{Client, Cluster, Group, Member, eventually};
use crate::wire::Wire;

/// The least that a relay waits for its feed before it gives a call up.
const LEAST_WAIT: Duration = Duration::from_secs(1);

/// A group whose members two chained relays have mirrored.
struct Mirrored {
    cluster: Cluster,
    /// Between the near relay and node 1.
    wire: Wire,
    relays: [Relay; 2],
    /// The owner's, which keep the feeds open.
    readers: Vec<Reader>,
    writer: Client,
    owner: Member,
    group: Group,
}

impl Mirrored {
    async fn start(nodes: usize, is_private: bool) -> Self {
        let (cluster, mut writer, owner, group) = founded(nodes).await;
        if is_private {
            writer.close(&owner, group).await;
        }
        Self::of(cluster, writer, owner, group).await
    }

    async fn of(cluster: Cluster, writer: Client, owner: Member, group: Group) -> Self {
        let wire = Wire::to(cluster.address(1)).await;
        let near = cluster.relay(&[wire.address]);
        let far = cluster.relay(&[near.address()]);
        let mut readers = Vec::new();
        for relay in [&near, &far] {
            until_in_epoch_of(relay, &writer).await;
            let mut reader = Reader::as_member(relay.address(), after(group, 0), &owner).await;
            reader.head().await;
            readers.push(reader);
        }
        Self {
            cluster,
            wire,
            relays: [near, far],
            readers,
            writer,
            owner,
            group,
        }
    }

    /// A private group on a shard that may have lost entries, with a member and their post. Its owner has the root key.
    async fn after_a_loss() -> (Self, Member, EditId) {
        let (mut cluster, mut writer, owner, group) = founded(1).await;
        writer.close(&owner, group).await;
        let member = writer.join(group).await;
        let (post, _) = writer.post(&member, group, b"secret").await;
        lose_entries(&mut cluster, &owner).await;
        let writer = cluster.connect(1).await;
        (
            Self::of(cluster, writer, owner.by_root_key(), group).await,
            member,
            post,
        )
    }

    /// Neither a node nor a relay lets `member` in, and the owner's server does not take them for a peer who may read.
    async fn assert_awaits(&mut self, member: &Member, post: EditId, awaits: Awaits) {
        let asked = self.writer.call(find(self.group, post), Some(member)).await;
        assert_eq!(asked.unwrap_err().awaits, Some(awaits));
        self.assert_refused(member, post, ProblemCode::Forbidden)
            .await;
        let row = self
            .writer
            .call(own_row(self.group, member), Some(&self.owner));
        assert_eq!(row.await.unwrap_err().awaits, Some(awaits));
    }

    async fn assert_reads(&self, member: &Member, seq: Seq) {
        for relay in &self.relays {
            let mut reader = Reader::as_member(relay.address(), after(self.group, 0), member).await;
            reader.reach(seq).await;
        }
    }

    async fn until_relays_reach(&mut self, seq: Seq) {
        for reader in &mut self.readers {
            reader.reach(seq).await;
        }
    }

    async fn join(&mut self, member: &Member) {
        let join = Action::Join { invitation: None };
        let (_, seq) = self.writer.act(member, self.group, join).await;
        self.until_relays_reach(seq).await;
    }

    /// Saves an edit while the relays hear nothing. `outsider` asks to follow before they do, and gets no entry.
    async fn assert_closes_unheard(&mut self, by: &Member, action: Action, outsider: &Member) {
        let (post, seq) = self.writer.post(&self.owner, self.group, b"secret").await;
        self.until_relays_reach(seq).await;
        let mut clients = Vec::new();
        for relay in &self.relays {
            clients.push(connect(relay.address()).await);
        }
        self.wire.carries.send_replace(false);
        self.writer.act(by, self.group, action).await;
        let mut late = Vec::new();
        for client in clients {
            let mut follow = after(self.group, 0);
            follow.pass = Some(client.pass(&outsider.device).into());
            late.push(Reader::over(client, follow).await);
            late.last_mut().unwrap().send_probe(1).await;
        }
        // Time for a relay to answer from what it has.
        timeout(QUIET / 3, late[0].step()).await.ok();
        self.wire.carries.send_replace(true);
        for mut reader in late {
            reader.end().await;
            assert_eq!((reader.cursor, reader.heads.len()), (0, 0));
        }
        self.assert_refused(outsider, post, ProblemCode::Forbidden)
            .await;
    }

    /// Nothing that a relay can answer is given to `outsider`, and in the end they are told `code`.
    async fn assert_refused(&self, outsider: &Member, post: EditId, code: ProblemCode) {
        for relay in &self.relays {
            eventually("each refusal has its reason", async || {
                let mut client = connect(relay.address()).await;
                let (group, by) = (self.group, Some(outsider));
                let problems = [
                    client.call(own_row(group, outsider), by).await.err(),
                    client.call(find(group, post), by).await.err(),
                    client.call(summary(group, outsider), by).await.err(),
                    client.call(witnessed(group, &[1]), by).await.err(),
                    client.call(jump(group), by).await.err(),
                ];
                let mut reader =
                    Reader::as_member(relay.address(), after(group, 0), outsider).await;
                let ended = reader.end().await;
                assert_eq!(reader.cursor, 0);
                let code_of = |it: Option<Problem>| it.expect("it is refused").error;
                (problems.map(code_of) == [code; 5] && ended.error == code).then_some(())
            })
            .await;
        }
    }
}

/// A relay sends away the clients that it has greeted before it heard of a later epoch than the first.
pub(crate) async fn until_in_epoch_of(relay: &Relay, client: &Client) {
    eventually("the relay has heard of the epoch", async || {
        (connect(relay.address()).await.hello.epoch >= client.hello.epoch).then_some(())
    })
    .await;
}

fn own_row(group: Group, member: &Member) -> GetMembers {
    GetMembers {
        group: group.id,
        did: Some(member.device.author),
        key: Some(member.device.key.public()),
        from: 0,
        limit: Some(1),
    }
}

fn find(group: Group, post: EditId) -> FindPosts {
    let (group, ids) = (group.id, vec![post]);
    FindPosts { group, ids }
}

fn witnessed(group: Group, seqs: &[Seq]) -> GetWitnessed {
    let (group, seqs) = (group.id, seqs.to_vec());
    GetWitnessed { group, seqs }
}

fn summary(group: Group, member: &Member) -> GetSummary {
    GetSummary {
        group: group.id,
        after: 0,
        members: vec![member.device.author],
        share: 1,
        lot: 0,
    }
}

#[tokio::test]
async fn a_relay_lets_members_in_and_finds_posts_without_a_call_to_a_node() {
    let (mut it, member) = (Mirrored::start(1, true).await, Member::new());
    let group = it.group;
    it.join(&member).await;
    let mut client = connect(it.relays[0].address()).await;
    client.summary(group, 0, Some(&member)).await.unwrap();
    let (post, seq) = it.writer.post(&it.owner, group, b"hello").await;
    it.until_relays_reach(seq).await;
    let row = it.writer.call(own_row(group, &member), Some(&member)).await;
    let found = it.writer.call(find(group, post), Some(&member)).await;
    let (row, found) = (row.unwrap(), found.unwrap());
    assert_eq!(row.members[0].standing, Standing::Active);
    assert_eq!(found.posts[0].owner, it.owner.device.author);

    // No reply of a node's gets through any more.
    it.wire.trap.send_replace(Some(b"#reply"));
    let mut reader = Reader::as_member(it.relays[0].address(), after(group, 4), &member).await;
    reader.reach(seq).await;
    let client = &mut reader.client;
    let own = client.call(own_row(group, &member), Some(&member)).await;
    assert_eq!(own, Ok(row));
    let own = client.call(find(group, post), Some(&member)).await;
    assert_eq!(own.unwrap().posts, found.posts);
}

#[tokio::test]
async fn a_relay_gives_the_entries_that_a_summary_names_without_a_call_and_none_after_a_ban() {
    let entry_of = |group: Group, seq: Seq| GetLog {
        group: group.id,
        after: seq - 1,
        limit: Some(1),
        evidence: false,
    };
    let member = Member::new();
    // Only a relay that has waited in vain may leave the call to a node. All then begins anew, so the call is still a first.
    let (mut it, mut client, seq) = eventually("a relay answers", async || {
        let mut it = Mirrored::start(1, true).await;
        let group = it.group;
        it.join(&member).await;
        let (post, _) = it.writer.post(&member, group, b"regretted").await;
        let (_, seq) = (it.writer.act(&member, group, Action::Retract { post })).await;
        it.until_relays_reach(seq).await;
        let mut client = connect(it.relays[0].address()).await;
        client.summary(group, 0, Some(&member)).await.unwrap();
        let entry = entry_of(group, seq);
        let at_node = it.writer.call(entry.clone(), Some(&member)).await.unwrap();
        let asked = Instant::now();
        let at_relay = client.call(entry, Some(&member)).await.unwrap();
        assert_eq!(at_relay.frame, at_node.frame);
        // A node would have confirmed it.
        assert!(at_relay.stale || asked.elapsed() >= LEAST_WAIT);
        at_relay.stale.then_some((it, client, seq))
    })
    .await;
    let (group, owner) = (it.group, it.owner.by_root_key());
    let entry = |seq| entry_of(group, seq);
    let stranger = client.call(entry(seq), Some(&Member::new())).await;
    assert_eq!(stranger.unwrap_err().error, ProblemCode::Forbidden);

    // The relay hears of no more entries, and can still read the log.
    it.wire.trap.send_replace(Some(b"#frame"));
    let ban = Action::Ban {
        member: member.device.author,
        on: true,
    };
    it.writer.act(&owner, group, ban).await;
    let (_, later) = it.writer.post(&it.owner, group, b"secret").await;
    assert!(client.call(entry(later), Some(&member)).await.is_err());
    it.wire.trap.send_replace(None);
    it.until_relays_reach(later).await;
    assert!(client.call(entry(seq), Some(&member)).await.is_err());
}

#[tokio::test]
async fn a_witness_who_was_let_in_before_a_closing_is_given_no_run_after_it() {
    let story = async |way: u8| {
        let (mut it, [root, witness]) = (Mirrored::start(1, way < 2).await, two_devices());
        let group = it.group;
        if way < 2 {
            it.join(&witness).await;
        }
        let retract = async |it: &mut Mirrored| {
            let (post, _) = it.writer.post(&it.owner, group, b"regretted").await;
            (it.writer
                .act(&it.owner, group, Action::Retract { post })
                .await)
                .1
        };
        let before = retract(&mut it).await;
        it.until_relays_reach(before).await;
        let mut clients = Vec::new();
        for relay in &it.relays {
            let mut client = connect(relay.address()).await;
            client.summary(group, 0, Some(&witness)).await.unwrap();
            eventually("they are given a run", async || {
                let found = client.call(witnessed(group, &[before]), Some(&witness));
                found.await.ok().filter(|it| it.runs.len() == 1)
            })
            .await;
            clients.push(client);
        }

        // The relays hear of no more entries, and their calls still reach the node.
        it.wire.trap.send_replace(Some(b"#frame"));
        let (member, key, sig) = (witness.device.author, witness.device.key.public(), None);
        let (ban, revoke) = (
            Action::Ban { member, on: true },
            Action::RevokeKey { key, sig },
        );
        match way {
            0 => _ = it.writer.act(&it.owner, group, ban).await,
            1 => _ = it.writer.act(&root, group, revoke).await,
            _ => _ = it.writer.close(&it.owner, group).await,
        }
        let later = retract(&mut it).await;
        let ask = async |client: &mut Client| {
            for seq in [before, later] {
                let found = client.call(witnessed(group, &[seq]), Some(&witness)).await;
                assert!(found.is_err(), "{found:?}");
            }
            let entry = GetLog {
                group: group.id,
                after: later - 1,
                limit: Some(1),
                evidence: false,
            };
            assert!(client.call(entry, Some(&witness)).await.is_err());
        };
        futures_util::future::join_all(clients.iter_mut().map(ask)).await;
    };
    futures_util::future::join_all((0..3).map(story)).await;
}

#[tokio::test]
async fn witnesses_who_ask_together_each_get_the_runs_that_they_named_with_their_proof() {
    let mut it = Mirrored::start(1, true).await;
    let (group, member) = (it.group, Member::new());
    it.join(&member).await;
    let mut retractions = Vec::new();
    for _ in 0..4 {
        let (post, posted) = it.writer.post(&it.owner, group, b"regretted").await;
        let (id, seq) = (it.writer.act(&it.owner, group, Action::Retract { post })).await;
        it.until_relays_reach(seq).await;
        retractions.push((posted, id, seq));
    }
    let addresses = [
        it.cluster.address(1),
        it.relays[0].address(),
        it.relays[1].address(),
    ];
    let ask = async |(address, &(posted, id, seq)): (_, &(Seq, EditId, Seq))| {
        let mut client = connect(address).await;
        let asked = witnessed(group, &[seq, posted, seq]);
        let found = eventually("it is confirmed", async || {
            let found = client.call(asked.clone(), Some(&member)).await;
            found.ok().filter(|it| !it.stale)
        });
        let found = found.await;
        assert!(found.answered >= 1);
        let [run] = &found.runs[..] else {
            panic!("{found:?}");
        };
        assert_eq!(Run::open(&run.run).unwrap().edits[0].0, id);
        assert_eq!((&run.seqs[..], &run.overtaken[..]), (&[seq][..], &[][..]));
        let proof = run.attestations[0].verify(client.hello.host).unwrap();
        let rows = Vec::from_iter(proof.edits.iter().map(|it| (it.id, it.verdict)));
        assert_eq!(rows, [(id, Verdict::Saved(seq))]);
    };
    let asks = addresses
        .iter()
        .flat_map(|&at| retractions.iter().map(move |it| (at, it)));
    futures_util::future::join_all(asks.map(ask)).await;
}

#[tokio::test]
async fn summaries_that_are_asked_together_are_each_signed_for_their_own_question() {
    let mut it = Mirrored::start(1, true).await;
    let (group, mut asks) = (it.group, Vec::new());
    for _ in 0..5 {
        let member = it.writer.join(group).await;
        let (post, _) = it.writer.post(&member, group, b"regretted").await;
        let (_, seq) = (it.writer.act(&member, group, Action::Retract { post })).await;
        asks.push((member, seq));
    }
    let ask = async |(relay, (member, seq)): (&Relay, &(Member, Seq))| {
        let (mut client, get) = (connect(relay.address()).await, summary(group, member));
        let reply = client.call(get.clone(), Some(member)).await.unwrap();
        let SummaryFor { asked, summary, .. } = reply.signed.verify(client.hello.host).unwrap();
        assert_eq!((asked, summary.own), (get.hash(), vec![seq - 2, *seq]));
    };
    let all = (it.relays.iter()).flat_map(|relay| asks.iter().map(move |ask| (relay, ask)));
    futures_util::future::join_all(all.map(ask)).await;
}

#[tokio::test]
async fn a_banned_member_gets_nothing_from_a_relay_that_has_yet_to_hear_of_the_ban() {
    let (mut it, banned) = (Mirrored::start(1, true).await, Member::new());
    it.join(&banned).await;
    let (member, on, owner) = (banned.device.author, true, it.owner.by_root_key());
    it.assert_closes_unheard(&owner, Action::Ban { member, on }, &banned)
        .await;
}

#[tokio::test]
async fn a_revoked_device_gets_nothing_from_a_relay_that_has_yet_to_hear_of_the_revocation() {
    let (mut it, [root, lost]) = (Mirrored::start(1, true).await, two_devices());
    it.join(&lost).await;
    let (key, sig) = (lost.device.key.public(), None);
    it.assert_closes_unheard(&root, Action::RevokeKey { key, sig }, &lost)
        .await;
}

#[tokio::test]
async fn a_device_that_was_revoked_before_a_relay_started_gets_nothing_from_it() {
    let ((cluster, mut writer, owner, group), [root, lost]) = (founded(1).await, two_devices());
    writer.close(&owner, group).await;
    let (post, _) = writer.post(&owner, group, b"secret").await;
    let (key, sig, invitation) = (lost.device.key.public(), None, None);
    writer.act(&lost, group, Action::Join { invitation }).await;
    (writer.act(&root, group, Action::RevokeKey { key, sig })).await;
    // A new feed is sent the last entry.
    writer.post(&owner, group, b"later").await;
    let it = Mirrored::of(cluster, writer, owner, group).await;
    it.assert_refused(&lost, post, ProblemCode::Forbidden).await;
}

#[tokio::test]
async fn a_relay_answers_no_stranger_once_a_group_is_private() {
    let (mut it, stranger) = (Mirrored::start(1, false).await, Member::new());
    let group = it.group;
    let mut client = connect(it.relays[0].address()).await;
    client.summary(group, 0, Some(&stranger)).await.unwrap();
    let (post, seq) = it.writer.post(&it.owner, group, b"hello").await;
    it.until_relays_reach(seq).await;
    let found = client.call(find(group, post), Some(&stranger)).await;
    assert_eq!(found.unwrap().posts.len(), 1);

    it.writer.close(&it.owner, group).await;
    let signed = client.call(summary(group, &stranger), Some(&stranger));
    assert_eq!(signed.await.unwrap_err().error, ProblemCode::Forbidden);
    let (post, seq) = it.writer.post(&it.owner, group, b"secret").await;
    it.until_relays_reach(seq).await;
    it.assert_refused(&stranger, post, ProblemCode::Forbidden)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_whose_lost_ban_a_seal_lists_gets_nothing_from_a_relay() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let banned = writer.join(group).await;
    let (post, _) = writer.post(&owner, group, b"secret").await;
    start_epoch(&cluster, 1).await;
    let mut writer = cluster.connect(1).await;
    let (id, did) = (EditId(rand::random()), banned.device.author);
    let word = Closings {
        v: FORMAT_VERSION,
        group: group.id,
        epoch: 1,
        closings: vec![NamedClosing {
            id,
            closes: Closes::Standing {
                did,
                to: Standing::Banned,
            },
        }],
    };
    let key = key_with_serial(&cluster, writer.hello.warrant.as_ref().unwrap().serial);
    let closings = Signed::new(&word, &key).into();
    let owner = owner.by_root_key();
    (writer.act(&owner, group, Action::Recall { closings })).await;
    let it = Mirrored::of(cluster, writer, owner, group).await;
    it.assert_refused(&banned, post, ProblemCode::Forbidden)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_whose_ban_is_lost_reads_nothing() {
    let (mut it, member, post) = Mirrored::after_a_loss().await;
    let (group, member) = (it.group, member.by_root_key());
    let epoch = it.writer.hello.epoch.unwrap();
    // First the seal has yet to begin. Then it waits for the owner's device.
    for has_begun in [false, true] {
        it.assert_awaits(&member, post, Awaits::Seal).await;
        let get = GetAttestations {
            group: group.id,
            ids: vec![post],
            closings_after: 0,
        };
        let found = it.writer.call(get, Some(&member)).await.unwrap();
        assert_eq!((found.verdicts.len(), found.readers), (1, None));
        if !has_begun {
            let devices = Vec::new();
            (it.writer
                .act(&it.owner, group, Action::Report { epoch, devices }))
            .await;
        }
    }
    // Its author can still retract it.
    it.writer
        .act(&member, group, Action::Retract { post })
        .await;

    let seq = waive(&it.cluster, group, Waivers::default()).await;
    it.assert_reads(&member, seq).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_members_stolen_device_reads_nothing() {
    let (mut it, stolen, post) = Mirrored::after_a_loss().await;
    let (group, root) = (it.group, stolen.by_root_key());
    let seq = waive(
        &it.cluster,
        group,
        [Waiver::Member(it.owner.device.author)]
            .into_iter()
            .collect(),
    )
    .await;
    // The seal is gone, so the relays mirror the members.
    it.assert_reads(&root, seq).await;
    it.assert_awaits(&stolen, post, Awaits::Vouch).await;

    let device = Device::granted(&root.device.key, SecretKey::from_seed(&rand::random()));
    let (good, epoch) = (Member { device }, it.writer.hello.epoch.unwrap());
    let vouch = Action::vouch(&root.device.key, epoch, vec![good.device.key.public()]);
    let (_, seq) = it.writer.act(&good, group, vouch).await;
    it.assert_reads(&good, seq).await;
    it.assert_awaits(&stolen, post, Awaits::Vouch).await;

    // A relay knows that by itself, whether it saw the entry or was told of it by a node.
    let late = it.cluster.relay(&[it.wire.address]);
    until_in_epoch_of(&late, &it.writer).await;
    let mut reader = Reader::as_member(late.address(), after(group, 0), &root).await;
    reader.reach(seq).await;
    reader
        .client
        .call(own_row(group, &root), Some(&root))
        .await
        .unwrap();
    let refused = Reader::as_member(late.address(), after(group, 0), &stolen)
        .await
        .end()
        .await;
    assert_eq!(refused.awaits, Some(Awaits::Vouch));
    let devices = Some(vec![stolen.device.author]);
    it.wire.trap.send_replace(Some(b"#reply"));
    for relay in [&it.relays[0], &late] {
        let mut client = connect(relay.address()).await;
        client
            .call(own_row(group, &good), Some(&good))
            .await
            .unwrap();
    }
    it.wire.trap.send_replace(None);

    let seq = waive(
        &it.cluster,
        group,
        Waivers {
            devices,
            ..Waivers::default()
        },
    )
    .await;
    it.assert_reads(&stolen, seq).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_device_reads_nothing_at_a_relay_that_took_its_group_for_a_new_one() {
    let (mut cluster, _, owner, _) = founded(1).await;
    lose_entries(&mut cluster, &owner).await;
    // As a lost founding that has come back with no proof.
    let mut writer = cluster.connect(1).await;
    let group = writer.found(&owner).await;
    writer.close(&owner, group).await;
    let stolen = writer.join(group).await;
    let (post, seq) = writer.post(&owner, group, b"secret").await;
    let mut it = Mirrored::of(cluster, writer, owner.by_root_key(), group).await;
    it.assert_reads(&stolen, seq).await;

    // A closing from before the loss shows that the group is older.
    let word = Closings {
        v: FORMAT_VERSION,
        group: group.id,
        epoch: 1,
        closings: vec![NamedClosing {
            id: EditId(rand::random()),
            closes: Closes::Door {},
        }],
    };
    let waivers = [
        Waiver::Member(owner.device.author),
        Waiver::Closing(word.closings[0].id),
    ];
    let serial = it.writer.hello.warrant.as_ref().unwrap().serial;
    let closings = Signed::new(&word, &key_with_serial(&it.cluster, serial)).into();
    (it.writer.act(&it.owner, group, Action::Recall { closings })).await;
    let seq = waive(&it.cluster, group, waivers.into_iter().collect()).await;
    it.until_relays_reach(seq).await;
    it.assert_reads(&it.owner, seq).await;
    it.assert_awaits(&stolen, post, Awaits::Vouch).await;
}

#[tokio::test]
async fn without_a_majority_a_relay_lets_in_no_member_whom_it_has_mirrored() {
    let (mut it, member) = (Mirrored::start(3, true).await, Member::new());
    it.join(&member).await;
    let mut clients = Vec::new();
    for relay in &it.relays {
        clients.push(connect(relay.address()).await);
    }
    [2, 3].into_iter().for_each(|node| it.cluster.kill(node));
    let (group, member) = (it.group, &member);
    let refused = async |client: Client| {
        let mut follow = after(group, 0);
        follow.pass = Some(client.pass(&member.device).into());
        let mut reader = Reader::over(client, follow).await;
        reader.send_probe(1).await;
        assert_eq!(reader.end().await.error, ProblemCode::Unavailable);
        assert_eq!(reader.cursor, 0);
    };
    futures_util::future::join_all(clients.into_iter().map(refused)).await;
}

#[tokio::test]
async fn a_relay_fetches_a_text_once_and_gives_it_to_nobody_after_its_retraction_or_their_ban() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let (member, mut refs) = (writer.join(group).await, Vec::new());
    for body in [&b"first text"[..], b"second text"] {
        let (post, _) = writer.post(&owner, group, body).await;
        let (owner, cid) = (owner.device.author, Cid::of(body));
        let uri = PostUri { owner, post };
        refs.push(BodyRef { uri, cid });
    }
    let mut it = Mirrored::of(cluster, writer, owner, group).await;
    // Readers who are looking share a fetch only in a crowd.
    for _ in 0..8 {
        let mut other = Reader::as_member(it.relays[0].address(), after(group, 6), &it.owner).await;
        other.head().await;
        it.readers.push(other);
    }
    let mut reader = Reader::as_member(it.relays[0].address(), after(group, 6), &member).await;
    reader.head().await;
    let mut fetch = async |refs: &[BodyRef]| {
        let (group, refs, hidden) = (group.id, refs.to_vec(), false);
        let get = GetBodies {
            group,
            refs,
            hidden,
        };
        let found = reader.client.call(get, Some(&member)).await?;
        Ok::<_, Problem>((found.bodies.len(), found.absent.len()))
    };
    assert_eq!(fetch(&refs).await, Ok((2, 0)));

    // Neither text gets through any more.
    it.wire.trap.send_replace(Some(b" text"));
    assert_eq!(fetch(&refs).await, Ok((2, 0)));
    let post = refs[0].uri.post;
    (it.writer.act(&it.owner, group, Action::Retract { post })).await;
    assert_eq!(fetch(&refs).await, Ok((1, 1)));

    it.wire.trap.send_replace(None);
    let (member, on) = (member.device.author, true);
    (it.writer.act(&it.owner, group, Action::Ban { member, on })).await;
    assert_eq!(
        fetch(&refs).await.unwrap_err().error,
        ProblemCode::Forbidden
    );
}

#[tokio::test]
async fn a_pass_with_a_false_signature_lets_nobody_in_at_a_relay() {
    let scene = Mirrored::start(1, true).await;
    for relay in &scene.relays {
        let client = connect(relay.address()).await;
        let (mut follow, mut pass) = (after(scene.group, 0), client.pass(&scene.owner.device));
        pass.sig.0[0] ^= 1;
        follow.pass = Some(pass.into());
        let mut reader = Reader::over(client, follow).await;
        assert_eq!(reader.end().await.error, ProblemCode::AuthRequired);
        assert_eq!(reader.cursor, 0);
    }
}
