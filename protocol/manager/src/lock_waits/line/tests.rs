use larkfs_base::NodeId;

use super::*;

fn waiter(index: u32, range: Range<u64>) -> (LeaseId, Lock) {
    let owner = LockOwner { family: LockFamily::Fcntl, id: 1 };
    (LeaseId { node: NodeId(index), epoch: 1 }, Lock { owner, range, exclusive: true, pid: 0 })
}

/// Of the first hundred turns, each with one call that is made again.
fn work_of_turns(waiters: u32, range: Range<u64>) -> usize {
    let (mut line, now) = (Line::default(), Instant::default());
    let join = |line: &mut Line, index| {
        let (lease, lock) = waiter(index, range.clone());
        line.join(lease, &lock, now, now)
    };
    line.note_held(vec![waiter(waiters, range.clone())], now);
    (0..waiters).for_each(|index| drop(join(&mut line, index)));
    line.take_work();
    for index in 0..100 {
        let (lease, lock) = waiter(index, range.clone());
        line.note_held(Vec::new(), now);
        assert_eq!(line.heir(), Some((lease, lock.clone())));
        line.remove(lease, &lock);
        line.note_held(vec![(lease, lock)], now);
        join(&mut line, waiters - 1);
    }
    line.take_work()
}

#[test]
fn a_turn_takes_the_same_work_however_many_wait() {
    for range in [0..u64::MAX, 5..6] {
        assert_eq!(work_of_turns(200, range.clone()), work_of_turns(20_000, range));
    }
}

#[test]
fn one_step_is_bounded_and_those_beyond_it_are_served_when_they_ask_again() {
    let (mut line, now) = (Line::default(), Instant::default());
    let held = |count| Vec::from_iter((0..count).map(|it| waiter(it, u64::from(it)..u64::from(it) + 1)));
    line.note_held(held(4000), now);
    let waiters =
        Vec::from_iter((0..20_000).map(|it| waiter(10_000 + it, u64::from(it / 5)..u64::from(it / 5) + 1)));
    waiters.iter().for_each(|(lease, lock)| drop(line.join(*lease, lock, now, now)));
    line.take_work();
    line.note_held(held(3999), now);
    assert!(line.take_work() <= 4000 + LOOKED_AT_MAX);
    let (lease, lock) = &waiters[19_995];
    line.join(*lease, lock, now, now);
    assert!(line.has_offer(*lease, lock));
}
