//! Batches of imported files, beside faults, snapshots and other users of their directories.

use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Epoch, Ino, Timestamp};
use larkfs_fs::{Access, Client};
use larkfs_history::Version;
use larkfs_import::{ImportError, Importer, Install, Installment, Replacer, WholeInode};
use larkfs_meta::{Attr, Data, Entry, Kind, Name, Refusal};

use crate::cleaning::on;
use crate::history::take;
use crate::studio::{Studio, contents, seconds};

const THEN: Timestamp = Timestamp { seconds: 1_000_000, nanos: 7 };
/// Each is also its file's name.
const SIZES: [usize; 5] = [1, 4096, 4097, 50_000, 200_000];
const CHANGED: ImportError = ImportError::Refused(Refusal::Changed);

fn new(name: &str, kind: Kind, contents: Option<Data>, replaces: Option<Entry>) -> Installment {
    let attr = Attr { mode: 0o750, uid: 7, mtime: THEN, ..Attr::blank(Ino::default(), kind) };
    let whole = WholeInode { like: Version { attr, xattrs: Default::default() }, contents };
    Installment { name: Name::new(name.as_bytes()).unwrap(), replaces, with: Replacer::New(whole.into()) }
}

fn file(size: usize, text: &str, replaces: Option<Entry>) -> Installment {
    new(
        &size.to_string(),
        Kind::File,
        Some(Data::Inline(contents(&format!("{text} {size}"), size))),
        replaces,
    )
}

async fn install(
    importer: &Importer,
    dir: Ino,
    names: Vec<Installment>,
) -> Result<Option<Attr>, ImportError> {
    importer
        .install(Install { dir, names, atime: THEN, mtime: THEN, now: THEN, stamp: 0, complaint: false })
        .await
}

async fn assert_holds(client: &Client, dir: Ino, size: usize, text: &str) {
    let attr = client.lookup(dir, size.to_string().as_bytes()).await.unwrap().unwrap();
    assert_eq!((attr.mode, attr.uid, attr.mtime, attr.stored_bytes), (0o750, 7, THEN, size as u64));
    let handle = client.open(attr.ino, Access::Read).await.unwrap();
    assert!(
        client.read(handle, 0, size + 1).await.unwrap().to_bytes()
            == contents(&format!("{text} {size}"), size)
    );
    client.release(handle);
}

#[test]
fn every_batch_is_made_once_though_a_manager_dies_or_the_importer_is_cut_off() {
    for (seed, cuts_importer) in [(1, false), (2, false), (3, true), (4, true)] {
        let studio = Studio::up(seed, 7);
        let manager = studio.index_of(studio.map(0).shard(Ino::ROOT.shard()).unwrap().replicas[0].node);
        let (here, there) = ((manager + 1) % 7, (manager + 2) % 7);
        let (node, before) = (Rc::new(studio.node(here)), studio.count("manager_proposals"));
        let shots = (0..40).map(move |shot| {
            let (node, name) = (node.clone(), format!("shot {shot}"));
            async move {
                // A repeat is refused, but only if the first has been made.
                let dir =
                    match install(node.importer(), Ino::ROOT, vec![new(&name, Kind::Directory, None, None)])
                        .await
                    {
                        Err(CHANGED) => node.fs().lookup(Ino::ROOT, name.as_bytes()).await.unwrap(),
                        made => made.unwrap(),
                    };
                let dir = dir.unwrap().ino;
                let made = install(node.importer(), dir, SIZES.map(|it| file(it, &name, None)).into()).await;
                assert!(matches!(made, Ok(_) | Err(CHANGED)), "{made:?}");
                (dir, name)
            }
        });
        let importing = studio.computers[here].spawn(join_all(shots));
        while studio.count("manager_proposals") < before + 25 * seed {
            studio.run_for(seconds(0.0001));
        }
        assert!(!importing.is_ready());
        if cuts_importer {
            studio.world.isolate(&studio.computers[here]);
            studio.run_for(seconds(120.0));
            studio.world.heal();
        } else {
            studio.lose_power(manager);
        }
        let shots = studio.finish(importing);
        on(&studio, there, async move |client| {
            let root = client.getattr(Ino::ROOT).await.unwrap();
            assert_eq!((root.size, root.nlink, root.mtime), (40, 42, THEN));
            for (dir, name) in shots {
                for size in SIZES {
                    assert_holds(&client, dir, size, &name).await;
                }
            }
        });
    }
}

#[test]
fn a_batch_replaces_only_what_it_names_and_neither_caches_nor_snapshots_go_wrong() {
    let studio = Studio::up(5, 5);
    let send = |names| {
        let node = studio.node(0);
        studio.finish(
            studio.computers[0]
                .spawn(async move { install(node.importer(), Ino::ROOT, names).await.map(drop) }),
        )
    };
    let read =
        |size, text| on(&studio, 1, async move |client| assert_holds(&client, Ino::ROOT, size, text).await);
    let list = |snapshot| {
        let history = studio.node(2).history().clone();
        studio.finish(
            studio.computers[2].spawn(async move { history.list(snapshot, Ino::ROOT).await.unwrap() }),
        )
    };
    assert_eq!(on(&studio, 1, async |client| client.lookup(Ino::ROOT, b"50000").await), Ok(None));
    send(vec![file(50_000, "old", None), file(60_000, "old", None)]).unwrap();
    read(50_000, "old");
    let (snapshot, old) = (take(&studio, 2), list(Epoch::END)[0].1);

    assert_eq!(send(vec![file(70_000, "new", None), file(50_000, "new", None)]), Err(CHANGED));
    assert_eq!(list(Epoch::END).len(), 2);
    send(vec![file(70_000, "new", None), file(50_000, "new", Some(old))]).unwrap();
    studio.run_for(seconds(30.0));
    [(50_000, "new"), (60_000, "old"), (70_000, "new")].into_iter().for_each(|(size, text)| read(size, text));
    assert_eq!((list(snapshot).len(), list(snapshot)[0].1), (2, old));
    let history = studio.node(2).history().clone();
    let kept = studio
        .finish(studio.computers[2].spawn(async move { history.read(snapshot, old.ino, 0..50_000).await }));
    assert!(kept.unwrap() == contents("old 50000", 50_000));
}
