//! Compact frames, from a node through a relay to the client library.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hearth_client::{Config, Connection, Event, Following, Start};
use hearth_core::{Action, Entry, Seq};
use tokio::time::timeout;

use crate::feeds::founded;
use crate::relay::network;
use crate::support::{DEADLINE, Group, Member};

/// A view, and all that it has been sent.
struct Watcher {
    connection: Connection,
    seq: Seq,
    entries: BTreeMap<Seq, (Entry, Option<Vec<u8>>)>,
    /// The size of the latest frame.
    bytes: usize,
}

impl Watcher {
    async fn start(servers: &[SocketAddr], group: Group, following: Following) -> Self {
        let config = Config {
            first_server: Some(0),
            ..Config::default()
        };
        let mut connection = Connection::new(network(servers), config);
        connection.client().connect();
        connection.client().follow(group.id, following);
        let mut watcher = Self {
            connection,
            seq: 0,
            entries: BTreeMap::new(),
            bytes: 0,
        };
        while !matches!(watcher.next().await, Event::Fresh { .. }) {}
        watcher
    }

    async fn next(&mut self) -> Event {
        let event = timeout(DEADLINE, self.connection.next()).await.unwrap();
        assert!(!matches!(event, Event::Fault { .. }), "{event:?}");
        if let Event::Advanced {
            last,
            bytes,
            entries,
            ..
        } = &event
        {
            (self.seq, self.bytes) = (*last, *bytes);
            for it in entries {
                let body = it.body.as_deref().map(<[u8]>::to_vec);
                self.entries.insert(it.entry.seq, (it.entry.clone(), body));
            }
        }
        event
    }

    /// The size of the frame that reaches `seq`.
    async fn reach(&mut self, seq: Seq) -> usize {
        while self.seq < seq {
            self.next().await;
        }
        self.bytes
    }
}

#[tokio::test]
async fn readers_who_join_and_move_between_relays_get_what_plain_frames_bring() {
    const DEFINITION_BYTES: usize = 35;
    let (cluster, mut writer, owner, group) = founded(1).await;
    let [first, second] = [(); 2].map(|()| cluster.relay(&[cluster.address(1)]));
    let relays = [first.address(), second.address()];
    let guest = Member::new();
    writer
        .act(&guest, group, Action::Join { invitation: None })
        .await;
    let whole = |compact| Following {
        start: Start::Beginning,
        compact,
        ..Following::default()
    };
    let mut plain = Watcher::start(&relays[1..], group, whole(false)).await;
    let mut steady = Watcher::start(&relays, group, whole(true)).await;
    let (regretted, seq) = writer.post(&owner, group, b"regretted").await;
    tokio::join!(plain.reach(seq), steady.reach(seq));

    // The newcomer is told who the owner is when the owner next writes, and not before or again.
    let mut newcomer = Watcher::start(&relays, group, Following::default()).await;
    let mut surplus = Vec::new();
    for author in [&guest, &owner, &owner] {
        let (_, seq) = writer.post(author, group, b"low tide at six").await;
        let sizes = tokio::join!(plain.reach(seq), steady.reach(seq), newcomer.reach(seq));
        assert!(sizes.1 < sizes.0 / 2, "{sizes:?}");
        surplus.push(sizes.2 - sizes.1);
    }
    assert_eq!(surplus[1..], [DEFINITION_BYTES, 0]);

    let (post, emoji, on) = (regretted, "👍".into(), true);
    writer
        .act(&guest, group, Action::React { post, emoji, on })
        .await;
    let (_, seq) = writer.act(&owner, group, Action::Retract { post }).await;
    tokio::join!(plain.reach(seq), steady.reach(seq));
    drop(first);
    while !matches!(steady.next().await, Event::Disconnected { .. }) {}
    let (_, last) = writer.post(&guest, group, b"high tide at noon").await;
    tokio::join!(plain.reach(last), steady.reach(last), newcomer.reach(last));
    assert_eq!(steady.entries, plain.entries);
    assert_eq!(newcomer.entries[&last], plain.entries[&last]);

    // The frame that brought the retracted post has lost its body since.
    let late = Watcher::start(&relays[1..], group, whole(true)).await;
    let bodies = late
        .entries
        .values()
        .filter_map(|(_, body)| body.as_deref());
    let bodies = Vec::from_iter(bodies);
    assert!(bodies.contains(&&b"high tide at noon"[..]) && !bodies.contains(&&b"regretted"[..]));
    assert_eq!(late.entries.len() as Seq, last);
}
