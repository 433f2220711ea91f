//! A trial: answering a stream of writes from its caller's own core.
#![allow(unsafe_code, clippy::all, clippy::pedantic)]
use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

macro_rules! words { ($($n:ident $w:literal),*) => { $(pub static $n: LazyLock<bool> = LazyLock::new(|| larkfs_base::trial($w));)* } }
words!(IDLE "idle", ALWAYS "always", PIN "pin", NOSPIN "nospin", NOLOAN "noloan", LOOSE "loose", NOYIELD "noyield", FOLLOW "follow");

struct Visit { caller: u32, stat: File, home: CpuSet, answered: Instant, calm: u32, stats: [u32; 4], began: Instant }
thread_local! { static VISIT: RefCell<Option<Visit>> = const { RefCell::new(None) }; }
static TURNS: AtomicU64 = AtomicU64::new(0);
static THREAD: AtomicI32 = AtomicI32::new(0);
static RESCUED: AtomicBool = AtomicBool::new(false);
static WATCH: OnceLock<std::thread::Thread> = OnceLock::new();

fn policy(thread: i32, policy: i32) {
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &libc::sched_param { sched_priority: i32::from(policy == libc::SCHED_FIFO) }) };
}
fn only(core: usize) -> CpuSet { let mut set = CpuSet::new(); set.set(core); set }

pub fn begin(caller: u32) {
    if !(*IDLE || *PIN || *FOLLOW) { return }
    let Ok(stat) = File::open(format!("/proc/{caller}/task/{caller}/stat")) else { return };
    VISIT.set(Some(Visit { caller, stat, home: sched_getaffinity(None).unwrap(), answered: Instant::now() - Duration::from_millis(1), calm: 0, stats: [0; 4], began: Instant::now() }));
    if *IDLE {
        THREAD.store(gettid().as_raw_pid(), SeqCst);
        WATCH.get_or_init(|| std::thread::spawn(|| { let mut seen = 0; loop {
            while THREAD.load(SeqCst) == 0 { std::thread::park() }
            std::thread::sleep(Duration::from_micros(300));
            let turns = TURNS.load(SeqCst);
            if turns % 2 == 1 && turns == seen && let thread @ 1.. = THREAD.load(SeqCst) { RESCUED.store(true, SeqCst); policy(thread, libc::SCHED_OTHER); }
            seen = turns;
        }}).thread().clone()).unpark();
    }
}

pub fn end() {
    let Some(visit) = VISIT.take() else { return };
    THREAD.store(0, SeqCst);
    let _ = sched_setaffinity(None, &visit.home);
    if larkfs_base::trial("log") { tracing::info!("VISIT calls, looks, moves, rescues {:?} us {}", visit.stats, visit.began.elapsed().as_micros()); }
}

pub fn reply<R>(is_write: bool, thread: u32, write: impl FnOnce() -> R) -> R {
    VISIT.with_borrow_mut(|visit| {
        let Some(visit) = visit.as_mut().filter(|it| is_write && it.caller == thread) else { return write() };
        visit.stats[0] += 1;
        if *PIN {
            let caller = Pid::from_raw(thread as i32);
            policy(0, libc::SCHED_FIFO);
            let _ = sched_setaffinity(caller, &only(sched_getcpu()));
            let result = write();
            let _ = sched_setaffinity(caller, &visit.home);
            policy(0, libc::SCHED_OTHER);
            return result;
        }
        if RESCUED.swap(false, SeqCst) { visit.stats[3] += 1; visit.calm = 8; }
        if visit.calm > 0 { visit.calm -= 1; return write() }
        if visit.answered.elapsed() > Duration::from_micros(25) {
            visit.stats[1] += 1;
            let mut text = [0; 1024];
            let len = visit.stat.read_at(&mut text, 0).unwrap_or(0);
            let core = std::str::from_utf8(&text[..len]).ok().and_then(|it| it.rsplit_once(')')?.1.split(' ').nth(37)?.parse::<usize>().ok());
            if let Some(core) = core.filter(|&it| it != sched_getcpu()) {
                visit.stats[2] += 1;
                let _ = sched_setaffinity(None, &only(core));
                if *LOOSE { let _ = sched_setaffinity(None, &visit.home); }
            }
        }
        visit.answered = Instant::now();
        if *FOLLOW { return write() }
        TURNS.fetch_add(1, SeqCst);
        policy(0, libc::SCHED_IDLE);
        let result = write();
        policy(0, libc::SCHED_OTHER);
        TURNS.fetch_add(1, SeqCst);
        result
    })
}
