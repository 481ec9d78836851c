//! `/metrics`, in the text format that Prometheus scrapes.

use axum::extract::State;
use axum::response::IntoResponse;
use hearth_replica::ShardId;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::Admin;
use crate::metrics::{LIVE_WAIT, LOG_WRITE, REJECTED, SAVED};

pub(super) async fn metrics(State(admin): State<Admin>) -> impl IntoResponse {
    let (node, load) = (&admin.node, admin.admission.load());
    let (status, catalog) = (admin.status().await, node.catalog());
    let led_by = |leader| {
        let is_led = |shard: &&ShardId| node.route(**shard).leader == leader;
        catalog.placements().keys().filter(is_led).count()
    };
    let is_behind = |shard: &&ShardId| {
        node.replicas(**shard).contains(&node.id()) && !node.route(**shard).answers
    };
    let behind = catalog.placements().keys().filter(is_behind).count();
    let audiences = admin.feeds.audiences();
    let largest = audiences.iter().map(|it| it.readers as usize).max();
    let clients = admin.places.occupancy();
    let disk = rustix::fs::statvfs(node.data_path());
    let free_bytes = disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize);
    let ([texts, parts], erasing) = (admin.bodies.usage(), admin.bodies.erasing());

    #[rustfmt::skip]
    let gauges = [
        ("ready", "Whether /ready answers 200", status.ready.into()),
        ("epoch", "The host's epoch", node.epoch() as usize),
        ("nodes", "The nodes in the catalog", catalog.nodes().len()),
        ("linked_nodes", "The other nodes that this one can reach", node.peers().linked().len()),
        ("replicas", "The shards that this node has a replica of", status.replicas.len()),
        ("replicas_behind", "Those that may not answer yet", behind),
        ("replicas_disputed", "Those that wait because no majority has their results", status.replicas.values().filter(|it| it.disputed).count()),
        ("shards_led", "The shards that this node leads", led_by(Some(node.id()))),
        ("shards_leaderless", "The shards that it knows no leader of", led_by(None)),
        ("groups", "The groups in the catalog", catalog.groups().len()),
        ("groups_halted", "Those that are proved to have lost data, and take no writes", catalog.halted().union(catalog.stopped()).count()),
        ("groups_suspended", "Those that are suspended", catalog.orders().suspended.len()),
        ("groups_followed", "Those that have a reader here", audiences.len()),
        ("largest_audience", "The most readers of a group, here or on a relay", largest.unwrap_or(0)),
        ("unanswered_bytes", "The memory that submissions take", load.unanswered_bytes),
        ("draining_connections", "The connections with backlog unanswered", load.draining),
        ("connections", "Clients' open connections", clients.open),
        ("half_received_bytes", "Long messages that have begun to arrive", clients.half_received_bytes),
        ("unsent_bytes", "Calls, and replies that clients have yet to take", clients.unsent_bytes),
        ("body_holes", "The posts whose text or files this node should have, and lacks", admin.bodies.holes() as usize),
        ("disk_free_bytes", "The room on the data folder's disk", free_bytes as usize),
        ("texts_cached", "The texts in this node's cache", texts.bodies as usize),
        ("text_cache_bytes", "The room that they take", texts.size_bytes as usize),
        ("attachment_cache_bytes", "The room that attachments take", parts.size_bytes as usize),
        ("unerased_files", "The files of bodies that it has failed to overwrite", erasing.unerased_files as usize),
    ];
    let counters = [
        (
            "refused_connections",
            "Closed for want of a place",
            clients.refused,
        ),
        (
            "evicted_connections",
            "Closed in mid-message, or for leaving replies unread",
            clients.evicted,
        ),
        (
            "texts_evicted",
            "Given up for their room, also before the start",
            texts.evicted,
        ),
        (
            "attachment_parts_evicted",
            "The same for parts of attachments",
            parts.evicted,
        ),
        ("entries", "Entries that this node applied", SAVED.get()),
        ("rejections", "Rejections that it applied", REJECTED.get()),
        (
            "refused_runs",
            "Runs refused as busy",
            load.refused_runs as u64,
        ),
    ];
    let histograms = [
        (
            "live_wait_seconds",
            "From a live run to its answers",
            &LIVE_WAIT.all,
        ),
        (
            "log_write_seconds",
            "One write and sync of the log",
            &*LOG_WRITE,
        ),
    ];
    let mut registry = crate::metrics::registry();
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    if let Some(lag) = admin.backup_lag.get() {
        let help = "How old a restore from the backup that follows the cluster would be";
        let lag = ConstGauge::new(lag.as_secs_f64());
        registry.register("backup_lag_seconds", help, lag);
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, histogram) in histograms {
        registry.register(name, help, histogram.clone());
    }
    crate::metrics::page(&registry)
}
