//! Whose bytes leave next.
//!
//! Classes that have something to send share the link by weight, so a later one is slowed but never
//! starved. Within a class, peers take turns.
//!
//! Saves and their spares have one line, and go by when they are due. So a file's segments leave one after
//! another, and the stores are done with all but the last by the time its last byte is sent. The fragments of one
//! segment take turns: each then needs only a part of its store's link, which may be full of reads.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use larkfs_host::Class;

/// A small `fsync` overtakes a large file.
const SHORT_SAVE_BYTES: usize = 128 << 10;
const LONG_SAVE_SLACK: Duration = Duration::from_millis(500);
/// A spare waits for the rest of its file, but not for the whole of a stream.
const LONG_SPARE_SLACK: Duration = Duration::from_millis(1500);
/// Messages that are due this close together are taken to be of one segment.
const TOGETHER: Duration = Duration::from_millis(1);

/// When a message that is queued now is due. That only orders saves and spares among themselves.
pub(crate) fn due(class: Class, bytes: usize, now: Instant) -> Instant {
    match class {
        Class::Save if bytes > SHORT_SAVE_BYTES => now + LONG_SAVE_SLACK,
        Class::Spare if bytes > SHORT_SAVE_BYTES => now + LONG_SPARE_SLACK,
        Class::Spare => now + TOGETHER * 2,
        _ => now,
    }
}

/// What a byte costs its class: the inverse of the class's weight.
fn price(class: Class) -> u64 {
    match class {
        Class::Control | Class::Save | Class::Spare => 1,
        Class::Read => 6,
        Class::Prefetch => 8,
        Class::Background => 64,
    }
}

fn line_of(class: Class) -> usize {
    (if class == Class::Spare { Class::Save } else { class }) as usize
}

/// A connection that can send its first message of a class.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub class: Class,
    pub connection: usize,
    pub due: Instant,
}

#[derive(Default)]
pub(crate) struct Shares {
    lines: [VecDeque<Turn>; Class::ALL.len()],
    spent: [u64; Class::ALL.len()],
    /// What the class that went last had spent. One that was idle joins here, with nothing saved up.
    level: u64,
}

impl Shares {
    pub(crate) fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    pub(crate) fn line_up(&mut self, turn: Turn) {
        let line = line_of(turn.class);
        self.spent[line] = self.spent[line].max(self.level);
        self.lines[line].push_back(turn);
    }

    /// On a link that keeps up with this sender, a whole fragment is too short a burst to harm its store. Then
    /// they go one by one, which wakes fewer threads and leaves only one to be written at the end.
    pub(crate) fn next(&mut self, link_keeps_up: bool) -> Option<Turn> {
        let waiting = (0..self.lines.len()).filter(|&line| !self.lines[line].is_empty());
        let index = waiting.min_by_key(|&line| self.spent[line])?;
        self.level = self.spent[index];
        let line = &mut self.lines[index];
        if index != line_of(Class::Save) {
            return line.pop_front();
        }
        let soonest = line.iter().map(|turn| turn.due).min()?;
        let is_due = |turn: &Turn| turn.due <= soonest + TOGETHER;
        line.remove(if link_keeps_up { line.iter().rposition(is_due) } else { line.iter().position(is_due) }?)
    }

    pub(crate) fn charge(&mut self, class: Class, bytes: usize) {
        self.spent[line_of(class)] += bytes as u64 * price(class);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_to_one_peer_outruns_reads_by_many_and_starves_nothing() {
        let (mut shares, mut turns, due) = (Shares::default(), [0; Class::ALL.len()], Instant::now());
        let classes = [Class::Read; 50].into_iter().chain([Class::Background, Class::Save]);
        classes.zip(0..).for_each(|(class, connection)| shares.line_up(Turn { class, connection, due }));
        for _ in 0..1000 {
            let turn = shares.next(false).unwrap();
            turns[turn.class as usize] += 1;
            shares.charge(turn.class, 1000);
            shares.line_up(turn);
        }
        assert!(turns[Class::Save as usize] > 700 && turns[Class::Background as usize] > 10, "{turns:?}");
    }

    #[test]
    fn segments_leave_in_order_behind_small_saves_and_ahead_of_recent_spares() {
        let (save, spare, long, start) = (Class::Save, Class::Spare, 1 << 20, Instant::now());
        // The class, the size and the millisecond at which each is queued. Each takes two turns.
        let messages = [
            (save, long, 0),
            (save, long, 0),
            (spare, long, 0),
            (save, long, 5),
            (save, 4096, 9),
            (save, long, 2000),
        ];
        let (mut shares, mut order) = (Shares::default(), Vec::new());
        for (connection, (class, bytes, at)) in messages.into_iter().enumerate() {
            shares.line_up(Turn {
                class,
                connection,
                due: due(class, bytes, start + Duration::from_millis(at)),
            });
        }
        while let Some(turn) = shares.next(false) {
            if !order.contains(&turn.connection) {
                shares.line_up(turn);
            }
            order.push(turn.connection);
        }
        assert_eq!(order, [4, 4, 0, 1, 0, 1, 3, 3, 2, 2, 5, 5]);
    }
}
