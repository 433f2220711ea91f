//! Roles, and taking turns to stop.

use std::fs;

use crate::*;

#[test]
fn a_store_becomes_a_cache_that_nobody_misses() {
    with_cluster(4, &[], |cluster| {
        let (node, witness) = (cluster.node(3).unwrap(), &cluster.mounts()[0]);
        fs::write(witness.join("pack"), noise(1, 3_000_000)).unwrap();
        node.stop().unwrap();
        node.start_with(&["--role", "cache"]).unwrap();
        node.wait_mounted().unwrap();
        fs::write(node.mount().join("scene"), noise(2, 3_000_000)).unwrap();
        eventually("an empty cache", || {
            let nodes = report(&["nodes"], witness);
            nodes.as_array().unwrap().iter().any(|it| it["role"] == "cache" && it["state"] == "up")
        });
        assert!(larkfs(&["waves"], witness).1.ends_with("\nnode-3\n"));
        assert_eq!(larkfs(&["may-stop", "node-3"], witness), (0, "yes\n".into()));

        node.stop().unwrap();
        eventually("ok without it", || {
            let status = report(&["status"], witness);
            status["health"] == "ok" && status["caches_off"] == 1 && status["nodes"] == 3
        });
        assert!(fs::read(witness.join("pack")).unwrap() == noise(1, 3_000_000));
        assert!(fs::read(witness.join("scene")).unwrap() == noise(2, 3_000_000));
    });
}

#[test]
fn a_store_that_is_told_to_stop_goes_on_working_until_it_has_its_turn() {
    with_cluster(3, &[], |cluster| {
        let (node, witness) = (cluster.node(2).unwrap(), &cluster.mounts()[0]);
        node.stop().unwrap();
        node.start_with(&["--stop-wait", "170"]).unwrap();
        node.wait_mounted().unwrap();
        assert_eq!(larkfs(&["waves"], witness).1.lines().count(), 3);
        assert_eq!(larkfs(&["may-stop", "node-1", "--wait", "100"], witness).0, 0);
        let (exit, refusal) = larkfs(&["may-stop", "node-0"], witness);
        assert!(exit == 1 && refusal.contains("to come back: node-1"), "{refusal}");
        for mistake in ["node-9", ","] {
            assert_eq!(larkfs(&["may-stop", mistake], witness).0, 3);
        }

        std::thread::scope(|scope| {
            let stop = scope.spawn(|| node.stop().unwrap());
            eventually("its wait", || {
                fs::read_to_string(node.log_file()).unwrap().contains("turn to stop: ")
            });
            fs::write(witness.join("scene"), noise(1, 1_000_000)).unwrap();
            assert!(fs::read(node.mount().join("scene")).unwrap() == noise(1, 1_000_000));
            assert!(!stop.is_finished());
            assert_eq!(larkfs(&["may-stop", "--cancel", "node-1"], witness).0, 0);
        });
        assert!(!fs::read_to_string(node.log_file()).unwrap().contains("out of turn"));
    });
}
