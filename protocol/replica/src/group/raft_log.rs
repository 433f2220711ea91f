//! A [`Log`](crate::storage::Log), as the Raft library reads it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::storage::SharedLog;

pub struct RaftLog {
    pub log: SharedLog,
    /// The library is only ever told to wait for a snapshot, which travels outside it.
    pub need_snapshot: RefCell<BTreeSet<u64>>,
}

impl RaftLog {
    fn lacks(&self, index: u64) -> raft::Error {
        let is_trimmed = index <= self.log.borrow().head.base.index;
        if is_trimmed { StorageError::Compacted } else { StorageError::Unavailable }.into()
    }
}

impl raft::Storage for RaftLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let head = &self.log.borrow().head;
        let (term, vote) = (head.ballot.term, head.ballot.vote);
        Ok(RaftState::new(
            HardState { term, vote, commit: head.commit, ..Default::default() },
            head.members.to_raft(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let (log, max_bytes) = (self.log.borrow(), max_bytes.into().unwrap_or(u64::MAX));
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in low..high {
            let entry = log.entry(index).ok_or_else(|| self.lacks(index))?;
            bytes += entry.weight() as u64;
            if bytes > max_bytes && index > low {
                break;
            }
            entries.push(entry.to_raft(index));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.borrow().position(index).map(|position| position.term).ok_or_else(|| self.lacks(index))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.borrow().head.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.borrow().last().index)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        self.need_snapshot.borrow_mut().insert(to);
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
