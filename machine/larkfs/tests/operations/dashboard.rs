//! `--http`, as a scraper and a real browser see it.

use std::fs;
use std::net::{SocketAddr, TcpStream};

use larkfs_cluster::Scope;

use crate::browser::{Browser, http};
use crate::commands::under_load;
use crate::*;

pub const ANY_PORT: [&str; 2] = ["--http", "127.0.0.1:0"];

fn dashboard_address(cluster: &TestCluster) -> SocketAddr {
    let log = fs::read_to_string(cluster.node(0).unwrap().log_file()).unwrap();
    log.split("http://").nth(1).unwrap().split('/').next().unwrap().parse().unwrap()
}

/// Of the first node.
pub fn metric(cluster: &TestCluster, name: &str) -> Option<f64> {
    let (_, metrics) = http(dashboard_address(cluster), "GET", "/metrics", "").unwrap();
    metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

#[test]
fn metrics_count_what_was_written_and_nothing_can_be_changed() {
    with_cluster(3, &ANY_PORT, |cluster| {
        let address = dashboard_address(cluster);
        fs::write(cluster.mounts()[0].join("scene"), noise(1, 1_000_000)).unwrap();
        let _idle: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
        let (_, metrics) = http(address, "GET", "/metrics", "").unwrap();
        let value = |name| metric(cluster, name);
        assert!(
            metrics.lines().all(|line| line.starts_with("larkfs_") || line.starts_with("# TYPE larkfs_"))
        );
        assert_eq!(value("larkfs_cluster_nodes_up"), Some(3.0));
        assert!(value("larkfs_client_written_bytes_total") >= Some(1e6));
        assert!(value("larkfs_client_flush_seconds_bucket{le=\"+Inf\"}") >= Some(1.0));
        assert_eq!(http(address, "POST", "/", "").unwrap().0, 405);
        assert_eq!(http(address, "GET", "/../key", "").unwrap().0, 404);
    });
}

#[test]
fn a_browser_sees_traffic_and_then_a_death_but_no_file_name() {
    with_cluster(5, &ANY_PORT, |cluster| {
        let address = dashboard_address(cluster);
        let browser = Browser::open(&format!("http://{address}/"));
        let texts = |selector: &str| {
            browser.evaluate(&format!(
                "[...document.querySelectorAll('{selector}')].map(it => it.textContent).join()"
            ))
        };
        eventually("five nodes up", || {
            texts(".node.up") == "node-0,node-1,node-2,node-3,node-4" && texts("#health") == "ok"
        });
        under_load(
            |round| fs::write(cluster.mounts()[1].join("secret-plot"), noise(round, 100_000)).unwrap(),
            || {
                eventually("saves plotted", || {
                    browser.evaluate("/p99 \\d/.test(document.body.innerText)") == true
                });
                assert!(!http(address, "GET", "/cluster.json", "").unwrap().1.contains("secret-plot"));
            },
        );
        cluster.node(4).unwrap().kill(Scope::WithGuard).unwrap();
        eventually("the death", || texts(".node.down") == "node-4" && texts("#health") == "degraded");
    });
}

#[test]
fn the_dashboard_opens_with_what_went_before_and_names_a_directory_only_if_it_may() {
    with_cluster(3, &ANY_PORT, |cluster| {
        let (shot, public) = (cluster.mounts()[1].join("show/secret-shot"), dashboard_address(cluster));
        fs::create_dir_all(&shot).unwrap();
        let node = cluster.node(2).unwrap();
        node.stop().unwrap();
        node.start_with(&["--http-paths", "--zone=attic"]).unwrap();
        node.wait_mounted().unwrap();
        let log = fs::read_to_string(node.log_file()).unwrap();
        let private = log.rsplit("http://").next().unwrap().split('/').next().unwrap();

        fs::write(shot.join("scene"), noise(1, 10_000_000)).unwrap();
        let has_written = |sample: &Value| sample["activity"]["written"].as_f64() > Some(1e5);
        eventually("the save in the past", || {
            let recent =
                serde_json::from_str::<Value>(&http(public, "GET", "/recent.json", "").unwrap().1).unwrap();
            recent.as_array().unwrap().iter().any(has_written)
        });
        let browser = Browser::open(&format!("http://{private}/"));
        let text =
            |id: &str| browser.evaluate(&format!("document.getElementById('{id}').innerText")).to_string();
        eventually("the save on the graph", || {
            browser.evaluate("/[kM]B\\/s/.test(sections[1].querySelector('text')?.textContent)") == true
        });
        eventually("zones and history", || {
            text("nodes").contains("attic") && text("history").contains("no backup")
        });

        under_load(
            |round| fs::write(shot.join(round.to_string()), "").unwrap(),
            || {
                eventually("the storm", || text("directories").contains("/show/secret-shot"));
                assert!(text("machines").contains("node-1") && text("users").contains("on node-1"));
                eventually("the storm, in public", || {
                    let shown = http(public, "GET", "/cluster.json", "").unwrap().1;
                    assert!(!shown.contains("secret-shot"));
                    shown.contains("inode ")
                });
            },
        );
    });
}
