use super::*;
use crate::clock::SECOND;
use crate::cluster::Placement;

/// Three nodes whose leader changes at every fault, and two relays.
#[derive(Default)]
struct Pretence {
    /// How many more nodes there are, which hold no group.
    spares: usize,
    faults_begun: usize,
    vanished: Vec<usize>,
}

impl Stage for Pretence {
    fn nodes(&self) -> usize {
        3 + self.spares
    }

    fn relays(&self) -> usize {
        2
    }

    fn relay_sockets(&mut self) -> Result<Vec<usize>> {
        Ok(vec![900, 40])
    }

    fn is_reachable(&self, node: usize) -> bool {
        !self.is_out(node)
    }

    fn is_out(&self, node: usize) -> bool {
        self.vanished.contains(&node)
    }

    fn holdings(&self) -> Result<Vec<crate::check::Holdings>> {
        unreachable!("faults read no disk")
    }

    fn placement(&self, _: GroupId) -> Result<Placement> {
        let (leader, replicas) = (Some(3 - self.faults_begun % 3), vec![1, 2, 3]);
        Ok(Placement { leader, replicas })
    }

    fn begin(&mut self, places: &[usize], _: usize, fault: &Fault) -> Result<()> {
        self.faults_begun += 1;
        if fault.kind == FaultKind::Vanish {
            self.vanished.extend(places);
        }
        Ok(())
    }

    fn end(&mut self, places: &[usize], _: usize, _: &Fault) -> Vec<anyhow::Error> {
        self.vanished.retain(|place| !places.contains(place));
        Vec::new()
    }

    fn time_to_ready(&self, _: usize, _: Instant) -> Arc<OnceLock<Duration>> {
        Arc::default()
    }

    fn pace(&mut self) -> Result<Option<Duration>> {
        Ok(None)
    }

    fn deaths(&mut self) -> Vec<String> {
        Vec::new()
    }
}

/// Takes a workload's faults through all their steps, moving the clock to each.
fn play(workload: &str) -> (Faults, Report) {
    let (workload, clock) = (Workload::parse(workload).unwrap(), Clock::default());
    let group = GroupId([0; 20]);
    let mut faults = Faults::new(&workload, &[group], clock, clock.now());
    let (mut stage, mut report) = (Pretence::default(), Report::default());
    loop {
        let next = faults.advance(&mut stage, &mut report);
        if next == NEVER {
            return (faults, report);
        }
        faults.clock.offset += next - faults.clock.now();
    }
}

#[test]
fn faults_strike_the_leader_of_the_moment_and_the_busiest_relay_and_excuse_nothing() {
    let (faults, report) = play(include_str!("../../../../../workloads/lost-machines.toml"));
    let struck = report
        .faults
        .iter()
        .map(|it| (&it.nodes[..], &it.relays[..]));
    let wanted: [(&[usize], &[usize]); 4] = [(&[3], &[]), (&[1], &[]), (&[], &[1]), (&[3], &[])];
    assert_eq!(struck.collect::<Vec<_>>(), wanted);
    assert_eq!(faults.excuses(), []);
}

#[test]
fn a_zone_is_the_leader_and_every_third_node() {
    let mut stage = Pretence {
        spares: 7,
        ..Pretence::default()
    };
    let struck = choose(&mut stage, Who::Part(Part::Zone), GroupId([0; 20]), 3);
    assert_eq!(struck.unwrap(), [2, 5, 8]);
}

#[test]
fn a_numbered_zone_takes_its_relays_with_it() {
    let mut stage = Pretence {
        spares: 3,
        ..Pretence::default()
    };
    let mut struck = |who| choose(&mut stage, who, GroupId([0; 20]), 3).ok();
    assert_eq!(struck(Who::Zone { zone: 2 }), Some(vec![1, 4, 7]));
    assert_eq!(struck(Who::Zone { zone: 3 }), Some(vec![2, 5]));
    assert_eq!(struck(Who::Relay { relay: 1 }), Some(vec![6]));
    assert_eq!(struck(Who::Relay { relay: 3 }), None);
}

#[test]
fn a_throttle_excuses_late_bodies_and_is_no_outage() {
    let (faults, _) = play(include_str!("../../../../../workloads/squeeze.toml"));
    let [(from, to)] = faults.excuses()[..] else {
        panic!("{:?}", faults.excuses());
    };
    assert_eq!([from, to].map(|at| (at + SECOND / 2) / SECOND), [22, 52]);
    assert!(faults.outages.is_empty());
}

#[test]
fn a_vanished_majority_is_an_outage_while_it_lasts() {
    let workload = include_str!("../../../../../workloads/lost-machines.toml");
    let (faults, _) = play(&workload.replacen(r#""leader""#, r#""majority""#, 1));
    let seconds = faults.outages.iter().map(|it| [it.from_us, it.to_us]);
    let seconds = seconds.map(|span| span.map(|at| (at - faults.zero) / SECOND));
    assert_eq!(seconds.collect::<Vec<_>>(), [[10, 22]]);
}
