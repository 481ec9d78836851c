//! A survey as HTML. `maud` escapes all that is put into it.

use hearth_replica::catalog::Duty;
use hearth_replica::{NodeId, ShardId};
use maud::{Markup, html};

use super::plot::plot;
use super::pulse::{RECENT_S, Second};
use super::survey::{Shard, Standing, Survey};
use crate::ops::admin::short_id;

/// Replicas are asked at slightly different moments, so a busy one is always a few batches apart.
const LAG_OF_NOTE: u64 = 100;

pub(super) fn render(survey: &Survey) -> Markup {
    let line = |value: &dyn Fn(&Second) -> Option<f64>| {
        survey.past.iter().map(|it| value(it.as_ref()?)).collect()
    };
    let saved = line(&|it| Some(it.saved as f64));
    let waits = |quantile| line(&|it| it.waits.quantile_ms(quantile));
    html! {
        (summary(survey))
        div.pair {
            (plot("Edits saved a second", &[("saved", saved)]))
            (plot("Wait for a verdict, ms", &[("p50", waits(0.5)), ("p99", waits(0.99))]))
        }
        (nodes(survey))
        (groups(survey))
        (shards(survey))
    }
}

/// The worst that is wrong, as a class and a sentence.
fn health(survey: &Survey) -> (&'static str, String) {
    let Survey {
        catalog,
        reports,
        shards,
        ..
    } = survey;
    let is_building = |it: &&Shard| it.replicas.values().any(|it| *it == Standing::Building);
    let troubles = [
        (
            "bad",
            "Groups that lost data and take no writes",
            catalog.halted().union(catalog.stopped()).count(),
        ),
        (
            "bad",
            "Shards with no leader",
            shards.iter().filter(|it| it.leader.is_none()).count(),
        ),
        (
            "warn",
            "Nodes that do not answer",
            catalog.nodes().len() - reports.len(),
        ),
        (
            "warn",
            "Shards with a replica that is being built",
            shards.iter().filter(is_building).count(),
        ),
    ];
    match troubles.into_iter().find(|(.., count)| *count > 0) {
        Some((class, what, count)) => (class, format!("{what}: {count}")),
        None if shards.is_empty() => ("warn", "This node has not heard of a cluster yet".into()),
        None => (
            "good",
            "Every node answers, and every shard has a leader".into(),
        ),
    }
}

fn summary(survey: &Survey) -> Markup {
    let ((class, sentence), catalog) = (health(survey), &survey.catalog);
    let wait = survey.recent_waits.quantile_ms(0.99);
    let connections: u64 = survey.reports.values().map(|it| it.connections).sum();
    let tiles = [
        (
            "Edits a second",
            figure(survey.shards.iter().map(|it| it.rate).sum()),
        ),
        ("p99 wait", wait.map_or("–".into(), |ms| figure(ms) + " ms")),
        ("Connections", figure(connections as f64)),
        ("Groups", figure(catalog.groups().len() as f64)),
    ];
    html! {
        p class={ "health " (class) } { (sentence) }
        dl.tiles { @for (name, value) in tiles { div { dt { (name) } dd { (value) } } } }
        p.note {
            "As node " (survey.asked) " sees it, in epoch " (catalog.epoch())
            ". Rates are over the last " (RECENT_S) " seconds."
        }
    }
}

fn nodes(survey: &Survey) -> Markup {
    html! {
        section #nodes {
            h2 { "Nodes" }
            table {
                tr {
                    th { "Node" } th { "State" } th.wide { "Address" } th.wide { "Zone" }
                    th.n { "Shards" } th.n { "Leads" } th.n { "Lag" } th.n.wide { "Edits/s" }
                    th.n.wide { "Connections" } th.n { "Disk free" }
                }
                @for node in survey.catalog.nodes().keys() { (node_row(survey, *node)) }
            }
        }
    }
}

#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
fn node_row(survey: &Survey, node: NodeId) -> Markup {
    let (info, report) = (&survey.catalog.nodes()[&node], survey.reports.get(&node));
    let (class, state) = match (report, survey.catalog.duty(node)) {
        (None, _) => ("bad", "away"),
        (_, Some(Duty::Draining)) => ("warn", "draining"),
        (_, Some(Duty::Leaving)) => ("warn", "leaving"),
        (Some(report), _) if !report.ready => ("warn", "not ready"),
        _ => ("good", "ready"),
    };
    let held = || {
        survey
            .shards
            .iter()
            .filter(|it| it.replicas.contains_key(&node))
    };
    let lags = held().filter_map(|it| match it.replicas[&node] {
        Standing::Behind(batches) => Some(batches as f64),
        Standing::Away | Standing::Building => None,
    });
    let or_dash = |text: Option<String>| text.unwrap_or("–".into());
    html! {
        tr {
            td { (node) }
            td { span class={ "state " (class) } { (state) } }
            td.wide { code { (info.address) } }
            td.wide { @if info.zone.is_empty() { "–" } @else { (info.zone) } }
            td.n { (held().count()) }
            td.n { (held().filter(|it| it.leader == Some(node)).count()) }
            td.n { (or_dash(lags.reduce(f64::max).map(figure))) }
            td.n.wide { (or_dash(report.map(|_| figure(held().map(|it| it.rate).sum())))) }
            td.n.wide { (or_dash(report.map(|it| figure(it.connections as f64)))) }
            td.n { (or_dash(report.map(|it| figure(it.free_bytes as f64 / f64::from(1 << 30)) + " GiB"))) }
        }
    }
}

fn groups(survey: &Survey) -> Markup {
    let catalog = &survey.catalog;
    html! {
        section #groups {
            h2 { "Busiest groups" }
            @if survey.groups.is_empty() {
                p.note { "No edit was saved in the last " (RECENT_S) " seconds." }
            } @else {
                table {
                    tr { th { "Group" } th.n.wide { "Shard" } th.n { "Edits/s" } }
                    @for group in &survey.groups {
                        tr {
                            td.group {
                                @match &group.name {
                                    Some(name) => bdi { (name) },
                                    None => span.note { "A private group" },
                                }
                                @if catalog.orders().suspended.contains(&group.id) {
                                    span.state.warn { "suspended" }
                                }
                                code { @if group.name.is_some() { (group.id) } @else { (short_id::of(&group.id)) } }
                            }
                            td.n.wide { @if let Some(shard) = catalog.shard_of(&group.id) { (shard) } }
                            td.n { (figure(group.rate)) }
                        }
                    }
                }
            }
        }
    }
}

fn shards(survey: &Survey) -> Markup {
    html! {
        section #shards {
            h2 { "Shards" }
            p.note {
                "Each with its edits a second and its nodes. The leader is filled, a node that is away is \
                 struck out, and −3 is a lag of three batches."
            }
            ul { @for it in &survey.shards { (shard(it)) } }
        }
    }
}

fn shard(shard: &Shard) -> Markup {
    let is_well = |it: &Standing| matches!(it, Standing::Behind(..LAG_OF_NOTE));
    let class = match shard.leader {
        None => "bad",
        Some(_) if shard.replicas.values().all(is_well) => "good",
        Some(_) => "warn",
    };
    html! {
        li class=(class) {
            b { @if shard.id != ShardId::CATALOG { "Shard " } (shard.id) }
            span.note { @if shard.leader.is_none() { "no leader" } @else { (figure(shard.rate)) "/s" } }
            div.replicas {
                @for (node, standing) in &shard.replicas {
                    @match standing {
                        Standing::Away => s.replica title="away" { (node) },
                        Standing::Building => span.replica { (node) small { " building" } },
                        Standing::Behind(batches) => span.replica.leader[shard.leader == Some(*node)] {
                            (node) @if *batches > 0 { small { " −" (batches) } }
                        },
                    }
                }
            }
        }
    }
}

/// A number with a decimal only if it is small, and with commas if it is large.
pub(super) fn figure(value: f64) -> String {
    if value < 10.0 && value.fract() != 0.0 {
        return format!("{value:.1}");
    }
    let mut digits = (value.round() as u64).to_string();
    for place in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(place, ',');
    }
    digits
}

#[cfg(test)]
mod tests {
    #[test]
    fn figures_are_short() {
        let values = [-0.0, 0.31, 12.6, 999.0, 1000.0, 1_234_567.0];
        let shown = ["0", "0.3", "13", "999", "1,000", "1,234,567"];
        assert_eq!(values.map(super::figure), shown);
    }
}
