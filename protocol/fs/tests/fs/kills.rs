//! A killed program's call lands on no later save, whenever the call arrives and whether or not anybody gives it up (N374).

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_fs::{Client, Handle, Place, Result, SetAttr};

use crate::cluster::{LEASE_ENDS, Shorthand, cluster};

const JOB: u32 = 10;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Call {
    Write,
    Append,
    SynchronousWrite,
    Ftruncate,
    Truncate,
    Chmod,
    Unlink,
    Rename,
}

async fn make(call: Call, fs: Client, ino: Ino, handle: Handle) -> Result<()> {
    let (job, empty) = (fs.as_user(0).in_thread(JOB), SetAttr { size: Some(0), ..SetAttr::default() });
    match call {
        Call::Write => fs.put(handle, Place::At(0), "LATE".into()).await,
        Call::Append => fs.put(handle, Place::End, "LATE".into()).await,
        Call::SynchronousWrite => fs.put_now(handle, Place::At(0), "LATE".into()).await,
        Call::Ftruncate => fs.setattr_through(handle, empty).await.map(drop),
        Call::Truncate => job.setattr(ino, empty).await.map(drop),
        Call::Chmod => job.setattr(ino, SetAttr { mode: Some(0), ..SetAttr::default() }).await.map(drop),
        Call::Unlink => job.rm(Ino::ROOT, b"frame").await,
        Call::Rename => job.mv(Ino::ROOT, b"draft", Ino::ROOT, b"frame", true).await,
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Arrival {
    DuringAbsence,
    AfterReturn,
    WithNoFault,
}

/// Whether the job's call has succeeded, and whether the other machine's save is as that left it.
fn outcome(call: Call, arrival: Arrival, is_killed: bool) -> (bool, bool) {
    let (world, ws) = cluster(1, 5);
    let (here, [ino, _]) = (&ws[4], ["frame", "draft"].map(|name| ws[0].save(Ino::ROOT, name, name.into())));
    let handle = here.run(async move |fs| {
        let handle = fs.as_user(0).in_thread(JOB).open_emptied(ino).await.unwrap();
        fs.note_author(handle, JOB).await;
        handle
    });
    // It is seen alive under the first token.
    world.run_for(Duration::from_millis(1));
    here.write(handle, Place::At(0), "old").and_then(|()| here.fsync(handle)).unwrap();
    if arrival != Arrival::WithNoFault {
        world.isolate(&here.computer);
        world.run_for(LEASE_ENDS);
    }
    let begin = || here.computer.spawn(make(call, here.node.fs(), ino, handle));
    let waiting = (arrival == Arrival::DuringAbsence).then(begin);
    world.run_for(Duration::from_secs(1));
    here.kernel.killed.borrow_mut().extend(is_killed.then_some(JOB));
    let saver = ws[1].open_emptied(ino);
    ws[1].write(saver, Place::At(0), "new save").and_then(|()| ws[1].close(saver)).unwrap();
    let look = || {
        let found = ws[2].run(async |fs| fs.lookup(Ino::ROOT, b"frame").await).unwrap();
        found.map(|it| (it.mode, ws[2].contents(it.ino)))
    };
    let saved = look();
    world.heal();
    world.run_for(LEASE_ENDS);
    let made = waiting.unwrap_or_else(begin);
    world.run_for(LEASE_ENDS);
    (made.take().unwrap().is_ok(), look() == saved)
}

#[test]
fn a_call_lands_only_if_its_program_lives() {
    use Call::*;
    let mut wrong = Vec::new();
    for call in [Write, Append, SynchronousWrite, Ftruncate, Truncate, Chmod, Unlink, Rename] {
        for arrival in [Arrival::DuringAbsence, Arrival::AfterReturn, Arrival::WithNoFault] {
            for is_killed in [true, false] {
                let found = outcome(call, arrival, is_killed);
                wrong.extend((found != (!is_killed, is_killed)).then_some((call, arrival, is_killed, found)));
            }
        }
    }
    assert_eq!(wrong, []);
}
