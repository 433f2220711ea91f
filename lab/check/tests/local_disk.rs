//! A control: the workload raises no alarm on a file system that is known to be right.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{fs, thread};

use larkfs_check::{History, Part, Plan, Promise, Recording, check};

const STEPS: u32 = 3000;

#[test]
fn a_local_disk_breaks_no_promise() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, record) = (scratch.path().join("files"), scratch.path().join("record"));
    fs::create_dir(&dir).unwrap();
    // One "node": ext4 lets a read see half of a write, and `fcntl` does not keep threads apart.
    let plan = Plan {
        nodes: 1,
        workers_per_node: 1,
        pause: Duration::ZERO,
        file_bytes_max: 100_000,
        keepsakes: 10,
        mix: Plan::EVEN_MIX,
    };
    let recording = Recording::append_to(&record).unwrap();
    recording.prepare(&dir, plan).unwrap();
    let steps = AtomicU32::new(0);
    let is_over = || steps.fetch_add(1, Ordering::Relaxed) > STEPS;
    // Only the first worker takes every kind of step, so it has its share however few cores there are.
    let own_steps = AtomicU32::new(0);
    let has_had_its_share = || own_steps.fetch_add(1, Ordering::Relaxed) > STEPS / 4;
    thread::scope(|scope| {
        scope.spawn(|| recording.work(&dir, plan, 0, Part::All, || has_had_its_share() & is_over()));
        for _ in 0..3 {
            // Names, whole files and locks of descriptors are safe to race on.
            let names_only = Plan { mix: [0, 0, 0, 0, 3, 4, 0, 0, 1, 0, 1, 1, 0, 0, 1, 1], ..plan };
            let (recording, dir) = (&recording, &dir);
            scope.spawn(move || recording.work(dir, names_only, 0, Part::All, is_over));
        }
    });
    recording.audit(&dir, plan, 0);

    let report = check(&History::merge(Recording::read(&record).unwrap(), 0));
    if let Some(first) = report.violations.first() {
        let (kept, verdict) =
            (scratch.keep(), report.violations.iter().map(|violation| format!("{violation}\n")));
        fs::write(kept.join("verdict"), verdict.collect::<String>()).unwrap();
        panic!("{first}\nthe record and the verdict are in {}", kept.display());
    }
    assert!(report.checked[&Promise::Namespace] > 100 && report.checked[&Promise::RangeLocks] > 100);
    assert!(report.checked[&Promise::Holes] > 10 && report.checked[&Promise::Symlinks] > 10);
}
