//! `--http`, as a scraper and a real browser see it.

use std::fs;
use std::net::{SocketAddr, TcpStream};

use larkfs_cluster::Scope;

use crate::browser::{Browser, http};
use crate::commands::under_load;
use crate::*;

const ANY_PORT: [&str; 2] = ["--http", "127.0.0.1:0"];

fn dashboard_address(cluster: &TestCluster) -> SocketAddr {
    let log = fs::read_to_string(cluster.node(0).unwrap().log_file()).unwrap();
    log.split("http://").nth(1).unwrap().split('/').next().unwrap().parse().unwrap()
}

#[test]
fn metrics_count_what_was_written_and_nothing_can_be_changed() {
    with_cluster(3, &ANY_PORT, |cluster| {
        let address = dashboard_address(cluster);
        fs::write(cluster.mounts()[0].join("scene"), noise(1, 1_000_000)).unwrap();
        let _idle: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
        let (_, metrics) = http(address, "GET", "/metrics", "").unwrap();
        let value = |name: &str| {
            metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok())
        };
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
        let (address, victim) = (dashboard_address(cluster), id_of(cluster, 4));
        let browser = Browser::open(&format!("http://{address}/"));
        let texts = |selector: &str| {
            browser.evaluate(&format!(
                "[...document.querySelectorAll('{selector}')].map(it => it.textContent).join()"
            ))
        };
        eventually("five nodes up", || texts(".node.up") == "n1,n2,n3,n4,n5" && texts("#health") == "ok");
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
        eventually("the death", || texts(".node.down") == victim && texts("#health") == "degraded");
    });
}
