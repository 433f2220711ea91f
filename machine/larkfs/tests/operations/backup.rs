//! `larkfs backup`, judged by what other programs see in the two trees.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::dashboard::{ANY_PORT, metric};
use crate::history::{SHOW, listing, shell};
use crate::*;

fn back_up(dest: &Path, mount: &Path) -> Value {
    report(&["backup", "--keep", "3", "--verify", dest.to_str().unwrap()], mount)
}

#[test]
fn each_generation_equals_its_snapshot_and_shares_what_is_unchanged() {
    with_cluster(3, &[], |cluster| {
        let ([here, there, _], dest) = (&cluster.mounts()[..], TempDir::new().unwrap()) else {
            unreachable!()
        };
        let mut generations: Vec<(PathBuf, String)> = Vec::new();
        for (change, files_copied) in [
            (SHOW, 156),
            ("echo more >> show/shot2/published; chmod 600 show/shot1/cache/2; rm show/shot1/cache/3", 2),
            (
                "mv show/shot1 show/empty/moved; ln show/shot2/notes linked; echo new > show/empty/moved/cache/4",
                1,
            ),
            ("true", 0),
            (
                "mv show/empty/moved/cache .; rm -r show/empty; ln -s ../cache show/empty; setfacl -k show/shot2",
                1,
            ),
            ("rm show/empty; mkdir -p show/empty/5; mv cache/6 t; mv cache/7 cache/6; mv t cache/7", 0),
            ("rm -r ./*", 0),
        ] {
            shell(here, change);
            let done = back_up(dest.path(), there);
            assert!(done["verified"] == true && done["files_copied"] == files_copied, "{change}: {done}");
            generations.push((dest.path().join("latest").canonicalize().unwrap(), listing(here)));
            let (dropped, kept) = generations.split_at(generations.len().saturating_sub(3));
            assert!(dropped.iter().all(|(dir, _)| !dir.exists() || kept.iter().any(|it| it.0 == *dir)));
            kept.iter().for_each(|(dir, wanted)| assert_eq!(listing(dir), *wanted, "after {change}"));
        }
        assert!(generations[5].0.join("show/sparse").metadata().unwrap().blocks() < 100);
        let file = |generation: usize, path| generations[generation].0.join(path).metadata().unwrap().ino();
        assert_eq!([file(5, "linked"), file(4, "linked")], [file(5, "show/shot2/notes"); 2]);
    });
}

#[test]
fn an_interrupted_backup_resumes_and_damage_is_found_and_mended() {
    with_cluster(3, &ANY_PORT, |cluster| {
        let (here, dest) = (&cluster.mounts()[0], TempDir::new().unwrap());
        let latest = dest.path().join("latest");
        shell(here, "mkdir frames; larkfs scratch frames; echo frame > frames/1; echo first > first");
        assert_eq!(back_up(dest.path(), here)["scratch"][0], "frames");
        let good = listing(&latest);
        assert!(!good.contains("frames/1"));

        // The command is killed when it writes a large file.
        shell(here, SHOW);
        shell(here, &format!("ulimit -c 0 -f 1000; ! larkfs backup {} .", dest.path().display()));
        assert_eq!(listing(&latest), good);
        shell(here, "echo saved since > show/later");
        let done = back_up(dest.path(), here);
        assert!(
            done["resumed"] == true && done["verified"] == true && done["scratch"][0] == "frames",
            "{done}"
        );
        assert_eq!(listing(&latest.join("show")), listing(&here.join("show")));
        assert!(report(&["status"], here)["history"]["backup_age_seconds"].is_u64());
        eventually("the age as a metric", || metric(cluster, "larkfs_cluster_backup_age_seconds").is_some());

        shell(&latest, "cp -p first kept; echo wrong > first; touch -r kept first; chmod 777 show/pipe");
        let done = back_up(dest.path(), here);
        assert!(done["verified"] == false && done["mismatches"].as_array().unwrap().len() == 2, "{done}");
        assert_eq!(back_up(dest.path(), here)["verified"], true);
        assert_eq!(shell(here, "larkfs snapshot list . | grep -c pinned"), "1\n");

        shell(here, "larkfs snapshot drop --all .");
        let done = back_up(dest.path(), here);
        assert!(done["full"] == true && done["verified"] == true, "{done}");
    });
}
