//! Polls and summaries, at a replica, at a node without one, and at the far end of two relays.

use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::wire::call::GetSummary;
use hearth_core::wire::{
    ClientMessage, Heads, Poll, Probe, Problem, ProblemCode, ServerMessage, Summarise, Summary,
    Terms, Unfollow,
};
use hearth_core::{Action, Seq};

use crate::access::Paths;
use crate::feeds::founded;
use crate::reader::{Reader, after, connect};
use crate::sieve::delaying;
use crate::support::{Client, Group, Member, eventually};

impl Client {
    async fn poll(&mut self, summaries: Vec<Summarise>) -> Result<Heads, Problem> {
        let token = rand::random::<u32>().into();
        self.send(ClientMessage::Poll(Poll {
            token,
            summaries,
            awake: None,
            nonce: None,
        }))
        .await;
        loop {
            match self.receive().await.expect("still open") {
                ServerMessage::Heads(it) if it.token == token => return Ok(it),
                ServerMessage::Ended(it) => return Err(it.problem),
                _ => {}
            }
        }
    }

    async fn send_resting_poll(&mut self) {
        let (token, summaries, awake) = (1, Vec::new(), Some(Vec::new()));
        self.send(ClientMessage::Poll(Poll {
            token,
            summaries,
            awake,
            nonce: None,
        }))
        .await;
    }

    /// Lets every group rest. Gives whether the poll confirmed them, and whether a frame came before its answer.
    async fn rest(&mut self) -> (bool, bool) {
        let mut was_sent = false;
        self.send_resting_poll().await;
        loop {
            match self.receive().await.expect("still open") {
                ServerMessage::Heads(it) => return (it.unconfirmed.is_empty(), was_sent),
                other => was_sent |= matches!(other, ServerMessage::Frame(_)),
            }
        }
    }

    async fn until_frame(&mut self, seq: Seq) {
        loop {
            if let ServerMessage::Frame(it) = self.receive().await.expect("still open")
                && it.header.unverified().unwrap().last == seq
            {
                return;
            }
        }
    }

    /// Polls until there is a summary that reaches its head, or a refusal. `by` gives the terms first.
    pub(crate) async fn summary(
        &mut self,
        group: Group,
        after: Seq,
        mut by: Option<&Member>,
    ) -> Result<Summary, Problem> {
        eventually("it is summarised or refused", async || {
            let terms = by.take().map(|it| Terms {
                members: vec![it.device.author],
                share: 1,
                lot: None,
                pass: Some(self.pass(&it.device)),
            });
            let (group, terms) = (group.id, terms.map(Box::new));
            let answer = self
                .poll(vec![Summarise {
                    group,
                    after,
                    terms,
                }])
                .await;
            let summary =
                answer.map(|mut it| it.summaries.pop().filter(|it| it.last >= it.head.seq));
            summary.transpose()
        })
        .await
    }
}

#[tokio::test]
async fn a_poll_lists_only_heads_that_have_changed_and_confirms_none_without_a_majority() {
    let mut paths = Paths::private().await;
    let (group, mut readers) = (paths.group, paths.readers(&paths.owner).await);
    let (_, seq) = paths.writer.post(&paths.owner, group, b"news").await;
    let stories = readers.iter_mut().map(async |reader| {
        let mut confirmed = async || {
            let answer = reader.client.poll(Vec::new()).await.unwrap();
            let heads = Vec::from_iter(answer.heads.iter().map(|it| it.seq));
            answer.unconfirmed.is_empty().then_some(heads)
        };
        assert_eq!(eventually("it is confirmed", &mut confirmed).await, [seq]);
        assert!(eventually("it is again", &mut confirmed).await.is_empty());
    });
    join_all(stories).await;

    let (holders, _) = paths.cluster.holders(group).await;
    holders[1..].iter().for_each(|&it| paths.cluster.kill(it));
    let answers = join_all(readers.iter_mut().map(|it| it.client.poll(Vec::new()))).await;
    for answer in answers.into_iter().flatten() {
        assert_eq!((answer.heads, answer.unconfirmed), (vec![], vec![group.id]));
    }
}

#[tokio::test]
async fn a_summary_names_what_concerns_its_reader_and_ends_with_their_membership() {
    let mut paths = Paths::private().await;
    let (group, owner, writer) = (paths.group, &paths.owner, &mut paths.writer);
    let (member, stranger) = (writer.join(group).await, Member::new());
    let (theirs, _) = writer.post(&member, group, b"one").await;
    let (other, start) = writer.post(owner, group, b"two").await;
    let begin = async |address| {
        let refusal = connect(address)
            .await
            .summary(group, 0, Some(&stranger))
            .await;
        assert_eq!(refusal.unwrap_err().error, ProblemCode::Forbidden);
        let mut client = connect(address).await;
        let first = client.summary(group, 1, Some(&member)).await.unwrap();
        assert_eq!(first.last, start);
        let question = GetSummary {
            group: group.id,
            after: 1,
            members: Vec::new(),
            share: 1,
            lot: 0,
        };
        let refusal = client.call(question.clone(), Some(&stranger)).await;
        assert_eq!(refusal.unwrap_err().error, ProblemCode::Forbidden);
        let signed = client.call(question, Some(&member)).await.unwrap().signed;
        let first = signed.unverified().unwrap().summary;
        let counts = Vec::from_iter(first.counts.iter().map(|it| (it.channel, it.posts)));
        assert_eq!(
            (first.after, counts),
            (1, vec![(0, 2)]),
            "a signed summary looks back"
        );
        client
    };
    let mut clients = join_all(paths.addresses.map(begin)).await;

    writer.post(owner, group, b"three").await;
    let (_, own) = writer
        .act(&member, group, Action::Retract { post: theirs })
        .await;
    let (_, last) = writer
        .act(owner, group, Action::Retract { post: other })
        .await;
    for it in join_all(clients.iter_mut().map(|it| it.summary(group, start, None))).await {
        let it = it.unwrap();
        let counts = Vec::from_iter(it.counts.iter().map(|it| (it.channel, it.posts)));
        assert_eq!((it.after, it.last, counts), (start, last, vec![(0, 3)]));
        assert_eq!((it.own, it.witness), (vec![own], vec![last]));
    }

    let member = member.device.author;
    writer
        .act(owner, group, Action::Ban { member, on: true })
        .await;
    writer.post(owner, group, b"secret").await;
    for it in join_all(clients.iter_mut().map(|it| it.summary(group, last, None))).await {
        assert_eq!(it.unwrap_err().error, ProblemCode::Forbidden);
    }
}

#[tokio::test]
async fn a_group_that_rests_gets_its_frames_with_each_poll_until_it_is_probed() {
    let mut paths = Paths::private().await;
    let (group, mut readers) = (paths.group, paths.readers(&paths.owner).await);
    let begin = readers.iter_mut().map(async |it| {
        eventually("it rests", async || it.client.rest().await.0.then_some(())).await
    });
    join_all(begin).await;

    let (_, seq) = paths.writer.post(&paths.owner, group, b"one").await;
    let stories = readers.iter_mut().map(async |it| {
        assert!(!it.client.rest().await.1, "a frame woke it");
        it.client.until_frame(seq).await;
        let (group, token, seq) = (group.id, 2, None);
        (it.client.send(ClientMessage::Probe(Probe {
            group,
            token,
            seq,
            nonce: None,
            routine: false,
        })))
        .await;
    });
    join_all(stories).await;

    let (_, seq) = paths.writer.post(&paths.owner, group, b"two").await;
    join_all(readers.iter_mut().map(|it| it.client.until_frame(seq))).await;
}

#[tokio::test]
async fn a_flood_waits_for_one_poll_and_a_banned_reader_cannot_turn_to_summaries() {
    let mut paths = Paths::private().await;
    let group = paths.group;
    let member = paths.writer.join(group).await;
    let (mut stayers, mut leavers) = (
        paths.readers(&paths.owner).await,
        paths.readers(&member).await,
    );
    let begin = stayers.iter_mut().chain(&mut leavers).map(async |it| {
        eventually("it rests", async || it.client.rest().await.0.then_some(())).await
    });
    join_all(begin).await;

    let seq = paths.writer.fill(&paths.owner, group, 5).await;
    let stories = stayers.iter_mut().map(async |it| {
        it.client.rest().await;
        assert!(!it.client.rest().await.1, "the flood was sent at once");
        it.client.until_frame(seq).await;
    });
    join_all(stories).await;

    for it in &mut leavers {
        it.client
            .send(ClientMessage::Unfollow(Unfollow { group: group.id }))
            .await;
    }
    let ban = Action::Ban {
        member: member.device.author,
        on: true,
    };
    paths.writer.act(&paths.owner, group, ban).await;
    let summaries = leavers
        .iter_mut()
        .map(|it| it.client.summary(group, seq, Some(&member)));
    for it in join_all(summaries).await {
        assert_eq!(it.unwrap_err().error, ProblemCode::Forbidden);
    }
}

#[tokio::test]
async fn a_follows_judgment_does_not_pass_to_terms_whose_pass_is_dropped() {
    let paths = Paths::private().await;
    let (group, mut readers) = (paths.group, paths.readers(&paths.owner).await);
    let stories = readers.iter_mut().map(async |it| {
        let client = &mut it.client;
        eventually("it rests", async || client.rest().await.0.then_some(())).await;
        client
            .send(ClientMessage::Unfollow(Unfollow { group: group.id }))
            .await;
        let mut pass = client.pass(&paths.owner.device);
        pass.challenge = vec![0; 4096].into();
        let terms = Some(Box::new(Terms {
            members: Vec::new(),
            share: 1,
            lot: None,
            pass: Some(pass),
        }));
        let first = client
            .poll(vec![Summarise {
                group: group.id,
                after: 0,
                terms,
            }])
            .await?;
        assert!(first.summaries.is_empty());
        client.summary(group, 0, None).await
    });
    assert!(join_all(stories).await.iter().all(Result::is_err));
}

#[tokio::test]
async fn a_device_that_is_revoked_elsewhere_is_told_no_head_by_a_probe_or_a_poll() {
    let mut paths = Paths::private().await;
    let devices = paths.join_with_device().await;
    let probers = paths.readers(&devices[1]).await;
    let pollers = paths.readers(&devices[1]).await;
    paths.revoke_elsewhere(&devices).await;
    for mut reader in probers {
        reader.send_probe(1 << 40).await;
        let problem = loop {
            match reader.client.receive().await.unwrap() {
                ServerMessage::Head(head) => assert_ne!(head.token, 1 << 40),
                ServerMessage::Ended(ended) => break ended.problem,
                _ => {}
            }
        };
        assert_eq!(problem.error, ProblemCode::Forbidden);
    }
    let polls = pollers.into_iter().map(async |mut reader| {
        assert_eq!(reader.client.poll(Vec::new()).await.unwrap().heads, []);
        let ended = reader.client.poll(Vec::new()).await.unwrap_err();
        assert_eq!(ended.error, ProblemCode::Forbidden);
    });
    join_all(polls).await;
}

#[tokio::test]
async fn a_group_that_nobody_watches_is_sealed_for_a_poll_until_it_is_probed() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    let mut frames_of_four_posts = async |reader: &mut Reader| {
        eventually("it rests", async || {
            reader.client.rest().await.0.then_some(())
        })
        .await;
        let mut last = 0;
        for _ in 0..4 {
            last = writer.post(&owner, group, b"unseen").await.1;
        }
        // One poll that is confirmed must bring them all. On a busy machine a round may end unconfirmed.
        reader.client.send_resting_poll().await;
        let (mut frames, mut has_all, mut is_confirmed) = (0, false, false);
        while !(has_all && is_confirmed) {
            match reader.client.receive().await.expect("still open") {
                ServerMessage::Frame(it) => {
                    frames += 1;
                    has_all |= it.header.unverified().unwrap().last == last;
                }
                ServerMessage::Heads(it) if it.unconfirmed.is_empty() => {
                    assert_eq!(Vec::from_iter(it.heads.iter().map(|it| it.seq)), [last]);
                    is_confirmed = true;
                }
                ServerMessage::Heads(_) => reader.client.send_resting_poll().await,
                _ => {}
            }
        }
        frames
    };
    // The node hears that nobody watches with the second poll, and a pump's tick may split the posts.
    let are_together = async || (frames_of_four_posts(&mut reader).await == 1).then_some(());
    eventually("one frame has them all", are_together).await;

    let (post, _) = writer.post(&owner, group, b"regretted").await;
    let (_, seq) = writer.act(&owner, group, Action::Retract { post }).await;
    let mut newcomer = Reader::start(relay.address(), after(group, seq - 2)).await;
    assert_eq!(newcomer.head().await, seq);
    newcomer.reach(seq).await;
    let (_, seq) = writer.post(&owner, group, b"seen").await;
    newcomer.reach(seq).await;
}

#[tokio::test]
async fn a_node_that_is_slower_than_the_others_to_answer_polls_still_confirms_its_groups() {
    let (cluster, mut writer, owner, _) = founded(3).await;
    let delay = |it: &ClientMessage| {
        Some(Duration::from_millis(2_600) * matches!(it, ClientMessage::Poll(_)).into())
    };
    let mut upstreams = vec![cluster.address(1)];
    for node in [2, 3] {
        upstreams.push(delaying(cluster.address(node), delay).await);
    }
    let relay = cluster.relay(&upstreams);
    let mut client = connect(relay.address()).await;
    // Each is read from the node after its leader, so some are from a slow node and some are not.
    for _ in 0..12 {
        let group = writer.found(&owner).await;
        client.send(ClientMessage::Follow(after(group, 0))).await;
    }
    let confirms_all = async || client.rest().await.0.then_some(());
    eventually("one poll confirms them all", confirms_all).await;
}
