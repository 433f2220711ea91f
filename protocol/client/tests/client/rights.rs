//! Users who race with the loss of their rights. There is no kernel here, so only the managers can refuse them.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, Timestamp};
use larkfs_client::{
    Access, Caller, Capability, Client, Error, Kind, MappedIds, NewInode, Place, Refusal, Result, SetAttr,
    XattrMode,
};
use larkfs_world::World;

use crate::cluster::{Workstation, cluster, new, noise};

const USER: u32 = 1000;
const STRANGER: u32 = 2000;
const TEAM: u32 = 3000;
const OTHER_TEAM: u32 = 3001;
const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
const DENIED: Error = Error::Refused(Refusal::Denied);
const NOT_PERMITTED: Error = Error::Refused(Refusal::NotPermitted);
const PATIENCE: Duration = Duration::from_secs(60);

fn user() -> Caller {
    Caller { uid: USER, groups: vec![USER, TEAM, OTHER_TEAM], protects_links: true, ..Caller::default() }
}

fn chmod(mode: u16) -> SetAttr {
    SetAttr { mode: Some(mode), ..SetAttr::default() }
}

fn chown(uid: u32, gid: u32) -> SetAttr {
    SetAttr { uid: Some(uid), gid: Some(gid), ..SetAttr::default() }
}

fn owned(kind: Kind, uid: u32, gid: u32, mode: u16) -> NewInode {
    NewInode { uid, gid, mode, ..new(kind) }
}

/// Gives everything to the owner and the owning group, and nothing to others. Each rule is a tag, permissions and an id.
fn acl(named: &[(u8, u8, u32)], mask: u8) -> Vec<u8> {
    let mut rules = [&[(0x01, 7, 0), (0x04, 7, 0), (0x10, mask, 0), (0x20, 0, 0)], named].concat();
    rules.sort();
    let rule = |(tag, permissions, id): (u8, u8, u32)| [[tag, 0, permissions, 0], id.to_le_bytes()].concat();
    2u32.to_le_bytes().into_iter().chain(rules.into_iter().flat_map(rule)).collect()
}

async fn make(fs: &Client, dir: Ino, name: &str, inode: NewInode) -> Result<Ino> {
    Ok(fs.make(dir, name.as_bytes(), inode).await?.stat.attr.ino)
}

/// Two directories of the team's, and what the user has in them. The files start in `from` and `to`, and each
/// directory in a shard of its own choosing.
#[derive(Clone, Copy)]
struct Scene {
    from: Ino,
    to: Ino,
    file: Ino,
    dir: Ino,
    target: Ino,
}

impl Scene {
    async fn set_up(fs: &Client, name: &str) -> Result<Scene> {
        let shared = owned(Kind::Directory, 0, TEAM, 0o1775);
        let from = make(fs, Ino::ROOT, &format!("{name} from"), shared.clone()).await?;
        let to = make(fs, Ino::ROOT, &format!("{name} to"), shared).await?;
        let file = make(fs, from, "file", owned(Kind::File, USER, USER, 0o644)).await?;
        let dir = make(fs, from, "dir", owned(Kind::Directory, USER, USER, 0o755)).await?;
        let target = make(fs, to, "target", owned(Kind::File, USER, USER, 0o644)).await?;
        Ok(Scene { from, to, file, dir, target })
    }

    /// All that any of the calls could change. The source comes first, as looking there waits for no intent.
    async fn look(self, fs: &Client) -> String {
        let mut seen = String::new();
        for (dir, name) in [(self.from, "file"), (self.from, "dir"), (self.to, "target"), (self.to, "new")] {
            let ino = fs.lookup(dir, name.as_bytes()).await.unwrap().ino();
            seen += &format!("{name}: {ino:?}\n");
            if let Some(ino) = ino {
                let attr = fs.getattr(ino).await.unwrap().attr;
                let names = fs.listxattr(ino).await.unwrap();
                seen += &format!("{:?}\n", (attr.mode, attr.uid, attr.gid, attr.size, attr.atime, names));
            }
        }
        seen
    }

    async fn call(self, fs: &Client, call: &str) -> Result<()> {
        let Scene { from, to, file, .. } = self;
        let long_ago = Some(Timestamp { seconds: 7, nanos: 0 });
        let times = SetAttr { atime: long_ago, mtime: long_ago, ..SetAttr::default() };
        match call {
            "create" => fs.create(to, b"new", new(Kind::File)).await.map(|(_, handle)| fs.release(handle)),
            "mkdir" => make(fs, to, "new", new(Kind::Directory)).await.map(drop),
            "mknod" => make(fs, to, "new", new(Kind::Fifo)).await.map(drop),
            "symlink" => {
                make(fs, to, "new", NewInode { contents: "x".into(), ..new(Kind::Symlink) }).await.map(drop)
            }
            "link" => fs.link(file, to, b"new").await.map(drop),
            "unlink" => fs.unlink(from, b"file").await,
            "rmdir" => fs.rmdir(from, b"dir").await,
            "move" => fs.rename(from, b"file", to, b"new", true).await,
            "replace" => fs.rename(from, b"file", to, b"target", true).await,
            "move a directory" => fs.rename(from, b"dir", to, b"new", true).await,
            "chmod" => fs.setattr(file, chmod(0o666)).await.map(drop),
            "chgrp" => fs.setattr(file, SetAttr { gid: Some(TEAM), ..SetAttr::default() }).await.map(drop),
            "utimes" => fs.setattr(file, times).await.map(drop),
            "touch" => fs.setattr(file, SetAttr { is_touch: true, ..times }).await.map(drop),
            "truncate" => fs.setattr(file, SetAttr { size: Some(9), ..SetAttr::default() }).await.map(drop),
            "set an ACL" => {
                fs.setxattr(file, ACCESS_ACL, &acl(&[(0x02, 7, USER)], 7), XattrMode::Either).await
            }
            "label" => fs.setxattr(file, b"user.label", b"", XattrMode::Either).await,
            _ => panic!("there is no call {call}"),
        }
    }

    async fn revoke(self, fs: &Client, how: &str) -> Result<()> {
        let taken = chown(STRANGER, STRANGER);
        match how {
            "chmod from" => fs.setattr(self.from, chmod(0o755)).await.map(drop),
            "chmod to" => fs.setattr(self.to, chmod(0o755)).await.map(drop),
            "chgrp to" => fs.setattr(self.to, chown(0, 0)).await.map(drop),
            "ACL on to" => {
                fs.setxattr(self.to, ACCESS_ACL, &acl(&[(0x02, 5, USER)], 7), XattrMode::Either).await
            }
            "take file" => fs.setattr(self.file, taken).await.map(drop),
            "take dir" => fs.setattr(self.dir, taken).await.map(drop),
            "take target" => fs.setattr(self.target, taken).await.map(drop),
            "chmod dir" => fs.setattr(self.dir, chmod(0o555)).await.map(drop),
            _ => panic!("there is no revocation {how}"),
        }
    }
}

/// Starts each call at many distances from its revocation. Once that has returned, nothing may change any more.
fn race(seed: u64, cases: &[(&'static str, &'static str, Error)]) {
    let (world, ws) = cluster(seed, 5);
    ws.iter().for_each(|ws| ws.computer.set_disk_latency(Duration::from_millis(2)));
    for &(call, revocation, refusal) in cases {
        let mut outcomes = Vec::new();
        for lead in [0, 1, 2, 3, 4, 6, 8, 11, 14, 18, 22, 26, 32, 40, 60, 300] {
            let name = format!("{call}, {revocation}, {lead}");
            let scene = ws[2].run(async move |fs| Scene::set_up(&fs, &name).await).unwrap();
            let (root, host) = (ws[0].node.client(), ws[0].computer.host());
            let revoked = ws[0].computer.spawn(async move {
                host.sleep(Duration::from_millis(lead)).await;
                scene.revoke(&root, revocation).await.unwrap();
                scene.look(&root).await
            });
            let (fs, host) = (ws[1].node.client().on_behalf_of(user()), ws[1].computer.host());
            let called = ws[1].computer.spawn(async move {
                host.sleep(Duration::from_millis(20)).await;
                scene.call(&fs, call).await
            });
            assert!(world.run_until(PATIENCE, || revoked.is_ready() && called.is_ready()));
            let last = ws[0].run(async move |fs| scene.look(&fs).await);
            assert_eq!(revoked.take().unwrap(), last, "{call} landed after {revocation}, at {lead} ms");
            outcomes.push(called.take().unwrap());
        }
        outcomes.dedup();
        assert_eq!((outcomes[0], outcomes.last()), (Err(refusal), Some(&Ok(()))), "{call}, {revocation}");
        assert!(outcomes.iter().all(|&it| it.is_ok() || it == Err(refusal)), "{call}: {outcomes:?}");
    }
}

#[test]
fn no_name_is_made_after_the_right_to_its_directory_has_gone() {
    let calls = ["create", "mkdir", "mknod", "symlink", "link", "move", "replace", "move a directory"];
    let cases = calls.map(|call| ["chmod to", "chgrp to", "ACL on to"].map(|how| (call, how, DENIED)));
    race(71, cases.as_flattened());
}

#[test]
fn no_name_is_removed_after_the_right_to_it_has_gone() {
    race(72, &["unlink", "rmdir", "move", "move a directory"].map(|call| (call, "chmod from", DENIED)));
    race(
        73,
        &[
            ("unlink", "take file", NOT_PERMITTED),
            ("rmdir", "take dir", NOT_PERMITTED),
            ("move", "take file", NOT_PERMITTED),
            ("replace", "take target", NOT_PERMITTED),
            ("move a directory", "chmod dir", DENIED),
        ],
    );
}

#[test]
fn a_former_owner_changes_nothing() {
    race(
        74,
        &["chmod", "chgrp", "utimes", "set an ACL", "link"].map(|call| (call, "take file", NOT_PERMITTED)),
    );
    race(75, &["touch", "truncate", "label"].map(|call| (call, "take file", DENIED)));
}

/// Runs `slow` as the user on a file that has much to save first, and `quick` on another node meanwhile.
fn overtake<T: 'static>(
    (world, ws): &(World, Vec<Workstation>),
    file: Ino,
    slow: impl AsyncFnOnce(Client) -> Result<()> + 'static,
    quick: impl AsyncFnOnce(Client) -> T + 'static,
) -> (Result<()>, T) {
    let (handle, fs) = (ws[1].open(file, Access::Write), ws[1].node.client().on_behalf_of(user()));
    ws[1].run(async move |fs| fs.write(handle, Place::At(0), noise(1, 1_900_000)).await).unwrap();
    let called = ws[1].computer.spawn(async move { slow(fs).await });
    let overtaking = ws[0].run(quick);
    assert!(!called.is_ready(), "the call was not overtaken");
    assert!(world.run_until(PATIENCE, || called.is_ready()));
    ws[1].run(async move |fs| fs.fsync(handle).await).unwrap();
    assert_eq!(ws[2].read_all(ws[2].open(file, Access::Read)), noise(1, 1_900_000));
    (called.take().unwrap(), overtaking)
}

#[test]
fn a_rename_spares_the_file_that_another_user_has_just_made_in_a_sticky_directory() {
    let studio @ (_, ws) = &cluster(76, 5);
    let scene = ws[0].run(async |fs| Scene::set_up(&fs, "").await).unwrap();
    let (renamed, theirs) = overtake(
        studio,
        scene.file,
        async move |fs| scene.call(&fs, "move").await,
        async move |fs| make(&fs, scene.to, "new", owned(Kind::File, STRANGER, TEAM, 0o666)).await,
    );
    assert_eq!(renamed, Err(NOT_PERMITTED));
    assert_eq!(ws[2].run(async move |fs| fs.lookup(scene.to, b"new").await).unwrap().ino(), theirs.ok());
}

#[test]
fn a_chmod_that_shares_a_commit_is_refused_alone() {
    let studio @ (_, ws) = &cluster(77, 5);
    let scene = ws[0].run(async |fs| Scene::set_up(&fs, "").await).unwrap();
    let outcomes = overtake(
        studio,
        scene.file,
        async move |fs| scene.call(&fs, "chmod").await,
        async move |fs| scene.revoke(&fs, "take file").await,
    );
    assert_eq!(outcomes, (Err(NOT_PERMITTED), Ok(())));
    assert_eq!(ws[2].run(async move |fs| fs.getattr(scene.file).await).unwrap().attr.mode, 0o644);
}

#[test]
fn a_new_directory_inherits_what_its_parent_has_when_it_appears() {
    let (world, ws) = cluster(78, 5);
    ws.iter().for_each(|ws| ws.computer.set_disk_latency(Duration::from_millis(2)));
    let mut overtaken = 0;
    for turn in 0..40 {
        let parent = ws[2].mkdir(Ino::ROOT, &turn.to_string());
        let fs = ws[1].node.client();
        let made = ws[1].computer.spawn(async move { fs.make(parent, b"d", new(Kind::Directory)).await });
        world.run_for(Duration::from_micros(100) * turn);
        let set = SetAttr { mode: Some(0o2775), ..chown(0, TEAM) };
        // A directory's size is its number of names, as of this change.
        let was_empty = ws[0].run(async move |fs| fs.setattr(parent, set).await).unwrap().attr.size == 0;
        assert!(world.run_until(PATIENCE, || made.is_ready()));
        assert_eq!(made.take().unwrap().unwrap().stat.attr.gid == TEAM, was_empty, "turn {turn}");
        overtaken += u32::from(was_empty);
    }
    assert!(overtaken > 0);
}

#[test]
fn a_user_cannot_keep_a_right_by_using_it_without_a_break() {
    let (world, ws) = cluster(79, 5);
    let scene = ws[0].run(async |fs| Scene::set_up(&fs, "").await).unwrap();
    assert_ne!(scene.from.shard(), scene.to.shard());
    ws.iter().for_each(|ws| ws.computer.set_disk_latency(Duration::from_millis(20)));
    let mover = |number: usize| {
        let (ws, name) = (&ws[1 + number % 4], Bytes::from(number.to_string()));
        let (fs, host) = (ws.node.client().on_behalf_of(user()), ws.computer.host());
        ws.computer.spawn(async move {
            host.sleep(Duration::from_millis(7) * number as u32).await;
            loop {
                fs.make(scene.from, &name, owned(Kind::File, USER, USER, 0o644)).await.unwrap();
                if let Err(error) = fs.rename(scene.from, &name, scene.to, &name, true).await {
                    return error;
                }
            }
        })
    };
    let movers: Vec<_> = (0..32).map(mover).collect();
    world.run_for(Duration::from_secs(2));
    let began = world.now();
    ws[0].run(async move |fs| scene.revoke(&fs, "chmod to").await).unwrap();
    assert!(world.now() - began < Duration::from_secs(1), "{:?}", world.now() - began);
    assert!(world.run_until(PATIENCE, || movers.iter().all(|mover| mover.is_ready())));
    assert!(movers.iter().all(|mover| mover.take() == Some(DENIED)));
}

#[test]
fn groups_acls_and_capabilities_count_as_on_linux() {
    let (_world, ws) = cluster(80, 3);
    let outsider = Caller { groups: vec![USER], ..user() };
    let hidden = Caller { is_hidden: true, ..outsider.clone() };
    let capable = Caller { capabilities: vec![Capability::DacOverride], ..outsider.clone() };
    let within = |first: u32| {
        let ids = Vec::from_iter(std::iter::once(first.into()..4000));
        Caller { namespace: Some(MappedIds { users: ids.clone(), groups: ids }), ..capable.clone() }
    };
    let cases = [
        (user(), TEAM, 0o770, None, true),
        (outsider.clone(), TEAM, 0o770, None, false),
        (user(), TEAM, 0o707, None, false),
        (user(), TEAM, 0o760, None, false),
        (hidden.clone(), TEAM, 0o770, None, true),
        (hidden, TEAM, 0o755, None, false),
        (capable.clone(), TEAM, 0o000, None, true),
        (within(STRANGER), TEAM, 0o000, None, true),
        (within(STRANGER + 1), TEAM, 0o000, None, false),
        (outsider.clone(), TEAM, 0, Some(acl(&[(0x02, 3, USER)], 7)), true),
        (outsider, TEAM, 0, Some(acl(&[(0x02, 7, USER)], 5)), false),
        (user(), 0, 0, Some(acl(&[(0x08, 1, TEAM), (0x08, 3, OTHER_TEAM)], 7)), true),
        (user(), 0, 0, Some(acl(&[(0x08, 1, TEAM), (0x08, 2, OTHER_TEAM)], 7)), false),
    ];
    for (number, (caller, gid, mode, acl, is_allowed)) in cases.into_iter().enumerate() {
        let made = ws[0].run(async move |fs| {
            let dir = make(&fs, Ino::ROOT, &number.to_string(), owned(Kind::Directory, STRANGER, gid, mode))
                .await?;
            if let Some(acl) = acl {
                fs.setxattr(dir, ACCESS_ACL, &acl, XattrMode::Either).await?;
            }
            let caller = Caller { judged_by: vec![(dir, 0)], ..caller };
            make(&fs.on_behalf_of(caller), dir, "f", new(Kind::File)).await
        });
        assert_eq!(made.err(), (!is_allowed).then_some(DENIED), "case {number}");
    }
}

#[test]
fn a_kernels_word_for_a_hidden_caller_holds_only_for_the_rights_that_it_has_seen() {
    let (_world, ws) = cluster(82, 3);
    ws[0].run(async |root| {
        let dir = make(&root, Ino::ROOT, "d", owned(Kind::Directory, 0, TEAM, 0o775)).await.unwrap();
        let hidden = |version| Caller {
            groups: vec![USER],
            is_hidden: true,
            judged_by: vec![(dir, version)],
            ..user()
        };
        let present = root.setattr(dir, chown(0, STRANGER)).await.unwrap().attr.rights_version;
        let made = make(&root.on_behalf_of(hidden(0)), dir, "f", new(Kind::File)).await;
        assert_eq!(made, Err(Refusal::Stale.into()));
        make(&root.on_behalf_of(hidden(present)), dir, "f", new(Kind::File)).await.unwrap();
    });
}

#[test]
fn a_capability_that_may_have_been_raised_counts_only_on_the_kernels_word() {
    let (_world, ws) = cluster(83, 3);
    ws[0].run(async |root| {
        let dir = make(&root, Ino::ROOT, "d", owned(Kind::Directory, 0, 0, 0o777)).await.unwrap();
        let closed = SetAttr { mode: Some(0o755), ..SetAttr::default() };
        let present = root.setattr(dir, closed).await.unwrap().attr.rights_version;
        for (permitted, version, refusal) in [
            (Capability::DacOverride, 0, Some(Refusal::Stale)),
            (Capability::Fowner, present, Some(Refusal::Denied)),
            (Capability::DacOverride, present, None),
        ] {
            let (permitted, judged_by) = (vec![permitted], vec![(dir, version)]);
            let fs = root.on_behalf_of(Caller { is_hidden: true, permitted, judged_by, ..user() });
            assert_eq!(make(&fs, dir, "f", new(Kind::File)).await.err(), refusal.map(Into::into));
        }
    });
}

#[test]
fn nobody_makes_a_setgid_program_for_a_group_that_is_not_theirs() {
    let (_world, ws) = cluster(81, 3);
    for (gid, setgid) in [(TEAM, 0o2000), (STRANGER, 0)] {
        let modes = ws[0].run(async move |root| {
            let fs = root.on_behalf_of(user());
            let dir =
                make(&root, Ino::ROOT, &gid.to_string(), owned(Kind::Directory, 0, gid, 0o2777)).await?;
            let made = fs.make(dir, b"f", owned(Kind::File, USER, USER, 0o2755)).await?.stat.attr;
            let changed = fs.setattr(made.ino, chmod(0o2755)).await?.attr;
            root.setattr(made.ino, chmod(0o2755)).await?;
            fs.setxattr(made.ino, ACCESS_ACL, &acl(&[], 7), XattrMode::Either).await?;
            Result::Ok([made, changed, fs.getattr(made.ino).await?.attr].map(|attr| attr.mode & 0o2000))
        });
        assert_eq!(modes, Ok([setgid; 3]));
    }
}
