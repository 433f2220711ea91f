//! K13. Two futures of one backup give one number to two inodes, and an operator mixes their shards.

use larkfs_base::Ino;
use larkfs_fs::Error;
use larkfs_meta::{Entry, Kind, Name, NewInode, Refusal};
use larkfs_operator::{Condition, Place};
use larkfs_shard::Link;

use crate::cleaning::on;
use crate::history::take;
use crate::refounding::{back_up_at_once, make_directory_apart, restore, supervise};
use crate::studio::{Studio, empty_file, seconds};

const MACHINES: [usize; 5] = [0, 1, 2, 3, 4];

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn entry(studio: &Studio, text: &'static str) -> larkfs_fs::Result<Option<Entry>> {
    on(studio, 0, async move |client| {
        Ok(client.lookup(Ino::ROOT, text.as_bytes()).await?.map(|it| it.entry()))
    })
}

/// A file in another shard than its name's.
fn make_apart(studio: &Studio, dir: Ino, text: &'static str) -> Entry {
    on(studio, 0, async move |client| {
        client.make(dir, b"new", NewInode { kind: Kind::File, ..empty_file() }).await.unwrap();
        client.rename(dir, b"new", Ino::ROOT, text.as_bytes(), Default::default()).await.unwrap();
    });
    entry(studio, text).unwrap().unwrap()
}

fn set_name(studio: &Studio, text: &str, expect: Option<Entry>, set: Option<Entry>) {
    let (operator, link) = (studio.node(0).operator().clone(), Link { dir: Ino::ROOT, name: name(text) });
    let setting = async move { operator.set_name(&link, expect, set).await };
    assert!(studio.finish(studio.computers[0].spawn(setting)).unwrap());
}

/// No draw can be chosen, so the test itself puts the first future's name beside the second's inode, with that one's number.
#[test]
fn a_name_of_one_future_does_not_lead_to_the_file_that_has_its_number_in_another() {
    let studio = &Studio::up(1, MACHINES.len());
    let dir = make_directory_apart(studio, "shots");
    studio.run_for(seconds(1.0));
    let backups = back_up_at_once(studio);
    let [first, second] = ["first", "second"].map(|text| {
        restore(studio, &backups, &MACHINES);
        make_apart(studio, dir, text)
    });
    let mixed = Entry { ino: second.ino, ..first };
    set_name(studio, "first", None, Some(mixed));
    assert_eq!(entry(studio, "first"), Err(Error::Refused(Refusal::Stale)));

    let (snapshot, history) = (take(studio, 0), studio.node(0).history().clone());
    studio.finish(studio.computers[0].spawn(async move {
        assert_eq!(history.lookup(snapshot, Ino::ROOT, &name("first")).await, Ok(None));
        let listed = history.list(snapshot, Ino::ROOT).await.unwrap();
        assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.0)), ["second", "shots"].map(name));
    }));

    // The root's shard is of the first future, so the second's file is nameless until a cold start has had that mended.
    set_name(studio, "second", Some(second), None);
    studio.run_for(seconds(1.0));
    restore(studio, &back_up_at_once(studio), &MACHINES);
    supervise(studio, 10.0);
    assert_eq!(entry(studio, "second"), Ok(Some(second)));

    let operator = studio.node(0).operator().clone();
    let removal = async move { operator.remove_dangling(Place { dir: Ino::ROOT, after: None }).await };
    let findings = studio.finish(studio.computers[0].spawn(removal)).unwrap().findings;
    assert_eq!(
        Vec::from_iter(findings.iter().map(|it| (it.entry, it.condition))),
        [(mixed, Condition::Dangling)]
    );
    assert_eq!((entry(studio, "first"), entry(studio, "second")), (Ok(None), Ok(Some(second))));
}
