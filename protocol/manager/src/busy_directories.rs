//! Deciding which nodes are promised a directory's exact times and size.
//!
//! Every change of a name changes its directory's times, and so must first recall [`Token::Times`] from all other nodes.
//! In a directory that one node reads while another keeps changing it, that would slow every change. So after one such
//! recall the token is withheld, and readers ask whenever they need the times. One that asks far more often than the
//! directory changes gets the token all the same.
//!
//! This is only a policy. Granting or withholding the token is always safe.
//!
//! [`Token::Times`]: larkfs_meta::Token::Times

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant, NodeId};

use crate::bursts::Bursts;

/// A node gets the token again once no other node has changed the directory for this long.
const QUIET_TIME: Duration = Duration::from_secs(30);
/// A node that asks this often in one burst between two changes costs more than its recall would.
const REFUSALS_MAX: u32 = 16;
/// A directory is *hot* after so many changes, until there has been none for this long. That outlasts the wait for a lease.
const HOT_CHANGES_MIN: u32 = 8;
const HOT_GAP_MAX: Duration = Duration::from_secs(3);
/// For one shard. Changes in any further directories pay for their recalls.
const DIRECTORIES_MAX: usize = 4096;

/// The directories in which a change has recently had to recall the times from another node.
#[derive(Default)]
pub(crate) struct BusyDirectories {
    directories: BTreeMap<Ino, Changes>,
    next_sweep: Instant,
}

/// Enough of a directory's history to tell, for any node, when another node last changed it.
struct Changes {
    /// `None` if the last change came through another shard.
    last_changer: Option<NodeId>,
    busy_until: Instant,
    busy_for_last_changer_until: Instant,
    /// How many there have been, each within [`HOT_GAP_MAX`] of the last.
    streak: u32,
    /// Since the last change.
    refusals: Bursts,
}

impl BusyDirectories {
    /// `must_recall` says whether another node holds the token.
    pub fn note_change(&mut self, dir: Ino, changer: Option<NodeId>, must_recall: bool, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + QUIET_TIME;
            self.directories.retain(|_, changes| now < changes.busy_until);
        }
        let (busy_until, has_room) = (now + QUIET_TIME, self.directories.len() < DIRECTORIES_MAX);
        if let Some(changes) = self.directories.get_mut(&dir) {
            if std::mem::replace(&mut changes.last_changer, changer) != changer {
                changes.busy_for_last_changer_until = changes.busy_until;
            }
            let is_soon = busy_until - changes.busy_until <= HOT_GAP_MAX;
            changes.streak = if is_soon { changes.streak.saturating_add(1) } else { 1 };
            changes.busy_until = busy_until;
            changes.refusals = Bursts::default();
        } else if must_recall && has_room {
            let changes = Changes {
                last_changer: changer,
                busy_until,
                busy_for_last_changer_until: now,
                streak: 1,
                refusals: Bursts::default(),
            };
            self.directories.insert(dir, changes);
        }
    }

    pub fn refuses(&mut self, dir: Ino, node: NodeId, now: Instant) -> bool {
        let is_busy = self.is_busy_for(dir, node, now);
        self.directories
            .get_mut(&dir)
            .filter(|_| is_busy)
            .is_some_and(|changes| changes.refusals.count(node, now) <= REFUSALS_MAX)
    }

    /// Whether other nodes keep changing it.
    pub fn is_hot_for(&self, dir: Ino, node: NodeId, now: Instant) -> bool {
        self.directories.get(&dir).is_some_and(|changes| changes.streak >= HOT_CHANGES_MIN)
            && self.is_busy_for(dir, node, now + (QUIET_TIME - HOT_GAP_MAX))
    }

    fn is_busy_for(&self, dir: Ino, node: NodeId, now: Instant) -> bool {
        self.directories.get(&dir).is_some_and(|changes| match changes.last_changer == Some(node) {
            true => now < changes.busy_for_last_changer_until,
            false => now < changes.busy_until,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIR: Ino = Ino(7);
    const NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];

    #[test]
    fn a_directory_is_busy_for_a_node_while_others_change_it() {
        let (mut busy, start) = (BusyDirectories::default(), Instant(1));
        let verdicts = |busy: &BusyDirectories, now| NODES.map(|node| busy.is_busy_for(DIR, node, now));
        busy.note_change(DIR, Some(NODES[0]), false, start);
        assert_eq!(verdicts(&busy, start), [false, false]);
        busy.note_change(DIR, Some(NODES[0]), true, start);
        assert_eq!(verdicts(&busy, start), [false, true]);
        busy.note_change(DIR, Some(NODES[1]), false, start + QUIET_TIME / 2);
        assert_eq!(verdicts(&busy, start + QUIET_TIME / 2), [true, true]);
        assert_eq!(verdicts(&busy, start + QUIET_TIME), [true, false]);
        assert_eq!(verdicts(&busy, start + QUIET_TIME * 2), [false, false]);
    }
}
