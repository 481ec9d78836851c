//! The whole path of an edit: real clients write and follow, and real machines decide and store.

mod audit;
mod front;
mod home;
mod server;

use std::collections::BTreeMap;

use front::Host;
use hearth_client::{Following, Start, Writing};
use hearth_core::wire::PostStatus;
use hearth_core::{Action, Content, EditId, GroupId, Profile, SecretKey};
use home::Home;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
pub use server::Server;

use crate::ledger::Ledger;
use crate::{Cluster, Workload};

const HOMES: usize = 4;
const GROUPS: usize = 2;

/// Members who post, revise, react, retract and moderate, go offline, carry each other's edits, and
/// follow their groups.
pub struct Edits {
    rng: StdRng,
    /// The chance that some member does something in each millisecond.
    rate: f64,
    host: Host,
    homes: Vec<Home>,
    groups: Vec<Group>,
    /// Every edit that was written. Each must get a verdict.
    written: Vec<EditId>,
    /// Each retracted post, and the edit that retracts it.
    retractions: Vec<(EditId, EditId)>,
    ledger: Ledger,
}

struct Group {
    id: GroupId,
    channel: EditId,
    /// Each post's home, id and newest version.
    posts: Vec<(usize, EditId, EditId)>,
}

impl Edits {
    fn write(
        &mut self,
        now_ms: u64,
        home: usize,
        group: Option<GroupId>,
        action: Action,
    ) -> EditId {
        // Members' clocks are wrong by up to a minute, so edits do not come in order of creation.
        let created_us = (now_ms + self.rng.random_range(0..60_000)) * 1_000;
        let mut writing = Writing::new(action, created_us);
        writing.backlog = self.rng.random_bool(0.2);
        let Home { client, device, .. } = &mut self.homes[home];
        let id = client
            .write(device, group, writing)
            .expect("the edit is sound");
        self.written.push(id);
        id
    }

    fn act(&mut self, now_ms: u64) {
        let rng = &mut self.rng;
        let (home, other) = (rng.random_range(0..HOMES), rng.random_range(0..HOMES));
        let group = self.groups.choose(rng).expect("there are groups").id;
        match rng.random_range(0..100) {
            0 => self.homes[home].drop_connections(),
            1 => {
                self.homes[home].silent_until_ms =
                    now_ms + rng.random_range(0..4) * rng.random_range(0..5_000)
            }
            2 => self.homes[home].client.disconnect(),
            3..=8 => self.homes[home].client.connect(),
            9 => self.follow(home, group),
            10..=14 => self.homes[home].sync(now_ms, group, &self.ledger),
            15..=17 => drop(self.homes[home].client.posts(
                group,
                0,
                None,
                rng.random_range(1..200),
            )),
            18..=25 if home != other => {
                if let Some(run) = self.homes[other].last_run.take() {
                    self.homes[home]
                        .client
                        .carry(run)
                        .expect("the run is sound");
                }
            }
            _ => self.edit(now_ms, home),
        }
    }

    fn edit(&mut self, now_ms: u64, mut home: usize) {
        let rng = &mut self.rng;
        let place = rng.random_range(0..GROUPS);
        let group = &self.groups[place];
        let content = Content::of(&rng.random::<[u8; 8]>());
        let target = group.posts.len().checked_sub(rng.random_range(1..20));
        let action = match (rng.random_range(0..20), target.map(|at| group.posts[at])) {
            (0..=2, Some((owner, post, replaces))) => {
                home = owner;
                Action::Revise {
                    post,
                    replaces,
                    content,
                }
            }
            (3..=4, Some((owner, post, _))) => {
                home = owner;
                Action::Retract { post }
            }
            (5..=8, Some((_, post, _))) => Action::React {
                post,
                emoji: "+".into(),
                on: rng.random(),
            },
            (9, Some((_, post, _))) => Action::Hide {
                post,
                on: rng.random(),
            },
            (10, _) if rng.random_bool(0.2) => Action::Leave {},
            (10..=11, _) => Action::Join { invitation: None },
            (_, parent) => {
                let parent = parent
                    .map(|(_, post, _)| post)
                    .filter(|_| rng.random_bool(0.3));
                Action::Post {
                    channel: group.channel,
                    content,
                    parent,
                }
            }
        };
        let id = self.write(now_ms, home, Some(group.id), action.clone());
        let posts = &mut self.groups[place].posts;
        match (action, target) {
            (Action::Post { .. }, _) => posts.push((home, id, id)),
            (Action::Retract { post }, _) => self.retractions.push((post, id)),
            (Action::Revise { .. }, Some(at)) => posts[at].2 = id,
            _ => {}
        }
    }

    fn follow(&mut self, home: usize, group: GroupId) {
        let following = Following {
            start: if self.rng.random() {
                Start::Head
            } else {
                Start::Beginning
            },
            newest: vec![0],
            bodies: false,
            jump_entries: self.rng.random_range(10..200),
            ..Following::default()
        };
        self.homes[home].follow(group, following);
    }

    /// Gives the ledger all that the machines have done.
    fn collect(&mut self, cluster: &mut Cluster<Server>) {
        let is_time_for_digests = cluster.now_ms().is_multiple_of(100);
        for mut server in cluster.stopped.drain(..) {
            self.collect_applied(&mut server);
        }
        for id in cluster.running() {
            let server = cluster.machine(id).expect("it is running");
            self.collect_applied(server);
            if is_time_for_digests {
                for (shard, digests) in server.machine.digests() {
                    digests
                        .into_iter()
                        .for_each(|digest| self.ledger.digest(shard, digest));
                }
            }
        }
    }

    fn collect_applied(&mut self, server: &mut Server) {
        for applied in server.applied.drain(..) {
            for (group, entries) in &applied.groups {
                entries
                    .entries()
                    .iter()
                    .for_each(|entry| self.ledger.applied(*group, entry));
            }
            self.host
                .answers
                .extend(applied.token.zip(applied.answers.into_iter().next()));
        }
    }

    fn have_verdicts(&self) -> bool {
        self.written
            .iter()
            .rev()
            .all(|id| self.ledger.has_verdict(*id))
    }

    /// Checks a view that is at the head against a replica, and against the log's retractions.
    fn check_view(&self, cluster: &mut Cluster<Server>, home: &Home, group: GroupId) -> Option<()> {
        let view = home
            .client
            .view(group)
            .filter(|view| view.seq() == self.ledger.head(group))?;
        let consensus = cluster.view(*cluster.ids().first()?)?;
        let shard = consensus.catalog().shard_of(&group)?;
        let leader = consensus.route(shard).leader?;
        let reader = cluster.machine(leader)?.machine.group(shard, group).ok()?;
        for (key, page) in view.pages() {
            let (_, pages) = reader
                .pages(&[key])
                .ok()
                .filter(|(seq, _)| *seq == view.seq())?;
            assert_eq!(*pages[0], *page, "a view's page is not the replicas'");
        }
        for post in view.posts(0, None, 1_000) {
            let is_retracted = self
                .retractions
                .iter()
                .any(|(of, by)| *of == post.uri.post && self.ledger.is_saved(*by));
            assert_eq!(
                post.status == PostStatus::Retracted,
                is_retracted,
                "a retraction is not as shown"
            );
        }
        Some(())
    }
}

impl Workload for Edits {
    type Machine = Server;

    fn new(cluster: &mut Cluster<Server>, mut rng: StdRng) -> Self {
        let key = SecretKey::from_seed(&rng.random());
        let mut edits = Self {
            rate: [0.01, 0.03, 0.08][rng.random_range(0..3)],
            homes: (0..HOMES)
                .map(|_| Home::new(cluster.ids().len(), &mut rng))
                .collect(),
            host: Host {
                key,
                answers: BTreeMap::new(),
            },
            rng,
            groups: Vec::new(),
            written: Vec::new(),
            retractions: Vec::new(),
            ledger: Ledger::default(),
        };
        for founder in 0..GROUPS {
            let profile = Profile {
                name: "Makers".into(),
                about: String::new(),
                public: true,
                open: true,
            };
            let found = Action::Found {
                host: edits.host.key.public(),
                profile,
            };
            let id = edits.write(0, founder, None, found).founded_group();
            let channel = edits.write(
                0,
                founder,
                Some(id),
                Action::CreateChannel {
                    name: "general".into(),
                },
            );
            edits.groups.push(Group {
                id,
                channel,
                posts: Vec::new(),
            });
            for home in 0..HOMES {
                edits.write(0, home, Some(id), Action::Join { invitation: None });
                edits.follow(home, id);
            }
        }
        edits
    }

    fn step(&mut self, cluster: &mut Cluster<Server>, is_busy: bool) {
        self.collect(cluster);
        audit::step(cluster);
        if is_busy && self.rng.random_bool(self.rate) {
            self.act(cluster.now_ms());
        }
        for home in &mut self.homes {
            if !is_busy {
                home.silent_until_ms = 0;
                home.client.connect();
            }
            home.step(cluster, &mut self.host, &mut self.ledger);
        }
    }

    fn is_done(&mut self, cluster: &mut Cluster<Server>) -> bool {
        let is_fresh =
            |home: &Home, group| home.client.status(group).is_some_and(|status| status.fresh);
        let mut views = self
            .homes
            .iter()
            .flat_map(|home| self.groups.iter().map(move |g| (home, g.id)));
        self.have_verdicts()
            && views.all(|(home, group)| {
                is_fresh(home, group) && self.check_view(cluster, home, group).is_some()
            })
    }
}
