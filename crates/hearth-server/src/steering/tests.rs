//! A host of several networks, whose clients begin at any relay and do as they are told.

use std::collections::BTreeSet;

use hearth_core::GroupId;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::*;

const GROUPS: u32 = 1_000;

struct Client {
    groups: Vec<GroupId>,
    relay: usize,
    anchor: Option<GroupId>,
    /// The second in which it is next asked about, and the pause after that.
    due: (u64, u64),
}

struct Host {
    steering: Steering,
    clients: Vec<Client>,
    relays: Vec<usize>,
    began: Instant,
    second: u64,
    rng: SmallRng,
}

impl Host {
    /// Each network has so many clients. Its groups' sizes fall as one over their rank. One client in `bridges` also
    /// has a group of the next network.
    fn new(networks: &[usize], relays: usize, bridges: u32) -> Self {
        let (mut rng, mut clients) = (SmallRng::seed_from_u64(7), Vec::new());
        let draw = |network: usize, rng: &mut SmallRng| {
            let (rank, mut id) = (f64::from(GROUPS).powf(rng.random()) as u32, [0; 20]);
            id[..4].copy_from_slice(&rank.to_le_bytes());
            id[4] = (network % networks.len()) as u8;
            GroupId(id)
        };
        for (network, &count) in networks.iter().enumerate() {
            for _ in 0..count {
                let mut groups = BTreeSet::from_iter(
                    (0..rng.random_range(1..=7)).map(|_| draw(network, &mut rng)),
                );
                groups.extend(
                    rng.random_ratio(1, bridges)
                        .then(|| draw(network + 1, &mut rng)),
                );
                let (relay, due) = (rng.random_range(0..relays), (rng.random_range(0..10), 10));
                clients.push(Client {
                    groups: Vec::from_iter(groups),
                    relay,
                    anchor: None,
                    due,
                });
            }
        }
        clients.shuffle(&mut rng);
        let (steering, relays, began) = (
            Steering::default(),
            Vec::from_iter(0..relays),
            Instant::now(),
        );
        Self {
            steering,
            clients,
            relays,
            began,
            second: 0,
            rng,
        }
    }

    /// Gives how many clients moved.
    fn run(&mut self, seconds: u64) -> usize {
        let mut moves = 0;
        for _ in 0..seconds {
            self.second += 1;
            let mut here = BTreeMap::<usize, Vec<&mut Client>>::new();
            (self.clients.iter_mut()).for_each(|it| here.entry(it.relay).or_default().push(it));
            for &relay in &self.relays {
                let (mut asked, mut census) =
                    (here.remove(&relay).unwrap_or_default(), BTreeMap::new());
                (asked.iter().filter_map(|it| it.anchor))
                    .for_each(|it| *census.entry(it).or_insert(0) += 1);
                let mut census = Vec::from_iter(
                    census
                        .into_iter()
                        .map(|(anchor, clients)| Anchored { anchor, clients }),
                );
                census.sort_by_key(|it| std::cmp::Reverse(it.clients));
                asked.retain(|it| it.due.0 <= self.second);
                let (url, clients) = (
                    relay.to_string(),
                    asked.iter().map(|it| it.groups.clone()).collect(),
                );
                let ask = Steer {
                    token: 0,
                    url: url.clone(),
                    census,
                    clients,
                };
                let answer = self
                    .steering
                    .answer(ask, self.began + Duration::from_secs(self.second));
                for (client, told) in asked.into_iter().zip(answer.clients) {
                    (client.anchor, client.due) = (
                        Some(told.anchor),
                        (self.second + client.due.1, (2 * client.due.1).min(40)),
                    );
                    let pool = told.pool.map(|it| &answer.pools[usize::from(it)]);
                    if let Some(pool) = pool.filter(|it| !it.contains(&url)) {
                        let better = pool.choose(&mut self.rng).unwrap().parse().unwrap();
                        // It moves only if the other says hello.
                        if self.relays.contains(&better) {
                            (client.relay, client.anchor) = (better, None);
                            (client.due, moves) = ((self.second + 2, 10), moves + 1);
                        }
                    }
                }
            }
        }
        moves
    }

    fn pools(&self) -> Vec<usize> {
        self.steering.pools.relays.values().map(Vec::len).collect()
    }

    /// The most groups that any relay follows.
    fn most_followed(&self) -> usize {
        let followed = |&relay: &usize| {
            let here = self.clients.iter().filter(|it| it.relay == relay);
            BTreeSet::from_iter(here.flat_map(|it| &it.groups)).len()
        };
        self.relays.iter().map(followed).max().unwrap()
    }
}

#[test]
fn each_relay_comes_to_follow_one_networks_groups_and_nobody_moves_twice() {
    let mut host = Host::new(&[12_000; 3], 12, u32::MAX);
    assert!(host.most_followed() > 1_800);
    let moves = host.run(90);
    assert_eq!(host.pools(), [4; 3]);
    assert!(host.most_followed() <= 1_000, "{}", host.most_followed());
    assert!(moves < 25_000, "{moves}");
    assert_eq!(host.run(90), 0);

    // Another node takes over, and knows nothing.
    host.steering = Steering::default();
    assert_eq!(host.run(90), 0);
    assert_eq!(host.pools(), [4; 3]);
}

#[test]
fn a_few_members_in_common_do_not_merge_two_networks_and_pools_follow_their_sizes() {
    let mut host = Host::new(&[18_000, 6_000], 8, 30);
    host.run(90);
    assert_eq!(host.pools(), [6, 2]);
    assert!(host.run(90) < 240);
}

#[test]
fn one_network_or_few_relays_are_left_as_they_are() {
    assert_eq!(Host::new(&[12_000], 8, 30).run(90), 0);
    assert_eq!(Host::new(&[3_000; 3], 3, 30).run(90), 0);
}

#[test]
fn a_pool_that_loses_its_relays_is_given_others() {
    let mut host = Host::new(&[8_000; 2], 8, u32::MAX);
    host.run(90);
    let lost = host.steering.pools.relays.values().next().unwrap().clone();
    host.relays.retain(|it| !lost.contains(&it.to_string()));
    for client in host
        .clients
        .iter_mut()
        .filter(|it| !host.relays.contains(&it.relay))
    {
        (client.relay, client.anchor, client.due) =
            (*host.relays.choose(&mut host.rng).unwrap(), None, (0, 10));
    }
    host.run(120);
    assert_eq!(host.pools(), [2, 2]);
    assert!(host.most_followed() <= 1_000, "{}", host.most_followed());
}

#[test]
fn relays_that_each_have_one_network_already_keep_it_though_the_networks_differ_a_little() {
    let mut host = Host::new(&[9_000, 7_000, 7_000], 24, u32::MAX);
    for (place, client) in host.clients.iter_mut().enumerate() {
        client.relay = 8 * usize::from(client.groups[0].0[4]) + place % 8;
    }
    assert_eq!((host.run(120), host.pools()), (0, vec![8; 3]));
}

#[test]
fn a_network_whose_first_clients_share_no_group_is_not_parted_for_that() {
    let mut host = Host::new(&[12_000], 8, 30);
    let all = std::mem::take(&mut host.clients);
    let alone = |place: usize| Client {
        groups: vec![GroupId([place as u8 % 4; 20])],
        relay: place / 4 % 8,
        anchor: None,
        due: (0, 10),
    };
    host.clients = (0..400).map(alone).collect();
    let moves = host.run(20);
    host.clients.extend(all);
    assert_eq!(moves + host.run(60), 0);
}
