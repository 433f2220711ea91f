//! Three machines get a new image at once, and an operator deals with the loss.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::io::Errno;

use crate::*;

#[test]
fn a_loss_is_reported_until_it_is_accepted_and_the_command_names_exactly_the_files_that_fail() {
    with_cluster(8, &[], |cluster| {
        let mounts = cluster.mounts();
        let (code, printed) = larkfs(&["accept-loss", "--yes"], &mounts[0]);
        assert!(code == 0 && printed.contains("no loss to accept"), "{printed}");
        let (code, printed) = larkfs(&["accept-loss", "--yes", "--gone", "node-1"], &mounts[0]);
        assert!(code == 3 && printed.contains("is up"), "{printed}");

        let scene = |number: usize| noise(number as u64, [100, 30_000, 900_000][number % 3]);
        let path = |number: usize| format!("shot{number}/scene");
        for number in 0..24 {
            fs::create_dir(mounts[number % 8].join(format!("shot{number}"))).unwrap();
            fs::write(mounts[number % 8].join(path(number)), scene(number)).unwrap();
        }
        let council = report(&["status"], &mounts[0])["council"].as_array().unwrap().clone();
        let has_seat = |index: usize| council.iter().any(|id| format!("n{id}") == id_of(cluster, index));
        let mut others: Vec<usize> = (1..8).collect();
        others.sort_by_key(|&index| has_seat(index));
        let reimaged: Vec<_> = others[..3].iter().map(|&index| cluster.node(index).unwrap()).collect();
        reimaged.iter().for_each(|node| node.stop().unwrap());
        reimaged.iter().for_each(|node| node.wipe().unwrap());
        reimaged.iter().for_each(|node| node.start().unwrap());

        eventually("the verdict", || report(&["status"], &mounts[0])["health"] == "lost");
        let (code, printed) = larkfs(&["accept-loss"], &mounts[0]);
        assert!(code == 2 && printed.contains("nothing was changed"), "{printed}");
        assert_eq!(larkfs(&["status"], &mounts[0]).0, 2);

        let accepted = report(&["accept-loss", "--yes"], &mounts[0]);
        assert_eq!(accepted["nodes"].as_array().unwrap().len(), 3, "{accepted}");
        let files = accepted["files"].as_array().unwrap();
        let named: BTreeSet<String> =
            files.iter().map(|it| it["path"].as_str().unwrap()[1..].into()).collect();
        cluster.wait_ready().unwrap();

        // Its cache is empty.
        let reader = reimaged[0].mount();
        let fails = |&number: &usize| match fs::read(reader.join(path(number))) {
            Ok(bytes) => {
                assert!(bytes == scene(number));
                false
            }
            Err(error) => {
                assert_eq!(Errno::from_io_error(&error), Some(Errno::IO));
                true
            }
        };
        let failing: Vec<usize> = (0..24).filter(fails).collect();
        assert!(!named.is_empty());
        assert_eq!(failing.iter().map(|&number| path(number)).collect::<BTreeSet<_>>(), named);

        assert_eq!(larkfs(&["fsck"], &mounts[0]).0, 2);
        failing.iter().for_each(|&number| fs::write(reader.join(path(number)), scene(number)).unwrap());
        eventually("all safe", || larkfs(&["fsck"], &mounts[0]).0 == 0);
        eventually("no concern", || report(&["status"], &mounts[0])["concerns"][0].is_null());
    });
}

#[test]
fn the_command_says_what_it_waits_for_while_machines_are_down() {
    with_cluster(8, &[], |cluster| {
        let mount = &cluster.mounts()[0];
        let council = report(&["status"], mount)["council"].as_array().unwrap().clone();
        let mut others: Vec<usize> = (1..8).collect();
        others.sort_by_key(|&index| council.iter().any(|id| format!("n{id}") == id_of(cluster, index)));
        others[..3].iter().for_each(|&index| cluster.node(index).unwrap().stop().unwrap());
        eventually("the verdict", || report(&["status"], mount)["health"] == "unavailable");

        let mut command = Command::new(LARKFS);
        let mut command =
            command.args(["accept-loss", "--yes"]).arg(mount).stderr(Stdio::piped()).spawn().unwrap();
        let mut notes = BufReader::new(command.stderr.take().unwrap()).lines().map_while(Result::ok);
        let has_said = notes.any(|it| it.starts_with("still ")) && notes.any(|it| it.contains("3 down"));
        let _or_has_ended = (command.kill(), command.wait());
        assert!(has_said, "it waited without a word");
    });
}
