//! A node's meters in Prometheus's text format. There are no labels by peer: at 1,000 nodes they
//! would make a million series.

use larkfs_host::Readings;
use larkfs_node::{DataState, Status, Verdict};

pub fn render(readings: &Readings, status: Option<&Status>) -> String {
    let cluster = status.into_iter().flat_map(|status| {
        [
            ("cluster_healthy", u64::from(status.health <= Verdict::Settling)),
            ("cluster_data_safe", u64::from(status.data == DataState::Safe)),
            ("cluster_data_lost", u64::from(status.data == DataState::Lost)),
            ("cluster_nodes", status.nodes as u64),
            ("cluster_nodes_up", status.nodes_up as u64),
            ("cluster_nodes_replaced", status.nodes_replaced as u64),
            ("cluster_nodes_standing_still", u64::from(status.nodes_standing_still)),
            ("cluster_caches_up", status.caches_up as u64),
            ("cluster_caches_off", status.caches_off as u64),
            ("cluster_capacity_bytes", status.capacity_bytes),
            ("cluster_used_bytes", status.used_bytes),
            ("cluster_garbage_bytes", status.garbage_bytes),
            ("cluster_snapshots", status.history.snapshots as u64),
            ("cluster_history_scheduled_bytes", status.history.scheduled_bytes),
            ("cluster_history_pinned_bytes", status.history.pinned_bytes),
            ("cluster_history_shortened", u64::from(status.history.shortened_seconds_ago.is_some())),
            ("shards_managed", u64::from(status.shards_managed)),
        ]
    });
    // A node that is still waiting for its cluster must trip the same alert.
    let cluster = cluster.chain(status.is_none().then_some(("cluster_healthy", 0)));
    let cluster = cluster
        .chain(status.and_then(|it| Some(("cluster_backup_age_seconds", it.history.backup_age_seconds?))));
    let mut text = String::new();
    for (name, value) in cluster.chain(readings.gauges.iter().map(|(&name, &value)| (name, value))) {
        text += &format!("# TYPE larkfs_{name} gauge\nlarkfs_{name} {value}\n");
    }
    for (name, value) in &readings.counters {
        text += &format!("# TYPE larkfs_{name}_total counter\nlarkfs_{name}_total {value}\n");
    }
    for (name, histogram) in &readings.histograms {
        let name = format!("larkfs_{}_seconds", name.trim_end_matches("_seconds").trim_end_matches("_time"));
        text += &format!("# TYPE {name} histogram\n");
        let (buckets, mut count) = (histogram.doublings(), 0);
        for (power, in_bucket) in (0..).zip(&buckets) {
            count += in_bucket;
            let is_last = power as usize + 1 == buckets.len();
            let bound = if is_last { "+Inf".into() } else { (2f64.powi(power) / 1e6).to_string() };
            text += &format!("{name}_bucket{{le=\"{bound}\"}} {count}\n");
        }
        text += &format!("{name}_sum {}\n{name}_count {count}\n", histogram.total.as_secs_f64());
    }
    text
}
