//! Truncations of a file that another node's kernel is still resizing.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_client::SetAttr;

use crate::cluster::{Workstation, cluster};

const RESIZE_TIME: Duration = Duration::from_millis(500);

/// Returns how long the call took.
fn truncate(on: &Workstation, ino: Ino, size: u64) -> Duration {
    let host = on.node.view().host().clone();
    on.run(async move |fs| {
        let began = host.now();
        fs.setattr(ino, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
        host.now() - began
    })
}

#[test]
fn a_truncation_waits_for_the_end_of_another_nodes_resize_and_no_longer() {
    let (_world, ws) = cluster(41, 3);
    let ino = ws[0].save(Ino::ROOT, "f", "contents".into());
    ws[1].kernel.resize_time.set(Some(RESIZE_TIME));
    truncate(&ws[1], ino, 6);
    assert!(truncate(&ws[1], ino, 5) < RESIZE_TIME / 2, "a node does not wait for itself");
    assert!((RESIZE_TIME / 2..RESIZE_TIME * 2).contains(&truncate(&ws[2], ino, 4)));
}

#[test]
fn a_resize_that_never_ends_delays_a_truncation_only_for_a_while() {
    let (_world, ws) = cluster(42, 3);
    let ino = ws[0].save(Ino::ROOT, "f", "contents".into());
    ws[1].kernel.resize_time.set(Some(Duration::from_secs(3600)));
    truncate(&ws[1], ino, 6);
    assert!(truncate(&ws[2], ino, 4) < Duration::from_secs(3));
}
