//! Thousands of members who chat in one channel, over one connection.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use hearth_client::{Config, Connection, Event, Network, Writing};
use hearth_core::{
    Action, Answer, Blob, Content, Device, EditId, GroupId, Record, Salt, SecretKey,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// How many of the members write.
const WRITERS: usize = 5000;
/// How many of the newest posts are answered, reacted to, revised and retracted.
const TARGETS: usize = 500;

pub(crate) struct Crowd {
    connection: Connection,
    group: GroupId,
    channel: EditId,
    members: Vec<Device>,
    /// The newest posts, each with its writer and its version.
    posts: VecDeque<(usize, EditId, EditId)>,
    random: StdRng,
    /// How many edits have been saved.
    pub(crate) saved: u64,
}

impl Crowd {
    /// Has so many members join, and the writers among them take names.
    pub(crate) async fn join(
        server: &str,
        group: GroupId,
        channel: EditId,
        members: usize,
    ) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let device = |_| Device::root(SecretKey::from_seed(&random.random()));
        let mut crowd = Self {
            connection: Connection::new(
                Network::new(vec![server.parse().unwrap()]),
                Config::default(),
            ),
            group,
            channel,
            members: (0..members).map(device).collect(),
            posts: VecDeque::new(),
            random,
            saved: 0,
        };
        crowd.connection.client().connect();
        for member in 0..members {
            crowd.write(member, Action::Join { invitation: None }, None);
            if member < WRITERS {
                crowd.write(
                    member,
                    Action::SetName {
                        name: format!("Member {member}"),
                    },
                    None,
                );
            }
            crowd.drain_to(1000).await;
        }
        crowd.drain_to(0).await;
        crowd
    }

    /// Posts so many times, as fast as the group takes it.
    pub(crate) async fn fill(&mut self, posts: usize) {
        for at in 0..posts {
            self.post(at / 10 % WRITERS, None);
            self.drain_to(2000).await;
        }
        self.drain_to(0).await;
    }

    /// Makes `rate` edits a second, whatever the answers, for as long as `going` says.
    pub(crate) async fn chat(&mut self, rate: f64, mut going: impl FnMut() -> bool) {
        let (began, mut made) = (Instant::now(), 0.0);
        while going() {
            while made < began.elapsed().as_secs_f64() * rate {
                self.any_edit();
                made += 1.0;
            }
            let _ = tokio::time::timeout(Duration::from_millis(2), self.take_event()).await;
        }
    }

    /// The mix of `workloads/hot-group.toml`, with a tenth of the posts as replies.
    fn any_edit(&mut self) {
        let (member, at) = (
            self.random.random_range(0..WRITERS),
            self.random.random_range(0..self.posts.len()),
        );
        let (owner, post, replaces) = self.posts[at];
        match self.random.random_range(0..1000) {
            0..56 => self.post(member, Some(post)),
            56..565 => self.post(member, None),
            565..905 => {
                _ = self.write(
                    member,
                    Action::React {
                        post,
                        emoji: "👍".into(),
                        on: true,
                    },
                    None,
                )
            }
            905..965 => {
                let body = record();
                let content = Content::of(&body);
                self.posts[at].2 = self.write(
                    owner,
                    Action::Revise {
                        post,
                        replaces,
                        content,
                    },
                    Some(body),
                );
            }
            _ => {
                self.posts.remove(at);
                self.write(owner, Action::Retract { post }, None);
            }
        }
    }

    fn post(&mut self, member: usize, parent: Option<EditId>) {
        let (body, channel) = (record(), self.channel);
        let content = Content::of(&body);
        let id = self.write(
            member,
            Action::Post {
                channel,
                content,
                parent,
            },
            Some(body),
        );
        self.posts.push_back((member, id, id));
        self.posts.drain(..self.posts.len().saturating_sub(TARGETS));
    }

    fn write(&mut self, member: usize, action: Action, body: Option<Blob>) -> EditId {
        let writing = Writing {
            body,
            ..Writing::new(action, now().as_micros() as u64)
        };
        let client = self.connection.client();
        client
            .write(&self.members[member], Some(self.group), writing)
            .unwrap()
    }

    async fn drain_to(&mut self, pending: usize) {
        while self.connection.client().pending() > pending {
            self.take_event().await;
        }
    }

    async fn take_event(&mut self) {
        if let Event::Answers { answers, .. } = self.connection.next().await {
            self.saved += answers
                .iter()
                .filter(|it| matches!(it.1, Answer::Saved(_)))
                .count() as u64;
        }
    }
}

/// About 150 bytes of Markdown, which say when they were written.
fn record() -> Blob {
    let text = format!(
        "Written at {}, about the **kiln**, the `tide` and the rota at https://example.org/rota, \
         with a few more words to fill the line.",
        now().as_millis()
    );
    Blob::of(&Record::post(text, Salt(rand::random())))
}

fn now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap()
}
