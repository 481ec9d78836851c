//! Who exists: members, the personal servers that host them, and the groups that they are in.
//!
//! Everything is numbered from 0, so rank r in a workload is number r - 1 here.

use rand::Rng;
use rand::seq::index;

use crate::draw;
use crate::workload::Population;

/// A member's number.
pub(crate) type Member = u32;

/// A personal server's number.
pub(crate) type Home = u32;

/// A group's number.
pub(crate) type Group = u32;

/// How many of a group's first members moderate it. The very first founds it.
pub(crate) const MODERATORS: usize = 3;

const SMALLEST_GROUP: usize = 5;

/// Where each member lives, and whether they allow caching.
pub(crate) struct People {
    homes: Vec<Home>,
    uncached: Vec<bool>,
    residents: Vec<Vec<Member>>,
}

impl People {
    pub(crate) fn draw(seed: u64, population: &Population) -> Self {
        let servers = population.personal_servers;
        let mut rng = draw::stream(seed, "homes", 0);
        let mut spread = || draw::skewed(&mut rng, 0..servers as usize, population.server_skew);
        let homes: Vec<Home> = (0..population.members)
            .map(|member| {
                if member < servers {
                    member
                } else {
                    spread() as Home
                }
            })
            .collect();
        let mut residents = vec![Vec::new(); servers as usize];
        for (member, &home) in homes.iter().enumerate() {
            residents[home as usize].push(member as Member);
        }
        let mut rng = draw::stream(seed, "uncached", 0);
        let uncached = homes
            .iter()
            .map(|_| rng.random_bool(population.uncached_share))
            .collect();
        Self {
            homes,
            uncached,
            residents,
        }
    }

    pub(crate) fn member_count(&self) -> usize {
        self.homes.len()
    }

    pub(crate) fn home_count(&self) -> usize {
        self.residents.len()
    }

    pub(crate) fn home_of(&self, member: Member) -> Home {
        self.homes[member as usize]
    }

    pub(crate) fn forbids_caching(&self, member: Member) -> bool {
        self.uncached[member as usize]
    }

    pub(crate) fn residents(&self, home: Home) -> &[Member] {
        &self.residents[home as usize]
    }
}

/// A group's first members, in order of rank.
pub(crate) fn draw_roster(seed: u64, population: &Population, group: Group) -> Vec<Member> {
    let rank = f64::from(group + 1);
    let size = (f64::from(population.largest_group) / rank.powf(population.size_skew)) as usize;
    let everyone = population.members as usize;
    let mut rng = draw::stream(seed, "roster", group.into());
    let drawn = index::sample(&mut rng, everyone, size.max(SMALLEST_GROUP).min(everyone));
    drawn.into_iter().map(|member| member as Member).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workload::Workload;

    fn hearthline() -> Population {
        Workload::parse(include_str!("../../../workloads/worst-day.toml"))
            .unwrap()
            .population
    }

    #[test]
    fn every_personal_server_hosts_someone_and_the_first_hosts_most() {
        let people = People::draw(1, &hearthline());
        let hosted: Vec<usize> = (0..120_000)
            .map(|home| people.residents(home).len())
            .collect();
        assert_eq!(hosted.iter().sum::<usize>(), 400_000);
        assert_eq!(hosted.iter().min(), Some(&1));
        assert_eq!(hosted.iter().max(), hosted.first());
    }

    #[test]
    fn groups_shrink_with_rank_and_hold_nobody_twice() {
        for (group, size) in [(0, 60_000), (2, 20_000), (2999, 20), (50_000, 5)] {
            let roster = draw_roster(1, &hearthline(), group);
            assert_eq!(roster.iter().collect::<BTreeSet<_>>().len(), size);
        }
    }
}
