//! One reply: some records, and then bulk bytes that are not copied.

use std::sync::{Arc, Weak};

use larkfs_base::Rope;
use zerocopy::{Immutable, IntoBytes};

#[derive(Default)]
pub(crate) struct Reply {
    pub(super) records: Vec<u8>,
    pub(super) data: Rope,
    watched: Option<Arc<()>>,
    pub(super) is_sent: bool,
}

impl Reply {
    pub fn of(record: &(impl IntoBytes + Immutable + ?Sized)) -> Reply {
        Reply { records: record.as_bytes().to_vec(), ..Reply::default() }
    }

    pub fn data(data: Rope) -> Reply {
        Reply { data, ..Reply::default() }
    }

    /// Stands for a reply that has been written already.
    pub fn sent() -> Reply {
        Reply { is_sent: true, ..Reply::default() }
    }

    pub fn len(&self) -> usize {
        self.records.len() + self.data.len()
    }

    pub fn push(&mut self, record: &(impl IntoBytes + Immutable + ?Sized)) {
        self.records.extend_from_slice(record.as_bytes());
    }

    /// The result dangles once the reply has been written, or thrown away.
    pub fn watch(&mut self) -> Weak<()> {
        Arc::downgrade(self.watched.get_or_insert_default())
    }
}
