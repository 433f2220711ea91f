//! One reply: some records, and then bulk bytes that are not copied.

use larkfs_base::Rope;
use zerocopy::{Immutable, IntoBytes};

#[derive(Default)]
pub(crate) struct Reply {
    pub(super) records: Vec<u8>,
    pub(super) data: Rope,
}

impl Reply {
    pub fn of(record: &(impl IntoBytes + Immutable + ?Sized)) -> Reply {
        Reply { records: record.as_bytes().to_vec(), ..Reply::default() }
    }

    pub fn data(data: Rope) -> Reply {
        Reply { data, ..Reply::default() }
    }

    pub fn len(&self) -> usize {
        self.records.len() + self.data.len()
    }

    pub fn push(&mut self, record: &(impl IntoBytes + Immutable + ?Sized)) {
        self.records.extend_from_slice(record.as_bytes());
    }
}
