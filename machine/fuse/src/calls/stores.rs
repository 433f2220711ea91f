//! Stores to shared mappings, as the kernel writes their pages back, and reads whose buffer is such a mapping.

use larkfs_base::{Bytes, Ino, Rope};
use larkfs_client::Handle;

use super::Server;
use crate::errno::Result;
use crate::guard::PAGE_BYTES;
use crate::mapped_buffers::MappedPart;

impl Server {
    pub(super) async fn write_back(&self, ino: Ino, handle: Handle, offset: u64, pages: Bytes) -> Result<()> {
        let (old, len) = (self.pages.originals.replace(ino, offset, &pages), pages.len());
        self.client.write_stores(handle, offset, old, pages).await?;
        self.save_if_unattended(ino, len as u64 <= PAGE_BYTES && self.pages.is_dropping(ino)).await;
        Ok(())
    }

    /// A program that has closed its descriptor makes no further call that could save its stores. But `munmap` and
    /// `exit` wait for its pages to be written. A drop writes one page at a time, so its stores are saved at its end.
    async fn save_if_unattended(&self, ino: Ino, may_serve_drop: bool) {
        if !self.pages.may_outlive_descriptors(ino) {
            return;
        }
        if !may_serve_drop || self.client.has_writes_in_doubt(ino) {
            return self.client.save_stores(ino, self.pages.await_drop(ino)).await;
        }
        if let Some(dropped) = self.pages.first_to_await_end_of_drop(ino) {
            let client = self.client.clone();
            self.host.spawn(async move {
                dropped.await;
                client.save_stores(ino, std::future::pending()).await;
            });
        }
    }

    /// The kernel has pinned the pages of a read's buffer. If they have been dropped since, it will copy `data` into
    /// pages that belong to no file. So the parts that go into a mapping are also written to the mapped file.
    pub(super) async fn write_to_mapped_buffer(&self, parts: Vec<MappedPart>, data: &Rope) -> Result<()> {
        for MappedPart { ino, offset, of_read } in parts {
            let bytes = data.slice(of_read);
            if !bytes.is_empty() {
                // A copy, because the buffer must not keep more memory than it counts.
                self.client.write_through_mapping(ino, offset, bytes.pieces().concat().into()).await?;
                self.host.meters().add("mount_reads_into_mappings", 1);
                self.save_if_unattended(ino, false).await;
            }
        }
        Ok(())
    }
}
