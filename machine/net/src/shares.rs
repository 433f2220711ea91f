//! Whose bytes leave next.
//!
//! Classes that have something to send share the link by weight, so a later one is slowed but never
//! starved. Within a class, peers take turns.

use std::collections::VecDeque;

use larkfs_host::Class;

/// What a byte costs its class: the inverse of the class's weight.
fn price(class: Class, saves_wait: bool) -> u64 {
    match class {
        Class::Spare if saves_wait => 24,
        Class::Control | Class::Save | Class::Spare => 1,
        Class::Read => 6,
        Class::Prefetch => 8,
        Class::Background => 32,
    }
}

#[derive(Default)]
pub(crate) struct Shares {
    /// Connections that can send, by class.
    lines: [VecDeque<usize>; Class::ALL.len()],
    spent: [u64; Class::ALL.len()],
    /// What the class that went last had spent. One that was idle joins here, with nothing saved up.
    level: u64,
}

impl Shares {
    pub(crate) fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    pub(crate) fn line_up(&mut self, class: Class, connection: usize) {
        self.spent[class as usize] = self.spent[class as usize].max(self.level);
        self.lines[class as usize].push_back(connection);
    }

    pub(crate) fn next(&mut self) -> Option<(Class, usize)> {
        let waiting = Class::ALL.into_iter().filter(|&class| !self.lines[class as usize].is_empty());
        let class = waiting.min_by_key(|&class| self.spent[class as usize])?;
        self.level = self.spent[class as usize];
        Some((class, self.lines[class as usize].pop_front()?))
    }

    pub(crate) fn charge(&mut self, class: Class, bytes: usize) {
        let saves_wait = !self.lines[Class::Save as usize].is_empty();
        self.spent[class as usize] += bytes as u64 * price(class, saves_wait);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_to_one_peer_outruns_reads_by_many_and_starves_nothing() {
        let (mut shares, mut turns) = (Shares::default(), [0; Class::ALL.len()]);
        (0..50).for_each(|reader| shares.line_up(Class::Read, reader));
        shares.line_up(Class::Background, 50);
        shares.line_up(Class::Save, 51);
        for _ in 0..1000 {
            let (class, connection) = shares.next().unwrap();
            turns[class as usize] += 1;
            shares.charge(class, 1000);
            shares.line_up(class, connection);
        }
        assert!(turns[Class::Save as usize] > 700 && turns[Class::Background as usize] > 10, "{turns:?}");
    }
}
