//! The checker of snapshots, on real nodes. It uses only the commands and `.snapshot`.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io, thread};

use larkfs_check::snapshots::{Difference, Record, Snapshots, Tree, digest};
use larkfs_check::{Fault, PosixMount, Promise, Report};
use larkfs_cluster::Scope;
use pollster::block_on;
use walkdir::WalkDir;

use crate::*;

const STEP_PAUSE: Duration = Duration::from_millis(5);
const SNAPSHOT_PAUSE: Duration = Duration::from_millis(300);
/// Longer than a lease.
const FAULT_TIME: Duration = Duration::from_secs(3);

struct Mounted(PathBuf);

impl Mounted {
    fn run(&self, words: &[&str]) -> Result<Value, Fault> {
        match larkfs(&[words, &["--json"]].concat(), &self.0) {
            (0, printed) => Ok(serde_json::from_str(&printed).unwrap()),
            (_, why) if why.contains("no snapshot named") || why.contains("has been dropped") => {
                Err(Fault::NotFound)
            }
            (_, why) if why.contains("the council has no leader") => Err(Fault::Disconnected),
            (_, why) => Err(Fault::Other(why)),
        }
    }
}

impl Snapshots for Mounted {
    async fn take(&self, name: &str) -> Result<(), Fault> {
        self.run(&["snapshot", "take", name]).map(drop)
    }

    async fn drop(&self, name: &str) -> Result<(), Fault> {
        self.run(&["snapshot", "drop", name]).map(drop)
    }

    async fn list(&self) -> Result<Vec<String>, Fault> {
        Ok(self
            .run(&["snapshot", "list"])?
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["name"].as_str().unwrap().into())
            .collect())
    }

    async fn read(&self, name: &str) -> Result<Tree, Fault> {
        let root = self.0.join(".snapshot").join(name);
        let entries = WalkDir::new(&root).into_iter().map(|entry| {
            let entry = entry?;
            let contents = entry.file_type().is_file().then(|| fs::read(entry.path())).transpose()?;
            Ok((entry.path().strip_prefix(&root).unwrap().into(), contents.map(|it| digest(&it[..]))))
        });
        match entries.collect::<io::Result<Tree>>() {
            Err(_) if !self.list().await?.iter().any(|it| it == name) => Err(Fault::NotFound),
            tree => tree.map_err(|error| Fault::Other(error.to_string())),
        }
    }

    async fn changes(&self, earlier: &str, later: &str) -> Result<Vec<Difference>, Fault> {
        let difference = |it: &Value| {
            let path = it["path"].as_str()?.into();
            match it["change"].as_str()? {
                "deleted" => Some(Difference::Deleted(path)),
                "created" | "modified" => Some(Difference::Written(path)),
                _ => Some(Difference::Moved { from: it["from"].as_str()?.into(), to: path }),
            }
        };
        Ok(self
            .run(&["changes", earlier, later])?
            .as_array()
            .unwrap()
            .iter()
            .filter_map(difference)
            .collect())
    }
}

#[test]
fn snapshots_keep_their_promises_while_nodes_are_killed_and_paused() {
    with_cluster(5, &[], |cluster| {
        let (record, is_over, mounts) = (&Record::default(), &AtomicBool::new(false), cluster.mounts());
        report(&["snapshot", "schedule", "5x1s", "4x4s"], &mounts[0]);
        thread::scope(|scope| {
            for (seed, mount) in (0..).zip(&mounts[2..]) {
                let (posix, is_over) = (|| PosixMount::new(mount.clone()), || is_over.load(SeqCst));
                scope.spawn(move || block_on(record.keep_diaries(&posix(), STEP_PAUSE, seed, is_over)));
                scope.spawn(move || {
                    block_on(record.use_snapshots(
                        (&posix(), &Mounted(mount.clone())),
                        SNAPSHOT_PAUSE,
                        seed,
                        is_over,
                    ))
                });
            }
            scopeguard::defer!(is_over.store(true, SeqCst));
            for node in &cluster.nodes()[..2] {
                thread::sleep(FAULT_TIME / 3);
                node.pause(Scope::NodeOnly).unwrap();
                thread::sleep(FAULT_TIME);
                node.resume().and_then(|()| cluster.wait_ready()).unwrap();
                node.kill(Scope::NodeOnly).unwrap();
                thread::sleep(FAULT_TIME);
                node.restart().and_then(|()| cluster.wait_ready()).unwrap();
            }
        });
        block_on(record.audit(&Mounted(mounts[0].clone())));
        let mut report = Report::default();
        record.check(&mut report);
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
        let promises = [
            Promise::SnapshotCuts,
            Promise::SnapshotCauses,
            Promise::SnapshotsLast,
            Promise::SnapshotChanges,
        ];
        assert!(promises.iter().all(|it| report.checked.contains_key(it)), "{:?}", report.checked);
    });
}
