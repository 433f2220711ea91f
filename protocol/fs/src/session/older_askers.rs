//! Answering what the default mount of commit 0b44131a asks of a file's other writers.
//!
//! It takes this node's mark for a writer of its own kind, and its `open`, `fsync` and `rename` wait for these answers.

use larkfs_meta::{SaveAbandoned, SaveEarlier, SaveWrites, WriterRole};

use super::Session;

impl Session {
    pub(super) fn serve_older_askers(&self) {
        let (rpc, [saver, closer, yielder]) = (self.view().rpc(), [self.clone(), self.clone(), self.clone()]);
        rpc.serve(move |_, save| saver.clone().answer_save_writes(save));
        rpc.serve(move |_, save| closer.clone().answer_save_abandoned(save));
        rpc.serve(move |_, save| yielder.clone().answer_save_earlier(save));
    }

    async fn answer_save_writes(self, SaveWrites { ino, run }: SaveWrites) -> bool {
        let open = self.0.files.count_open(ino);
        let is_own = self.0.run.get() == Some(&run) || open.file.tenure.mark().is_some();
        is_own && self.save_for_other(&open.file).await
    }

    /// This mount is no rival, since its token is recalled before another node's commit.
    async fn answer_save_earlier(self, SaveEarlier { ino, .. }: SaveEarlier) -> WriterRole {
        self.answer_save_abandoned(SaveAbandoned(ino)).await;
        WriterRole::Appender
    }

    /// This mount does not tell killed programs' writes from the rest.
    async fn answer_save_abandoned(self, SaveAbandoned(ino): SaveAbandoned) {
        self.save_for_other(&self.0.files.count_open(ino).file).await;
    }
}
