//! prototype
use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

fn knob(name: &str, default: u64) -> u64 { std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default) }
static ON: LazyLock<u64> = LazyLock::new(|| knob("H_ON", 1));
static PIN: LazyLock<u64> = LazyLock::new(|| knob("H_PIN", 1));
static WATCH: LazyLock<u64> = LazyLock::new(|| knob("H_WATCH", 500));
static BUSY: LazyLock<u64> = LazyLock::new(|| knob("H_BUSY", 1));
static MODE: LazyLock<u64> = LazyLock::new(|| knob("H_MODE", 0));
static LOOK: LazyLock<u64> = LazyLock::new(|| knob("H_LOOK", 8));
const STREAK_MIN: u32 = 8;

#[derive(Default)]
pub struct Handoff {
    streak: Mutex<(u32, u32)>,
    thread: AtomicI32,
    /// Odd while yielded.
    turns: AtomicU64,
    rescued: AtomicBool,
    has_watch: AtomicBool,
    lock: Mutex<()>,
    changed: Condvar,
}

struct Visit { handoff: Arc<Handoff>, caller: u32, home: CpuSet, core: usize, unique: u64, since_look: u32, yields: u64, calm: u32, penalty: u32, met: bool, stats: [u32; 4], began: Instant }

thread_local! { static VISIT: RefCell<Option<Visit>> = const { RefCell::new(None) }; }

#[expect(unsafe_code)]
fn set_policy(thread: i32, policy: i32) -> bool {
    // SAFETY: x
    unsafe { libc::sched_setscheduler(thread, policy, &libc::sched_param { sched_priority: i32::from(policy & 1 == 1 && policy != libc::SCHED_IDLE) }) == 0 }
}

fn core_of(thread: u32) -> Option<usize> {
    std::fs::read_to_string(format!("/proc/{thread}/task/{thread}/stat")).ok()?.rsplit_once(')')?.1.split(' ').nth(37)?.parse().ok()
}

pub fn reply(unique: u64, write: impl FnOnce()) {
    if *MODE >= 4 {
        let Some((caller, core)) = VISIT.with_borrow(|it| it.as_ref().filter(|it| it.unique == unique && it.core != usize::MAX).map(|it| (Pid::from_raw(it.caller as i32), it.core))) else { return write() };
        let Ok(own) = sched_getaffinity(caller) else { return write() };
        let mut set = CpuSet::new(); set.set(core);
        let _ = sched_setaffinity(caller, &set);
        write();
        let _ = sched_setaffinity(caller, &own);
        return;
    }
    let handoff = VISIT.with_borrow_mut(|visit| visit.as_mut().filter(|it| it.unique == unique && it.calm == 0).map(|it| { it.yields += 1; it.handoff.clone() }));
    let Some(handoff) = handoff else { return write() };
    handoff.turns.fetch_add(1, SeqCst);
    if *MODE <= 1 { set_policy(0, libc::SCHED_IDLE); }
    write();
    if *MODE == 0 { set_policy(0, libc::SCHED_OTHER); }
    handoff.turns.fetch_add(1, SeqCst);
}

impl Handoff {
    pub fn is_visiting(&self) -> bool { VISIT.with_borrow(Option::is_some) }

    pub fn wait_for_turn(&self) {
        if self.thread.load(SeqCst) != 0 {
            drop(self.changed.wait_while(self.lock.lock().unwrap(), |()| self.thread.load(SeqCst) != 0));
        }
    }

    pub fn note_met(&self, met: bool) { VISIT.with_borrow_mut(|it| it.iter_mut().for_each(|it| { it.met = met; it.stats[0] += u32::from(!met); })); }

    pub fn note(self: &Arc<Self>, caller: u32, unique: u64, is_small: bool) {
        if *ON == 0 { return }
        let streak = {
            let mut streak = self.streak.lock().unwrap();
            if is_small && streak.0 == caller { streak.1 = (streak.1 + 1).min(2 * STREAK_MIN) } else if streak.1 > 4 { streak.1 -= 4 } else { *streak = (caller, 0) }
            *streak
        };
        VISIT.with_borrow_mut(|slot| {
            if slot.as_ref().is_some_and(|it| it.caller != streak.0 || streak.1 == 0) { self.leave(slot) }
            if slot.is_none() && streak.0 == caller && caller != 0 && streak.1 >= STREAK_MIN && self.thread.compare_exchange(0, gettid().as_raw_pid(), SeqCst, SeqCst).is_ok() {
                if !self.has_watch.swap(true, SeqCst) { let me = self.clone(); thread::spawn(move || me.watch()); }
                drop(self.lock.lock()); self.changed.notify_all();
                *slot = Some(Visit { handoff: self.clone(), caller, home: sched_getaffinity(None).unwrap(), core: usize::MAX, unique: 0, since_look: 1000, yields: 0, calm: 0, penalty: 4, met: false, stats: [0; 4], began: Instant::now() });
            }
            let Some(visit) = slot.as_mut().filter(|it| it.caller == caller && is_small) else { return };
            visit.unique = unique;
            visit.stats[3] += 1;
            visit.since_look += 1;
            visit.calm = visit.calm.saturating_sub(1);
            if self.rescued.swap(false, SeqCst) { visit.stats[1] += 1; if *BUSY == 1 { visit.calm = visit.penalty; visit.penalty = (visit.penalty * 2).min(1024); } visit.met = false; }
            else if visit.since_look.is_multiple_of(64) { visit.penalty = (visit.penalty / 2).max(4); }
            if if *MODE >= 3 { visit.since_look >= if *MODE == 4 { 256 } else { *LOOK as u32 } } else { !visit.met && visit.since_look >= 2 } {
                visit.since_look = 0;
                if let Some(core) = core_of(caller).filter(|&core| core < CpuSet::MAX_CPU && visit.home.is_set(core) && (core != visit.core || *PIN == 0)) {
                    let mut set = CpuSet::new(); set.set(core); visit.core = core;
                    visit.stats[2] += 1;
                    let _ = sched_setaffinity(None, &set);
                    if *MODE >= 3 && visit.stats[2] == 1 { assert!(set_policy(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK)); }
                    if *MODE == 2 { let _ = sched_setaffinity(Pid::from_raw(caller as i32), &set); }
                    if *PIN == 0 { let _ = sched_setaffinity(None, &visit.home); }
                }
            }
        });
    }

    pub fn end(&self) { VISIT.with_borrow_mut(|slot| self.leave(slot)); *self.streak.lock().unwrap() = (0, 0); }

    fn leave(&self, slot: &mut Option<Visit>) {
        let Some(visit) = slot.take() else { return };
        tracing::info!("VISIT calls {} yields {} unmet {} rescues {} moves {} us {}", visit.stats[3], visit.yields, visit.stats[0], visit.stats[1], visit.stats[2], visit.began.elapsed().as_micros());
        set_policy(0, libc::SCHED_OTHER);
        if *MODE == 2 { let _ = sched_setaffinity(Pid::from_raw(visit.caller as i32), &visit.home); }
        let _ = sched_setaffinity(None, &visit.home);
        self.thread.store(0, SeqCst);
        drop(self.lock.lock()); self.changed.notify_all();
    }

    fn watch(&self) {
        let mut seen = 0;
        loop {
            drop(self.changed.wait_while(self.lock.lock().unwrap(), |()| self.thread.load(SeqCst) == 0));
            thread::sleep(Duration::from_micros(*WATCH));
            let turns = self.turns.load(SeqCst);
            if *MODE < 3 && turns % 2 == 1 && turns == seen && let Some(thread) = Pid::from_raw(self.thread.load(SeqCst)) {
                self.rescued.store(true, SeqCst);
                set_policy(thread.as_raw_pid(), libc::SCHED_OTHER);
            }
            seen = turns;
        }
    }
}
