//! Bounding the threads that errands take.
//!
//! The node gives up on an errand that is stuck, but its thread goes on waiting. Another of the same **line** would get stuck
//! in the same place, so only a few of each line run at once. The rest wait without a thread.

use std::collections::{BTreeMap, VecDeque};

use larkfs_vfs::Vnode;

const ALIKE_AT_ONCE_MAX: usize = 16;
/// Errands wait for each other, so this is for the machine's sake alone.
const AT_ONCE_MAX: usize = 4096;
/// Of those that can wait for a page or an inode's lock. The request that has that may be waiting for one of the others.
const ON_FILES_AT_ONCE_MAX: usize = 3072;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Line {
    /// Of the pages between these offsets.
    Drops(Vnode, u64, u64),
    Raises(Vnode),
    Refreshes(Vnode),
    Touches(Vnode),
    /// At programs, which can have any number of descriptors.
    Looks,
    /// The same without copies of those, after a look that has got stuck.
    SecondLooks,
    /// At this thread's system call.
    Calls(u32),
    /// At their mappings, which waits for their memory's lock.
    Maps,
    CatchUps,
    /// These wait for no page and no inode's lock.
    Prompt,
    /// Nobody repeats these before they have ended.
    Others,
}

impl Line {
    fn is_on_file(self) -> bool {
        matches!(
            self,
            Line::Drops(..) | Line::Raises(_) | Line::Refreshes(_) | Line::Touches(_) | Line::Others
        )
    }
}

pub(super) struct Lines<T> {
    /// Those that are not [on a file](Line::is_on_file), and those that are.
    ready: [VecDeque<(Line, T)>; 2],
    /// How many of each line are ready or running, those behind them, and how many have moved up from there.
    lines: BTreeMap<Line, (usize, VecDeque<T>, u64)>,
    running: usize,
}

impl<T> Default for Lines<T> {
    fn default() -> Self {
        Lines { ready: Default::default(), lines: BTreeMap::new(), running: 0 }
    }
}

impl<T> Lines<T> {
    pub fn push(&mut self, line: Line, job: T) {
        let (admitted, behind, _) = self.lines.entry(line).or_default();
        if *admitted < ALIKE_AT_ONCE_MAX || matches!(line, Line::Prompt | Line::Others) {
            *admitted += 1;
            self.ready[usize::from(line.is_on_file())].push_back((line, job));
        } else {
            behind.push_back(job);
        }
    }

    pub fn is_full(&self, line: Line) -> bool {
        self.lines.get(&line).is_some_and(|&(admitted, ..)| admitted >= ALIKE_AT_ONCE_MAX)
    }

    /// Grows whenever those who wait in the line come nearer to their turn.
    pub fn moves_of(&self, line: Line) -> u64 {
        self.lines.get(&line).map_or(0, |&(.., moves)| moves)
    }

    pub fn may_begin(&self) -> bool {
        let has_room = |(ready, limit): (&VecDeque<_>, _)| !ready.is_empty() && self.running < limit;
        self.ready.iter().zip([AT_ONCE_MAX, ON_FILES_AT_ONCE_MAX]).any(has_room)
    }

    pub fn begin(&mut self) -> Option<(Line, T)> {
        self.may_begin().then(|| self.running += 1)?;
        self.ready.iter_mut().find_map(VecDeque::pop_front)
    }

    pub fn end(&mut self, line: Line) {
        self.running -= 1;
        let (admitted, behind, moves) = self.lines.get_mut(&line).expect("one of it has begun");
        match behind.pop_front() {
            Some(next) => {
                *moves += 1;
                self.ready[usize::from(line.is_on_file())].push_back((line, next));
            }
            None if *admitted == 1 => drop(self.lines.remove(&line)),
            None => *admitted -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin_all(lines: &mut Lines<usize>) -> Vec<usize> {
        std::iter::from_fn(|| lines.begin()).map(|(_, job)| job).collect()
    }

    #[test]
    fn stuck_errands_take_few_threads_and_hold_up_no_other_line() {
        let (mut lines, stuck) = (Lines::default(), Line::Touches(Vnode(7)));
        (0..16_000).for_each(|job| lines.push(stuck, job));
        assert_eq!(begin_all(&mut lines), Vec::from_iter(0..ALIKE_AT_ONCE_MAX));
        lines.push(Line::Raises(Vnode(7)), 16_000);
        assert_eq!(begin_all(&mut lines), [16_000]);
        lines.end(stuck);
        assert_eq!(begin_all(&mut lines), [ALIKE_AT_ONCE_MAX]);
        assert_eq!([stuck, Line::Raises(Vnode(7))].map(|it| lines.moves_of(it)), [1, 0]);
    }

    #[test]
    fn all_lines_together_have_a_bound() {
        let mut lines = Lines::default();
        (0..16_000).for_each(|job| lines.push(Line::Calls(job as u32), job));
        assert_eq!(begin_all(&mut lines).len(), AT_ONCE_MAX);
        lines.end(Line::Calls(0));
        assert_eq!(begin_all(&mut lines), [AT_ONCE_MAX]);
    }

    /// N669. The answer to a write-back can need such an errand.
    #[test]
    fn drops_that_wait_for_write_backs_leave_room_for_prompt_errands() {
        let mut lines = Lines::default();
        (0..16_000).for_each(|job| lines.push(Line::Drops(Vnode(job as u64), 0, u64::MAX), job));
        assert_eq!(begin_all(&mut lines).len(), ON_FILES_AT_ONCE_MAX);
        (16_000..32_000).for_each(|job| lines.push(Line::Prompt, job));
        assert_eq!(
            begin_all(&mut lines),
            Vec::from_iter((16_000..).take(AT_ONCE_MAX - ON_FILES_AT_ONCE_MAX))
        );
    }
}
