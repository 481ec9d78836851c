//! Refuses values that no run could honour, naming the key.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};

use super::{CRAWL_PERIOD_MS, Check, Fault, FaultKind, Homes, Metric, Operations, Part};
use super::{Population, Ranks, Readers, Size, Storm, Traffic, Who, Workload};

/// No time, rate, size or skew may pass this, so that arithmetic on it cannot overflow.
const LARGEST: f64 = 1e10;

pub(super) fn validate(workload: &Workload) -> Result<()> {
    let people = &workload.population;
    positive("duration_s", workload.duration_s)?;
    number("settle_s", workload.settle_s)?;
    positive("scale.copies", workload.scale.copies.into())?;
    positive("scale.group_servers", workload.scale.group_servers.into())?;
    number("scale.readers", workload.scale.readers)?;
    number("scale.history", workload.scale.history)?;
    positive(
        "machines.server_cores",
        workload.machines.server_cores.into(),
    )?;
    positive("machines.relay_cores", workload.machines.relay_cores.into())?;
    population(people).context("in [population]")?;

    let mut names = BTreeSet::new();
    for name in workload.block_names() {
        ensure!(
            names.insert(name),
            "two blocks are named {name:?}; rename one"
        );
    }
    for block in &workload.history {
        operations(&block.operations, people).context("in [[history]]")?;
    }
    for block in &workload.traffic {
        traffic(&block.own)
            .and_then(|()| operations(&block.operations, people))
            .with_context(|| format!("in [[traffic]] {:?}", block.own.name))?;
    }
    for block in &workload.storm {
        storm(&block.own, workload)
            .and_then(|()| operations(&block.operations, people))
            .with_context(|| format!("in [[storm]] {:?}", block.own.name))?;
    }
    for block in &workload.readers {
        readers(block, people).with_context(|| format!("in [[readers]] {:?}", block.name))?;
    }
    for block in &workload.fault {
        fault(block, workload).with_context(|| format!("in the [[fault]] at {} s", block.at_s))?;
    }
    for block in &workload.check {
        check(block, workload).with_context(|| format!("in a [[check]] of {}", block.metric))?;
    }
    Ok(())
}

fn population(people: &Population) -> Result<()> {
    positive("replicas", people.replicas.into())?;
    (people.shards).map_or(Ok(()), |shards| positive("shards", shards.into()))?;
    positive("zones", people.zones.into())?;
    ensure!(
        people.zones <= people.group_servers,
        "zones must not exceed group_servers"
    );
    positive("groups", people.groups.into())?;
    positive("channels", people.channels.into())?;
    positive("personal_servers", people.personal_servers.into())?;
    ensure!(
        people.replicas <= people.group_servers,
        "replicas must not exceed group_servers"
    );
    ensure!(
        people.personal_servers <= people.members,
        "personal_servers must not exceed members"
    );
    number("size_skew", people.size_skew)?;
    number("server_skew", people.server_skew)?;
    share("offline_share", people.offline_share)?;
    ensure!(people.offline_share < 1.0, "offline_share must be below 1");
    if people.offline_share > 0.0 {
        positive("offline_mean_s", people.offline_mean_s)?;
    }
    number("client_rtt_ms", people.client_rtt_ms)?;
    number("replica_rtt_ms", people.replica_rtt_ms)?;
    share("uncached_share", people.uncached_share)
}

fn operations(operations: &Operations, people: &Population) -> Result<()> {
    some_ranks("groups", operations.groups, people.groups)?;
    some_ranks("members", operations.members, people.members)?;
    number("group_skew", operations.group_skew)?;
    number("member_skew", operations.member_skew)?;
    number("target_skew", operations.target_skew)?;
    size("body", operations.body)?;
    share("duplicate_share", operations.duplicate_share)?;
    ensure!(
        operations.duplicate_share == 0.0 || people.personal_servers > 1,
        "duplicate_share needs a second personal server"
    );
    operations
        .mix
        .values()
        .try_for_each(|&weight| number("a weight in mix", weight))?;
    positive("the sum of mix", operations.mix.values().sum())
}

fn traffic(traffic: &Traffic) -> Result<()> {
    window("during_s", traffic.during_s)?;
    traffic
        .rate
        .iter()
        .try_for_each(|&rate| number("rate", rate))?;
    number("pulse_s", traffic.pulse_s)
}

fn storm(storm: &Storm, workload: &Workload) -> Result<()> {
    some_ranks(
        "servers",
        storm.servers,
        workload.population.personal_servers,
    )?;
    number("leave_s", storm.leave_s)?;
    window("return_s", storm.return_s)?;
    ensure!(
        storm.leave_s <= storm.return_s[0],
        "return_s must not start before leave_s"
    );
    let homes = |storm: &Storm| {
        storm
            .servers
            .clip(workload.population.personal_servers as usize)
    };
    for other in workload
        .storm
        .iter()
        .map(|block| &block.own)
        .filter(|other| other.name != storm.name)
    {
        let share_servers =
            homes(storm).start < homes(other).end && homes(other).start < homes(storm).end;
        let share_time = storm.leave_s <= other.return_s[1] && other.leave_s <= storm.return_s[1];
        ensure!(
            !(share_servers && share_time),
            "some of its servers are away for {:?} at the same time",
            other.name
        );
    }
    size("queue", storm.queue)?;
    number("age_s", storm.age_s)?;
    share("conflict_share", storm.conflict_share)?;
    share("cut_share", storm.cut_share)
}

fn readers(readers: &Readers, people: &Population) -> Result<()> {
    some_ranks("groups", readers.groups, people.groups)?;
    number("group_skew", readers.group_skew)?;
    window("start_s", readers.start_s)?;
    (readers.channels).map_or(Ok(()), |open| positive("channels", open.into()))?;
    readers
        .stay_s
        .map_or(Ok(()), |stay| positive("stay_s", stay))?;
    readers
        .kbit_s
        .map_or(Ok(()), |speed| positive("kbit_s", speed))?;
    (readers.rtt_ms).map_or(Ok(()), |it| positive("rtt_ms", it))?;
    if let Some([connected, away]) = readers.cycle_s {
        positive("the connected part of cycle_s", connected)?;
        number("the away part of cycle_s", away)?;
    }
    Ok(())
}

fn fault(fault: &Fault, workload: &Workload) -> Result<()> {
    let people = &workload.population;
    number("at_s", fault.at_s)?;
    number("for_s", fault.for_s)?;
    let (groups, nodes) = (people.groups, people.group_servers);
    ensure!(
        (1..=groups).contains(&fault.group),
        "group must be from 1 to {groups}"
    );
    let (zones, relays) = (people.zones, workload.machines.relays);
    match fault.who {
        Who::Number(number) => ensure!(
            (1..=nodes).contains(&number),
            "a server's number must be from 1 to {nodes}"
        ),
        Who::Zone { zone } => ensure!(
            (1..=zones).contains(&zone),
            "a zone's number must be from 1 to {zones}"
        ),
        Who::Relay { relay } => ensure!(
            (1..=relays).contains(&relay),
            "a relay's number must be from 1 to the {relays} of [machines]"
        ),
        Who::Part(_) => {}
    }
    ensure!(
        !matches!(fault.who, Who::Part(Part::Relay | Part::Relays)) || workload.machines.relays > 0,
        "who is a relay, and [machines] has no relays"
    );
    ensure!(
        !matches!(fault.who, Who::Part(Part::Zone) | Who::Zone { .. })
            || zones >= 3 && people.replicas >= 3,
        "who is a zone, which needs at least three zones and three replicas"
    );
    match (fault.kind, fault.mbit_s) {
        (FaultKind::Throttle, Some(speed)) => positive("mbit_s", speed)?,
        (FaultKind::Throttle, None) => bail!("throttle needs mbit_s"),
        (_, Some(_)) => bail!("only throttle takes mbit_s"),
        (_, None) => {}
    }
    match (fault.kind, fault.ms) {
        (FaultKind::SlowDisk, Some(ms)) => number("ms", ms),
        (FaultKind::Crawl, Some(ms)) if (0.0..=CRAWL_PERIOD_MS).contains(&ms) => Ok(()),
        (FaultKind::Crawl, Some(ms)) => bail!("ms must be from 0 to {CRAWL_PERIOD_MS}, not {ms}"),
        (FaultKind::SlowDisk | FaultKind::Crawl, None) => bail!("{} needs ms", fault.kind),
        (_, Some(_)) => bail!("only slow_disk and crawl take ms"),
        (_, None) => Ok(()),
    }
}

fn check(check: &Check, workload: &Workload) -> Result<()> {
    ensure!((0.0..=100.0).contains(&check.p), "p must be from 0 to 100");
    number("max", check.max)?;
    check
        .during_s
        .map_or(Ok(()), |during| window("during_s", during))?;
    let is_of_homes = matches!(
        check.metric,
        Metric::IdleBytesPerS | Metric::NoticeMs | Metric::EraseMs
    );
    ensure!(
        !is_of_homes || workload.population.homes == Homes::Connected,
        r#"it needs homes = "connected""#
    );
    match (check.metric.is_of_whole_run(), &check.of) {
        (true, None) => Ok(()),
        (true, Some(_)) => bail!("{} takes no `of`", check.metric),
        (false, None) => bail!("`of` must name a block"),
        (false, Some(name)) => match workload.block_id(name) {
            Some(_) => Ok(()),
            None => bail!("no block is named {name:?}"),
        },
    }
}

fn number(key: &str, value: f64) -> Result<()> {
    ensure!(
        (0.0..=LARGEST).contains(&value),
        "{key} must be from 0 to {LARGEST}, not {value}"
    );
    Ok(())
}

fn positive(key: &str, value: f64) -> Result<()> {
    ensure!(value > 0.0, "{key} must be above 0");
    number(key, value)
}

fn share(key: &str, value: f64) -> Result<()> {
    ensure!(
        (0.0..=1.0).contains(&value),
        "{key} must be from 0 to 1, not {value}"
    );
    Ok(())
}

fn window(key: &str, [from, to]: [f64; 2]) -> Result<()> {
    number(key, from)?;
    number(key, to)?;
    ensure!(from <= to, "{key} must not end before it starts");
    Ok(())
}

fn size(key: &str, Size([median, p99, max]): Size) -> Result<()> {
    [median, p99, max]
        .into_iter()
        .try_for_each(|value| number(key, value))?;
    ensure!(
        median <= p99,
        "{key} is [median, p99, max], so its median must not exceed its p99"
    );
    ensure!(
        median > 0.0 || p99 == 0.0,
        "{key} is lognormal, so its median must be above 0"
    );
    Ok(())
}

fn some_ranks(key: &str, ranks: Ranks, count: u32) -> Result<()> {
    ensure!(
        !ranks.clip(count as usize).is_empty(),
        "{key} names none of ranks 1 to {count}"
    );
    Ok(())
}
