//! What `larkfs restart` refuses. The scenarios of the keeper show what programs keep through it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use crate::*;

#[test]
fn a_node_goes_on_as_it_was_unless_the_program_at_its_path_can_take_over() {
    with_cluster(3, &[], |cluster| {
        let (node, programs) = (cluster.node(2).unwrap(), tempfile::tempdir().unwrap());
        node.stop().unwrap();
        node.install(LARKFS.as_ref()).unwrap();
        node.restart().unwrap();
        let mut scene = File::create(node.mount().join("scene")).unwrap();
        scene.write_all(b"before").unwrap();

        let script = programs.path().join("script");
        let told = |edit| {
            format!(
                r#"for word; do shift; set -- "$@" "$(echo "$word" | sed '{edit}')"; done; exec {LARKFS} "$@""#
            )
        };
        for (text, complaint) in [
            ("exit 0".into(), "it gave no answer"),
            (format!("exec {LARKFS} \"$@\" --lost-after lots"), "invalid value 'lots'"),
            (told(r#"s/"version":/&9/"#), "the mount has layout 9"),
            (told(r#"s/"disk_format":[0-9]*/"disk_format":99/"#), "format 99"),
            (told(r#"s/"cluster_level":[0-9]*/"cluster_level":99/"#), "level 99"),
            (told(r#"s/"mount":"/&x/"#), "needs a stop and a start"),
        ] {
            fs::write(&script, format!("#!/bin/sh\n{text}\n")).unwrap();
            fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
            node.install(&script).unwrap();
            let (exit, said) = larkfs(&["restart"], node.mount());
            assert!(exit == 3 && said.contains("goes on as it was") && said.contains(complaint), "{said}");
        }

        let copy = programs.path().join("larkfs");
        fs::copy(LARKFS, &copy).unwrap();
        node.install(&copy).unwrap();
        assert_eq!(larkfs(&["may-stop", "node-1", "--wait", "100"], node.mount()).0, 0);
        let (exit, said) = larkfs(&["restart", "--wait", "0"], node.mount());
        assert!(exit == 1 && said.contains("to come back: node-1"), "{said}");
        assert!(!fs::read_to_string(node.log_file()).unwrap().contains("restarting"));

        assert_eq!(report(&["restart", "--out-of-turn"], node.mount())["outcome"], "restarted");
        let keeper = fs::read_to_string(node.data_dir().join("keeper")).unwrap();
        for process in [&*node.pid().unwrap().to_string(), keeper.split(' ').next().unwrap()] {
            assert_eq!(fs::read_link(format!("/proc/{process}/exe")).unwrap(), copy);
        }
        scene.write_all(b" and after").and_then(|()| scene.sync_all()).unwrap();
        assert_eq!(fs::read(cluster.mounts()[0].join("scene")).unwrap(), b"before and after");
    });
}
